package io.waveline.evaluation.reference;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;

/**
 * Published localizers, run on one epoch of records. Each gives every link a score that its own
 * threshold would be compared with, so one pass serves a whole threshold sweep. Each is tried with
 * several definitions of a bad flow, and with and without the ACK path.
 */
final class Baselines {
  private static final int MAX_SELECTED_LINKS = 200;
  private static final double MIN_MLL_WEIGHT = 0.001;
  private static final double[] MLL_DECAYS = {0.1, 0.01};
  private static final double[] FLOCK_BAD_PATH_RATES = {0.05, 0.3};
  private static final double MIN_TOMOGRAPHY_BAD_FRACTION = 0.05;

  private final int linkCount;

  private final int[] offsets;

  /** The cables of each flow, and the flows of each cable, as compressed sparse rows. */
  private final IntArrayList flowLinks = new IntArrayList();

  private final int[] flowStarts;
  private final int[] linkFlows;
  private final int[] linkStarts;

  private Baselines(int linkCount, ScoredRecords records, boolean hasAckPath) {
    this.linkCount = linkCount;

    IntArrayList offsetList = new IntArrayList();
    for (int record = 0; record < records.getEnd(); record = records.getNext(record)) {
      offsetList.add(record);
    }
    offsets = offsetList.toIntArray();
    flowStarts = new int[offsets.length + 1];
    linkStarts = new int[linkCount + 1];
    for (int flow = 0; flow < offsets.length; flow++) {
      for (int index = 0;
          index < records.getHopCount(offsets[flow]) * (hasAckPath ? 2 : 1);
          index++) {
        if (!records.isRepeatedCable(offsets[flow], index)) {
          int link = records.getDirectedLink(offsets[flow], index) / 2;
          flowLinks.add(link);
          linkStarts[link + 1]++;
        }
      }
      flowStarts[flow + 1] = flowLinks.size();
    }
    Arrays.parallelPrefix(linkStarts, Integer::sum);
    linkFlows = new int[flowLinks.size()];
    int[] positions = linkStarts.clone();
    for (int flow = 0; flow < offsets.length; flow++) {
      for (int index = flowStarts[flow]; index < flowStarts[flow + 1]; index++) {
        linkFlows[positions[flowLinks.getInt(index)]++] = flow;
      }
    }
  }

  /**
   * Returns the links' scores by variant, whose name is the method's, a semicolon and its settings.
   */
  static Map<String, double[]> scoreLinks(int linkCount, ScoredRecords records) {
    Map<String, IntPredicate> definitions = new LinkedHashMap<>();
    for (int ratio : new int[] {10, 100}) {
      double distance = ObservedFlows.BINS_PER_OCTAVE * Math.log(ratio) / Math.log(2);
      definitions.put(
          "outlier factor > " + (1 - 1.0 / ratio),
          record -> records.getExemplarDistance(record) > distance);
    }
    for (int level : new int[] {3, 4, 6}) {
      definitions.put(
          "slowest " + 100 * (float) HealthyModel.QUANTILES[level - 1] + "%",
          record -> records.getLevel(record) >= level);
    }
    Map<String, double[]> scores = new LinkedHashMap<>();
    for (boolean hasAckPath : List.of(false, true)) {
      Baselines baselines = new Baselines(linkCount, records, hasAckPath);
      definitions.forEach(
          (name, isBad) ->
              baselines.addVariants(
                  name + (hasAckPath ? ", both paths" : ", data path"), isBad, scores));
    }
    return scores;
  }

  private void addVariants(
      String settings, IntPredicate isBadRecord, Map<String, double[]> scores) {
    BitSet bad = new BitSet();
    for (int flow = 0; flow < offsets.length; flow++) {
      bad.set(flow, isBadRecord.test(offsets[flow]));
    }
    double[] badFractions = sumWeights(bad, _ -> 1);
    Arrays.setAll(
        badFractions,
        link -> badFractions[link] / Math.max(1, linkStarts[link + 1] - linkStarts[link]));
    scores.put("NLOF; " + settings, badFractions);
    for (double decay : MLL_DECAYS) {
      scores.put("NLOF:MLL; " + settings + ", decay " + decay, learnMllWeights(bad, decay));
    }
    double totalVotes = Math.max(1, bad.cardinality());
    scores.put(
        "007; " + settings,
        selectGreedily(
            bad, flow -> 1 / totalVotes / (flowStarts[flow + 1] - flowStarts[flow]), _ -> true));
    scores.put("boolean tomography; " + settings, selectGreedily(bad, _ -> 1, _ -> true));
    scores.put(
        "boolean tomography; " + settings + ", good paths clear links",
        selectGreedily(bad, _ -> 1, link -> badFractions[link] >= MIN_TOMOGRAPHY_BAD_FRACTION));
    BitSet all = new BitSet();
    all.set(0, offsets.length);
    double goodPathRate = (bad.cardinality() + 1.0) / (offsets.length + 2);
    for (double minBadPathRate : FLOCK_BAD_PATH_RATES) {
      double badPathRate =
          Math.max(minBadPathRate, Math.min(2 * goodPathRate, (1 + goodPathRate) / 2));
      double badWeight = Math.log(badPathRate / goodPathRate);
      double goodWeight = Math.log((1 - badPathRate) / (1 - goodPathRate));
      scores.put(
          "Flock; " + settings + ", bad path rate " + minBadPathRate,
          selectGreedily(all, flow -> bad.get(flow) ? badWeight : goodWeight, _ -> true));
    }
  }

  /**
   * An outlier is shared among its links in proportion to their weights; a normal flow decays them.
   */
  private double[] learnMllWeights(BitSet bad, double decay) {
    double[] weights = new double[linkCount];
    Arrays.fill(weights, MIN_MLL_WEIGHT);
    int[] links = flowLinks.elements();
    for (int flow = 0; flow < offsets.length; flow++) {
      double factor = 1 - decay;
      if (bad.get(flow)) {
        double pathWeight = 0;
        for (int index = flowStarts[flow]; index < flowStarts[flow + 1]; index++) {
          pathWeight += weights[links[index]];
        }
        factor = 1 + 1 / pathWeight;
      }
      for (int index = flowStarts[flow]; index < flowStarts[flow + 1]; index++) {
        double weight = weights[links[index]] * factor;
        weights[links[index]] = weight > MIN_MLL_WEIGHT ? weight : MIN_MLL_WEIGHT;
      }
    }
    return weights;
  }

  /**
   * Selects the link whose remaining flows weigh the most, removes those flows, and repeats. A
   * link's score is the least gain up to its selection: the highest threshold at which it is
   * selected.
   */
  private double[] selectGreedily(
      BitSet flows, IntToDoubleFunction weight, IntPredicate isEligible) {
    double[] gains = sumWeights(flows, weight);
    double[] scores = new double[linkCount];
    BitSet remaining = (BitSet) flows.clone();
    double score = Double.POSITIVE_INFINITY;
    for (int selectedCount = 0; selectedCount < MAX_SELECTED_LINKS; selectedCount++) {
      int best = -1;
      for (int link = 0; link < linkCount; link++) {
        if (gains[link] > (best < 0 ? 1e-9 : gains[best])
            && scores[link] == 0
            && isEligible.test(link)) {
          best = link;
        }
      }
      if (best < 0) {
        break;
      }
      score = Math.min(score, gains[best]);
      scores[best] = score;
      for (int index = linkStarts[best]; index < linkStarts[best + 1]; index++) {
        int flow = linkFlows[index];
        if (remaining.get(flow)) {
          remaining.clear(flow);
          addToLinks(gains, flow, -weight.applyAsDouble(flow));
        }
      }
    }
    return scores;
  }

  private double[] sumWeights(BitSet flows, IntToDoubleFunction weight) {
    double[] sums = new double[linkCount];
    for (int flow = flows.nextSetBit(0); flow >= 0; flow = flows.nextSetBit(flow + 1)) {
      addToLinks(sums, flow, weight.applyAsDouble(flow));
    }
    return sums;
  }

  private void addToLinks(double[] sums, int flow, double value) {
    int[] links = flowLinks.elements();
    for (int index = flowStarts[flow]; index < flowStarts[flow + 1]; index++) {
      sums[links[index]] += value;
    }
  }
}
