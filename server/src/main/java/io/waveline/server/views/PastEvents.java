package io.waveline.server.views;

import io.waveline.server.NodeAccess;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.FeedEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Reconstructs the open events of a past window, by undoing the later events of a feed. */
public final class PastEvents {
  private static final int PAGE_SIZE = 512;

  private record FeedHead(List<FeedEvent> openEvents, long eventCount) {}

  private PastEvents() {}

  /** Returns the events that were open after the window at {@code startMs}, in feed order. */
  public static List<FeedEvent> loadOpenEvents(NodeAccess node, Feed feed, long startMs) {
    FeedHead head =
        node.query(
            analyzer ->
                new FeedHead(
                    feed.getOpenEvents(analyzer.getState()),
                    feed.getOffsets(analyzer.getState()).getEventCount()));
    List<FeedEvent> openEvents = new ArrayList<>(head.openEvents);
    openEvents.removeIf(event -> event.window().startMs() > startMs);
    Set<String> supersededKeys = new HashSet<>();
    boolean isLater = true;
    for (long endIndex = head.eventCount;
        endIndex > 0 && (isLater || !supersededKeys.isEmpty());
        endIndex -= PAGE_SIZE) {
      for (FeedEvent event : loadPage(node, feed, endIndex).reversed()) {
        isLater = event.window().startMs() > startMs;
        if (event.type() == AlarmEvent.Type.RAISED) {
          if (supersededKeys.remove(getKey(event)) && !isLater) {
            openEvents.add(event);
          }
        } else if (isLater) {
          supersededKeys.add(getKey(event));
        }
      }
    }
    openEvents.sort(Comparator.comparingLong(event -> Objects.requireNonNull(event.offset())));
    return openEvents;
  }

  private static List<FeedEvent> loadPage(NodeAccess node, Feed feed, long endIndex) {
    long startIndex = Math.max(0, endIndex - PAGE_SIZE);
    long afterOffset =
        node.query(analyzer -> feed.getOffsets(analyzer.getState()).getOffset(startIndex - 1));
    return feed.loadEvents(node, afterOffset, (int) (endIndex - startIndex));
  }

  /** Returns what a {@code superseded} event shares with the event that it supersedes. */
  private static String getKey(FeedEvent event) {
    return switch (event) {
      case AlarmEvent alarm -> alarm.link();
      case AdvisoryEvent advisory -> advisory.id();
    };
  }
}
