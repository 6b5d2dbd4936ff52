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
  private final BitSet links = new BitSet();
  private final Topology topology;

  /** Absent if no flow of the window can have met unknown routes. */
  private final @Nullable UntracedLoad untracedLoad;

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
                UntracedLoad.readLoad(
                    context.routing(), statistics, Statistic.AMBIGUOUS_LOAD_KIB, 0x1p10),
                UntracedLoad.readLoad(
                    context.routing(), statistics, Statistic.AMBIGUOUS_SQUARED_LOAD, 1))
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
        : untracedLoad.mean().estimateShare(directedLink);
  }

  /** Returns whether flows that could not be traced may fill {@code link}. */
  boolean mayHideCongestion(int link, Observation observation) {
    if (untracedLoad == null || topology.isHostLink(link)) {
      return false;
    }
    for (int directedLink = 2 * link; directedLink < 2 * link + 2; directedLink++) {
      if (UntracedLoad.mayFillLink(
          directedLink, untracedLoad.estimateMaxBytes(directedLink), observation)) {
        return true;
      }
    }
    return links.get(link);
  }
}
