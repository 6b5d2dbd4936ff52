package io.waveline.cluster.simulation;

import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.protocol.sender.RouteFeedOptions;
import io.waveline.protocol.sender.Sender;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Sends the route changes of some regions, with periodic watermarks, through the client of {@code
 * routes send}. A new process repeats all of them.
 */
final class RouteFeedHost extends SenderHost {
  static final String NAMED_FEED = "odd";
  private static final long FINAL_MARGIN_MS = 2_000;

  /** Further than the clock jumps of one run can add up to. */
  private static final long FUTURE_LEAD_MS = 86_400_000;

  private final List<String> regions;

  /** Whether the tables are marked snapshots, which a takeover makes the only routes. */
  private final boolean hasSnapshots;

  private long watermarkMs;
  private long watermarkLeadMs;

  private RouteFeedHost(SimulatedCluster cluster, int index, List<String> regions) {
    // Frequent watermarks fill the control log, so that snapshots are taken and installed.
    super(
        cluster,
        cluster.simulation.getMachine("routes" + index),
        cluster.simulation.getRandom().nextInt(3) == 0 ? 200 : 1_000);
    this.regions = regions;
    hasSnapshots = cluster.simulation.getRandom().nextBoolean();
  }

  /** Returns one feed or one for each region, and sometimes a redundant one of the whole fabric. */
  static List<RouteFeedHost> createFeeds(SimulatedCluster cluster) {
    RandomGenerator random = cluster.simulation.getRandom();
    List<RouteFeedHost> feeds = new ArrayList<>();
    if (random.nextBoolean() && !listRegions(cluster).contains(NAMED_FEED)) {
      feeds.add(new RouteFeedHost(cluster, 0, List.of()));
    } else {
      listRegions(cluster)
          .forEach(region -> feeds.add(new RouteFeedHost(cluster, feeds.size(), List.of(region))));
    }
    if (random.nextInt(3) == 0) {
      feeds.add(new RouteFeedHost(cluster, feeds.size(), List.of()));
    }
    return feeds;
  }

  static List<RouteFeedHost> selectFeedsOfRegion(SimulatedCluster cluster) {
    List<String> regions = listRegions(cluster);
    String region = regions.get(cluster.simulation.getRandom().nextInt(regions.size()));
    return cluster.routeFeeds.stream().filter(feed -> feed.coversRegion(region)).toList();
  }

  static boolean isEveryRegionFed(SimulatedCluster cluster) {
    return listRegions(cluster).stream()
        .allMatch(
            region ->
                cluster.routeFeeds.stream()
                    .anyMatch(feed -> feed.coversRegion(region) && !feed.isImpaired()));
  }

  /**
   * Makes one feed state watermarks in the future, until it is restarted after {@code durationMs}.
   */
  static boolean sendFutureWatermarks(
      SimulatedCluster cluster, ActiveFaults active, String name, long durationMs) {
    RouteFeedHost feed =
        cluster.routeFeeds.get(cluster.simulation.getRandom().nextInt(cluster.routeFeeds.size()));
    if (feed.reserved || feed.isFinished()) {
      return false;
    }
    active.addExclusive(
        name,
        List.of(feed),
        durationMs,
        host -> host.watermarkLeadMs = FUTURE_LEAD_MS,
        host -> {
          host.machine.kill();
          host.startProcess();
        });
    return true;
  }

  @Override
  public void onRoutesRefused(String reason) {
    if (watermarkLeadMs == 0) {
      super.onRoutesRefused(reason);
    }
  }

  @Override
  void rewindInput() {
    watermarkMs = Long.MIN_VALUE;
    watermarkLeadMs = 0;
  }

  @Override
  boolean supplyInput(Sender sender, long timeMs) {
    sender.setRouteOptions(new RouteFeedOptions(regions, RouteFeedOptions.Timing.LIVE));
    List<RouteUpdate> updates =
        cluster.workload.routeUpdates.stream()
            .filter(update -> update.timeMs() > watermarkMs && update.timeMs() <= timeMs)
            .filter(update -> coversRegion(getRegion(update)))
            .toList();
    List<RouteUpdate> lines = new ArrayList<>();
    if (hasSnapshots && watermarkMs == Long.MIN_VALUE) {
      updates.stream()
          .map(RouteUpdate::deviceName)
          .distinct()
          .map(
              name ->
                  RouteUpdate.createMark(
                      RouteUpdate.Kind.SNAPSHOT, updates.getFirst().timeMs(), name))
          .forEach(lines::add);
    }
    lines.addAll(updates);
    if (regions.equals(List.of(NAMED_FEED))) {
      // This switch belongs to another feed, so the empty table must have no effect.
      lines.add(RouteUpdate.createMark(RouteUpdate.Kind.SNAPSHOT, timeMs, "spine0"));
    }
    sender.addRoutes(RouteBatch.of(lines, timeMs + watermarkLeadMs));
    watermarkMs = timeMs;
    return timeMs < cluster.workload.endMs + FINAL_MARGIN_MS;
  }

  private static List<String> listRegions(SimulatedCluster cluster) {
    return cluster.topologies.getFirst().topology().getRouteFeeds();
  }

  private String getRegion(RouteUpdate update) {
    Topology topology = cluster.topologies.getFirst().topology();
    return topology.getDevice(topology.findDevice(update.deviceName())).routeFeed();
  }

  private boolean coversRegion(String region) {
    return regions.isEmpty() || regions.contains(region);
  }
}
