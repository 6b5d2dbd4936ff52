package io.waveline.cluster.pipeline.tree;

import io.waveline.cluster.pipeline.ingest.HeldBatch;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.OwnerLoad;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.WindowInputVersions;
import io.waveline.common.Windows;
import io.waveline.window.WindowContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One owner's workers for one window, each with whole shards. They get each batch as it arrives,
 * and each second of routes as it is committed.
 */
final class LocalAnalysis {
  private static final Logger LOG = LoggerFactory.getLogger(LocalAnalysis.class);
  private static final long ROUTE_STEP_MS = 1_000;

  private final NodeServices services;

  private final long windowStartMs;
  private final Supplier<Map<Integer, Integer>> assignWorkers;
  private final CostMeter costs;
  private final Map<Integer, Integer> workerIndexByShard = new HashMap<>();

  private final Map<Integer, WorkerQueue> workers = new TreeMap<>();
  private LoadMeter meter = new LoadMeter();
  private @Nullable WindowContext context;

  /** The inputs that both the model and the workers' context refer to, or null if unknown. */
  private @Nullable WindowInputVersions inputVersions;

  private long attempt;
  private byte @Nullable [] model;
  private int parallelWorkerCount;
  private boolean paused;
  private Runnable onAllRoutes = () -> {};

  /** Answers a request for the partial summary that still waits for routes. */
  private Runnable cancelPartialRequest = () -> {};

  LocalAnalysis(
      NodeServices services,
      long attempt,
      long windowStartMs,
      CostMeter costs,
      Supplier<Map<Integer, Integer>> assignWorkers) {
    this.services = services;
    this.attempt = attempt;
    this.windowStartMs = windowStartMs;
    ClusterState state = services.state();
    inputVersions =
        state.getAttempt() == attempt && !state.isAttemptFenced()
            ? WindowInputVersions.of(state, windowStartMs)
            : null;
    this.costs = costs;
    this.assignWorkers = assignWorkers;
  }

  /** Without this call, the workers start with the first query. */
  void setModel(byte[] newModel) {
    if (!Arrays.equals(model, newModel)) {
      model = newModel;
      workers.values().forEach(worker -> worker.setModel(newModel));
    }
  }

  /**
   * Continues in a new attempt with the workers that lost no batch, unless there is none or the
   * inputs have changed. Returns whether it does.
   */
  boolean continueInAttempt(
      long newAttempt, List<HeldBatch> countedBatches, List<Integer> ownedShards) {
    Set<HeldBatch> counted = new HashSet<>(countedBatches);
    for (WorkerQueue worker : List.copyOf(workers.values())) {
      if (!counted.containsAll(worker.getBatches())) {
        worker.close();
        workers.values().remove(worker);
      }
    }
    if (workers.isEmpty()
        || !WindowInputVersions.of(services.state(), windowStartMs).equals(inputVersions)) {
      return false;
    }
    attempt = newAttempt;
    int firstIndex =
        workers.values().stream().anyMatch(WorkerQueue::isQueried)
            ? Collections.max(workerIndexByShard.values()) + 1
            : 0;
    ownedShards.forEach(
        shard ->
            workerIndexByShard.putIfAbsent(
                shard, firstIndex + workerIndexByShard.size() % parallelWorkerCount));
    // A request of the previous attempt gets no answer.
    onAllRoutes = () -> {};
    context = null;
    loadContextAfter(windowStartMs);
    meter = new LoadMeter();
    countedBatches.forEach(this::addBatch);
    return true;
  }

  void addBatch(HeldBatch batch) {
    if (workers.isEmpty()) {
      workerIndexByShard.putAll(assignWorkers.get());
      parallelWorkerCount = Collections.max(workerIndexByShard.values()) + 1;
      loadContextAfter(windowStartMs);
    }
    meter.addBatch(batch);
    Integer index = workerIndexByShard.get(batch.shardIndex);
    WorkerQueue worker = workers.computeIfAbsent(index, _ -> createWorker());
    if (worker.getBatches().contains(batch)) {
      return;
    }
    if (worker.isQueried()) {
      // The batch missed the freeze of an earlier attempt.
      WorkerQueue replacement = createWorker();
      worker.close();
      worker.getBatches().forEach(replacement::addBatch);
      workers.put(index, replacement);
      worker = replacement;
    }
    worker.addBatch(batch);
  }

  OwnerLoad computeLoad() {
    long workMs = costs.takeEstimateMs(countBytes());
    LOG.debug("window {}: {} bytes take {} ms of work", windowStartMs, countBytes(), workMs);
    return meter.computeLoad(services.localId(), workMs);
  }

  long countReadyBytes() {
    return workers.values().stream().mapToLong(WorkerQueue::countReadyBytes).sum();
  }

  long countBytes() {
    return meter.countBytes();
  }

  /**
   * Passes the counts so far to {@code onSummaries} once all routes are there, or none if the query
   * comes first.
   */
  void takePartialSummary(Consumer<List<byte[]>> onSummaries) {
    List<WorkerQueue> counting =
        workers.values().stream().filter(worker -> !worker.isQueried()).toList();
    if (counting.isEmpty()) {
      onSummaries.accept(List.of());
    } else if (context == null || !context.hasAllRoutes()) {
      onAllRoutes = () -> takePartialSummary(onSummaries);
      cancelPartialRequest = () -> onSummaries.accept(List.of());
    } else {
      cancelPartialRequest = () -> {};
      gatherSummaries(counting, WorkerQueue::takePartialSummary, onSummaries);
    }
  }

  /** Passes the workers' answers to {@code onSummaries}. */
  void answerQuery(byte[] query, Consumer<List<byte[]>> onSummaries) {

    cancelPartialRequest.run();
    cancelPartialRequest = () -> {};
    if (workers.isEmpty()) {
      onSummaries.accept(List.of());
      return;
    }
    if (context == null || !context.hasAllRoutes()) {
      onAllRoutes = () -> answerQuery(query, onSummaries);
      return;
    }
    long startMs = services.loop().getMonotonicMs();
    Consumer<List<byte[]>> onAnswers =
        summaries -> {
          LOG.debug(
              "window {}: {} workers answered ({} bytes) in {} ms",
              windowStartMs,
              workers.size(),
              summaries.stream().mapToLong(summary -> summary.length).sum(),
              services.loop().getMonotonicMs() - startMs);
          onSummaries.accept(summaries);
        };
    gatherSummaries(
        List.copyOf(workers.values()),
        (worker, callback) -> worker.answerQuery(query, callback),
        onAnswers);
  }

  private void gatherSummaries(
      List<WorkerQueue> sources,
      BiConsumer<WorkerQueue, Consumer<List<byte[]>>> request,
      Consumer<List<byte[]>> onSummaries) {
    List<List<byte[]>> answers = new ArrayList<>();
    for (WorkerQueue worker : sources) {
      request.accept(
          worker,
          answer -> {
            answers.add(answer);
            if (answers.size() == sources.size()) {
              onSummaries.accept(answers.stream().flatMap(List::stream).toList());
            }
          });
    }
  }

  void setPaused(boolean isPaused) {
    paused = isPaused;
    workers.values().forEach(worker -> worker.setPaused(isPaused));
  }

  void close() {
    workers.values().forEach(WorkerQueue::close);
    workers.clear();
  }

  /**
   * Requests the routes of the first export second that those up to {@code routedMs} do not cover.
   */
  private void loadContextAfter(long routedMs) {
    long neededMs =
        services.state().getSettings(windowStartMs).getRoutingToMs(windowStartMs)
            - Windows.LENGTH_MS;
    do {
      neededMs += ROUTE_STEP_MS;
    } while (neededMs <= routedMs);
    services.loadAttemptContext(attempt, windowStartMs, neededMs, this::setContext);
  }

  private void setContext(WindowContext newContext) {
    if (workers.isEmpty()) {
      return;
    }
    // Maintenance can change without a fence until the window's first context is loaded.
    if (!WindowInputVersions.of(services.state(), windowStartMs).equals(inputVersions)) {
      inputVersions = null;
    }
    context = newContext;
    workers.values().forEach(worker -> worker.setContext(newContext));
    if (newContext.hasAllRoutes()) {
      onAllRoutes.run();
    } else {
      loadContextAfter(newContext.routing().getToMs());
    }
  }

  private WorkerQueue createWorker() {
    WorkerQueue worker = new WorkerQueue(services, () -> attempt, costs);
    worker.setPaused(paused);
    if (model != null) {
      worker.setModel(model);
    }
    if (context != null) {
      worker.setContext(context);
    }
    return worker;
  }
}
