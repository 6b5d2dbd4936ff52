package io.waveline.server.views;

import io.waveline.cluster.archive.OpenEventHistory;
import io.waveline.server.NodeAccess;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.FeedEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Reads the alarms and advisories of past windows. */
public final class PastEvents {
  private static final int EVENTS_PER_LOAD = 128;

  private PastEvents() {}

  /**
   * Returns the events that were open after the window at {@code startMs}, in feed order. An alarm
   * may lack its explanation; see {@link #loadWholeEvent}.
   */
  public static List<FeedEvent> loadOpenEvents(NodeAccess node, Feed feed, long startMs) {
    return List.copyOf(loadState(node, feed, startMs).openEvents());
  }

  /** Returns {@code event} as its feed has it. */
  public static FeedEvent loadWholeEvent(NodeAccess node, FeedEvent event) {
    return event instanceof AlarmEvent alarm && alarm.explanation() == null
        ? Feed.ALARMS.loadEvents(node, Objects.requireNonNull(alarm.offset()) - 1, 1).getFirst()
        : event;
  }

  /** Counts the events of the windows up to the one at {@code startMs}. */
  static long countEvents(NodeAccess node, Feed feed, long startMs) {
    long offset = loadState(node, feed, startMs).lastOffset();
    return node.query(analyzer -> feed.getOffsets(analyzer.getState()).findIndexAfter(offset));
  }

  /**
   * Returns the selected events of the windows that start after {@code fromMs}, up to {@code toMs}.
   */
  static List<FeedEvent> loadEventsBetween(
      NodeAccess node, Feed feed, long fromMs, long toMs, Predicate<FeedEvent> isSelected) {
    List<FeedEvent> selected = new ArrayList<>();
    for (long offset = loadState(node, feed, fromMs).lastOffset(); ; ) {
      List<FeedEvent> events =
          feed.loadEvents(node, offset, EVENTS_PER_LOAD).stream()
              .takeWhile(event -> event.window().startMs() <= toMs)
              .toList();
      events.stream().filter(isSelected).forEach(selected::add);
      if (events.size() < EVENTS_PER_LOAD) {
        return selected;
      }
      offset = Objects.requireNonNull(events.getLast().offset());
    }
  }

  static OpenEventHistory.FeedStates loadStates(NodeAccess node, long startMs) {
    return node.load(
        (analyzer, callback) -> analyzer.getOpenEventHistory().loadStates(startMs + 1, callback));
  }

  private static OpenEventHistory.FeedState<?> loadState(NodeAccess node, Feed feed, long startMs) {
    OpenEventHistory.FeedStates states = loadStates(node, startMs);
    return feed == Feed.ALARMS ? states.alarms() : states.advisories();
  }
}
