package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.Interval;
import io.waveline.simulator.traffic.PortEffect;

/**
 * The control-plane policer of a rack switch drops ARP or ND replies. When the entry of one of
 * {@code hosts} hosts expires, the switch drops the packets towards it before they reach the port,
 * for {@code outageS}. The entry then stays valid for {@code reachableS}.
 */
public record NeighborResolutionFailure(int hosts, double outageS, double reachableS)
    implements Operation {
  /** The part of its load that a host sends without ACKs: UDP and retransmissions. */
  private static final double UNACKNOWLEDGED_LOAD_SHARE = 0.05;

  public NeighborResolutionFailure {
    requireRange("hosts", hosts, 1, 100_000);
    requireRange("outage_s", outageS, 0.01, 1e5);
    requireRange("reachable_s", reachableS, 0.01, 1e5);
  }

  @Override
  public void applyTo(Site site) {
    double periodS = outageS + reachableS;
    for (int host : site.drawGroup(Effect.Scope.RACK, hosts)) {
      double phaseS = host == site.getHost() ? 0 : periodS * site.random().nextDouble();
      if (phaseS < site.getDurationS()) {
        Interval outages =
            site.getSpan(phaseS, site.getDurationS()).withDutyCycle(periodS, outageS / periodS);
        site.dropBeforePort(2 * host + 1, outages);
        site.addPortEffect(
            2 * host, outages, PortEffect.Type.LOAD_FACTOR, UNACKNOWLEDGED_LOAD_SHARE);
      }
    }
  }
}
