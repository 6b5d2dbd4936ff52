package io.waveline.benchmarks;

import io.waveline.common.Windows;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.server.views.WindowTimes;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.FeedEvent;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The windows, events and stage times of a run. */
record PublishedResults(
    List<WindowLine> windows,
    List<AlarmEvent> alarms,
    List<AdvisoryEvent> advisories,
    List<WindowTimes> timings) {
  static final PublishedResults NONE =
      new PublishedResults(List.of(), List.of(), List.of(), List.of());

  private static final int PAGE_SIZE = 1_000;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  /**
   * Asks the nodes that {@code monitor} last found ready, since those of {@code client} may have
   * been killed or cut off. It retries while they fail or lack the last window.
   */
  static PublishedResults read(
      ClusterClient client, ClusterMonitor monitor, long startMs, long endMs)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      boolean isLastAttempt = System.nanoTime() - deadlineNs > 0;
      List<String> urls =
          Stream.concat(monitor.listReadyUrls().stream(), client.getBaseUrls().stream()).toList();
      try (ClusterClient reader =
          ClusterClient.open(String.join(",", urls), client.getCredentials())) {
        List<WindowLine> windows = readWindows(reader, startMs, endMs);
        if (isLastAttempt || (!windows.isEmpty() && windows.getLast().endMs() >= endMs)) {
          return new PublishedResults(
              windows,
              readEvents(reader, "alarms", AlarmEvent.class, startMs),
              readEvents(reader, "advisories", AdvisoryEvent.class, startMs),
              reader.getJsonLines(
                  "/api/v1/timings?from_ms=" + startMs + "&to_ms=" + endMs, WindowTimes.class));
        }
      } catch (IOException failure) {
        if (isLastAttempt) {
          throw failure;
        }
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private static List<WindowLine> readWindows(ClusterClient client, long startMs, long endMs)
      throws IOException {
    List<WindowLine> windows = new ArrayList<>();
    for (long fromMs = startMs; fromMs < endMs; fromMs = windows.getLast().endMs()) {
      long limit = Math.min(PAGE_SIZE, (endMs - fromMs) / Windows.LENGTH_MS);
      String path = "/api/v1/windows?from_ms=" + fromMs + "&limit=" + limit;
      if (!windows.addAll(client.getJsonLines(path, WindowLine.class))) {
        break;
      }
    }
    return windows;
  }

  private static <T extends FeedEvent> List<T> readEvents(
      ClusterClient client, String feed, Class<T> type, long startMs) throws IOException {
    List<T> events = new ArrayList<>();
    List<T> page;
    do {
      Long offset = events.isEmpty() ? Long.valueOf(0) : events.getLast().offset();
      page = client.getJsonLines("/api/v1/" + feed + "?after=" + offset, type);
    } while (events.addAll(page));
    return events.stream().filter(event -> event.window().startMs() >= startMs).toList();
  }
}
