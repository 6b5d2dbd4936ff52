package io.waveline.analysis.detection.inference;

import io.waveline.analysis.detection.attribution.Attribution;
import io.waveline.analysis.detection.attribution.causes.LinkFault;
import io.waveline.analysis.detection.attribution.model.Harm;
import io.waveline.analysis.detection.attribution.model.Parameter;
import io.waveline.analysis.detection.attribution.model.Scope;
import io.waveline.analysis.detection.lifecycle.Conclusion;
import io.waveline.analysis.detection.lifecycle.LocatedConclusion;
import io.waveline.analysis.detection.lifecycle.Measurement;
import io.waveline.analysis.detection.observation.Observation;
import io.waveline.analysis.detection.policy.FaultEvidence;
import io.waveline.analysis.detection.policy.FaultEvidence.Source;
import io.waveline.analysis.detection.rounds.OutlierFlow;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** Describes a link whose fault has won for the alarm policy. */
record FaultEvidenceFactory(Watchlist watchlist, Observation observation) {
  FaultEvidence createEvidence(Assessment assessment, LocatedConclusion located) {
    Topology topology = observation.getTopology();
    Candidate candidate = assessment.getCandidate();
    Conclusion conclusion = located.conclusion();
    long endMs = observation.context().getEndMs();
    return new FaultEvidence(
        topology.getLinkId(candidate.link),
        endMs,
        endMs - candidate.episode.windowCount * Windows.LENGTH_MS,
        conclusion.onsetMs(),
        located.canAlarm(),
        topology.isHostLink(candidate.link),
        conclusion.measurement().map(Measurement::source).orElse(Source.FLOW_DURATIONS),
        conclusion.symptom(),
        describeLoad(assessment, conclusion.onsetMs()),
        assessment.attribution().map(FaultEvidenceFactory::describeFlows).orElse(null));
  }

  private FaultEvidence.Load describeLoad(Assessment assessment, long onsetMs) {
    int link = assessment.getCandidate().link;
    return new FaultEvidence.Load(
        observation.capacities().getSpeedGbps(link),
        Suspects.isLoadKnown(assessment.getCandidate(), observation),
        assessment.evidence().members.stream()
            .map(member -> member.flow.record)
            .mapToInt(
                record ->
                    record.hasFlag(OutlierFlow.PACKET_SAMPLED) ? 1 : record.samplingInterval())
            .max()
            .orElse(Integer.MAX_VALUE),
        new PortLoad(
                watchlist.switches.describePorts(link, observation.getTopology()),
                observation.capacities(),
                onsetMs)
            .findState());
  }

  private static FaultEvidence.Flows describeFlows(Attribution attribution) {
    LinkFault fault = attribution.fault();
    Harm harm = fault.fit().harm();
    Map<String, Double> margins = new TreeMap<>();
    attribution
        .alternatives()
        .forEach(other -> margins.put(other.cause().getName(), other.comparison().evidence()));
    return new FaultEvidence.Flows(
        fault.flows().indexes().length,
        fault.flows().isPacketSampled(),
        harm.scope() == Scope.BOTH_DIRECTIONS,
        harm.getValue(Parameter.SHARE),
        harm.getValue(Parameter.DELAY_MS),
        harm.getCeilingMsPerMegabyte(),
        harm.getValue(Parameter.TIMEOUT_RATE),
        Collections.unmodifiableMap(margins));
  }
}
