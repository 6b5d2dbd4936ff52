package io.waveline.cluster.pipeline.localizer;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.cluster.pipeline.tree.TreeNode;
import io.waveline.common.BinaryReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Times one computation on all participants of an attempt, to find a localizer that has always been
 * slow. {@link LocalizerWatchdog} finds one that becomes slow, so the first pass ends the rounds.
 */
final class SpeedComparison {
  /** Not a multiple of the window length, so that rounds meet different stages of a step. */
  private static final long PERIOD_MS = 11_000;

  /** The localizer's own steps can slow a few rounds. */
  private static final int MAX_SLOW_ROUND_COUNT = 5;

  /** Shorter durations are mostly scheduling delay. */
  private static final long MIN_SLOW_DURATION_MS = 20;

  private final NodeServices services;
  private final TreeNode root;
  private final long attempt;
  private long waitMs;
  private int slowRoundCount;
  private boolean isMeasuring;
  private boolean hasPassed;

  SpeedComparison(NodeServices services, TreeNode root, long attempt) {
    this.services = services;
    this.root = root;
    this.attempt = attempt;
  }

  /** A round starts only while {@code isIdle}, since a step would compete with it. */
  void onTick(boolean isIdle) {
    waitMs += NodeServices.TICK_MS;
    if (isIdle && !hasPassed && !isMeasuring && waitMs >= PERIOD_MS) {
      isMeasuring = true;
      waitMs = 0;
      root.executeRequest(
          TreeRequest.withoutQuery(TreeRequest.Type.BENCHMARK, attempt, 0),
          answer -> answer.ifPresent(this::compareDurations));
    }
  }

  boolean isLocalizerSlow() {
    return slowRoundCount >= MAX_SLOW_ROUND_COUNT;
  }

  private void compareDurations(byte[] answers) {
    isMeasuring = false;
    Map<Integer, Long> durationsMs = new HashMap<>();
    for (BinaryReader reader = new BinaryReader(answers); reader.getRemaining() > 0; ) {
      durationsMs.put(reader.readVarInt(), reader.readVarLong());
    }
    long localMs = durationsMs.getOrDefault(services.localId(), 0L);
    List<Long> sortedMs = durationsMs.values().stream().sorted().toList();
    long medianMs = sortedMs.get(sortedMs.size() / 2);
    hasPassed =
        localMs < MIN_SLOW_DURATION_MS
            || (double) localMs <= LocalizerWatchdog.MAX_SLOWDOWN * (double) medianMs;
    slowRoundCount = hasPassed ? 0 : slowRoundCount + 1;
  }
}
