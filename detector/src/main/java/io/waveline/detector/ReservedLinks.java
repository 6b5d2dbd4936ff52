package io.waveline.detector;

import io.waveline.detector.scoring.LinkSpeeds;
import io.waveline.fabric.forwarding.RoutingView;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;

/**
 * Assesses a drain together with those that are granted. The routes and loads do not show a granted
 * drain until it is executed, so its link counts as no capacity, and its traffic as moved.
 */
final class ReservedLinks {
  private final RoutingView routing;
  private final DrainSafety.Loads loads;
  private final IntPredicate isImpaired;
  private final IntPredicate isUnavailable;
  private final BitSet links = new BitSet();

  /** The links whose traffic {@link #addedGbpsByLink} lacks. */
  private final BitSet unprojectedLinks = new BitSet();

  private final Int2DoubleMap addedGbpsByLink = new Int2DoubleOpenHashMap();

  /** {@code isImpaired} selects the links that are no remaining capacity for other reasons. */
  ReservedLinks(RoutingView routing, DrainSafety.Loads loads, IntPredicate isImpaired) {
    this.routing = routing;
    this.loads = loads;
    this.isImpaired = isImpaired;
    isUnavailable = link -> links.get(link) || isImpaired.test(link);
  }

  void reserveLink(int link) {
    links.set(link);
    unprojectedLinks.set(link);
  }

  DrainSafety.Advice assessDrain(int link) {
    if (links.get(link)) {
      return new DrainSafety.Advice(false, "Another drain of this cable is open.");
    }
    unprojectedLinks.stream()
        .forEach(
            reserved ->
                new DrainSafety(routing, reserved, isUnavailable)
                    .addMovedTraffic(loads, addedGbpsByLink));
    unprojectedLinks.clear();
    DrainSafety.Advice advice =
        new DrainSafety(routing, link, isUnavailable)
            .assessLoad(
                new DrainSafety.Loads(
                    addMovedTraffic(loads.latest()),
                    addMovedTraffic(loads.baseline()),
                    loads.isCongested(),
                    loads.isKnown(),
                    links::get));
    if (!advice.isSafe()) {
      boolean isSafeAlone =
          !links.isEmpty() && new DrainSafety(routing, link, isImpaired).assessLoad(loads).isSafe();
      return new DrainSafety.Advice(
          false, advice.reason() + (isSafeAlone ? " The open drains are counted." : ""));
    }
    return UpDownPaths.describeLostPath(routing, link, isUnavailable)
        .map(reason -> new DrainSafety.Advice(false, reason))
        .orElse(advice);
  }

  private IntToDoubleFunction addMovedTraffic(IntToDoubleFunction utilization) {
    return directedLink ->
        utilization.applyAsDouble(directedLink)
            + addedGbpsByLink.get(directedLink)
                / LinkSpeeds.getSpeedGbps(routing.getTopology(), directedLink >> 1);
  }
}
