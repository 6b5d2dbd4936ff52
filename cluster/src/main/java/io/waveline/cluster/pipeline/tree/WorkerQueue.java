package io.waveline.cluster.pipeline.tree;

import io.waveline.cluster.pipeline.ingest.HeldBatch;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.detector.step.WindowWorker;
import io.waveline.flow.FlowMessage;
import io.waveline.window.WindowContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Passes its inputs to one {@link WindowWorker}, in one task of the compute pool at a time. */
final class WorkerQueue {
  /** About 20 ms of work, so that a query of an earlier window does not wait long for a core. */
  private static final int MAX_TASK_BYTES = 2 << 20;

  /** The batches of a shard follow each other, so that its tables stay in the cache. */
  private static final Comparator<QueuedBatch> BATCH_ORDER =
      Comparator.comparingInt(QueuedBatch::shardIndex).thenComparingInt(QueuedBatch::arrivalIndex);

  @SuppressWarnings("ArrayRecordComponent") // Batches are never compared for equality.
  private record QueuedBatch(int shardIndex, int arrivalIndex, byte[] messages) {}

  private record Request(
      Function<ResumableWorker, List<byte[]>> function, Consumer<List<byte[]>> callback) {}

  private final NodeServices services;
  private final LongSupplier attempt;
  private final CostMeter costs;

  /**
   * By the time up to which their first message needs routes. The worker would count all that wait
   * for a second's routes in one long task, and no longer from the cache.
   */
  private final NavigableMap<Long, Queue<QueuedBatch>> batches = new TreeMap<>();

  private long routedMs = Long.MIN_VALUE;

  private final List<Consumer<WindowWorker>> updates = new ArrayList<>();
  private final Deque<Request> requests = new ArrayDeque<>();
  private @Nullable WindowContext firstContext;
  private final Set<HeldBatch> addedBatches = new LinkedHashSet<>();
  private boolean queried;
  private boolean running;
  private boolean paused;
  private boolean closed;

  /** Created and used on the compute pool. */
  private @Nullable ResumableWorker worker;

  WorkerQueue(NodeServices services, LongSupplier attempt, CostMeter costs) {
    this.services = services;
    this.attempt = attempt;
    this.costs = costs;
  }

  Set<HeldBatch> getBatches() {
    return addedBatches;
  }

  boolean isQueried() {
    return queried;
  }

  /** Requires that there was no query. */
  void addBatch(HeldBatch batch) {
    addedBatches.add(batch);
    long exportTimeMs = new FlowMessage().wrap(batch.messages, 0).getExportTimeMs();
    batches
        .computeIfAbsent(
            services.state().getSettings(batch.windowStartMs).getTracedToMs(exportTimeMs),
            _ -> new PriorityQueue<>(BATCH_ORDER))
        .add(new QueuedBatch(batch.shardIndex, addedBatches.size(), batch.messages));
    startTask();
  }

  void setModel(byte[] model) {
    updates.add(target -> target.setModel(model));
    startTask();
  }

  void setContext(WindowContext context) {
    routedMs =
        context.hasAllRoutes() ? Long.MAX_VALUE : Math.max(routedMs, context.routing().getToMs());
    if (firstContext == null) {
      firstContext = context;
    } else {
      updates.add(target -> target.setContext(context));
    }
    startTask();
  }

  /** Requires that there was no query. */
  void takePartialSummary(Consumer<List<byte[]>> callback) {
    long requestAttempt = attempt.getAsLong();
    requests.add(new Request(target -> target.takePartialSummary(requestAttempt), callback));
    startTask();
  }

  /**
   * Requires the complete context. A partial summary that has not been started is left empty, so
   * that the other workers' counts are merged and sent while this one finishes.
   */
  void answerQuery(byte[] query, Consumer<List<byte[]>> callback) {
    long requestAttempt = attempt.getAsLong();
    while (!queried && !requests.isEmpty()) {
      requests.remove().callback.accept(List.of());
    }
    queried = true;
    requests.add(new Request(target -> target.answerQuery(requestAttempt, query), callback));
    startTask();
  }

  /** A paused worker runs only for a request. */
  void setPaused(boolean isPaused) {
    paused = isPaused;
    startTask();
  }

  /** Also ends the measurement of a running task, which never finishes if it throws. */
  void close() {
    if (running && !closed) {
      costs.finishTask(0);
    }
    closed = true;
  }

  long countReadyBytes() {
    return batches.headMap(routedMs, true).values().stream()
        .flatMap(Queue::stream)
        .mapToLong(batch -> batch.messages.length)
        .sum();
  }

  private boolean hasReadyBatch() {
    return batches.floorKey(routedMs) != null;
  }

  private void startTask() {
    WindowContext context = firstContext;
    if (running
        || closed
        || context == null
        || (requests.isEmpty() && (paused || (!hasReadyBatch() && updates.isEmpty())))) {
      return;
    }
    long byteCount = moveBatchesToUpdates();
    Request request = hasReadyBatch() ? null : requests.poll();
    List<Consumer<WindowWorker>> taskUpdates = List.copyOf(updates);
    updates.clear();
    running = true;
    costs.startTask();
    services
        .stepExecutor()
        .offload(
            attempt.getAsLong(),
            context.startMs(),
            () -> {
              ResumableWorker target =
                  worker != null
                      ? worker
                      : new ResumableWorker(
                          services.stepFactory().createWorker(context, services.counterPool()));
              worker = target;
              taskUpdates.forEach(update -> update.accept(target.getWorker()));
              return request == null ? List.<byte[]>of() : request.function.apply(target);
            },
            answer -> {
              running = false;
              if (!closed) {
                costs.finishTask(byteCount);
              }
              if (request != null) {
                request.callback.accept(answer);
              }
              startTask();
            });
  }

  /** Selects the batches of one task, and returns their size. */
  private long moveBatchesToUpdates() {
    long byteCount = 0;
    List<byte[]> selected = new ArrayList<>();
    while (hasReadyBatch() && byteCount < MAX_TASK_BYTES) {
      Queue<QueuedBatch> earliest = batches.firstEntry().getValue();
      selected.add(earliest.remove().messages);
      if (earliest.isEmpty()) {
        batches.pollFirstEntry();
      }
      byteCount += selected.getLast().length;
    }
    if (!selected.isEmpty()) {
      updates.add(target -> target.addBatches(selected));
    }
    return byteCount;
  }
}
