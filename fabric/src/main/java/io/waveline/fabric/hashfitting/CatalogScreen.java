package io.waveline.fabric.hashfitting;

import io.waveline.fabric.hashing.KeyField;
import io.waveline.fabric.hashing.KeyOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rejects most combinations of a checksum and a layout without a fit. Its three tests do not depend
 * on the seed, the bit window or the member order.
 */
final class CatalogScreen {
  private static final int MIN_PAIR_COUNT = 48;
  private static final int COLLISION_WIDTH = 10;
  private static final int MIN_COLLISION_COUNT = 16;

  private final TrainingSet samples;
  private final WorkMeter work;
  private final @Nullable ModuloSolver solver;
  private final Map<KeyOrder, long[][]> vectorsByOrder = new EnumMap<>(KeyOrder.class);

  /** For each checksum and label: the hash of one field. */
  private final Map<Term, int[][]> hashesByTerm = new HashMap<>();

  // Consecutive labels, whatever their members.
  private final int[] firstControlIndexes;
  private final int[] secondControlIndexes;

  private final int[] hashes;

  // By bucket: the number of the latest test that filled it, and the rank that it got.
  private final int[] bucketTests = new int[1 << COLLISION_WIDTH];
  private final int[] bucketRanks = new int[1 << COLLISION_WIDTH];
  private int testNumber;

  private record Term(KeyOrder keyOrder, KeyLayout.Position position) {}

  CatalogScreen(TrainingSet samples, WorkMeter work) {
    this.samples = samples;
    this.work = work;
    solver = samples.getMemberCount() % 2 == 1 ? new ModuloSolver(samples, work) : null;
    hashes = new int[samples.size()];
    firstControlIndexes = IntStream.range(0, samples.size() - 1).toArray();
    secondControlIndexes = IntStream.range(1, samples.size()).toArray();
  }

  /** Returns the checksums that may explain the labels with {@code layout}. */
  List<Checksum> screenChecksums(KeyLayout layout, boolean testsBuckets) {
    if (samples.getPairCount() < MIN_PAIR_COUNT) {
      return List.of();
    }
    List<int[][]> terms =
        layout.positions().stream()
            .map(
                position ->
                    hashesByTerm.computeIfAbsent(
                        new Term(layout.keyOrder(), position), this::hashTerm))
            .toList();
    List<Checksum> passed = new ArrayList<>();
    for (int checksumIndex = 0; checksumIndex < Checksum.ALL.size(); checksumIndex++) {
      Checksum checksum = Checksum.ALL.get(checksumIndex);
      Arrays.fill(hashes, 0);
      for (int[][] term : terms) {
        addTerm(term[checksumIndex]);
      }
      work.addUnits(600);
      if (hasSelectingBit()
          || (solver != null && solver.findCoefficients(hashes, checksum.width, 0) != null)
          || (testsBuckets && hasBucketWindow(checksum.width))) {
        passed.add(checksum);
      }
    }
    return passed;
  }

  private void addTerm(int[] termHashes) {
    for (int index = 0; index < hashes.length; index++) {
      hashes[index] ^= termHashes[index];
    }
  }

  /** Returns whether a bit agrees within pairs, and not because it seldom varies. */
  private boolean hasSelectingBit() {
    int agreeingBits = samples.findAgreeingBits(hashes);
    if (agreeingBits == 0) {
      return false;
    }
    return (agreeingBits
            & ~TrainingSet.findAgreeingBits(hashes, firstControlIndexes, secondControlIndexes))
        != 0;
  }

  /** Returns whether labels that collide in some window nearly always have the same member. */
  private boolean hasBucketWindow(int hashWidth) {
    for (int shift = 0; shift < hashWidth; shift++) {
      testNumber++;
      int collisionCount = 0;
      int conflictCount = 0;
      int index = 0;
      for (; index < hashes.length && conflictCount < 2 + collisionCount / 10; index++) {
        int bucket = Integer.rotateRight(hashes[index], shift) & (bucketTests.length - 1);
        if (bucketTests[bucket] == testNumber) {
          collisionCount++;
          conflictCount += bucketRanks[bucket] == samples.ranks[index] ? 0 : 1;
        }
        bucketTests[bucket] = testNumber;
        bucketRanks[bucket] = samples.ranks[index];
      }
      work.addUnits(2L * index);
      if (index == hashes.length && collisionCount >= MIN_COLLISION_COUNT) {
        return true;
      }
    }
    return false;
  }

  private int[][] hashTerm(Term term) {
    long[][] vectors =
        vectorsByOrder.computeIfAbsent(
            term.keyOrder,
            order ->
                samples.labels.stream()
                    .map(label -> KeyField.createVector(order.sortFields(label.input())))
                    .toArray(long[][]::new));
    KeyField field = term.position.field();
    int byteCount = field.getByteCount(samples.isIpv4());
    int[][] termHashes = new int[Checksum.ALL.size()][vectors.length];
    for (int checksumIndex = 0; checksumIndex < termHashes.length; checksumIndex++) {
      Checksum checksum = Checksum.ALL.get(checksumIndex);
      for (int byteIndex = 0; byteIndex < byteCount; byteIndex++) {
        for (int index = 0; index < vectors.length; index++) {
          termHashes[checksumIndex][index] ^=
              checksum.hashByte(
                  field.getByte(vectors[index], byteIndex), term.position.offset() + byteIndex);
        }
      }
    }
    work.addUnits(2L * byteCount * termHashes.length * vectors.length);
    return termHashes;
  }
}
