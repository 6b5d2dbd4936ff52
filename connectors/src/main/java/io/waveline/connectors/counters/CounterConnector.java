package io.waveline.connectors.counters;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Metrics;
import io.waveline.connectors.ClusterTopology;
import io.waveline.connectors.ConcurrentRequests;
import io.waveline.connectors.OutcomeCounter;
import io.waveline.connectors.TopologySchedule;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.system.SystemRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls all configured sources, and sends their port counters to a cluster. */
public final class CounterConnector implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CounterConnector.class);
  private static final long WARNING_INTERVAL_MS = 600_000;
  private static final int MAX_WARNINGS_PER_INTERVAL = 20;

  private final InstantSource clock;
  private final ClusterClient client;
  private final ClusterTopology clusterTopology;
  private final SystemRuntime runtime;
  private final CounterSender sender;
  private final List<CounterSource> sources = new ArrayList<>();
  private final List<CounterPoller> pollers = new ArrayList<>();
  private final OutcomeCounts counts = new OutcomeCounts();
  private final AtomicLong failureCount = new AtomicLong();
  private final Set<String> loggedWarnings = ConcurrentHashMap.newKeySet();
  private final Set<String> loggedFailures = ConcurrentHashMap.newKeySet();
  private TopologySchedule schedule = new TopologySchedule(0, List.of());
  private CounterPoller.@Nullable Context context;
  private long nextWarningResetMs;
  private volatile @Nullable String latestFailure;

  /** Blocks until the cluster answers. */
  public CounterConnector(CountersConfig config, Path configFile, InstantSource clock)
      throws IOException {
    this.clock = clock;
    for (PrometheusConfig entry : config.prometheus()) {
      String label = entry.url() + " (" + entry.preset().name().toLowerCase(Locale.ROOT) + "): ";
      Consumer<String> warnings = warning -> logOnce(loggedWarnings, label + warning);
      sources.add(new PrometheusSource(entry, configFile, warnings));
      pollers.add(new CounterPoller(sources.getLast(), entry.preset(), warnings));
    }
    client = config.openClient(configFile);
    clusterTopology = new ClusterTopology(client);
    List<Endpoint> seeds = client.discoverSeeds().endpoints();
    runtime = new SystemRuntime("counters", 1, client.getCredentials());
    sender = new CounterSender(runtime, client, seeds, clock, counts);
  }

  /**
   * Sends what the sources have scraped since the previous call. A failure is logged and counted.
   */
  public void pollSources() throws IOException {
    long nowMs = clock.millis();
    if (nowMs >= nextWarningResetMs) {
      nextWarningResetMs = nowMs + WARNING_INTERVAL_MS;
      loggedWarnings.clear();
      loggedFailures.clear();
    }
    long previousFailureCount = failureCount.get();
    refreshTopology(nowMs);
    CounterPoller.Context current = context;
    if (current != null) {
      var _ =
          ConcurrentRequests.sendAll(
              pollers,
              pollers.size(),
              poller -> {
                try {
                  poller.pollSource(
                      current,
                      nowMs,
                      sample -> sender.addSample(sample, current.version().untilMs()));
                } catch (IOException | InvalidInputException failure) {
                  recordFailure(failure);
                }

                return poller;
              });
    }
    if (failureCount.get() == previousFailureCount) {
      latestFailure = null;
    }
  }

  public OutcomeCounts getCounts() {
    return counts;
  }

  public void collectMetrics(Metrics metrics) {
    OutcomeCounter.collectMetrics(metrics, "waveline_counter_connector_messages", counts);
    metrics.addCounter(
        "waveline_counter_connector_failures",
        "Requests to Prometheus or to the cluster that failed.",
        failureCount.get());
  }

  /** Returns the latest failure, unless a whole poll has succeeded since. */
  public Optional<String> findProblem() {
    return Optional.ofNullable(latestFailure);
  }

  @Override
  public void close() {
    sender.close();
    sources.forEach(CounterSource::close);
    client.close();
    runtime.close();
  }

  private void refreshTopology(long nowMs) {
    try {
      schedule = clusterTopology.fetchSchedule();
    } catch (IOException | InvalidInputException failure) {
      recordFailure(failure);
    }
    TopologySchedule.Version version = schedule.findVersion(nowMs).orElse(null);
    if (version != null && (context == null || !context.version().equals(version))) {
      context = new CounterPoller.Context(version);
    }
  }

  private void recordFailure(Exception failure) {
    failureCount.incrementAndGet();
    latestFailure = failure.getMessage();
    logOnce(loggedFailures, String.valueOf(failure.getMessage()));
  }

  private static void logOnce(Set<String> logged, String warning) {
    if (logged.size() < MAX_WARNINGS_PER_INTERVAL && logged.add(warning)) {
      LOGGER.warn("{}", warning);
    }
  }
}
