package io.waveline.fabric.hashfitting;

import io.waveline.fabric.hashing.BitWindow;
import io.waveline.fabric.hashing.LinearHash;
import io.waveline.fabric.hashing.Reduction;
import io.waveline.fabric.hashing.SlotSelector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Fits the seed, the bit window and the reduction of one linear function. */
final class SelectorFitter {
  /** The description length of a window's position and of the reduction. */
  private static final double WINDOW_COST_BITS = 7;

  private static final int MAX_MODULO_TRIAL_COUNT = 12;

  /** With fewer labels, the fitted thresholds would misplace over about 1% of the flows. */
  private static final int MIN_THRESHOLD_LABEL_COUNT = 128;

  private static final int MIN_BUCKET_LABEL_COUNT = 128;

  /** Lower bits of a seed move a threshold by a negligible share of the flows. */
  private static final int THRESHOLD_SEED_WIDTH = 16;

  private static final int BEAM_WIDTH = 4;
  private static final int MAX_ENUMERATED_WIDTH = 16;

  private final TableFitter tables;
  private final TrainingSet samples;
  private final LinearHash function;
  private final int[] hashes;
  private final double costBits;

  private record ScoredSelector(SlotSelector selector, int errorCount) {}

  /** {@code functionCostBits} is the description length of {@code function}. */
  SelectorFitter(TableFitter tables, LinearHash function, double functionCostBits) {
    this.tables = tables;
    this.function = function;
    samples = tables.samples;
    hashes = samples.computeHashes(function, 0, tables.work);
    costBits = functionCostBits + WINDOW_COST_BITS;
  }

  /** Returns the windows of {@code width} bits in a hash, the most common first. */
  static List<BitWindow> listWindows(int hashWidth, int width) {
    return IntStream.range(0, 2 * hashWidth)
        .mapToObj(index -> new BitWindow(index >= hashWidth, index % hashWidth, width))
        .toList();
  }

  @Nullable ModelFit fitSelector() {
    if (samples.getPairCount() == 0) {
      return null;
    }
    if (function.getCheckMask() != 0) {
      return fitPartialFunction();
    }
    int memberCount = samples.getMemberCount();
    ModelFit fit;
    if (Integer.bitCount(memberCount) == 1) {
      // Thresholds and a remainder both take adjacent bits, and the seed only permutes the slots.
      fit = fitWindow(Integer.numberOfTrailingZeros(memberCount), Reduction.MODULO);
    } else {
      int agreeingBits = samples.findAgreeingBits(hashes);
      fit = memberCount % 2 == 1 || agreeingBits != 0 ? fitModulo() : null;
      if (fit == null && samples.size() >= MIN_THRESHOLD_LABEL_COUNT) {
        fit = fitThresholds(agreeingBits);
      }
    }
    return fit;
  }

  /** The seed cancels the check bits that most labels have. */
  private @Nullable ModelFit fitPartialFunction() {
    int seed =
        Arrays.stream(hashes)
            .map(hash -> hash & function.getCheckMask())
            .sorted()
            .toArray()[hashes.length / 2];
    return tables.fitLinearTable(
        new SlotSelector(
            function, seed, new BitWindow(false, 0, function.getWidth()), Reduction.BUCKETS),
        hashes,
        costBits);
  }

  private @Nullable ModelFit fitWindow(int width, Reduction reduction) {
    ModelFit best = null;
    for (int shift = 0; shift < function.getWidth() && !ModelFit.isPerfect(best); shift++) {
      best =
          ModelFit.selectBetter(
              best,
              tables.fitLinearTable(
                  new SlotSelector(function, 0, new BitWindow(false, shift, width), reduction),
                  hashes,
                  costBits));
    }
    return best;
  }

  /**
   * Enumerates the seeds of a remainder of up to 16 bits that begin where {@code hint} does. {@link
   * ModuloSolver} needs a member with one slot, which weights such as 3 and 4 do not have.
   */
  @Nullable ModelFit enumerateSeeds(BitWindow hint) {
    for (int width = Math.min(function.getWidth(), MAX_ENUMERATED_WIDTH);
        1 << width > samples.getMemberCount();
        width--) {
      for (BitWindow window :
          List.of(
              new BitWindow(hint.isReversed(), hint.shift(), width),
              new BitWindow(
                  !hint.isReversed(),
                  Math.floorMod(-hint.shift() - hint.width(), Integer.SIZE),
                  width))) {
        for (int value = 0; value < 1 << width; value += 2) {
          ModelFit fit =
              tables.fitLinearTable(
                  new SlotSelector(function, window.depositValue(value), window, Reduction.MODULO),
                  hashes,
                  costBits + width);
          if (fit != null) {
            return fit;
          }
        }
      }
    }
    return null;
  }

  /** A bucket table also imitates the reductions of related functions, so callers try it last. */
  @Nullable ModelFit fitBuckets() {
    if (samples.size() < MIN_BUCKET_LABEL_COUNT) {
      return null;
    }
    ModelFit best = null;
    int maxWidth = Math.min(function.getWidth(), TableFitter.MAX_BUCKET_WIDTH);
    for (int width = Integer.SIZE - Integer.numberOfLeadingZeros(samples.getMemberCount());
        width <= maxWidth && !ModelFit.isPerfect(best);
        width++) {
      best = ModelFit.selectBetter(best, fitWindow(width, Reduction.BUCKETS));
    }
    return best;
  }

  /** A wrong label spoils a trial, so each takes other pairs. */
  private @Nullable ModelFit fitModulo() {
    ModuloSolver solver = new ModuloSolver(samples, tables.work);
    int stride = ModuloSolver.getRowCount(function.getWidth()) / 2;
    ModelFit best = null;
    for (int trial = 0; trial < MAX_MODULO_TRIAL_COUNT && best == null; trial++) {
      int[] coefficients = solver.findCoefficients(hashes, function.getWidth(), trial * stride);
      if (coefficients != null) {
        for (SlotSelector selector : solver.listSelectors(function, coefficients)) {
          if (!ModelFit.isPerfect(best)) {
            best =
                ModelFit.selectBetter(
                    best,
                    tables.fitLinearTable(selector, hashes, costBits + selector.window().width()));
          }
        }
      }
    }
    return best;
  }

  private @Nullable ModelFit fitThresholds(int agreeingBits) {
    int width = Math.min(function.getWidth(), THRESHOLD_SEED_WIDTH);
    ModelFit best = null;
    for (BitWindow window : listWindows(function.getWidth(), width)) {
      if ((window.depositValue(1L << (width - 1)) & agreeingBits) != 0) {
        best = ModelFit.selectBetter(best, fitThresholdSeed(window));
      }
    }
    if (best == null) {
      return null;
    }
    // A narrow window rounds the thresholds.
    BitWindow widest = best.model().selector().window();
    for (int narrower = width - 1;
        1 << narrower > samples.getMemberCount() && !ModelFit.isPerfect(best);
        narrower--) {
      best =
          ModelFit.selectBetter(
              best,
              fitThresholdSeed(
                  new BitWindow(
                      widest.isReversed(),
                      (widest.shift() + width - narrower) % Integer.SIZE,
                      narrower)));
    }
    return best;
  }

  /**
   * Tries every value of the seed's highest bits, and continues with a beam search, since each
   * lower bit moves half as many flows. The highest bit is 0, because the complement reverses the
   * slots.
   */
  private @Nullable ModelFit fitThresholdSeed(BitWindow window) {
    List<ScoredSelector> beam = new ArrayList<>(List.of(scoreThresholds(window, 0)));
    for (int bit = window.width() - 2; bit >= 0; bit--) {
      for (ScoredSelector parent : List.copyOf(beam)) {
        beam.add(scoreThresholds(window, parent.selector.seed() ^ window.depositValue(1L << bit)));
      }
      if (1 << (window.width() - bit) >= 8 * samples.getMemberCount() || bit == 0) {
        beam.sort(Comparator.comparingInt(ScoredSelector::errorCount));
        beam.subList(Math.min(BEAM_WIDTH, beam.size()), beam.size()).clear();
        if (beam.getFirst().errorCount == samples.size()) {
          return null;
        }
      }
    }
    return tables.fitLinearTable(beam.getFirst().selector, hashes, costBits + THRESHOLD_SEED_WIDTH);
  }

  private ScoredSelector scoreThresholds(BitWindow window, int seed) {
    SlotSelector selector = new SlotSelector(function, seed, window, Reduction.THRESHOLD);
    return new ScoredSelector(selector, tables.countErrors(selector, hashes));
  }
}
