package io.waveline.detector.observation;

import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The links of the switches whose routes are unknown in a window, and the load that they hide. */
public final class UnknownRoutes {
  /** Hashing can give a link this many standard deviations over its share of the untraced load. */
  private static final double MAX_DEVIATIONS = 4;

  /** A smaller untraced utilization is within the error of the sampled load. */
  private static final double MIN_UNTRACED_UTILIZATION = 0.1;

  private final BitSet links = new BitSet();
  private final Topology topology;

  /** Absent if no flow of the window can have met unknown routes. */
  private final @Nullable UntracedLoad untracedLoad;

  /**
   * A link's share of the flows' squared loads, in MiB squared, bounds the variance of its load.
   */
  private record UntracedLoad(PathlessLoad mean, PathlessLoad variance) {
    double estimateMaxBytes(int directedLink) {
      return mean.estimateShare(directedLink)
          + MAX_DEVIATIONS * 0x1p20 * Math.sqrt(variance.estimateShare(directedLink));
    }
  }

  public UnknownRoutes(WindowContext context, CounterMap statistics) {
    topology = context.topology();
    boolean hasRecentSpan = false;
    for (int device = 0; device < topology.getSwitchCount(); device++) {
      long untilMs = context.routing().getUnknownUntilMs(device);
      hasRecentSpan |= untilMs != Long.MIN_VALUE || context.routing().hasUnknownRoute(device);
      if (untilMs > context.startMs()) {
        topology.listLinks(device).forEach(links::set);
      }
    }
    untracedLoad =
        hasRecentSpan
            ? new UntracedLoad(
                readLoad(context, statistics, Statistic.AMBIGUOUS_LOAD_BYTES),
                readLoad(context, statistics, Statistic.AMBIGUOUS_SQUARED_LOAD))
            : null;
  }

  /** Returns whether some routes were unknown within the lifetime of the window's flows. */
  public boolean hasRecentSpan() {
    return untracedLoad != null;
  }

  public boolean containsLink(int link) {
    return links.get(link);
  }

  IntStream listLinks() {
    return links.stream();
  }

  /** Returns the load that the link's counts lack. Those of a host link need no routes. */
  public double estimateUntracedBytes(int directedLink) {
    return untracedLoad == null || topology.isHostLink(directedLink >> 1)
        ? 0
        : untracedLoad.mean.estimateShare(directedLink);
  }

  /** Returns whether flows that could not be traced may fill {@code link}. */
  public boolean mayHideCongestion(int link, Observation observation) {
    if (untracedLoad == null || topology.isHostLink(link)) {
      return false;
    }
    double capacityBytes = observation.capacities().getCapacityBytes(link);
    for (int directedLink = 2 * link; directedLink < 2 * link + 2; directedLink++) {
      double untraced = untracedLoad.estimateMaxBytes(directedLink) / capacityBytes;
      if (untraced >= MIN_UNTRACED_UTILIZATION
          && observation.getUtilization(directedLink) + untraced >= Incasts.FLOOD_UTILIZATION) {
        return true;
      }
    }
    return links.get(link);
  }

  private static PathlessLoad readLoad(
      WindowContext context, CounterMap statistics, Statistic kind) {
    double[][] sums = new double[2][context.topology().getSwitchCount()];
    for (int index = 0; index < 2 * sums[0].length; index++) {
      sums[index % 2][index / 2] = (double) statistics.get(kind.getKey(index));
    }
    return new PathlessLoad(context.routing(), sums[0], sums[1]);
  }
}
