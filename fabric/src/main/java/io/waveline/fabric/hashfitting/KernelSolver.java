package io.waveline.fabric.hashfitting;

import io.waveline.fabric.hashing.KeyField;
import io.waveline.fabric.hashing.KeyOrder;
import io.waveline.fabric.hashing.LinearHash;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Learns any linear hash whose slot is a few of its bits, without knowing its polynomial or layout.
 * Keys in one slot differ by an element of the hash's kernel, so the pairs span the kernel, and the
 * slots are its cosets. The result is partial: its check bits are non-zero for a key outside the
 * span of the labels.
 */
final class KernelSolver {
  /** One wrong label spoils a trial. With 2% of them, a trial of 70 pairs succeeds once in four. */
  private static final int TRIAL_COUNT = 24;

  /** The kernel is taken to be complete after this many dependent pairs in a row. */
  private static final int DEPENDENT_RUN_LENGTH = 8;

  private static final int MIN_COSET_SIZE = 3;

  private final TrainingSet samples;
  private final TableFitter tables;
  private final KeyOrder keyOrder;
  private final int bitCount;
  private final long[][] vectors;

  /** The hash may depend on the first {@code bitCount} bits of a {@link KeyField} vector. */
  KernelSolver(TableFitter tables, KeyOrder keyOrder, int bitCount) {
    this.tables = tables;
    this.keyOrder = keyOrder;
    this.bitCount = bitCount;
    samples = tables.samples;
    vectors = samples.labels.stream().map(this::createVector).toArray(long[][]::new);
  }

  @Nullable ModelFit fitModel() {
    int[] order = IntStream.range(0, vectors.length).toArray();
    // The sequence of java.util.Random is part of its specification.
    Random random = new Random(vectors.length);
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      BinaryBasis basis = spanKernel(IntArrays.shuffle(order, random));
      ModelFit fit = basis == null ? null : completeModel(basis);
      if (fit != null) {
        return fit;
      }
    }
    return null;
  }

  /** Returns null if the labels are too few, or if their differences join two members. */
  private @Nullable BinaryBasis spanKernel(int[] order) {
    BinaryBasis basis = new BinaryBasis();
    Map<Integer, long[]> anchorByRank = new TreeMap<>();
    int runLength = 0;
    for (int position = 0;
        position < order.length && runLength < DEPENDENT_RUN_LENGTH;
        position++) {
      int index = order[position];
      long[] anchor = anchorByRank.putIfAbsent(samples.ranks[index], vectors[index]);
      if (anchor != null && hasLeastWeight(index)) {
        tables.work.addUnits(10L * basis.getDimension());
        runLength = basis.addVector(subtractVectors(anchor, vectors[index]), 0) ? 0 : runLength + 1;
      }
    }
    return runLength == DEPENDENT_RUN_LENGTH
            && anchorByRank.values().stream()
                    .map(anchor -> findCoset(basis, anchor))
                    .distinct()
                    .count()
                == anchorByRank.size()
        ? basis
        : null;
  }

  /** Extends the kernel's basis by the slots, and by the directions in which few labels vary. */
  private @Nullable ModelFit completeModel(BinaryBasis basis) {
    tables.work.addUnits(30L * vectors.length * basis.getDimension());
    Map<Integer, long[]> anchorByRank = new TreeMap<>();
    for (int index : listLargeCosets(basis, this::hasLeastWeight)) {
      anchorByRank.putIfAbsent(samples.ranks[index], vectors[index]);
    }
    if (anchorByRank.isEmpty()) {
      return null;
    }
    long[] origin = anchorByRank.values().iterator().next();
    int width = 0;
    for (long[] anchor : anchorByRank.values()) {
      width += basis.addVector(subtractVectors(origin, anchor), 1 << width) ? 1 : 0;
    }
    for (int index = 0; index < vectors.length; index++) {
      long[] anchor = anchorByRank.get(samples.ranks[index]);
      if (anchor != null) {
        basis.addVector(subtractVectors(anchor, vectors[index]), 0);
      }
    }
    for (int index : listLargeCosets(basis, other -> !hasLeastWeight(other))) {
      width += basis.addVector(subtractVectors(origin, vectors[index]), 1 << width) ? 1 : 0;
    }
    double memberBits = TableFitter.computeLog2(samples.getMemberCount());
    return width > memberBits + 0.5
        ? null
        : new SelectorFitter(
                tables, createFunction(basis, width), basis.getDimension() * memberBits)
            .fitSelector();
  }

  /** Returns a label with the median rank of each coset of several labels, the largest first. */
  private int[] listLargeCosets(BinaryBasis basis, IntPredicate isIncluded) {
    return IntStream.range(0, vectors.length)
        .filter(isIncluded)
        .boxed()
        .sorted(Comparator.comparingInt(index -> samples.ranks[index]))
        .collect(
            Collectors.groupingBy(
                index -> findCoset(basis, vectors[index]), LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .filter(indexes -> indexes.size() >= MIN_COSET_SIZE)
        .sorted(Comparator.comparingInt(indexes -> -indexes.size()))
        .mapToInt(indexes -> indexes.get(indexes.size() / 2))
        .toArray();
  }

  /** The check bits are a pseudo-random linear function of what the basis does not span. */
  private LinearHash createFunction(BinaryBasis basis, int width) {
    tables.work.addUnits(10L * bitCount * basis.getDimension());
    int[] columns = new int[KeyField.BIT_COUNT];
    for (int bit = 0; bit < bitCount; bit++) {
      long[] residue = new long[KeyField.WORD_COUNT];
      residue[bit / Long.SIZE] = 1L << bit;
      int image = basis.reduceVector(residue);
      columns[bit] =
          BitSet.valueOf(residue).stream()
              .map(other -> HashCommon.murmurHash3(other + 1) << width)
              .reduce(image, (first, second) -> first ^ second);
    }
    String name =
        "linear hash"
            + (keyOrder == KeyOrder.UNSORTED ? "" : " of a sorted key")
            + (bitCount > KeyField.INGRESS.firstBit ? " with the ingress port" : "");
    return new LinearHash(name, keyOrder, width, -1 << width, columns);
  }

  private boolean hasLeastWeight(int index) {
    return samples.weights[samples.ranks[index]] == samples.leastWeight;
  }

  private long[] createVector(Label label) {
    BitSet bits = BitSet.valueOf(KeyField.createVector(keyOrder.sortFields(label.input())));
    return Arrays.copyOf(bits.get(0, bitCount).toLongArray(), KeyField.WORD_COUNT);
  }

  private static BitSet findCoset(BinaryBasis basis, long[] vector) {
    long[] residue = vector.clone();
    basis.reduceVector(residue);
    return BitSet.valueOf(residue);
  }

  private static long[] subtractVectors(long[] first, long[] second) {
    long[] difference = new long[first.length];
    Arrays.setAll(difference, word -> first[word] ^ second[word]);
    return difference;
  }
}
