package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireFraction;
import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.simulator.network.Switch;
import io.waveline.simulator.traffic.Condition;
import io.waveline.simulator.traffic.ServiceMasks;

/**
 * A NIC that cannot empty its receive buffer sends pause frames. Its switch queues the paused
 * traffic without loss, and in turn pauses the links into the rack.
 *
 * @param wholePort true for IEEE 802.3x, which pauses all classes and not only {@code
 *     classOfService}
 * @param flowMbps the rate that each paused flow towards the host gets
 * @param spreadShare the part of {@code delayMs} that flows towards the rack's other hosts meet
 */
public record PauseFrames(
    boolean wholePort, int classOfService, double flowMbps, double delayMs, double spreadShare)
    implements Operation {
  public PauseFrames {
    requireRange("class_of_service", classOfService, 0, 255);
    requireRange("flow_mbps", flowMbps, 0.01, 1e6);
    requireRange("delay_ms", delayMs, 0, 10_000);
    requireFraction("spread_share", spreadShare);
  }

  @Override
  public void applyTo(Site site) {
    int host = site.getHost();
    long serviceMask =
        wholePort ? ServiceMasks.ALL : site.traffic().createClassMask(classOfService);
    site.addCondition(
        2 * host + 1, site.createCondition(site.interval(), 0, delayMs, flowMbps, serviceMask));
    if (spreadShare == 0) {
      return;
    }
    Condition spread =
        site.createCondition(
            site.interval(), 0, spreadShare * delayMs, Double.POSITIVE_INFINITY, serviceMask);
    for (Switch tor : site.network().listRackSwitches(site.network().getRack(host))) {
      for (int index = 0; index < tor.getUpPortCount(); index++) {
        site.addCondition(tor.getUplink(index) + 1, spread);
      }
    }
  }
}
