package io.waveline.cluster.pipeline.tree;

import io.waveline.cluster.pipeline.ingest.HeldBatch;
import io.waveline.cluster.pipeline.ingest.ShardOwner;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.OwnerLoad;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.shard.CounterPool;
import io.waveline.fabric.Topology;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * An owner's analyses of the uncommitted windows. A worker outlasts an attempt that takes none of
 * its shards away.
 */
public final class LocalAnalyses {
  private final NodeServices services;
  private final ShardOwner owner;

  private final NavigableMap<Long, LocalAnalysis> analyses = new TreeMap<>();

  private final CostMeter costs;
  private long attempt;
  private List<Assignment.Shard> shards = List.of();

  /** By descending load. */
  private List<Integer> ownedShards = List.of();

  private long lastWindowBytes;
  private boolean paused;

  public LocalAnalyses(NodeServices services, ShardOwner owner) {
    this.services = services;
    this.owner = owner;
    costs = new CostMeter(services.loop());
    owner.setBatchListener(this::addBatch);
  }

  /** Requires that the owner has dropped the batches of the shards that moved. */
  public void startAttempt(Assignment assignment) {
    attempt = assignment.attempt();
    shards = assignment.shards();

    ownedShards =
        IntStream.range(0, assignment.shards().size())
            .filter(
                shard ->
                    assignment.nodes().get(assignment.shards().get(shard).ownerIndex()).id()
                        == services.localId())
            .boxed()
            .sorted(Comparator.comparingInt(shard -> -assignment.shards().get(shard).loadPpm()))
            .toList();
    setPaused(false);
    boolean hasFailedStep =
        assignment.stepFailures().windowStartMs() >= services.state().getNextWindowStartMs();
    for (Map.Entry<Long, LocalAnalysis> entry : new TreeMap<>(analyses).entrySet()) {
      if (hasFailedStep
          || !entry
              .getValue()
              .continueInAttempt(attempt, owner.listCountedBatches(entry.getKey()), ownedShards)) {
        entry.getValue().close();
        analyses.remove(entry.getKey());
      }
    }
  }

  /** Returns the time that the workers need for the batches that wait only for them. */
  public long estimateBacklogMs() {
    return costs.estimateDurationMs(
        analyses.values().stream().mapToLong(LocalAnalysis::countReadyBytes).sum());
  }

  /** Returns the time that the workers need for all batches of a window, or 0 if unknown. */
  long estimateDurationMs(long startMs) {
    LocalAnalysis analysis = analyses.get(startMs);
    return analysis == null ? 0 : costs.estimateDurationMs(analysis.countBytes());
  }

  /** Returns whether this node owns a shard in the present attempt. */
  boolean hasShards() {
    return !ownedShards.isEmpty();
  }

  /** Starts the work on a window that is still filling. */
  void setModel(long startMs, byte[] model) {
    if (startMs >= services.state().getNextAnalyzedWindowMs()) {
      analyses.computeIfAbsent(startMs, this::createAnalysis).setModel(model);
    }
  }

  /** See {@link LocalAnalysis#takePartialSummary}. */
  void takePartialSummary(long startMs, Consumer<List<byte[]>> onSummaries) {
    analyses.computeIfAbsent(startMs, this::createAnalysis).takePartialSummary(onSummaries);
  }

  /** Requires that the window is frozen. */
  void answerQuery(long startMs, byte[] query, Consumer<List<byte[]>> onSummaries) {
    releaseWindowsBefore(startMs);
    analyses.computeIfAbsent(startMs, this::createAnalysis).answerQuery(query, onSummaries);
  }

  /** Stops or resumes the work that no query waits for. */
  void setPaused(boolean isPaused) {
    paused = isPaused;
    analyses.values().forEach(analysis -> analysis.setPaused(isPaused));
  }

  void releaseWindowsBefore(long startMs) {
    while (!analyses.isEmpty() && analyses.firstKey() < startMs) {
      LocalAnalysis analysis = analyses.pollFirstEntry().getValue();
      lastWindowBytes = analysis.countBytes();
      analysis.close();
    }
  }

  /** Returns the encoded {@link OwnerLoad} of a window that has had a query, or no bytes. */
  byte[] encodeLoad(long startMs) {
    LocalAnalysis analysis = analyses.get(startMs);
    return analysis == null
        ? new byte[0]
        : analysis.computeLoad().writeTo(new BinaryWriter()).toByteArray();
  }

  private void addBatch(HeldBatch batch) {
    LocalAnalysis analysis = analyses.get(batch.windowStartMs);
    if (analysis != null) {
      analysis.addBatch(batch);
    }
  }

  private LocalAnalysis createAnalysis(long startMs) {
    LocalAnalysis analysis =
        new LocalAnalysis(
            services, attempt, startMs, costs, () -> assignWorkers(estimateBytes(startMs)));
    analysis.setPaused(paused);
    owner.listCountedBatches(startMs).forEach(analysis::addBatch);
    return analysis;
  }

  private long estimateBytes(long startMs) {
    return LongStream.of(startMs - Windows.LENGTH_MS, startMs)
        .map(
            windowMs ->
                owner.listCountedBatches(windowMs).stream()
                    .mapToLong(batch -> batch.messages.length)
                    .sum())
        .reduce(lastWindowBytes, Math::max);
  }

  /** Gives each shard, largest first, to the worker with the least load. */
  private Map<Integer, Integer> assignWorkers(long expectedBytes) {
    Topology topology = services.routing().getCurrentTopology();
    long tableBytes = topology == null ? 0 : CounterPool.estimateTableBytes(topology);
    int maxWorkerCount = expectedBytes == 0 ? 1 : services.workerLimit().advanceWindow(tableBytes);
    long workerCount =
        WorkerCounts.selectWorkerCount(
            expectedBytes,
            topology == null ? 0 : topology.getLinkCount(),
            costs.estimateWorkMs(expectedBytes));
    // The cluster's first window starts with its first batch, and has no predecessor's size.
    boolean isSizeKnown = services.state().getLastWindow() != null;
    long[] loads =
        new long[isSizeKnown ? Math.clamp(workerCount, 1, maxWorkerCount) : maxWorkerCount];
    Map<Integer, Integer> workerIndexByShard = new HashMap<>();
    for (int shard : ownedShards) {
      int worker =
          IntStream.range(0, loads.length)
              .boxed()
              .min(Comparator.comparingLong(index -> loads[index]))
              .orElseThrow();
      loads[worker] += shards.get(shard).loadPpm();
      workerIndexByShard.put(shard, worker);
    }
    return workerIndexByShard;
  }
}
