package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.HostRule;

/**
 * The guests of some hosts have a larger MTU than their virtual switch, which drops full segments
 * without an ICMP message. Handshakes and small transfers work.
 *
 * @param stallS the time until a connection's MTU probing lowers its segment size
 */
public record MtuMisconfiguration(int hosts, double maxPayloadBytes, double stallS)
    implements Operation {
  public MtuMisconfiguration {
    requireRange("hosts", hosts, 1, 100_000);
    requireRange("max_payload_bytes", maxPayloadBytes, 500, 1e6);
    requireRange("stall_s", stallS, 0, 30);
  }

  @Override
  public void applyTo(Site site) {
    for (int host : site.drawGroup(Effect.Scope.POD, hosts)) {
      site.addRule(host, new HostRule.SegmentLimit(site.interval(), maxPayloadBytes, 1e6 * stallS));
    }
  }
}
