package io.waveline.coverage;

import static io.waveline.coverage.ActivityModel.CYCLE_SECONDS;
import static io.waveline.coverage.ActivityModel.WINDOW_SECONDS;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;

/**
 * The interval of a source that exports on a timer. A flush is a series of seconds with messages
 * that follows a second without any. Unlike the phases of {@link ActivityModel}, this predicts a
 * timer of any period, and the second by which a flush with jitter must have begun.
 */
final class FlushTimer {
  /** Jitter across the boundary of a second lengthens one interval by 1 and shortens another. */
  private static final int MAX_INTERVAL_RANGE_SECONDS = 2;

  private static final int MAX_INTERVAL_SECONDS = 60;

  /** Sporadic traffic rarely has this many consecutive intervals in one range. */
  private static final int MIN_INTERVAL_COUNT = 8;

  /** Bounds the weight of earlier flushes in the means. */
  private static final int MAX_INTERVAL_COUNT = 32;

  // One interval suffices if this many of the pausing sources, and this share of them, have it.
  private static final int MIN_AGREEING_COUNT = 3;
  private static final double MIN_AGREEING_SHARE = 0.8;

  /** The epoch second in which the latest flush began, or 0. */
  private long startSecond;

  /** The seconds of that flush. */
  private int durationSeconds;

  // Of the latest consecutive intervals between two starts that fit one timer.
  private int intervalCount;
  private int minIntervalSeconds;
  private int maxIntervalSeconds;
  private float meanIntervalSeconds;
  private float meanDurationSeconds;

  /**
   * Whether each of those intervals had a sequence gap. Recurring outages of a continuous source
   * deliver the same messages, so such intervals alone predict no pause.
   */
  private boolean hasOnlyLossyIntervals;

  /**
   * Whether the intervals were reset because their range grew to 3 or 4 s, as with 2 s of jitter.
   */
  private boolean hasExceededRange;

  // Of the present window.
  private boolean isConfirmed;
  private boolean hasContinued;

  /** The share of all timers whose intervals have differed. */
  private double jitterShare;

  /** The longest interval if it {@link #hasWideJitter} or that is common in its period, or 0. */
  private int peerDeadlineSeconds;

  /**
   * Learns the flushes of the window at {@code windowSecond}.
   *
   * @param followsPause whether the second before the window had no message
   */
  void observeWindow(ExporterObservation observation, long windowSecond, boolean followsPause) {
    isConfirmed = false;
    hasContinued = false;
    for (int second = 0; second < WINDOW_SECONDS; second++) {
      if (!observation.isActive(second)) {
        continue;
      }
      if (second == 0 ? followsPause : !observation.isActive(second - 1)) {
        boolean hasGap = observation.hasGapBefore(second);
        if (startSecond > 0 && !(hasGap && hasInterval())) {
          intervalCount = hasGap == hasOnlyLossyIntervals ? intervalCount : 0;
          hasOnlyLossyIntervals = hasGap;
          addInterval(windowSecond + second - startSecond);
        }
        startSecond = windowSecond + second;
        durationSeconds = 1;
      } else if (++durationSeconds > (hasInterval() ? maxIntervalSeconds : CYCLE_SECONDS)) {
        startSecond = 0;
        intervalCount = 0;
      }
    }
  }

  private void addInterval(long seconds) {
    if (seconds < 2 || seconds > MAX_INTERVAL_SECONDS) {
      intervalCount = 0;
      return;
    }
    minIntervalSeconds = Math.min(minIntervalSeconds, (int) seconds);
    maxIntervalSeconds = Math.max(maxIntervalSeconds, (int) seconds);
    if (intervalCount == 0
        || maxIntervalSeconds - minIntervalSeconds > MAX_INTERVAL_RANGE_SECONDS) {
      hasExceededRange =
          hasLongPauses()
              && maxIntervalSeconds - minIntervalSeconds <= 2 * MAX_INTERVAL_RANGE_SECONDS;
      intervalCount = 0;
      minIntervalSeconds = (int) seconds;
      maxIntervalSeconds = (int) seconds;
      meanIntervalSeconds = 0;
      meanDurationSeconds = 0;
    }
    hasContinued = hasInterval();
    intervalCount = Math.min(MAX_INTERVAL_COUNT, intervalCount + 1);
    meanIntervalSeconds += ((float) seconds - meanIntervalSeconds) / intervalCount;
    meanDurationSeconds += (durationSeconds - meanDurationSeconds) / intervalCount;
  }

  /**
   * Decides which timers predict this window.
   *
   * @param timers those of the sources that pause
   * @param lossyTimers those with {@link #hasOnlyLossyIntervals}, which need the common interval
   */
  static void confirmAll(List<FlushTimer> timers, List<FlushTimer> lossyTimers) {
    List<FlushTimer> measured = timers.stream().filter(FlushTimer::hasInterval).toList();
    double medianSeconds =
        HiddenLoss.findMedian(measured.stream().mapToDouble(timer -> timer.meanIntervalSeconds));
    long agreeingCount = measured.stream().filter(timer -> timer.fitsPeriod(medianSeconds)).count();
    boolean isCommon =
        agreeingCount >= Math.max(MIN_AGREEING_COUNT, MIN_AGREEING_SHARE * measured.size())
            && 2 * agreeingCount > timers.size();
    long jitterCount = measured.stream().filter(FlushTimer::hasJitter).count();
    int periodSeconds = (int) Math.round(medianSeconds);
    // Each timer rarely has an extreme interval, so one such interval applies to all of that
    // period. If most timers have no jitter at all, it is a delay of that timer alone.
    long inexactCount =
        measured.stream()
            .filter(timer -> timer.hasJitter() || timer.minIntervalSeconds != periodSeconds)
            .count();
    boolean isWideJitterCommon =
        2 * inexactCount > measured.size()
            && measured.stream().anyMatch(timer -> timer.hasWideJitter(periodSeconds));
    int peerDeadlineSeconds =
        periodSeconds > 2 * MAX_INTERVAL_RANGE_SECONDS
            ? periodSeconds + MAX_INTERVAL_RANGE_SECONDS
            : 0;
    for (FlushTimer timer : measured) {
      timer.peerDeadlineSeconds =
          (isWideJitterCommon || timer.hasWideJitter(periodSeconds))
                  && !timer.isSteady()
                  && timer.hasLongPauses()
                  && timer.fitsPeriod(medianSeconds)
              ? peerDeadlineSeconds
              : 0;
      timer.jitterShare = (double) jitterCount / measured.size();
      timer.isConfirmed =
          timer.intervalCount >= MIN_INTERVAL_COUNT
              || (isCommon && timer.fitsPeriod(medianSeconds));
    }
    for (FlushTimer timer : lossyTimers) {
      timer.jitterShare = (double) jitterCount / Math.max(1, measured.size());
      timer.peerDeadlineSeconds = isWideJitterCommon ? peerDeadlineSeconds : 0;
      timer.isConfirmed = isCommon && timer.fitsPeriod(medianSeconds);
    }
  }

  private boolean hasJitter() {
    return minIntervalSeconds < maxIntervalSeconds;
  }

  private boolean isSteady() {
    return !hasJitter() && intervalCount >= MIN_INTERVAL_COUNT;
  }

  /** Returns whether its intervals have differed from {@code periodSeconds} by over 1 s. */
  private boolean hasWideJitter(int periodSeconds) {
    if (hasExceededRange && intervalCount < MAX_INTERVAL_COUNT && !isSteady()) {
      return Math.abs(meanIntervalSeconds - periodSeconds) <= MAX_INTERVAL_RANGE_SECONDS;
    }
    return hasJitter()
        && hasLongPauses()
        && Math.abs(meanIntervalSeconds - periodSeconds) < MAX_INTERVAL_RANGE_SECONDS
        && Math.max(maxIntervalSeconds - periodSeconds, periodSeconds - minIntervalSeconds) > 1;
  }

  private boolean fitsPeriod(double seconds) {
    return Math.abs(meanIntervalSeconds - seconds) <= 1;
  }

  /** Returns whether a flush of this window fits the earlier intervals, even if it was late. */
  boolean hasContinued() {
    return hasContinued;
  }

  /** Returns whether it has measured an interval without a gap. */
  boolean hasInterval() {
    return intervalCount > 0 && !hasOnlyLossyIntervals;
  }

  /** Returns whether its pauses are at least as long as its flushes. */
  boolean hasLongPauses() {
    return intervalCount > 0 && 2 * meanDurationSeconds <= meanIntervalSeconds;
  }

  boolean hasOnlyLossyIntervals() {
    return intervalCount > 0 && hasOnlyLossyIntervals;
  }

  int getMaxIntervalSeconds() {
    return maxIntervalSeconds;
  }

  /** Returns whether it is confirmed, and the phases of the 10 s cycle cannot predict it. */
  boolean replacesPhases() {
    return isConfirmed
        && (hasOnlyLossyIntervals
            || peerDeadlineSeconds > 0
            || minIntervalSeconds < maxIntervalSeconds
            || CYCLE_SECONDS % maxIntervalSeconds != 0);
  }

  /** Returns the share of {@code epochSecond} that the predicted flushes take. */
  double predictActivity(long epochSecond) {
    // The mean of a few intervals with jitter is less exact than the middle of a full range.
    double period =
        maxIntervalSeconds - minIntervalSeconds == MAX_INTERVAL_RANGE_SECONDS
            ? minIntervalSeconds + 1
            : meanIntervalSeconds;
    double elapsedSeconds = (double) (epochSecond - startSecond);
    return sumActivity(elapsedSeconds + 1, period) - sumActivity(elapsedSeconds, period);
  }

  /** Returns the active time in the {@code elapsedSeconds} from {@link #startSecond} on. */
  private double sumActivity(double elapsedSeconds, double period) {
    double flushCount = Math.floor(elapsedSeconds / period);
    return flushCount * meanDurationSeconds
        + Math.min(meanDurationSeconds, elapsedSeconds - flushCount * period);
  }

  /** Returns whether {@code epochSecond} is the last one in which a further flush can begin. */
  boolean isDeadline(long epochSecond) {
    // A timer that has shown jitter can be a second late, even if it has only been early so far.
    int deadlineSeconds =
        minIntervalSeconds == maxIntervalSeconds
            ? maxIntervalSeconds
            : Math.max(maxIntervalSeconds, Math.round(meanIntervalSeconds) + 1);
    deadlineSeconds = Math.max(deadlineSeconds, peerDeadlineSeconds);
    long elapsedSeconds = epochSecond - startSecond;
    return isConfirmed
        && elapsedSeconds > 0
        && (elapsedSeconds % deadlineSeconds == 0
            || (!hasJitter() && elapsedSeconds == deadlineSeconds + 1));
  }

  /**
   * Returns the probability that a flush begins after the {@link #isDeadline deadline} {@code
   * epochSecond}. A timer whose peers have jitter or drift can be 1 s late for the first time.
   */
  double estimateLateProbability(long epochSecond) {
    return !hasJitter() && epochSecond - startSecond == maxIntervalSeconds
        ? jitterShare / (1 + Math.min(intervalCount, MIN_INTERVAL_COUNT))
        : 0;
  }

  void writeTo(BinaryWriter writer) {
    writer.writeVarLong(startSecond);
    if (startSecond > 0) {
      writer.writeByte(durationSeconds).writeByte(intervalCount);
    }
    if (intervalCount > 0) {
      writer
          .writeByte(minIntervalSeconds)
          .writeByte(maxIntervalSeconds)
          .writeFloat(meanIntervalSeconds)
          .writeFloat(meanDurationSeconds)
          .writeBoolean(hasOnlyLossyIntervals)
          .writeBoolean(hasExceededRange);
    }
  }

  void readState(BinaryReader reader, int version) {
    startSecond = reader.readVarLong();
    if (startSecond > 0) {
      durationSeconds = reader.readByte();
      intervalCount = reader.readByte();
    }
    if (intervalCount > 0) {
      minIntervalSeconds = reader.readByte();
      maxIntervalSeconds = reader.readByte();
      meanIntervalSeconds = reader.readFloat();
      meanDurationSeconds = reader.readFloat();
      hasOnlyLossyIntervals = version > 4 && reader.readBoolean();
      hasExceededRange = version > 4 && reader.readBoolean();
    }
  }
}
