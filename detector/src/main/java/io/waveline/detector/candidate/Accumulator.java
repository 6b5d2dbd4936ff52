package io.waveline.detector.candidate;

import static io.waveline.detector.rounds.LinkCounts.CHANNEL_COUNT;
import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.common.Windows;
import io.waveline.detector.localization.Cells;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.observation.LocalCoverage;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.scoring.Severity;
import io.waveline.window.verdict.LinkExplanation.WindowCounts;
import io.waveline.window.verdict.Rounding;

/** Adds one window's evidence to a candidate's cumulative sums and to its episode. */
final class Accumulator {
  /**
   * On a healthy link every sum falls by at least this much per window on average, so that chance
   * outliers expire. A fault that gives less could not be named within two minutes anyway.
   */
  private static final double MIN_DRIFT = 0.6;

  private static final double MAX_SCORE = 200;

  /** A link with this evidence in one window is a cause. */
  static final double CAUSE_EVIDENCE = 8;

  /** A window with this much evidence supports a fault by itself. */
  private static final double SUPPORT_EVIDENCE = 2;

  /** Without a score to test, this much evidence for any hypothesis ends a quiet period. */
  private static final double ACTIVITY_EVIDENCE = 7;

  private static final double ONSET_SCORE = 10;
  private static final int RESTART_QUIET_WINDOWS = 2;
  private static final int HALVED_DEPTH_BINS = 5;
  private static final int STALE_WINDOWS = 12;

  /** For this long, records that are missing far from a link may be those of its load. */
  private static final int MAX_INCOMPLETE_WAIT_WINDOWS = 5;

  /** A fault may be intermittent, so one healthy window is limited evidence against it. */
  private static final double MIN_INCREMENT = -3;

  private final WindowEvidence evidence;
  private final Candidate candidate;
  private final Observation observation;

  Accumulator(Candidate candidate, WindowEvidence evidence, Observation observation) {
    this.evidence = evidence;
    this.observation = observation;
    this.candidate = candidate;
  }

  void addWindow(Siblings siblings) {
    candidate.setCause(
        evidence.conditionalEvidence >= CAUSE_EVIDENCE && !evidence.isExplainedByOthers());
    double previousScore = candidate.getScore();
    boolean hadOnset = candidate.getEpisode().onsetMs != Episode.NO_TIME;
    double maxIncrement = updateScores();
    int best = candidate.findBestHypothesis();
    boolean isSuspended = candidate.getScore() > 0 && isWithdrawn(Hypotheses.getPattern(best));
    double bestIncrement = isSuspended ? 0 : Hypotheses.sumChannels(evidence.logRatios, best);
    boolean isActive =
        maxIncrement >= ACTIVITY_EVIDENCE
            || (!candidate.hasAlarm()
                && bestIncrement >= SUPPORT_EVIDENCE
                && candidate.getScore() >= ONSET_SCORE);
    if (maxIncrement >= ONSET_SCORE
        && (candidate.getQuietWindowCount() >= RESTART_QUIET_WINDOWS
            || Timing.hasStepAfterWait(evidence, candidate.getEpisode().onsetMs, observation))) {
      // This may be a new event, whose own load has not been exported yet.
      candidate.getEpisode().onsetMs = Episode.NO_TIME;
      candidate.getEpisode().isRecurring =
          hadOnset
              && candidate.getScore() >= Hypotheses.computeThreshold(observation.getTopology());
    }

    if (isActive) {
      candidate.resetQuietWindowCount();
    } else if (!isSuspended || candidate.getQuietWindowCount() == 0) {
      candidate.addQuietWindow();
    }
    if (candidate.getQuietWindowCount() == STALE_WINDOWS / 2
        && !candidate.hasAlarm()
        && !PendingSlices.holdsEvidence(candidate, observation)) {
      // The next alarm must rule chance out with new flows.
      candidate.limitScores(ONSET_SCORE);
    }
    if (candidate.getQuietWindowCount() == STALE_WINDOWS && candidate.getScore() >= ONSET_SCORE) {
      candidate.resetEvidence();
    } else if (previousScore == 0
        || (!hadOnset && maxIncrement > previousScore + ONSET_SCORE / 3)) {
      candidate.beginEpisode();
    }
    Episode episode = candidate.getEpisode();
    episode.beginWindow();
    episode.hasShiftedTraffic |= observation.model().isTrafficShifted();
    addCoverage(episode);
    candidate.getLocation().addWindow(evidence, observation);
    addCounts(episode);
    addDepths(episode);
    for (int direction = 0; direction < 2; direction++) {
      episode.loads.get(direction).addWindow(2 * candidate.getLink() + direction, observation);
    }
    if (candidate.getScore() > 0) {
      episode.hostPairs.addWindow(evidence, Hypotheses.getPattern(best), observation.model());
      siblings.compareSiblings(evidence);
      if (bestIncrement >= SUPPORT_EVIDENCE / 2) {
        new Timing(evidence, Hypotheses.getPattern(best), observation)
            .addTimes(episode, candidate.getScore() >= ONSET_SCORE);
      }
    }
  }

  /** Advances the sums and returns the largest increment. */
  private double updateScores() {
    boolean isHostLink = observation.getTopology().isHostLink(candidate.getLink());
    double maxIncrement = 0;
    double[] divergences = computeDivergences();
    double threshold = Hypotheses.computeThreshold(observation.getTopology());
    boolean isHeld = PendingSlices.holdsEvidence(candidate, observation);
    boolean[] withdrawn = new boolean[Hypotheses.PATTERN_COUNT];
    for (int pattern = 0; pattern < withdrawn.length; pattern++) {
      withdrawn[pattern] = isWithdrawn(pattern);
    }
    for (int hypothesis = 0; hypothesis < Hypotheses.getCount(isHostLink); hypothesis++) {
      double increment =
          Math.max(MIN_INCREMENT, Hypotheses.sumChannels(evidence.logRatios, hypothesis));
      float score = candidate.getHypothesisScore(hypothesis);
      if (withdrawn[Hypotheses.getPattern(hypothesis)]) {
        // The sum outlasts a route flap, and expires during a drain.
        candidate.setHypothesisScore(hypothesis, Math.clamp(score - MIN_DRIFT, 0, threshold));
      } else {
        double drift = Math.max(0, MIN_DRIFT - Hypotheses.sumChannels(divergences, hypothesis));
        candidate.setHypothesisScore(
            hypothesis,
            Math.clamp(
                score + Math.max(increment, isHeld ? drift : increment) - drift,
                0,
                MAX_SCORE + Math.max(0, increment)));
        maxIncrement = Math.max(maxIncrement, increment);
      }
    }
    return maxIncrement;
  }

  /** Returns by channel and effect the evidence against the effect that a healthy window gives. */
  private double[] computeDivergences() {
    double[] levelRates = new double[Severity.LEVEL_COUNT];
    for (int level = 1; level < levelRates.length; level++) {
      levelRates[level] = observation.model().getLevelRate(candidate.getLink(), level);
    }
    double[] divergences = new double[evidence.logRatios.length];
    for (int effect = 0; effect < Hypotheses.EFFECT_COUNT; effect++) {
      double divergence = Hypotheses.computeDivergence(effect, levelRates);
      for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
        divergences[channel * Hypotheses.EFFECT_COUNT + effect] =
            divergence * evidence.getExposure(Cells.getCell(channel, Severity.MILD));
      }
    }
    return divergences;
  }

  /**
   * A drained direction has only the late records of long flows, unless its routes were withdrawn
   * near the window's end.
   */
  private boolean isWithdrawn(int pattern) {
    for (int direction = 0; direction < 2; direction++) {
      int directedLink = 2 * candidate.getLink() + direction;
      if (Hypotheses.hasDirection(pattern, direction)
          && (observation.context().routing().isRouted(directedLink)
              || observation.hasUsualFlows(directedLink))) {
        return false;
      }
    }
    return true;
  }

  private void addCounts(Episode episode) {
    int link = candidate.getLink();
    double flowCount = 0;
    double outlierCount = 0;
    double expectedCount = 0;
    for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
      for (int band = 0; band < BAND_COUNT; band++) {
        double exposure = evidence.getExposure(Cells.getCell(channel, band));
        double outliers = evidence.getOutlierCount(Cells.getCell(channel, band));
        double expected = exposure * observation.model().getRate(link, channel, band);
        episode.addCount(Episode.EXPOSURE, channel, band, exposure);
        episode.addCount(
            Episode.EFFECTIVE_EXPOSURE,
            channel,
            band,
            exposure * evidence.getEfficiency(band) * evidence.getMultiplicity(channel));
        episode.addCount(Episode.OUTLIERS, channel, band, outliers);
        episode.addCount(Episode.EXPECTED, channel, band, expected);
        episode.addCount(
            Episode.EXCESS,
            channel,
            band,
            Math.min(0, outliers - expected)
                + evidence.getTestedCount(Cells.getCell(channel, band))
                    * evidence.rates[Cells.getCell(channel, band)]);
        if (band != Severity.MILD && channel < 2) {
          flowCount += band == Severity.STALLED ? exposure : 0;
          outlierCount += outliers;
          expectedCount += expected;
        }
      }
    }
    candidate.addHistory(
        new WindowCounts(
            observation.context().startMs(),
            Math.round(flowCount),
            Math.round(outlierCount),
            Rounding.roundFigure(expectedCount)));
  }

  private void addDepths(Episode episode) {
    for (Member member : evidence.members) {
      int band = member.flow.record.getBand();
      double count = member.responsibility * evidence.getScale(member);
      episode.addCount(Episode.SLOW, member.channel, band, count);
      if (band == Severity.STALLED || member.flow.record.depthBins() >= HALVED_DEPTH_BINS) {
        episode.addCount(Episode.HALVED, member.channel, band, count);
      }
    }
  }

  /** Call this before the window enters the history, which lacks windows without records. */
  private void addCoverage(Episode episode) {
    long startMs = observation.context().startMs();
    double subtreeCoverage = observation.coverage().getSubtreeCoverage(candidate.getLink());
    episode.addCoverage(subtreeCoverage);
    if (Math.min(subtreeCoverage, observation.coverage().getPodCoverage(candidate.getLink()))
            < LocalCoverage.MIN_LINK_COVERAGE
        || observation.mayHideCongestion(candidate.getLink())
        || (!observation.coverage().isComplete()
            && episode.windowCount <= MAX_INCOMPLETE_WAIT_WINDOWS)) {
      episode.lastUncoveredMs = startMs;
    } else if (!candidate.getHistory().isEmpty()
        && candidate.getHistory().getLast().startMs() < startMs - Windows.LENGTH_MS) {
      episode.lastUncoveredMs = startMs - Windows.LENGTH_MS;
    }
  }
}
