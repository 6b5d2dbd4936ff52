package io.waveline.fabric.derivation;

import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.LinkEventReader.LinkEvent;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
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
  private List<LinkEvent> events = new ArrayList<>();

  /** The cluster's watermark. A short backlog is not compared, so any group may be incomplete. */
  private long committedWatermarkMs = Long.MAX_VALUE;

  private boolean hasMissedEvents = true;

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

  List<LinkEvent> removeEvents() {
    List<LinkEvent> removed = events;
    events = new ArrayList<>();
    return removed;
  }

  /**
   * Returns such a time, or else {@code startMs}. The search goes back from the cluster's
   * watermark, because the previous run may have ended within a burst, or have missed events. The
   * time is that of an event: later tables would supersede the routes of one that is still to come.
   */
  long findStartMs(long startMs) {
    if ((long) events.size() * topology.getSwitchCount() < MIN_TABLE_COUNT) {
      return startMs;
    }
    RoutingHistory committed = committedRoutes.get();
    committedWatermarkMs = committed.getWatermarkMs();
    hasMissedEvents = committedWatermarkMs != Long.MIN_VALUE && !containsDerivedRoutes(committed);
    long earliestMs =
        Math.max(Math.max(startMs, events.getFirst().timeMs()), committed.getRetainedFromMs());
    for (long distanceMs = MIN_DISTANCE_MS;
        earliestMs + distanceMs <= committed.getWatermarkMs();
        distanceMs *= 4) {
      long timeMs = committed.getWatermarkMs() - distanceMs;
      // Full tables would not withdraw the prefixes of an event that took effect after timeMs.
      if (!committed.hasLateRouteAt(timeMs) && hasEqualRoutes(committed, timeMs)) {
        return Math.max(startMs, findLastEventMs(timeMs));
      }
    }
    return startMs;
  }

  /**
   * Returns a test of whether the cluster may have the routes of only a part of a group of events.
   * Call it after {@link #findStartMs}.
   */
  Predicate<List<LinkEvent>> createSplitGroupPredicate() {
    long watermarkMs = committedWatermarkMs;
    long completeThroughMs = hasMissedEvents ? Long.MIN_VALUE : watermarkMs;
    return group ->
        group.getFirst().timeMs() <= watermarkMs && group.getLast().timeMs() > completeThroughMs;
  }

  /** Returns the cluster's watermark, which is read at the first call unless it is known. */
  long loadCommittedWatermarkMs() {
    if (committedWatermarkMs == Long.MAX_VALUE) {
      committedWatermarkMs = committedRoutes.get().getWatermarkMs();
    }
    return committedWatermarkMs;
  }

  private long findLastEventMs(long timeMs) {
    return events.stream()
        .filter(event -> event.timeMs() <= timeMs && event.link() != Topology.NONE)
        .mapToLong(LinkEvent::timeMs)
        .max()
        .orElse(0);
  }

  /** Ignores additional prefixes in {@code committed}, which another feed may have sent. */
  private boolean containsDerivedRoutes(RoutingHistory committed) {
    return deriveTables(committed.getWatermarkMs()).stream()
        .allMatch(
            route ->
                Arrays.equals(
                    route.nextHops(),
                    committed.findLatestNextHops(route.deviceName(), route.prefix()).ifindexes));
  }

  private List<RouteUpdate> deriveTables(long timeMs) {
    ShortestPathRoutes routes = new ShortestPathRoutes(topology);
    events.stream()
        .filter(event -> event.timeMs() <= timeMs && event.link() != Topology.NONE)
        .forEach(event -> routes.setLinkState(event.link(), event.isUp()));
    return routes.deriveUpdates(timeMs);
  }

  private boolean hasEqualRoutes(RoutingHistory committed, long timeMs) {
    RoutingHistory derived = new RoutingHistory();
    derived.apply(RouteBatch.of(deriveTables(timeMs), timeMs));
    return derived
        .getView(topology, timeMs, timeMs)
        .getDigest()
        .equals(committed.getView(topology, timeMs, timeMs).getDigest());
  }
}
