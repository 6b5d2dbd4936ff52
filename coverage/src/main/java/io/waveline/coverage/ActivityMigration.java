package io.waveline.coverage;

import static io.waveline.coverage.StreamTally.WINDOW_SECONDS;

import io.waveline.common.BinaryReader;

/**
 * Reads versions 1 to 5 of the section {@code exporter_activity}. They have a source's volume in an
 * active second, and its probability of activity in each second of a 10 s cycle.
 */
final class ActivityMigration {
  static final int LAST_VERSION = 5;

  private static final int CYCLE_SECONDS = 10;
  private static final double FULL_ACTIVITY = 255;

  private ActivityMigration() {}

  /** Version 1 has one source for each address, and its volumes can be infinite or NaN. */
  static SourceModel readModel(BinaryReader reader, int version) {
    SourceModel model =
        new SourceModel(
            new Source(StreamKey.readAddress(reader), version == 1 ? 0 : reader.readByte()));
    double activeShare = readActiveShare(reader);
    float recentVolume = reader.readFloat();
    float baseVolume = reader.readFloat();
    boolean hasVolume = baseVolume > 0 && Float.isFinite(recentVolume + baseVolume);
    hasVolume &= reader.readFloat() > 0;
    model.isSilent = reader.readFloat() > 0.5;
    model.silentSeconds = reader.readVarInt();
    if (version > 1) {
      float volume = reader.readFloat();
      baseVolume = volume > 0 ? volume : baseVolume;
      reader.skipBytes(2 * Float.BYTES);
      model.idleTimeoutSeconds = reader.readVarInt();
      model.wasRouted = reader.readBoolean();
      reader.skipBytes(2);
    }
    model.unrecordedSeconds = version > 2 ? reader.readVarLong() : 0;
    double period = version > 3 ? readPeriod(reader, version) : 0;
    if (hasVolume) {
      model.rate = (float) Math.min(SourceModel.MAX_RATE, recentVolume * activeShare);
      model.baseRate = (float) Math.min(SourceModel.MAX_RATE, baseVolume * activeShare);
      model.learnedWindowCount = SourceModel.INITIAL_WINDOW_COUNT;
      model.minRate = Math.min(model.rate, model.baseRate);
    }
    long pause = Math.round(activeShare > 0.6 ? 1 : period > 0 ? period : 1 / activeShare);
    int pauseSeconds = Math.clamp(pause, 1, ExportTimer.MAX_PAUSE_SECONDS);
    model.lastMessageSecond = WINDOW_SECONDS - 1 - model.silentSeconds;
    for (int count = CYCLE_SECONDS / pauseSeconds + 1; count >= 0; count--) {
      model.timer.addSecond(model.lastMessageSecond - count * pauseSeconds, false, pauseSeconds);
    }
    return model;
  }

  /** A phase is stored only if it differs from the one before. */
  private static double readActiveShare(BinaryReader reader) {
    int changedPhases = reader.readVarInt() | 1;
    double sum = 0;
    int sampledCount = 0;
    for (int phase = 0, activity = 0, sampleCount = 0; phase < CYCLE_SECONDS; phase++) {
      if ((changedPhases & 1 << phase) != 0) {
        activity = reader.readByte();
        sampleCount = reader.readByte();
      }
      sum += activity / FULL_ACTIVITY;
      sampledCount += sampleCount > 0 ? 1 : 0;
    }
    return sum > 0 ? sum / Math.max(1, sampledCount) : 1;
  }

  /** Returns the mean interval of the flush timer, or 0. */
  private static double readPeriod(BinaryReader reader, int version) {
    if (reader.readVarLong() == 0) {
      return 0;
    }
    reader.skipBytes(1);
    if (reader.readByte() == 0) {
      return 0;
    }
    reader.skipBytes(2);
    float period = reader.readFloat();
    reader.skipBytes(Float.BYTES + (version > 4 ? 2 : 0));
    return period;
  }
}
