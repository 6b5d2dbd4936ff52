package io.waveline.detector.inference;

import io.waveline.common.Windows;
import io.waveline.detector.attribution.Attribution;
import io.waveline.detector.attribution.causes.LinkFault;
import io.waveline.detector.attribution.causes.Outage;
import io.waveline.detector.attribution.causes.QueueLoss;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Parameter;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.attribution.sample.HostActivity;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.attribution.sample.Recurrence;
import io.waveline.detector.candidate.Candidate;
import io.waveline.detector.candidate.Episode;
import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.conclusion.Conclusion;
import io.waveline.detector.conclusion.LocatedConclusion;
import io.waveline.detector.conclusion.Measurement;
import io.waveline.detector.localization.CableComparison;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.measurement.PortLoad;
import io.waveline.detector.measurement.SwitchEvidence;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.policy.FaultEvidence;
import io.waveline.detector.policy.FaultEvidence.PortState;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.Symptom;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Describes a link whose fault has won for the alarm policy. */
record FaultEvidenceFactory(Watchlist watchlist, Observation observation) {
  FaultEvidence createEvidence(Assessment assessment, LocatedConclusion located) {
    Topology topology = observation.getTopology();
    Candidate candidate = assessment.candidate();
    Conclusion conclusion = located.conclusion();
    long endMs = observation.context().getEndMs();
    boolean isHostLink = topology.isHostLink(candidate.getLink());
    return new FaultEvidence(
        topology.getLinkId(candidate.getLink()),
        endMs,
        findSampledLoss(conclusion).isPresent()
            ? conclusion.onsetMs() - Windows.LENGTH_MS
            : endMs - candidate.getEpisode().getWindowCount() * Windows.LENGTH_MS,
        conclusion.onsetMs(),
        located.canAlarm(),
        isHostLink && !rulesOutHost(assessment),
        isHostLink && rulesOutHost(assessment),
        conclusion.measurement().map(Measurement::source).orElse(Source.FLOW_DURATIONS),
        conclusion.measurement().map(Measurement::lossRate).orElse(0.0),
        conclusion.symptom(),
        describeLoad(assessment, conclusion),
        assessment
            .attribution()
            .map(result -> describeFlows(candidate, conclusion.onsetMs(), result))
            .orElse(null));
  }

  /**
   * A healthy second link leaves only the causes that a link between switches has, and one receive
   * queue of the link's own port, which has at most half of its inbound flows.
   */
  private static boolean rulesOutHost(Assessment assessment) {
    CableComparison cables = assessment.candidate().getLocation().cables;
    return cables.isIsolatedUpward()
        || (cables.isIsolated()
            && assessment
                .attribution()
                .map(Attribution::fault)
                .filter(fault -> fault.blocksFlows() || fault.affectsMostFlows())
                .isPresent());
  }

  private FaultEvidence.Load describeLoad(Assessment assessment, Conclusion conclusion) {
    int link = assessment.candidate().getLink();
    PortLoad portLoad =
        PortLoad.create(link, conclusion.onsetMs(), watchlist.switches, observation);
    return new FaultEvidence.Load(
        observation.capacities().getSpeedGbps(link),
        AttributionInputs.isLoadKnown(assessment.candidate(), watchlist, observation)
            && observation.context().getEndMs() - watchlist.lastEmptyWindowEndMs
                > 2 * observation.getSliceLatencyMs(link) + Windows.LENGTH_MS,
        assessment.attribution().filter(Attribution::isWaitingForLoad).isPresent(),
        findFlowSamplingInterval(assessment),
        findPortState(assessment.candidate(), conclusion, portLoad),
        portLoad.listDiscardRates(),
        IntStream.of(2 * link, 2 * link + 1)
            .anyMatch(
                directedLink ->
                    observation.getUtilization(directedLink)
                        >= observation.capacities().getUsualUtilization(directedLink)
                            + SwitchEvidence.BUSY_RISE),
        IntStream.range(0, 2)
            .anyMatch(
                direction ->
                    assessment.candidate().getEpisode().getLoad(direction).hasArrivalSurge()),
        AttributionInputs.hasUnconfirmedPeakLoad(assessment.candidate(), watchlist, observation));
  }

  /**
   * Only flows whose data takes the impaired direction can fill it, so their exporters count. A
   * silent exporter misses every flow.
   */
  private int findFlowSamplingInterval(Assessment assessment) {
    Scope scope =
        assessment
            .attribution()
            .map(result -> result.fault().fit().impairment().scope())
            .orElse(Scope.BOTH_DIRECTIONS);
    Topology topology = observation.getTopology();
    boolean hasOnlyLocalSenders =
        scope == Scope.UP
            && topology.getTier(topology.getSourceDevice(2 * assessment.candidate().getLink()))
                <= 1;
    if (observation.silentRacks().hasSenders() && !hasOnlyLocalSenders) {
      return Integer.MAX_VALUE;
    }
    List<Member> members = assessment.evidence().members;
    List<Member> senders =
        members.stream()
            .filter(
                member ->
                    (scope == Scope.UP && member.channel == 0)
                        || (scope == Scope.DOWN && member.channel == 1))
            .toList();
    return (senders.isEmpty() ? members : senders)
        .stream()
            .map(member -> member.flow.record)
            .mapToInt(
                record ->
                    record.hasFlag(OutlierFlow.PACKET_SAMPLED) ? 1 : record.samplingInterval())
            .max()
            .orElse(Integer.MAX_VALUE);
  }

  private PortState findPortState(Candidate candidate, Conclusion conclusion, PortLoad portLoad) {
    Optional<Measurement> sampledLoss = findSampledLoss(conclusion);
    PortState state =
        portLoad.findState(
            sampledLoss.isPresent()
                ? observation.context().getEndMs()
                : candidate.getEpisode().getImpairedUntilMs(),
            direction ->
                sampledLoss
                    .map(loss -> loss.direction() == direction)
                    .orElseGet(() -> isSuspectedQueue(candidate, direction)));
    if (conclusion.symptom() == Symptom.FLAPPING) {
      if (isDownRepeatedly(candidate)) {
        return PortState.DOWN;
      }
      state = state == PortState.DOWN ? PortState.UNKNOWN : state;
    }
    return (state == PortState.UNKNOWN && watchlist.switches.ports.isPolled(candidate.getLink()))
        ? PortState.PENDING
        : state;
  }

  /**
   * The port of a host that pauses can go down once, in a power cycle of any length. A port that
   * was down before the sampled flows may have had another event.
   */
  private boolean isDownRepeatedly(Candidate candidate) {
    int link = candidate.getLink();
    if (!watchlist.switches.hasFlappingPort(link, candidate::isInRecurringGap, observation)) {
      return false;
    }
    List<LinkFlow> flows = Objects.requireNonNull(candidate.getSample()).listFlows();
    long fromMs =
        flows.stream().mapToLong(LinkFlow::startMs).min().orElse(0)
            - observation.getSliceLatencyMs(link);
    return Recurrence.areInSeparateGaps(
        flows, watchlist.switches.ports.listDownTimesMs(link).filter(timeMs -> timeMs >= fromMs));
  }

  /** On a host link, only the direction toward the host has a switch's queue. */
  private boolean isSuspectedQueue(Candidate candidate, int direction) {
    return observation.getTopology().isHostLink(candidate.getLink())
        ? direction == 1
        : Hypotheses.hasDirection(candidate.getPattern(), direction);
  }

  /** Such a loss needs no slow flows, and so does not depend on their episode. */
  private static Optional<Measurement> findSampledLoss(Conclusion conclusion) {
    return conclusion.measurement().filter(measurement -> measurement.source().isSampled());
  }

  private FaultEvidence.Controls describeControls(Candidate candidate, long onsetMs) {
    Episode episode = candidate.getEpisode();
    return new FaultEvidence.Controls(
        Math.max(measureLoadRise(candidate, 0, onsetMs), measureLoadRise(candidate, 1, onsetMs)),
        episode.hasShiftedTraffic());
  }

  /** Sampling shows the load of many further flows, as after a drain, with little error. */
  private double measureLoadRise(Candidate candidate, int direction, long onsetMs) {
    int directedLink = 2 * candidate.getLink() + direction;
    if (observation.baselines().getMeanArrivalCount(directedLink) < 1) {
      return 0;
    }
    double arrivalRatio = candidate.getEpisode().getLoad(direction).estimateArrivalRatio();
    return Objects.requireNonNull(candidate.getSample())
            .getLoad(direction)
            .estimateMeanUtilization(onsetMs, observation.context().getEndMs())
        - observation.capacities().getUsualUtilization(directedLink) * Math.max(1, arrivalRatio);
  }

  private FaultEvidence.Flows describeFlows(
      Candidate candidate, long onsetMs, Attribution attribution) {
    int link = candidate.getLink();
    LinkFault fault = attribution.fault();
    Impairment impairment = fault.fit().impairment();
    Map<String, Double> margins = new TreeMap<>();
    attribution
        .alternatives()
        .forEach(other -> margins.put(other.cause().getName(), other.comparison().evidence()));
    boolean isHostLink = observation.getTopology().isHostLink(link);
    double delayMs = impairment.getValue(Parameter.DELAY_MS);
    return new FaultEvidence.Flows(
        fault.flows().indexes().length,
        fault.flows().isPacketSampled(),
        fault.findResolutionMs() < 1,
        new FaultEvidence.Impairment(
            fault.fit().computeLogPosterior(),
            impairment.getValue(Parameter.SHARE),
            delayMs,
            impairment.getValue(Parameter.MS_PER_MEGABYTE),
            impairment.getValue(Parameter.TIMEOUT_RATE),
            fault.getSymptom() == Symptom.LOSS ? QueueLoss.computeHeavyLossEvidence(fault) : 0,
            isHostLink ? QueueLoss.computeBackoffEvidence(fault) : 0,
            fault.hasDistinctTimeouts(),
            Outage.isDistinct(fault)),
        BreadthMeasurement.measureBreadth(fault, isHostLink, candidate.getLocation().cables),
        RoundTripMeasurement.measureRoundTrips(
            fault,
            onsetMs,
            observation.peers(),
            direction -> observation.baselines().getMeanArrivalCount(2 * link + direction)),
        new FaultEvidence.Queues(
            watchlist.getQueueDepths().sumOtherWeights(link),
            watchlist
                .getQueueDepths()
                .sumSimilarWeights(link, delayMs, observation.capacities().getSpeedGbps(link))),
        !fault.blocksFlows()
            ? new FaultEvidence.HostFactor(
                fault.flows().model().findMedianHostFactor(), fault.computeFactorEvidence())
            : FaultEvidence.HostFactor.NONE,
        describeControls(candidate, onsetMs),
        (isHostLink && fault.blocksFlows())
            ? new HostActivity(fault.flows().model().getFlows()).computeEvidence()
            : 0,
        observation.getTopology().isRedundantLink(link)
            ? fault.findLatestStartMs()
            : Long.MAX_VALUE,
        StoppedSwitches.mayBeStoppedBelow(candidate, fault, observation),
        fault.flows().findLatestImpairmentMs(fault.fit()),
        Collections.unmodifiableMap(margins));
  }
}
