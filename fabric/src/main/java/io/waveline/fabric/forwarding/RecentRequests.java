package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.routes.RouteBatch;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/** The digests of the latest unnumbered route requests. */
final class RecentRequests {
  /** Over a day at one request a second, in 800 kB of a snapshot. */
  private static final int MAX_REQUEST_COUNT = 100_000;

  private final LongLinkedOpenHashSet digests = new LongLinkedOpenHashSet();

  /** Returns whether an earlier request had the same digest. */
  boolean recordRequest(long digest) {
    if (digest == RouteBatch.NO_REQUEST_DIGEST) {
      return false;
    }
    boolean isNew = digests.addAndMoveToLast(digest);
    if (digests.size() > MAX_REQUEST_COUNT) {
      digests.removeFirstLong();
    }
    return !isNew;
  }

  void clear() {
    digests.clear();
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(digests, (digest, _) -> writer.writeLong(digest));
  }

  void restoreFrom(BinaryReader reader) {
    digests.addAll(reader.readList(BinaryReader::readLong));
  }
}
