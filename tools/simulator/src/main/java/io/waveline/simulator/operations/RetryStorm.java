package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.HostRule;
import io.waveline.simulator.traffic.ServiceMasks;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/**
 * Requests queue at {@code hosts} servers of the first service in one pod. Their proxies reset the
 * connections that exceed {@code timeoutMs}, and the clients' retries sustain the overload.
 *
 * @param waitMs the mean of a request's exponential time in the queue
 * @param flowFactor each server's retries for each flow of an average host; they take at most half
 *     of its link's spare capacity
 */
public record RetryStorm(int hosts, double waitMs, double timeoutMs, double flowFactor)
    implements Operation {
  public RetryStorm {
    requireRange("hosts", hosts, 1, 100_000);
    requireRange("wait_ms", waitMs, 0, 1e5);
    requireRange("timeout_ms", timeoutMs, 1, 1e5);
    requireRange("flow_factor", flowFactor, 0.001, 1000);
  }

  @Override
  public void applyTo(Site site) {
    IntList servers = site.drawGroup(Effect.Scope.POD, site.network().hostCount);
    servers.removeIf(
        host ->
            Arrays.stream(site.traffic().findServices(host)).noneMatch(service -> service == 0));
    long serviceMask = ServiceMasks.createMask(0);
    for (int host : servers.subList(0, Math.min(hosts, servers.size()))) {
      site.addRule(host, new HostRule.Delay(site.interval(), serviceMask, false, 1, 1000 * waitMs));
      site.addRule(
          host,
          new HostRule.RequestTimeout(site.interval(), serviceMask, Math.round(1000 * timeoutMs)));
      IntList clients = site.getHosts(Effect.Scope.REGION);
      clients.rem(host);
      site.addFirstServiceFlows(host, clients, flowFactor);
    }
  }
}
