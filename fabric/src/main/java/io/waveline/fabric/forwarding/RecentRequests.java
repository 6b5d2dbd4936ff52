package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.routes.RouteBatch;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;

/**
 * Recognizes every unnumbered route request that may be a repeat: by its digest while that is
 * retained, and afterwards by the time of its latest update.
 */
final class RecentRequests {
  /** Over a day at one request a second, in 1.6 MB of a snapshot. */
  private static final int MAX_REQUEST_COUNT = 100_000;

  private static final long NO_TIME = Long.MIN_VALUE;

  /** The time of each request's latest update, if it {@link RouteBatch#tracksDiscardedRequests}. */
  private final Long2LongLinkedOpenHashMap timeMsByDigest = new Long2LongLinkedOpenHashMap();

  /** No request that the digests do not cover had a later update. */
  private long discardedThroughMs = NO_TIME;

  private boolean hasTimes;

  /** Returns whether {@code batch} may repeat an earlier request. */
  boolean recordRequest(RouteBatch batch, long watermarkMs) {
    long digest = batch.getRequestDigest();
    if (digest == RouteBatch.NO_REQUEST_DIGEST) {
      return false;
    }
    long timeMs = batch.tracksDiscardedRequests() ? batch.findLatestUpdateMs() : NO_TIME;
    if (timeMs != NO_TIME && !hasTimes) {
      // The digests of an earlier release differ from those of the same requests now.
      discardedThroughMs = timeMsByDigest.isEmpty() ? NO_TIME : watermarkMs;
      hasTimes = true;
    }
    boolean mayBeRepeat =
        timeMsByDigest.containsKey(digest) || (timeMs != NO_TIME && timeMs <= discardedThroughMs);
    timeMsByDigest.putAndMoveToLast(digest, timeMs);
    if (timeMsByDigest.size() > MAX_REQUEST_COUNT) {
      discardedThroughMs = Math.max(discardedThroughMs, timeMsByDigest.removeFirstLong());
    }
    return mayBeRepeat;
  }

  void clear() {
    timeMsByDigest.clear();
    discardedThroughMs = NO_TIME;
    hasTimes = false;
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(timeMsByDigest.keySet(), (digest, _) -> writer.writeLong(digest));
  }

  void restoreFrom(BinaryReader reader) {
    reader
        .readList(BinaryReader::readLong)
        .forEach(digest -> timeMsByDigest.put((long) digest, NO_TIME));
  }

  /** Writes nothing while the history is one that analysis version 16 could have. */
  void writeTimesTo(BinaryWriter writer) {
    if (hasTimes) {
      writer.writeLong(discardedThroughMs);
      timeMsByDigest.values().forEach(writer::writeLong);
    }
  }

  void restoreTimesFrom(BinaryReader reader) {
    hasTimes = true;
    discardedThroughMs = reader.readLong();
    for (Long2LongMap.Entry request : timeMsByDigest.long2LongEntrySet()) {
      request.setValue(reader.readLong());
    }
  }
}
