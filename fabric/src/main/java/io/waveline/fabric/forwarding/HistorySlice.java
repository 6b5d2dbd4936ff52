package io.waveline.fabric.forwarding;

import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory.RouteSlot;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the routes of one topology's switches over a span, from histories that each cover a part
 * of it. The result has no state of the feed, so it serves only views. Only one switch's routes are
 * decoded at a time, because the heap has no room for a second copy of the history.
 */
public final class HistorySlice {
  private final Topology topology;
  private final long fromMs;
  private final long toMs;
  private final RoutingHistory slice = new RoutingHistory();
  private EncodedRoutes routes = new EncodedRoutes();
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
    return appendRoutes(source, null, untilMs);
  }

  /** Like {@link #appendRoutes(RoutingHistory, long)}, for an encoded history. */
  public HistorySlice appendRoutes(byte[] encodedSource, long untilMs) {
    RoutingHistory.Parts source = RoutingHistory.decodeParts(encodedSource, /* keepsFeed= */ false);
    return appendRoutes(source.history(), source.routes(), untilMs);
  }

  private HistorySlice appendRoutes(
      RoutingHistory source, @Nullable EncodedRoutes sourceRoutes, long untilMs) {
    long startMs = coveredToMs;
    coveredToMs = Math.clamp(untilMs, startMs, toMs);
    TimeSpans uncoveredSpans =
        TimeSpans.EMPTY
            .setFrom(Long.MIN_VALUE, /* isContained= */ true)
            .setFrom(source.getRetainedFromMs(), /* isContained= */ false)
            .setFrom(source.getWatermarkMs() + 1, /* isContained= */ true);
    EncodedRoutes joined = new EncodedRoutes();
    for (int device : listSwitchesByName()) {
      String name = topology.getDeviceName(device);
      RouteSlot sourceSlot = source.getSlot(name);
      RouteSlot slot = slice.getSlot(name);
      DeviceRoutes added =
          sourceRoutes == null
              ? sourceSlot.routes.sliceRoutes(startMs, coveredToMs)
              : sourceRoutes.readRoutes(name).slice(startMs, coveredToMs);
      joined.addRoutes(
          name,
          startMs == fromMs
              ? added
              : DeviceRoutes.joinSegments(List.of(routes.readRoutes(name), added)));
      TimeSpans unknownSpans =
          source.findUnknownSpans(sourceSlot, topology.getDevice(device).routeFeed());
      slot.unknownSpans =
          slot.unknownSpans.replaceFrom(startMs, unknownSpans.union(uncoveredSpans));
      slot.verifiedSpans = slot.verifiedSpans.replaceFrom(startMs, sourceSlot.verifiedSpans);
      slot.replaceSpans(spans -> spans.slice(fromMs, toMs));
    }
    routes = joined;
    return this;
  }

  private List<Integer> listSwitchesByName() {
    return IntStream.range(0, topology.getSwitchCount())
        .boxed()
        .sorted(Comparator.comparing(topology::getDeviceName))
        .toList();
  }

  /** Returns the form that {@link RoutingHistory#decode} reads. The whole span must be covered. */
  public byte[] encodeHistory() {
    slice.advanceWatermark(coveredToMs);
    slice.discardBefore(fromMs);
    return slice.encodeWithRoutes(routes);
  }
}
