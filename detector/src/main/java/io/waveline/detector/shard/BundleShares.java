package io.waveline.detector.shard;

import static io.waveline.detector.rounds.LinkRows.BLOCK_ROWS;
import static io.waveline.fabric.tracing.FixedBundles.MAX_COUNT_PER_LINK;

import io.waveline.detector.rounds.LinkRows;
import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.FixedBundles;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/** The share of each directed link in the counts of its {@link FixedBundles}. Immutable. */
final class BundleShares {
  private static final Map<Topology, BundleShares> CACHE =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** By row of a block of links: one of its bundles. A row without one has the weight 0. */
  @SuppressWarnings("ArrayRecordComponent") // Layers are never compared.
  record Layer(int[] hops, long[] weights, long[] squaredWeights) {}

  private final List<List<Layer>> layersByBlock = new ArrayList<>();

  private BundleShares(Topology topology) {
    FixedBundles fixed = new FixedBundles(topology);
    // Nearly all blocks have the same weights.
    Map<LongList, long[]> sharedWeights = new HashMap<>();
    for (int link = 0; link < topology.getDirectedLinkCount(); link += BLOCK_ROWS) {
      int rowCount = Math.min(BLOCK_ROWS, topology.getDirectedLinkCount() - link);
      layersByBlock.add(createLayers(fixed, link, rowCount, sharedWeights));
    }
  }

  /** Returns the shares of {@code topology}, which are computed once for each instance. */
  static BundleShares of(Topology topology) {
    return CACHE.computeIfAbsent(topology, BundleShares::new);
  }

  /** Returns the layers of the block that begins at directed link {@code firstLink}. */
  List<Layer> getLayers(int firstLink) {
    return layersByBlock.get(firstLink / BLOCK_ROWS);
  }

  static int computeWeight(float probability) {
    return Math.clamp(Math.round(probability * LinkRows.FULL_WEIGHT), 1, LinkRows.FULL_WEIGHT - 1);
  }

  static long squareWeight(long weight) {
    return Math.ceilDiv(weight * weight, LinkRows.FULL_WEIGHT);
  }

  private static List<Layer> createLayers(
      FixedBundles fixed, int firstLink, int rowCount, Map<LongList, long[]> sharedWeights) {
    int[][] hops = new int[MAX_COUNT_PER_LINK][BLOCK_ROWS];
    long[][] weights = new long[MAX_COUNT_PER_LINK][BLOCK_ROWS];
    int[] linkHops = new int[MAX_COUNT_PER_LINK];
    float[] probabilities = new float[MAX_COUNT_PER_LINK];
    int layerCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int count = fixed.listBundles(firstLink + row, linkHops, probabilities);
      for (int layer = 0; layer < count; layer++) {
        hops[layer][row] = linkHops[layer];
        weights[layer][row] = computeWeight(probabilities[layer]);
      }
      layerCount = Math.max(layerCount, count);
    }
    List<Layer> layers = new ArrayList<>();
    for (int layer = 0; layer < layerCount; layer++) {
      long[] squares = Arrays.stream(weights[layer]).map(BundleShares::squareWeight).toArray();
      layers.add(
          new Layer(
              hops[layer],
              internWeights(weights[layer], sharedWeights),
              internWeights(squares, sharedWeights)));
    }
    return List.copyOf(layers);
  }

  private static long[] internWeights(long[] weights, Map<LongList, long[]> sharedWeights) {
    return sharedWeights.computeIfAbsent(LongArrayList.wrap(weights), _ -> weights);
  }
}
