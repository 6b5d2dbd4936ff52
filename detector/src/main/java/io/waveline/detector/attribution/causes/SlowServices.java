package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.CONSTANT_WAIT;
import static io.waveline.detector.attribution.model.Parameter.FACTOR;
import static io.waveline.detector.attribution.model.Parameter.MS_PER_MEGABYTE;
import static io.waveline.detector.attribution.model.Parameter.SHARE;
import static io.waveline.detector.attribution.model.Parameter.WAIT_MS;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.window.verdict.Symptom;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Services of a host that are slow, limited or down, each for a reason of its own. A service is a
 * port together with the host's role. Each impaired one lowers the prior, so many services that are
 * affected alike favor the link, and one that stays fast opposes it.
 */
public final class SlowServices implements Cause {
  /** The log odds against one more service being impaired alike, and in a way of its own. */
  private static final double SHARED_IMPAIRMENT_EVIDENCE = 2;

  private static final double OWN_IMPAIRMENT_EVIDENCE = 6;

  /**
   * An impairment of its own also fits how a service's protocol responds to a fault, so it counts
   * less.
   */
  private static final double OWN_IMPAIRMENT_POWER = 0.75;

  /** The log odds against services losing or delaying packets, as behind a tenant's policer. */
  private static final double PATH_IMPAIRMENT_EVIDENCE = 24;

  /**
   * The log odds against a constant wait between sampled data packets, rather than before the
   * first.
   */
  private static final double SAMPLED_CONSTANT_WAIT_EVIDENCE = 16;

  private static final Mechanism ALL_FLOWS = Mechanism.create(Scope.BOTH_DIRECTIONS);

  private static final List<Mechanism> MECHANISMS =
      Stream.of(
              PathImpairments.ANY_DIRECTION.withRequired(FACTOR).withRange(SHARE, 0.1, 1),
              ALL_FLOWS.withRequired(WAIT_MS).withOptional(SHARE),
              ALL_FLOWS.withRequired(WAIT_MS).withRequired(CONSTANT_WAIT),
              PathImpairments.ANY_DIRECTION.withRequired(MS_PER_MEGABYTE).withRange(SHARE, 0.1, 1),
              ConnectionFilter.LISTENERS)
          .map(LinkFault::addModelError)
          .toList();

  @Override
  public String getName() {
    return "slow services";
  }

  @Override
  public double getWeeklyCount() {
    return 100_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    if (!input.isHostLink()) {
      return Optional.empty();
    }
    FlowSelection flows = fault.flows();
    List<Service> services =
        flows
            .getParallelism()
            .mapElements(
                flows.listFlows().stream().map(LinkFlow::getService).distinct().sorted().toList(),
                service -> {
                  FlowSelection own = flows.filterFlows(flow -> flow.getService() == service);
                  return new Service(service >> 1, own, fitService(own));
                })
            .stream()
            .sorted(Comparator.comparingDouble(service -> -service.fit.computeLogPosterior()))
            .toList();
    if (services.isEmpty()) {
      return Optional.empty();
    }
    Service slowest = services.getFirst();
    // Traffic that is new to the host can have any pace, and can fill queues elsewhere.
    boolean isNewTraffic =
        fault.getSymptom() != Symptom.LOSS
            && input.load().directions().stream()
                .anyMatch(AttributionInput.Direction::hasArrivalSurge);
    Fit pathFit =
        slowest
            .flows
            .refineFit(PathImpairments.QUEUE, fault.pathFit())
            .addLogPrior(isNewTraffic || fault.sparesFlows() ? 0 : -PATH_IMPAIRMENT_EVIDENCE);
    double evidence =
        Math.min(
            fault.compareWith(combineServices(flows, services, slowest.fit)),
            fault.compareWith(combineServices(flows, services, pathFit)));
    return Optional.of(
        new Comparison(
            evidence,
            Category.SERVICE,
            "%d of the host's %d service ports are slow, %s"
                .formatted(
                    countPorts(
                        services.stream().filter(service -> service.fit.computeLogPosterior() > 0)),
                    countPorts(services.stream()),
                    isRuledOut(evidence)
                        ? "in the way that one fault predicts"
                        : "above all port " + slowest.port),
            slowest.port));
  }

  private static Fit fitService(FlowSelection flows) {
    double waitLogWeight = flows.isPacketSampled() ? -SAMPLED_CONSTANT_WAIT_EVIDENCE : 0;
    return Fit.selectBest(
        Stream.concat(
            ConnectionFilter.fitTunneledFlows(flows).stream(),
            SlowHost.limitWaits(MECHANISMS, flows).stream()
                .map(flows::fitMechanism)
                .map(
                    fit ->
                        fit.addLogPrior(
                            waitLogWeight * fit.impairment().getValue(CONSTANT_WAIT)))));
  }

  /**
   * Gives each service the best of no impairment, the impairment of {@code shared}, and an
   * impairment of its own.
   */
  private static Fit combineServices(FlowSelection flows, List<Service> services, Fit shared) {
    Fit healthy = flows.createHealthyFit();
    Fit combined = healthy.addLogPrior(shared.logPrior());
    for (Service service : services) {
      Fit alike =
          service
              .flows
              .applyImpairment(shared)
              .addLogPrior(-shared.logPrior() - SHARED_IMPAIRMENT_EVIDENCE);
      combined =
          combined.addDisjointFit(
              Fit.selectBest(
                  Stream.of(
                      healthy,
                      alike,
                      service
                          .fit
                          .scaleLikelihood(OWN_IMPAIRMENT_POWER)
                          .addLogPrior(-OWN_IMPAIRMENT_EVIDENCE))));
    }
    return combined;
  }

  private static long countPorts(Stream<Service> services) {
    return services.map(Service::port).distinct().count();
  }

  private record Service(int port, FlowSelection flows, Fit fit) {}
}
