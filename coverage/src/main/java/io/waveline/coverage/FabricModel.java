package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.coverage.CoverageSums.Total;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;

/**
 * What the {@link CoverageSums} of earlier windows have shown. Every partition has the same value.
 *
 * @param horizonMs see {@link CoverageEstimator#getHorizonMs}
 * @param typicalPeriod see {@link CoverageSums#getTypicalPeriod}
 * @param lossOdds the recent {@link CoverageSums#getLossOdds}. A rise counts twice, because the
 *     next window shows the rest of it
 * @param messageSize the mean records in a message with records
 * @param sourceRecords the mean records of a source in a window
 * @param surgeSlope the further records of a rack for each further record that other racks export
 *     of its hosts, at most 1
 */
record FabricModel(
    int horizonMs,
    int typicalPeriod,
    float lossOdds,
    float messageSize,
    float sourceRecords,
    float surgeSlope) {
  static final FabricModel INITIAL =
      new FabricModel(0, ExportTimer.DEFAULT_PERIOD_SECONDS, 0, 1, 0, 1);

  private static final Section SECTION = new Section("coverage_fabric", 1);

  /** Has only the {@link #surgeSlope}, up to analysis version 15. */
  private static final Section SURGE_SECTION = new Section("surge_response", 1);

  private static final double MIN_ODDS_SCORE = 3;
  private static final double ODDS_WEIGHT = 0.25;
  private static final double SLOPE_WEIGHT = 0.5;

  FabricModel learnWindow(CoverageSums sums) {
    double records = sums.get(Total.RECORDS);
    if (records == 0) {
      return this;
    }
    double remoteRecords = sums.get(Total.REMOTE_SURGE_RECORDS);
    double slope =
        remoteRecords > 0
            ? Math.clamp(sums.get(Total.OWN_SURGE_RECORDS) / remoteRecords, 0.0, 1.0)
            : surgeSlope;
    return new FabricModel(
        sums.computeHorizonMs(),
        sums.getTypicalPeriod(),
        (float)
            (lossOdds
                + (sums.getLossOdds() - lossOdds)
                    * (isLossSteady(sums) ? ODDS_WEIGHT : sums.getLossOdds() > lossOdds ? 2 : 1)),
        (float) (records / sums.get(Total.MESSAGES)),
        (float) (records / sums.get(Total.SOURCES)),
        (float) (surgeSlope + SLOPE_WEIGHT * (slope - surgeSlope)));
  }

  /**
   * Returns the messages that each of the {@link SeparateCounters} has lost after its last one,
   * beyond its leading gap. At a steady loss rate, that gap stands for them. Of a rise, the window
   * shows about half.
   */
  double estimateTrailingMessages(CoverageSums sums) {
    double rise = sums.getLossOdds() - lossOdds;
    return Math.max(0, isLossSteady(sums) ? -rise : 2 * rise);
  }

  private boolean isLossSteady(CoverageSums sums) {
    double variance = (sums.getLossOdds() + lossOdds) / (sums.get(Total.MEASURED_MESSAGES) + 1);
    return sums.getLossOdds() > 0
        && Math.abs(sums.getLossOdds() - lossOdds) < MIN_ODDS_SCORE * Math.sqrt(variance);
  }

  /**
   * Returns whether racks export the ACKs or the inbound flows of a surge. Under packet sampling,
   * delayed ACKs give one record for every two of the data.
   */
  boolean mirrorsSurges() {
    return surgeSlope > 1.0 / 3;
  }

  void writeTo(Checkpoint checkpoint) {
    checkpoint.writeSection(
        SECTION,
        writer ->
            writer
                .writeVarLong(horizonMs)
                .writeByte(typicalPeriod)
                .writeFloat(lossOdds)
                .writeFloat(messageSize)
                .writeFloat(sourceRecords)
                .writeFloat(surgeSlope));
  }

  static FabricModel readFrom(Checkpoint checkpoint) {
    return checkpoint
        .readSection(
            SECTION,
            reader ->
                new FabricModel(
                    reader.readVarInt(),
                    reader.readByte(),
                    reader.readFloat(),
                    reader.readFloat(),
                    reader.readFloat(),
                    reader.readFloat()))
        .orElseGet(
            () ->
                new FabricModel(
                    0,
                    INITIAL.typicalPeriod,
                    0,
                    1,
                    0,
                    checkpoint.readSection(SURGE_SECTION, BinaryReader::readFloat).orElse(1f)));
  }
}
