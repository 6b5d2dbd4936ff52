package io.waveline.fabric.hashfitting;

import io.waveline.fabric.hashing.BitWindow;
import io.waveline.fabric.hashing.LinearHash;
import io.waveline.fabric.hashing.Reduction;
import io.waveline.fabric.hashing.SlotSelector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the seed and the bit window of a linear hash that is reduced modulo a multiple of an odd
 * prime p. With hash bits h[i] and seed bits s[i], the window's value is a constant plus the sum of
 * h[i] * (1 - 2 s[i]) * 2^i. That sum is equal modulo p within a pair, so its coefficients are a
 * null vector of the pairs' differences over GF(p). Their signs are the seed, and no seed is
 * enumerated.
 */
final class ModuloSolver {
  /** Each further row divides the probability of an accidental null vector by p. */
  private static final int EXTRA_ROW_COUNT = 6;

  private final TrainingSet samples;
  private final WorkMeter work;
  private final int prime;
  private final int[] inverses;

  /** By column: the row whose first non-zero element is a 1 there. */
  private final int[][] pivotRows = new int[Integer.SIZE][Integer.SIZE];

  private final int[] row = new int[Integer.SIZE];

  /** The member count of {@code samples} must not be a power of two. */
  ModuloSolver(TrainingSet samples, WorkMeter work) {
    this.samples = samples;
    this.work = work;
    prime = findLargestPrimeFactor(samples.getMemberCount());
    inverses = new int[prime];
    inverses[1] = 1;
    for (int value = 2; value < prime; value++) {
      inverses[value] = (prime - prime / value) * inverses[prime % value] % prime;
    }
  }

  /** Returns the number of consecutive pairs that must be free of wrong labels. */
  static int getRowCount(int width) {
    return width + EXTRA_ROW_COUNT;
  }

  /**
   * Returns coefficients of the low {@code width} bits of {@code hashes} whose sum is equal within
   * the pairs from {@code firstPair} on, but not for all labels; or null.
   */
  int @Nullable [] findCoefficients(int[] hashes, int width, int firstPair) {
    int endPair = firstPair + getRowCount(width);
    if (endPair > samples.getPairCount()) {
      return null;
    }
    work.addUnits(10L * width * width);
    int pivotColumns = 0;
    for (int pair = firstPair; pair < endPair && Integer.bitCount(pivotColumns) < width; pair++) {
      pivotColumns |=
          addRow(
              hashes[samples.firstIndexes[pair]],
              hashes[samples.secondIndexes[pair]],
              width,
              pivotColumns);
    }
    for (int column = 0; column < width; column++) {
      if ((pivotColumns >>> column & 1) == 0) {
        int[] coefficients = createNullVector(column, width, pivotColumns);
        // A single coefficient belongs to a low bit that an even modulus keeps within each pair.
        if (Arrays.stream(coefficients, 0, column).anyMatch(value -> value != 0)
            && separatesLabels(coefficients, hashes)) {
          return coefficients;
        }
      }
    }
    return null;
  }

  /**
   * Returns the selectors whose coefficients are a multiple of {@code coefficients}. A seed's bits
   * are 0 up to the first that has a coefficient, since other values only permute the slots.
   */
  List<SlotSelector> listSelectors(LinearHash function, int[] coefficients) {
    List<SlotSelector> selectors = new ArrayList<>();
    int firstBit = Integer.numberOfTrailingZeros(samples.getMemberCount());
    for (BitWindow whole : SelectorFitter.listWindows(function.getWidth(), function.getWidth())) {
      int expected = getCoefficient(coefficients, whole, firstBit);
      boolean isConsistent = expected != 0;
      long seedValue = 0;
      int width = 0;
      for (int bit = firstBit; isConsistent && bit < whole.width(); bit++) {
        int coefficient = getCoefficient(coefficients, whole, bit);
        // A bit that no label varies has the coefficient 0.
        if (coefficient != 0) {
          isConsistent = coefficient == expected || coefficient == prime - expected;
          seedValue |= coefficient == expected ? 0 : 1L << bit;
          width = bit + 1;
        }
        expected = 2 * expected % prime;
      }
      if (isConsistent) {
        selectors.add(
            new SlotSelector(
                function,
                whole.depositValue(seedValue),
                new BitWindow(whole.isReversed(), whole.shift(), width),
                Reduction.MODULO));
      }
    }
    selectors.sort(Comparator.comparingInt(selector -> selector.window().width()));
    return selectors;
  }

  private static int getCoefficient(int[] coefficients, BitWindow window, int bit) {
    return coefficients[
        Integer.numberOfTrailingZeros(window.depositValue(1L << bit)) % coefficients.length];
  }

  /** Eliminates the difference of two hashes, and returns the bit of its pivot column, or 0. */
  private int addRow(int firstHash, int secondHash, int width, int pivotColumns) {
    for (int column = 0; column < width; column++) {
      row[column] = prime + (firstHash >>> column & 1) - (secondHash >>> column & 1);
    }
    for (int column = 0; column < width; column++) {
      int value = row[column] % prime;
      if (value == 0) {
        continue;
      }
      int[] pivotRow = pivotRows[column];
      if ((pivotColumns >>> column & 1) == 0) {
        for (int index = column; index < width; index++) {
          pivotRow[index] = (int) ((long) row[index] * inverses[value] % prime);
        }
        return 1 << column;
      }
      for (int index = column; index < width; index++) {
        row[index] += (prime - value) * pivotRow[index];
      }
    }
    return 0;
  }

  private int[] createNullVector(int freeColumn, int width, int pivotColumns) {
    int[] coefficients = new int[width];
    coefficients[freeColumn] = 1;
    for (int column = freeColumn - 1; column >= 0; column--) {
      if ((pivotColumns >>> column & 1) != 0) {
        int sum = 0;
        for (int index = column + 1; index <= freeColumn; index++) {
          sum += pivotRows[column][index] * coefficients[index];
        }
        coefficients[column] = Math.floorMod(-sum, prime);
      }
    }
    return coefficients;
  }

  /** Returns false for a null vector that stems from bits that seldom or never vary. */
  private boolean separatesLabels(int[] coefficients, int[] hashes) {
    int labelCount = Math.min(Integer.SIZE, hashes.length);
    work.addUnits((long) labelCount * coefficients.length);
    int changeCount = 0;
    int previousSum = 0;
    for (int index = 0; index < labelCount; index++) {
      int sum = 0;
      for (int bit = 0; bit < coefficients.length; bit++) {
        sum += coefficients[bit] * (hashes[index] >>> bit & 1);
      }
      changeCount += (sum - previousSum) % prime == 0 ? 0 : 1;
      previousSum = sum;
    }
    return 3 * changeCount > labelCount;
  }

  private static int findLargestPrimeFactor(int value) {
    int remainder = value;
    for (int factor = 2; factor < remainder; ) {
      if (remainder % factor == 0) {
        remainder /= factor;
      } else {
        factor++;
      }
    }
    return remainder;
  }
}
