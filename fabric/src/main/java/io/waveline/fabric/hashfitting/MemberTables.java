package io.waveline.fabric.hashfitting;

import io.waveline.fabric.hashing.GroupModel;
import io.waveline.fabric.hashing.Reduction;
import io.waveline.fabric.hashing.SlotSelector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Completes and corrects the member tables of models. */
public final class MemberTables {
  /** A slot gets a member from this many labels, since one may be wrong. */
  private static final int MIN_SUPPORT = 2;

  /** A member of a bucket table may have up to this multiple of its share of the buckets. */
  private static final double MAX_BUCKET_IMBALANCE = 1.5;

  private MemberTables() {}

  /**
   * Returns {@code model} with the unknown slots on which {@code misses} agree. A bucket that they
   * agree to contradict gets their member, since the switch may have reassigned it.
   *
   * @param misses labels that the model does not predict. Those of changed slots are removed.
   */
  public static GroupModel updateTable(GroupModel model, List<Label> misses, int[] weights) {
    ToIntFunction<Label> getSlot =
        label -> model.selector().selectSlot(label.input(), model.memberCount());
    Map<Integer, List<Integer>> ranksBySlot =
        misses.stream()
            .collect(
                Collectors.groupingBy(
                    getSlot::applyAsInt, Collectors.mapping(Label::rank, Collectors.toList())));
    int[] ranks = model.ranks().clone();
    ranksBySlot.forEach(
        (slot, reportedRanks) -> {
          int median = reportedRanks.stream().sorted().toList().get(reportedRanks.size() / 2);
          int support = Collections.frequency(reportedRanks, median);
          if (slot == SlotSelector.NO_SLOT || 4 * support < 3 * reportedRanks.size()) {
            return;
          }
          if (ranks[slot] == GroupModel.UNKNOWN
              ? support >= getMinSupport(ranks.length, model.memberCount())
              : model.hasBucketTable() && support >= MIN_SUPPORT) {
            ranks[slot] = median;
          }
        });
    GroupModel updated = new GroupModel(model.selector(), model.memberCount(), ranks);
    if (!matchesWeights(updated, weights)) {
      return model;
    }
    misses.removeIf(
        label -> {
          int slot = getSlot.applyAsInt(label);
          return slot != SlotSelector.NO_SLOT && ranks[slot] != model.ranks()[slot];
        });
    return updated;
  }

  /**
   * Returns the labels that fill an unknown slot. A wrong label in a bucket table misroutes few
   * flows until it is corrected.
   */
  static int getMinSupport(int slotCount, int memberCount) {
    return slotCount > memberCount ? 1 : MIN_SUPPORT;
  }

  /** Returns whether no member has more slots than its weight allows. */
  static boolean matchesWeights(GroupModel model, int[] weights) {
    double slotsPerWeight =
        model.selector().reduction() == Reduction.BUCKETS
            ? Math.max(1, MAX_BUCKET_IMBALANCE * model.ranks().length / weights.length)
            : 1;
    int[] slotCounts = countSlots(model.ranks(), weights.length);
    return IntStream.range(0, weights.length)
        .allMatch(rank -> slotCounts[rank] <= slotsPerWeight * weights[rank]);
  }

  /**
   * Returns the only table that extends {@code ranks} and gives each member its weight, if at most
   * one slot of three or more is unknown, and otherwise null.
   */
  static int @Nullable [] completeTable(int[] ranks, int[] weights) {
    int[] slotCounts = countSlots(ranks, weights.length);
    int[] completed = ranks.clone();
    int unknownSlot = IntArrayList.wrap(ranks).indexOf(GroupModel.UNKNOWN);
    int missingRank = Arrays.mismatch(slotCounts, weights);
    if (unknownSlot >= 0 && ranks.length > 2) {
      completed[unknownSlot] = missingRank;
      slotCounts[missingRank]++;
    }
    return Arrays.equals(slotCounts, weights) ? completed : null;
  }

  private static int[] countSlots(int[] ranks, int memberCount) {
    int[] slotCounts = new int[memberCount];
    for (int rank : ranks) {
      if (rank != GroupModel.UNKNOWN) {
        slotCounts[rank]++;
      }
    }
    return slotCounts;
  }
}
