package io.waveline.server.views;

import io.waveline.cluster.state.ArchivePage.StoredTopology;
import io.waveline.common.ContentHash;
import io.waveline.common.Windows;
import io.waveline.detector.topology.CableEnds;
import io.waveline.fabric.Topology;
import io.waveline.server.NodeAccess;
import io.waveline.server.UnavailableException;
import io.waveline.server.views.FabricViews.LinkView;
import io.waveline.server.views.PastLinkCache.PastLink;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AdvisoryReason;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.AlarmReason;
import io.waveline.window.verdict.FeedEvent;
import java.io.UncheckedIOException;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the ports of the cables that events are about, for one request or delivery. A link id can
 * have passed to another cable since its event. History that is unavailable yields no location, so
 * that it stops no delivery.
 */
final class EventLocator {
  private static final int MAX_LOCATION_COUNT = 64;

  /** An entry depends only on the content of a topology, so all requests can share it. */
  private static final PastLinkCache PAST_LINKS = new PastLinkCache();

  private final NodeAccess node;
  private final Topology topology;
  private final Map<Long, StoredTopology> versionByStartMs = new HashMap<>();
  private final Map<ContentHash, SoftReference<Topology>> topologyByHash = new HashMap<>();
  private final Set<ContentHash> unavailableHashes = new HashSet<>();

  EventLocator(NodeAccess node, Topology topology) {
    this.node = node;
    this.topology = topology;
  }

  /** Returns the event's links whose ids are in {@link #topology}; truncated. */
  List<LinkView> locateLinks(FeedEvent event) {
    List<String> ids =
        EventViews.listLinkIds(event).stream()
            .filter(id -> topology.findLink(id) != Topology.NONE)
            .limit(MAX_LOCATION_COUNT)
            .toList();
    Optional<Long> startMs = ids.isEmpty() ? Optional.empty() : findCableWindowMs(event);
    if (startMs.isEmpty()) {
      return List.of();
    }
    StoredTopology version =
        versionByStartMs.computeIfAbsent(startMs.get(), node::getNearestTopologyVersion);
    return ids.stream()
        .flatMap(id -> findPastLink(version, id).stream())
        .map(this::selectView)
        .toList();
  }

  /** Returns the link in {@link #topology} if it has a port of {@code past}, and else that. */
  private LinkView selectView(PastLink past) {
    int link = topology.findLink(past.view().id());
    return past.ends().sharesPort(CableEnds.of(topology, link))
        ? FabricViews.describeLink(topology, link, null)
        : past.view();
  }

  /**
   * Returns a window in which the event's ids named its cables. An id that passes to another cable
   * ends its alarm or advisory as {@code drained}, in a window that has the new topology.
   */
  private Optional<Long> findCableWindowMs(FeedEvent event) {
    return switch (event) {
      case AlarmEvent alarm when alarm.reason() == AlarmReason.DRAINED ->
          findRaisedWindowMs(
              Feed.ALARMS, event, open -> ((AlarmEvent) open).link().equals(alarm.link()));
      case AdvisoryEvent advisory when advisory.reason() == AdvisoryReason.DRAINED ->
          findRaisedWindowMs(
              Feed.ADVISORIES, event, open -> ((AdvisoryEvent) open).id().equals(advisory.id()));
      default -> Optional.of(event.window().startMs());
    };
  }

  private Optional<Long> findRaisedWindowMs(
      Feed feed, FeedEvent supersession, Predicate<FeedEvent> isSuperseded) {
    long startMs = supersession.window().startMs();
    try {
      return Optional.of(
          PastEvents.loadOpenEvents(node, feed, startMs - Windows.LENGTH_MS).stream()
              .filter(isSuperseded)
              .map(raised -> raised.window().startMs())
              .findFirst()
              .orElse(startMs));
    } catch (UnavailableException _) {
      return Optional.empty();
    }
  }

  private Optional<PastLink> findPastLink(StoredTopology version, String id) {
    PastLinkCache.Key key = new PastLinkCache.Key(version.hash(), id);
    PastLinkCache.Entry entry = PAST_LINKS.findEntry(key);
    if (entry == null) {
      Topology past = loadTopology(version).orElse(null);
      if (past == null) {
        return Optional.empty();
      }
      int link = past.findLink(id);
      entry =
          new PastLinkCache.Entry(
              link == Topology.NONE
                  ? null
                  : new PastLink(
                      CableEnds.of(past, link), FabricViews.describeLink(past, link, null)));
      PAST_LINKS.putEntry(key, entry);
    }
    return Optional.ofNullable(entry.link());
  }

  private Optional<Topology> loadTopology(StoredTopology version) {
    Optional<Topology> loaded =
        Optional.ofNullable(topologyByHash.get(version.hash())).map(SoftReference::get);
    if (loaded.isPresent() || unavailableHashes.contains(version.hash())) {
      return loaded;
    }
    try {
      Topology past = node.loadTopology(version);
      topologyByHash.put(version.hash(), new SoftReference<>(past));
      return Optional.of(past);
    } catch (UnavailableException | UncheckedIOException _) {
      unavailableHashes.add(version.hash());
      return Optional.empty();
    }
  }
}
