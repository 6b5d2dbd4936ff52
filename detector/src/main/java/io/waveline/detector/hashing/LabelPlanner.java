package io.waveline.detector.hashing;

import io.waveline.detector.rounds.CounterMap;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Divides a bounded number of labels among the groups that need them, the busiest first. */
final class LabelPlanner {
  /** Bounds the labels in a checkpoint, and the expected number in a window's summaries. */
  static final int MAX_LABEL_COUNT = 256_000;

  /**
   * Enough to fit the seed and the order of a small group whose function is known, even if both
   * ends of a link report each flow.
   */
  private static final int MIN_QUOTA = 80;

  /** This many groups get the labels for a search at once, however many others need labels. */
  private static final int FULL_QUOTA_GROUP_COUNT = 16;

  /** A refit takes this many confirmed labels for each miss, so that the old model fails it. */
  static final int CONFIRMED_LABELS_PER_MISS = 6;

  /** The misses from which a group is fitted. */
  static final int MIN_FIT_LABEL_COUNT = 24;

  static final Comparator<GroupState> PRIORITY_ORDER =
      Comparator.<GroupState>comparingInt(group -> group.failureCount)
          .thenComparingLong(group -> -group.getMissCount());

  private LabelPlanner() {}

  /** Also discards the stored labels of the groups that get no share. */
  static LabelRequest planRequest(Collection<GroupState> groups) {
    CounterMap limits = new CounterMap();
    if (groups.stream().mapToLong(GroupState::getLabelCount).sum() > LabelScan.MAX_RETAINED_COUNT) {
      return new LabelRequest(limits);
    }
    List<GroupState> selected =
        groups.stream()
            .filter(group -> group.needsLabels() || group.misses != null)
            .sorted(PRIORITY_ORDER)
            .toList();
    int commonQuota =
        Math.clamp(
            MAX_LABEL_COUNT / Math.max(1, selected.size()), MIN_QUOTA, GroupLabels.MAX_CAPACITY);
    long labelCount = 0;
    for (int index = 0; index < selected.size(); index++) {
      GroupState group = selected.get(index);
      long missCount =
          Math.min(
              group.getMissCount(),
              index < FULL_QUOTA_GROUP_COUNT ? GroupLabels.MAX_CAPACITY : commonQuota);
      long totalMissCount = missCount + group.getStoredLabelCount();
      long confirmedCount =
          group.model != null && group.isFitDue() && totalMissCount >= MIN_FIT_LABEL_COUNT
              ? Math.min(
                  group.confirmedCount
                      * LabelScan.CONFIRMED_PRIORITY_LIMIT
                      / LabelRequest.PRIORITY_RANGE,
                  GroupLabels.MIN_CAPACITY)
              : 0;
      if (!group.needsLabels() || labelCount + totalMissCount + confirmedCount > MAX_LABEL_COUNT) {
        group.misses = null;
        continue;
      }
      labelCount += totalMissCount + confirmedCount;
      long missLimit = computeLimit(missCount, group.getMissCount());
      limits.add(
          Outcome.CONFIRMED.getStratum(group.groupKey),
          computeLimit(confirmedCount, group.confirmedCount));
      limits.add(
          Outcome.CONTRADICTED.getStratum(group.groupKey),
          group.contradictedCount > 0 ? missLimit : 0);
      limits.add(
          Outcome.UNPREDICTED.getStratum(group.groupKey),
          group.unpredictedCount > 0 ? missLimit : 0);
    }
    return new LabelRequest(limits);
  }

  private static long computeLimit(long requestedCount, long labelCount) {
    return requestedCount * LabelRequest.PRIORITY_RANGE / Math.max(1, labelCount);
  }
}
