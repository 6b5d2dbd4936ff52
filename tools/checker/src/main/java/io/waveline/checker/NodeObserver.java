package io.waveline.checker;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Polls one node's HTTP API and records its answers in the history. */
final class NodeObserver {
  private static final int FULL_READ_INTERVAL = 30;

  enum State {
    DOWN,
    UNREADY,
    READY
  }

  private final String node;
  private final ApiClient api;
  private final History history;
  private volatile State state = State.DOWN;
  private volatile long fullReadMs;

  NodeObserver(String node, ApiClient api, History history) {
    this.node = node;
    this.api = api;
    this.history = history;
  }

  State getState() {
    return state;
  }

  /** Whether the node is ready and has served its whole history in a read begun after timeMs. */
  boolean isFullyReadSince(long timeMs) {
    return state == State.READY && fullReadMs > timeMs;
  }

  /** Runs until the thread is interrupted. */
  void pollNode(long fullReadsFromMs) throws InterruptedException {
    for (int round = 0; ; round++) {
      long beganMs = System.currentTimeMillis();
      boolean isFullRead =
          state != State.READY || round % FULL_READ_INTERVAL == 0 || beganMs > fullReadsFromMs;
      State next = State.READY;
      try {
        readPublications(isFullRead);
        if (isFullRead) {
          fullReadMs = beganMs;
        }
      } catch (ApiClient.StatusException e) {
        next = State.UNREADY;
        if (e.status != 503) {
          history.eventLog.recordViolation("protocol", e.toString());
        }
      } catch (IOException e) {
        next = State.DOWN;
      }
      if (next != state) {
        state = next;
        history.eventLog.recordEvent(node + " is " + next);
      }
      Thread.sleep(400);
    }
  }

  /** A partial read includes the node's last line, so that a shortened list is noticed at once. */
  private void readPublications(boolean isFullRead) throws IOException, InterruptedException {
    int firstWindow = isFullRead ? 0 : Math.max(0, history.windows.getCount(node) - 1);
    long fromMs =
        firstWindow == 0 ? 0 : history.workload.startMs + firstWindow * Workload.WINDOW_MS;
    List<JsonNode> windows = api.getLines(node + "/api/v1/windows?limit=100000&from_ms=" + fromMs);
    history.windows.recordAnswer(node, firstWindow, windows, System.currentTimeMillis());
    List<JsonNode> events = api.getLines(node + "/api/v1/alarms");
    history.alarms.recordAnswer(node, 0, events, System.currentTimeMillis());
    history.advisories.recordAnswer(
        node, 0, api.getLines(node + "/api/v1/advisories"), System.currentTimeMillis());
    if (isFullRead) {
      Set<String> links = events.stream().map(AlarmRules::getLink).collect(Collectors.toSet());
      for (String link : links) {
        checkLinkFeed(link, events);
      }
    }
  }

  private void checkLinkFeed(String link, List<JsonNode> events)
      throws IOException, InterruptedException {
    List<JsonNode> expected =
        events.stream().filter(event -> AlarmRules.getLink(event).equals(link)).toList();
    List<JsonNode> feed = api.getLines(node + "/api/v1/links/" + link + "/alarms");
    if (!feed.subList(0, Math.min(feed.size(), expected.size())).equals(expected)) {
      history.eventLog.recordViolation(
          "P5", "%s serves %s for link %s; expected %s".formatted(node, feed, link, expected));
    }
  }

  /** Has the node recompute one of its latest 12 windows with traffic. */
  void verifyWindow(int timeoutSeconds) throws InterruptedException {
    int count = Math.min(history.windows.getCount(node), history.getExpectedWindowCount());
    if (state != State.READY || count == 0) {
      return;
    }
    int index = ThreadLocalRandom.current().nextInt(Math.max(0, count - 12), count);
    JsonNode window = history.windows.getLines().get(index);
    try {
      JsonNode result =
          api.post(node + "/api/v1/windows/" + window.path("start_ms") + "/verify", timeoutSeconds);
      if (result.path("computed_digest").equals(window.path("digest"))) {
        history.verifiedCount.incrementAndGet();
      } else if (result.has("computed_digest")
          || result.path("status").asString("").equals("mismatch")) {
        history.eventLog.recordViolation("P2", node + " recomputed " + window + " as " + result);
      } else {
        history.eventLog.recordEvent(node + " could not verify: " + result);
      }
    } catch (IOException e) {
      history.eventLog.recordEvent(node + " could not verify: " + e);
    }
  }
}
