package io.waveline.window;

import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import java.util.Collection;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The maintenance that one window's step depends on: the targets that are in maintenance, and those
 * that were while some of the window's flows ran. Ids, reasons and future ends are no part of it.
 * Immutable and thread-safe.
 */
public final class WindowMaintenance {
  public static final WindowMaintenance NONE =
      new WindowMaintenance(new TreeMap<>(MaintenanceTarget.ORDER));

  /** The end of each target's last window in maintenance, or {@link MaintainedLinks#ACTIVE}. */
  private final SortedMap<MaintenanceTarget, Long> endMsByTarget;

  private volatile @Nullable Resolution resolution;

  private record Resolution(ContentHash topologyHash, MaintainedLinks links) {}

  private WindowMaintenance(SortedMap<MaintenanceTarget, Long> endMsByTarget) {
    this.endMsByTarget = endMsByTarget;
  }

  /** Selects from {@code periods} those that matter to the window at {@code windowStartMs}. */
  public static WindowMaintenance selectPeriods(
      Collection<Maintenance> periods, long windowStartMs, AnalysisSettings settings) {
    SortedMap<MaintenanceTarget, Long> endMsByTarget = new TreeMap<>(MaintenanceTarget.ORDER);
    for (Maintenance period : periods) {
      if (period.appliesToWindow(windowStartMs)) {
        endMsByTarget.put(period.getTarget(), MaintainedLinks.ACTIVE);
      } else if (period.startMs() < period.endMs()
          && period.endMs() <= windowStartMs
          && period.endMs() > settings.getRoutingFromMs(windowStartMs)) {
        endMsByTarget.merge(period.getTarget(), Windows.getEndMs(period.endMs() - 1), Math::max);
      }
    }
    return endMsByTarget.isEmpty() ? NONE : new WindowMaintenance(endMsByTarget);
  }

  /** Selects the {@code periods} that begin from {@code fromMs} to before {@code toMs}. */
  public static WindowMaintenance selectScheduledPeriods(
      Collection<Maintenance> periods, long fromMs, long toMs) {
    SortedMap<MaintenanceTarget, Long> endMsByTarget = new TreeMap<>(MaintenanceTarget.ORDER);
    periods.stream()
        .filter(period -> period.startMs() >= fromMs)
        .filter(period -> period.startMs() < Math.min(toMs, period.endMs()))
        .forEach(period -> endMsByTarget.put(period.getTarget(), MaintainedLinks.ACTIVE));
    return endMsByTarget.isEmpty() ? NONE : new WindowMaintenance(endMsByTarget);
  }

  public boolean isEmpty() {
    return endMsByTarget.isEmpty();
  }

  /** Resolves the names. A target that {@code topology} lacks has no effect. */
  public MaintainedLinks resolveLinks(Topology topology) {
    if (endMsByTarget.isEmpty()) {
      return MaintainedLinks.NONE;
    }
    Resolution cached = resolution;
    if (cached == null || !cached.topologyHash.equals(topology.getContentHash())) {
      cached =
          new Resolution(topology.getContentHash(), new MaintainedLinks(endMsByTarget, topology));
      resolution = cached;
    }
    return cached.links;
  }

  /** Writes the input of the window's digest, which is empty without maintenance. */
  public void writeTo(BinaryWriter writer) {
    endMsByTarget.forEach(
        (target, endMs) -> writer.writeString(target.toString()).writeLong(endMs));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof WindowMaintenance that && endMsByTarget.equals(that.endMsByTarget);
  }

  @Override
  public int hashCode() {
    return endMsByTarget.hashCode();
  }

  @Override
  public String toString() {
    return endMsByTarget.toString();
  }
}
