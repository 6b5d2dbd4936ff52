package io.waveline.fabric.forwarding;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.NextHops;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** What some updates did to one device. Changes are added in time order for each prefix. */
final class DeviceChanges {
  record Route(Prefix prefix, long timeMs, NextHops nextHops) {}

  private record Bound(long timeMs, boolean isUnknown, boolean isOrderVerified) {}

  private final List<Route> routes = new ArrayList<>();
  private final List<Bound> bounds = new ArrayList<>();

  void addRoute(Prefix prefix, long timeMs, NextHops nextHops) {
    routes.add(new Route(prefix, timeMs, nextHops));
  }

  void setFlags(long timeMs, boolean isUnknown, boolean isOrderVerified) {
    bounds.add(new Bound(timeMs, isUnknown, isOrderVerified));
  }

  /** Returns the changes of routes by prefix and time. */
  List<Route> sortRoutes() {
    routes.sort(Comparator.comparing(Route::prefix));
    return routes;
  }

  void applyFlagsTo(RoutingHistory.RouteSlot slot) {
    for (Bound bound : bounds) {
      slot.unknownSpans = slot.unknownSpans.setFrom(bound.timeMs(), bound.isUnknown());
      slot.verifiedSpans = slot.verifiedSpans.setFrom(bound.timeMs(), bound.isOrderVerified());
    }
  }
}
