package io.waveline.coverage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * When and how much one {@link Source} usually sends. The probability of a message is learned for
 * each second of a 10 s cycle, so the pauses of an exporter that flushes on a timer are not
 * silence.
 */
final class ActivityModel {
  static final int WINDOW_SECONDS = (int) (Windows.LENGTH_MS / 1000);
  static final int CYCLE_SECONDS = 10;
  private static final int MAX_SAMPLE_COUNT = 15;
  private static final int PRIOR_SAMPLE_COUNT = 10;
  private static final int FULL_ACTIVITY = 255;
  static final double VOLUME_WEIGHT = 0.25;
  static final double LONG_TERM_WEIGHT = 0.1;

  /**
   * Hidden loss may be a lasting fall of the traffic, so one such window in this many is learned.
   * The number is odd, to reach both halves of the cycle.
   */
  private static final int HIDDEN_LOSS_LEARNING_PERIOD = 11;

  /** Follows the bits of the phases in the encoding. The first release never set it. */
  private static final int SHORTFALL_BIT = 1 << CYCLE_SECONDS;

  private static final int ENDED_SURGE_BIT = SHORTFALL_BIT << 1;
  private static final int PARTIAL_WINDOWS_BIT = ENDED_SURGE_BIT << 1;

  /** Bounds of a volume in records per second, which keep every ratio of volumes finite. */
  private static final double MIN_VOLUME = 1e-3;

  private static final double MAX_VOLUME = 1e9;

  /** A disproved truncation is remembered for this many windows. */
  private static final int DIP_WINDOW_COUNT = 60;

  /** A volume above this multiple of {@link #baseVolume} is a surge. */
  static final double SURGE_FACTOR = 2;

  /** Per window, so that a lasting tenfold rise becomes the base in about two hours. */
  private static final double BASE_GROWTH_IN_SURGE = 1.001;

  /** The documented template interval, which is assumed until a longer one is observed. */
  private static final int MIN_REFRESH_SECONDS = 60;

  /** A flush that is not paced has messages in at most this many seconds. */
  private static final int MAX_FLUSH_SECONDS = 2;

  /** A smaller flush can be empty by chance. */
  private static final int MIN_TIMED_RECORDS_PER_SECOND = 8;

  final Source source;

  private final FlushTimer timer = new FlushTimer();

  /** Share of the samples of each phase that had a message, scaled to {@link #FULL_ACTIVITY}. */
  private final short[] activity = new short[CYCLE_SECONDS];

  private final byte[] sampleCounts = new byte[CYCLE_SECONDS];

  // Derived from the two arrays by summarizePhases.
  private int sampledPhaseCount;
  private boolean hasPaused;

  /** One phase has too few samples for a likelihood, so all that were ever active are pooled. */
  private int pooledSampleCount;

  private double idleSampleCount;

  float recordsPerActiveSecond;
  float longTermRecords;
  float messagesPerActiveSecond;

  /** The long-term volume outside of surges. */
  float baseVolume;

  /** Probability that the exporter's messages were not arriving at the end of the last window. */
  float silenceProbability;

  /** Whether {@link HiddenLoss} found too few records in the latest window. */
  boolean hasShortfall;

  /** Whether its latest deliveries showed the end of a surge that its mean volumes still have. */
  boolean hasEndedSurge;

  /** Whether its volume was learned from a window that began without a gap. */
  private boolean hasWholeWindow = true;

  /** Seconds from the last message to the end of the last window. */
  int idleSeconds;

  /** The seconds of its silence in windows that left the checkpoint unchanged. */
  long unrecordedSeconds;

  /** Records after the last message, given that the source fell silent there. */
  private float unseenRecords;

  /** Whether {@link LastSecondLoss} found too few records in the latest window. */
  private boolean wasTruncated;

  /** Rises with each truncation that the next sequence number disproves; falls by 1 a window. */
  private int dipScore;

  /** Whether the traffic of hosts was ever routed through the switch. */
  boolean wasRouted;

  /** The seconds for which it is still taken as idle without further evidence. */
  private int idleTimeoutSeconds;

  /** The records that its exporter has yet to send in the cycle after this source's last ones. */
  float exporterBalance;

  ActivityModel(Source source) {
    this.source = source;
  }

  boolean hasVolume() {
    return longTermRecords > 0;
  }

  /** Returns whether no records are expected, because it is new or known to have none to send. */
  boolean isIdle() {
    return messagesPerActiveSecond == 0 || idleTimeoutSeconds > 0;
  }

  boolean isSilent() {
    return silenceProbability > 0.5;
  }

  /**
   * Returns whether its volume falls in a window's last second repeatedly, as a paced flush does.
   */
  boolean hasRecurringDips() {
    return dipScore > DIP_WINDOW_COUNT;
  }

  /** Corrects the model by what the window's first sequence numbers show of earlier windows. */
  void checkEarlierLoss(ExporterObservation observation) {
    if (wasTruncated && observation.isReporting) {
      wasTruncated = false;
      if (observation.leadingGapRecords < unseenRecords / 2) {
        dipScore = Math.min(2 * DIP_WINDOW_COUNT, dipScore + DIP_WINDOW_COUNT);
      }
    }
    boolean isGapless =
        observation.hasGaplessStart && !observation.hasLeadingGap && !observation.hidesLoss();
    if (isIdle()
        ? observation.isReporting && !observation.hasLeadingGap
        : isGapless && isSilent() && !timer.hasContinued()) {
      // Its export can be lost while it is idle, but one missing template may be random loss.
      markIdle(2 * Math.max(MIN_REFRESH_SECONDS, idleSeconds + WINDOW_SECONDS));
    }
  }

  /** Expects no records for {@code seconds} and one more cycle after the present window. */
  void markIdle(int seconds) {
    idleTimeoutSeconds = seconds + CYCLE_SECONDS + WINDOW_SECONDS;
    silenceProbability = 0;
  }

  /** Like {@link #markIdle} for 0 seconds, but keeps a longer period. */
  void extendIdlePeriod() {
    markIdle(Math.max(0, idleTimeoutSeconds - CYCLE_SECONDS - WINDOW_SECONDS));
  }

  void endIdlePeriod() {
    idleTimeoutSeconds = 0;
  }

  /** Learns and confirms the timers of all {@code sources}. It must precede every prediction. */
  static void observeFlushes(List<PeerGroup.Peer> sources, long windowSecond) {
    List<FlushTimer> timers = new ArrayList<>();
    List<FlushTimer> lossyTimers = new ArrayList<>();
    for (PeerGroup.Peer source : sources) {
      ActivityModel model = source.model();
      model.timer.observeWindow(
          source.observation(), windowSecond, model.idleSeconds > 0 || model.isIdle());
      if (model.mayHaveLossyTimer()) {
        lossyTimers.add(model.timer);
      }
      if (model.hasLargeFlushes()) {
        timers.add(model.timer);
      }
    }
    FlushTimer.confirmAll(timers, lossyTimers);
  }

  private boolean hasLargeFlushes() {
    return hasPaused && recordsPerActiveSecond >= MIN_TIMED_RECORDS_PER_SECOND;
  }

  /** Returns the most seconds between two consecutive flushes, or 0 if it has no timer. */
  int getMaxFlushIntervalSeconds() {
    if (isIdle()) {
      return 0;
    }
    if (timer.hasLongPauses() && (timer.hasInterval() || mayHaveLossyTimer())) {
      return timer.getMaxIntervalSeconds() + 1;
    }
    if (recordsPerActiveSecond < MIN_TIMED_RECORDS_PER_SECOND) {
      return 0;
    }
    if (hasPaused) {
      // A source that is active in every phase has shown no pause between flushes.
      return getIntervalSeconds() > 1 ? getIntervalSeconds() + 1 : 0;
    }
    // No pause is learned while each one has a gap.
    return sampledPhaseCount <= MAX_FLUSH_SECONDS ? CYCLE_SECONDS + 1 : 0;
  }

  /** After a window that began without a gap, pauses that all have one are outages. */
  private boolean mayHaveLossyTimer() {
    return timer.hasOnlyLossyIntervals() && !hasWholeWindow;
  }

  /** Returns whether every pause has had a gap, and the timers of its peers explain the pauses. */
  boolean hasLossyTimer() {
    return timer.hasOnlyLossyIntervals() && timer.replacesPhases();
  }

  boolean hasMissedFlush() {
    return isSilent() && hasLargeFlushes() && timer.hasInterval();
  }

  double getRecordsPerCycle() {
    double activeSeconds = 0;
    for (int phase = 0; phase < CYCLE_SECONDS; phase++) {
      activeSeconds += getPhaseActivity(phase);
    }
    return recordsPerActiveSecond * activeSeconds;
  }

  /** Returns the records of the window at {@code windowSecond} by its own history alone. */
  double getUsualRecords(long windowSecond) {
    double activeSeconds = 0;
    for (int second = 0; second < WINDOW_SECONDS; second++) {
      activeSeconds += getActivity(windowSecond + second);
    }
    return recordsPerActiveSecond * activeSeconds;
  }

  /** Returns the share of seconds like {@code epochSecond} in which the exporter sent a message. */
  double getActivity(long epochSecond) {
    return timer.replacesPhases() && !isIdle()
        ? timer.predictActivity(epochSecond)
        : getPhaseActivity(epochSecond);
  }

  private double getPhaseActivity(long epochSecond) {
    return isIdle()
        ? 0
        : (double) activity[Math.floorMod(epochSecond, CYCLE_SECONDS)] / FULL_ACTIVITY;
  }

  /**
   * Like {@link #getActivity}, but an unsampled phase follows the other half of the cycle, and is
   * active if that is unsampled too.
   */
  double getAssumedActivity(long epochSecond) {
    if (timer.replacesPhases()) {
      return getActivity(epochSecond);
    }
    long second = isSampled(epochSecond) ? epochSecond : epochSecond + WINDOW_SECONDS;
    return isSampled(second) || isIdle() ? getActivity(second) : 1;
  }

  private boolean isSampled(long epochSecond) {
    return sampleCounts[Math.floorMod(epochSecond, CYCLE_SECONDS)] > 0;
  }

  /** Returns the probability that the working exporter sends nothing in {@code epochSecond}. */
  double getIdleProbability(long epochSecond, FabricTrend trend) {
    if (timer.isDeadline(epochSecond) && !isIdle()) {
      return timer.estimateLateProbability(epochSecond);
    }
    if (timer.replacesPhases() || getActivity(epochSecond) == 0) {
      return 1;
    }
    boolean hasTimer = hasConfirmedTimer();
    double idleShare = hasTimer ? trend.observedIdleShare() : trend.idleShare();
    double pooled =
        (idleSampleCount + PRIOR_SAMPLE_COUNT * idleShare)
            / (pooledSampleCount + PRIOR_SAMPLE_COUNT);
    if (hasTimer || sendsContinuously(trend)) {
      return pooled;
    }
    // Pooling leaves out phases that were idle by chance, which matters while samples are few.
    int sampleCount = sampleCounts[Math.floorMod(epochSecond, CYCLE_SECONDS)];
    return Math.min(1, pooled + 0.8 / (sampleCount * sampleCount * sampleCount));
  }

  /**
   * Returns whether its flushes have several messages, are evenly spaced, and have begun to repeat
   * the cycle without exception. Such phases are not active by chance, however few their samples.
   */
  private boolean hasConfirmedTimer() {
    if (!hasPaused || !hasDivisibleSeconds() || idleSampleCount > 0) {
      return false;
    }
    int flushCount = 0;
    for (short share : activity) {
      flushCount += share > 0 ? 1 : 0;
    }
    return pooledSampleCount > flushCount && flushCount * getIntervalSeconds() == CYCLE_SECONDS;
  }

  /**
   * Returns whether it has sent in every observed second, and not by chance: for a whole cycle,
   * with several messages a second, or like nearly all other sources.
   */
  boolean sendsContinuously(FabricTrend trend) {

    return !hasPaused()
        && (sampledPhaseCount == CYCLE_SECONDS
            || (sampledPhaseCount > MAX_FLUSH_SECONDS
                && (hasDivisibleSeconds() || trend.arePausesRare())));
  }

  boolean hasWholeCycle() {
    return sampledPhaseCount == CYCLE_SECONDS;
  }

  /** Returns one more than the longest run of observed phases without any message. */
  int getIntervalSeconds() {
    int longestRun = 0;
    for (int second = 0, run = 0; hasPaused && second < 2 * CYCLE_SECONDS; second++) {
      run = isSampled(second) && activity[second % CYCLE_SECONDS] == 0 ? run + 1 : 0;
      longestRun = Math.max(longestRun, run);
    }
    return longestRun + 1;
  }

  boolean hasPaused() {
    return hasPaused;
  }

  /** Returns the share of seconds without a message, in the phases that were ever active. */
  static double estimateIdleShare(List<ActivityModel> models, double priorIdleSamples) {
    double idleSamples = priorIdleSamples;
    double pooledSamples = 1;
    for (ActivityModel model : models) {
      idleSamples += model.idleSampleCount;
      pooledSamples += model.pooledSampleCount;
    }
    return idleSamples / pooledSamples;
  }

  /**
   * Returns the share of its own seconds without a message, in the phases that were ever active.
   */
  double getIdleShare() {
    return idleSampleCount / (pooledSampleCount + 1);
  }

  /** Returns whether a second has several messages, so that a part of it can be lost. */
  boolean hasDivisibleSeconds() {
    return messagesPerActiveSecond >= 2;
  }

  private void summarizePhases() {
    sampledPhaseCount = 0;
    pooledSampleCount = 0;
    hasPaused = false;
    int activeSamples = 0;
    for (int phase = 0; phase < CYCLE_SECONDS; phase++) {
      sampledPhaseCount += sampleCounts[phase] > 0 ? 1 : 0;
      pooledSampleCount += activity[phase] > 0 ? sampleCounts[phase] : 0;
      hasPaused |= sampleCounts[phase] > 0 && activity[phase] < FULL_ACTIVITY;
      activeSamples += sampleCounts[phase] * activity[phase];
    }
    idleSampleCount = pooledSampleCount - (double) activeSamples / FULL_ACTIVITY;
  }

  /**
   * Returns how many records fewer than usual arrived in an active {@code second}. The result is
   * signed, so that its noise cancels over exporters.
   */
  double estimateShortfall(ExporterObservation observation, int second) {
    return isIdle() || !hasDivisibleSeconds()
        ? 0
        : observation.getExpectedVolume(second) - observation.recordsBySecond[second];
  }

  /** Returns the records expected up to the second of the last message. */
  double predictRecords(ExporterObservation observation, long windowSecond) {
    double activeSeconds = 0;
    for (int second = 0; second < observation.getTailSecond(); second++) {
      activeSeconds += getActivity(windowSecond + second);
    }
    return observation.expectedVolume * activeSeconds;
  }

  /**
   * Returns the drops that an sFlow agent has yet to state. A data source states them only with its
   * next sample, which is rare while the agent drops most of them. Such an agent has at least its
   * usual volume.
   */
  double estimateUnstatedDrops(ExporterObservation observation, long windowSecond) {
    if (observation.droppedSampleCount <= observation.recordCount) {
      return 0;
    }
    double statedRecords =
        (double) (observation.recordCount + observation.droppedSampleCount)
            + observation.missingRecords;
    return Math.max(0, predictRecords(observation, windowSecond) - statedRecords);
  }

  /** Returns the part of an outage's sequence gap that lies in the window in which it ended. */
  double estimateOutageRecords(ExporterObservation observation, long windowSecond) {
    double records = forecastOutageRecords(observation, windowSecond);
    // The windows that followed a missed flush have counted its records.
    return observation.flushGapRecords > 0 && !observation.hasMissedFlush
        ? Math.max(records, observation.flushGapRecords)
        : records;
  }

  private double forecastOutageRecords(ExporterObservation observation, long windowSecond) {
    if (observation.outageRecords == 0 || observation.messageCount == 0) {
      return 0;
    }
    if (idleSeconds < CYCLE_SECONDS && !isIdle() && !isSilent()) {
      // Most of the gap lies in this window, so it is more exact than a forecast.
      return Math.min(
          Math.max(0, observation.outageRecords - unseenRecords),
          new OutageEstimate(this, observation, windowSecond).getMaxRecords());
    }
    double records =
        isIdle() ? 0 : new OutageEstimate(this, observation, windowSecond).getRecords();
    return Math.min(
        observation.outageRecords,
        records * (observation.resumedRecordCount + 1.0) / (observation.recordCount + 1.0));
  }

  /** Returns whether the window's deliveries may be learned, which hidden loss would distort. */
  boolean isLearnable(long windowSecond) {
    return !hasShortfall
        || Math.floorMod(windowSecond / WINDOW_SECONDS, HIDDEN_LOSS_LEARNING_PERIOD) == 0;
  }

  void learn(ExporterObservation observation, TailEstimate tail, long windowSecond) {
    if (observation.messageCount > 0) {
      if (isLearnable(windowSecond) && !observation.isDrained && !observation.isInMaintenance) {
        learnActivity(observation, windowSecond);
      }
      idleSeconds = WINDOW_SECONDS - observation.getTailSecond();
      unseenRecords = 0;
    } else {
      idleSeconds = isIdle() && observation.isReporting ? 0 : idleSeconds + WINDOW_SECONDS;
    }
    unrecordedSeconds = idleSeconds < WINDOW_SECONDS ? 0 : unrecordedSeconds;
    unseenRecords =
        idleSeconds < CYCLE_SECONDS ? unseenRecords + (float) tail.getUnseenRecords() : 0;
    silenceProbability = (float) tail.getSilenceProbability();
    wasTruncated |= observation.isTruncated;
    idleTimeoutSeconds = Math.max(0, idleTimeoutSeconds - WINDOW_SECONDS);
    dipScore = Math.max(0, dipScore - 1);
  }

  /**
   * Learns from the seconds up to the last message. Later ones are learned when the next message
   * proves that nothing was lost in them.
   */
  private void learnActivity(ExporterObservation observation, long windowSecond) {
    boolean isNew = isIdle();
    hasWholeWindow =
        !isNew && (hasWholeWindow || (observation.hasKnownVolume() && observation.hasGaplessStart));
    if (isNew) {
      Arrays.fill(activity, (short) 0);
      Arrays.fill(sampleCounts, (byte) 0);
      idleTimeoutSeconds = 0;
    }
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
    summarizePhases();
    double weight = isNew ? 1 : VOLUME_WEIGHT;
    messagesPerActiveSecond +=
        (float) (weight * (observation.messageRate - messagesPerActiveSecond));
  }

  /**
   * Must precede {@link #learn}: the first volume after an idle period replaces the earlier ones.
   */
  void learnVolume(double volume) {
    if (isIdle() || baseVolume == 0) {
      baseVolume = (float) volume;
    }
    baseVolume =
        (float)
            (volume > SURGE_FACTOR * baseVolume
                ? BASE_GROWTH_IN_SURGE * baseVolume
                : computeNextMean(baseVolume, volume, LONG_TERM_WEIGHT));
    setVolumes(computeNextRecent(volume), computeNextLongTerm(volume));
  }

  /**
   * Raises the volumes to what the sequence gap of an outage shows. A source whose outages recur
   * has no window from which to learn them, and its first volume may be that of a partial second.
   */
  void learnOutageVolume(ExporterObservation observation, long windowSecond) {
    if (isIdle()
        || observation.outageRecords == 0
        || Double.isInfinite(observation.outageRecords)) {
      return;
    }
    double volume = new OutageEstimate(this, observation, windowSecond).measureVolume();
    if (!hasWholeWindow && hasVolume()) {
      setVolumes(Math.max(recordsPerActiveSecond, volume), Math.max(longTermRecords, volume));
      baseVolume = Math.max(baseVolume, (float) volume);
    }
  }

  /**
   * Lowers the forecast to the level of the peers once two seconds have shown the end of the
   * source's own surge. A mean that a transfer has raised a thousandfold takes minutes to return.
   */
  void discountEndedSurge(ExporterObservation observation) {
    double level = observation.peerLevelVolume;
    if (observation.hasKnownVolume()) {
      int lastSecond = observation.getTailSecond() - 1;
      double latestRecords =
          Math.max(
              observation.getEmittedRecords(lastSecond),
              observation.getEmittedRecords(Math.max(0, lastSecond - 1)));
      // The last second may have been cut, so it proves nothing alone.
      hasEndedSurge =
          (lastSecond > 0 || hasEndedSurge || (idleSeconds > 0 && observation.hasGaplessStart))
              && recordsPerActiveSecond > SURGE_FACTOR * level
              && latestRecords
                  < level
                      + HiddenLoss.MIN_STANDARD_SCORE
                          * Math.sqrt(HiddenLoss.computeMinVariance(level));
    } else if (observation.messageCount > 0) {
      hasEndedSurge = false;
    }
    if (hasEndedSurge && !observation.hidesLoss()) {
      observation.expectedVolume = Math.min(observation.expectedVolume, level);
    }
  }

  boolean isUnobserved(ExporterObservation observation) {
    return isSilent() || observation.messageCount == 0;
  }

  double computeNextRecent(double volume) {
    return computeNextMean(recordsPerActiveSecond, volume, VOLUME_WEIGHT);
  }

  double computeNextLongTerm(double volume) {
    return computeNextMean(longTermRecords, volume, LONG_TERM_WEIGHT);
  }

  private double computeNextMean(double mean, double volume, double weight) {
    return isIdle() || !hasVolume() ? volume : mean + weight * (volume - mean);
  }

  void setVolumes(double recent, double longTerm) {
    recordsPerActiveSecond = (float) Math.clamp(recent, MIN_VOLUME, MAX_VOLUME);
    longTermRecords = (float) Math.clamp(longTerm, MIN_VOLUME, MAX_VOLUME);
  }

  private void addSample(int phase, boolean isActive) {
    sampleCounts[phase] = (byte) Math.min(MAX_SAMPLE_COUNT, sampleCounts[phase] + 1);
    // Rounding toward the sample lets the mean reach both ends of its range.
    activity[phase] +=
        (short)
            (isActive
                ? Math.ceilDiv(FULL_ACTIVITY - activity[phase], sampleCounts[phase])
                : Math.floorDiv(-activity[phase], sampleCounts[phase]));
  }

  void writeTo(BinaryWriter writer) {
    StreamKey.writeAddress(source.address(), writer);
    writer.writeByte(source.index());
    // Most exporters send in every second, so a phase is written only if it differs from the last.
    int changedPhases = 0;
    for (int phase = 1; phase < CYCLE_SECONDS; phase++) {
      boolean isSame =
          activity[phase] == activity[phase - 1] && sampleCounts[phase] == sampleCounts[phase - 1];
      changedPhases |= isSame ? 0 : 1 << phase;
    }
    writer.writeVarLong(
        changedPhases
            | (hasShortfall ? SHORTFALL_BIT : 0)
            | (hasEndedSurge ? ENDED_SURGE_BIT : 0)
            | (hasWholeWindow ? 0 : PARTIAL_WINDOWS_BIT));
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
        .writeVarLong(idleSeconds)
        .writeFloat(baseVolume)
        .writeFloat(unseenRecords)
        .writeFloat(exporterBalance)
        .writeVarLong(idleTimeoutSeconds)
        .writeBoolean(wasRouted)
        .writeBoolean(wasTruncated)
        .writeByte(dipScore)
        .writeVarLong(unrecordedSeconds);
    timer.writeTo(writer);
  }

  /**
   * Version 1 has one source for each address, and its volumes can be infinite or NaN. Version 2
   * has no {@link #unrecordedSeconds}, and version 3 no {@link #timer}. The timer of version 4 has
   * only intervals without a gap.
   */
  static ActivityModel readFrom(BinaryReader reader, int version) {
    ActivityModel model =
        new ActivityModel(
            new Source(StreamKey.readAddress(reader), version == 1 ? 0 : reader.readByte()));
    int changedPhases = reader.readVarInt() | 1;
    model.hasShortfall = (changedPhases & SHORTFALL_BIT) != 0;
    model.hasWholeWindow = (changedPhases & PARTIAL_WINDOWS_BIT) == 0;
    model.hasEndedSurge = (changedPhases & ENDED_SURGE_BIT) != 0;
    for (int phase = 0; phase < CYCLE_SECONDS; phase++) {
      boolean isChanged = (changedPhases & 1 << phase) != 0;
      model.activity[phase] = isChanged ? (short) reader.readByte() : model.activity[phase - 1];
      model.sampleCounts[phase] =
          isChanged ? (byte) reader.readByte() : model.sampleCounts[phase - 1];
    }
    model.summarizePhases();
    float recent = reader.readFloat();
    float longTerm = reader.readFloat();
    if (longTerm > 0 && Math.max(recent, longTerm) <= MAX_VOLUME) {
      model.setVolumes(recent, longTerm);
    }
    model.messagesPerActiveSecond = reader.readFloat();
    model.silenceProbability = reader.readFloat();
    model.idleSeconds = reader.readVarInt();
    if (version > 1) {
      model.baseVolume = reader.readFloat();
      model.unseenRecords = reader.readFloat();
      model.exporterBalance = reader.readFloat();
      model.idleTimeoutSeconds = reader.readVarInt();
      model.wasRouted = reader.readBoolean();
      model.wasTruncated = reader.readBoolean();
      model.dipScore = reader.readByte();
    }
    model.unrecordedSeconds = version > 2 ? reader.readVarLong() : 0;
    if (version > 3) {
      model.timer.readState(reader, version);
    }
    return model;
  }
}
