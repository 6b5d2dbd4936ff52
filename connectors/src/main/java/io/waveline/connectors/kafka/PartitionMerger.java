package io.waveline.connectors.kafka;

import io.waveline.flow.Datagram;
import io.waveline.flow.LeaseToken;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.protocol.Frame;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Merges partitions in the order of capture time. A record proves that its partition has been read
 * up to its append time, or its capture time if that is earlier. No datagram is released that is
 * later than the slowest partition's progress, so lag delays the watermark and makes nothing late,
 * and no inlet's clock can advance it beyond the broker's.
 */
final class PartitionMerger {
  static final long MAX_BUFFERED_BYTES = 128 << 20;

  /** The append time for which a partition may have only contradicting records without a report. */
  static final long MAX_CONTRADICTION_US = 30_000_000;

  /** A capture time is rounded down to a second. */
  private static final long CAPTURE_PRECISION_US = 1_000_000;

  private static final long NO_TIME = Long.MIN_VALUE;
  private static final long NO_OFFSET = Long.MAX_VALUE;

  private record Entry(long offset, Datagram datagram, long provenUs) {}

  private static final class Partition {
    final PriorityQueue<Entry> entries =
        new PriorityQueue<>(
            Comparator.comparingLong((Entry entry) -> entry.datagram.captureTimeUs)
                .thenComparingLong(Entry::offset));
    long nextOffset;
    long bufferedBytes;
    long provenUs = NO_TIME;

    /** What the other partitions had proven when this one was last read to its end. */
    long readUntilUs = NO_TIME;

    /** The monotonic time since which every probe has found it read to its end. */
    long emptySinceMs = Long.MAX_VALUE;

    boolean isIdle;
    boolean hasNewRecords;

    /** Since the last record whose two times agreed: the first append time and refused offset. */
    long contradictedSinceUs = NO_TIME;

    long firstRefusedOffset = NO_OFFSET;

    /** Since that record: the append time less the capture time at the last catch-up. */
    long lagUs = NO_TIME;

    long latestAppendUs;
    long latestCaptureUs;

    long getProgressUs() {
      return isIdle ? Math.max(provenUs, readUntilUs) : provenUs;
    }

    long getHeadTimeUs() {
      return entries.isEmpty() ? Long.MAX_VALUE : entries.element().datagram.captureTimeUs;
    }

    void clearIdleness() {
      emptySinceMs = Long.MAX_VALUE;
      isIdle = false;
    }

    void markActive() {
      clearIdleness();
      hasNewRecords = true;
    }

    /** The lag of an inlet that writes its queue falls. That of a slow clock does not. */
    void recordLag(long newLagUs) {
      if (lagUs == NO_TIME) {
        lagUs = newLagUs;
      } else if (newLagUs <= lagUs - CAPTURE_PRECISION_US) {
        lagUs = newLagUs;
        markActive();
      }
    }
  }

  private final Map<Integer, Partition> partitions = new TreeMap<>();
  private final long maxDelayMs;
  private final long maxOffsetUs;
  private final long maxPartitionBytes;
  private long releasedUs;
  private long historyId = Frame.NO_HISTORY;

  /** {@code releasedUs} is the latest capture time before {@code startOffsets}, or 0 if unknown. */
  PartitionMerger(
      Map<Integer, Long> startOffsets,
      long releasedUs,
      AdmissionSettings settings,
      long maxBufferedBytes) {
    this.releasedUs = releasedUs;
    maxDelayMs = settings.reorderToleranceMs();
    maxOffsetUs = 1000 * settings.allowedClockOffsetMs();
    maxPartitionBytes = maxBufferedBytes / startOffsets.size();
    startOffsets.forEach(
        (index, offset) ->
            partitions.computeIfAbsent(index, _ -> new Partition()).nextOffset = offset);
  }

  /** Passes a record that holds no datagram. No partition waits for one that has only those. */
  void skipRecord(int partitionIndex, long offset) {
    getPartition(partitionIndex).nextOffset = offset + 1;
  }

  /**
   * Returns false if the datagram is refused, because its capture time is ahead of {@code
   * appendUs}. A datagram that was written late is kept, since it counts unless a later one has
   * been released.
   */
  boolean addRecord(int partitionIndex, long offset, Datagram datagram, long appendUs) {
    skipRecord(partitionIndex, offset);
    Partition partition = getPartition(partitionIndex);
    long captureUs = datagram.captureTimeUs;
    long provenUs = Math.min(captureUs, appendUs);
    partition.provenUs = Math.max(partition.provenUs, provenUs);
    partition.latestAppendUs = appendUs;
    partition.latestCaptureUs = captureUs;
    // After a stall of the producers, the other partitions are about to resume too.
    if (partition.isIdle && isIdle()) {
      partitions.values().forEach(Partition::clearIdleness);
    }
    boolean isAhead = captureUs > appendUs + maxOffsetUs;
    boolean isBehind = captureUs < appendUs - 1000 * maxDelayMs - CAPTURE_PRECISION_US;
    if (isBehind) {
      partition.recordLag(appendUs - captureUs);
    }
    if (isAhead || isBehind) {
      if (partition.contradictedSinceUs == NO_TIME) {
        partition.contradictedSinceUs = appendUs;
      }
    } else {
      partition.contradictedSinceUs = NO_TIME;
      partition.firstRefusedOffset = NO_OFFSET;
      partition.lagUs = NO_TIME;
      partition.markActive();
    }
    if (isAhead) {
      partition.firstRefusedOffset = Math.min(partition.firstRefusedOffset, offset);
      return false;
    }
    partition.entries.add(new Entry(offset, datagram, provenUs));
    partition.bufferedBytes += datagram.data.length;
    return true;
  }

  /** Returns the latest time that a record of any partition has proven. */
  long getLatestTimeUs() {
    return partitions.values().stream()
        .mapToLong(partition -> partition.provenUs)
        .max()
        .orElseThrow();
  }

  /** Records that the partition has no unread record that was appended before {@code timeUs}. */
  void setReadUntilUs(int partitionIndex, long timeUs) {
    getPartition(partitionIndex).readUntilUs = timeUs;
  }

  /** Sets the cluster's history, for the lease tokens of the datagrams that are released. */
  void setHistoryId(long historyId) {
    this.historyId = historyId;
  }

  /**
   * Returns the partitions that have had no punctual record and no catch-up since the last call.
   */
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
      partition.isIdle = nowMs - partition.emptySinceMs >= maxDelayMs;
    } else {
      partition.clearIdleness();
    }
  }

  void releaseDatagrams(Consumer<Datagram> output) {
    releaseDatagrams(Math.max(getProgressUs(), releasedUs), output);
  }

  /** Also releases the datagrams that are slightly ahead of the last append time. */
  void flushDatagrams(Consumer<Datagram> output) {
    releaseDatagrams(Long.MAX_VALUE - 1, output);
  }

  private void releaseDatagrams(long limitUs, Consumer<Datagram> output) {
    for (long timeUs = getHeadTimeUs(); timeUs <= limitUs; timeUs = getHeadTimeUs()) {
      releasedUs = Math.max(releasedUs, timeUs);
      for (Partition partition : partitions.values()) {
        while (partition.getHeadTimeUs() <= timeUs) {
          Entry entry = partition.entries.remove();
          partition.bufferedBytes -= entry.datagram.data.length;
          // A fast inlet must not make its copy look newer than the datagram that has counted.
          entry.datagram.leaseToken = LeaseToken.encode(historyId, entry.provenUs / 1000);
          output.accept(entry.datagram);
        }
      }
    }
  }

  long getReleasedUs() {
    return releasedUs;
  }

  /**
   * The slowest partition is paused only until its datagrams are released. Beyond those, it buffers
   * only datagrams with a permitted offset.
   */
  boolean isPaused(int partitionIndex) {
    Partition partition = getPartition(partitionIndex);
    return partition.bufferedBytes > maxPartitionBytes
        && (partition.getProgressUs() > getProgressUs()
            || partition.getHeadTimeUs() <= getProgressUs());
  }

  boolean isIdle() {
    return partitions.values().stream().allMatch(partition -> partition.isIdle);
  }

  /**
   * Returns each partition's first offset that has not been released. A refused record holds it
   * until a later one agrees with the broker's clock, since that clock may be the wrong one.
   */
  Map<Integer, Long> getReleasedOffsets() {
    Map<Integer, Long> offsets = new TreeMap<>();
    partitions.forEach(
        (index, partition) ->
            offsets.put(
                index,
                partition.entries.stream()
                    .mapToLong(Entry::offset)
                    .reduce(
                        Math.min(partition.nextOffset, partition.firstRefusedOffset), Math::min)));
    return offsets;
  }

  /** Describes a partition whose records have all contradicted the broker's clock for a while. */
  Optional<String> findClockProblem() {
    for (Map.Entry<Integer, Partition> entry : partitions.entrySet()) {
      Partition partition = entry.getValue();
      if (partition.contradictedSinceUs != NO_TIME
          && partition.latestAppendUs - partition.contradictedSinceUs >= MAX_CONTRADICTION_US) {
        long offsetS = (partition.latestCaptureUs - partition.latestAppendUs) / 1_000_000;
        return Optional.of(
            "time_received in partition %d is %d s %s the append time or this machine's clock; check the clocks of its broker, the inlets and the connector"
                .formatted(entry.getKey(), Math.abs(offsetS), offsetS > 0 ? "ahead of" : "behind"));
      }
    }
    return Optional.empty();
  }

  private long getProgressUs() {
    return partitions.values().stream().mapToLong(Partition::getProgressUs).min().orElseThrow();
  }

  private long getHeadTimeUs() {
    return partitions.values().stream().mapToLong(Partition::getHeadTimeUs).min().orElseThrow();
  }

  private Partition getPartition(int index) {
    return Objects.requireNonNull(partitions.get(index));
  }
}
