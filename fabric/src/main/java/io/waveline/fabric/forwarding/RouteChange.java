package io.waveline.fabric.forwarding;

import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.routes.NextHops;
import java.util.List;

/**
 * All prefixes of one device that change from {@code previousHops} to different {@code nextHops} at
 * {@code timeMs}. Either may be {@link NextHops#WITHDRAWN}.
 */
record RouteChange(long timeMs, PrefixSet prefixes, NextHops previousHops, NextHops nextHops) {
  /** Returns {@code table} as it was before {@code changes}, which are in time order. */
  static PrefixMap<NextHops> revertChanges(PrefixMap<NextHops> table, List<RouteChange> changes) {
    if (changes.isEmpty()) {
      return table;
    }
    PrefixMap.Builder<NextHops> previousRoutes = new PrefixMap.Builder<>();
    changes.reversed().forEach(change -> previousRoutes.put(change.prefixes, change.previousHops));
    PrefixMap<NextHops> reverted = table.createCopy();
    reverted.putAll(previousRoutes.build());
    reverted.removeValue(NextHops.WITHDRAWN);
    return reverted;
  }

  /** Returns the index of the first change that has the time of the one before {@code end}. */
  static int findStepStart(List<RouteChange> changes, int end) {
    int start = end - 1;
    while (start > 0 && changes.get(start - 1).timeMs == changes.get(start).timeMs) {
      start--;
    }
    return start;
  }
}
