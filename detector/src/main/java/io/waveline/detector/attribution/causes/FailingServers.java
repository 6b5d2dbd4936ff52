package io.waveline.detector.attribution.causes;

import static io.waveline.detector.attribution.model.Parameter.BLOCKING;

import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.attribution.sample.Stalls;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A few servers fail for reasons of their own, each for too few flows to explain them, and ECMP has
 * put many of those flows on one core link.
 */
public final class FailingServers implements Cause {
  private static final int MAX_SERVER_COUNT = 5;

  /** Servers with more of the link's flows have many of a fault's flows too. */
  private static final double MAX_FLOW_SHARE = 0.25;

  /**
   * Servers also fail by the rack, and their first stalled flows may all take one of its two or
   * more uplinks. Each then counts less than log 2.
   */
  private static final double STALLED_FLOW_EVIDENCE = 0.4;

  @Override
  public String getName() {
    return "a few failing servers";
  }

  @Override
  public double getWeeklyCount() {
    return 200;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    List<LinkFlow> flows = fault.flows().listFlows();
    if (input.isHostLink()
        || !fault.isEvident()
        || flows.stream().allMatch(LinkFlow::hasCoarseDuration)) {
      return Optional.empty();
    }
    long stalledCount = flows.stream().filter(Stalls::isStalled).count();
    double countEvidence = STALLED_FLOW_EVIDENCE * (double) stalledCount;
    return fault.fit().impairment().getValue(BLOCKING) > 0 && !isRuledOut(countEvidence)
        ? Optional.of(
            new Comparison(
                countEvidence,
                Category.UNSPECIFIC,
                "only %d flows have stalled".formatted(stalledCount)))
        : compareServers(flows, fault);
  }

  private static Optional<Comparison> compareServers(List<LinkFlow> flows, LinkFault fault) {
    Map<Integer, Server> servers = new TreeMap<>();
    for (int index = 0; index < flows.size(); index++) {
      LinkFlow flow = flows.get(index);
      double logRatio = fault.fit().logRatios()[fault.flows().indexes()[index]];
      servers.merge(
          flow.endpointGroup(),
          new Server(Math.max(0, logRatio), flow.getSampleWeight()),
          Server::add);
    }
    Server all = servers.values().stream().reduce(new Server(0, 0), Server::add);
    Server failing = new Server(0, 0);
    for (Server server :
        servers.values().stream()
            .sorted(
                Comparator.comparingDouble(
                    server -> server.flowCount / all.flowCount - server.evidence / all.evidence))
            .limit(MAX_SERVER_COUNT)
            .toList()) {
      if (failing.flowCount + server.flowCount <= MAX_FLOW_SHARE * all.flowCount) {
        failing = failing.add(server);
      }
    }
    if (failing.evidence < all.evidence / 2) {
      return Optional.empty();
    }
    return Optional.of(
        new Comparison(
            fault.fit().computeLogPosterior() - fault.fit().logPrior() - failing.evidence,
            Category.UNSPECIFIC,
            "up to %d servers have %s of the evidence and %s of the flows"
                .formatted(
                    MAX_SERVER_COUNT,
                    NumberFormatter.formatPercent(failing.evidence / all.evidence),
                    NumberFormatter.formatPercent(failing.flowCount / all.flowCount))));
  }

  /** {@code evidence} sums the flows that favor the fault. */
  private record Server(double evidence, double flowCount) {
    Server add(Server other) {
      return new Server(evidence + other.evidence, flowCount + other.flowCount);
    }
  }
}
