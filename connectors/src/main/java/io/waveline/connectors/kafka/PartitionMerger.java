package io.waveline.connectors.kafka;

import io.waveline.flow.Datagram;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges partitions in the order of capture time. It releases no datagram that is later than the
 * slowest partition's latest one, so lag delays the watermark and makes nothing late.
 */
final class PartitionMerger {
  private static final long MAX_BUFFERED_BYTES = 128 << 20;

  private static final class Partition {
    final ArrayDeque<Entry> entries = new ArrayDeque<>();
    long nextOffset;
    long bufferedBytes;
    long latestTimeUs = Long.MIN_VALUE;

    /** The monotonic time since which every probe has found it read to its end. */
    long emptySinceMs = Long.MAX_VALUE;

    boolean isIdle;
    boolean hasNewRecords;

    void clearIdleness() {
      emptySinceMs = Long.MAX_VALUE;
      isIdle = false;
    }

    long getHeadTimeUs() {
      return entries.isEmpty() ? Long.MAX_VALUE : entries.getFirst().datagram().captureTimeUs;
    }
  }

  private record Entry(long offset, Datagram datagram) {}

  private final Map<Integer, Partition> partitions = new TreeMap<>();
  private final long idleTimeoutMs;

  PartitionMerger(Map<Integer, Long> startOffsets, long idleTimeoutMs) {
    this.idleTimeoutMs = idleTimeoutMs;
    startOffsets.forEach(
        (index, offset) ->
            partitions.computeIfAbsent(index, _ -> new Partition()).nextOffset = offset);
  }

  /** {@code datagram} is null for a record that has been refused. */
  void addRecord(int partitionIndex, long offset, @Nullable Datagram datagram) {
    Partition partition = getPartition(partitionIndex);
    // After a stall of the producers, the other partitions are about to resume too.
    if (partition.isIdle && isIdle()) {
      partitions.values().forEach(Partition::clearIdleness);
    }
    partition.clearIdleness();
    partition.hasNewRecords = true;
    partition.nextOffset = offset + 1;
    if (datagram != null) {
      partition.entries.add(new Entry(offset, datagram));
      partition.bufferedBytes += datagram.data.length;
      partition.latestTimeUs = Math.max(partition.latestTimeUs, datagram.captureTimeUs);
    }
  }

  /** Returns the partitions without a record since the previous call. */
  List<Integer> takeSilentPartitions() {
    List<Integer> silent =
        partitions.keySet().stream().filter(index -> !getPartition(index).hasNewRecords).toList();
    partitions.values().forEach(partition -> partition.hasNewRecords = false);
    return silent;
  }

  /**
   * {@code isAtEnd} is whether the partition's leader has just confirmed that nothing is left to
   * read.
   */
  void recordProbe(int partitionIndex, boolean isAtEnd, long nowMs) {
    Partition partition = getPartition(partitionIndex);
    if (isAtEnd) {
      partition.emptySinceMs = Math.min(partition.emptySinceMs, nowMs);
      partition.isIdle = nowMs - partition.emptySinceMs >= idleTimeoutMs;
    } else {
      partition.clearIdleness();
    }
  }

  void releaseDatagrams(Consumer<Datagram> output) {
    long limitUs =
        partitions.values().stream()
            .filter(partition -> !partition.isIdle)
            .mapToLong(partition -> partition.latestTimeUs)
            .min()
            .orElse(Long.MAX_VALUE - 1);
    for (long timeUs = getHeadTimeUs(); timeUs <= limitUs; timeUs = getHeadTimeUs()) {
      for (Partition partition : partitions.values()) {
        while (partition.getHeadTimeUs() <= timeUs) {
          Datagram datagram = partition.entries.removeFirst().datagram();
          partition.bufferedBytes -= datagram.data.length;
          output.accept(datagram);
        }
      }
    }
  }

  boolean isFull(int partitionIndex) {
    return getPartition(partitionIndex).bufferedBytes > MAX_BUFFERED_BYTES / partitions.size();
  }

  boolean isIdle() {
    return partitions.values().stream().allMatch(partition -> partition.isIdle);
  }

  /** Returns each partition's first offset that has not been released. */
  Map<Integer, Long> getReleasedOffsets() {
    Map<Integer, Long> offsets = new TreeMap<>();
    partitions.forEach(
        (index, partition) ->
            offsets.put(
                index,
                partition.entries.isEmpty()
                    ? partition.nextOffset
                    : partition.entries.getFirst().offset()));
    return offsets;
  }

  private long getHeadTimeUs() {
    return partitions.values().stream().mapToLong(Partition::getHeadTimeUs).min().orElseThrow();
  }

  private Partition getPartition(int index) {
    return Objects.requireNonNull(partitions.get(index));
  }
}
