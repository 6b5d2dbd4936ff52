package io.waveline.detector.observation;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.OutsideTraffic;
import io.waveline.detector.rounds.Statistic;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The window's flows with an address outside the inventory, whose load no link's counts have. */
public final class OutsideFlows {
  private final Topology topology;
  private final CounterMap statistics;
  private final UntracedLoad coreLoad;

  public OutsideFlows(RoutingView routing, CounterMap statistics, PathlessLoad meanLoad) {
    topology = routing.getTopology();
    this.statistics = statistics;
    coreLoad =
        new UntracedLoad(
            meanLoad,
            UntracedLoad.readLoad(routing, statistics, Statistic.OUTSIDE_SQUARED_LOAD, 1));
  }

  /** Returns the hosts for which {@link #getHostBytes} is positive in some direction. */
  public BitSet findHosts() {
    BitSet hosts = new BitSet();
    statistics.forEachCounter(
        Statistic.OUTSIDE_HOST_LOAD_KIB,
        (index, _) -> hosts.set(index / (2 * OutsideTraffic.METERING_POINT_COUNT)));
    return hosts;
  }

  boolean mayHideCongestion(int link, Observation observation) {
    return IntStream.of(2 * link, 2 * link + 1)
        .anyMatch(
            directedLink ->
                UntracedLoad.mayFillLink(
                    directedLink, estimateMaxBytes(directedLink), observation));
  }

  /** Any one link of a host can have all of that host's load. */
  private double estimateMaxBytes(int directedLink) {
    if (!topology.isHostLink(directedLink >> 1)) {
      return coreLoad.estimateMaxBytes(directedLink);
    }
    return getHostBytes(topology.getSourceDevice(directedLink & ~1), directedLink & 1);
  }

  /** {@code direction} is 0 for the bytes that {@code host} sends, and 1 for those it receives. */
  public double getHostBytes(int host, int direction) {
    return IntStream.range(0, OutsideTraffic.METERING_POINT_COUNT)
        .map(point -> OutsideTraffic.getHostCounterIndex(host, direction, point))
        .mapToDouble(
            index ->
                0x1p10 * (double) statistics.get(Statistic.OUTSIDE_HOST_LOAD_KIB.getKey(index)))
        .max()
        .orElseThrow();
  }
}
