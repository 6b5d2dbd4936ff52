package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.BLOCKING;
import static io.waveline.detector.attribution.model.Parameter.RESUMED_SHARE;

import io.waveline.detector.attribution.model.Mechanism;
import io.waveline.detector.attribution.model.Scope;
import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.attribution.sample.Stalls;
import io.waveline.detector.scoring.FastLog;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/**
 * A firewall or a security group that excludes some ports, peers or subnets. The flows of one such
 * group then share their outcome, whereas a link blocks a flow by its hash or its time.
 */
public final class AddressFilter implements Cause {
  /** The share of a group's flows whose outcome differs from the group's. */
  private static final double EXCEPTION_SHARE = 0.03;

  /**
   * The log odds against a rule for some subnets or ports, and for some hosts. The second is high
   * enough for an alarm where no peer has two flows, since no partial blackhole could be named
   * there otherwise.
   */
  private static final double SUBNET_EVIDENCE = 4;

  private static final double PEER_EVIDENCE = 11;

  /** The log odds against a rule that also stops the connections that the host opens. */
  private static final double BOTH_ROLES_EVIDENCE = 7;

  /**
   * The possible shares of new connections among flows without TCP flags. Ports get no such
   * freedom, since their flows differ in whether a stall leaves a record.
   */
  private static final List<Double> NEW_SHARES = List.of(0.1, 0.3, 0.6, 1 - EXCEPTION_SHARE);

  /** A lower share of the stalled flows may be open connections that are slow for other reasons. */
  private static final double MIN_OPEN_SHARE = 0.25;

  private static final Mechanism INBOUND_RULE =
      Outage.createMechanism(Scope.HOST_AS_SERVER).withRange(RESUMED_SHARE, 0, 0.5);

  @Override
  public String getName() {
    return "a filter on some addresses or ports";
  }

  @Override
  public double getWeeklyCount() {
    return 4000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    if (!input.isHostLink() || fault.fit().impairment().getValue(BLOCKING) == 0) {
      return Optional.empty();
    }
    List<LinkFlow> flows = listExposedFlows(fault);
    double evidence =
        compareGroups(
            flows.stream().filter(flow -> flow.hasTrait(LinkFlow.SERVED_BY_HOST)).toList());
    if (!isRuledOut(evidence)) {
      evidence +=
          Math.max(0, fault.compareWith(fault.flows().refineFit(INBOUND_RULE, fault.fit())));
    }
    evidence =
        Math.min(
            evidence,
            BOTH_ROLES_EVIDENCE
                + compareGroups(
                    flows.stream().filter(flow -> flow.hasTrait(LinkFlow.NEW_CONNECTION)).toList())
                + fault.outage().recurrence().stallEvidence());
    return Optional.of(
        new Comparison(
            evidence,
            Category.HOST,
            isRuledOut(evidence)
                ? "the blocked flows follow neither addresses nor ports"
                : "some ports, peers or racks get no answer, and the others do"));
  }

  /** Returns the evidence that single ports of peers answer some attempts and not others. */
  static double computeEndpointEvidence(LinkFault fault) {
    List<LinkFlow> flows = listExposedFlows(fault);
    ToIntFunction<LinkFlow> endpoint = flow -> flow.peer() << Short.SIZE | flow.servicePort();
    long mixedCount =
        groupFlows(flows, endpoint).stream()
            .filter(
                outcomes ->
                    outcomes.hasStalls() && outcomes.otherCounts[0] + outcomes.otherCounts[1] > 0)
            .count();
    return Math.min((double) mixedCount, computeMixingEvidence(flows, endpoint, NEW_SHARES));
  }

  private static Collection<Outcomes> groupFlows(
      List<LinkFlow> flows, ToIntFunction<LinkFlow> group) {
    Map<Integer, Outcomes> groups = new TreeMap<>();
    flows.forEach(
        flow -> groups.computeIfAbsent(group.applyAsInt(flow), _ -> new Outcomes()).addFlow(flow));
    return groups.values();
  }

  private static double compareGroups(List<LinkFlow> flows) {
    List<Double> newShares =
        stallsOpenConnections(flows) ? List.of(1 - EXCEPTION_SHARE) : NEW_SHARES;
    return Math.min(
        SUBNET_EVIDENCE
            + Math.min(
                computeMixingEvidence(flows, LinkFlow::endpointGroup, newShares),
                computeMixingEvidence(flows, LinkFlow::servicePort, List.of(1 - EXCEPTION_SHARE))),
        PEER_EVIDENCE + computeMixingEvidence(flows, LinkFlow::peer, newShares));
  }

  /** A filter that stalls open connections is not stateful, and spares no flows of its groups. */
  private static boolean stallsOpenConnections(List<LinkFlow> flows) {
    long openCount =
        flows.stream()
            .filter(
                flow ->
                    flow.isTunneled()
                        && Stalls.isStalledAfterHandshake(flow)
                        && !flow.hasTrait(LinkFlow.SLICE))
            .count();
    return (double) openCount
        > 2 + MIN_OPEN_SHARE * (double) flows.stream().filter(Stalls::isStalled).count();
  }

  /** Returns the flows that may be connection attempts, from the time of the stalls. */
  private static List<LinkFlow> listExposedFlows(LinkFault fault) {
    long onsetMs = fault.findOnsetMs().orElse(0);
    List<LinkFlow> flows = fault.flows().listFlows();
    long endMs =
        flows.stream().filter(Stalls::isStalled).mapToLong(LinkFlow::startMs).max().orElse(0);
    return flows.stream()
        .filter(flow -> flow.startMs() >= onsetMs && flow.startMs() <= endMs)
        .filter(flow -> flow.mayContainHandshake() && !Stalls.isContinued(flow))
        .toList();
  }

  /**
   * Returns the log-likelihood ratio of independent outcomes over outcomes by group. A record
   * without TCP flags may be of an open connection, which a stateful filter spares.
   */
  private static double computeMixingEvidence(
      List<LinkFlow> flows, ToIntFunction<LinkFlow> group, List<Double> newShares) {
    Collection<Outcomes> groups = groupFlows(flows, group);
    Outcomes all = new Outcomes();
    flows.forEach(all::addFlow);
    double blockedShare =
        (0.5 + groups.stream().filter(Outcomes::hasStalls).count()) / (1 + groups.size());
    double grouped =
        newShares.stream()
            .mapToDouble(
                newShare ->
                    groups.stream()
                        .mapToDouble(outcomes -> outcomes.computeMixture(blockedShare, newShare))
                        .reduce(0, Double::sum))
            .max()
            .orElseThrow();
    return all.computeLogLikelihood(all.getStalledShare(0), all.getStalledShare(1)) - grouped;
  }

  /** Counts of flows: at index 0 of connection attempts, and at 1 of flows without TCP flags. */
  private static final class Outcomes {
    private final double[] stalledCounts = new double[2];
    private final double[] otherCounts = new double[2];

    void addFlow(LinkFlow flow) {
      int index = flow.hasTrait(LinkFlow.NEW_CONNECTION) ? 0 : 1;
      (Stalls.isStalled(flow) ? stalledCounts : otherCounts)[index]++;
    }

    boolean hasStalls() {
      return stalledCounts[0] + stalledCounts[1] > 0;
    }

    double getStalledShare(int index) {
      return (0.5 + stalledCounts[index]) / (1 + stalledCounts[index] + otherCounts[index]);
    }

    double computeLogLikelihood(double... stalledShares) {
      double sum = 0;
      for (int index = 0; index < stalledShares.length; index++) {
        sum +=
            stalledCounts[index] * FastLog.log(stalledShares[index])
                + otherCounts[index] * FastLog.log(1 - stalledShares[index]);
      }
      return sum;
    }

    double computeMixture(double blockedShare, double newShare) {
      double blocked =
          FastLog.log(blockedShare)
              + computeLogLikelihood(Math.max(1 - EXCEPTION_SHARE, getStalledShare(0)), newShare);
      double background = EXCEPTION_SHARE * blockedShare;
      double admitted =
          FastLog.log(1 - blockedShare) + computeLogLikelihood(background, background);
      return Math.max(blocked, admitted)
          + FastLog.log(1 + StrictMath.exp(-Math.abs(blocked - admitted)));
    }
  }
}
