package io.waveline.detector.sampling;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.scoring.FastLog;
import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.LinkBundle;
import it.unimi.dsi.fastutil.ints.Int2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Selects the lossy flows of a window that are retained. In a large fabric most are background
 * loss. Each flow joins the group of its most suspected link, and all groups are thinned to the
 * same size.
 */
final class FlowSelector {
  private static final int MAX_FLOW_COUNT = 1024;
  private static final int MAX_GROUP_COUNT = 256;

  /** In nats; about two lossy flows on a link with little traffic. */
  private static final double MIN_GROUP_SCORE = 4;

  private static final double MIN_RETAINED_SCORE = 1;
  private static final double SCORE_DECAY = 0.9;

  /**
   * By directed link: a cumulative sum (CUSUM) of the evidence for loss, given the other causes.
   */
  private final Int2DoubleSortedMap scores = new Int2DoubleLinkedOpenHashMap();

  /**
   * Returns for each flow the number of flows that it stands for, or 0 if it is not retained.
   *
   * @param paths of {@code flows}, which are in the order of their hashes
   * @param causeShares by directed link, the {@link LossCause#sackShare} of the latest causes
   */
  float[] selectFlows(
      List<LossyFlow> flows,
      List<LinkBundle> paths,
      Int2DoubleMap causeShares,
      double backgroundShare,
      AckExposure exposure) {
    double[] linkScores = updateScores(flows, paths, causeShares, backgroundShare, exposure);
    double[] sortedScores =
        Arrays.stream(linkScores).filter(score -> score > MIN_GROUP_SCORE).sorted().toArray();
    double minScore =
        sortedScores.length > MAX_GROUP_COUNT
            ? sortedScores[sortedScores.length - MAX_GROUP_COUNT - 1]
            : MIN_GROUP_SCORE;
    Map<Integer, IntArrayList> groups = new HashMap<>();
    for (int flow = 0; flow < flows.size(); flow++) {
      if (paths.get(flow).directedLinks().length > 0) {
        groups
            .computeIfAbsent(
                findSuspectedLink(paths.get(flow), linkScores, minScore), _ -> new IntArrayList())
            .add(flow);
      }
    }
    int maxGroupSize =
        findMaxGroupSize(groups.values().stream().mapToInt(List::size).sorted().toArray());
    float[] scales = new float[flows.size()];
    for (IntArrayList group : groups.values()) {
      int count = Math.min(group.size(), maxGroupSize);
      group.subList(0, count).forEach((int flow) -> scales[flow] = (float) group.size() / count);
    }
    return scales;
  }

  private static int findMaxGroupSize(int[] sortedSizes) {
    int remaining = MAX_FLOW_COUNT;
    for (int index = 0; index < sortedSizes.length; index++) {
      int limit = remaining / (sortedSizes.length - index);
      if (sortedSizes[index] > limit) {
        return limit;
      }
      remaining -= sortedSizes[index];
    }
    return MAX_FLOW_COUNT;
  }

  private static int findSuspectedLink(LinkBundle path, double[] linkScores, double minScore) {
    int best = Topology.NONE;
    double bestScore = 0;
    for (int index = 0; index < path.directedLinks().length; index++) {
      int link = path.directedLinks()[index];
      if (linkScores[link] > minScore
          && path.probabilities()[index] * linkScores[link] > bestScore) {
        best = link;
        bestScore = path.probabilities()[index] * linkScores[link];
      }
    }
    return best;
  }

  private double[] updateScores(
      List<LossyFlow> flows,
      List<LinkBundle> paths,
      Int2DoubleMap causeShares,
      double backgroundShare,
      AckExposure exposure) {
    double share = LossExplainer.computeMinShare(backgroundShare);
    double[] linkScores = new double[exposure.getDirectedLinkCount()];
    scores
        .int2DoubleEntrySet()
        .forEach(entry -> linkScores[entry.getIntKey()] = SCORE_DECAY * entry.getDoubleValue());
    for (int flow = 0; flow < flows.size(); flow++) {
      int[] links = paths.get(flow).directedLinks();
      float[] probabilities = paths.get(flow).probabilities();
      double expectedShare = backgroundShare;
      for (int index = 0; index < links.length; index++) {
        expectedShare += probabilities[index] * causeShares.get(links[index]);
      }
      for (int index = 0; index < links.length; index++) {
        double otherShare = expectedShare - probabilities[index] * causeShares.get(links[index]);
        linkScores[links[index]] +=
            FastLog.log(1 + share * probabilities[index] / otherShare)
                * flows.get(flow).sackShare()
                / LossyFlow.FULL_SHARE;
      }
    }
    scores.clear();
    for (int link = 0; link < linkScores.length; link++) {
      if (linkScores[link] > 0) {
        linkScores[link] -= share * exposure.estimateFlowCount(link);
      }
      if (linkScores[link] >= MIN_RETAINED_SCORE) {
        scores.put(link, (float) linkScores[link]);
      }
    }
    return linkScores;
  }

  IntStream listScoredLinks() {
    return scores.keySet().intStream().map(directedLink -> directedLink >> 1);
  }

  void clearScores() {
    scores.clear();
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        scores.int2DoubleEntrySet(),
        (entry, _) ->
            writer.writeVarLong(entry.getIntKey()).writeFloat((float) entry.getDoubleValue()));
  }

  void readScores(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      scores.put(reader.readVarInt(), reader.readFloat());
    }
  }
}
