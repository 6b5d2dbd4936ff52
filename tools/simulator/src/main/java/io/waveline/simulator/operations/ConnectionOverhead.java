package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.HostRule;

/**
 * Each new connection of a host lasts longer by a time that is independent of its size: its SYN
 * waits in the virtual switch, or its FIN waits for an idle timeout.
 *
 * @param includesClients false if the delay of the host's own connections precedes their first
 *     metered packet
 * @param sigma the log-normal sigma of the delay
 */
public record ConnectionOverhead(int hosts, boolean includesClients, double delayMs, double sigma)
    implements Operation {
  public ConnectionOverhead {
    requireRange("hosts", hosts, 1, 100_000);
    requireRange("delay_ms", delayMs, 0, 15_000);
    requireRange("sigma", sigma, 0, 3);
  }

  @Override
  public void applyTo(Site site) {
    for (int host : site.drawGroup(Effect.Scope.POD, hosts)) {
      site.addRule(
          host,
          new HostRule.ConnectionDelay(site.interval(), includesClients, 1000 * delayMs, sigma));
    }
  }
}
