package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.BLOCKING;
import static io.waveline.detector.attribution.model.Parameter.RESUMED_SHARE;
import static io.waveline.detector.attribution.model.Parameter.SHARE;
import static io.waveline.detector.attribution.model.Parameter.SWITCHES_PER_SECOND;
import static io.waveline.detector.attribution.model.Parameter.WAIT_MS;

import io.waveline.detector.attribution.model.Fit;
import io.waveline.detector.attribution.model.FlowSelection;
import io.waveline.detector.attribution.model.Impairment;
import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.attribution.sample.Stalls;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Connection attempts fail for a reason at the hosts: a scan, a firewall, a full accept queue or
 * connection table, or listeners that have exited.
 */
public final class ConnectionFilter implements Cause {
  /**
   * The log odds against a filter that rejects all retransmissions of some attempts and accepts
   * other attempts at once, as a hash does. {@link AddressFilter} and {@link SlowServices} cover
   * the filters that select by address or port.
   */
  private static final double HASH_EVIDENCE = 18;

  /**
   * The grids are coarse, so the shares of accepted and of dropped attempts err by these factors.
   */
  private static final double RESUMED_TOLERANCE = 0.55;

  private static final double SHARE_TOLERANCE = 1.2;

  /** More of the stalled attempts than this share are not answered late by coincidence. */
  private static final double MIN_RESUMED_SHARE = 0.15;

  /** The log odds against all of a host's processes exiting without a reset. */
  private static final double EXIT_EVIDENCE = 4;

  /** The log odds against a firewall that has lost the state of the open connections. */
  private static final double LOST_STATE_EVIDENCE = 13;

  /** The log odds against all ports dropping in the same bursts. An accept queue has one port. */
  private static final double BURST_EVIDENCE = 4;

  static final Mechanism LISTENERS = createMechanism(Scope.HOST_AS_SERVER);

  /** The filters without a prior against resembling a hash. */
  private static final Mechanism ANY_LISTENERS =
      Outage.createMechanism(Scope.HOST_AS_SERVER)
          .withRange(BLOCKING, 1, 1)
          .withRange(SWITCHES_PER_SECOND, 0, 0.01);

  private static final Mechanism INBOUND =
      Outage.createMechanism(Scope.HOST_AS_SERVER)
          .withRange(BLOCKING, 2, 2)
          .withRange(SWITCHES_PER_SECOND, 0, 0.01);

  private static final List<Mechanism> MECHANISMS =
      List.of(
          LISTENERS.withPrior(impairment -> impairment.isIntermittent() ? -BURST_EVIDENCE : 0),
          createSteadyMechanism(Scope.BOTH_DIRECTIONS).withRange(RESUMED_SHARE, 0.9, 1),
          INBOUND
              .withRange(SHARE, 1, 1)
              .withRange(RESUMED_SHARE, 0, 0.5)
              .withPrior(_ -> -EXIT_EVIDENCE));

  @Override
  public String getName() {
    return "a scan, a firewall or a full connection table";
  }

  @Override
  public double getWeeklyCount() {
    return 10_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    if (!input.isHostLink() || fault.flows().listFlows().stream().noneMatch(Stalls::isStalled)) {
      return Optional.empty();
    }
    Fit fit = fitFlows(input, fault);
    double evidence = fault.compareWith(fit);
    return Optional.of(
        new Comparison(
            evidence,
            Category.HOST,
            isRuledOut(evidence)
                ? "they would spare open connections, and treat a retransmitted attempt like a new one"
                : fit.impairment().scope() == Scope.HOST_AS_CLIENT
                    ? "only connections that the host opens get no answer, as in a scan"
                    : "only new connections get no answer, or a late one"));
  }

  private static Fit fitFlows(AttributionInput input, LinkFault fault) {
    FlowSelection flows = fault.flows();
    Fit similar = fault.outage().fit();
    // A scan adds flows, and its probes may fail at ports that the host also uses.
    double scanEvidence =
        input.load().directions().stream().anyMatch(AttributionInput.Direction::hasArrivalSurge)
            ? 0
            : Math.clamp(AddressFilter.computeEndpointEvidence(fault), 0, HASH_EVIDENCE);
    Fit scan =
        flows
            .refineFit(createSteadyMechanism(Scope.HOST_AS_CLIENT), similar)
            .addLogPrior(-scanEvidence);
    Fit lostState =
        flows
            .scaleExposures(flow -> flow.hasTrait(LinkFlow.NEW_CONNECTION) ? 0 : 1)
            .refineFit(INBOUND.withRange(RESUMED_SHARE, 0.9, 1), similar)
            .addLogPrior(-LOST_STATE_EVIDENCE);
    return Fit.selectBest(
        Stream.concat(
            Stream.concat(
                    MECHANISMS.stream(),
                    Stream.of(ANY_LISTENERS).filter(_ -> hasResumedAttempts(flows)))
                .map(mechanism -> flows.refineFit(mechanism, similar)),
            Stream.of(scan, lostState)));
  }

  /** A hash blocks all retransmissions of an attempt, so the host answers none of them late. */
  private static boolean hasResumedAttempts(FlowSelection flows) {
    List<LinkFlow> attempts =
        flows.listFlows().stream()
            .filter(flow -> Stalls.isStalled(flow) && flow.mayContainHandshake())
            .toList();
    long resumedCount =
        attempts.stream()
            .filter(
                flow ->
                    flow.hasTrait(LinkFlow.ANSWERED_LATE) && !Stalls.isStalledAfterHandshake(flow))
            .count();
    return (double) resumedCount > 1 + MIN_RESUMED_SHARE * attempts.size();
  }

  /**
   * Returns the fit of a filter behind a tunnel, if {@code flows} have stalls in one. The tunnel
   * hides the ports and addresses by which the filter selects.
   */
  static Optional<Fit> fitTunneledFlows(FlowSelection flows) {
    return flows.listFlows().stream().anyMatch(flow -> flow.isTunneled() && Stalls.isStalled(flow))
        ? Optional.of(
            flows
                .scaleExposures(flow -> Stalls.isStalledAfterHandshake(flow) ? 0 : 1)
                .fitMechanism(ANY_LISTENERS))
        : Optional.empty();
  }

  private static Mechanism createSteadyMechanism(Scope scope) {
    return createMechanism(scope).withRange(SWITCHES_PER_SECOND, 0, 0.01);
  }

  private static Mechanism createMechanism(Scope scope) {
    return Outage.createMechanism(scope)
        .withRange(BLOCKING, 1, 1)
        .withPrior(ConnectionFilter::computeLogWeight);
  }

  /**
   * A filter that drops at random accepts a retransmission as often as a first attempt, and one
   * that drops in bursts accepts it after the burst. A client can try any share of dead addresses.
   */
  private static double computeLogWeight(Impairment impairment) {
    double waitSeconds = impairment.getValue(WAIT_MS) / 1000;
    double firstRetryShare = impairment.getValue(RESUMED_SHARE) / (1 + waitSeconds);
    boolean isHash =
        firstRetryShare < RESUMED_TOLERANCE * (1 - SHARE_TOLERANCE * impairment.getValue(SHARE))
            || (impairment.isIntermittent() && impairment.getValue(RESUMED_SHARE) < 0.5);
    return isHash && impairment.scope() != Scope.HOST_AS_CLIENT ? -HASH_EVIDENCE : 0;
  }
}
