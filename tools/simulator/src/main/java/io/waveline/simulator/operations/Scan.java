package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireFraction;
import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.Flow;
import io.waveline.simulator.traffic.Workload;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * A host tries to connect to many ports or many hosts. A closed port answers with RST.
 *
 * @param filteredFraction the part of the attempts that a firewall drops, whose SYN is
 *     retransmitted
 */
public record Scan(
    Effect.Scope scope, int targets, int ports, double probesPerSecond, double filteredFraction)
    implements Operation {
  public Scan {
    requireRange("targets", targets, 1, 1e6);
    requireRange("ports", ports, 1, 30_000);
    requireRange("probes_per_second", probesPerSecond, 0.1, 1e7);
    requireFraction("filtered_fraction", filteredFraction);
  }

  @Override
  public void applyTo(Site site) {
    IntList peers = site.drawPeers(scope, targets);
    int firstPort = 1 + site.random().nextIndex(1024);
    for (Flow.Reply reply : List.of(Flow.Reply.NONE, Flow.Reply.RESET)) {
      double share = reply == Flow.Reply.NONE ? filteredFraction : 1 - filteredFraction;
      if (share > 0) {
        site.addWorkload(
            new Workload(
                site.interval(),
                site.getHost(),
                peers,
                false,
                1,
                firstPort,
                ports,
                share * probesPerSecond / 1e6,
                Workload.Transfers.createProbes(reply)));
      }
    }
  }
}
