package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireFraction;
import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.Flow;
import io.waveline.simulator.traffic.HostRule;
import io.waveline.simulator.traffic.Interval;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Services stop listening for the event's duration and are slow while they warm up, on one host
 * after another.
 *
 * @param hosts the number of hosts, the first of which is the target and the others in its pod
 * @param demandShare the part of the clients that still connects while the ports are closed
 * @param reply {@code NONE} for a firewall rule or a full accept queue
 */
public record ServiceRestart(
    int services,
    int hosts,
    double staggerS,
    double demandShare,
    Flow.Reply reply,
    double warmUpS,
    double warmUpFactor)
    implements Operation {
  public ServiceRestart {
    requireRange("services", services, 1, 64);
    requireRange("hosts", hosts, 1, 100_000);
    requireRange("stagger_s", staggerS, 0, 1e5);
    requireFraction("demand_share", demandShare);
    requireRange("warm_up_s", warmUpS, 0, 1e5);
    requireRange("warm_up_factor", warmUpFactor, 1, 10_000);
  }

  @Override
  public void applyTo(Site site) {
    long serviceMask = site.drawServices(services);
    IntList members = site.drawGroup(Effect.Scope.POD, hosts);
    for (int index = 0; index < members.size(); index++) {
      int host = members.getInt(index);
      double upS = index * staggerS + site.getDurationS();
      Interval closed = site.getSpan(index * staggerS, upS);
      site.addRule(host, new HostRule.Demand(closed, serviceMask, demandShare, demandShare));
      site.addRule(host, new HostRule.ClosedPorts(closed, serviceMask, reply));
      site.addRule(
          host,
          new HostRule.Delay(
              site.getSpan(upS, upS + warmUpS), serviceMask, false, warmUpFactor, 0));
    }
  }
}
