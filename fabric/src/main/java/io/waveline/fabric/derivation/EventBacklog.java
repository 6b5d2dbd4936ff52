package io.waveline.fabric.derivation;

import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.LinkEventReader.LinkEvent;
import io.waveline.fabric.routes.RouteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The link events from before a feed's restart. Deriving each again can take hours, which is
 * unnecessary up to a time at which the cluster has exactly the routes that they give.
 */
final class EventBacklog {
  /** Building this many tables takes about as long as loading and comparing a cluster's routes. */
  private static final long MIN_TABLE_COUNT = 500_000;

  /** An event may be this late, and its routes should be newer than the full tables. */
  private static final long MIN_DISTANCE_MS = 10_000;

  private final Topology topology;
  private final Supplier<RoutingHistory> committedRoutes;
  private final List<LinkEvent> events = new ArrayList<>();

  EventBacklog(Topology topology, Supplier<RoutingHistory> committedRoutes) {
    this.topology = topology;
    this.committedRoutes = committedRoutes;
  }

  /** Keeps only the last of consecutive watermarks. */
  void addEvent(LinkEvent event) {
    if (event.link() == Topology.NONE
        && !events.isEmpty()
        && events.getLast().link() == Topology.NONE) {
      events.removeLast();
    }
    events.add(event);
  }

  List<LinkEvent> getEvents() {
    return events;
  }

  /**
   * Returns such a time, or else {@code startMs}. The search goes back from the cluster's
   * watermark, because the previous run may have ended within a burst, or have missed events.
   */
  long findStartMs(long startMs) {
    if ((long) events.size() * topology.getSwitchCount() < MIN_TABLE_COUNT) {
      return startMs;
    }
    RoutingHistory committed = committedRoutes.get();
    long earliestMs =
        Math.max(Math.max(startMs, events.getFirst().timeMs()), committed.getRetainedFromMs());
    for (long distanceMs = MIN_DISTANCE_MS;
        earliestMs + distanceMs <= committed.getWatermarkMs();
        distanceMs *= 4) {
      long timeMs = committed.getWatermarkMs() - distanceMs;
      if (hasEqualRoutes(committed, timeMs)) {
        return timeMs;
      }
    }
    return startMs;
  }

  private boolean hasEqualRoutes(RoutingHistory committed, long timeMs) {
    ShortestPathRoutes routes = new ShortestPathRoutes(topology);
    events.stream()
        .filter(event -> event.timeMs() <= timeMs && event.link() != Topology.NONE)
        .forEach(event -> routes.setLinkState(event.link(), event.isUp()));
    RoutingHistory derived = new RoutingHistory();
    derived.apply(RouteBatch.of(routes.deriveUpdates(timeMs), timeMs));
    return derived
        .getView(topology, timeMs, timeMs)
        .getDigest()
        .equals(committed.getView(topology, timeMs, timeMs).getDigest());
  }
}
