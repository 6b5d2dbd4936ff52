package io.waveline.detector.offline;

import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.coverage.ClosingHeaders;
import io.waveline.detector.offline.WindowReader.ClosedWindow;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.detector.step.IdleWindows;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.WindowResult;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.flow.DatagramSource;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.AdmissionSink;
import io.waveline.flow.admission.CaptureFeed;
import io.waveline.flow.admission.MessageFeed;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Maintenance;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.WindowMaintenance;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AdvisoryFeed;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.AlarmFeed;
import io.waveline.window.verdict.Verdict;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes a stream of datagrams window by window. With one thread, everything runs on the caller's
 * and nothing is read before it is needed; with more, the next window is read during the analysis.
 */
public final class FeedAnalysis implements Closeable {
  /** Supplies the route updates up to a time that it has not supplied before. */
  public interface RouteSource {
    RouteBatch readThrough(long watermarkMs) throws IOException;
  }

  /** A verdict and the events that it added to the alarm feed and to the advisory feed. */
  public record AnalyzedWindow(
      Verdict verdict, List<AlarmEvent> events, List<AdvisoryEvent> advisoryEvents) {}

  private record Input(WindowContext context, List<List<BinaryWriter>> batchesByWorker) {}

  private final Topology topology;
  private final RouteSource routes;
  private final AnalysisSettings settings;
  private final WindowReader reader;
  private final @Nullable ExecutorService threadPool;
  private final WindowAnalyzer analyzer;
  private final RoutingHistory history = new RoutingHistory();
  private final AlarmFeed alarmFeed = new AlarmFeed();
  private final AdvisoryFeed advisoryFeed = new AdvisoryFeed();

  /** The windows that are read and not analyzed. Those after the first are within its horizon. */
  private final Deque<Input> inputs = new ArrayDeque<>();

  private @Nullable CompletableFuture<@Nullable Input> nextInput;
  private boolean hasInput = true;
  private byte[] checkpoint = {};
  private List<Maintenance> maintenance = List.of();
  private @Nullable Verdict lastVerdict;

  /** Takes ownership of {@code source}. */
  public FeedAnalysis(
      Topology topology,
      RouteSource routes,
      DatagramSource source,
      AnalysisSettings settings,
      AdmissionSettings admissionSettings,
      AlarmPolicy policy,
      int threadCount) {
    this(
        topology,
        routes,
        sink -> createFeed(source, admissionSettings, sink, threadCount),
        settings,
        policy,
        threadCount);
  }

  /** Takes ownership of the feed that {@code feedFactory} creates. */
  public FeedAnalysis(
      Topology topology,
      RouteSource routes,
      Function<AdmissionSink, MessageFeed> feedFactory,
      AnalysisSettings settings,
      AlarmPolicy policy,
      int threadCount) {
    this.topology = topology;
    this.routes = routes;
    this.settings = settings;
    reader = new WindowReader(topology, feedFactory, threadCount);
    threadPool = threadCount == 1 ? null : Executors.newFixedThreadPool(threadCount - 1);
    analyzer =
        new WindowAnalyzer(
            threadPool == null ? Parallelism.NONE : new Parallelism(threadPool, threadCount),
            policy);
  }

  /** Decodes {@code source} with a share of the {@code threadCount} threads of an analysis. */
  public static MessageFeed createFeed(
      DatagramSource source,
      AdmissionSettings admissionSettings,
      AdmissionSink sink,
      int threadCount) {
    // Decoding is about a quarter of the work, and each further thread costs two copies.
    return new CaptureFeed(source, admissionSettings, sink, Math.ceilDiv(threadCount, 4));
  }

  /** Call it before the first window. */
  public void setMaintenance(List<Maintenance> periods) {
    maintenance = List.copyOf(periods);
  }

  /** Returns the checkpoint after the latest window. */
  public byte[] getCheckpoint() {
    return checkpoint;
  }

  /** Returns the next window's result, or null after the last window. */
  public @Nullable AnalyzedWindow analyzeNextWindow() {
    int laterCount = (int) (InProcessStep.readHorizonMs(checkpoint) / Windows.LENGTH_MS);
    while (hasInput && inputs.size() <= laterCount) {
      Input next = nextInput == null ? readInput() : nextInput.join();
      nextInput = null;
      hasInput = next != null && inputs.add(next);
    }
    Input input = inputs.poll();
    if (input == null) {
      return null;
    }
    if (threadPool != null && hasInput && nextInput == null) {
      nextInput = CompletableFuture.supplyAsync(this::readInput, threadPool);
    }
    Verdict verdict = computeVerdict(input, Math.min(laterCount, inputs.size()));
    lastVerdict = verdict;
    return new AnalyzedWindow(
        verdict,
        alarmFeed.apply(verdict.window(), verdict.alarmChanges()),
        advisoryFeed.apply(verdict.window(), verdict.advisoryChanges()));
  }

  /** Describes the skipped datagrams. Call it after the last window. */
  public List<String> formatWarnings() {
    return reader.formatWarnings();
  }

  @Override
  public void close() throws IOException {
    if (threadPool != null) {
      threadPool.close();
    }
    reader.close();
  }

  private Verdict computeVerdict(Input input, int laterCount) {
    if (lastVerdict != null
        && IdleWindows.isIdle(lastVerdict.window())
        && input.batchesByWorker().stream().allMatch(List::isEmpty)) {
      return lastVerdict.withWindow(IdleWindows.createLine(input.context().startMs()));
    }
    WindowResult result =
        analyzer.analyzeWindow(
            input.context(),
            checkpoint,
            input.batchesByWorker(),
            collectClosingHeaders(input.context().startMs(), laterCount),
            (worker, batch) -> worker.addBatch(batch.getBuffer(), 0, batch.size()));
    input.batchesByWorker().forEach(reader::releaseBatches);
    checkpoint = result.checkpoint();
    return result.verdict();
  }

  private ClosingHeaders collectClosingHeaders(long startMs, int laterCount) {
    ClosingHeaders.Collector collector =
        new ClosingHeaders.Collector(startMs, (int) (laterCount * Windows.LENGTH_MS));
    inputs.stream()
        .limit(laterCount)
        .flatMap(later -> later.batchesByWorker().stream())
        .flatMap(List::stream)
        .forEach(
            batch ->
                FlowMessage.forEach(batch.getBuffer(), 0, batch.size(), collector::addMessage));
    return collector.build();
  }

  private @Nullable Input readInput() {
    try {
      ClosedWindow window = reader.readWindow();
      if (window == null) {
        return null;
      }
      history.apply(routes.readThrough(settings.getRoutingToMs(window.startMs())));
      history.discardBefore(settings.getRoutingFromMs(window.startMs()));
      return new Input(
          WindowContext.create(window.startMs(), topology, topology, history, settings)
              .withMaintenance(
                  WindowMaintenance.selectPeriods(maintenance, window.startMs(), settings)),
          window.batchesByWorker());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
