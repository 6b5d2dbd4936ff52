package io.waveline.coverage;

import static io.waveline.coverage.StreamTally.WINDOW_SECONDS;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/** When and how much one {@link Source} sends. Rates are in emitted records a second. */
final class SourceModel {
  /** A rate above this multiple of {@link #baseRate} is a surge. */
  static final double SURGE_FACTOR = 2;

  /** The weight of one window in a baseline. */
  static final double BASE_WEIGHT = 0.1;

  /** Keeps the sums of squared rates within a long. */
  static final double MAX_RATE = 500_000;

  /** In its first windows, the base rate is the latest rate. */
  static final int INITIAL_WINDOW_COUNT = 2;

  /** After longer pauses by chance, too few of the sources that are cut off are overdue. */
  private static final int MAX_CHANCE_PAUSE_SECONDS = 3;

  private static final double MIN_RATE = 1e-3;

  /** Per window, so that a lasting tenfold rise becomes the base in about 20 minutes. */
  private static final double BASE_GROWTH_IN_SURGE = 1.01;

  /** Per window without deliveries, so that a surge is forgotten in about an hour. */
  private static final float SURGE_DECAY = 0.995f;

  /** The documented template interval, which is assumed until a longer one is observed. */
  private static final int MIN_REFRESH_SECONDS = 60;

  /** A gap of this span or less is divided among its windows. Its mean rate is still current. */
  static final int MAX_SHORT_GAP_SECONDS = 25;

  final Source source;
  final ExportTimer timer = new ExportTimer();

  /** Of the present window. It is not stored. */
  SourceObservation observation = new SourceObservation();

  /** As of its last records. While the timer is unknown, it is that of the seconds with records. */
  float rate;

  /**
   * The long-term rate outside of surges, or 0 if there is none yet. Without records, it changes as
   * those of its peers do.
   */
  float baseRate;

  /** Its rate outside of surges at its last records. Nothing shows that it has fallen since. */
  float minRate;

  /** The part of {@link #rate} by which a surge of its own has exceeded the level of its peers. */
  float surgeRate;

  /** The windows in which its rate was measured, up to {@link #INITIAL_WINDOW_COUNT}. */
  int learnedWindowCount;

  /** The second of its last message that speaks for the whole source. */
  int lastMessageSecond;

  /** Seconds from the last records, or the last proof of idleness, to the last window's end. */
  int silentSeconds;

  /** The seconds of its silence in windows that left the checkpoint unchanged. */
  long unrecordedSeconds;

  /** Whether its records were overdue at the end of the last window. */
  boolean isSilent;

  /** Whether its last window with records had several messages in a second, or lost some. */
  private boolean hasDivisibleFlushes;

  /** Whether a message since its last records has shown a gap or a reset. */
  private boolean hasLostRecords;

  /** See {@link SourceObservation#endsWithFullMessage}. */
  boolean endedWithFullMessage;

  /** Whether it hides its loss, and had too few records in the last window. */
  boolean hasShortfall;

  /** Whether the traffic of hosts was ever routed through the switch. */
  boolean wasRouted;

  /** The seconds for which it is still taken as idle without further evidence. */
  int idleTimeoutSeconds;

  SourceModel(Source source) {
    this.source = source;
  }

  /** Returns whether no records are expected, because it is new or known to have none to send. */
  boolean isIdle() {
    return baseRate == 0 || idleTimeoutSeconds > 0;
  }

  /**
   * Returns whether only its next number can tell if a window's end lacks records. A punctual flush
   * of one message has arrived or is overdue, and so have the messages of a busy source. Requires a
   * known timer.
   */
  boolean needsHorizon() {
    return timer.isContinuous()
        ? timer.getTimeoutSeconds() > MAX_CHANCE_PAUSE_SECONDS
        : hasDivisibleFlushes || timer.getFlushSeconds() > 1 || timer.getJitter() > 0;
  }

  /** Returns whether it has no records in this window, but had some within the last period. */
  boolean mayHaveJustStopped() {
    return !isIdle()
        && observation.messageCount == 0
        && timer.lastSecond >= -ExportTimer.MAX_PAUSE_SECONDS;
  }

  /** Expects no records for {@code seconds} and one more period after the present window. */
  void markIdle(int seconds) {
    idleTimeoutSeconds =
        Math.max(idleTimeoutSeconds, seconds + ExportTimer.DEFAULT_PERIOD_SECONDS + WINDOW_SECONDS);
  }

  /** Moves the time origin to the next window's start. */
  void advanceWindow() {
    timer.advanceWindow();
    lastMessageSecond -= WINDOW_SECONDS;
    observation = new SourceObservation();
    observation.previousRecordSecond = timer.lastSecond;
    observation.leading.fromSecond = lastMessageSecond;
    observation.trailing.fromSecond = lastMessageSecond;
  }

  /** Learns the timer from the {@link #observation}, and measures its rate. */
  void observeWindow(FabricModel fabric) {
    observation.hadTimer = timer.isKnown() || timer.longPauseSeconds > 0;
    SourceObservation.Edge leading = observation.leading;
    boolean hadLongPause = timer.longPauseSeconds > 0;
    boolean followsLoss =
        hasLostRecords
            || leading.records > 0
            || (isSilent && observation.hasEdges && !leading.isClosed);
    for (int second = 0; second < WINDOW_SECONDS; second++) {
      followsLoss |= (observation.gapEndSeconds & 1 << second) != 0;
      if ((observation.activeSeconds & 1 << second) != 0) {
        timer.addSecond(second, followsLoss, fabric.typicalPeriod());
        followsLoss = false;
      }
    }
    hasLostRecords = followsLoss;
    if (observation.messageCount > 0) {
      // The gap of a missed flush is no sign of further messages.
      hasDivisibleFlushes = observation.hasDivisibleSeconds() || (leading.records > 0 && !isSilent);
    }
    timer.hasLongPauses |=
        hadLongPause
            && observation.messageCount > 0
            && leading.toSecond - leading.fromSecond > ExportTimer.MAX_PAUSE_SECONDS;
    timer.hasLongPauses &= timer.longPauseSeconds > 0;
    if (observation.hasEdges) {
      lastMessageSecond = observation.trailing.fromSecond;
      observation.rate = Math.min(MAX_RATE, measureRate());
    }
  }

  private double measureRate() {
    SourceObservation.Edge leading = observation.leading;
    double records =
        observation.sumEmittedRecords(0, WINDOW_SECONDS - 1)
            + (double) observation.droppedSampleCount;
    if (observation.messageCount == 0) {
      // The gaps of a source whose records are all lost are the only measure of its rate.
      return isIdle() || timer.getHistorySeconds() == 0
          ? Math.max(0, records + leading.records)
              / Math.max(1, lastMessageSecond - leading.fromSecond)
          : 0;
    }
    int firstSecond = Integer.numberOfTrailingZeros(observation.activeSeconds);
    int lastSecond = timer.lastSecond;
    int seconds = lastSecond - observation.previousRecordSecond;
    boolean isMeasured =
        !isIdle() && seconds <= MAX_SHORT_GAP_SECONDS && (leading.isClosed || !isSilent);
    if (!timer.isKnown() && timer.longPauseSeconds == 0 && (!isMeasured || leading.records <= 0)) {
      return records / Integer.bitCount(observation.activeSeconds);
    }
    boolean followsOutage =
        seconds > lastSecond - firstSecond + 1 && (isSilent || leading.records > 0);
    if (timer.isContinuous() && (!isMeasured || (followsOutage && lastSecond > firstSecond + 1))) {
      // The first second may be a part of one.
      return lastSecond > firstSecond
          ? observation.sumEmittedRecords(firstSecond + 1, lastSecond) / (lastSecond - firstSecond)
          : 0;
    }
    double period = timer.isKnown() ? timer.getPeriod() : Math.max(1, timer.longPauseSeconds);
    if (!isMeasured) {
      return records
          / (period
              * Math.max(
                  1,
                  Math.round(
                      Integer.bitCount(observation.activeSeconds) / timer.getFlushSeconds())));
    }
    // A gap between two flushes is no part of the later one if that has about the usual size.
    boolean isEarlierFlushLost =
        period > 1
            && endedWithFullMessage
            && !observation.endsWithFullMessage
            && records + leading.records / 2 > period * Math.max(rate, baseRate)
            && seconds < 1.5 * period;
    records += isEarlierFlushLost ? 0 : Math.max(0, leading.records);
    // The rest of a flush that began in the window before completes that one's rate.
    double rest = observation.hadTimer ? Math.max(0, period - seconds) : 0;
    return (records + rest * rate) / (seconds + rest);
  }

  /** Returns whether its base rate and its observed rate are those of whole cycles. */
  boolean hasBaseRate() {
    return !isIdle() && observation.hadTimer;
  }

  /** Returns the base rate after this window, given an observed rate. */
  double computeNextBaseRate() {
    double weight = (hasShortfall ? BASE_WEIGHT : 1) * BASE_WEIGHT;
    return observation.rate > SURGE_FACTOR * baseRate
        ? BASE_GROWTH_IN_SURGE * baseRate
        : baseRate + weight * (observation.rate - baseRate);
  }

  /**
   * Ends the window.
   *
   * @param isLearnable whether the observed rate is that of its normal service
   */
  void learnWindow(PeerSums peers, boolean isLearnable) {
    if (observation.rate > 0 && (isLearnable || baseRate == 0)) {
      rate = (float) observation.rate;
      boolean isNew = learnedWindowCount < INITIAL_WINDOW_COUNT;
      baseRate = isNew ? rate : baseRate;
      int lastSecond = observation.getLastActiveSecond();
      double latestRate =
          timer.isContinuous() && lastSecond > 0 && !observation.endsWithFullMessage
              ? Math.min(rate, observation.sumEmittedRecords(lastSecond - 1, lastSecond))
              : rate;
      double level = Math.max(baseRate, peers.predictRate(baseRate));
      // After an idle period, a low rate is no sign of a cut.
      boolean isLow = (idleTimeoutSeconds > 0 || surgeRate < 0) && SURGE_FACTOR * rate < level;
      surgeRate = isLow || latestRate > SURGE_FACTOR * level ? (float) (latestRate - level) : 0;
      baseRate = isNew || !observation.hadTimer ? baseRate : (float) computeNextBaseRate();
      minRate = Math.min(rate, baseRate);
      learnedWindowCount += isNew && timer.isKnown() ? 1 : 0;
      idleTimeoutSeconds = 0;
    } else {
      surgeRate *= SURGE_DECAY;
      baseRate =
          baseRate == 0
              ? 0
              : (float) Math.clamp(baseRate * peers.getBaseGrowth(), MIN_RATE, MAX_RATE);
    }
    if (observation.messageCount > 0) {
      endedWithFullMessage = observation.endsWithFullMessage;
      silentSeconds = WINDOW_SECONDS - 1 - timer.lastSecond;
    } else {
      silentSeconds = isIdle() && observation.isReporting ? 0 : silentSeconds + WINDOW_SECONDS;
    }
    unrecordedSeconds = silentSeconds < WINDOW_SECONDS ? 0 : unrecordedSeconds;
    idleTimeoutSeconds = Math.max(0, idleTimeoutSeconds - WINDOW_SECONDS);
  }

  /** Notes that a message without records has shown, by its number, that none were sent. */
  void proveIdle() {
    // Its export can be lost while it is idle, but one missing template may be random loss.
    markIdle(2 * Math.max(MIN_REFRESH_SECONDS, silentSeconds + WINDOW_SECONDS));
  }

  void writeTo(BinaryWriter writer) {
    StreamKey.writeAddress(source.address(), writer);
    writer.writeByte(source.index());
    timer.writeTo(writer);
    writer
        .writeFloat(rate)
        .writeFloat(baseRate)
        .writeFloat(surgeRate)
        .writeByte(learnedWindowCount);
    writer.writeSignedVarLong(lastMessageSecond).writeVarLong(silentSeconds);
    writer.writeVarLong(unrecordedSeconds).writeVarLong(idleTimeoutSeconds);
    writer.writeBoolean(isSilent).writeBoolean(hasShortfall).writeBoolean(wasRouted);
    writer
        .writeFloat(minRate)
        .writeBoolean(hasDivisibleFlushes)
        .writeBoolean(hasLostRecords)
        .writeBoolean(endedWithFullMessage);
  }

  static SourceModel readFrom(BinaryReader reader) {
    SourceModel model =
        new SourceModel(new Source(StreamKey.readAddress(reader), reader.readByte()));
    model.timer.readState(reader);
    model.rate = reader.readFloat();
    model.baseRate = reader.readFloat();
    model.surgeRate = reader.readFloat();
    model.learnedWindowCount = reader.readByte();
    model.lastMessageSecond = (int) reader.readSignedVarLong();
    model.silentSeconds = reader.readVarInt();
    model.unrecordedSeconds = reader.readVarLong();
    model.idleTimeoutSeconds = reader.readVarInt();
    model.isSilent = reader.readBoolean();
    model.hasShortfall = reader.readBoolean();
    model.wasRouted = reader.readBoolean();
    model.minRate = reader.readFloat();
    model.hasDivisibleFlushes = reader.readBoolean();
    model.hasLostRecords = reader.readBoolean();
    model.endedWithFullMessage = reader.readBoolean();
    return model;
  }
}
