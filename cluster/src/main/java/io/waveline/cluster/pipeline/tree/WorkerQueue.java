package io.waveline.cluster.pipeline.tree;

import io.waveline.analysis.WindowContext;
import io.waveline.analysis.step.WindowWorker;
import io.waveline.cluster.pipeline.ingest.HeldBatch;
import io.waveline.cluster.pipeline.node.NodeServices;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Passes its inputs to one {@link WindowWorker}, in one task of the compute pool at a time. */
final class WorkerQueue {
  /** About 20 ms of work, so that a query of an earlier window does not wait long for a core. */
  private static final int MAX_TASK_BYTES = 1 << 20;

  private record Request(
      Function<ResumableWorker, List<byte[]>> function, Consumer<List<byte[]>> callback) {}

  private final NodeServices services;
  private final LongSupplier attempt;
  private final CostMeter costs;
  private final Deque<byte[]> batches = new ArrayDeque<>();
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
    batches.add(batch.messages);
    startTask();
  }

  void setModel(byte[] model) {
    updates.add(target -> target.setModel(model));
    startTask();
  }

  void setContext(WindowContext context) {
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

  /** Requires the complete context. */
  void answerQuery(byte[] query, Consumer<List<byte[]>> callback) {
    long requestAttempt = attempt.getAsLong();
    queried = true;
    requests.add(new Request(target -> target.answerQuery(requestAttempt, query), callback));
    startTask();
  }

  /** A paused worker runs only for a request. */
  void setPaused(boolean isPaused) {
    paused = isPaused;
    startTask();
  }

  void close() {
    closed = true;
  }

  private void startTask() {
    WindowContext context = firstContext;
    if (running
        || closed
        || context == null
        || (requests.isEmpty() && (paused || (batches.isEmpty() && updates.isEmpty())))) {
      return;
    }
    long byteCount = moveBatchesToUpdates();
    Request request = batches.isEmpty() ? requests.poll() : null;
    List<Consumer<WindowWorker>> taskUpdates = List.copyOf(updates);
    updates.clear();
    running = true;
    long startMs = services.loop().getMonotonicMs();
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
              costs.addTask(byteCount, services.loop().getMonotonicMs() - startMs);
              if (request != null) {
                request.callback.accept(answer);
              }
              startTask();
            });
  }

  /** Selects the batches of one task, and returns their size. */
  private long moveBatchesToUpdates() {
    long byteCount = 0;
    while (!batches.isEmpty() && byteCount < MAX_TASK_BYTES) {
      byte[] batch = batches.remove();
      byteCount += batch.length;
      updates.add(target -> target.addBatch(batch));
    }
    return byteCount;
  }
}
