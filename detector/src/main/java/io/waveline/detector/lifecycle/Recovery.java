package io.waveline.detector.lifecycle;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.localization.CandidateView;
import io.waveline.detector.localization.EffectEvidence;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.scoring.Severity;
import io.waveline.window.verdict.AlarmReason;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The evidence that a published impairment has ended. A window without flows gives none. */
final class Recovery {
  private static final double RECOVERY_SCORE = 15;

  /** A flapping link stays in one alarm through healthy periods of up to this many windows. */
  private static final int MIN_QUIET_WINDOWS = 18;

  /** The same after the fault has lasted {@link #STEADY_WINDOWS} without a healthy period. */
  private static final int MIN_STEADY_QUIET_WINDOWS = 8;

  private static final int STEADY_WINDOWS = 12;

  /** This evidence for any fault since the last active window shows that a weak fault goes on. */
  private static final double ACTIVITY_SCORE = 10;

  /** A window with a smaller share of the link's usual flows says nothing about its health. */
  private static final double MIN_EXPOSURE_SHARE = 0.1;

  private static final int MAX_QUIET_WINDOWS = 120;
  private static final int RELOCALIZATION_WINDOWS = 6;
  private static final int ESTABLISHED_WINDOWS = 1;

  /** The slow flows of another cause can hide the link's own, so such windows count less. */
  private static final int EXPLAINED_WINDOWS_PER_QUIET = 3;

  /** The fault that was named. */
  final int hypothesis;

  /** The cumulative sum of the evidence for a healthy link against that fault. */
  private float recoveryScore;

  /** The longest healthy period after which the fault returned. */
  private int longestGap;

  /** Consecutive windows in which a stronger cause explained the link's slow flows. */
  private int explainedWindowCount;

  /** The windows with flows up to the latest sign of the fault, and since then. */
  private int faultyWindowCount;

  private int quietWindowCount;

  /** By hypothesis: the cumulative sum since the latest sign of the fault. */
  private final float[] quietScores = new float[Hypotheses.COUNT];

  Recovery(int hypothesis) {
    this.hypothesis = hypothesis;
  }

  /** Returns whether the link's slow flows have ceased. */
  boolean isRecovering() {
    return recoveryScore >= RECOVERY_SCORE;
  }

  boolean hasRecurred() {
    return longestGap > 0;
  }

  /** Returns for how many more windows the fault may be in a pause, given its earlier ones. */
  int countRemainingPauseWindows() {
    return Math.max(0, computeMaxPauseWindows() - quietWindowCount);
  }

  private int computeMaxPauseWindows() {
    return Math.min(2 * longestGap, MAX_QUIET_WINDOWS);
  }

  /**
   * Continues the pauses of {@code former}, whose last window is {@code elapsedWindowCount} old.
   */
  void inheritPauses(Recovery former, int elapsedWindowCount) {
    int latestGap = former.isRecovering() ? former.quietWindowCount + elapsedWindowCount : 0;
    longestGap = Math.max(longestGap, Math.max(former.longestGap, latestGap));
  }

  /** The count rises in each window that has a sign of the fault. */
  int getFaultyWindowCount() {
    return faultyWindowCount;
  }

  /** Returns whether the link has had slow flows for a minute since it was named. */
  boolean hasLasted() {
    return faultyWindowCount >= STEADY_WINDOWS;
  }

  /**
   * Takes in one window and returns RECOVERED, RELOCALIZED, or null if the impairment goes on.
   *
   * @param isUnobserved whether the window lacks the input that showed the impairment
   */
  @Nullable AlarmReason advanceWindow(
      WindowEvidence evidence, boolean isUnobserved, Observation observation) {
    CandidateView candidate = evidence.candidate;
    if (candidate.isCongested()) {
      return null;
    }
    if (updateQuietScores(evidence, observation) >= ACTIVITY_SCORE
        || candidate.hasSwitchEvidence()) {
      longestGap = isRecovering() ? Math.max(longestGap, quietWindowCount) : longestGap;
      faultyWindowCount += quietWindowCount + 1;
      quietWindowCount = 0;
      recoveryScore = 0;
      explainedWindowCount = 0;
      Arrays.fill(quietScores, 0);
      return null;
    }
    if (isUnobserved
        || !observation.coverage().isCovered(candidate.getLink())
        || !hasFlows(evidence, observation)) {
      return null;
    }

    recoveryScore =
        (float)
            Math.clamp(
                recoveryScore - Hypotheses.sumChannels(evidence.logRatios, hypothesis),
                candidate.hasRepairEvidence() ? RECOVERY_SCORE : 0,
                2 * RECOVERY_SCORE);
    explainedWindowCount = isHiddenByOthers(evidence, observation) ? explainedWindowCount + 1 : 0;
    quietWindowCount += explainedWindowCount % EXPLAINED_WINDOWS_PER_QUIET == 0 ? 1 : 0;
    int minQuietCount =
        longestGap == 0 && hasLasted() ? MIN_STEADY_QUIET_WINDOWS : MIN_QUIET_WINDOWS;
    boolean isExplained = explainedWindowCount >= RELOCALIZATION_WINDOWS;
    // An alarm that has had evidence of its own since it was raised may be in a pause of its fault.
    boolean isOver =
        (isExplained && faultyWindowCount < ESTABLISHED_WINDOWS)
            || quietWindowCount >= Math.max(minQuietCount, computeMaxPauseWindows());
    if (!isRecovering() || !isOver) {
      return null;
    }
    return isExplained ? AlarmReason.RELOCALIZED : AlarmReason.RECOVERED;
  }

  /**
   * Returns whether other causes explain slow flows that could be those of the named fault. Any
   * fault in the fabric slows a few flows of a busy link, whose other flows still refute it.
   */
  private boolean isHiddenByOthers(WindowEvidence evidence, Observation observation) {
    return evidence.isExplainedByOthers()
        && EffectEvidence.computeMarginalLogRatio(evidence, hypothesis, observation)
            > -RECOVERY_SCORE;
  }

  /** Returns the highest of the sums. */
  private double updateQuietScores(WindowEvidence evidence, Observation observation) {
    int count = Hypotheses.getCount(observation.getTopology().isHostLink(evidence.link));
    double maxScore = 0;
    for (int index = 0; index < count; index++) {
      quietScores[index] =
          (float)
              Math.max(0, quietScores[index] + Hypotheses.sumChannels(evidence.logRatios, index));
      maxScore = Math.max(maxScore, quietScores[index]);
    }
    return maxScore;
  }

  /**
   * Returns whether the named fault, or the same effect in this window, is in {@code direction}.
   */
  boolean isImpaired(WindowEvidence evidence, int direction) {
    return Hypotheses.hasDirection(Hypotheses.getPattern(hypothesis), direction)
        || evidence
                .logRatios[
                direction * Hypotheses.EFFECT_COUNT + hypothesis % Hypotheses.EFFECT_COUNT]
            >= ACTIVITY_SCORE;
  }

  boolean hasFlows(WindowEvidence evidence, Observation observation) {
    return IntStream.range(0, 2)
        .anyMatch(
            direction ->
                isImpaired(evidence, direction) && hasFlows(evidence, direction, observation));
  }

  /** Routes can avoid a link without being withdrawn, so this is not the same as being routed. */
  static boolean hasFlows(WindowEvidence evidence, int direction, Observation observation) {
    return observation.counts().getExposure(evidence.link, direction, Severity.STALLED) > 0
        && !hasLostFlows(evidence, direction, observation);
  }

  /**
   * Returns whether {@code direction} has lost most of its records, beyond what the whole fabric
   * has.
   */
  static boolean hasLostFlows(WindowEvidence evidence, int direction, Observation observation) {
    int link = evidence.link;
    double usualExposure =
        observation.baselines().getMeanExposure(2 * link + direction, Severity.STALLED)
            * Math.min(1, observation.model().getArrivalFactor());
    return observation.counts().getExposure(link, direction, Severity.STALLED)
        < MIN_EXPOSURE_SHARE * usualExposure;
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeVarLong(hypothesis)
        .writeFloat(recoveryScore)
        .writeVarLong(longestGap)
        .writeVarLong(explainedWindowCount)
        .writeVarLong(faultyWindowCount)
        .writeVarLong(quietWindowCount);
    Codecs.writeFloats(writer, quietScores);
  }

  static Recovery readFrom(BinaryReader reader) {
    Recovery recovery = new Recovery(reader.readVarInt());
    recovery.recoveryScore = reader.readFloat();
    recovery.longestGap = reader.readVarInt();
    recovery.explainedWindowCount = reader.readVarInt();
    recovery.faultyWindowCount = reader.readVarInt();
    recovery.quietWindowCount = reader.readVarInt();
    Codecs.readFloats(reader, recovery.quietScores);
    return recovery;
  }
}
