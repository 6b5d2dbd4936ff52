package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireFraction;
import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.Flow;
import io.waveline.simulator.traffic.Workload;

/**
 * A host starts an application on new ports, with its own sizes and pace. The host's other flows go
 * on.
 *
 * @param flowFactor the new flows for each flow of an average host
 * @param maxLoadShare the most that they take of the link's spare capacity
 */
public record NewWorkload(
    boolean server,
    int ports,
    int peers,
    double outboundFraction,
    double flowFactor,
    double maxLoadShare,
    double medianBytes,
    double sigma,
    double pacedMbps,
    double thinkTimeMs)
    implements Operation {
  public NewWorkload {
    requireRange("ports", ports, 1, 1000);
    requireRange("peers", peers, 1, 100_000);
    requireFraction("outbound_fraction", outboundFraction);
    requireRange("flow_factor", flowFactor, 0.001, 1000);
    requireRange("max_load_share", maxLoadShare, 0.001, 1);
    requireRange("median_bytes", medianBytes, 40, 1e9);
    requireRange("sigma", sigma, 0, 3);
    requireRange("paced_mbps", pacedMbps, 0.001, 1e6);
    requireRange("think_time_ms", thinkTimeMs, 0, 60_000);
  }

  @Override
  public void applyTo(Site site) {
    int host = site.getHost();
    Workload.Transfers transfers =
        new Workload.Transfers(
            medianBytes, sigma, pacedMbps / 8, 1000 * thinkTimeMs, Flow.Reply.ACCEPT);
    double spareRate = site.getSpareHostRate(host);
    double flowRate =
        Math.min(
            flowFactor * site.traffic().getMeanHostFlowRate(),
            maxLoadShare * spareRate / transfers.getMeanBytes());
    site.addWorkload(
        new Workload(
            site.interval(),
            host,
            site.drawPeers(Effect.Scope.REGION, peers),
            server,
            outboundFraction,
            site.drawNewPort(),
            ports,
            flowRate,
            transfers));
  }
}
