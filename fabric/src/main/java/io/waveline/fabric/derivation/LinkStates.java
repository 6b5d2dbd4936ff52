package io.waveline.fabric.derivation;

import static io.waveline.fabric.routes.LinkEventReader.MAX_DISORDER_MS;

import io.waveline.fabric.routes.LinkEventReader.LinkEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Orders link events by time. Lines are in time order too, so where the two orders disagree by more
 * than the tolerance, one time is wrong and the input does not say which. The link is then in
 * doubt.
 */
final class LinkStates {
  private static final Comparator<LinkEvent> TIME_ORDER =
      Comparator.comparingLong(LinkEvent::timeMs).thenComparingLong(LinkEvent::index);

  private final NavigableSet<LinkEvent> pendingEvents = new TreeSet<>(TIME_ORDER);

  /** The pending events that are far ahead of a later line. */
  private final Set<LinkEvent> overtakenEvents = new HashSet<>();

  private final Map<Integer, LinkEvent> newestByLink = new HashMap<>();
  private final Map<Integer, LinkEvent> lastLineByLink = new HashMap<>();
  private final BitSet contradictedLinks = new BitSet();

  void addEvent(LinkEvent event) {
    pendingEvents.add(event);
  }

  /** Returns the time of the latest pending event up to {@code limitMs}, or the least long. */
  long findLatestTimeMs(long limitMs) {
    LinkEvent event = pendingEvents.floor(createBound(limitMs));
    return event == null ? Long.MIN_VALUE : event.timeMs();
  }

  /** Returns the events up to {@code timeMs} in order, except those that are already outdated. */
  List<LinkEvent> removeEventsThrough(long timeMs) {
    List<LinkEvent> events = new ArrayList<>();
    long lastIndex = -1;
    while (!pendingEvents.isEmpty() && pendingEvents.first().timeMs() <= timeMs) {
      LinkEvent event = pendingEvents.removeFirst();
      lastIndex = Math.max(lastIndex, event.index());
      LinkEvent newest =
          newestByLink.merge(event.link(), event, (a, b) -> TIME_ORDER.compare(a, b) > 0 ? a : b);
      LinkEvent lastLine =
          lastLineByLink.merge(event.link(), event, (a, b) -> a.index() > b.index() ? a : b);
      contradictedLinks.set(
          event.link(),
          newest.isUp() != lastLine.isUp()
              && newest.timeMs() > lastLine.timeMs() + MAX_DISORDER_MS);
      if (newest.equals(event)) {
        events.add(event);
      }
    }
    for (LinkEvent future : pendingEvents.tailSet(createBound(timeMs + MAX_DISORDER_MS))) {
      if (future.index() < lastIndex) {
        overtakenEvents.add(future);
      }
    }
    overtakenEvents.removeIf(event -> event.timeMs() <= timeMs);
    return events;
  }

  /** Returns the links whose state is in doubt after the last {@link #removeEventsThrough}. */
  BitSet findDoubtfulLinks() {
    BitSet links = (BitSet) contradictedLinks.clone();
    overtakenEvents.forEach(event -> links.set(event.link()));
    return links;
  }

  /** Follows all events up to {@code timeMs}. */
  private static LinkEvent createBound(long timeMs) {
    return new LinkEvent(timeMs, 0, /* isUp= */ false, Long.MAX_VALUE);
  }
}
