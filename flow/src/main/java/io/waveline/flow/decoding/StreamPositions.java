package io.waveline.flow.decoding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * The latest sequence number and export time of each stream. They are saved with the templates, and
 * show whether an exporter has restarted since, which ends the validity of its saved definitions.
 */
final class StreamPositions {
  private static final long SAVE_INTERVAL_US = 10_000_000;

  /** A message that was exported this long before the saved one may be a delayed copy. */
  private static final int REORDER_PERIOD_SECONDS = 10;

  /** Export times have whole seconds. */
  private static final int BOOT_TIME_TOLERANCE_SECONDS = 2;

  /** By stream: the export second in the high half, and the least next sequence number. */
  private final Long2LongOpenHashMap positions = new Long2LongOpenHashMap();

  /** The streams whose position an earlier process saved, and that have not been heard since. */
  private final LongOpenHashSet restoredStreams = new LongOpenHashSet();

  private final LongOpenHashSet restartedStreams = new LongOpenHashSet();
  private long revision;
  private long revisionTimeUs;

  /** Returns a number that increases when the saved positions are too old to show a restart. */
  long getRevision() {
    return revision;
  }

  /**
   * Returns whether the stream's first message in this process failed to continue its saved
   * position. A sequence number that has wrapped or never changes counts as a restart too.
   *
   * @param uptimeMs 0 if unknown
   */
  boolean detectRestart(long streamKey, int sequence, long exportSecond, long uptimeMs) {
    if (!restoredStreams.isEmpty() && restoredStreams.contains(streamKey)) {
      long position = positions.get(streamKey);
      long elapsedSeconds = exportSecond - (position >>> Integer.SIZE);
      if (elapsedSeconds > 0 || elapsedSeconds < -REORDER_PERIOD_SECONDS) {
        restoredStreams.remove(streamKey);
        if (Integer.compareUnsigned(sequence, (int) position) < 0
            || (uptimeMs > 0 && uptimeMs / 1000 + BOOT_TIME_TOLERANCE_SECONDS < elapsedSeconds)) {
          restartedStreams.add(streamKey);
        }
      }
    }
    return !restartedStreams.isEmpty() && restartedStreams.contains(streamKey);
  }

  void recordMessage(long streamKey, int minNextSequence, long exportSecond, long captureTimeUs) {
    if (!restoredStreams.isEmpty() && restoredStreams.contains(streamKey)) {
      return;
    }
    if (positions.size() == SessionTable.MAX_SESSIONS) {
      positions.clear();
    }
    int previous =
        (int)
            positions.put(
                streamKey, exportSecond << Integer.SIZE | Integer.toUnsignedLong(minNextSequence));
    // A restarted exporter soon passes a low number, so each doubling is saved at once.
    if (Integer.numberOfLeadingZeros(minNextSequence) < Integer.numberOfLeadingZeros(previous)
        || Math.abs(captureTimeUs - revisionTimeUs) > SAVE_INTERVAL_US) {
      revision++;
      revisionTimeUs = captureTimeUs;
    }
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        positions.long2LongEntrySet(),
        (entry, _) -> writer.writeLong(entry.getLongKey()).writeLong(entry.getLongValue()));
  }

  void readEntries(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      positions.put(reader.readLong(), reader.readLong());
    }
    restoredStreams.addAll(positions.keySet());
  }
}
