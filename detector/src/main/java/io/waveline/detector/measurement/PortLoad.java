package io.waveline.detector.measurement;

import io.waveline.detector.observation.Capacities;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.policy.FaultEvidence.PortState;
import io.waveline.detector.ports.LinkPorts;
import io.waveline.detector.ports.PortTraffic;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * What a link's port counters show of its load since {@code onsetMs}, sampled or not.
 *
 * @param usualUtilizations for each direction: the usual load according to the flow records
 */
public record PortLoad(
    LinkPorts ports, double speedGbps, List<Double> usualUtilizations, long onsetMs) {
  /** An interval shows the load after an onset if it lasts this long beyond it. */
  private static final long MIN_OVERLAP_MS = 4000;

  /**
   * Microbursts give most busy ports a few discards. A queue that reaches this rate, a tenth of the
   * mildest loss that is a fault, can also delay the packets that it keeps.
   */
  private static final double MIN_DISCARD_RATE = PortTraffic.MIN_LOSS_RATE / 10;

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
   * Returns whether the octet counters rule out bulk flows in both directions between the onset and
   * {@code impairedUntilMs}. Bursts can still overflow a queue: see {@link #findState}.
   */
  public boolean hasSpareCapacity(long impairedUntilMs) {
    List<PortTraffic> intervals = listIntervals();
    return intervals.stream()
                .filter(traffic -> provesLowLoad(traffic, impairedUntilMs))
                .map(PortTraffic::directedLink)
                .distinct()
                .count()
            == 2
        && intervals.stream()
            .noneMatch(
                traffic -> isFull(traffic) || traffic.hasDiscardRate(PortTraffic.MIN_LOSS_RATE));
  }

  /**
   * The load during the rest of the interval is unknown, so all octets are assigned to its impaired
   * part.
   */
  private boolean provesLowLoad(PortTraffic traffic, long impairedUntilMs) {
    return traffic.computeUtilization(speedGbps)
        < traffic.computeOverlapShare(onsetMs, impairedUntilMs)
            * computeRisenUtilization(traffic, SwitchEvidence.BUSY_UTILIZATION);
  }

  /** All discards are likewise assigned to the impaired part of the sending port's interval. */
  private boolean rulesOutDiscards(int direction, long impairedUntilMs) {
    return listIntervals(direction).stream()
        .anyMatch(
            traffic ->
                traffic.computeDiscardRate().stream()
                    .anyMatch(
                        rate ->
                            rate
                                < MIN_DISCARD_RATE
                                    * traffic.computeOverlapShare(onsetMs, impairedUntilMs)));
  }

  private List<PortTraffic> listIntervals(int direction) {
    return listIntervals().stream()
        .filter(traffic -> (traffic.directedLink() & 1) == direction)
        .toList();
  }

  /** Returns the rates of the directions that are known to overflow since the onset. */
  public List<Double> listDiscardRates() {
    return listIntervals().stream()
        .filter(traffic -> traffic.hasDiscardRate(MIN_DISCARD_RATE))
        .map(traffic -> traffic.computeDiscardRate().orElseThrow())
        .toList();
  }

  /** Returns whether any interval since the onset shows a full direction of a port that is up. */
  public boolean hasFullDirection() {
    return !ports.isDown() && listIntervals().stream().anyMatch(this::isFull);
  }

  /**
   * Returns the state between the onset and {@code impairedUntilMs}.
   *
   * @param isSuspectedQueue tests whether the queue of a direction could cause the impairment.
   *     Spare capacity needs the discard count of each such queue
   */
  public PortState findState(long impairedUntilMs, IntPredicate isSuspectedQueue) {
    if (ports.isDown()) {
      return PortState.DOWN;
    }
    if (hasFullDirection()) {
      return PortState.FULL;
    }
    if (!listDiscardRates().isEmpty()) {
      return PortState.DISCARDING;
    }
    return (hasSpareCapacity(impairedUntilMs)
            && IntStream.range(0, 2)
                .filter(isSuspectedQueue)
                .allMatch(direction -> rulesOutDiscards(direction, impairedUntilMs)))
        ? PortState.SPARE_CAPACITY
        : PortState.UNKNOWN;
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
