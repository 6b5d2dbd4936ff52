package io.waveline.fabric.forwarding;

import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.routes.NextHops;
import java.util.ArrayList;
import java.util.List;

/** What some updates did to one device. Changes are added in time order. */
final class DeviceChanges {
  /** The last next hops that some prefixes got at one time, which may be a withdrawal. */
  record Step(long timeMs, PrefixMap<NextHops> routes) {}

  private record Route(PrefixSet prefixes, long timeMs, NextHops nextHops) {}

  private record Bound(long timeMs, boolean isUnknown, boolean isOrderVerified) {}

  private final List<Route> routes = new ArrayList<>();
  private final List<Bound> bounds = new ArrayList<>();

  void addRoutes(PrefixSet prefixes, long timeMs, NextHops nextHops) {
    routes.add(new Route(prefixes, timeMs, nextHops));
  }

  void setFlags(long timeMs, boolean isUnknown, boolean isOrderVerified) {
    bounds.add(new Bound(timeMs, isUnknown, isOrderVerified));
  }

  List<Step> listSteps() {
    List<Step> steps = new ArrayList<>();
    for (int index = 0; index < routes.size(); ) {
      long timeMs = routes.get(index).timeMs();
      PrefixMap.Builder<NextHops> builder = new PrefixMap.Builder<>();
      for (; index < routes.size() && routes.get(index).timeMs() == timeMs; index++) {
        builder.put(routes.get(index).prefixes(), routes.get(index).nextHops());
      }
      steps.add(new Step(timeMs, builder.build()));
    }
    return steps;
  }

  void applyFlagsTo(RoutingHistory.RouteSlot slot) {
    for (Bound bound : bounds) {
      slot.unknownSpans = slot.unknownSpans.setFrom(bound.timeMs(), bound.isUnknown());
      slot.verifiedSpans = slot.verifiedSpans.setFrom(bound.timeMs(), bound.isOrderVerified());
    }
  }
}
