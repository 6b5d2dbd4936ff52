package io.waveline.connectors.kafka;

import io.waveline.flow.Datagram;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.decoding.DatagramDecoder;
import io.waveline.protocol.Frame;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges partitions in the order of capture time. It releases no datagram that is later than the
 * slowest partition's progress, so lag delays the watermark and makes nothing late.
 */
final class PartitionMerger {
  static final long MAX_BUFFERED_BYTES = 128 << 20;

  private static final class Partition {
    final PartitionBuffer buffer;
    final AppendClock appendClock;

    /** The monotonic time since which every probe has found it read to its end. */
    long emptySinceMs = Long.MAX_VALUE;

    boolean isIdle;
    boolean hasNewRecords;

    Partition(PartitionBuffer buffer, AppendClock appendClock) {
      this.buffer = buffer;
      this.appendClock = appendClock;
    }

    void clearIdleness() {
      emptySinceMs = Long.MAX_VALUE;
      isIdle = false;
    }
  }

  private final Map<Integer, Partition> partitions = new TreeMap<>();
  private final long maxDelayMs;
  private final long allowedLatenessMs;
  private final long maxClockDifferenceMs;
  private final boolean isContinued;
  private long releasedUs;
  private long historyId = Frame.NO_HISTORY;

  /** {@code releasedUs} is the latest capture time before {@code startOffsets}, or 0 if unknown. */
  PartitionMerger(
      Map<Integer, Long> startOffsets,
      long releasedUs,
      AdmissionSettings settings,
      long maxBufferedBytes) {
    this.releasedUs = releasedUs;
    isContinued = releasedUs != 0;
    maxDelayMs = settings.reorderToleranceMs();
    allowedLatenessMs = settings.allowedLatenessMs();
    // Both times have whole seconds.
    maxClockDifferenceMs =
        2_000
            + Math.max(settings.allowedClockOffsetMs(), settings.allowedLatenessMs() + maxDelayMs);
    long maxBytes = maxBufferedBytes / startOffsets.size();
    startOffsets.forEach(
        (index, offset) ->
            partitions.put(
                index,
                new Partition(
                    new PartitionBuffer(offset, releasedUs, maxBytes, 1000 * maxDelayMs),
                    new AppendClock(settings, releasedUs))));
  }

  /** Adds a record without an append time. */
  void addRecord(int partitionIndex, long offset, @Nullable Datagram datagram) {
    addRecord(partitionIndex, offset, datagram, AppendClock.UNKNOWN);
  }

  /**
   * {@code datagram} is null for a record that has been refused. No other partition waits for one
   * that has only refused and doubtful records.
   */
  void addRecord(int partitionIndex, long offset, @Nullable Datagram datagram, long appendUs) {
    Partition partition = getPartition(partitionIndex);
    if (datagram == null) {
      partition.buffer.skipRecord(offset);
      return;
    }
    long captureUs = datagram.captureTimeUs;
    partition.appendClock.addRecord(appendUs, captureUs);
    if (partition.appendClock.isPunctual(captureUs)) {
      partition.buffer.confirmTimeUs(captureUs);
    }
    boolean isDoubtful = isDoubtful(datagram) || partition.appendClock.isAhead(captureUs);
    partition.buffer.addDatagram(
        offset, datagram, isDoubtful, RawFlows.isTimeConfirmed(datagram, allowedLatenessMs));
    if (isDoubtful) {
      return;
    }
    // After a stall of the producers, the other partitions are about to resume too.
    if (partition.isIdle && isIdle()) {
      partitions.values().forEach(Partition::clearIdleness);
    }
    partition.clearIdleness();
    partition.hasNewRecords = true;
  }

  /** Returns whether the datagram is late, or its switch's clock contradicts the inlet's. */
  private boolean isDoubtful(Datagram datagram) {
    long captureMs = datagram.captureTimeUs / 1000;
    return datagram.captureTimeUs < releasedUs - 1000 * maxDelayMs
        || Math.abs(DatagramDecoder.findExportTimeMs(datagram).orElse(captureMs) - captureMs)
            > maxClockDifferenceMs;
  }

  /** See {@link PartitionBuffer#setReadUntilUs}. */
  void setReadUntilUs(int partitionIndex, long timeUs) {
    getPartition(partitionIndex).buffer.setReadUntilUs(timeUs);
    getPartition(partitionIndex).appendClock.setReadUntilUs(timeUs);
  }

  /** Sets the cluster's history, for the lease tokens of the datagrams that are released. */
  void setHistoryId(long historyId) {
    this.historyId = historyId;
  }

  /** Returns the partitions without a usable record since the previous call. */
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

  /** Returns the number of datagrams that were discarded, because their time is far ahead. */
  int releaseDatagrams(Consumer<Datagram> output) {
    int discardedCount = 0;
    for (Partition partition : partitions.values()) {
      discardedCount += partition.buffer.resolveOverflow(isContinued);
    }
    long limitUs =
        partitions.values().stream()
            .mapToLong(partition -> partition.buffer.getProgressUs(partition.isIdle))
            .reduce(Long.MAX_VALUE - 1, Math::min);
    limitUs = Math.max(limitUs, releasedUs);
    for (long timeUs = getHeadTimeUs(); timeUs <= limitUs; timeUs = getHeadTimeUs()) {
      releasedUs = Math.max(releasedUs, timeUs);
      for (Partition partition : partitions.values()) {
        while (partition.buffer.getHeadTimeUs() <= timeUs) {
          output.accept(partition.buffer.removeHead(historyId));
        }
      }
    }
    return discardedCount;
  }

  long getReleasedUs() {
    return releasedUs;
  }

  boolean isFull(int partitionIndex) {
    return getPartition(partitionIndex).buffer.isFull();
  }

  boolean isIdle() {
    return partitions.values().stream().allMatch(partition -> partition.isIdle);
  }

  /** Returns each partition's first offset that has not been released. */
  Map<Integer, Long> getReleasedOffsets() {
    Map<Integer, Long> offsets = new TreeMap<>();
    partitions.forEach(
        (index, partition) -> offsets.put(index, partition.buffer.findReleasedOffset()));
    return offsets;
  }

  private long getHeadTimeUs() {
    return partitions.values().stream()
        .mapToLong(partition -> partition.buffer.getHeadTimeUs())
        .min()
        .orElseThrow();
  }

  private Partition getPartition(int index) {
    return Objects.requireNonNull(partitions.get(index));
  }
}
