package io.waveline.detector.candidate;

import io.waveline.detector.attribution.Attribution;
import io.waveline.detector.attribution.causes.Cause;
import io.waveline.detector.attribution.causes.CountCause;
import io.waveline.detector.attribution.sample.LinkSample;
import io.waveline.detector.lifecycle.Lifecycle;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.observation.Incasts;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.policy.Hysteresis;
import io.waveline.detector.policy.PolicyState;
import io.waveline.window.verdict.LinkExplanation;
import java.util.List;
import java.util.Optional;

/** Applies the results of a window's stages to the candidates. */
public record CandidateUpdater(Watchlist watchlist, Observation observation) {
  /** Adds the result of localization to the scores and the open alarms. */
  public void addEvidence(List<WindowEvidence> evidences, Lifecycle lifecycle) {
    for (Candidate candidate : watchlist.listCandidates()) {
      candidate.setSwitchEvidence(
          watchlist.switches.hasEvidence(candidate.getLink(), observation),
          watchlist.switches.showsRepair(candidate.getLink()));
    }
    Siblings siblings = new Siblings(watchlist, evidences, observation);
    // An accumulator changes only its own candidate.
    observation
        .parallelism()
        .forEachElement(
            evidences,
            evidence ->
                new Accumulator(watchlist.getCandidate(evidence.link), evidence, observation)
                    .addWindow(siblings));
    for (WindowEvidence evidence : evidences) {
      lifecycle.advanceCandidate(evidence);
      Candidate candidate = watchlist.getCandidate(evidence.link);
      if (observation.getTopology().isHostLink(evidence.link)
          && observation.baselines().getAge(evidence.link) < BaselineFreezer.MIN_FROZEN_AGE) {
        candidate.resetEvidence();
      }
      candidate.trackEndOfLoad(observation);
    }
  }

  /** Adds the result of attribution, before the conclusion is drawn from it. */
  public void addAttribution(Candidate candidate, Attribution attribution, boolean isThinned) {
    double utilization = observation.getHigherUtilization(candidate.getLink());
    if (attribution.hasObjection(Cause.Category.CONGESTION)) {
      candidate.addCongestedWindow(utilization);
      candidate.limitScores(Hypotheses.computeSuspectScore(observation.getTopology()));
    } else {
      candidate.endCongestion();
    }
    if (candidate.isCongested() || attribution.hasObjection(Cause.Category.HOST_CEILING)) {
      watchlist
          .getQueueDepths()
          .addLink(
              candidate.getLink(),
              attribution.fault(),
              observation.capacities().getSpeedGbps(candidate.getLink()),
              candidate.isCongested() && utilization >= Incasts.FLOOD_UTILIZATION);
    }
    Episode episode = candidate.getEpisode();
    List<Cause> leadingCauses = attribution.listLeadingCauses();
    Hysteresis.Ranking ranking =
        new Hysteresis.Ranking(
            episode.windowCount,
            attribution.computeLogOdds(),
            !leadingCauses.stream().allMatch(CountCause.class::isInstance),
            leadingCauses.stream().anyMatch(CountCause.class::isInstance),
            isThinned,
            attribution.mayBeHostQueue());
    // The windows between two lost fits count as lost too.
    int windowCount =
        (episode.establishedCause == null || leadingCauses.isEmpty())
            ? 1
            : episode.windowCount - episode.establishedCause.schedule().fittedWindow();
    for (int window = 0; window < windowCount; window++) {
      episode.hysteresis = episode.hysteresis.addWindow(ranking);
    }
  }

  public void setEstablishedCause(Candidate candidate, Optional<EstablishedCause> cause) {
    candidate.getEpisode().establishedCause = cause.orElse(null);
  }

  /**
   * Adds a window without an attribution.
   *
   * @param isThinned whether the candidate had slow flows, but no share of the fits
   */
  public void skipAttribution(Candidate candidate, boolean isThinned) {
    if (candidate.isCongested() && isThinned) {
      candidate.limitScores(Hypotheses.computeSuspectScore(observation.getTopology()));
    } else if (candidate.isCongested() && candidate.getQuietWindowCount() > 1) {
      candidate.resetEvidence();
    }
  }

  /** Adds the interruptions of a host link whose records are complete enough. */
  public void trackOutages(Candidate candidate, boolean isImpairmentCertain) {
    if (candidate.getQuietWindowCount() > 0
        && observation.hasUsualFlowsBothWays(candidate.getLink())) {
      candidate.getOutages().addQuietWindow();
    }
    LinkSample sample = candidate.getSample();
    if (sample != null && isImpairmentCertain) {
      candidate.getOutages().addSample(sample.listFlows());
    }
  }

  public void addForwardingEvidence(Candidate candidate, double evidence) {
    candidate.getEpisode().forwardingEvidence += (float) evidence;
  }

  /** Call this for a candidate whose fit blocks flows. */
  public void addBlockedPaths(Candidate candidate, WindowEvidence evidence) {
    candidate.getEpisode().blockedPaths.addWindow(evidence, observation.getTopology());
  }

  /** Removes the sampled flows that began before {@code timeMs}. */
  public void trimSample(Candidate candidate, long timeMs) {
    LinkSample sample = candidate.getSample();
    if (sample != null) {
      sample.removeFlowsBefore(timeMs);
    }
  }

  public void setPolicyState(Candidate candidate, PolicyState state) {
    candidate.getEpisode().policyState = state;
  }

  /** Keeps what was seen and what was ruled out, for as long as the new alarm is open. */
  public void explainAlarm(
      Candidate candidate, String reason, List<LinkExplanation.Alternative> alternatives) {
    candidate.explainAlarm(reason, alternatives);
  }
}
