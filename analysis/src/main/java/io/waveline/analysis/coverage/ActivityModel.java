package io.waveline.analysis.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.common.Windows;
import java.util.List;

/**
 * When and how much one exporter usually sends. The probability of a message is learned for each
 * second of a 10 s cycle, so the pauses of an exporter that flushes on a timer are not silence.
 */
final class ActivityModel {
  static final int WINDOW_SECONDS = (int) (Windows.LENGTH_MS / 1000);
  private static final int CYCLE_SECONDS = 10;
  private static final int MAX_SAMPLE_COUNT = 15;
  private static final int PRIOR_SAMPLE_COUNT = 10;
  private static final int FULL_ACTIVITY = 255;
  private static final double VOLUME_WEIGHT = 0.25;
  private static final double LONG_TERM_WEIGHT = 0.1;

  /**
   * Hidden loss may be a lasting fall of the traffic, so one such window in this many is learned.
   * The number is odd, to reach both halves of the cycle.
   */
  private static final int HIDDEN_LOSS_LEARNING_PERIOD = 11;

  /** Follows the bits of the phases in the encoding. The first release never set it. */
  private static final int SHORTFALL_BIT = 1 << CYCLE_SECONDS;

  final IpAddress address;

  /** Share of the samples of each phase that had a message, scaled to {@link #FULL_ACTIVITY}. */
  private final int[] activity = new int[CYCLE_SECONDS];

  private final int[] sampleCounts = new int[CYCLE_SECONDS];
  float recordsPerActiveSecond;
  float longTermRecords;
  float messagesPerActiveSecond;

  /** Probability that the exporter's messages were not arriving at the end of the last window. */
  float silenceProbability;

  /** Whether {@link HiddenLoss} found too few records in the latest window. */
  boolean hasShortfall;

  /** Seconds from the last message to the end of the last window. */
  int idleSeconds;

  ActivityModel(IpAddress address) {
    this.address = address;
  }

  /** Returns the share of seconds like {@code epochSecond} in which the exporter sent a message. */
  double getActivity(long epochSecond) {
    return (double) activity[Math.floorMod(epochSecond, CYCLE_SECONDS)] / FULL_ACTIVITY;
  }

  /**
   * Returns the probability that the working exporter sends nothing in {@code epochSecond}.
   *
   * @param priorIdleShare the result of {@link #estimateIdleShare} over all exporters
   */
  double getIdleProbability(long epochSecond, double priorIdleShare) {
    if (getActivity(epochSecond) == 0) {
      return 1;
    }
    double pooled =
        (countIdleSamples() + PRIOR_SAMPLE_COUNT * priorIdleShare)
            / (countPooledSamples() + PRIOR_SAMPLE_COUNT);
    // Pooling leaves out phases that were idle by chance, which matters while samples are few.
    int sampleCount = sampleCounts[Math.floorMod(epochSecond, CYCLE_SECONDS)];
    return Math.min(1, pooled + 0.8 / (sampleCount * sampleCount * sampleCount));
  }

  /** Returns the share of seconds without a message, in the phases that were ever active. */
  static double estimateIdleShare(List<ActivityModel> models) {
    double idleSamples = 0.5;
    double pooledSamples = 1;
    for (ActivityModel model : models) {
      idleSamples += model.countIdleSamples();
      pooledSamples += model.countPooledSamples();
    }
    return idleSamples / pooledSamples;
  }

  /** One phase has too few samples for a likelihood, so all that were ever active are pooled. */
  private int countPooledSamples() {
    int count = 0;
    for (int phase = 0; phase < CYCLE_SECONDS; phase++) {
      count += activity[phase] > 0 ? sampleCounts[phase] : 0;
    }
    return count;
  }

  private double countIdleSamples() {
    int activeSamples = 0;
    for (int phase = 0; phase < CYCLE_SECONDS; phase++) {
      activeSamples += sampleCounts[phase] * activity[phase];
    }
    return countPooledSamples() - (double) activeSamples / FULL_ACTIVITY;
  }

  /**
   * Returns how many records fewer than usual arrived in an active {@code second}. The result is
   * signed, so that its noise cancels over exporters.
   */
  double estimateShortfall(ExporterObservation observation, int second) {
    return messagesPerActiveSecond < 2
        ? 0
        : observation.expectedVolume - observation.recordsBySecond[second];
  }

  /** Returns the records expected up to the second of the last message. */
  double predictRecords(ExporterObservation observation, long windowSecond) {
    double activeSeconds = 0;
    for (int second = 0; second < observation.getTailSecond(); second++) {
      activeSeconds += getActivity(windowSecond + second);
    }
    return observation.expectedVolume * activeSeconds;
  }

  /** Returns the part of an outage's sequence gap that lies in the window in which it ended. */
  double estimateOutageRecords(ExporterObservation observation, long windowSecond) {
    if (observation.outageRecords == 0) {
      return 0;
    }
    double records = estimateShortfall(observation, observation.resumeSecond);
    for (int second = 0; second < observation.resumeSecond; second++) {
      records += observation.expectedVolume * getActivity(windowSecond + second);
    }
    // Before its first message, the exporter may have been working but idle.
    records -=
        Math.clamp(
            records,
            0,
            observation.expectedVolume * countIdleSamples() / (countPooledSamples() + 1));
    return Math.min(
        observation.outageRecords,
        records * (observation.resumedRecordCount + 1.0) / (observation.recordCount + 1.0));
  }

  /**
   * Learns from the seconds up to the last message. Later ones are learned when the next message
   * proves that nothing was lost in them.
   */
  void learn(ExporterObservation observation, long windowSecond) {
    if (observation.messageCount == 0) {
      learnVolume(observation.expectedVolume);
      idleSeconds += WINDOW_SECONDS;
      return;
    }
    if (hasShortfall
        && Math.floorMod(windowSecond / WINDOW_SECONDS, HIDDEN_LOSS_LEARNING_PERIOD) != 0) {
      learnVolume(observation.expectedVolume);
      idleSeconds = WINDOW_SECONDS - observation.getTailSecond();
      return;
    }
    boolean isNew = messagesPerActiveSecond == 0;
    int firstSecond =
        isNew
            ? Integer.numberOfTrailingZeros(observation.activeSeconds)
            : observation.hasLeadingGap ? 0 : -Math.min(idleSeconds, 3 * CYCLE_SECONDS);
    for (int second = firstSecond; second < observation.getTailSecond(); second++) {
      int secondBit = second < 0 ? 0 : 1 << second;
      boolean isActive = (observation.activeSeconds & secondBit) != 0;
      if (isActive || (observation.gapSeconds & secondBit) == 0) {
        addSample(Math.floorMod(windowSecond + second, CYCLE_SECONDS), isActive);
      }
    }
    double weight = isNew ? 1 : VOLUME_WEIGHT;
    learnVolume(observation.getVolume());
    messagesPerActiveSecond +=
        (float) (weight * (observation.messageRate - messagesPerActiveSecond));
    idleSeconds = WINDOW_SECONDS - observation.getTailSecond();
  }

  private void learnVolume(double volume) {
    boolean isNew = longTermRecords == 0;
    recordsPerActiveSecond +=
        (float) ((isNew ? 1 : VOLUME_WEIGHT) * (volume - recordsPerActiveSecond));
    longTermRecords += (float) ((isNew ? 1 : LONG_TERM_WEIGHT) * (volume - longTermRecords));
  }

  private void addSample(int phase, boolean isActive) {
    sampleCounts[phase] = Math.min(MAX_SAMPLE_COUNT, sampleCounts[phase] + 1);
    // Rounding toward the sample lets the mean reach both ends of its range.
    activity[phase] +=
        isActive
            ? Math.ceilDiv(FULL_ACTIVITY - activity[phase], sampleCounts[phase])
            : Math.floorDiv(-activity[phase], sampleCounts[phase]);
  }

  void writeTo(BinaryWriter writer) {
    StreamKey.writeAddress(address, writer);
    // Most exporters send in every second, so a phase is written only if it differs from the last.
    int changedPhases = 0;
    for (int phase = 1; phase < CYCLE_SECONDS; phase++) {
      boolean isSame =
          activity[phase] == activity[phase - 1] && sampleCounts[phase] == sampleCounts[phase - 1];
      changedPhases |= isSame ? 0 : 1 << phase;
    }
    writer.writeVarLong(changedPhases | (hasShortfall ? SHORTFALL_BIT : 0));
    for (int phase = 0; phase < CYCLE_SECONDS; phase++) {
      if (phase == 0 || (changedPhases & 1 << phase) != 0) {
        writer.writeByte(activity[phase]).writeByte(sampleCounts[phase]);
      }
    }
    writer
        .writeFloat(recordsPerActiveSecond)
        .writeFloat(longTermRecords)
        .writeFloat(messagesPerActiveSecond)
        .writeFloat(silenceProbability)
        .writeVarLong(idleSeconds);
  }

  static ActivityModel readFrom(BinaryReader reader) {
    ActivityModel model = new ActivityModel(StreamKey.readAddress(reader));
    int changedPhases = reader.readVarInt() | 1;
    model.hasShortfall = (changedPhases & SHORTFALL_BIT) != 0;
    for (int phase = 0; phase < CYCLE_SECONDS; phase++) {
      boolean isChanged = (changedPhases & 1 << phase) != 0;
      model.activity[phase] = isChanged ? reader.readByte() : model.activity[phase - 1];
      model.sampleCounts[phase] = isChanged ? reader.readByte() : model.sampleCounts[phase - 1];
    }
    model.recordsPerActiveSecond = reader.readFloat();
    model.longTermRecords = reader.readFloat();
    model.messagesPerActiveSecond = reader.readFloat();
    model.silenceProbability = reader.readFloat();
    model.idleSeconds = reader.readVarInt();
    return model;
  }
}
