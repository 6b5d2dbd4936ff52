package io.waveline.fabric.hashfitting;

import io.waveline.fabric.hashing.GroupModel;
import io.waveline.fabric.hashing.KeyField;
import io.waveline.fabric.hashing.KeyOrder;
import io.waveline.fabric.hashing.LinearHash;
import io.waveline.fabric.hashing.SlotSelector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Fits a model to the labels of one group: quickly from what is known, or by a search. */
public final class HashFitter {
  /** The description length of an entry of the catalog. */
  private static final double CATALOG_COST_BITS = 18;

  /** The test for bucket tables is the slowest, so only this many layouts get it. */
  private static final int BUCKET_LAYOUT_COUNT = 400;

  private final TrainingSet samples;
  private final WorkMeter work;
  private final Map<Boolean, TableFitter> tablesByIngressUse = new HashMap<>();

  public HashFitter(TrainingSet samples, WorkMeter work) {
    this.samples = samples;
    this.work = work;
  }

  /**
   * Tries {@code selectors} with a new member table, and then {@code functions} with a new seed,
   * window and reduction too. Both lists begin with the most likely element.
   */
  public Optional<GroupModel> fitKnownHashes(
      List<SlotSelector> selectors, List<LinearHash> functions) {
    ModelFit best = null;
    for (int index = 0; index < selectors.size() && !ModelFit.isPerfect(best); index++) {
      SlotSelector selector = selectors.get(index);
      best =
          ModelFit.selectBetter(
              best,
              getTables(selector.function().usesIngress())
                  .fitTable(selector, computeIndexBits(index)));
    }
    for (int index = 0; index < functions.size() && !ModelFit.isPerfect(best); index++) {
      best =
          ModelFit.selectBetter(
              best, createFitter(functions.get(index), computeIndexBits(index)).fitSelector());
    }
    return Optional.ofNullable(best).map(ModelFit::model);
  }

  /**
   * Like {@link #fitKnownHashes}, for a switch that leaves out the members without a label. No
   * input states that a member of a LAG is down.
   */
  public Optional<GroupModel> fitUsedMembers(
      List<SlotSelector> selectors, List<LinearHash> functions) {
    IntList usedRanks =
        IntArrayList.toList(
            Arrays.stream(samples.ranks)
                .distinct()
                .sorted()
                .flatMap(rank -> IntStream.range(rank, rank + samples.weights[rank])));
    if (usedRanks.size() == samples.getMemberCount() || usedRanks.size() == 1) {
      return Optional.empty();
    }
    TrainingSet reduced =
        new TrainingSet(
            samples.labels.stream()
                .map(label -> new Label(label.input(), usedRanks.indexOf(label.rank())))
                .toList(),
            usedRanks.intStream().map(rank -> samples.weights[rank]).toArray());
    return new HashFitter(reduced, work)
        .fitKnownHashes(selectors, functions)
        .map(
            model ->
                new GroupModel(
                    model.selector(),
                    model.memberCount(),
                    Arrays.stream(model.ranks())
                        .map(rank -> rank == GroupModel.UNKNOWN ? rank : usedRanks.getInt(rank))
                        .toArray()));
  }

  /** Fits a bucket table to one of {@code functions}, which other switches use with one. */
  public Optional<GroupModel> fitBuckets(List<LinearHash> functions) {
    ModelFit best = null;
    for (int index = 0; index < functions.size(); index++) {
      best =
          ModelFit.selectBetter(
              best, createFitter(functions.get(index), computeIndexBits(index)).fitBuckets());
    }
    return Optional.ofNullable(best).map(ModelFit::model);
  }

  /** Fits a group whose weights all exceed 1, from the selector of another group of its switch. */
  public Optional<GroupModel> searchSeeds(SlotSelector sibling) {
    return samples.leastWeight > 1
            && sibling.function() instanceof LinearHash function
            && function.getCheckMask() == 0
        ? Optional.ofNullable(createFitter(function, 1).enumerateSeeds(sibling.window()))
            .map(ModelFit::model)
        : Optional.empty();
  }

  /**
   * Searches for the function too. A function of the catalog is preferred to a partial one, because
   * it also holds for other member counts and addresses.
   *
   * @param catalogUnits the work after which the catalog is abandoned, unless the hash is linear
   * @param statedSeeds the seeds that the inventory has for other switches
   */
  public Optional<GroupModel> searchHashes(long catalogUnits, int[] statedSeeds) {
    ModelFit partial = solveKernel();
    ModelFit fit = searchCatalog(partial == null ? catalogUnits : Long.MAX_VALUE, partial);
    if (fit == null || (partial != null && partial.missCount() + 1 < fit.missCount())) {
      fit = partial == null ? SeedSearch.fitModel(getTables(false), statedSeeds) : partial;
    }
    return Optional.ofNullable(fit).map(ModelFit::model);
  }

  private @Nullable ModelFit solveKernel() {
    ModelFit best = null;
    for (int bitCount :
        new int[] {KeyField.INGRESS.firstBit, KeyField.FIRST_PORT_BIT, KeyField.BIT_COUNT}) {
      boolean usesIngress = bitCount > KeyField.INGRESS.firstBit;
      // A key with the ingress port cannot be symmetric.
      for (KeyOrder order : usesIngress ? List.of(KeyOrder.UNSORTED) : List.of(KeyOrder.values())) {
        if (!ModelFit.isPerfect(best)) {
          best =
              ModelFit.selectBetter(
                  best, new KernelSolver(getTables(usesIngress), order, bitCount).fitModel());
        }
      }
    }
    return best;
  }

  /**
   * A fit with misses may be a near relative of the true function, such as its unsorted form, so
   * the search then continues for as many layouts again.
   */
  private @Nullable ModelFit searchCatalog(long unitLimit, @Nullable ModelFit partial) {
    if (Arrays.stream(samples.ranks).distinct().count() == 1) {
      return null;
    }
    long startUnits = work.getUnitCount();
    List<KeyLayout> layouts = LayoutCatalog.getLayouts(samples.isIpv4());
    Map<Boolean, CatalogScreen> screens = new HashMap<>();
    ModelFit best = null;
    ModelFit bestBuckets = null;
    int endIndex = layouts.size();
    for (int index = 0;
        index < endIndex
            && !ModelFit.isPerfect(best)
            && work.getUnitCount() - startUnits < unitLimit;
        index++) {
      KeyLayout layout = layouts.get(index);
      CatalogScreen screen =
          screens.computeIfAbsent(
              layout.usesIngress(),
              usesIngress -> new CatalogScreen(samples.selectHashable(usesIngress), work));
      for (Checksum checksum :
          screen.screenChecksums(layout, partial == null && index < BUCKET_LAYOUT_COUNT)) {
        work.addUnits(30_000);
        SelectorFitter fitter = createFitter(layout.createFunction(checksum), CATALOG_COST_BITS);
        best = ModelFit.selectBetter(best, fitter.fitSelector());
        if (best == null && partial == null) {
          bestBuckets = ModelFit.selectBetter(bestBuckets, fitter.fitBuckets());
        }
      }
      if (best != null || bestBuckets != null) {
        endIndex = Math.min(endIndex, 2 * index + BUCKET_LAYOUT_COUNT);
      }
    }
    return best == null ? bestBuckets : best;
  }

  private SelectorFitter createFitter(LinearHash function, double costBits) {
    return new SelectorFitter(getTables(function.usesIngress()), function, costBits);
  }

  private TableFitter getTables(boolean usesIngress) {
    return tablesByIngressUse.computeIfAbsent(
        usesIngress, _ -> new TableFitter(samples.selectHashable(usesIngress), work));
  }

  /** Returns the length of Elias's gamma code of an index. */
  private static double computeIndexBits(int index) {
    return 1 + 2 * TableFitter.computeLog2(index + 1.0);
  }
}
