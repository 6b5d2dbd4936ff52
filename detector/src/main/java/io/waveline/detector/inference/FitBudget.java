package io.waveline.detector.inference;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the work of attribution in a window, which grows with the flows that are fitted. A suspect
 * that could get an alarm keeps its whole sample. The others share a budget, since their fit only
 * selects the cause to report (journal/decisions/attribution-budget.md).
 */
final class FitBudget {
  /** A thousand flows take about 50 ms. */
  private static final int UNDECIDED_FLOW_COUNT = 10_000;

  private static final int EXPLAINED_FLOW_COUNT = 4_000;

  private static final int MIN_FLOW_COUNT = 24;

  /** Where another cause prevails, the whole sample is still fitted once in this many windows. */
  private static final int REVIEW_PERIOD_WINDOWS = 4;

  /** Any one link of a switch can support the advisory on it. */
  private static final int MAX_SWITCH_LINK_COUNT = 4;

  /**
   * Even the smallest fit takes 3 ms, so further settled suspects are fitted only at their review.
   */
  private static final int MAX_SETTLED_COUNT = 16;

  /** What a fit of the whole sample could lead to. */
  enum FitPriority {
    ALARM,
    /** An alarm, although another cause was the more probable in the latest window. */
    CONTESTED_ALARM,
    SWITCH_ADVISORY,
    /** Nothing yet: the counts lack evidence. */
    UNDECIDED,
    /** Nothing: the counts show a cause that many links share. */
    EXPLAINED,
    /** The same, and earlier fits have agreed. */
    SETTLED
  }

  record Demand(int link, FitPriority priority, int flowCount) {}

  private FitBudget() {}

  /**
   * Returns, by link, the number of flows to fit, or 0 for no fit. {@code demands} are ordered
   * strongest first.
   */
  static Map<Integer, Integer> allocateFlowCounts(List<Demand> demands, long windowIndex) {
    Map<Integer, Integer> flowCounts = new HashMap<>();
    List<Demand> undecided = new ArrayList<>();
    List<Demand> explained = new ArrayList<>();
    int switchLinkCount = 0;
    int settledCount = 0;
    for (Demand demand : demands) {
      boolean isReviewed = (windowIndex + demand.link) % REVIEW_PERIOD_WINDOWS == 0;
      boolean isExempt =
          switch (demand.priority) {
            case ALARM -> true;
            case CONTESTED_ALARM -> isReviewed;
            case SWITCH_ADVISORY -> ++switchLinkCount <= MAX_SWITCH_LINK_COUNT;
            case UNDECIDED, EXPLAINED, SETTLED -> false;
          };
      if (isExempt) {
        flowCounts.put(demand.link, demand.flowCount);
      } else if (demand.priority == FitPriority.SETTLED
          && ++settledCount > MAX_SETTLED_COUNT
          && !isReviewed) {
        flowCounts.put(demand.link, 0);
      } else if (demand.priority == FitPriority.SETTLED
          || demand.priority == FitPriority.EXPLAINED) {
        explained.add(demand);
      } else {
        undecided.add(demand);
      }
    }
    shareFlows(undecided, UNDECIDED_FLOW_COUNT, flowCounts);
    shareFlows(explained, EXPLAINED_FLOW_COUNT, flowCounts);
    return flowCounts;
  }

  private static void shareFlows(
      List<Demand> sharing, int totalCount, Map<Integer, Integer> flowCounts) {
    sharing.sort(Comparator.comparingInt(Demand::flowCount));
    int remainingCount = totalCount;
    for (int index = 0; index < sharing.size(); index++) {
      Demand demand = sharing.get(index);
      int flowCount =
          Math.min(
              demand.flowCount,
              Math.max(MIN_FLOW_COUNT, remainingCount / (sharing.size() - index)));
      flowCounts.put(demand.link, flowCount);
      remainingCount -= flowCount;
    }
  }
}
