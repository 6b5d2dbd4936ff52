package io.waveline.fabric.forwarding;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteColumns;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The stated time of the latest update of each of a device's prefixes, withdrawn ones included. It
 * tells a late update, which has to take effect, from a repeated one that a later update has
 * replaced, however much of the history has been discarded.
 */
final class UpdateTimes {
  /** The time of an entry that was restored from a backup and has had no update since. */
  static final long RESTORED_TIME_MS = Long.MIN_VALUE;

  /**
   * An update of a prefix without an entry is a repeat if it is stated before this time, which
   * follows every discarded withdrawal.
   */
  long retainedFromMs = Long.MIN_VALUE;

  final EqualTimeChanges equalTimeChanges = new EqualTimeChanges();

  private Prefix[] prefixes = {};
  private long[] timesMs = {};

  /** Decides on a row whose stated time equals that of its prefix's latest update. */
  interface TieBreaker {
    int NO_ROW = -1;
    TieBreaker LAST_ARRIVAL = (_, _) -> true;

    /** {@code latestRow} is that update, or {@link #NO_ROW} if an earlier call recorded it. */
    boolean isLatest(int index, int latestRow);
  }

  /**
   * Records the rows from {@code start} to {@code end}, which are sorted by prefix and time, and
   * removes those that are older than their prefix's latest update. Returns the new end.
   */
  int recordRows(RouteColumns updates, int[] rows, int start, int end, TieBreaker tieBreaker) {
    Prefix[] mergedPrefixes = new Prefix[prefixes.length + end - start];
    long[] mergedTimesMs = new long[mergedPrefixes.length];
    int size = 0;
    int ownIndex = 0;
    int newEnd = start;
    for (int index = start; index < end || ownIndex < prefixes.length; ) {
      if (ownIndex < prefixes.length
          && (index == end
              || prefixes[ownIndex].compareTo(updates.prefixes.get(rows[index])) <= 0)) {
        mergedPrefixes[size] = prefixes[ownIndex];
        mergedTimesMs[size++] = timesMs[ownIndex++];
        continue;
      }
      int row = rows[index++];
      Prefix prefix = updates.prefixes.get(row);
      boolean hasEntry = size > 0 && mergedPrefixes[size - 1].equals(prefix);
      long statedTimeMs = updates.getStatedTimeMs(row);
      boolean isLatest = statedTimeMs >= (hasEntry ? mergedTimesMs[size - 1] : retainedFromMs);
      if (hasEntry && statedTimeMs == mergedTimesMs[size - 1]) {
        boolean followsRow =
            newEnd > start && updates.prefixes.get(rows[newEnd - 1]).equals(prefix);
        isLatest =
            tieBreaker.isLatest(index - 1, followsRow ? rows[newEnd - 1] : TieBreaker.NO_ROW);
      } else if (isLatest) {
        equalTimeChanges.removePrefix(prefix);
      }
      if (isLatest) {
        if (!hasEntry) {
          mergedPrefixes[size++] = prefix;
        }
        mergedTimesMs[size - 1] = statedTimeMs;
        rows[newEnd++] = row;
      }
    }
    prefixes = Arrays.copyOf(mergedPrefixes, size);
    timesMs = Arrays.copyOf(mergedTimesMs, size);
    return newEnd;
  }

  int size() {
    return prefixes.length;
  }

  /** Returns whether the latest update of {@code prefix} has a stated time up to {@code timeMs}. */
  boolean isStatedThrough(Prefix prefix, long timeMs) {
    int index = Arrays.binarySearch(prefixes, prefix);
    return index >= 0 && timesMs[index] > RESTORED_TIME_MS + 1 && timesMs[index] <= timeMs;
  }

  void removeAfter(long timeMs) {
    retainEntries(index -> timesMs[index] <= timeMs);
    equalTimeChanges.removeAfter(timeMs);
    retainedFromMs = Math.min(retainedFromMs, timeMs + 1);
  }

  /** Removes the entries before {@code timeMs} whose prefix has no next hops in {@code routes}. */
  void discardWithdrawals(DeviceRoutes routes, long timeMs) {
    IntPredicate isDiscarded =
        index ->
            timesMs[index] < timeMs
                && routes.findLatestNextHops(prefixes[index]).equals(NextHops.WITHDRAWN);
    retainedFromMs =
        IntStream.range(0, size())
            .filter(isDiscarded)
            .mapToLong(index -> timesMs[index] + 1)
            .reduce(retainedFromMs, Math::max);
    retainEntries(isDiscarded.negate());
  }

  /**
   * Adds the entries that a snapshot of version 1, and so its successors, did not have. That
   * release applied each update at its stated time. Its updates up to {@code discardedThroughMs}
   * have no time left, and count as repeats.
   */
  void estimateMissingTimes(DeviceRoutes routes, long discardedThroughMs, long watermarkMs) {
    SortedMap<Prefix, Long> entries = new TreeMap<>();
    for (int row = 0; row < routes.size(); row++) {
      if (routes.timesMs[row] <= watermarkMs
          && Arrays.binarySearch(prefixes, routes.prefixes[row]) < 0) {
        retainedFromMs = discardedThroughMs + 1;
        entries.put(routes.prefixes[row], Math.max(retainedFromMs, routes.timesMs[row]));
      }
    }
    if (!entries.isEmpty()) {
      IntStream.range(0, size()).forEach(index -> entries.put(prefixes[index], timesMs[index]));
      prefixes = entries.keySet().toArray(Prefix[]::new);
      timesMs = entries.values().stream().mapToLong(Long::longValue).toArray();
    }
  }

  /** Forgets all times, and marks the prefixes in force in {@code routes} as restored. */
  void markRestored(DeviceRoutes routes) {
    prefixes = routes.listLatestPrefixes().toArray(Prefix[]::new);
    timesMs = new long[prefixes.length];
    Arrays.fill(timesMs, RESTORED_TIME_MS);
    equalTimeChanges.clear();
    retainedFromMs = Long.MIN_VALUE;
  }

  void clearRestored() {
    Arrays.setAll(timesMs, index -> Math.max(timesMs[index], RESTORED_TIME_MS + 1));
  }

  List<Prefix> listRestoredPrefixes() {
    return IntStream.range(0, size())
        .filter(index -> timesMs[index] == RESTORED_TIME_MS)
        .mapToObj(index -> prefixes[index])
        .toList();
  }

  private void retainEntries(IntPredicate isRetained) {
    IntStream.range(0, size())
        .filter(isRetained.negate())
        .forEach(index -> equalTimeChanges.removePrefix(prefixes[index]));
    int[] indexes = IntStream.range(0, size()).filter(isRetained).toArray();
    prefixes = Arrays.stream(indexes).mapToObj(index -> prefixes[index]).toArray(Prefix[]::new);
    timesMs = Arrays.stream(indexes).mapToLong(index -> timesMs[index]).toArray();
  }

  /** Returns whether an update would add neither an entry here nor a row to {@code routes}. */
  boolean isRepeat(Prefix prefix, long statedTimeMs, NextHops nextHops, DeviceRoutes routes) {
    int index = Arrays.binarySearch(prefixes, prefix);
    return index < 0
        ? statedTimeMs < retainedFromMs
        : statedTimeMs < timesMs[index] || nextHops.equals(routes.findLatestNextHops(prefix));
  }

  void addTo(HeapEstimate estimate) {
    Arrays.stream(prefixes).forEach(estimate::addUpdateTime);
    equalTimeChanges.addTo(estimate);
  }

  void addRowsTo(RouteColumns columns, String deviceName) {
    for (int index = 0; index < prefixes.length; index++) {
      columns.add(timesMs[index], deviceName, prefixes[index], NextHops.WITHDRAWN);
    }
  }
}
