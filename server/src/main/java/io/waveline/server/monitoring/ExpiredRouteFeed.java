package io.waveline.server.monitoring;

import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.RouteLog;
import io.waveline.window.Maintenance;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A route feed that windows no longer wait for.
 *
 * @param region empty for the feed of the whole fabric
 * @param watermarkMs absent if the region has never had a feed
 */
public record ExpiredRouteFeed(String region, @Nullable Long watermarkMs, boolean inMaintenance) {
  public static List<ExpiredRouteFeed> listFeeds(ClusterState state) {
    List<Maintenance> periods = state.listActiveMaintenance();
    List<ExpiredRouteFeed> feeds = new ArrayList<>();
    state
        .getExpiredRouteFeeds()
        .forEach(
            (region, watermarkMs) ->
                feeds.add(
                    new ExpiredRouteFeed(
                        region,
                        watermarkMs == RouteLog.NO_WATERMARK ? null : watermarkMs,
                        periods.stream().anyMatch(period -> region.equals(period.region())))));
    return feeds;
  }

  public String formatSummary() {
    return "%s has %s"
        .formatted(
            region.isEmpty() ? "the fabric" : "region '" + region + "'",
            watermarkMs == null
                ? "received no routes"
                : "routes up to " + Instant.ofEpochMilli(watermarkMs));
  }
}
