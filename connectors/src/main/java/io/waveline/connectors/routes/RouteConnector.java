package io.waveline.connectors.routes;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Metrics;
import io.waveline.connectors.ClusterTopology;
import io.waveline.connectors.TopologySchedule;
import io.waveline.connectors.routes.feed.FabricFeed;
import io.waveline.connectors.routes.feed.FeedSettings;
import io.waveline.connectors.routes.feed.RateLimitedLog;
import io.waveline.connectors.routes.feed.RouteSource;
import io.waveline.connectors.routes.feed.SourceLoop;
import io.waveline.connectors.routes.feed.SwitchState;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.protocol.sender.RouteFeedOptions;
import io.waveline.protocol.sender.RouteFeedUploader;
import io.waveline.protocol.sender.RouteProgress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** Streams the routes of one source to a cluster, whose topology names the switches. */
public final class RouteConnector implements AutoCloseable {
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(500);

  /** Below the watermark's delay, so a new topology is noticed before the watermark reaches it. */
  private static final Duration TOPOLOGY_POLL_INTERVAL = Duration.ofSeconds(1);

  private static final long MAX_READY_WAIT_MS = 10_000;
  private static final Logger LOGGER = LoggerFactory.getLogger(RouteConnector.class);

  private final FeedSettings settings;
  private final ClusterClient client;
  private final ClusterTopology clusterTopology;
  private final SourceLoop loop;
  private final RouteSource source;
  private final FabricFeed feed;
  private final RateLimitedLog topologyLog = new RateLimitedLog(RouteConnector.class);
  private volatile TopologySchedule schedule = new TopologySchedule(0, List.of());
  private @Nullable Topology topology;
  private volatile @Nullable RouteProgress progress;

  /** {@code configFile} is the file from which {@code config} was read. */
  public RouteConnector(RoutesConfig config, Path configFile) throws IOException {
    settings = config.createFeedSettings();
    client = config.openClient(configFile);
    clusterTopology = new ClusterTopology(client);
    loop = new SourceLoop(config.getTimeoutS());
    source = config.openSource(configFile, loop);
    feed = new FabricFeed(settings, source);
  }

  /** Runs until the thread is interrupted or the cluster refuses the routes. */
  public void streamRoutes() throws IOException, InterruptedException {
    while (!refreshTopology()) {
      Thread.sleep(TOPOLOGY_POLL_INTERVAL);
    }
    Thread poller = Thread.ofPlatform().daemon().name("route-topology").start(this::followTopology);
    try {
      RouteFeedUploader.uploadBatches(
          client,
          this::awaitBatch,
          new RouteFeedOptions(settings.routeFeeds(), RouteFeedOptions.Timing.LIVE),
          latest -> progress = latest);
    } finally {
      poller.interrupt();
    }
  }

  /** Returns why the connector could not supply routes now, as the writer or after a takeover. */
  public Optional<String> findProblem() {
    RouteProgress latest = progress;
    if (latest == null || latest.waitMs() > MAX_READY_WAIT_MS) {
      return Optional.of("waiting for the cluster");
    }
    return loop.computeValue(() -> feed.countSwitches(SwitchState.KNOWN)) == 0
        ? Optional.of("no switch has delivered its routes")
        : Optional.empty();
  }

  public void collectMetrics(Metrics metrics) {
    loop.runTask(() -> feed.collectMetrics(metrics));
    RouteProgress latest = progress;
    metrics.addGauge(
        "waveline_route_connector_writer",
        "1 for the writer of its switches, 0 for a standby.",
        latest != null && latest.isWriter());
    if (latest != null && latest.committedMs() != Long.MIN_VALUE) {
      metrics.addGauge(
          "waveline_route_connector_lag_seconds",
          "Age of the watermark that the cluster has committed for these switches.",
          (System.currentTimeMillis() - latest.committedMs()) / 1e3);
    }
  }

  @Override
  public void close() {
    loop.runTask(source::close);
    loop.close();
    client.close();
  }

  private RouteBatch awaitBatch() throws InterruptedException {
    Optional<RouteBatch> batch;
    do {
      Thread.sleep(BATCH_INTERVAL);
      batch =
          loop.computeValue(
              () -> {
                applySchedule();
                return feed.takeBatch(loop.getConfirmedMs());
              });
    } while (batch.isEmpty());
    return batch.get();
  }

  private void followTopology() {
    while (true) {
      try {
        Thread.sleep(TOPOLOGY_POLL_INTERVAL);
        var _ = refreshTopology();
      } catch (InvalidInputException | JacksonException failure) {
        topologyLog.logWarning("cannot read the topology; retrying: " + failure.getMessage());
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  /** Returns whether the cluster has answered with a topology. */
  private boolean refreshTopology() {
    try {
      schedule = clusterTopology.fetchSchedule();
    } catch (IOException failure) {
      topologyLog.logWarning("cannot reach the cluster; retrying: " + failure.getMessage());
      return false;
    }
    if (schedule.versions().isEmpty()) {
      topologyLog.logWarning("waiting for a topology; load one with 'waveline connect inventory'");
      return false;
    }
    loop.runTask(this::applySchedule);
    return true;
  }

  /** Runs on the loop, also before each batch, so the watermark never passes a pending change. */
  private void applySchedule() {
    TopologySchedule.Version version =
        schedule.findVersion(System.currentTimeMillis()).orElse(null);
    if (version == null || version.topology().equals(topology)) {
      return;
    }
    Topology present = version.topology();
    topology = present;
    feed.setTopology(present, Math.max(version.fromMs(), loop.getConfirmedMs() + 1));
    LOGGER.info("read a topology of {} switches", present.getSwitchCount());
    settings.addresses().keySet().stream()
        .filter(name -> present.findDevice(name) == Topology.NONE)
        .forEach(name -> topologyLog.logWarning("addresses: the topology has no switch " + name));
  }
}
