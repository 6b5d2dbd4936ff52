package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.AttemptReport;
import io.waveline.cluster.pipeline.protocol.OwnerLoad;
import io.waveline.cluster.pipeline.protocol.ShardLoad;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.cluster.pipeline.tree.TreeNode;
import io.waveline.cluster.state.ClusterState;
import io.waveline.common.BinaryReader;
import io.waveline.runtime.EventLoop;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Collects and averages the owners' loads over the latest windows of one attempt. */
final class LoadTracker {
  /** Loads are averaged over about this many windows, and reported after as many. */
  private static final int WINDOW_COUNT = 2;

  /**
   * The median of this many windows shows the speed, despite a pause. An attempt's first window
   * does not count: it includes repeated work.
   */
  private static final int COST_WINDOW_COUNT = 3;

  private final EventLoop loop;
  private final TreeNode root;
  private final long attempt;
  private final long[] byteCounts;

  /** For each shard and recent window, the work for each byte. */
  private final double[][] byteCostsUs;

  private final long[] mainSenderIds;
  private int windowCount;

  private long queriedAtMs;
  private long countRoundMs;
  private long lastCountRoundMs;
  private boolean isCounting;

  /** Whether the latest loads were collected in a long count round that is still running. */
  private boolean isDelayed;

  private long unmeasuredWindowMs = ClusterState.NO_WINDOW;

  LoadTracker(EventLoop loop, TreeNode root, Assignment assignment) {
    this.loop = loop;
    this.root = root;
    attempt = assignment.attempt();
    int shardCount = assignment.shards().size();
    byteCounts = new long[shardCount];
    byteCostsUs = new double[shardCount][COST_WINDOW_COUNT];
    mainSenderIds = new long[shardCount];
  }

  void startCountRound(long windowStartMs) {
    queriedAtMs = loop.getMonotonicMs();
    unmeasuredWindowMs = windowStartMs;
    isCounting = true;
  }

  void finishCountRound() {
    long durationMs = loop.getMonotonicMs() - queriedAtMs;
    countRoundMs = Math.min(durationMs, lastCountRoundMs);
    lastCountRoundMs = durationMs;
    isCounting = false;
    isDelayed = false;
    requestLoads();
  }

  /** Measures the owners without waiting for a slow one's answer. */
  void onTick() {
    if (isCounting && loop.getMonotonicMs() - queriedAtMs >= AttemptReport.LONG_COUNT_ROUND_MS) {
      countRoundMs = loop.getMonotonicMs() - queriedAtMs;
      requestLoads();
    }
  }

  long getCountRoundMs() {
    return countRoundMs;
  }

  private void requestLoads() {
    if (unmeasuredWindowMs != ClusterState.NO_WINDOW) {
      root.executeRequest(
          TreeRequest.withoutQuery(TreeRequest.Type.LOAD, attempt, unmeasuredWindowMs),
          answer -> {
            isDelayed = isCounting && unmeasuredWindowMs == ClusterState.NO_WINDOW;
            answer.ifPresent(this::addWindow);
          });
      unmeasuredWindowMs = ClusterState.NO_WINDOW;
    }
  }

  /** Adds the concatenated {@link OwnerLoad}s of one window. */
  private void addWindow(byte[] encodedLoads) {
    int weight = Math.min(++windowCount, WINDOW_COUNT);
    Arrays.setAll(byteCounts, shard -> byteCounts[shard] - byteCounts[shard] / weight);

    for (BinaryReader reader = new BinaryReader(encodedLoads); reader.getRemaining() > 0; ) {
      OwnerLoad load = OwnerLoad.readFrom(reader);
      long ownerBytes = load.shards().stream().mapToLong(OwnerLoad.Shard::byteCount).sum();
      for (OwnerLoad.Shard shard : load.shards()) {
        byteCounts[shard.index()] += shard.byteCount() / weight;
        byteCostsUs[shard.index()][windowCount % COST_WINDOW_COUNT] =
            windowCount == 1 ? 0 : 1e3 * (double) load.workMs() / (double) ownerBytes;
        mainSenderIds[shard.index()] = shard.mainSenderId();
      }
    }
  }

  List<ShardLoad> listShardLoads(SenderTracker senders) {
    return IntStream.range(0, windowCount < WINDOW_COUNT ? 0 : byteCounts.length)
        .mapToObj(
            shard ->
                new ShardLoad(
                    byteCounts[shard],
                    estimateWorkUs(shard),
                    senders.getNearestNodeIndex(mainSenderIds[shard])))
        .toList();
  }

  private long estimateWorkUs(int shard) {
    double latestCostUs = byteCostsUs[shard][windowCount % COST_WINDOW_COUNT];
    double[] sortedCostsUs = Arrays.stream(byteCostsUs[shard]).sorted().toArray();
    double medianCostUs = sortedCostsUs[0] > 0 ? sortedCostsUs[COST_WINDOW_COUNT / 2] : 0;
    double costUs = isDelayed ? latestCostUs : medianCostUs;
    return (long) ((double) byteCounts[shard] * costUs);
  }
}
