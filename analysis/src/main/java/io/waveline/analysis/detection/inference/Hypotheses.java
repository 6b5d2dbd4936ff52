package io.waveline.analysis.detection.inference;

import io.waveline.analysis.detection.rounds.LinkCounts;
import io.waveline.analysis.detection.scoring.FastLog;
import io.waveline.analysis.detection.scoring.Severity;

/**
 * The faults that each candidate is tested for. A fault has an effect (the share of flows that it
 * hurts and their distribution over the severity levels) and a pattern (the channels in which it
 * does so).
 */
final class Hypotheses {
  private static final double[] HURT_SHARES = {
    1.0 / 1024, 1.0 / 256, 1.0 / 64, 1.0 / 16, 0.2, 0.45, 0.85
  };
  private static final double[][] SHAPES = {
    {0, 0.62, 0.28, 0.07, 0.02, 0.007, 0.003, 0},
    {0, 0.38, 0.28, 0.18, 0.10, 0.04, 0.02, 0},
    {0, 0.12, 0.17, 0.23, 0.24, 0.16, 0.08, 0},
    {0, 0.02, 0.05, 0.35, 0.50, 0.06, 0.02, 0},
    {0, 0.03, 0.04, 0.07, 0.14, 0.27, 0.42, 0.03},
    {0, 0.01, 0.01, 0.02, 0.03, 0.05, 0.08, 0.80}
  };

  /**
   * The weight of each channel in each pattern. A flow whose data crosses a link can send its ACKs
   * over the same cable, so the pattern of all channels gives the ACK channels half the weight.
   */
  private static final double[][] PATTERNS = {
    {1, 0, 0, 0}, {0, 1, 0, 0}, {1, 1, 0, 0}, {1, 0, 1, 0}, {0, 1, 0, 1}, {1, 1, 0.5, 0.5}
  };

  static final int EFFECT_COUNT = HURT_SHARES.length * SHAPES.length;
  static final int PATTERN_COUNT = PATTERNS.length;
  static final int COUNT = EFFECT_COUNT * PATTERN_COUNT;

  private Hypotheses() {}

  /** Returns the number of hypotheses that apply; a host link has no patterns with ACK channels. */
  static int getCount(boolean isHostLink) {
    return isHostLink ? 3 * EFFECT_COUNT : COUNT;
  }

  static int getEffect(int hypothesis) {
    return hypothesis % EFFECT_COUNT;
  }

  static int getPattern(int hypothesis) {
    return hypothesis / EFFECT_COUNT;
  }

  static double getChannelWeight(int pattern, int channel) {
    return PATTERNS[pattern][channel];
  }

  static boolean hasDirection(int pattern, int direction) {
    return PATTERNS[pattern][direction] > 0;
  }

  /** Returns the rate that {@code effect} adds to {@code level}. */
  static double getLevelRate(int effect, int level) {
    return HURT_SHARES[effect / SHAPES.length] * SHAPES[effect % SHAPES.length][level];
  }

  static double getHurtShare(int effect) {
    return HURT_SHARES[effect / SHAPES.length];
  }

  /**
   * Returns the part of a normal flow's evidence against {@code effect} that belongs to {@code
   * band}.
   */
  static double getNormalFlowCost(int effect, int band) {
    return -FastLog.log(1 - getHurtShare(effect))
        * getBandRate(effect, band)
        / getHurtShare(effect);
  }

  /** Returns the evidence against {@code effect} that a healthy flow gives on average, in nats. */
  static double computeDivergence(int effect, double[] levelRates) {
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
  static double sumChannels(double[] logRatios, int hypothesis) {
    double sum = 0;
    for (int channel = 0; channel < LinkCounts.CHANNEL_COUNT; channel++) {
      sum +=
          PATTERNS[getPattern(hypothesis)][channel]
              * logRatios[channel * EFFECT_COUNT + getEffect(hypothesis)];
    }
    return sum;
  }
}
