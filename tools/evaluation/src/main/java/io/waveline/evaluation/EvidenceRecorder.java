package io.waveline.evaluation;

import io.waveline.detector.attribution.causes.Cause;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.detector.policy.Decision;
import io.waveline.detector.policy.FaultEvidence;
import io.waveline.detector.policy.PolicyState;
import io.waveline.simulator.PlacedEvent;
import io.waveline.simulator.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An alarm policy that raises no alarm and confirms no advisory, and keeps the evidence of every
 * win. An alarm would change the link's sample, and with it the evidence that a stricter policy
 * needs.
 */
final class EvidenceRecorder implements AlarmPolicy {
  private final AlarmPolicy policy;
  private final Simulation simulation;
  private final GroundTruth truth;
  private final EventAttribution attribution;
  private final Map<String, List<FaultEvidence>> evidenceByLink = new TreeMap<>();

  EvidenceRecorder(
      AlarmPolicy policy, Simulation simulation, GroundTruth truth, EventAttribution attribution) {
    this.policy = policy;
    this.simulation = simulation;
    this.truth = truth;
    this.attribution = attribution;
  }

  @Override
  public boolean isRival(Cause cause) {
    return policy.isRival(cause);
  }

  @Override
  public synchronized Decision decide(FaultEvidence evidence, PolicyState state) {
    evidenceByLink.computeIfAbsent(evidence.linkId(), _ -> new ArrayList<>()).add(evidence);
    return policy.decide(evidence, state).withLevel(Decision.Level.SUSPECTED);
  }

  /** Returns the evidence of the run that {@code result} describes, by link and then by time. */
  synchronized List<EvidenceLine> createLines(RunResult result) {
    return evidenceByLink.values().stream()
        .flatMap(List::stream)
        .map(evidence -> createLine(evidence, result))
        .toList();
  }

  private EvidenceLine createLine(FaultEvidence evidence, RunResult result) {
    int link = simulation.getNetwork().findLink(evidence.linkId());
    PlacedEvent fault = truth.findRecentFault(link, evidence.windowEndMs()).orElse(null);
    List<PlacedEvent> causes = attribution.findCauses(List.of(link), evidence.windowEndMs());
    Integer faultIndex = null;
    EvidenceLine.Label label = null;
    if (fault != null) {
      faultIndex = simulation.getFaults().indexOf(fault);
      label = createLabel(fault, result.faults().get(faultIndex));
    } else if (!causes.isEmpty()) {
      label = createLabel(causes.getFirst(), null);
    }
    return new EvidenceLine(
        result.getId(),
        evidence.linkId(),
        simulation.getNetwork().getTier(link).getLabel(),
        truth.getRunSeconds(evidence.windowEndMs()),
        faultIndex,
        causes.stream().map(attribution::describeEvent).toList(),
        label,
        evidence);
  }

  private EvidenceLine.Label createLabel(PlacedEvent event, RunResult.@Nullable Fault fault) {
    return new EvidenceLine.Label(
        event.event().type(),
        event.getLinkId(),
        truth.getRunSeconds(event.getStartMs()),
        truth.getRunSeconds(event.getEndMs()),
        GroundTruth.getParameters(event),
        fault == null ? null : fault.faultClass(),
        fault == null ? null : fault.hurtFlows());
  }
}
