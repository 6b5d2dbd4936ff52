package io.waveline.fabric.forwarding;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteColumns;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One device's routes over time, immutable: rows sorted by prefix and then by time. Each row
 * changes its prefix's next hops, so equal histories have equal rows however they were delivered.
 */
final class DeviceRoutes {
  /** The time of a row that has been in force since before the retained history. */
  static final long INITIAL_TIME_MS = Long.MIN_VALUE;

  static final DeviceRoutes EMPTY = new Builder(0).build();

  final Prefix[] prefixes;
  final long[] timesMs;
  final NextHops[] nextHops;

  /** The distinct times of the rows that are not initial, ascending. */
  private final long[] changeTimesMs;

  private DeviceRoutes(Prefix[] prefixes, long[] timesMs, NextHops[] nextHops) {
    this.prefixes = prefixes;
    this.timesMs = timesMs;
    this.nextHops = nextHops;
    this.changeTimesMs = SortedArrays.sortDistinct(timesMs, INITIAL_TIME_MS);
  }

  int size() {
    return prefixes.length;
  }

  /** Returns the next hops of {@code prefix} after all changes. */
  NextHops findLatestNextHops(Prefix prefix) {
    int row = Arrays.binarySearch(prefixes, prefix);
    if (row < 0) {
      return NextHops.WITHDRAWN;
    }
    while (!isLatestRow(row)) {
      row++;
    }
    return nextHops[row];
  }

  /** Returns the prefixes that have next hops after all changes, ascending. */
  List<Prefix> listLatestPrefixes() {
    return IntStream.range(0, size())
        .filter(row -> isLatestRow(row) && !nextHops[row].equals(NextHops.WITHDRAWN))
        .mapToObj(row -> prefixes[row])
        .toList();
  }

  private boolean isLatestRow(int row) {
    return row + 1 == size() || !prefixes[row + 1].equals(prefixes[row]);
  }

  /** Counts the times of change up to timeMs; the routes are equal wherever the count is. */
  int countChangesThrough(long timeMs) {
    return SortedArrays.countAtMost(changeTimesMs, timeMs);
  }

  /**
   * Adds rows of {@code updates} that are sorted by prefix and time. They take effect at {@code
   * minTimeMs} at the earliest, and are then no earlier than their prefix's rows here.
   */
  DeviceRoutes merge(RouteColumns updates, int[] rows, int start, int end, long minTimeMs) {
    Builder builder = new Builder(size() + end - start);
    int own = 0;
    for (int index = start; index < end; index++) {
      int row = rows[index];
      Prefix prefix = updates.prefixes.get(row);
      for (; own < size() && prefixes[own].compareTo(prefix) <= 0; own++) {
        builder.append(prefixes[own], timesMs[own], nextHops[own]);
      }
      builder.addChange(
          prefix, Math.max(minTimeMs, updates.timesMs.get(row)), updates.nextHops.get(row));
    }
    for (; own < size(); own++) {
      builder.append(prefixes[own], timesMs[own], nextHops[own]);
    }
    return builder.build();
  }

  /** Returns the state at {@code fromMs} as initial rows, and the changes up to {@code toMs}. */
  DeviceRoutes slice(long fromMs, long toMs) {
    if (countChangesThrough(fromMs) == 0 && countChangesThrough(toMs) == changeTimesMs.length) {
      return this;
    }
    Builder builder = new Builder(size());
    for (int row = 0; row < size(); row++) {
      if (timesMs[row] <= toMs) {
        long timeMs = timesMs[row] <= fromMs ? INITIAL_TIME_MS : timesMs[row];
        builder.addChange(prefixes[row], timeMs, nextHops[row]);
      }
    }
    return builder.build();
  }

  /** Moves the changes after {@code maxTimeMs} to that time. */
  DeviceRoutes limitTimes(long maxTimeMs) {
    Builder builder = new Builder(size());
    for (int row = 0; row < size(); row++) {
      builder.addChange(prefixes[row], Math.min(maxTimeMs, timesMs[row]), nextHops[row]);
    }
    return builder.build();
  }

  long computeDigest() {
    HashStream64 stream = Hashing.xxh3_64().hashStream();
    for (int row = 0; row < size(); row++) {
      Prefix prefix = prefixes[row];
      stream.putLong(prefix.address().high()).putLong(prefix.address().low());
      stream.putInt(prefix.length()).putLong(timesMs[row]).putLong(nextHops[row].contentHash);
    }
    return stream.getAsLong();
  }

  private static final class Builder {
    private final Prefix[] prefixes;
    private final long[] timesMs;
    private final NextHops[] nextHops;
    private int size;

    Builder(int capacity) {
      prefixes = new Prefix[capacity];
      timesMs = new long[capacity];
      nextHops = new NextHops[capacity];
    }

    /** The last change of one millisecond wins, and a change to the present value is dropped. */
    void addChange(Prefix prefix, long timeMs, NextHops members) {
      if (endsWith(prefix) && timesMs[size - 1] == timeMs) {
        size--;
      }
      if (!members.equals(endsWith(prefix) ? nextHops[size - 1] : NextHops.WITHDRAWN)) {
        append(prefix, timeMs, members);
      }
    }

    void append(Prefix prefix, long timeMs, NextHops members) {
      prefixes[size] = prefix;
      timesMs[size] = timeMs;
      nextHops[size++] = members;
    }

    DeviceRoutes build() {
      return size == prefixes.length
          ? new DeviceRoutes(prefixes, timesMs, nextHops)
          : new DeviceRoutes(
              Arrays.copyOf(prefixes, size),
              Arrays.copyOf(timesMs, size),
              Arrays.copyOf(nextHops, size));
    }

    private boolean endsWith(Prefix prefix) {
      return size > 0 && prefixes[size - 1].equals(prefix);
    }
  }
}
