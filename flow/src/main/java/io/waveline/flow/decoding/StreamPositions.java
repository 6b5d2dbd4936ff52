package io.waveline.flow.decoding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * The latest sequence number and export time of each stream. They are saved with the templates, and
 * show whether an exporter has restarted since, which ends the validity of its saved definitions. A
 * stream whose numbers have gone back may have a counter for each template, so from then on each of
 * its templates has a position too.
 */
final class StreamPositions {
  private static final long SAVE_INTERVAL_US = 10_000_000;

  /** A message that was exported this long before the saved one may be a delayed copy. */
  private static final int REORDER_PERIOD_SECONDS = 10;

  /** Export times have whole seconds. */
  private static final int BOOT_TIME_TOLERANCE_SECONDS = 2;

  /**
   * No template has this id. Its entry marks a stream whose templates have positions, and has the
   * export second at which the numbers of one of them last restarted.
   */
  private static final int MARKER_ID = 1;

  private static final int MAX_POSITION_COUNT = 4 * SessionTable.MAX_SESSIONS;

  /** By stream: the export second in the high half, and the least next sequence number. */
  private final PositionMap positions = new PositionMap();

  /** The streams whose position an earlier process saved, and that have not been heard since. */
  private final LongOpenHashSet restoredStreams = new LongOpenHashSet();

  private final LongOpenHashSet restartedStreams = new LongOpenHashSet();
  private long revision;
  private long revisionTimeUs;

  /** Returns a number that increases when the saved positions are too old to show a restart. */
  long getRevision() {
    return revision;
  }

  /** Starts the cache misses of {@link #recordMessage}. */
  void prefetchStream(long streamKey, int templateId) {
    positions.prefetchSlot(streamKey);
    positions.prefetchSlot(computeCounterKey(streamKey, MARKER_ID));
    positions.prefetchSlot(computeCounterKey(streamKey, templateId));
  }

  /**
   * Returns whether the stream's first message in this process failed to continue its saved
   * position. A sequence number that has wrapped or never changes counts as a restart too.
   *
   * @param templateId of the message's first data set, or 0
   * @param uptimeMs 0 if unknown
   */
  boolean detectRestart(
      long streamKey, int templateId, int sequence, long exportSecond, long uptimeMs) {
    if (!restoredStreams.isEmpty()) {
      long markerKey = computeCounterKey(streamKey, MARKER_ID);
      long counterKey = computeCounterKey(streamKey, templateId);
      boolean hasSeveralCounters = positions.containsKey(markerKey);
      boolean isOfLatestBoot =
          getSecond(positions.get(counterKey)) >= getSecond(positions.get(markerKey));
      // The highest number passes any position, so that only the uptime is checked.
      if (contradictsPosition(streamKey, hasSeveralCounters ? -1 : sequence, exportSecond, uptimeMs)
          || (templateId != 0
              && isOfLatestBoot
              && contradictsPosition(counterKey, sequence, exportSecond, 0))) {
        restartedStreams.add(streamKey);
      }
    }
    return !restartedStreams.isEmpty() && restartedStreams.contains(streamKey);
  }

  private boolean contradictsPosition(long key, int sequence, long exportSecond, long uptimeMs) {
    if (!restoredStreams.contains(key)) {
      return false;
    }
    long position = positions.get(key);
    long elapsedSeconds = exportSecond - getSecond(position);
    if (elapsedSeconds <= 0 && elapsedSeconds >= -REORDER_PERIOD_SECONDS) {
      return false;
    }
    restoredStreams.remove(key);
    return Integer.compareUnsigned(sequence, (int) position) < 0
        || (uptimeMs > 0 && uptimeMs / 1000 + BOOT_TIME_TOLERANCE_SECONDS < elapsedSeconds);
  }

  void recordMessage(
      long streamKey, int templateId, int minNextSequence, long exportSecond, long captureTimeUs) {
    if (!restoredStreams.isEmpty() && restoredStreams.contains(streamKey)) {
      return;
    }
    if (positions.size() >= MAX_POSITION_COUNT) {
      positions.clear();
    }
    long position = exportSecond << Integer.SIZE | Integer.toUnsignedLong(minNextSequence);
    long previous = positions.put(streamKey, position);
    long markerKey = computeCounterKey(streamKey, MARKER_ID);
    if (Integer.compareUnsigned(minNextSequence, (int) previous) < 0) {
      positions.putIfAbsent(markerKey, 0);
    }
    if (templateId != 0 && positions.containsKey(markerKey)) {
      long counterKey = computeCounterKey(streamKey, templateId);
      previous = positions.put(counterKey, position);
      if (Integer.compareUnsigned(minNextSequence, (int) previous) < 0
          && (exportSecond > getSecond(previous)
              || !SampleSources.isReordered(minNextSequence, (int) previous))) {
        positions.put(markerKey, exportSecond << Integer.SIZE);
      }
    }
    // A restarted exporter soon passes a low number, so each doubling is saved at once.
    if (Integer.numberOfLeadingZeros(minNextSequence) < Integer.numberOfLeadingZeros((int) previous)
        || Math.abs(captureTimeUs - revisionTimeUs) > SAVE_INTERVAL_US) {
      revision++;
      revisionTimeUs = captureTimeUs;
    }
  }

  private static long getSecond(long position) {
    return position >>> Integer.SIZE;
  }

  private static long computeCounterKey(long streamKey, int templateId) {
    return streamKey + HashCommon.murmurHash3((long) templateId);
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
