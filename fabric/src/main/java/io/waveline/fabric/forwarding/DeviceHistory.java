package io.waveline.fabric.forwarding;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One device's routes in consecutive segments of time, immutable. An update copies only the latest
 * segment, and a slice reads only the segments of its span. Each segment starts with the routes in
 * force as initial rows. Replicas may split at different times, which changes no slice.
 */
final class DeviceHistory {
  /** A segment may have this many rows, and {@link #GROWTH_FACTOR} for each that it starts with. */
  private static final int MIN_ROW_LIMIT = 64;

  private static final int GROWTH_FACTOR = 4;
  private static final DeviceRoutes[] NO_SEGMENTS = {};
  private static final long[] NO_TIMES = {};

  static final DeviceHistory EMPTY = new DeviceHistory(DeviceRoutes.EMPTY);

  /** Has the routes after all changes. */
  private final DeviceRoutes latestSegment;

  private final DeviceRoutes[] earlierSegments;

  /** The inclusive end of each of the {@link #earlierSegments}, ascending. */
  private final long[] endTimesMs;

  private final long latestRowLimit;

  DeviceHistory(DeviceRoutes routes) {
    this(NO_SEGMENTS, NO_TIMES, routes, MIN_ROW_LIMIT);
  }

  private DeviceHistory(
      DeviceRoutes[] earlierSegments,
      long[] endTimesMs,
      DeviceRoutes latestSegment,
      long latestRowLimit) {
    this.earlierSegments = earlierSegments;
    this.endTimesMs = endTimesMs;
    this.latestSegment = latestSegment;
    this.latestRowLimit = latestRowLimit;
  }

  /**
   * Like {@link DeviceRoutes#merge}. The changes are after {@code watermarkMs}, which must not be
   * before that of an earlier call.
   */
  DeviceHistory mergeChanges(List<DeviceChanges.Route> changes, long watermarkMs) {
    DeviceHistory base = latestSegment.size() > latestRowLimit ? splitSegment(watermarkMs) : this;
    return new DeviceHistory(
        base.earlierSegments,
        base.endTimesMs,
        base.latestSegment.merge(changes),
        base.latestRowLimit);
  }

  /** Returns a number that is equal for two times only if no route changes between them. */
  long findVersion(long timeMs) {
    int index = findSegmentIndex(timeMs);
    return (long) index << Integer.SIZE | getSegment(index).countChangesThrough(timeMs);
  }

  /** See {@link DeviceRoutes#slice}. */
  DeviceRoutes sliceRoutes(long fromMs, long toMs) {
    List<DeviceRoutes> slices = new ArrayList<>();
    int lastIndex = findSegmentIndex(toMs);
    for (int index = findSegmentIndex(fromMs); index <= lastIndex; index++) {
      slices.add(getSegment(index).slice(fromMs, toMs));
    }
    return DeviceRoutes.joinSegments(slices);
  }

  DeviceRoutes joinAllSegments() {
    return sliceRoutes(Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Forgets the routes that were replaced by {@code timeMs}. */
  DeviceHistory discardRoutesBefore(long timeMs) {
    int firstIndex = findSegmentIndex(timeMs);
    DeviceRoutes firstSegment = getSegment(firstIndex).slice(timeMs, Long.MAX_VALUE);
    if (firstIndex == earlierSegments.length) {
      return new DeviceHistory(firstSegment);
    }
    DeviceRoutes[] segments =
        Arrays.copyOfRange(earlierSegments, firstIndex, earlierSegments.length);
    segments[0] = firstSegment;
    return new DeviceHistory(
        segments,
        Arrays.copyOfRange(endTimesMs, firstIndex, endTimesMs.length),
        latestSegment,
        latestRowLimit);
  }

  /** Ends the latest segment at {@code timeMs}, unless the next would repeat many of its rows. */
  private DeviceHistory splitSegment(long timeMs) {
    DeviceRoutes nextSegment = latestSegment.slice(timeMs, Long.MAX_VALUE);
    long rowLimit = MIN_ROW_LIMIT + (long) GROWTH_FACTOR * nextSegment.size();
    if (nextSegment.size() > latestSegment.size() / 2) {
      return new DeviceHistory(earlierSegments, endTimesMs, latestSegment, rowLimit);
    }
    DeviceRoutes[] segments = Arrays.copyOf(earlierSegments, earlierSegments.length + 1);
    long[] timesMs = Arrays.copyOf(endTimesMs, segments.length);
    segments[earlierSegments.length] = latestSegment.slice(Long.MIN_VALUE, timeMs);
    timesMs[earlierSegments.length] = timeMs;
    return new DeviceHistory(segments, timesMs, nextSegment, rowLimit);
  }

  private int findSegmentIndex(long timeMs) {
    return SortedArrays.countAtMost(endTimesMs, timeMs);
  }

  private DeviceRoutes getSegment(int index) {
    return index == earlierSegments.length ? latestSegment : earlierSegments[index];
  }
}
