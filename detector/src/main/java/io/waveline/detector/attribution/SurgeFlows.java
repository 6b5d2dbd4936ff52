package io.waveline.detector.attribution;

import io.waveline.detector.attribution.causes.AttributionInput;
import io.waveline.detector.attribution.causes.LinkFault;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.window.verdict.Symptom;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The flows of an incast can be most of those of a core link, and have the delay and the ceiling of
 * the queue that they fill elsewhere. They have its loss too, and then so do those of parallel
 * links.
 */
final class SurgeFlows {
  private SurgeFlows() {}

  /** Returns the flows beside the main port, if a surge on that port may account for the fault. */
  static Optional<FlowSelection> selectOtherFlows(AttributionInput input, LinkFault fault) {
    Symptom symptom = fault.getSymptom();
    boolean mayBeQueue =
        symptom == Symptom.LATENCY
            || symptom == Symptom.REDUCED_RATE
            || (symptom == Symptom.LOSS && input.hasSlowParallelLinks());
    if (!mayBeQueue
        || input.load().directions().stream()
            .noneMatch(AttributionInput.Direction::hasArrivalSurge)) {
      return Optional.empty();
    }
    Map<Integer, Float> countsByPort = new TreeMap<>();
    fault
        .flows()
        .listFlows()
        .forEach(
            flow -> countsByPort.merge(flow.servicePort(), flow.getSampleWeight(), Float::sum));
    return countsByPort.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(main -> fault.flows().filterFlows(flow -> flow.servicePort() != main.getKey()))
        .filter(others -> others.indexes().length > 0);
  }
}
