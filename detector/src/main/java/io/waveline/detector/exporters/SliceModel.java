package io.waveline.detector.exporters;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.SliceSample;
import java.util.ArrayList;
import java.util.List;

/**
 * Detects a switch that repeats a flow's first start time in every slice, as Junos and VPP do, and
 * measures its active timeout. Durations cannot tell that from a long timeout; two records with the
 * same key and start, and different ends, prove it.
 */
final class SliceModel {
  /** A switch that meters in both directions may end the two records of a slice this far apart. */
  private static final int MIN_GAP_SECONDS = 2;

  private static final int MAX_GAP_SECONDS = 120;

  /** Covers the export delay and the length of a window. */
  private static final int RETENTION_MARGIN_SECONDS = 15;

  /** The timeout is the minimum over one or two epochs of this many measurements. */
  private static final int EPOCH_MEASUREMENT_COUNT = 16;

  /** After this many samples in a row that should have been repeated, the switch has changed. */
  private static final int MAX_UNREPEATED_COUNT = 64;

  /** {@code gapSeconds} is the time since the end of the flow's last sample, or since its start. */
  private record PendingSample(SliceSample sample, int gapSeconds) {}

  private final List<PendingSample> pendingSamples;
  private int sliceSeconds;
  private int epochMinimumSeconds;
  private int measurementCount;
  private int unrepeatedCount;

  SliceModel() {
    pendingSamples = new ArrayList<>();
  }

  SliceModel(BinaryReader reader) {
    pendingSamples =
        reader.readList(
            _ ->
                new PendingSample(
                    SliceSample.decodeByIdentity(reader.readLong()), reader.readVarInt()));
    sliceSeconds = reader.readVarInt();
    epochMinimumSeconds = reader.readVarInt();
    measurementCount = reader.readVarInt();
    unrepeatedCount = reader.readVarInt();
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeList(
            pendingSamples,
            (pending, _) ->
                writer
                    .writeLong(pending.sample.encodeByIdentity())
                    .writeVarLong(pending.gapSeconds))
        .writeVarLong(sliceSeconds)
        .writeVarLong(epochMinimumSeconds)
        .writeVarLong(measurementCount)
        .writeVarLong(unrepeatedCount);
  }

  /** Returns the active timeout if the switch repeats start times, and otherwise 0. */
  int getSliceSeconds() {
    return sliceSeconds;
  }

  void addSample(SliceSample sample) {
    if (sample.durationSeconds() == 0) {
      return;
    }
    for (int index = 0; index < pendingSamples.size(); index++) {
      PendingSample earlier = pendingSamples.get(index);
      if (earlier.sample.identity() == sample.identity()) {
        // A duration is rounded more finely than a difference of end times, until it saturates.
        int gapSeconds =
            sample.durationSeconds() < SliceSample.FIELD_MASK
                ? sample.durationSeconds() - earlier.sample.durationSeconds()
                : earlier.sample.getSecondsUntil(sample.endSecond());
        if (gapSeconds >= MIN_GAP_SECONDS) {
          // Only now is the earlier record known not to be a short last slice.
          addMeasurement(earlier.gapSeconds);
          if (sliceSeconds == 0 && gapSeconds <= MAX_GAP_SECONDS) {
            // Provisional, until the first measurement.
            sliceSeconds = Math.max(ExporterModel.REQUIRED_TIMEOUT_SECONDS, gapSeconds);
          }
          pendingSamples.set(index, new PendingSample(sample, gapSeconds));
        }
        return;
      }
    }
    pendingSamples.add(new PendingSample(sample, sample.durationSeconds()));
  }

  /**
   * Measures a timeout shorter than a window from the earlier slices of an added sample's flow.
   *
   * @param durationBits a bit for the duration, modulo 64 s, of each of its slices in this window
   */
  void addEarlierSlices(SliceSample sample, long durationBits) {
    // The highest bit is that of a slice one second earlier.
    long earlierBits = Long.rotateRight(durationBits, sample.durationSeconds()) & ~1L;
    int gapSeconds = 1 + Long.numberOfLeadingZeros(earlierBits);
    boolean hasThreeAdjacentEnds = Long.numberOfLeadingZeros(~earlierBits) >= 2;
    if (earlierBits != 0 && (gapSeconds >= MIN_GAP_SECONDS || hasThreeAdjacentEnds)) {
      pendingSamples.replaceAll(
          pending ->
              pending.sample.equals(sample)
                  ? new PendingSample(sample, Math.min(pending.gapSeconds, gapSeconds))
                  : pending);
    }
  }

  /** {@code gapSeconds} is a multiple of the active timeout, since not every slice is sampled. */
  private void addMeasurement(int gapSeconds) {
    unrepeatedCount = 0;
    if (gapSeconds > MAX_GAP_SECONDS) {
      return;
    }
    boolean isFirst = epochMinimumSeconds == 0;
    epochMinimumSeconds =
        measurementCount == 0 ? gapSeconds : Math.min(epochMinimumSeconds, gapSeconds);
    measurementCount = (measurementCount + 1) % EPOCH_MEASUREMENT_COUNT;
    if (isFirst || measurementCount == 0 || gapSeconds < sliceSeconds) {
      sliceSeconds = epochMinimumSeconds;
    }
  }

  /** Removes the samples whose next slice would have arrived by {@code epochSecond}. */
  void expireSamples(long epochSecond) {
    for (int index = pendingSamples.size() - 1; index >= 0; index--) {
      SliceSample sample = pendingSamples.get(index).sample;
      if (Math.abs(sample.getSecondsUntil(epochSecond))
          > Math.min(sample.durationSeconds(), MAX_GAP_SECONDS) + RETENTION_MARGIN_SECONDS) {
        pendingSamples.remove(index);
        unrepeatedCount += sliceSeconds > 0 && sample.durationSeconds() > 2 * sliceSeconds ? 1 : 0;
      }
    }
    if (unrepeatedCount > MAX_UNREPEATED_COUNT) {
      epochMinimumSeconds = 0;
      sliceSeconds = 0;
      measurementCount = 0;
      unrepeatedCount = 0;
    }
  }
}
