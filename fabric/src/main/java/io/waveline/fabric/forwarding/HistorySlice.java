package io.waveline.fabric.forwarding;

import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory.RouteSlot;

/**
 * Collects the routes of one topology's switches over a span, from histories that each cover a part
 * of it. The result has no state of the feed, so it serves only views.
 */
public final class HistorySlice {
  private final Topology topology;
  private final long fromMs;
  private final long toMs;
  private final RoutingHistory slice = new RoutingHistory();
  private long coveredToMs;

  /** Both bounds are inclusive. */
  public HistorySlice(Topology topology, long fromMs, long toMs) {
    this.topology = topology;
    this.fromMs = fromMs;
    this.toMs = toMs;
    coveredToMs = fromMs;
  }

  /**
   * Adds the routes of {@code source} from the end of the previous call up to {@code untilMs}.
   * Times that {@code source} does not cover become unknown spans.
   */
  public HistorySlice appendRoutes(RoutingHistory source, long untilMs) {
    long startMs = coveredToMs;
    coveredToMs = Math.clamp(untilMs, startMs, toMs);
    TimeSpans uncoveredSpans =
        TimeSpans.EMPTY
            .setFrom(Long.MIN_VALUE, /* isContained= */ true)
            .setFrom(source.getRetainedFromMs(), /* isContained= */ false)
            .setFrom(source.getWatermarkMs() + 1, /* isContained= */ true);
    for (int device = 0; device < topology.getSwitchCount(); device++) {
      String name = topology.getDeviceName(device);
      RouteSlot sourceSlot = source.getSlot(name);
      RouteSlot slot = slice.getSlot(name);
      DeviceHistory added = sourceSlot.routes.sliceRoutes(startMs, coveredToMs);
      slot.routes = startMs == fromMs ? added : slot.routes.appendHistory(startMs, added);
      TimeSpans unknownSpans =
          source.findUnknownSpans(sourceSlot, topology.getDevice(device).routeFeed());
      slot.unknownSpans =
          slot.unknownSpans.replaceFrom(startMs, unknownSpans.union(uncoveredSpans));
      slot.verifiedSpans = slot.verifiedSpans.replaceFrom(startMs, sourceSlot.verifiedSpans);
      slot.replaceSpans(spans -> spans.slice(fromMs, toMs));
    }
    return this;
  }

  /** Like {@link #appendRoutes(RoutingHistory, long)}, for an encoded history. */
  public HistorySlice appendRoutes(byte[] encodedSource, long untilMs) {
    return appendRoutes(RoutingHistory.decodeForViews(encodedSource), untilMs);
  }

  /** Returns the history of the span, all of which must be covered. */
  public RoutingHistory finishHistory() {
    slice.advanceWatermark(coveredToMs);
    slice.discardBefore(fromMs);
    return slice;
  }
}
