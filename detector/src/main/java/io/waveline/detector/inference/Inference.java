package io.waveline.detector.inference;

import io.waveline.detector.attribution.Attribution;
import io.waveline.detector.attribution.causes.Cause;
import io.waveline.detector.attribution.causes.CountCause;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.baseline.CandidateFilter;
import io.waveline.detector.baseline.FabricRates;
import io.waveline.detector.baseline.HostOffsets;
import io.waveline.detector.baseline.LearnedWindow;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.lifecycle.Conclusion;
import io.waveline.detector.lifecycle.Lifecycle;
import io.waveline.detector.lifecycle.LocatedConclusion;
import io.waveline.detector.lifecycle.OpenAlarm;
import io.waveline.detector.localization.Explainer;
import io.waveline.detector.localization.ReportedHops;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.observation.Incasts;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.detector.policy.Decision;
import io.waveline.detector.rounds.EvidenceQuery;
import io.waveline.detector.rounds.EvidenceSummary;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.scoring.LogThroughput;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Advances the watchlist by one complete window: localizes, accumulates and attributes. */
public final class Inference {

  /** A candidate stays until its score is this far below the entry score of the screen. */
  private static final double RETENTION_SLACK = 1.5;

  private static final double MIN_RETAINED_PRIORITY = 10;
  private static final double CAUSE_EVIDENCE = 8;

  /**
   * A baseline stops learning at this evidence of a change, for a limited time unless it is
   * alarmed.
   */
  private static final double FREEZE_EVIDENCE = 4;

  /** Before this age no baseline is frozen, and a host's outliers only show that it is slow. */
  private static final int MIN_FROZEN_AGE = 5;

  private static final int MAX_FROZEN_WINDOWS = FabricRates.MEMORY_WINDOWS;

  /** A score that is still below the threshold after this many frozen windows is model error. */
  private static final int MAX_UNDECIDED_WINDOWS = 30;

  /** An accepted slowdown of less than half an octave is learned at the usual rate. */
  private static final int MIN_OFFSET_FALL = LogThroughput.UNITS_PER_OCTAVE / 2;

  private final Watchlist watchlist;
  private final Observation observation;
  private final Siblings siblings;

  private final Lifecycle lifecycle;
  private final AlarmPolicy policy;
  private final List<Assessment> assessments;
  private final BitSet frozenLinks = new BitSet();
  private final BitSet changedLinks = new BitSet();
  private final BitSet acceptedLinks = new BitSet();
  private final BitSet tiedLinks = new BitSet();
  private final BitSet startUpFaultLinks = new BitSet();
  private final Map<Integer, HostOffsets.Pair> offsetFalls = new HashMap<>();
  private final Map<Integer, HostOffsets.Pair> healthyOffsets;

  public Inference(
      Watchlist watchlist,
      Lifecycle lifecycle,
      AlarmPolicy policy,
      Observation observation,
      EvidenceQuery query,
      EvidenceSummary summary) {
    this.watchlist = watchlist;
    this.observation = observation;
    this.lifecycle = lifecycle;
    this.policy = policy;

    List<OutlierFlow> records = summary.decodeFlows();
    ReportedHops reportedHops =
        new ReportedHops(
            summary.getLinkReports(),
            watchlist.ports.findContradictedSwitches().keySet(),
            observation.getTopology());
    List<WindowEvidence> evidences =
        Explainer.explainOutliers(
            List.copyOf(watchlist.candidates.values()),
            query,
            summary,
            records,
            reportedHops,
            observation);
    siblings = new Siblings(watchlist, evidences, observation);

    observation.parallelism().forEachElement(evidences, this::accumulateEvidence);
    evidences.forEach(this::advanceLifecycle);
    SampleCollector.collectSamples(evidences, query.samples(), records, reportedHops, observation);
    Assessor.reviewAlarms(evidences, watchlist, observation);
    assessments = new ArrayList<>(Assessor.assessCandidates(evidences, watchlist, observation));

    assessments.replaceAll(this::applyAssessment);
    evidences.forEach(this::freezeCrossedLinks);
    evidences.forEach(this::markTiedLinks);
    evidences.forEach(this::retainOrDismiss);
    assessments.forEach(this::acceptSlowHost);
    healthyOffsets =
        observation.coverage().isComplete()
            ? Assessor.auditHosts(evidences, watchlist, observation)
            : Map.of();
  }

  /** Returns what the baselines and the offsets of {@code hosts} may learn from this window. */
  public LearnedWindow describeLearning(HostOffsets hosts) {
    Map<Integer, WindowEvidence> evidenceByLink =
        assessments.stream()
            .collect(
                Collectors.toMap(
                    assessment -> assessment.getCandidate().link, Assessment::evidence));
    return new LearnedWindow(
        observation.counts(),
        observation.model(),
        observation.baselines(),
        hosts,
        frozenLinks,
        changedLinks,
        acceptedLinks,
        offsetFalls,
        healthyOffsets,
        link -> lifecycle.keepsBaseline(link) || observation.isUnobserved(link),
        watchlist.slowHosts::hasLearnedAdvisory,
        this::isBusy,
        link ->
            Stream.ofNullable(evidenceByLink.get(link))
                .flatMap(evidence -> evidence.members.stream())
                .flatMapToInt(member -> IntStream.of(member.flow.record.hops()))
                .map(hop -> hop >> 2));
  }

  private boolean isBusy(int link) {
    double usualUtilization =
        Math.max(
            observation.capacities().getUsualUtilization(2 * link),
            observation.capacities().getUsualUtilization(2 * link + 1));
    return usualUtilization * Math.max(1, observation.model().getLoadFactor())
        >= Incasts.FLOOD_UTILIZATION;
  }

  public Reports createReports() {
    return new Reports(assessments, watchlist, observation, lifecycle::isPositionUnverified);
  }

  /** Changes only the candidate of {@code evidence}, so it runs for several at once. */
  private void accumulateEvidence(WindowEvidence evidence) {
    Candidate candidate = evidence.candidate;

    candidate.isCause =
        evidence.conditionalEvidence >= CAUSE_EVIDENCE && !evidence.isExplainedByOthers();

    new Accumulator(evidence, observation).addWindow(siblings);
  }

  private void advanceLifecycle(WindowEvidence evidence) {
    Candidate candidate = evidence.candidate;
    boolean isObsolete = lifecycle.advanceCandidate(evidence);
    boolean isNewHost =
        observation.getTopology().isHostLink(candidate.link)
            && observation.baselines().getAge(candidate.link) < MIN_FROZEN_AGE;
    if (isObsolete || isNewHost || detectEndOfLoad(candidate)) {
      candidate.resetEvidence();
    }
  }

  /**
   * Returns whether the load that filled the link is gone, and the flows that met it have been
   * exported. Those would otherwise outweigh a later fault for the two minutes of a sample.
   */
  private boolean detectEndOfLoad(Candidate candidate) {
    long endMs = observation.context().getEndMs();
    boolean wasFull = candidate.lastLoadedMs != Episode.NO_TIME || candidate.isFull();
    if (wasFull
        && (observation.getHigherUtilization(candidate.link) >= Incasts.FLOOD_UTILIZATION / 2
            || !observation.coverage().isComplete())) {
      candidate.lastLoadedMs = endMs;
    }
    return candidate.lastLoadedMs != Episode.NO_TIME
        && endMs - candidate.lastLoadedMs >= 2 * observation.getSliceLatencyMs(candidate.link);
  }

  /** Returns the assessment with the decision of the policy, if the link fault has won. */
  private Assessment applyAssessment(Assessment assessment) {
    Candidate candidate = assessment.getCandidate();

    if (assessment.hasObjection(Cause.Category.CONGESTION)) {
      candidate.peakUtilization =
          (float)
              Math.max(
                  candidate.isCongested ? candidate.peakUtilization : 0,
                  observation.getHigherUtilization(candidate.link));
      candidate.isCongested = true;
      candidate.limitScores(Hypotheses.computeSuspectScore(observation.getTopology()));
    } else if (assessment.attribution().isPresent()) {
      candidate.isCongested = false;
    } else if (candidate.isCongested && assessment.isThinned()) {
      candidate.limitScores(Hypotheses.computeSuspectScore(observation.getTopology()));
    } else if (candidate.isCongested && candidate.quietWindowCount > 1) {
      candidate.resetEvidence();
    }
    assessment
        .attribution()
        .filter(
            attribution ->
                candidate.isCongested || assessment.hasObjection(Cause.Category.HOST_CEILING))
        .ifPresent(
            attribution ->
                watchlist.queueDepths.addLink(
                    candidate.link,
                    attribution.fault(),
                    observation.capacities().getSpeedGbps(candidate.link),
                    candidate.isCongested
                        && observation.getHigherUtilization(candidate.link)
                            >= Incasts.FLOOD_UTILIZATION));
    // One window in which the causes swap their ranks is mostly chance.
    boolean wasObjected = candidate.episode.isObjected;
    assessment.trackObjections();
    assessment
        .slowdown()
        .ifPresent(slowdown -> watchlist.slowHosts.putSlowdown(candidate.link, slowdown));
    if (!observation.isRouted(candidate.link)) {
      candidate.episode.policyState =
          candidate.episode.policyState.skipWindow(observation.context().getEndMs());
    }
    Conclusion conclusion = concludeWithOutages(assessment);
    Optional<LocatedConclusion> probableFault =
        assessment
            .findProbableFault()
            .filter(_ -> !wasObjected)
            .flatMap(fault -> lifecycle.locateConclusion(assessment.evidence(), fault))
            .filter(LocatedConclusion::canAlarm);
    if (probableFault.isPresent()) {
      lifecycle.proposeAdvisory(candidate, probableFault.get());
      return assessment;
    }
    return lifecycle
        .locateConclusion(assessment.evidence(), conclusion)
        .map(located -> publishConclusion(assessment, located))
        .orElse(assessment);
  }

  private Assessment publishConclusion(Assessment assessment, LocatedConclusion located) {
    Candidate candidate = assessment.getCandidate();
    if (located.conclusion().kind() != Conclusion.Kind.LINK_FAULT) {
      lifecycle.proposeAdvisory(candidate, located);
      return assessment;
    }
    Decision decision =
        policy.decide(
            new FaultEvidenceFactory(watchlist, observation).createEvidence(assessment, located),
            candidate.episode.policyState);
    candidate.episode.policyState = decision.state();
    Assessment decided = assessment.withDecision(decision);
    if (!located.canAlarm() || !decision.isAlarm()) {
      lifecycle.proposeAdvisory(candidate, located.withDescription(decided.describeConclusion()));
      return decided;
    }
    OpenAlarm alarm = lifecycle.raiseAlarm(assessment.evidence(), located.conclusion());
    assessment.attribution().ifPresent(alarm::setHarmIfAbsent);
    candidate.alarmReason = decided.describeConclusion();
    candidate.alarmAlternatives = decided.describeAlternatives();
    if (new BaselineChange(candidate, observation).isStartUpFault()) {
      startUpFaultLinks.set(candidate.link);
    }
    return decided;
  }

  /** No later record can show the load of a link whose sampling interval or speed is in doubt. */
  private Conclusion concludeWithUnknownLoad(Assessment assessment) {
    Candidate candidate = assessment.getCandidate();
    Conclusion conclusion = assessment.createConclusion();
    boolean isSuspected =
        conclusion.kind() == Conclusion.Kind.UNDECIDED
            && AttributionInputs.isLoadDoubted(candidate, watchlist, observation)
            && assessment.isFaultOrUnknownLoad()
            && observation.context().getEndMs() - conclusion.onsetMs()
                >= 2 * observation.getSliceLatencyMs(candidate.link)
            && !PortLoad.create(candidate.link, conclusion.onsetMs(), watchlist, observation)
                .hasFullDirection();
    return isSuspected ? conclusion.withKind(Conclusion.Kind.LINK_FAULT) : conclusion;
  }

  /** An advisory needs all flows of a host to be slow, and then stays while most of them are. */
  private Conclusion concludeWithAdvisory(Assessment assessment) {
    Conclusion conclusion = concludeWithUnknownLoad(assessment);
    return conclusion.kind() == Conclusion.Kind.OTHER_CAUSE
            && assessment.revision().isEmpty()
            && watchlist.advisories.hasHostAdvisory(
                observation.getTopology().getLinkId(assessment.getCandidate().link))
            && assessment.attribution().filter(Attribution::isHostMostlySlow).isPresent()
        ? conclusion.withKind(Conclusion.Kind.HOST_OR_LINK)
        : conclusion;
  }

  private Conclusion concludeWithOutages(Assessment assessment) {
    Candidate candidate = assessment.getCandidate();
    Conclusion conclusion = concludeWithAdvisory(assessment);
    if (!observation.getTopology().isHostLink(candidate.link)
        || !assessment.isCovered()
        || candidate.isFull()) {
      return conclusion;
    }
    if (candidate.quietWindowCount > 0 && observation.hasUsualFlowsBothWays(candidate.link)) {
      candidate.outages.addQuietWindow();
    }
    if (candidate.sample != null
        && assessment.attribution().filter(Attribution::isImpairmentCertain).isPresent()) {
      candidate.outages.addSample(candidate.sample.listFlows());
    }
    return conclusion.kind() == Conclusion.Kind.UNDECIDED
            || conclusion.kind() == Conclusion.Kind.OTHER_CAUSE
        ? candidate.outages.createConclusion(observation.context().getEndMs()).orElse(conclusion)
        : conclusion;
  }

  /**
   * The hosts below a link that was faulty from the start have learned its slow flows as their own.
   * The constructor runs beside readers of the baselines, so call this after those have finished.
   */
  public void clearHostBaselines() {
    startUpFaultLinks.stream()
        .map(link -> Siblings.getEndDevice(observation.getTopology(), link, 0))
        .forEach(this::clearHostBaselines);
  }

  private void clearHostBaselines(int device) {
    Topology topology = observation.getTopology();
    for (int port = 0; port < topology.getPortCount(device); port++) {
      int link = topology.getEgressLink(device, port) >> 1;
      if (topology.isHostLink(link) && !lifecycle.isImpaired(link)) {
        observation.baselines().copyLink(new LinkBaselines(1), 0, link, false);
        frozenLinks.set(link);
      }
    }
  }

  /** The other links of a cause's slow flows must not learn those flows as their own baseline. */
  private void freezeCrossedLinks(WindowEvidence evidence) {
    if (observation.maskedLinks().get(evidence.candidate.link)) {
      freezeMaskedHosts(evidence);
      return;
    }
    if (!evidence.isSelected()) {
      return;
    }
    // Slow hosts are causes in the first windows, and must not keep their neighbors from learning.
    boolean isCoreCause = !observation.getTopology().isHostLink(evidence.candidate.link);
    for (WindowEvidence.SlowFlow flow : evidence.crossings) {
      OutlierFlow record = flow.record;
      for (int index = 0;
          index < record.hops().length && record.getBand() != Severity.MILD;
          index++) {
        int link = record.hops()[index] >> 2;
        if (link != evidence.candidate.link
            && (isCoreCause || observation.baselines().getAge(link) >= MIN_FROZEN_AGE)) {
          frozenLinks.set(link);
        }
      }
    }
  }

  /**
   * A host's masked outliers are missing from its counts, from which it would learn to be too fast.
   */
  private void freezeMaskedHosts(WindowEvidence evidence) {
    for (WindowEvidence.Member member : evidence.members) {
      for (int hop : member.flow.record.hops()) {
        int link = hop >> 2;
        if (!observation.getTopology().isHostLink(evidence.candidate.link)
            && observation.getTopology().isHostLink(link)
            && observation.baselines().getAge(link) >= MIN_FROZEN_AGE) {
          frozenLinks.set(link);
        }
      }
    }
  }

  /** A link that is tied with a cause has no score, but must stay to be compared with it. */
  private void markTiedLinks(WindowEvidence evidence) {
    Candidate candidate = evidence.candidate;
    if (candidate.alarm == null && candidate.getScore() >= Watchlist.MIN_COMPARED_SCORE) {
      evidence.findLocation().getOtherLinks().forEach(tiedLinks::set);
    }
  }

  /** A fault on one of several links that cannot be told apart stays a suspect while it lasts. */
  private boolean isUnresolvedFault(WindowEvidence evidence) {
    Candidate candidate = evidence.candidate;
    return candidate.isCause
        && !observation.getTopology().isHostLink(candidate.link)
        && candidate.getScore() >= Hypotheses.computeThreshold(observation.getTopology())
        && !evidence.findLocation().isSingleLink();
  }

  /**
   * Counts a window in which the candidate differs from its baseline, and returns whether that
   * stays frozen. The time in which a full queue or missing records hide a fault does not count.
   */
  private boolean extendFreeze(Candidate candidate, boolean isSignificant) {
    if (candidate.isFull()) {
      candidate.frozenWindowCount = 0;
    }
    if (!observation.coverage().isCovered(candidate.link)) {
      return true;
    }
    candidate.frozenWindowCount++;
    if (!candidate.isCongested() && !isSignificant) {
      return candidate.frozenWindowCount <= MAX_UNDECIDED_WINDOWS;
    }
    acceptedLinks.set(
        candidate.link,
        candidate.frozenWindowCount == MAX_FROZEN_WINDOWS + 1
            && (candidate.isCongested() || candidate.episode.hysteresisCount > 0));
    return candidate.frozenWindowCount <= MAX_FROZEN_WINDOWS;
  }

  /** A slow host with an advisory is learned like any other change, but keeps the advisory. */
  private void acceptSlowHost(Assessment assessment) {
    Candidate candidate = assessment.getCandidate();
    if (candidate.alarm == null
        && observation.getTopology().isHostLink(candidate.link)
        && lifecycle.keepsBaseline(candidate.link)
        && ++candidate.frozenWindowCount > MAX_FROZEN_WINDOWS
        && observation.coverage().isComplete()
        && assessment.slowdown().isPresent()
        && concludeWithAdvisory(assessment).kind() == Conclusion.Kind.HOST_OR_LINK) {
      acceptedLinks.set(candidate.link);
      watchlist.slowHosts.learnAdvisory(candidate.link);
    }
    if (acceptedLinks.get(candidate.link) && assessment.slowdown().isPresent()) {
      FlowSelection flows = assessment.attribution().orElseThrow().fault().flows();
      HostOffsets.Pair fall =
          new HostOffsets.Pair(
              flows.filterFlows(flow -> flow.hasTrait(LinkFlow.DATA_UP)).findOffsetFall(),
              flows.filterFlows(flow -> flow.hasTrait(LinkFlow.DATA_DOWN)).findOffsetFall());
      if (Math.max(fall.up(), fall.down()) >= MIN_OFFSET_FALL) {
        offsetFalls.put(candidate.link, fall);
        frozenLinks.set(candidate.link);
      }
    }
  }

  private void retainOrDismiss(WindowEvidence evidence) {
    Candidate candidate = evidence.candidate;
    if (lifecycle.keepsBaseline(candidate.link)
        || (candidate.isCause && observation.isExcluded(candidate.link))) {
      // The flows of an alarmed link are masked, so peer groups do not learn them anyway.
      candidate.isChanging = candidate.alarm == null;
      frozenLinks.set(candidate.link);
      return;
    }
    if (candidate.getScore() == 0 && candidate.frozenWindowCount > MAX_FROZEN_WINDOWS) {
      // The accepted change is learned, so a further one gets its own time.
      candidate.frozenWindowCount = 0;
    }
    BaselineChange change = new BaselineChange(candidate, observation);
    int age = observation.baselines().getAge(candidate.link);
    double minEvidence = age < BaselineChange.MATURE_AGE ? FREEZE_EVIDENCE : FREEZE_EVIDENCE / 2;
    double changeEvidence = change.computeChangeEvidence();
    boolean isSignificant =
        candidate.getScore() >= Hypotheses.computeThreshold(observation.getTopology());
    changedLinks.set(
        candidate.link,
        age >= MIN_FROZEN_AGE
            && isSignificant
            && CountCause.CHRONIC_SLOWNESS.isRuledOut(changeEvidence));
    boolean hasChanged =
        (age >= MIN_FROZEN_AGE && !change.isHostDrift() && changeEvidence >= minEvidence)
            || (change.isStartUpFault() && candidate.priority >= MIN_RETAINED_PRIORITY);

    boolean isFrozen =
        (hasChanged || (candidate.isCongested() && age >= MIN_FROZEN_AGE))
            && (isUnresolvedFault(evidence) || extendFreeze(candidate, isSignificant));
    candidate.isChanging = isFrozen && candidate.getScore() >= CAUSE_EVIDENCE;
    if (isFrozen) {
      frozenLinks.set(candidate.link);
    }
    if (candidate.hasSwitchEvidence
        || candidate.isAudited
        || candidate.outages.isRecent(observation.context().getEndMs())) {
      return;
    }
    if (candidate.getScore()
            < CandidateFilter.computeEntryScore(observation.getTopology()) - RETENTION_SLACK
        && candidate.priority < MIN_RETAINED_PRIORITY
        && !tiedLinks.get(candidate.link)
        && !candidate.isCongested()) {
      watchlist.candidates.remove(candidate.link);
    } else if (candidate.isCongested() && candidate.priority < 1) {
      watchlist.candidates.remove(candidate.link);
    }
  }
}
