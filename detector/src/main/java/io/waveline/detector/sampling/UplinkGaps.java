package io.waveline.detector.sampling;

import io.waveline.common.Windows;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.scoring.FastLog;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds the uplinks of one switch whose incoming traffic pauses within a window. ECMP spreads flows
 * at random, so a healthy uplink has the same share of the switch's flows in each second.
 */
final class UplinkGaps {
  private static final int SECOND_COUNT = (int) (Windows.LENGTH_MS / 1000);

  /** In nats. A healthy uplink reaches it in about one window in a thousand. */
  private static final double MIN_EVIDENCE = 9;

  private static final double MAX_REMAINING_SHARE = 0.4;

  /** By ingress ifindex and second: the distinct flows with a sample. */
  private final Int2ObjectMap<int[]> flowCounts = new Int2ObjectOpenHashMap<>();

  private final LongOpenHashSet countedFlows;

  UplinkGaps(int expectedSampleCount) {
    countedFlows = new LongOpenHashSet(expectedSampleCount);
  }

  void addSample(int ingressIfindex, long flowHash, long timeMs) {
    int second = Math.floorMod(timeMs / 1000, SECOND_COUNT);
    if (countedFlows.add(flowHash + second)) {
      flowCounts.computeIfAbsent(ingressIfindex, (int _) -> new int[SECOND_COUNT])[second]++;
    }
  }

  /** Adds the directed links to switch {@code device} that have a gap to {@code gaps}. */
  void addGaps(int device, Topology topology, CounterMap gaps) {
    Map<Integer, int[]> countsByLink = new HashMap<>();
    int[] totals = new int[SECOND_COUNT];
    flowCounts.forEach(
        (ifindex, counts) -> {
          int link = topology.getBundles().findReportedCable(device, ifindex);
          if (link != Topology.NONE
              && topology.getTier(topology.getTargetDevice(link)) >= topology.getTier(device)) {
            countsByLink.put(link ^ 1, counts);
            Arrays.setAll(totals, second -> totals[second] + counts[second]);
          }
        });
    // One uplink's gap raises the shares of the others, so only the strongest counts.
    countsByLink.entrySet().stream()
        .map(entry -> Map.entry(entry.getKey(), computeGapEvidence(entry.getValue(), totals)))
        .filter(entry -> entry.getValue() >= MIN_EVIDENCE)
        .max(
            Map.Entry.<Integer, Double>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
        .ifPresent(entry -> gaps.add(entry.getKey(), 1));
  }

  /**
   * Returns the log-likelihood ratio against a constant share (half of the G statistic), or 0
   * without a gap.
   */
  private static double computeGapEvidence(int[] counts, int[] totals) {
    double share = (double) IntStream.of(counts).sum() / IntStream.of(totals).sum();
    double meanCount = IntStream.of(counts).average().orElseThrow();
    double evidence = 0;
    boolean hasGap = false;
    for (int second = 0; second < SECOND_COUNT; second++) {
      evidence +=
          computeTerm(counts[second], share * totals[second])
              + computeTerm(totals[second] - counts[second], (1 - share) * totals[second]);
      hasGap |= counts[second] < MAX_REMAINING_SHARE * Math.min(meanCount, share * totals[second]);
    }
    return hasGap ? evidence : 0;
  }

  private static double computeTerm(int count, double expectedCount) {
    return count == 0 ? 0 : count * FastLog.log(count / expectedCount);
  }
}
