package io.waveline.detector;

import io.waveline.detector.baseline.FabricRates;
import io.waveline.detector.baseline.HostOffsets;
import io.waveline.detector.baseline.LearnDecisions;
import io.waveline.detector.candidate.CandidateFlags;
import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.inference.Inference;
import io.waveline.detector.lifecycle.Lifecycle;
import io.waveline.detector.links.LearnCommand;
import io.waveline.detector.links.PrepareReply;
import io.waveline.detector.observation.Capacities;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.EvidenceQuery;
import io.waveline.detector.rounds.EvidenceSummary;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.scoring.GroupHistograms;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Estimates the fabric's outlier rates from the flows that avoid the suspected links, and decides
 * what is learned from the window. The localizer's state learns at once, and that of the links by a
 * {@link LearnCommand}.
 */
final class WindowLearner {
  /**
   * Peer groups and rates do not learn from a window with fewer flows that avoid suspected links.
   */
  private static final double MIN_HEALTHY_SHARE = 0.5;

  /** Dispersion is learned while this share of the healthy hosts' flows avoids suspected links. */
  private static final double MIN_STABLE_FRACTION = 0.95;

  /** Peer groups do not learn from a window with more {@link Statistic#EXCLUDED_UNTRACED}. */
  private static final double MAX_UNTRACED_SHARE = 0.25;

  private final WindowScope scope;
  private final DetectorState state;
  private final CountedWindow counted;
  private final Observation observation;

  // These run beside inference.
  private final Supplier<GroupHistograms> histograms;
  private final Supplier<Runnable> peerLearning;

  private final double untracedCount;
  private final double scoredCount;
  private final double recordCount;
  private final BitSet suspectedLinks;
  private final double healthyShare;
  private final double exposureShare;

  /** By level, among the flows that avoid {@link #suspectedLinks}. */
  private final double[] outlierCounts = new double[Severity.LEVEL_COUNT];

  WindowLearner(
      WindowScope scope,
      CountedWindow counted,
      Observation observation,
      EvidenceQuery query,
      EvidenceSummary summary) {
    this.scope = scope;
    state = scope.getState();
    this.counted = counted;
    this.observation = observation;
    float retention = 1 - FabricRates.getLearningRate(state.rates().getAge() + 1);
    histograms =
        scope
            .getParallelism()
            .startTask(() -> counted.histograms().subtractRecords(summary.getExcludedHistograms()));
    peerLearning =
        scope
            .getParallelism()
            .startTask(() -> state.peers().prepareLearning(histograms.get(), retention));
    CounterMap statistics = counted.statistics();
    // The few flows that a route change makes ambiguous stay in the exposure of the fabric's rates.
    CounterMap exclusions = observation.hasExcludedFlows() ? statistics : new CounterMap();
    untracedCount = (double) exclusions.get(Statistic.EXCLUDED_UNTRACED.getKey());
    scoredCount = Math.max(0, (double) statistics.get(Statistic.SCORED.getKey()) - untracedCount);
    recordCount =
        scoredCount
            + (double)
                (statistics.get(Statistic.UNSCORABLE.getKey())
                    - exclusions.get(Statistic.EXCLUDED.getKey())
                    - exclusions.get(Statistic.AMBIGUOUS_UNSCORABLE.getKey()));
    suspectedLinks = (BitSet) observation.maskedLinks().clone();
    suspectedLinks.or(query.excludedLinks());
    healthyShare = Watchlist.estimateHealthyShare(suspectedLinks, observation, recordCount);
    exposureShare = Math.max(healthyShare, MIN_HEALTHY_SHARE);

    Arrays.setAll(outlierCounts, level -> (double) summary.getLevelCounts().get(level));
    // The level counts keep the mild outliers that only may have crossed a suspected link.
    double mildShare =
        Math.max(
            exposureShare,
            Watchlist.estimateUnimplicatedShare(suspectedLinks, observation, recordCount));
    for (int level = 1; Severity.getBand(level) == Severity.MILD; level++) {
      outlierCounts[level] *= exposureShare / mildShare;
    }
  }

  /** Completes the window's null model. It must precede inference. */
  void setLevelRates() {
    observation
        .model()
        .setLevelRates(
            state.rates(), outlierCounts, exposureShare * scoredCount, exposureShare * recordCount);
  }

  /** Follows inference. {@code capacities} need only their baselines. */
  LearnCommand learnWindow(
      Inference inference, Lifecycle lifecycle, BitSet candidateLinks, Capacities capacities) {
    BitSet clearedLinks = inference.freezer().freezeClearedLinks();
    Map<Integer, Integer> auditedLevels = state.watchlist().audits.getCompletedLevels();
    // An incomplete window adds evidence and can raise advisories, but nothing is learned from it.
    // The fault of a link that left the inventory may go on under another id or on a wrong path.
    if (!observation.coverage().isComplete()
        || scope.getExporters().getReports().hasOverstatedLoad()
        || state.watchlist().getRemovedAlarms().hasAlarmInGracePeriod()) {
      return new LearnCommand(clearedLinks, auditedLevels, Optional.empty());
    }

    FabricRates rates = state.rates();
    boolean isDisturbed =
        rates.trackDisturbance(outlierCounts, exposureShare * scoredCount)
            && !observation.model().isTrafficShifted();
    boolean isHealthy = (healthyShare >= MIN_HEALTHY_SHARE && !isDisturbed) || state.isWarmingUp();
    // The histograms lack the outliers of excluded paths, but have their untraced records.
    if (isHealthy && untracedCount <= MAX_UNTRACED_SHARE * scoredCount) {
      peerLearning.get().run();
    }
    if (rates.getAge() == 0 && scoredCount == 0 && !histograms.get().isEmpty()) {
      return new LearnCommand(clearedLinks, auditedLevels, Optional.empty());
    }
    LearnCommand.Learning learning =
        describeLearning(inference, lifecycle, candidateLinks, capacities);
    if (isHealthy) {
      learnRates();
    }
    return new LearnCommand(clearedLinks, auditedLevels, Optional.of(learning));
  }

  private LearnCommand.Learning describeLearning(
      Inference inference, Lifecycle lifecycle, BitSet candidateLinks, Capacities capacities) {
    Topology topology = counted.getTopology();
    Watchlist watchlist = state.watchlist();
    PrepareReply prepared = counted.prepared().links();
    LearnDecisions decisions =
        inference
            .freezer()
            .decideLearning(
                inference.healthyOffsets(), prepared.spreadingLinks(), prepared.comparedLinks());
    decisions.offsetFalls().keySet().forEach(watchlist::discardEvidence);
    // The partitions restore further links, too few to matter in the fabric's rate.
    BitSet restoredLinks = new BitSet();
    decisions.healthyOffsets().keySet().forEach(restoredLinks::set);
    return new LearnCommand.Learning(
        counted.context().getEndMs(),
        observation.model().encodeParameters(),
        capacities.encode(),
        HostOffsets.measureTailRate(
            topology, observation.counts(), decisions.findFrozenHostLinks(topology, restoredLinks)),
        candidateLinks,
        watchlist.audits.copyLinks(),
        watchlist.slowHosts.copyLinks(),
        lifecycle.getAdvisedLinks(),
        CandidateFlags.copyFlags(watchlist),
        decisions);
  }

  private void learnRates() {
    if (state.isWarmingUp()
        || healthyShare
            >= MIN_STABLE_FRACTION
                * Watchlist.estimateHealthyShare(
                    counted.prepared().listSlowHostLinks(), observation, recordCount)) {
      observation
          .model()
          .learnDispersion(
              state.rates(), observation.counts(), suspectedLinks, scope.getParallelism());
    }
    state
        .rates()
        .learnRates(outlierCounts, exposureShare * scoredCount, exposureShare * recordCount);
  }
}
