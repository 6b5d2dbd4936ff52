package io.waveline.detector.localization;

import static io.waveline.detector.rounds.LinkCounts.CHANNEL_COUNT;
import static io.waveline.detector.scoring.Severity.BAND_COUNT;
import static io.waveline.detector.scoring.Severity.LEVEL_COUNT;

import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import org.jspecify.annotations.Nullable;

/**
 * Computes a candidate's {@link WindowEvidence#logRatios} for a mixture: the fault replaces the
 * level of a share of the flows, except where another cause has affected them already.
 */
public final class EffectEvidence {
  /**
   * The most that a repeated flow adds, in nats: about what it costs to expect one more outlier.
   */
  private static final double MAX_REPEAT_EVIDENCE = 1;

  private static final double MAX_SAME_FLOW_EVIDENCE = 0.15;

  private final WindowEvidence evidence;
  private final Observation observation;

  /** Null if the link is tested as the only cause. */
  private final @Nullable CauseRates otherCauses;

  private final double[] logRatios = new double[CHANNEL_COUNT * Hypotheses.EFFECT_COUNT];

  private EffectEvidence(
      WindowEvidence evidence, @Nullable CauseRates otherCauses, Observation observation) {
    this.evidence = evidence;
    this.otherCauses = otherCauses;
    this.observation = observation;
  }

  /** Returns the log-likelihood ratio of {@code hypothesis} if the link is the only cause. */
  public static double computeMarginalLogRatio(
      WindowEvidence evidence, int hypothesis, Observation observation) {
    return Hypotheses.sumChannels(
        new EffectEvidence(evidence, null, observation).testEffects(), hypothesis);
  }

  /** Returns the log-likelihood ratios by channel and effect. */
  static double[] computeLogRatios(
      WindowEvidence evidence, CauseRates otherCauses, Observation observation) {
    return new EffectEvidence(evidence, otherCauses, observation).testEffects();
  }

  private double getBaselineRate(Member member) {
    return evidence.selectedCauses.getBaselineRate(member.flow.index);
  }

  private double getAffectedProbability(Member member) {
    return otherCauses == null ? 0 : otherCauses.getAffectedProbability(member.flow.index);
  }

  private double[] testEffects() {
    // Distinct, certain members that nothing else explains have equal terms at each level.
    int[] plainCounts = new int[CHANNEL_COUNT * LEVEL_COUNT];
    Member[] plainMembers = new Member[plainCounts.length];
    for (Member member : evidence.members) {
      if (member.getWeight() == 1
          && !member.isRepeat
          && getBaselineRate(member) + getAffectedProbability(member)
              < WindowEvidence.NEGLIGIBLE_RATE) {
        int index = member.channel * LEVEL_COUNT + member.flow.record.level();
        plainCounts[index]++;
        plainMembers[index] = member;
      } else if (member.getWeight() > 0) {
        addOutliers(member, 1);
      }
    }
    for (int index = 0; index < plainCounts.length; index++) {
      if (plainCounts[index] > 0) {
        addOutliers(plainMembers[index], plainCounts[index]);
      }
    }
    for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
      addNormalFlows(channel);
    }
    return logRatios;
  }

  /** Adds {@code count} outliers like {@code member}. */
  private void addOutliers(Member member, int count) {
    int link = evidence.link;
    int level = member.flow.record.level();
    double levelRate = observation.model().getLevelRate(link, level);
    double nullRate = Math.min(1, levelRate + getBaselineRate(member));
    double otherRate =
        otherCauses == null
            ? getBaselineRate(member)
            : evidence.getAddedRate(member.flow.index, member.getCell(), otherCauses);
    double scale = member.getWeight() / (levelRate + otherRate);
    double unaffectedShare = 1 - getAffectedProbability(member);
    double weight =
        count / (double) observation.model().getDispersion(link, Severity.getBand(level));
    double limit = getEvidenceLimit(member);
    for (int effect = 0; effect < Hypotheses.EFFECT_COUNT; effect++) {
      double addedRate =
          unaffectedShare * Hypotheses.getLevelRate(effect, level)
              - Hypotheses.getAffectedShare(effect) * nullRate;
      logRatios[member.channel * Hypotheses.EFFECT_COUNT + effect] +=
          weight * Math.min(FastLog.log(1 + addedRate * scale), limit);
    }
  }

  /** The further slices of a slow flow raise no alarm, but they keep one open. */
  private double getEvidenceLimit(Member member) {
    return !member.isRepeat
        ? Double.MAX_VALUE
        : member.isSameFlow && !evidence.candidate.hasAlarm()
            ? MAX_SAME_FLOW_EVIDENCE
            : MAX_REPEAT_EVIDENCE;
  }

  private void addNormalFlows(int channel) {
    double outlierCount = 0;
    for (int band = 0; band < Severity.STALLED; band++) {
      outlierCount += evidence.getOutlierCount(Cells.getCell(channel, band));
    }
    for (int band = 0; band < BAND_COUNT; band++) {
      if (band == Severity.STALLED) {
        outlierCount += evidence.getOutlierCount(Cells.getCell(channel, band));
      }
      double normalCount =
          Math.max(0, evidence.getTestedCount(Cells.getCell(channel, band)) - outlierCount)
              * evidence.getEfficiency(band);
      for (int effect = 0; effect < Hypotheses.EFFECT_COUNT && normalCount > 0; effect++) {
        logRatios[channel * Hypotheses.EFFECT_COUNT + effect] -=
            normalCount * Hypotheses.getNormalFlowCost(effect, band);
      }
    }
  }
}
