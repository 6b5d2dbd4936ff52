package io.waveline.cluster.state;

import io.waveline.common.ContentHash;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The regions that may have a route feed, and those that the routing watermark waits for. In the
 * route log, a region is the set of switches with one {@link io.waveline.fabric.Device#routeFeed}.
 */
final class FeedRegions {
  private final ClusterState state;
  private final BlobCache<Topology> topologies;
  private final Map<ContentHash, List<String>> regionsByTopology = new HashMap<>();

  FeedRegions(ClusterState state, BlobCache<Topology> topologies) {
    this.state = state;
    this.topologies = topologies;
  }

  /** Loads the regions of the upcoming topologies; {@code onLoaded} may call the other methods. */
  void loadRegions(Runnable onLoaded, Runnable onUnavailable) {
    Collection<ContentHash> hashes = state.getUpcomingTopologies().values();
    regionsByTopology.keySet().retainAll(hashes);
    Optional<ContentHash> missing =
        hashes.stream().filter(hash -> !regionsByTopology.containsKey(hash)).findFirst();
    if (missing.isEmpty()) {
      onLoaded.run();
      return;
    }
    topologies.load(
        missing.get(),
        result ->
            result.ifPresentOrElse(
                topology -> {
                  regionsByTopology.put(missing.get(), topology.getRouteFeeds());
                  loadRegions(onLoaded, onUnavailable);
                },
                onUnavailable));
  }

  /**
   * A region that has had a feed stays known when a topology omits it, because that topology may be
   * reverted.
   */
  boolean isKnown(String region) {
    return state.getRoutes().hasHadFeed(region)
        || regionsByTopology.values().stream().anyMatch(regions -> regions.contains(region));
  }

  /**
   * Returns the regions of the next window, and of each scheduled topology whose earlier windows
   * have all their routes at {@code watermarkMs} or at a region's committed watermark.
   */
  List<String> listAwaitedRegions(long watermarkMs) {
    long latestMs = state.getRegionWatermarksMs().values().stream().reduce(watermarkMs, Math::max);
    SortedSet<String> regions = new TreeSet<>();
    state
        .getUpcomingTopologies()
        .forEach(
            (fromMs, hash) -> {
              long previousMs = fromMs - Windows.LENGTH_MS;
              if (fromMs <= state.getNextWindowStartMs()
                  || latestMs > state.getSettings(previousMs).getRoutingToMs(previousMs)) {
                regions.addAll(Objects.requireNonNull(regionsByTopology.get(hash)));
              }
            });
    return List.copyOf(regions);
  }
}
