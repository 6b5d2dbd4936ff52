package io.waveline.connectors.kafka;

import io.waveline.flow.Datagram;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * The unreleased datagrams of one partition by capture time, and the time up to which the partition
 * has been read. One inlet's clock can be wrong, so a datagram's time alone proves no progress: it
 * counts once this machine's clock confirms it, or once the following records have no earlier time.
 */
final class PartitionBuffer {
  private record Entry(long offset, Datagram datagram) {
    long getTimeUs() {
      return datagram.captureTimeUs;
    }
  }

  /** Consecutive records, without the refused and the late ones. */
  private static final class Block {
    long firstOffset = Long.MAX_VALUE;
    long minTimeUs = Long.MAX_VALUE;
    long byteCount;
  }

  private final PriorityQueue<Entry> entries =
      new PriorityQueue<>(
          Comparator.comparingLong(Entry::getTimeUs).thenComparingLong(Entry::offset));
  private final long maxBytes;
  private long nextOffset;
  private long bufferedBytes;
  private long latestTimeUs = Long.MIN_VALUE;
  private long readUntilUs = Long.MIN_VALUE;
  private long backlogProgressUs = Long.MIN_VALUE;
  private Block fullBlock = new Block();
  private Block openBlock = new Block();

  PartitionBuffer(long startOffset, long maxBytes) {
    nextOffset = startOffset;
    this.maxBytes = maxBytes;
  }

  void skipRecord(long offset) {
    nextOffset = offset + 1;
  }

  void addDatagram(long offset, Datagram datagram, boolean isLate) {
    skipRecord(offset);
    entries.add(new Entry(offset, datagram));
    bufferedBytes += datagram.data.length;
    if (isLate) {
      return;
    }
    latestTimeUs = Math.max(latestTimeUs, datagram.captureTimeUs);
    openBlock.firstOffset = Math.min(openBlock.firstOffset, offset);
    openBlock.minTimeUs = Math.min(openBlock.minTimeUs, datagram.captureTimeUs);
    openBlock.byteCount += datagram.data.length;
    if (openBlock.byteCount >= maxBytes / 4) {
      backlogProgressUs = Math.max(backlogProgressUs, openBlock.minTimeUs);
      fullBlock = openBlock;
      openBlock = new Block();
    }
  }

  /** Records that every record that was written before {@code timeUs} has been added. */
  void setReadUntilUs(long timeUs) {
    readUntilUs = timeUs;
  }

  /** {@code isIdle} is whether the partition's producers are known to have nothing to write. */
  long getProgressUs(boolean isIdle) {
    return Math.max(backlogProgressUs, isIdle ? readUntilUs : Math.min(latestTimeUs, readUntilUs));
  }

  long getHeadTimeUs() {
    return entries.isEmpty() ? Long.MAX_VALUE : entries.element().getTimeUs();
  }

  Datagram removeHead() {
    Datagram datagram = entries.remove().datagram();
    bufferedBytes -= datagram.data.length;
    return datagram;
  }

  boolean isFull() {
    return bufferedBytes > maxBytes;
  }

  /**
   * Lets a full buffer continue whose datagrams are all ahead of its progress. Those that are ahead
   * by over {@code toleranceUs} have a wrong time, unless they are over two thirds of the latest
   * records.
   *
   * @return the number of discarded datagrams
   */
  int resolveOverflow(long toleranceUs) {
    long progressUs = getProgressUs(/* isIdle= */ false);
    if (!isFull() || getHeadTimeUs() <= progressUs) {
      return 0;
    }
    long heldBytes =
        entries.stream()
            .filter(entry -> entry.offset() >= fullBlock.firstOffset)
            .mapToLong(entry -> entry.datagram().data.length)
            .sum();
    int entryCount = entries.size();
    if (getHeadTimeUs() <= progressUs + toleranceUs
        || 3 * heldBytes > 2 * (fullBlock.byteCount + openBlock.byteCount)) {
      backlogProgressUs = getHeadTimeUs();
    } else {
      entries.clear();
      bufferedBytes = 0;
    }
    return entryCount - entries.size();
  }

  /** Returns the first offset that has not been released. */
  long findReleasedOffset() {
    return entries.stream().mapToLong(Entry::offset).min().orElse(nextOffset);
  }
}
