package io.waveline.fabric.hashfitting;

import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.hashing.SeededHash;
import io.waveline.fabric.hashing.SlotSelector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the seed of a non-linear hash, if an operator chose a small one or stated it for another
 * switch. Such a hash has no structure to solve, and all 2^32 seeds take too long to try.
 */
final class SeedSearch {
  private static final int SMALL_SEED_COUNT = 1 << 16;
  private static final int TESTED_PAIR_COUNT = 10;
  private static final double SEED_COST_BITS = 20;

  private SeedSearch() {}

  static @Nullable ModelFit fitModel(TableFitter tables, int[] statedSeeds) {
    if (tables.samples.getPairCount() < TESTED_PAIR_COUNT) {
      return null;
    }
    for (EcmpHash algorithm :
        List.of(EcmpHash.MURMUR3, EcmpHash.LINUX_POLICY3, EcmpHash.LINUX_POLICY1)) {
      SeededHash function = new SeededHash(algorithm);
      for (int index = -statedSeeds.length; index < SMALL_SEED_COUNT; index++) {
        SlotSelector selector = function.createSelector(index < 0 ? statedSeeds[~index] : index);
        tables.work.addUnits(algorithm.isLinux() ? 120 : 40);
        ModelFit fit =
            matchesPairs(selector, tables.samples)
                ? tables.fitTable(selector, SEED_COST_BITS)
                : null;
        if (fit != null) {
          return fit;
        }
      }
    }
    return null;
  }

  private static boolean matchesPairs(SlotSelector selector, TrainingSet samples) {
    for (int pair = 0; pair < TESTED_PAIR_COUNT; pair++) {
      if (selector.selectSlot(
              samples.labels.get(samples.firstIndexes[pair]).input(), samples.getMemberCount())
          != selector.selectSlot(
              samples.labels.get(samples.secondIndexes[pair]).input(), samples.getMemberCount())) {
        return false;
      }
    }
    return true;
  }
}
