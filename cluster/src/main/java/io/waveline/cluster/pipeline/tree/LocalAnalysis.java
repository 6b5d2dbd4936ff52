package io.waveline.cluster.pipeline.tree;

import io.waveline.analysis.WindowContext;
import io.waveline.analysis.step.Summaries;
import io.waveline.analysis.step.WindowWorker;
import io.waveline.cluster.pipeline.ingest.HeldBatch;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.OwnerLoad;
import io.waveline.cluster.state.ClusterState;
import io.waveline.common.Windows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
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
  private final Set<HeldBatch> batches = new HashSet<>();
  private final Map<Integer, WorkerQueue> workers = new TreeMap<>();
  private final LoadMeter meter = new LoadMeter();
  private @Nullable WindowContext context;

  /** The topologies and settings that the model and the workers refer to, or none if unknown. */
  private final List<Object> inputVersions;

  private long attempt;
  private byte @Nullable [] model;
  private boolean queried;
  private boolean paused;
  private Runnable onAllRoutes = () -> {};

  /** What the workers leave out of their first answers. */
  private final List<byte[]> partialSummaries = new ArrayList<>();

  /** The attempt whose localizer gets {@link #partialSummaries} apart from the next answer. */
  private long partialAttempt;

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
            ? listInputVersions(state, windowStartMs)
            : List.of();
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
   * Continues in a new attempt, unless a query has come, a batch has left or the inputs have
   * changed. Returns whether it does.
   */
  boolean continueInAttempt(
      long newAttempt, List<HeldBatch> countedBatches, List<Integer> ownedShards) {
    if (queried
        || !inputVersions.equals(listInputVersions(services.state(), windowStartMs))
        || batches.isEmpty()
        || !new HashSet<>(countedBatches).containsAll(batches)) {
      return false;
    }
    attempt = newAttempt;
    int workerCount = Collections.max(workerIndexByShard.values()) + 1;
    ownedShards.forEach(
        shard -> workerIndexByShard.putIfAbsent(shard, workerIndexByShard.size() % workerCount));
    // A request of the previous attempt gets no answer.
    onAllRoutes = () -> {};
    context = null;
    loadContextAfter(windowStartMs);
    countedBatches.stream().filter(batch -> !batches.contains(batch)).forEach(this::addBatch);
    return true;
  }

  void addBatch(HeldBatch batch) {
    batches.add(batch);
    if (workers.isEmpty()) {
      workerIndexByShard.putAll(assignWorkers.get());
      loadContextAfter(windowStartMs);
    }
    meter.addBatch(batch);
    workers
        .computeIfAbsent(workerIndexByShard.get(batch.shardIndex), _ -> createWorker())
        .addBatch(batch.messages);
  }

  OwnerLoad computeLoad() {
    long workMs = costs.takeEstimateMs(countBytes());
    LOG.debug("window {}: {} bytes take {} ms of work", windowStartMs, countBytes(), workMs);
    return meter.computeLoad(services.localId(), workMs);
  }

  long countBytes() {
    return meter.countBytes();
  }

  /**
   * Passes the counts so far to {@code onSummary} once all routes are there, or no bytes if the
   * query comes first.
   */
  void takePartialSummary(Consumer<byte[]> onSummary) {
    if (workers.isEmpty() || queried) {
      onSummary.accept(new byte[0]);
    } else if (context == null || !context.hasAllRoutes()) {
      onAllRoutes = () -> takePartialSummary(onSummary);
      cancelPartialRequest = () -> onSummary.accept(new byte[0]);
    } else {
      cancelPartialRequest = () -> {};
      partialAttempt = attempt;
      requestFromWorkers(
          worker -> worker.takePartialSummary().orElse(new byte[0]),
          answers -> {
            answers.stream().filter(answer -> answer.length > 0).forEach(partialSummaries::add);
            mergeSummaries(List.copyOf(partialSummaries), onSummary);
          });
    }
  }

  /** Passes the workers' merged answers to {@code onSummary}, or no bytes if there are none. */
  void answerQuery(byte[] query, Consumer<byte[]> onSummary) {
    queried = true;
    cancelPartialRequest.run();
    cancelPartialRequest = () -> {};
    if (workers.isEmpty()) {
      onSummary.accept(new byte[0]);
      return;
    }
    if (context == null || !context.hasAllRoutes()) {
      onAllRoutes = () -> answerQuery(query, onSummary);
      return;
    }
    long startMs = services.loop().getMonotonicMs();
    Consumer<byte[]> onMerged =
        summary -> {
          LOG.debug(
              "window {}: {} workers answered ({} bytes) in {} ms",
              windowStartMs,
              workers.size(),
              summary.length,
              services.loop().getMonotonicMs() - startMs);
          onSummary.accept(summary);
        };
    requestFromWorkers(
        worker -> worker.answer(query),
        answers -> {
          if (partialAttempt != attempt) {
            answers.addAll(partialSummaries);
          }
          partialSummaries.clear();
          mergeSummaries(answers, onMerged);
        });
  }

  private void requestFromWorkers(
      Function<WindowWorker, byte[]> function, Consumer<List<byte[]>> onAnswers) {
    List<byte[]> answers = new ArrayList<>();
    int workerCount = workers.size();
    for (WorkerQueue worker : workers.values()) {
      worker.submitRequest(
          function,
          answer -> {
            answers.add(answer);
            if (answers.size() == workerCount) {
              onAnswers.accept(answers);
            }
          });
    }
  }

  private void mergeSummaries(List<byte[]> summaries, Consumer<byte[]> onMerged) {
    if (summaries.size() > 1) {
      services
          .stepExecutor()
          .offload(attempt, windowStartMs, () -> Summaries.merge(summaries), onMerged);
    } else {
      onMerged.accept(summaries.isEmpty() ? new byte[0] : summaries.getFirst());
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

  private static List<Object> listInputVersions(ClusterState state, long startMs) {
    return List.of(
        state.getTopologyHash(startMs),
        state.getTopologyHash(startMs - Windows.LENGTH_MS),
        state.getSettings(startMs));
  }
}
