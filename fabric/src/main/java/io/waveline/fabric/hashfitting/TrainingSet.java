package io.waveline.fabric.hashfitting;

import io.waveline.fabric.hashing.HashFunction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The labels of distinct flows of one group, with one IP version and protocol. A <em>pair</em> is
 * two labels of one member that has the least weight, so that they most likely share a slot.
 */
public final class TrainingSet {
  private static final int MAX_BIT_TEST_PAIR_COUNT = 124;

  final List<Label> labels;
  final int[] ranks;

  /** By rank: the member's weight, or 0 if no member has that rank. */
  final int[] weights;

  /** The least weight of a member that has a label. */
  final int leastWeight;

  /** The indexes of the labels of each pair. */
  final int[] firstIndexes;

  final int[] secondIndexes;

  private @Nullable TrainingSet ingressSubset;

  public TrainingSet(List<Label> labels, int[] weights) {
    this.labels = labels;
    this.weights = weights;
    ranks = labels.stream().mapToInt(Label::rank).toArray();
    leastWeight = Arrays.stream(ranks).map(rank -> weights[rank]).min().orElse(1);
    int[] latestIndexes = new int[weights.length];
    Arrays.fill(latestIndexes, -1);
    IntArrayList first = new IntArrayList();
    IntArrayList second = new IntArrayList();
    for (int index = 0; index < ranks.length; index++) {
      if (weights[ranks[index]] == leastWeight && latestIndexes[ranks[index]] >= 0) {
        first.add(latestIndexes[ranks[index]]);
        second.add(index);
      }
      latestIndexes[ranks[index]] = index;
    }
    firstIndexes = first.toIntArray();
    secondIndexes = second.toIntArray();
  }

  int size() {
    return ranks.length;
  }

  int getPairCount() {
    return firstIndexes.length;
  }

  /** Returns the sum of the weights. */
  int getMemberCount() {
    return weights.length;
  }

  boolean isIpv4() {
    return labels.getFirst().input().isIpv4();
  }

  /** Returns the labels that have the fields of a hash. */
  TrainingSet selectHashable(boolean usesIngress) {
    if (!usesIngress) {
      return this;
    }
    if (ingressSubset == null) {
      ingressSubset =
          new TrainingSet(
              labels.stream().filter(label -> label.input().ingressIfindex() != 0).toList(),
              weights);
    }
    return ingressSubset;
  }

  int[] computeHashes(HashFunction function, int seed, WorkMeter work) {
    work.addUnits(20L * size());
    int[] hashes = new int[size()];
    Arrays.setAll(hashes, index -> function.computeHash(labels.get(index).input(), seed));
    return hashes;
  }

  /**
   * Returns the bits of {@code hashes} that differ in at most a quarter of the pairs. The lowest
   * bit before an even modulus differs in none, and the highest bit before thresholds in at most a
   * sixth. An unrelated bit differs in half.
   */
  int findAgreeingBits(int[] hashes) {
    return findAgreeingBits(hashes, firstIndexes, secondIndexes);
  }

  /** Counts the differences of all 32 bits at once, in a bit-sliced counter that overflows. */
  static int findAgreeingBits(int[] hashes, int[] firstIndexes, int[] secondIndexes) {
    int pairCount = Math.min(MAX_BIT_TEST_PAIR_COUNT, firstIndexes.length);
    int[] planes = new int[5];
    int initialCount = (1 << planes.length) - 1 - pairCount / 4;
    for (int plane = 0; plane < planes.length; plane++) {
      planes[plane] = -(initialCount >> plane & 1);
    }
    int overflows = 0;
    for (int pair = 0; pair < pairCount && overflows != -1; pair++) {
      int carries = hashes[firstIndexes[pair]] ^ hashes[secondIndexes[pair]];
      for (int plane = 0; plane < planes.length; plane++) {
        planes[plane] ^= carries;
        carries &= ~planes[plane];
      }
      overflows |= carries;
    }
    return ~overflows;
  }
}
