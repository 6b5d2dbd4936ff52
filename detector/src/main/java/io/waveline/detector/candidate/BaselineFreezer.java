package io.waveline.detector.candidate;

import io.waveline.detector.attribution.causes.CountCause;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.baseline.CandidateFilter;
import io.waveline.detector.baseline.FabricRates;
import io.waveline.detector.baseline.HostOffsets;
import io.waveline.detector.baseline.LearnDecisions;
import io.waveline.detector.baseline.MultihomedHosts;
import io.waveline.detector.baseline.ParallelBaselines;
import io.waveline.detector.lifecycle.Lifecycle;
import io.waveline.detector.lifecycle.OpenAlarm;
import io.waveline.detector.localization.CandidateView;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Selects the links whose baselines must not learn a window, and dismisses the weak candidates. */
public final class BaselineFreezer {
  /**
   * A candidate stays until its score is this far below the entry score of the candidate filter.
   */
  private static final double RETENTION_SLACK = 1.5;

  private static final double MIN_RETAINED_PRIORITY = 10;

  /**
   * A baseline stops learning at this evidence of a change, for a limited time unless it is
   * alarmed.
   */
  private static final double FREEZE_EVIDENCE = 4;

  /** Before this age no baseline is frozen, and a host's outliers only show that it is slow. */
  public static final int MIN_FROZEN_AGE = 5;

  static final int MAX_FROZEN_WINDOWS = FabricRates.MEMORY_WINDOWS;

  /** A score that is still below the threshold after this many frozen windows is model error. */
  private static final int MAX_UNDECIDED_WINDOWS = 30;

  /** An accepted slowdown of less than half an octave is learned at the usual rate. */
  private static final int MIN_OFFSET_FALL = LogThroughput.UNITS_PER_OCTAVE / 2;

  private final Watchlist watchlist;
  private final Lifecycle lifecycle;
  private final Observation observation;
  private final List<WindowEvidence> evidences;
  private final BitSet frozenLinks = new BitSet();

  /** The links that are frozen because they carry the slow flows of another link. */
  private final BitSet crossedLinks = new BitSet();

  private final BitSet driftingLinks = new BitSet();
  private final BitSet changedLinks = new BitSet();
  private final BitSet acceptedLinks = new BitSet();
  private final BitSet tiedLinks = new BitSet();
  private final BitSet startUpFaultLinks = new BitSet();
  private final Map<Integer, HostOffsets.Pair> offsetFalls = new HashMap<>();

  public BaselineFreezer(
      Watchlist watchlist,
      Lifecycle lifecycle,
      Observation observation,
      List<WindowEvidence> evidences) {
    this.watchlist = watchlist;
    this.lifecycle = lifecycle;
    this.observation = observation;
    this.evidences = evidences;
  }

  /** Call this once, after the window's alarms have been raised. */
  public void freezeOrDismissCandidates() {
    evidences.forEach(this::freezeCrossedLinks);
    evidences.forEach(this::markTiedLinks);
    evidences.forEach(this::retainOrDismiss);
  }

  /** Call this for each candidate that gets its alarm in this window. */
  public void addAlarm(Candidate candidate) {
    startUpFaultLinks.set(
        candidate.getLink(), new BaselineChange(candidate, observation).isStartUpFault());
  }

  /**
   * Returns what the baselines and the host offsets may learn from this window.
   *
   * @param spreadingLinks see {@link ReferenceBaselines#findSpreadingLinks}
   * @param comparedLinks see {@link ReferenceBaselines#findComparedLinks}
   */
  public LearnDecisions decideLearning(
      Map<Integer, HostOffsets.Pair> healthyOffsets, BitSet spreadingLinks, BitSet comparedLinks) {
    Topology topology = observation.getTopology();
    BitSet allFrozenLinks = (BitSet) frozenLinks.clone();
    allFrozenLinks.or(crossedLinks);
    lifecycle.getAdvisedLinks().stream()
        .filter(lifecycle::keepsBaseline)
        .forEach(allFrozenLinks::set);
    observation.listUnobservedLinks().forEach(allFrozenLinks::set);
    MultihomedHosts.addSiblings(topology, acceptedLinks);
    BitSet parallelTestedLinks =
        collectLinks(IntStream.concat(comparedLinks.stream(), changedLinks.stream()));
    parallelTestedLinks.andNot(allFrozenLinks);
    return new LearnDecisions(
        allFrozenLinks,
        findDriftingLinks(),
        changedLinks,
        acceptedLinks,
        collectLinks(
            IntStream.concat(
                lifecycle.listImpairedLinks().filter(lifecycle::keepsBaseline),
                observation.listUnobservedLinks().filter(observation::isUnobserved))),
        collectLinks(
            watchlist.slowHosts.copyLinks().stream().filter(watchlist::hasLearnedAdvisory)),
        collectLinks(
            evidences.stream()
                .filter(evidence -> spreadingLinks.get(evidence.link))
                .flatMap(evidence -> evidence.members.stream())
                .flatMapToInt(member -> IntStream.of(member.flow.record.hops()))
                .map(hop -> hop >> 2)),
        offsetFalls,
        healthyOffsets,
        ParallelBaselines.findMedianRates(topology, parallelTestedLinks, observation.baselines()));
  }

  private static BitSet collectLinks(IntStream links) {
    return links.collect(BitSet::new, BitSet::set, BitSet::or);
  }

  /**
   * Returns the links of the hosts whose offsets learn although another link's slow flows freeze
   * their baselines. The error of a frozen offset would otherwise accumulate as evidence for as
   * long as that cause lasts.
   */
  private BitSet findDriftingLinks() {
    BitSet links = (BitSet) driftingLinks.clone();
    MultihomedHosts.addSiblings(observation.getTopology(), links);
    BitSet excludedLinks = (BitSet) frozenLinks.clone();
    links.stream().filter(observation::isUnobserved).forEach(excludedLinks::set);
    MultihomedHosts.addSiblings(observation.getTopology(), excludedLinks);
    links.andNot(excludedLinks);
    return links;
  }

  /**
   * Returns the links whose baselines must start anew, and freezes them. The hosts below a link
   * that was faulty from the start have learned its slow flows as their own.
   */
  public BitSet freezeClearedLinks() {
    Topology topology = observation.getTopology();
    BitSet clearedLinks =
        collectLinks(
            startUpFaultLinks.stream()
                .map(link -> Siblings.getEndDevice(topology, link, 0))
                .flatMap(topology::listLinks)
                .filter(link -> topology.isHostLink(link) && !lifecycle.isImpaired(link)));
    frozenLinks.or(clearedLinks);
    return clearedLinks;
  }

  private boolean isYoung(int link) {
    return observation.scans().youngLinks().get(link);
  }

  /** The other links of a cause's slow flows must not learn those flows as their own baseline. */
  private void freezeCrossedLinks(WindowEvidence evidence) {
    if (observation.maskedLinks().get(evidence.link)) {
      freezeMaskedHosts(evidence);
      return;
    }
    if (!evidence.isSelected()) {
      return;
    }
    // Slow hosts are causes in the first windows, and must not keep their neighbors from learning.
    boolean isCoreCause = !observation.getTopology().isHostLink(evidence.link);
    if (isCoreCause && lifecycle.keepsBaseline(evidence.link)) {
      freezeAdjacentLinks(evidence.link);
    }
    for (WindowEvidence.SlowFlow flow : evidence.getCrossingFlows()) {
      OutlierFlow record = flow.record;
      for (int index = 0;
          index < record.hops().length && record.getBand() != Severity.MILD;
          index++) {
        int link = record.hops()[index] >> 2;
        if (link != evidence.link && (isCoreCause || !isYoung(link))) {
          crossedLinks.set(link);
        }
      }
    }
  }

  /**
   * Many mild outliers are healthy, so they freeze no link. A named fault may cause no others, and
   * would seem to recover once the links in series had learned them.
   */
  private void freezeAdjacentLinks(int link) {
    Topology topology = observation.getTopology();
    IntStream.of(2 * link, 2 * link + 1)
        .map(topology::getSourceDevice)
        .flatMap(topology::listLinks)
        .filter(other -> other != link && !isYoung(other))
        .forEach(crossedLinks::set);
  }

  /**
   * A host's masked outliers are missing from its counts, from which it would learn to be too fast.
   */
  private void freezeMaskedHosts(WindowEvidence evidence) {
    for (WindowEvidence.Member member : evidence.members) {
      for (int hop : member.flow.record.hops()) {
        int link = hop >> 2;
        if (!observation.getTopology().isHostLink(evidence.link)
            && observation.getTopology().isHostLink(link)
            && !isYoung(link)) {
          crossedLinks.set(link);
        }
      }
    }
  }

  /** A link that is tied with a cause has no score, but must stay to be compared with it. */
  private void markTiedLinks(WindowEvidence evidence) {
    CandidateView candidate = evidence.candidate;
    if (!candidate.hasAlarm() && candidate.getScore() >= Watchlist.MIN_COMPARED_SCORE) {
      evidence.findLocation().getOtherLinks().forEach(tiedLinks::set);
    }
  }

  /** A fault on one of several links that cannot be told apart stays a suspect while it lasts. */
  private boolean isUnresolvedFault(WindowEvidence evidence) {
    CandidateView candidate = evidence.candidate;
    return candidate.isCause()
        && !observation.getTopology().isHostLink(candidate.getLink())
        && candidate.getScore() >= Hypotheses.computeThreshold(observation.getTopology())
        && !evidence.findLocation().isSingleLink();
  }

  /**
   * Counts a window in which the candidate differs from its baseline, and returns whether that
   * stays frozen. The time in which a full queue or missing records hide a fault does not count.
   */
  private boolean extendFreeze(Candidate candidate, boolean isSignificant) {
    if (candidate.isFull()) {
      candidate.resetFrozenWindowCount();
    }
    if (!observation.coverage().isCovered(candidate.getLink())) {
      return true;
    }
    candidate.addFrozenWindow();
    if (!candidate.isCongested() && !isSignificant) {
      return candidate.getFrozenWindowCount() <= MAX_UNDECIDED_WINDOWS;
    }
    acceptedLinks.set(
        candidate.getLink(),
        candidate.getFrozenWindowCount() == MAX_FROZEN_WINDOWS + 1
            && (candidate.isCongested() || candidate.getEpisode().getHysteresis().count() > 0));
    return candidate.getFrozenWindowCount() <= MAX_FROZEN_WINDOWS;
  }

  /**
   * A slow host with an advisory is learned like any other change, but keeps the advisory.
   *
   * @param slowedFlows the link's flows, if a slowdown of the host explains them
   * @param isHostOrLink whether this window supports a {@code host_or_link} advisory
   */
  public void acceptSlowHost(
      Candidate candidate, Optional<FlowSelection> slowedFlows, BooleanSupplier isHostOrLink) {
    if (!candidate.hasAlarm()
        && observation.getTopology().isHostLink(candidate.getLink())
        && lifecycle.keepsBaseline(candidate.getLink())) {
      candidate.addFrozenWindow();
      if (candidate.getFrozenWindowCount() > MAX_FROZEN_WINDOWS
          && observation.coverage().isComplete()
          && slowedFlows.isPresent()
          && isHostOrLink.getAsBoolean()) {
        acceptedLinks.set(candidate.getLink());
        watchlist.slowHosts.learnAdvisory(candidate.getLink());
      }
    }
    if (acceptedLinks.get(candidate.getLink()) && slowedFlows.isPresent()) {
      FlowSelection flows = slowedFlows.get();
      HostOffsets.Pair fall =
          new HostOffsets.Pair(
              flows.filterFlows(flow -> flow.hasTrait(LinkFlow.DATA_UP)).findOffsetFall(),
              flows.filterFlows(flow -> flow.hasTrait(LinkFlow.DATA_DOWN)).findOffsetFall());
      if (Math.max(fall.up(), fall.down()) >= MIN_OFFSET_FALL) {
        offsetFalls.put(candidate.getLink(), fall);
        frozenLinks.set(candidate.getLink());
      }
    }
  }

  private void retainOrDismiss(WindowEvidence evidence) {
    Candidate candidate = watchlist.getCandidate(evidence.link);
    if (lifecycle.keepsBaseline(candidate.getLink())
        || (candidate.isCause() && observation.isExcluded(candidate.getLink()))) {
      // Peer groups do not learn masked flows anyway, but those of an opaque link are not masked.
      OpenAlarm alarm = candidate.getAlarm();
      candidate.setChanging(
          alarm == null || (candidate.getLocation().isOpaque() && !alarm.isRecovering()));
      frozenLinks.set(candidate.getLink());
      return;
    }
    if (candidate.getScore() == 0 && candidate.getFrozenWindowCount() > MAX_FROZEN_WINDOWS) {
      // The accepted change is learned, so a further one gets its own time.
      candidate.resetFrozenWindowCount();
    }
    BaselineChange change = new BaselineChange(candidate, observation);
    int age = observation.baselines().getAge(candidate.getLink());
    double minEvidence = age < BaselineChange.MATURE_AGE ? FREEZE_EVIDENCE : FREEZE_EVIDENCE / 2;
    double changeEvidence = change.computeChangeEvidence();
    boolean isSignificant =
        candidate.getScore() >= Hypotheses.computeThreshold(observation.getTopology());
    changedLinks.set(
        candidate.getLink(),
        age >= MIN_FROZEN_AGE
            && isSignificant
            && CountCause.CHRONIC_SLOWNESS.isRuledOut(changeEvidence));
    boolean hasChanged =
        (age >= MIN_FROZEN_AGE && !change.isHostDrift() && changeEvidence >= minEvidence)
            || (change.isStartUpFault() && candidate.getPriority() >= MIN_RETAINED_PRIORITY);

    boolean isFrozen =
        (hasChanged || (candidate.isCongested() && age >= MIN_FROZEN_AGE))
            && (isUnresolvedFault(evidence) || extendFreeze(candidate, isSignificant));
    candidate.setChanging(isFrozen && candidate.getScore() >= Accumulator.CAUSE_EVIDENCE);
    if (isFrozen) {
      frozenLinks.set(candidate.getLink());
    }
    driftingLinks.set(candidate.getLink(), candidate.getScore() > 0 && change.isHostDrift());
    if (candidate.hasSwitchEvidence()
        || candidate.isAudited()
        || candidate.getOutages().isRecent(observation.context().getEndMs())) {
      return;
    }
    if (candidate.getScore()
            < CandidateFilter.computeEntryScore(observation.getTopology()) - RETENTION_SLACK
        && candidate.getPriority() < MIN_RETAINED_PRIORITY
        && !tiedLinks.get(candidate.getLink())
        && !candidate.isCongested()) {
      watchlist.removeCandidate(candidate.getLink());
    } else if (candidate.isCongested() && candidate.getPriority() < 1) {
      watchlist.removeCandidate(candidate.getLink());
    }
  }
}
