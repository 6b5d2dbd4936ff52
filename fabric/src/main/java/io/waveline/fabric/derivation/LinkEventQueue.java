package io.waveline.fabric.derivation;

import io.waveline.fabric.routes.LinkEventReader.LinkEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The link events whose routes are not written yet, in groups that share one derivation. The limit
 * on the groups of an interval depends on the fabric and the event times alone, so that redundant
 * feeds write the same lines.
 */
final class LinkEventQueue {
  /** No group spans a multiple of this time. */
  private static final long INTERVAL_MS = 500;

  /** How many tables may be built for one interval; a derivation can rebuild every switch's. */
  private static final int MAX_TABLE_COUNT = 50_000;

  private final int maxGroupCount;
  private final Deque<List<LinkEvent>> groups = new ArrayDeque<>();
  private long intervalIndex = -1;
  private int intervalGroupCount;
  private long derivedIntervalIndex = -1;
  private int derivationCount;

  LinkEventQueue(int switchCount) {
    maxGroupCount = Math.max(1, MAX_TABLE_COUNT / Math.max(1, switchCount));
  }

  void addEvent(LinkEvent event, long watermarkMs) {
    if (event.timeMs() / INTERVAL_MS != intervalIndex) {
      intervalIndex = event.timeMs() / INTERVAL_MS;
      intervalGroupCount = 0;
    }
    if (intervalGroupCount == 0 || groups.isEmpty() || !joinsLastGroup(event, watermarkMs)) {
      groups.add(new ArrayList<>());
      intervalGroupCount++;
    }
    groups.getLast().add(event);
  }

  boolean isEmpty() {
    return groups.isEmpty();
  }

  long getLatestTimeMs() {
    return groups.getLast().getLast().timeMs();
  }

  /**
   * Removes and returns the groups whose last event is not after {@code timeMs}.
   *
   * @param keepsLastGroup whether the last group stays, because further events may join it
   */
  List<List<LinkEvent>> removeGroupsThrough(long timeMs, boolean keepsLastGroup) {
    List<List<LinkEvent>> removed = new ArrayList<>();
    while (groups.size() > (keepsLastGroup ? 1 : 0)
        && groups.getFirst().getLast().timeMs() <= timeMs) {
      removed.add(groups.remove());
    }
    return removed;
  }

  /** Returns whether the interval of a removed group has a derivation left for each event. */
  boolean reserveDerivations(List<LinkEvent> group) {
    if (group.getLast().timeMs() / INTERVAL_MS != derivedIntervalIndex) {
      derivedIntervalIndex = group.getLast().timeMs() / INTERVAL_MS;
      derivationCount = 0;
    }
    boolean isWithinLimit = derivationCount + group.size() <= maxGroupCount;
    derivationCount += isWithinLimit ? group.size() : 1;
    return isWithinLimit;
  }

  private boolean joinsLastGroup(LinkEvent event, long watermarkMs) {
    LinkEvent previous = groups.getLast().getLast();
    return event.timeMs() == previous.timeMs()
        || intervalGroupCount >= maxGroupCount
        || (event.timeMs() <= watermarkMs && event.isUp() == previous.isUp());
  }
}
