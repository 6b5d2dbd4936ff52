package io.waveline.relay.replay;

import io.waveline.common.FileChecks;
import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.SflowAgents;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.AdmissionSink;
import io.waveline.flow.admission.CaptureFeed;
import io.waveline.flow.admission.ProblemSummary;
import io.waveline.flow.admission.Refusal;
import io.waveline.flow.capture.CaptureMerger;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.protocol.sender.BlockingSender;
import io.waveline.protocol.sender.MessageBatch;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.protocol.sender.OutcomeCounts.Count;
import io.waveline.protocol.sender.RouteFeedOptions;
import io.waveline.protocol.sender.SenderListener;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.system.SystemRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.exc.JacksonIOException;

/** Sends one dataset to a cluster and waits until its last window is published. */
public final class Replay {
  /**
   * The parameters of a replay.
   *
   * @param speed capture seconds per second, or 0 for no pacing
   * @param threadCount the number of decoding threads
   */
  public record Options(
      Path dataset,
      double speed,
      @Nullable Path ackLog,
      AdmissionSettings admission,
      int threadCount) {
    public Options {
      if (!(speed >= 0) || Double.isInfinite(speed)) {
        throw new InvalidInputException("speed must be 0 or a positive number, got " + speed);
      }
      if (threadCount < 1) {
        throw new InvalidInputException("threads must be at least 1, got " + threadCount);
      }
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(Replay.class);
  private static final long MIN_FUTURE_LEAD_MS = 60_000;
  private static final int PROGRESS_INTERVAL_MESSAGES = 1024;

  private final Options options;
  private final OutcomeCounts counts = new OutcomeCounts();
  private final ProblemSummary problems = new ProblemSummary();
  private volatile @Nullable BlockingSender sender;
  private volatile @Nullable AckLog ackLog;

  public Replay(Options options) {
    this.options = options;
  }

  public Replay(Path dataset, double speed, @Nullable Path ackLog) {
    this(new Options(dataset, speed, ackLog, AdmissionSettings.DEFAULTS, 1));
  }

  /**
   * Runs the replay, once. Nothing is sent before the whole route file has been checked.
   *
   * @param onProgress receives the fraction of the captures that has been read
   * @return the totals by status
   */
  public SortedMap<String, Count> run(ClusterClient cluster, DoubleConsumer onProgress)
      throws IOException {
    long startNs = System.nanoTime();
    if (!FileChecks.isDirectory(options.dataset())) {
      throw new InvalidInputException(options.dataset() + ": no such dataset directory");
    }
    Path routeFile = options.dataset().resolve("routes.jsonl");
    CompletableFuture<Optional<Topology>> topology =
        CompletableFuture.supplyAsync(this::loadTopology);
    CompletableFuture<?> validation =
        topology.thenAcceptAsync(loaded -> validateRoutes(routeFile, loaded.orElse(null)));
    try (RouteFeedReader routes = RouteFeedReader.open(routeFile, null);
        CaptureFeed feed = openFeed(topology.exceptionally(_ -> Optional.empty()), onProgress)) {
      long firstCaptureUs = feed.peekCaptureTimeUs();
      RouteBatch tables =
          firstCaptureUs == Long.MAX_VALUE
              ? null
              : routes.readTables(firstCaptureUs / 1000 - Windows.LENGTH_MS);
      awaitValidation(validation);
      List<Endpoint> seeds = cluster.discoverSeeds().endpoints();
      try (AckLog log = options.ackLog() == null ? null : new AckLog(options.ackLog());
          SystemRuntime runtime = new SystemRuntime("replay", 1, cluster.getCredentials());
          BlockingSender opened =
              new BlockingSender(
                  runtime.getLoop(),
                  runtime.getNetwork(),
                  seeds,
                  BlockingSender.getDefaultBufferBytes(),
                  new OutcomeRecorder())) {
        ackLog = log;
        sender = opened;
        if (tables != null) {
          if (firstCaptureUs / 1000 > runtime.getLoop().getWallClockMs() + MIN_FUTURE_LEAD_MS) {
            opened.setRouteTiming(RouteFeedOptions.Timing.FUTURE_DATASET);
          }
          opened.addRoutes(tables);
          opened.connect();
          Pace pace = new Pace(options.speed(), startNs, firstCaptureUs);
          new FeedDriver(feed, opened, routes::readThrough, tables.getWatermarkMs(), pace).run();
        }
        for (RouteBatch batch = routes.readBatch(); batch != null; batch = routes.readBatch()) {
          opened.addRoutes(batch);
          opened.advanceWatermark(feed.getWatermarkMs());
        }
        opened.finish(feed.getWatermarkMs());
      }
    }
    problems.formatLines().forEach(LOGGER::warn);
    return counts.getSnapshot();
  }

  private CaptureFeed openFeed(
      CompletableFuture<Optional<Topology>> topology, DoubleConsumer onProgress)
      throws IOException {
    CaptureMerger captures =
        CaptureMerger.openDirectory(options.dataset().resolve("flows"), LOGGER::warn);
    Runnable reportProgress =
        () -> onProgress.accept((double) captures.getConsumedBytes() / captures.getTotalBytes());
    SflowAgents.Inventory inventory =
        (high, low) ->
            topology
                .join()
                .filter(loaded -> loaded.findSwitch(high, low) != Topology.NONE)
                .isPresent();
    return new CaptureFeed(
        SflowAgents.resolveExporters(captures, inventory),
        options.admission(),
        new MessageForwarder(reportProgress),
        options.threadCount());
  }

  private Optional<Topology> loadTopology() {
    try {
      return FileChecks.exists(options.dataset().resolve(Topology.DEVICES_FILE_NAME))
          ? Optional.of(Topology.load(options.dataset()))
          : Optional.empty();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void validateRoutes(Path routeFile, @Nullable Topology topology) {
    try {
      RouteFeedReader.validate(routeFile, topology);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void awaitValidation(CompletableFuture<?> validation) throws IOException {
    try {
      validation.join();
    } catch (CompletionException failure) {
      switch (failure.getCause()) {
        case UncheckedIOException cause -> throw cause.getCause();
        case InvalidInputException cause -> throw cause;
        case null, default -> throw failure;
      }
    }
  }

  private BlockingSender getSender() {
    return Objects.requireNonNull(sender);
  }

  private final class MessageForwarder implements AdmissionSink {
    private final Runnable reportProgress;
    private long messageCount;

    MessageForwarder(Runnable reportProgress) {
      this.reportProgress = reportProgress;
    }

    @Override
    public void onMessage(FlowMessage message) {
      getSender().add(message);
      problems.onMessage(message);
      if (++messageCount % PROGRESS_INTERVAL_MESSAGES == 0) {
        reportProgress.run();
      }
    }

    @Override
    public void onRefusal(Refusal refusal) {
      // Templates outside the dataset's windows have taken effect, and carry no record to refuse.
      boolean isAccepted = refusal.reason() == Refusal.Reason.NO_WINDOW;
      String status = isAccepted ? OutcomeCounts.ACKED : refusal.reason().getLabel();
      counts.add(status, 1, refusal.recordCount());
      problems.onRefusal(refusal);
      AckLog log = ackLog;
      if (log != null) {
        log.writeRefusal(refusal, status, isAccepted ? null : refusal.detail());
      }
    }

    @Override
    public void onWarning(IpAddress exporter, String warning) {
      problems.onWarning(exporter, warning);
    }
  }

  private final class OutcomeRecorder implements SenderListener {

    @Override
    public void onOutcome(MessageBatch batch, Outcome outcome, long latencyMs) {
      String reason =
          switch (outcome) {
            case ACKED, RETRY -> null;
            case LATE, SKIPPED -> "its window was published without it";
            case EXPIRED -> "its window is past retention, so it may or may not have been counted";
          };
      recordBatch(batch, OutcomeCounts.getStatus(outcome), reason);
    }

    @Override
    public void onBatchRefused(MessageBatch batch, String reason) {
      recordBatch(batch, OutcomeCounts.REFUSED, reason);
    }

    @Override
    public void onRoutesRefused(String reason) {
      getSender().abort(new InvalidInputException("the cluster refused the routes: " + reason));
    }

    private void recordBatch(MessageBatch batch, String status, @Nullable String reason) {
      counts.add(status, batch.messageCount(), batch.recordCount());
      AckLog log = ackLog;
      try {
        if (log != null) {
          log.writeBatch(batch, status, reason);
        }
      } catch (JacksonIOException failure) {
        getSender()
            .abort(
                new UncheckedIOException("cannot write " + options.ackLog(), failure.getCause()));
      }
    }
  }
}
