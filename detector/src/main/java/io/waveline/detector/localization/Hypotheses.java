package io.waveline.detector.localization;

import io.waveline.detector.attribution.causes.Cause;
import io.waveline.detector.attribution.causes.CountCause;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The faults that each candidate is tested for. A fault has an effect (the share of flows that it
 * affects and their distribution over the severity levels) and a pattern (the channels in which it
 * does so).
 */
public final class Hypotheses {
  private static final double MAX_AFFECTED_SHARE = 0.85;

  /**
   * One fault moves its flows to about one place in their groups, so most shapes are narrow. A
   * small share of flows shows only at a rare level, so the lowest share falls with the shape's
   * level.
   */
  private static final Effect[] EFFECTS =
      Stream.of(
              createEffects(1.0 / 48, 5, 0.68, 0.24, 0.06, 0.012, 0.005, 0.003, 0),
              createEffects(1.0 / 100, 5, 0.15, 0.7, 0.1, 0.04, 0.005, 0.005, 0),
              createEffects(1.0 / 300, 6, 0.04, 0.35, 0.48, 0.11, 0.01, 0.01, 0),
              createEffects(1.0 / 1024, 6, 0.005, 0.02, 0.1, 0.68, 0.17, 0.025, 0),
              createEffects(1.0 / 2048, 7, 0.005, 0.015, 0.055, 0.2, 0.34, 0.36, 0.025),
              createEffects(1.0 / 100, 6, 0.3, 0.28, 0.19, 0.14, 0.06, 0.03, 0),
              createEffects(1.0 / 2048, 7, 0.01, 0.01, 0.02, 0.03, 0.07, 0.14, 0.72))
          .flatMap(List::stream)
          .toArray(Effect[]::new);

  /**
   * The weight of each channel in each pattern. A flow whose data crosses a link can send its ACKs
   * over the same cable, so the pattern of all channels gives the ACK channels half the weight.
   */
  private static final double[][] PATTERNS = {
    {1, 0, 0, 0}, {0, 1, 0, 0}, {1, 1, 0, 0}, {1, 0, 1, 0}, {0, 1, 0, 1}, {1, 1, 0.5, 0.5}
  };

  public static final int EFFECT_COUNT = EFFECTS.length;
  public static final int PATTERN_COUNT = PATTERNS.length;
  public static final int COUNT = EFFECT_COUNT * PATTERN_COUNT;

  private static final double[] NORMAL_FLOW_COSTS =
      IntStream.range(0, Severity.BAND_COUNT * EFFECT_COUNT)
          .mapToDouble(index -> computeNormalFlowCost(index % EFFECT_COUNT, index / EFFECT_COUNT))
          .toArray();

  /** Similar hypotheses have correlated sums, so they give about this many independent chances. */
  private static final int INDEPENDENT_COUNT = 36;

  /** The share of {@link #computeThreshold} from which a link's cause is sought. */
  private static final double SUSPECT_SHARE = 0.75;

  private Hypotheses() {}

  /** Returns the log of the number of sums from which the highest score is selected. */
  public static double computeSelectionCost(Topology topology) {
    return FastLog.log((double) INDEPENDENT_COUNT * Math.max(1000, topology.getLinkCount()));
  }

  /** Returns the score that rules chance out. */
  public static double computeThreshold(Topology topology) {
    return computeSelectionCost(topology)
        + FastLog.log(Cause.MIN_ODDS)
        - CountCause.CHANCE.computeLogOdds(0);
  }

  public static double computeSuspectScore(Topology topology) {
    return SUSPECT_SHARE * computeThreshold(topology);
  }

  /** {@code shape} is the distribution of the affected flows over the levels from 1 on. */
  private static final class Effect {
    final double affectedShare;
    final double[] levelRates = new double[Severity.LEVEL_COUNT];
    final double normalFlowCost;

    Effect(double affectedShare, double[] shape) {
      this.affectedShare = affectedShare;
      Arrays.setAll(levelRates, level -> level == 0 ? 0 : affectedShare * shape[level - 1]);
      normalFlowCost = -FastLog.log(1 - affectedShare);
    }
  }

  /** Returns {@code count} effects of one shape, with affected shares in geometric progression. */
  private static List<Effect> createEffects(double minShare, int count, double... shape) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new Effect(
                    minShare * StrictMath.pow(MAX_AFFECTED_SHARE / minShare, index / (count - 1.0)),
                    shape))
        .toList();
  }

  /** Returns the number of hypotheses that apply; a host link has no patterns with ACK channels. */
  public static int getCount(boolean isHostLink) {
    return isHostLink ? 3 * EFFECT_COUNT : COUNT;
  }

  /** Returns a fault that affects most flows of one direction, which a few healthy flows refute. */
  public static int getWidespreadFault(int direction) {
    return (direction + 1) * EFFECT_COUNT - 1;
  }

  static int getEffect(int hypothesis) {
    return hypothesis % EFFECT_COUNT;
  }

  public static int getPattern(int hypothesis) {
    return hypothesis / EFFECT_COUNT;
  }

  public static double getChannelWeight(int pattern, int channel) {
    return PATTERNS[pattern][channel];
  }

  public static boolean hasDirection(int pattern, int direction) {
    return PATTERNS[pattern][direction] > 0;
  }

  /** Returns the rate that {@code effect} adds to {@code level}. */
  public static double getLevelRate(int effect, int level) {
    return EFFECTS[effect].levelRates[level];
  }

  public static double getAffectedShare(int effect) {
    return EFFECTS[effect].affectedShare;
  }

  /**
   * Returns the part of a normal flow's evidence against {@code effect} that belongs to {@code
   * band}.
   */
  public static double getNormalFlowCost(int effect, int band) {
    return NORMAL_FLOW_COSTS[band * EFFECT_COUNT + effect];
  }

  private static double computeNormalFlowCost(int effect, int band) {
    return EFFECTS[effect].normalFlowCost * getBandRate(effect, band) / getAffectedShare(effect);
  }

  /** Returns the evidence against {@code effect} that a healthy flow gives on average, in nats. */
  public static double computeDivergence(int effect, double[] levelRates) {
    double divergence = 0;
    for (int level = 1; level < Severity.LEVEL_COUNT; level++) {
      double nullRate = levelRates[level];
      double addedRate = getLevelRate(effect, level);
      divergence += addedRate - nullRate * FastLog.log(1 + addedRate / nullRate);
    }
    return divergence;
  }

  private static double getBandRate(int effect, int band) {
    return getLevelRate(effect, 2 * band + 1)
        + (band == Severity.STALLED ? 0 : getLevelRate(effect, 2 * band + 2));
  }

  /**
   * Sums log-likelihood ratios, indexed by channel and effect, over the channels of a hypothesis.
   */
  public static double sumChannels(double[] logRatios, int hypothesis) {
    double sum = 0;
    for (int channel = 0; channel < LinkCounts.CHANNEL_COUNT; channel++) {
      sum +=
          PATTERNS[getPattern(hypothesis)][channel]
              * logRatios[channel * EFFECT_COUNT + getEffect(hypothesis)];
    }
    return sum;
  }
}
