package io.waveline.detector.localization;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Arrays;

/** What the {@link Explainer} keeps about a candidate between windows. */
public final class CauseHistory {
  private static final int MAX_SLOW_FLOW_COUNT = 128;

  /** The decayed evidence for this link alone, which orders the causes. */
  float priority;

  /** The hashes of the latest long slow flows, whose further slices are no new evidence. */
  private final IntLinkedOpenHashSet longSlowFlows = new IntLinkedOpenHashSet(4);

  public CauseHistory(float priority, int... longSlowFlowHashes) {
    this.priority = priority;
    Arrays.stream(longSlowFlowHashes).forEach(this::addLongSlowFlow);
  }

  public int[] listLongSlowFlows() {
    return longSlowFlows.toIntArray();
  }

  boolean hasLongSlowFlow(int flowHash) {
    return longSlowFlows.contains(flowHash);
  }

  void addLongSlowFlow(int flowHash) {
    longSlowFlows.addAndMoveToLast(flowHash);
    if (longSlowFlows.size() > MAX_SLOW_FLOW_COUNT) {
      longSlowFlows.removeFirstInt();
    }
  }
}
