package io.waveline.detector.measurement;

import io.waveline.detector.observation.Capacities;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.policy.FaultEvidence.PortState;
import io.waveline.detector.ports.LinkPorts;
import io.waveline.detector.ports.PortTraffic;
import java.util.List;

/**
 * What a link's port counters show of its load since {@code onsetMs}, sampled or not.
 *
 * @param usualUtilizations for each direction: the usual load according to the flow records
 */
public record PortLoad(
    LinkPorts ports, double speedGbps, List<Double> usualUtilizations, long onsetMs) {
  /** An interval shows the load after an onset if it lasts this long beyond it. */
  private static final long MIN_OVERLAP_MS = 4000;

  /** A port at 90% is full whatever its usual load. */
  private static final double MAX_USUAL_UTILIZATION = 0.9 - SwitchEvidence.BUSY_RISE;

  public static PortLoad create(
      int link, long onsetMs, SwitchEvidence switches, Observation observation) {
    return create(
        link,
        onsetMs,
        switches.describePorts(link, observation.getTopology()),
        observation.capacities());
  }

  public static PortLoad create(int link, long onsetMs, LinkPorts ports, Capacities capacities) {
    return new PortLoad(
        ports,
        capacities.getSpeedGbps(link),
        List.of(
            capacities.getUsualUtilization(2 * link), capacities.getUsualUtilization(2 * link + 1)),
        onsetMs);
  }

  /** Returns the intervals that show the load after the onset. */
  public List<PortTraffic> listIntervals() {
    return ports.traffic().stream()
        .flatMap(List::stream)
        .filter(traffic -> traffic.toMs() >= onsetMs + MIN_OVERLAP_MS)
        .toList();
  }

  /**
   * Returns whether both directions are known to have had spare capacity between the onset and
   * {@code impairedUntilMs}. Microbursts give most busy ports a few discards.
   */
  public boolean hasSpareCapacity(long impairedUntilMs) {
    List<PortTraffic> intervals = listIntervals();
    return intervals.stream()
                .filter(traffic -> provesSpareCapacity(traffic, impairedUntilMs))
                .map(PortTraffic::directedLink)
                .distinct()
                .count()
            == 2
        && intervals.stream().noneMatch(traffic -> isFull(traffic) || hasDiscards(traffic));
  }

  /**
   * The load during the rest of the interval is unknown, so all octets and discards are assigned to
   * its impaired part.
   */
  private boolean provesSpareCapacity(PortTraffic traffic, long impairedUntilMs) {
    double impairedShare = traffic.computeOverlapShare(onsetMs, impairedUntilMs);
    return traffic.computeUtilization(speedGbps)
            < impairedShare * computeRisenUtilization(traffic, SwitchEvidence.BUSY_UTILIZATION)
        && traffic.computeDiscardRate() < impairedShare * PortTraffic.MIN_LOSS_RATE;
  }

  /** Returns whether any interval since the onset shows a full direction of a port that is up. */
  public boolean hasFullDirection() {
    return !ports.isDown() && listIntervals().stream().anyMatch(this::isFull);
  }

  public PortState findState(long impairedUntilMs) {
    if (ports.isDown()) {
      return PortState.DOWN;
    }
    if (hasFullDirection()) {
      return PortState.FULL;
    }
    if (listIntervals().stream().anyMatch(PortLoad::hasDiscards)) {
      return PortState.DISCARDING;
    }
    return hasSpareCapacity(impairedUntilMs) ? PortState.SPARE_CAPACITY : PortState.UNKNOWN;
  }

  private static boolean hasDiscards(PortTraffic traffic) {
    return traffic.computeDiscardRate() >= PortTraffic.MIN_LOSS_RATE;
  }

  public boolean isFull(PortTraffic traffic) {
    return hasRisenLoad(traffic, SwitchEvidence.BUSY_UTILIZATION);
  }

  /** Returns whether the load is far above the usual one, and at least {@code minUtilization}. */
  public boolean hasRisenLoad(PortTraffic traffic, double minUtilization) {
    double utilization =
        traffic.estimateUtilizationSince(
            Math.min(onsetMs, traffic.toMs() - MIN_OVERLAP_MS),
            getUsualUtilization(traffic),
            speedGbps);
    return traffic.toMs() > onsetMs
        && utilization >= computeRisenUtilization(traffic, minUtilization);
  }

  private double computeRisenUtilization(PortTraffic traffic, double minUtilization) {
    return Math.max(minUtilization, getUsualUtilization(traffic) + SwitchEvidence.BUSY_RISE);
  }

  private double getUsualUtilization(PortTraffic traffic) {
    int direction = traffic.directedLink() & 1;
    return Math.min(
        MAX_USUAL_UTILIZATION,
        Math.max(usualUtilizations.get(direction), ports.usualUtilizations().get(direction)));
  }
}
