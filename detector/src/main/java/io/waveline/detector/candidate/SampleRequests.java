package io.waveline.detector.candidate;

import io.waveline.detector.budget.FairOrder;
import io.waveline.detector.budget.Stage;
import io.waveline.detector.localization.Cells;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.rounds.SampleRequest;
import io.waveline.detector.rounds.TraceSample;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Selects the candidates whose flows are sampled for attribution, and how densely. */
final class SampleRequests {
  /** A candidate keeps its sample from this score on. */
  static final double MIN_SAMPLED_SCORE = 6;

  /** Up to this many links get full samples. More share their size, up to the second limit. */
  private static final int FULL_SAMPLE_COUNT = 128;

  private static final int MAX_SAMPLE_COUNT = 1024;

  /** The size of a full sample: its outliers and other flows of one window, and its total. */
  private static final int OUTLIERS_PER_WINDOW = 128;

  private static final int NORMAL_FLOWS_PER_WINDOW = 192;
  private static final int FLOWS_PER_SAMPLE = 1280;

  /** A record is placed in the load's timeline if it has this share of a window's capacity. */
  private static final double MIN_LOAD_SHARE = 0.015;

  private SampleRequests() {}

  /**
   * Brief pauses give hundreds of hosts of a large fabric a score in each window. Of the hosts that
   * cannot raise an alarm yet, only the strongest are sampled, so that faults keep large samples.
   */
  static List<SampleRequest> createRequests(
      Collection<Candidate> candidates, Predicate<Integer> isCongested, Observation observation) {
    Topology topology = observation.getTopology();
    List<Map.Entry<Integer, Double>> ranks =
        candidates.stream()
            .filter(candidate -> !candidate.hasAlarm() && !observation.isWarmingUp())
            .map(candidate -> Map.entry(candidate.getLink(), rankCandidate(candidate, observation)))
            .filter(entry -> entry.getValue() >= MIN_SAMPLED_SCORE)
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList();
    List<Integer> eligibleLinks = new ArrayList<>();
    int hostCount = 0;
    for (Map.Entry<Integer, Double> rank : ranks) {
      boolean isWeakHost =
          topology.isHostLink(rank.getKey())
              && ++hostCount > FULL_SAMPLE_COUNT
              && rank.getValue() < Hypotheses.computeThreshold(topology);
      if (!isWeakHost) {
        eligibleLinks.add(rank.getKey());
      }
    }
    List<Integer> links =
        new ArrayList<>(
            FairOrder.selectItems(
                eligibleLinks, MAX_SAMPLE_COUNT, link -> link, isCongested, topology));
    observation.budget().addDeferredTasks(Stage.SAMPLES, eligibleLinks.size() - links.size());
    // Alarms are reviewed, and hosts audited, only with samples that no suspect needs.
    candidates.stream()
        .filter(
            candidate ->
                candidate.getAlarm() != null
                    ? candidate.getAlarm().needsSample()
                    : candidate.isAudited() && !links.contains(candidate.getLink()))
        .sorted(Comparator.comparing(candidate -> !candidate.hasAlarm()))
        .limit(Math.max(0, FULL_SAMPLE_COUNT - links.size()))
        .forEach(candidate -> links.add(candidate.getLink()));
    double scale = computeScale(links.size());
    return links.stream().map(link -> createRequest(link, scale, observation)).toList();
  }

  /** Returns the flows that each of {@code sampleCount} samples may hold. */
  static int computeMaxFlowCount(int sampleCount) {
    return (int) (FLOWS_PER_SAMPLE * computeScale(sampleCount));
  }

  private static double computeScale(int sampleCount) {
    return (double) FULL_SAMPLE_COUNT / Math.max(FULL_SAMPLE_COUNT, sampleCount);
  }

  /** This window's outliers are not explained yet, so they only just qualify a core link. */
  private static double rankCandidate(Candidate candidate, Observation observation) {
    double evidence = 0;
    for (int cell = 0; cell < Cells.COUNT; cell++) {
      evidence +=
          observation.computeExcessEvidence(
              candidate.getLink(), cell / Severity.BAND_COUNT, cell % Severity.BAND_COUNT);
    }
    return candidate.getScore()
        + (observation.getTopology().isHostLink(candidate.getLink())
            ? evidence / 2
            : Math.min(evidence / 2, MIN_SAMPLED_SCORE + FastLog.log(1 + evidence)));
  }

  private static SampleRequest createRequest(int link, double scale, Observation observation) {
    double flowCount = 0;
    double outlierCount = 0;
    for (int channel = 0; channel < LinkCounts.CHANNEL_COUNT; channel++) {
      flowCount += observation.counts().getExposure(link, channel, Severity.MILD);
      for (int band = Severity.MEDIUM; band < Severity.BAND_COUNT; band++) {
        outlierCount += observation.counts().getOutlierCount(link, channel, band);
      }
    }
    double multiplicity = observation.counts().getMultiplicity(link, 2);
    boolean isWatched = observation.watchedLinks().get(link);
    double retainedShare =
        isWatched
            ? 1
            : 1.0 / TraceSample.computeReferenceStride(observation.counts().getTraceStride());
    double outlierShare = Math.min(1, scale * OUTLIERS_PER_WINDOW / (multiplicity * outlierCount));
    double normalShare =
        Math.min(
            outlierShare,
            scale
                * NORMAL_FLOWS_PER_WINDOW
                / (multiplicity * Math.max(1, flowCount - outlierCount)));
    return new SampleRequest(
        link,
        (int) (OutlierFlow.HASH_RANGE * outlierShare),
        (int) (OutlierFlow.HASH_RANGE * Math.min(1, normalShare / retainedShare)),
        isWatched,
        (float) (MIN_LOAD_SHARE * observation.capacities().getCapacityBytes(link)));
  }
}
