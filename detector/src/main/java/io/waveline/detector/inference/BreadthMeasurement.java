package io.waveline.detector.inference;

import io.waveline.detector.attribution.causes.LinkFault;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.attribution.sample.Stalls;
import io.waveline.detector.localization.CableComparison;
import io.waveline.detector.policy.FaultEvidence.Breadth;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Splits the evidence for a link fault by direction and by service. */
final class BreadthMeasurement {
  private static final int MAX_SERVICE_COUNT = 8;

  private record Service(double evidence, double weight) {
    Service addService(Service other) {
      return new Service(evidence + other.evidence, weight + other.weight);
    }
  }

  private BreadthMeasurement() {}

  static Breadth measureBreadth(LinkFault fault, boolean isHostLink, CableComparison cables) {
    List<Service> services = listServices(fault);
    double totalWeight =
        services.stream().mapToDouble(Service::weight).reduce(Double.MIN_NORMAL, Double::sum);
    return new Breadth(
        (isHostLink && cables.isIsolated())
            ? cables.computeDirectionEvidence()
            : Math.min(
                computeDirectionEvidence(fault, isHostLink, 0),
                computeDirectionEvidence(fault, isHostLink, 1)),
        services.stream().map(Service::evidence).toList(),
        services.stream().map(service -> service.weight / totalWeight).toList());
  }

  /** The replies in a tunnel have an unknown path, so they may take the other direction. */
  private static double computeDirectionEvidence(
      LinkFault fault, boolean isHostLink, int direction) {
    FlowSelection flows =
        fault
            .flows()
            .filterFlows(
                flow ->
                    isHostLink
                        ? flow.hasTrait(LinkFlow.DATA_UP << direction)
                        : !flow.crossesDirection(1 - direction) && !flow.isTunneled());
    return flows.compareLikelihoods(fault.fit(), flows.createHealthyFit());
  }

  private static List<Service> listServices(LinkFault fault) {
    Map<Integer, Service> servicesByPort = new TreeMap<>();
    for (int index : fault.flows().indexes()) {
      LinkFlow flow = fault.flows().model().getFlows().get(index);
      servicesByPort.merge(
          flow.servicePort(),
          new Service(
              fault.fit().logRatios()[index],
              Stalls.isContinued(flow) ? 0 : flow.getSampleWeight()),
          Service::addService);
    }
    List<Service> services = new ArrayList<>(servicesByPort.values());
    services.sort(Comparator.comparingDouble(Service::evidence).reversed());
    while (services.size() > MAX_SERVICE_COUNT) {
      services.add(services.removeLast().addService(services.removeLast()));
    }
    return services;
  }
}
