package io.waveline.coverage;

import static io.waveline.coverage.StreamTally.WINDOW_SECONDS;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * The seconds in which a {@link Source} has recently sent records, without its outages. A source is
 * either continuous, or sends flushes with a period. Seconds count from the window's start.
 */
final class ExportTimer {
  /** The longest supported timer, which is 10 s, with 2 s of jitter. */
  static final int MAX_PAUSE_SECONDS = 12;

  /** Assumed while nothing shows the period. */
  static final int DEFAULT_PERIOD_SECONDS = 10;

  /** A flush can span two seconds, so a shorter history does not show a period. */
  private static final int MIN_HISTORY_SECONDS = 3;

  private static final int MAX_LONG_PAUSE_SECONDS = 120;

  /** The probability with which a continuous source is overdue by chance. */
  private static final double CHANCE_PROBABILITY = 0.01;

  /** Bit i is set if it sent records i seconds before {@link #lastSecond}. */
  private long history;

  int lastSecond;

  /** The pause without loss before a short {@link #history}, if it was longer than supported. */
  int longPauseSeconds;

  /** Whether the last two pauses were such, and no message arrived during the second. */
  boolean hasLongPauses;

  /**
   * Adds a second with records.
   *
   * @param followsLoss whether records are missing since the previous one
   * @param typicalPeriod of the other sources, which stands in for an unknown one
   */
  void addSecond(int second, boolean followsLoss, int typicalPeriod) {
    int pause = second - lastSecond;
    lastSecond = second;
    if (followsLoss && isKnown() && pause > getMaxPause()) {
      pause = isContinuous() ? 1 : (int) Math.round(getPeriod() - getFlushSeconds() + 1);
    } else if (followsLoss && !isKnown() && pause > 2 * typicalPeriod - 1) {
      pause = typicalPeriod;
    }
    if (history == 0 || pause > MAX_PAUSE_SECONDS) {
      longPauseSeconds = history == 0 || followsLoss ? 0 : Math.min(pause, MAX_LONG_PAUSE_SECONDS);
      history = 1;
    } else {
      history = history << pause | 1;
      longPauseSeconds = isKnown() ? 0 : longPauseSeconds;
    }
  }

  boolean isKnown() {
    return getHistorySeconds() >= MIN_HISTORY_SECONDS;
  }

  /** Returns whether the history may be a part of one cycle. */
  boolean isShort() {
    return getHistorySeconds() <= DEFAULT_PERIOD_SECONDS;
  }

  /**
   * Returns whether it sends in clearly more than every other second. A last run that is no longer
   * than a window may be a flush, whose cycle is not over yet.
   */
  boolean isContinuous() {
    int lastRun = Long.numberOfTrailingZeros(~history);
    int skipped = lastRun > WINDOW_SECONDS || lastRun == getHistorySeconds() ? 1 : lastRun;
    return isKnown()
        && 20 * (Long.bitCount(history) - skipped) > 11 * (getHistorySeconds() - skipped);
  }

  /** Returns the mean seconds between the starts of two flushes. Requires {@link #isKnown}. */
  double getPeriod() {
    long starts = getFlushStarts();
    int span = getHistorySeconds() - 1 - Long.numberOfTrailingZeros(starts);
    return isContinuous() ? 1 : (double) span / (Long.bitCount(starts) - 1);
  }

  /** Returns the mean number of seconds with records in a flush. */
  double getFlushSeconds() {
    return isKnown() ? (double) Long.bitCount(history) / Long.bitCount(getFlushStarts()) : 1;
  }

  int getLastFlushSecond() {
    return lastSecond - Long.numberOfTrailingZeros(getFlushStarts());
  }

  /** Returns the pause after which the next records are overdue. Requires {@link #isKnown}. */
  int getTimeoutSeconds() {
    int maxPause = getMaxPause();
    return maxPause > 1 && isContinuous()
        ? Math.min(maxPause, computeChancePause((double) countIdleSeconds() / getHistorySeconds()))
        : maxPause;
  }

  /** Returns by how many seconds a flush has come after its period. Requires {@link #isKnown}. */
  double getJitter() {
    return Math.max(0, getMaxPause() + getFlushSeconds() - 1 - getPeriod());
  }

  /** Returns the longest pause that seconds which are idle at random have by chance. */
  static int computeChancePause(double idleShare) {
    return idleShare < CHANCE_PROBABILITY
        ? 1
        : (int) Math.ceil(StrictMath.log(CHANCE_PROBABILITY) / StrictMath.log(idleShare));
  }

  int countIdleSeconds() {
    return Long.bitCount(getIdleSeconds());
  }

  private int getMaxPause() {
    int pause = 1;
    for (long idle = getIdleSeconds(); idle != 0; idle &= idle >>> 1) {
      pause++;
    }
    return pause;
  }

  private long getFlushStarts() {
    return history & ~(history >>> 1);
  }

  private long getIdleSeconds() {
    return history == 0 ? 0 : ~history & (Long.highestOneBit(history) - 1);
  }

  int getHistorySeconds() {
    return Long.SIZE - Long.numberOfLeadingZeros(history);
  }

  /** Moves the time origin to the next window's start. */
  void advanceWindow() {
    lastSecond -= WINDOW_SECONDS;
  }

  void writeTo(BinaryWriter writer) {
    writer.writeByte(getHistorySeconds()).writeVarLong(getIdleSeconds());
    writer.writeSignedVarLong(lastSecond).writeByte(longPauseSeconds).writeBoolean(hasLongPauses);
  }

  void readState(BinaryReader reader) {
    int seconds = reader.readByte();
    history = (seconds == 0 ? 0 : -1L >>> (Long.SIZE - seconds)) & ~reader.readVarLong();
    lastSecond = (int) reader.readSignedVarLong();
    longPauseSeconds = reader.readByte();
    hasLongPauses = reader.readBoolean();
  }
}
