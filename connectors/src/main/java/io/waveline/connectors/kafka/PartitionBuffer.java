package io.waveline.connectors.kafka;

import io.waveline.flow.Datagram;
import io.waveline.flow.LeaseToken;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The unreleased datagrams of one partition by capture time, and the time up to which the partition
 * has been read. One inlet's clock can be wrong, so a datagram's time alone proves no progress: it
 * counts once this machine's clock confirms it, or once the following records have no earlier time.
 */
final class PartitionBuffer {
  private record Entry(long offset, Datagram datagram, boolean isDoubtful) {
    long getTimeUs() {
      return datagram.captureTimeUs;
    }
  }

  /** Consecutive records, without the refused and the doubtful ones. */
  private static final class Block {
    long firstOffset = Long.MAX_VALUE;
    long minTimeUs = Long.MAX_VALUE;
    long byteCount;
  }

  private final PriorityQueue<Entry> entries =
      new PriorityQueue<>(
          Comparator.comparingLong(Entry::getTimeUs).thenComparingLong(Entry::offset));

  /** By offset, the times that no later record precedes. They ascend, in whole seconds. */
  private final NavigableMap<Long, Long> minLaterTimesUs = new TreeMap<>();

  private final long maxBytes;
  private final long toleranceUs;
  private long nextOffset;
  private long bufferedBytes;
  private long latestTimeUs = Long.MIN_VALUE;
  private long readUntilUs = Long.MIN_VALUE;
  private long backlogProgressUs = Long.MIN_VALUE;

  /** The progress after its latest jump. Records far before it have a clock that is behind. */
  private long jumpedToUs = Long.MIN_VALUE;

  /**
   * The latest time that is not of a fast clock: the broker confirms it, or the records have
   * reached it in steps of at most {@code toleranceUs}. An inlet that writes late holds back the
   * progress, but not this time.
   */
  private long plausibleUs;

  /**
   * Whether the last plausible record is over {@code toleranceUs} before {@link #plausibleUs}. Only
   * then does a confirmed time permit a larger step, because the punctual inlet may have had a gap.
   * Otherwise, the switch may share its inlet's fast clock.
   */
  private boolean isInletLagging;

  private Block fullBlock = new Block();
  private Block openBlock = new Block();

  /** {@code releasedUs} is the latest capture time before {@code startOffset}, or 0 if unknown. */
  PartitionBuffer(long startOffset, long releasedUs, long maxBytes, long toleranceUs) {
    nextOffset = startOffset;
    plausibleUs = releasedUs;
    this.maxBytes = maxBytes;
    this.toleranceUs = toleranceUs;
  }

  void skipRecord(long offset) {
    nextOffset = offset + 1;
  }

  /**
   * {@code isDoubtful} is whether the capture time proves no progress, and {@code isConfirmed}
   * whether the datagram's export time shows that it is not ahead of its switch's clock.
   */
  void addDatagram(long offset, Datagram datagram, boolean isDoubtful, boolean isConfirmed) {
    skipRecord(offset);
    entries.add(new Entry(offset, datagram, isDoubtful));
    bufferedBytes += datagram.data.length;
    if (isDoubtful) {
      return;
    }
    plausibleUs = Math.max(plausibleUs, getProgressUs(/* isIdle= */ false));
    if ((isConfirmed && isInletLagging) || datagram.captureTimeUs <= plausibleUs + toleranceUs) {
      isInletLagging = datagram.captureTimeUs < plausibleUs - toleranceUs;
      plausibleUs = Math.max(plausibleUs, datagram.captureTimeUs);
    }
    latestTimeUs = Math.max(latestTimeUs, datagram.captureTimeUs);
    while (!minLaterTimesUs.isEmpty()
        && minLaterTimesUs.lastEntry().getValue() >= datagram.captureTimeUs) {
      minLaterTimesUs.pollLastEntry();
    }
    minLaterTimesUs.put(offset, datagram.captureTimeUs);
    openBlock.firstOffset = Math.min(openBlock.firstOffset, offset);
    openBlock.minTimeUs = Math.min(openBlock.minTimeUs, datagram.captureTimeUs);
    openBlock.byteCount += datagram.data.length;
    if (openBlock.byteCount >= maxBytes / 4) {
      backlogProgressUs = Math.max(backlogProgressUs, openBlock.minTimeUs);
      fullBlock = openBlock;
      minLaterTimesUs.headMap(Math.min(fullBlock.firstOffset, findReleasedOffset())).clear();
      openBlock = new Block();
    }
  }

  /** Records that the broker's clock has reached {@code timeUs} at the current offset. */
  void confirmTimeUs(long timeUs) {
    plausibleUs = Math.max(plausibleUs, timeUs);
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

  /**
   * The datagram's lease token has the earliest time of its own and all later records, so that an
   * inlet whose clock is ahead cannot make its copy look newer than the datagram that has counted.
   */
  Datagram removeHead(long historyId) {
    Entry entry = entries.remove();
    Datagram datagram = entry.datagram();
    bufferedBytes -= datagram.data.length;
    datagram.leaseToken =
        entry.isDoubtful()
            ? LeaseToken.NONE
            : LeaseToken.encode(
                historyId, minLaterTimesUs.ceilingEntry(entry.offset()).getValue() / 1000);
    return datagram;
  }

  boolean isFull() {
    return bufferedBytes > maxBytes;
  }

  /**
   * Lets a full buffer continue whose datagrams are all ahead of its progress. It discards the
   * doubtful ones. Without any, those that are ahead of a later record and of {@link #plausibleUs}
   * by over {@code toleranceUs} have a wrong time if they are at most two thirds of the latest
   * records. They must be at most a third unless {@code isProgressTrusted}, because the others
   * could be of an inlet whose clock is behind.
   *
   * @return the number of discarded datagrams
   */
  int resolveOverflow(boolean isProgressTrusted) {
    if (!isFull() || getHeadTimeUs() <= getProgressUs(/* isIdle= */ false)) {
      return 0;
    }
    int discardedCount = discardEntries(Entry::isDoubtful);
    if (discardedCount > 0) {
      return discardedCount;
    }
    Predicate<Entry> isAhead =
        entry -> {
          long laterUs =
              minLaterTimesUs
                  .ceilingEntry(Math.max(entry.offset(), fullBlock.firstOffset))
                  .getValue();
          return entry.getTimeUs() > Math.max(laterUs, plausibleUs) + toleranceUs
              && laterUs + toleranceUs >= jumpedToUs;
        };
    long aheadBytes =
        entries.stream()
            .filter(isAhead.and(entry -> entry.offset() >= fullBlock.firstOffset))
            .mapToLong(entry -> entry.datagram().data.length)
            .sum();
    if (aheadBytes > 0
        && 3 * aheadBytes
            <= (isProgressTrusted || readUntilUs != Long.MIN_VALUE ? 2 : 1)
                * (fullBlock.byteCount + openBlock.byteCount)) {
      return discardEntries(isAhead);
    }
    if (getHeadTimeUs() > backlogProgressUs + toleranceUs) {
      jumpedToUs = getHeadTimeUs();
    }
    backlogProgressUs = getHeadTimeUs();
    return 0;
  }

  private int discardEntries(Predicate<Entry> isDiscarded) {
    int entryCount = entries.size();
    entries.removeIf(isDiscarded);
    bufferedBytes = entries.stream().mapToLong(entry -> entry.datagram().data.length).sum();
    return entryCount - entries.size();
  }

  /** Returns the first offset that has not been released. */
  long findReleasedOffset() {
    return entries.stream().mapToLong(Entry::offset).min().orElse(nextOffset);
  }
}
