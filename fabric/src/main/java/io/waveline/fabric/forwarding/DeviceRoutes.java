package io.waveline.fabric.forwarding;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.NextHops;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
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

  private DeviceRoutes(
      Prefix[] prefixes, long[] timesMs, NextHops[] nextHops, long[] changeTimesMs) {
    this.prefixes = prefixes;
    this.timesMs = timesMs;
    this.nextHops = nextHops;
    this.changeTimesMs = changeTimesMs;
  }

  /** Joins consecutive slices of one history, each of which starts where the previous one ends. */
  static DeviceRoutes joinSegments(List<DeviceRoutes> segments) {
    if (segments.size() == 1) {
      return segments.getFirst();
    }
    int[] nextRows = new int[segments.size()];
    PriorityQueue<Integer> indexes =
        new PriorityQueue<>(
            Comparator.comparing((Integer index) -> segments.get(index).prefixes[nextRows[index]])
                .thenComparing(Comparator.naturalOrder()));
    int rowCount = segments.stream().mapToInt(DeviceRoutes::size).sum();
    LongArrayList allTimesMs = new LongArrayList(rowCount);
    for (int index = 0; index < segments.size(); index++) {
      allTimesMs.addElements(allTimesMs.size(), segments.get(index).changeTimesMs);
      if (segments.get(index).size() > 0) {
        indexes.add(index);
      }
    }
    Builder builder = new Builder(rowCount);
    while (!indexes.isEmpty()) {
      int index = indexes.remove();
      DeviceRoutes segment = segments.get(index);
      int row = nextRows[index];
      nextRows[index] = segment.findEndRow(row);
      boolean isRepeated = index > 0 && segment.timesMs[row] == INITIAL_TIME_MS;
      builder.appendRows(segment, isRepeated ? row + 1 : row, nextRows[index]);
      if (nextRows[index] < segment.size()) {
        indexes.add(index);
      }
    }
    return builder.build(allTimesMs.toLongArray());
  }

  int size() {
    return prefixes.length;
  }

  /** Returns the next hops of {@code prefix} after all changes. */
  NextHops findLatestNextHops(Prefix prefix) {
    int row = Arrays.binarySearch(prefixes, prefix);
    return row < 0 ? NextHops.WITHDRAWN : nextHops[findEndRow(row) - 1];
  }

  long countReplacedRows() {
    return IntStream.range(0, size()).filter(row -> hasPrefix(row + 1, prefixes[row])).count();
  }

  /**
   * Returns the row after the last one with the prefix of {@code startRow}. The search is
   * exponential, because a flapping link gives one prefix of a snapshot thousands of rows.
   */
  int findEndRow(int startRow) {
    int row = startRow;
    int step = 1;
    for (; hasPrefix(row + step, prefixes[startRow]); step *= 2) {
      row += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      row += hasPrefix(row + step, prefixes[startRow]) ? step : 0;
    }
    return row + 1;
  }

  private boolean hasPrefix(int row, Prefix prefix) {
    return row < size() && prefixes[row].equals(prefix);
  }

  /** Returns the first of one prefix's rows that is after {@code timeMs}, or {@code endRow}. */
  private int findRowAfter(long timeMs, int startRow, int endRow) {
    return SortedArrays.findUpperBound(timesMs, startRow, endRow, timeMs);
  }

  /** Counts the times of change up to timeMs; the routes are equal wherever the count is. */
  int countChangesThrough(long timeMs) {
    return SortedArrays.countAtMost(changeTimesMs, timeMs);
  }

  /** Adds changes that are sorted by prefix and time, and no earlier than their prefix's rows. */
  DeviceRoutes merge(List<DeviceChanges.Route> changes) {
    Builder builder = new Builder(size() + changes.size());
    int own = 0;
    for (DeviceChanges.Route change : changes) {
      for (; own < size() && prefixes[own].compareTo(change.prefix()) <= 0; own++) {
        builder.append(prefixes[own], timesMs[own], nextHops[own]);
      }
      builder.addChange(change.prefix(), change.timeMs(), change.nextHops());
    }
    for (; own < size(); own++) {
      builder.append(prefixes[own], timesMs[own], nextHops[own]);
    }
    return builder.build();
  }

  /** Returns the state at {@code fromMs} as initial rows, and the changes up to {@code toMs}. */
  DeviceRoutes slice(long fromMs, long toMs) {
    int fromChangeCount = countChangesThrough(fromMs);
    int toChangeCount = countChangesThrough(toMs);
    if (fromChangeCount == 0 && toChangeCount == changeTimesMs.length) {
      return this;
    }
    // Pairs of start and end row, which include the row in force at fromMs.
    IntArrayList ranges = new IntArrayList();
    int rowCount = 0;
    for (int row = 0, endRow; row < size(); row = endRow) {
      endRow = findEndRow(row);
      int fromRow = findRowAfter(fromMs, row, endRow);
      int toRow = findRowAfter(toMs, fromRow, endRow);
      if (fromRow > row && !nextHops[fromRow - 1].equals(NextHops.WITHDRAWN)) {
        fromRow--;
      }
      ranges.add(fromRow);
      ranges.add(toRow);
      rowCount += toRow - fromRow;
    }
    Builder builder = new Builder(rowCount);
    for (int index = 0; index < ranges.size(); index += 2) {
      int row = ranges.getInt(index);
      int endRow = ranges.getInt(index + 1);
      if (row < endRow && timesMs[row] <= fromMs) {
        builder.append(prefixes[row], INITIAL_TIME_MS, nextHops[row]);
        row++;
      }
      builder.appendRows(this, row, endRow);
    }
    return builder.build(Arrays.copyOfRange(changeTimesMs, fromChangeCount, toChangeCount));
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

    void appendRows(DeviceRoutes source, int startRow, int endRow) {
      int rowCount = endRow - startRow;
      System.arraycopy(source.prefixes, startRow, prefixes, size, rowCount);
      System.arraycopy(source.timesMs, startRow, timesMs, size, rowCount);
      System.arraycopy(source.nextHops, startRow, nextHops, size, rowCount);
      size += rowCount;
    }

    DeviceRoutes build() {
      return build(SortedArrays.sortDistinct(LongArrays.trim(timesMs, size), INITIAL_TIME_MS));
    }

    DeviceRoutes build(long[] changeTimesMs) {
      return new DeviceRoutes(
          ObjectArrays.trim(prefixes, size),
          LongArrays.trim(timesMs, size),
          ObjectArrays.trim(nextHops, size),
          changeTimesMs);
    }

    private boolean endsWith(Prefix prefix) {
      return size > 0 && prefixes[size - 1].equals(prefix);
    }
  }
}
