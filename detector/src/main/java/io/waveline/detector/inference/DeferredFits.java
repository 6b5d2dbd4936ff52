package io.waveline.detector.inference;

import io.waveline.detector.attribution.Attribution;
import io.waveline.detector.attribution.causes.Cause;
import io.waveline.detector.attribution.causes.CountCause;
import io.waveline.detector.candidate.Candidate;
import io.waveline.detector.candidate.Episode;
import io.waveline.detector.candidate.EstablishedCause;
import io.waveline.detector.candidate.EstablishedCause.Counts;
import io.waveline.detector.candidate.EstablishedCause.Schedule;
import io.waveline.detector.conclusion.Conclusion;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.scoring.Severity;
import java.util.Collection;
import java.util.Optional;

/** Decides when the {@link EstablishedCause} of a link replaces a fit. */
final class DeferredFits {
  /** Until then, several causes and advisories depend on how long the flows have been slow. */
  private static final int MIN_EPISODE_WINDOW_COUNT = 6;

  /** The policy needs the fits of a switch that drops packets, until it can have confirmed that. */
  private static final int MIN_SWITCH_WINDOW_COUNT = 24;

  private DeferredFits() {}

  /** Returns whether the candidate needs no fit in this window. */
  static boolean canDeferFit(
      Candidate candidate, Collection<CountCause> possibleCauses, Observation observation) {
    Episode episode = candidate.getEpisode();
    return !candidate.hasSwitchEvidence()
        && !candidate.isBaselineDue()
        && Assessment.isCovered(candidate)
        && episode
            .findEstablishedCause()
            .filter(
                cause ->
                    !cause
                        .schedule()
                        .isDue(
                            episode.getWindowCount(),
                            countOutliers(candidate.getLink(), possibleCauses, observation)))
            .isPresent();
  }

  /** Returns what later windows may reuse of a fitted {@code assessment} and its conclusion. */
  static Optional<EstablishedCause> establishCause(
      Assessment assessment, Conclusion conclusion, Observation observation) {
    boolean isOpen =
        conclusion.kind() == Conclusion.Kind.LINK_FAULT
            || assessment.candidate().getEpisode().getWindowCount()
                < (conclusion.kind() == Conclusion.Kind.SWITCH
                        && conclusion.symptom().dropsPackets()
                    ? MIN_SWITCH_WINDOW_COUNT
                    : MIN_EPISODE_WINDOW_COUNT)
            || (assessment.revision().isPresent()
                && conclusion.kind() != Conclusion.Kind.OTHER_CAUSE);
    return assessment
        .attribution()
        .filter(result -> !isOpen && assessment.isCovered() && hasFaultLost(result))
        .map(result -> createCause(assessment, result, conclusion, observation));
  }

  /** A few more flows can reverse a narrow loss, except against a host link's queue. */
  private static boolean hasFaultLost(Attribution attribution) {
    return attribution.mayBeHostQueue()
        ? !attribution.listLeadingCauses().isEmpty()
        : attribution.isFaultRuledOut();
  }

  private static EstablishedCause createCause(
      Assessment assessment,
      Attribution attribution,
      Conclusion conclusion,
      Observation observation) {
    Episode episode = assessment.candidate().getEpisode();
    Counts counts =
        countOutliers(
            assessment.candidate().getLink(), assessment.listPossibleCountCauses(), observation);
    Cause.Comparison leading = attribution.findLeadingAlternative().comparison();
    return new EstablishedCause(
        conclusion,
        leading.category(),
        leading.subject(),
        assessment.describeAlternatives(),
        episode
            .findEstablishedCause()
            .map(
                earlier ->
                    earlier
                        .schedule()
                        .addFit(
                            episode.getWindowCount(),
                            counts,
                            earlier.conclusion().kind() != conclusion.kind()))
            .orElseGet(() -> Schedule.create(episode.getWindowCount(), counts)));
  }

  private static Counts countOutliers(
      int link, Collection<CountCause> possibleCauses, Observation observation) {
    double outlierCount = 0;
    double severeCount = 0;
    for (int direction = 0; direction < 2; direction++) {
      for (int band = 0; band < Severity.BAND_COUNT; band++) {
        double count = observation.counts().getOutlierCount(link, direction, band);
        outlierCount += count;
        severeCount += band >= Severity.SEVERE ? count : 0;
      }
    }
    return new Counts(
        possibleCauses.stream().sorted().toList(), (float) outlierCount, (float) severeCount);
  }
}
