package io.waveline.fabric.hashfitting;

import io.waveline.fabric.hashing.GroupModel;
import io.waveline.fabric.hashing.Reduction;
import io.waveline.fabric.hashing.SlotSelector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Fits the member table of a selector by majority, and tests the result. The null model is a switch
 * that selects at random by the members' weights. Under it, some model gains {@link #MIN_GAIN_BITS}
 * beyond its description length with a probability of at most 2 to the minus that.
 */
final class TableFitter {
  static final int MAX_BUCKET_WIDTH = 12;

  private static final double MIN_GAIN_BITS = 24;

  /** The share of the labels that may be wrong, or outside the span of a partial function. */
  private static final double MAX_MISS_SHARE = 0.05;

  private static final double MISS_COST_BITS = 6;

  final TrainingSet samples;
  final WorkMeter work;

  /** By label. */
  private final int[] slots;

  /** By rank: the evidence of a correct prediction. */
  private final double[] rankBits;

  // By slot. The votes are zero between calls.
  private int[] majorityRanks = {};
  private int[] votes = {};

  TableFitter(TrainingSet samples, WorkMeter work) {
    this.samples = samples;
    this.work = work;
    slots = new int[samples.size()];
    rankBits = new double[samples.getMemberCount()];
    Arrays.setAll(rankBits, rank -> computeLog2((double) rankBits.length / samples.weights[rank]));
  }

  static double computeLog2(double value) {
    return StrictMath.log(value) / StrictMath.log(2);
  }

  /** Returns null unless {@code selector} explains the labels. */
  @Nullable ModelFit fitTable(SlotSelector selector, double costBits) {
    int memberCount = samples.getMemberCount();
    return electMembers(
            selector,
            index -> selector.selectSlot(samples.labels.get(index).input(), memberCount),
            30)
        ? testTable(selector, costBits)
        : null;
  }

  /** Like {@link #fitTable}, with the hashes of a linear function for the seed 0. */
  @Nullable ModelFit fitLinearTable(SlotSelector selector, int[] hashes, double costBits) {
    return electLinearMembers(selector, hashes) ? testTable(selector, costBits) : null;
  }

  /** Returns the number of labels outside their slot's majority, or of all if that is large. */
  int countErrors(SlotSelector selector, int[] hashes) {
    if (!electLinearMembers(selector, hashes)) {
      return slots.length;
    }
    int errorCount = 0;
    for (int index = 0; index < slots.length; index++) {
      errorCount += majorityRanks[slots[index]] == samples.ranks[index] ? 0 : 1;
    }
    return errorCount;
  }

  private boolean electLinearMembers(SlotSelector selector, int[] hashes) {
    int memberCount = samples.getMemberCount();
    return electMembers(
        selector, index -> selector.reduceHash(hashes[index] ^ selector.seed(), memberCount), 10);
  }

  /** Runs a Boyer-Moore vote in each slot, and returns false as soon as conflicts are frequent. */
  private boolean electMembers(
      SlotSelector selector, IntUnaryOperator slotByIndex, int unitsPerLabel) {
    int slotCount = selector.getSlotCount(samples.getMemberCount());
    votes = IntArrays.ensureCapacity(votes, slotCount);
    majorityRanks = IntArrays.ensureCapacity(majorityRanks, slotCount);
    int balance = 8;
    int count = 0;
    for (; count < slots.length && balance >= 0; count++) {
      int slot = slotByIndex.applyAsInt(count);
      slots[count] = slot;
      if (slot == SlotSelector.NO_SLOT) {
        balance -= 3;
      } else if (votes[slot] == 0) {
        majorityRanks[slot] = samples.ranks[count];
        votes[slot] = 1;
      } else if (majorityRanks[slot] == samples.ranks[count]) {
        votes[slot]++;
        balance++;
      } else {
        votes[slot]--;
        balance -= 3;
      }
    }
    for (int index = 0; index < count; index++) {
      votes[Math.max(0, slots[index])] = 0;
    }
    work.addUnits((long) unitsPerLabel * count);
    return balance >= 0;
  }

  private @Nullable ModelFit testTable(SlotSelector selector, double costBits) {
    int[] supports = new int[selector.getSlotCount(samples.getMemberCount())];
    work.addUnits(5L * slots.length + supports.length / 8);
    double gainBits = -costBits;
    int hitCount = 0;
    int missCount = 0;
    for (int index = 0; index < slots.length; index++) {
      int slot = slots[index];
      if (slot == SlotSelector.NO_SLOT || majorityRanks[slot] != samples.ranks[index]) {
        missCount++;
        gainBits -= MISS_COST_BITS;
      } else if (supports[slot]++ > 0) {
        // The first label of a slot pays for the slot's entry in the table.
        hitCount++;
        gainBits += rankBits[samples.ranks[index]];
      }
    }
    if (gainBits < MIN_GAIN_BITS || missCount > MAX_MISS_SHARE * (hitCount + missCount)) {
      return null;
    }
    int[] ranks =
        createTable(
            supports, MemberTables.getMinSupport(supports.length, samples.getMemberCount()));
    if (selector.reduction() != Reduction.BUCKETS) {
      int[] completed = MemberTables.completeTable(createTable(supports, 1), samples.weights);
      ranks = completed == null ? ranks : completed;
    }
    GroupModel model = new GroupModel(selector, samples.getMemberCount(), ranks);
    return MemberTables.matchesWeights(model, samples.weights)
        ? new ModelFit(model, gainBits, missCount)
        : null;
  }

  private int[] createTable(int[] supports, int minSupport) {
    int[] ranks = new int[supports.length];
    Arrays.setAll(
        ranks, slot -> supports[slot] >= minSupport ? majorityRanks[slot] : GroupModel.UNKNOWN);
    return ranks;
  }
}
