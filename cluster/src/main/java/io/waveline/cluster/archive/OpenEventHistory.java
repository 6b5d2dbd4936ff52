package io.waveline.cluster.archive;

import io.waveline.cluster.state.BlobCache;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.History;
import io.waveline.common.Compression;
import io.waveline.common.Json;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.blob.BlobStore;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.FeedEvent;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reconstructs the open alarms and advisories of a past window, from those at the end of an archive
 * page and the later events of the feeds.
 */
public final class OpenEventHistory {
  private static final int EVENTS_PER_LOAD = 128;
  private static final int CACHED_CHECKPOINT_COUNT = 2;

  private final ClusterState state;
  private final History history;
  private final BlobCache<FeedStates> checkpoints;

  /** A feed's open events, in its order, after the event at {@code lastOffset}. */
  public record FeedState<E extends FeedEvent>(List<E> openEvents, long lastOffset) {}

  /** An alarm may lack its explanation, which the feed has. */
  public record FeedStates(FeedState<AlarmEvent> alarms, FeedState<AdvisoryEvent> advisories) {
    static final FeedStates INITIAL =
        new FeedStates(new FeedState<>(List.of(), 0), new FeedState<>(List.of(), 0));

    byte[] encode() {
      JsonNode json = Json.MAPPER.valueToTree(this);
      json.at("/alarms/open_events").forEach(alarm -> ((ObjectNode) alarm).remove("explanation"));
      return Compression.compress(Json.MAPPER.writeValueAsBytes(json));
    }

    static FeedStates decode(byte[] blob) {
      return Json.MAPPER.readValue(Compression.decompress(blob), FeedStates.class);
    }
  }

  private interface EventSource<E> {
    void loadEvents(long afterOffset, int limit, Consumer<Optional<List<E>>> callback);
  }

  public OpenEventHistory(EventLoop loop, BlobStore blobs, ClusterState state, History history) {
    this.state = state;
    this.history = history;
    checkpoints = new BlobCache<>(loop, blobs, CACHED_CHECKPOINT_COUNT, FeedStates::decode);
  }

  /**
   * Passes the states after all windows that start before {@code endMs} to {@code callback}, or
   * empty if a blob is on no reachable node.
   */
  public void loadStates(long endMs, Consumer<Optional<FeedStates>> callback) {
    Runnable onFailure = () -> callback.accept(Optional.empty());
    Consumer<FeedStates> replayFeeds =
        start ->
            replayEvents(
                history::loadAlarms,
                start.alarms,
                endMs,
                onFailure,
                alarms ->
                    replayEvents(
                        history::loadAdvisories,
                        start.advisories,
                        endMs,
                        onFailure,
                        advisories ->
                            callback.accept(Optional.of(new FeedStates(alarms, advisories)))));
    state
        .getArchive()
        .findPreviousPage(endMs)
        .ifPresentOrElse(
            page ->
                checkpoints.load(
                    page.openEventsHash(), start -> start.ifPresentOrElse(replayFeeds, onFailure)),
            () -> replayFeeds.accept(FeedStates.INITIAL));
  }

  private static <E extends FeedEvent> void replayEvents(
      EventSource<E> source,
      FeedState<E> start,
      long endMs,
      Runnable onFailure,
      Consumer<FeedState<E>> onResult) {
    source.loadEvents(
        start.lastOffset,
        EVENTS_PER_LOAD,
        loaded -> {
          if (loaded.isEmpty()) {
            onFailure.run();
            return;
          }
          List<E> events =
              loaded.get().stream().takeWhile(event -> event.window().startMs() < endMs).toList();
          FeedState<E> next = events.isEmpty() ? start : applyEvents(start, events);
          if (events.size() < EVENTS_PER_LOAD) {
            onResult.accept(next);
          } else {
            replayEvents(source, next, endMs, onFailure, onResult);
          }
        });
  }

  private static <E extends FeedEvent> FeedState<E> applyEvents(
      FeedState<E> start, List<E> events) {
    Map<String, E> openEventByKey = new LinkedHashMap<>();
    start.openEvents.forEach(event -> openEventByKey.put(getKey(event), event));
    for (E event : events) {
      openEventByKey.remove(getKey(event));
      if (event.type() == AlarmEvent.Type.RAISED) {
        openEventByKey.put(getKey(event), event);
      }
    }
    return new FeedState<>(
        List.copyOf(openEventByKey.values()), Objects.requireNonNull(events.getLast().offset()));
  }

  /** Returns what a {@code superseded} event shares with the event that it supersedes. */
  private static String getKey(FeedEvent event) {
    return switch (event) {
      case AlarmEvent alarm -> alarm.link();
      case AdvisoryEvent advisory -> advisory.id();
    };
  }
}
