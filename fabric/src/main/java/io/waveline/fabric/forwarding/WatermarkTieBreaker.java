package io.waveline.fabric.forwarding;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.forwarding.RoutingHistory.RouteSlot;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteColumns;
import java.util.function.IntToLongFunction;

/** Applies {@link EqualTimeChanges} to one device's rows, which are sorted by prefix and time. */
final class WatermarkTieBreaker implements UpdateTimes.TieBreaker {
  /**
   * The rows of all devices.
   *
   * @param batchWatermarksMs gives the watermark of a row's batch
   * @param minTimeMs when the rows take effect at the earliest
   */
  record Updates(RouteColumns columns, IntToLongFunction batchWatermarksMs, long minTimeMs) {
    long getEffectiveTimeMs(int row) {
      return Math.max(minTimeMs, columns.timesMs.get(row));
    }

    boolean isSimultaneous(int row, int otherRow) {
      return columns.prefixes.get(row).equals(columns.prefixes.get(otherRow))
          && columns.getStatedTimeMs(row) == columns.getStatedTimeMs(otherRow)
          && getEffectiveTimeMs(row) == getEffectiveTimeMs(otherRow);
    }
  }

  private final Updates updates;
  private final RouteSlot slot;
  private final int[] rows;
  private final int end;

  /** The index of the last row that is simultaneous with that of the latest call. */
  private int lastIndex;

  WatermarkTieBreaker(Updates updates, RouteSlot slot, int[] rows, int end) {
    this.updates = updates;
    this.slot = slot;
    this.rows = rows;
    this.end = end;
  }

  @Override
  public boolean isLatest(int index, int latestRow) {
    RouteColumns columns = updates.columns();
    int row = rows[index];
    lastIndex = Math.max(lastIndex, index);
    while (lastIndex + 1 < end && updates.isSimultaneous(row, rows[lastIndex + 1])) {
      lastIndex++;
    }
    Prefix prefix = columns.prefixes.get(row);
    NextHops current =
        latestRow == NO_ROW
            ? slot.routes.latestSegment.findLatestNextHops(prefix)
            : columns.nextHops.get(latestRow);
    if (!isChange(row, current)
        || (getWatermarkMs(row) == getWatermarkMs(rows[lastIndex])
            && !isChange(rows[lastIndex], current))) {
      return false;
    }
    slot.updateTimes.equalTimeChanges.addReplacement(
        prefix, current, Math.min(getWatermarkMs(row), updates.getEffectiveTimeMs(row)));
    return true;
  }

  private boolean isChange(int row, NextHops current) {
    NextHops nextHops = updates.columns().nextHops.get(row);
    return !nextHops.equals(current)
        && !slot.updateTimes.equalTimeChanges.isRepeat(
            updates.columns().prefixes.get(row), nextHops, getWatermarkMs(row));
  }

  /** A late line followed a watermark of its feed, which that of its batch may only repeat. */
  private long getWatermarkMs(int row) {
    long watermarkMs = updates.batchWatermarksMs().applyAsLong(row);
    long timeMs = updates.columns().timesMs.get(row);
    return timeMs > updates.columns().getStatedTimeMs(row)
        ? Math.max(watermarkMs, timeMs)
        : watermarkMs;
  }
}
