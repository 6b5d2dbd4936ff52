package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.window.Maintenance;
import io.waveline.window.MaintenanceTarget;
import java.util.function.Consumer;

/**
 * The renames of the topology that applies from the window at {@code fromMs}.
 *
 * @param flowsFromMs the earliest time at which a flow of that window can have run
 */
record ScheduledRenames(long fromMs, long flowsFromMs, Renames renames) {
  /**
   * Returns {@code period} as it continues after the change. {@code onFormerPart} receives its part
   * before the change, if it has one under another name. A period that has just ended gets one more
   * window, because only its new name can exclude the flows that ran during it.
   */
  Maintenance continuePeriod(Maintenance period, Consumer<Maintenance> onFormerPart) {
    MaintenanceTarget target = renames.mapTarget(period.getTarget());
    if (target.equals(period.getTarget())) {
      return period;
    } else if (period.startMs() >= fromMs) {
      return period.withTarget(target);
    } else if (period.endMs() <= Math.max(flowsFromMs, period.startMs())) {
      return period;
    }
    onFormerPart.accept(period.withSpan(period.startMs(), Math.min(period.endMs(), fromMs)));
    return period
        .withTarget(target)
        .withSpan(fromMs, Math.max(period.endMs(), fromMs + Windows.LENGTH_MS));
  }

  void writeTo(BinaryWriter writer) {
    renames.writeTo(writer.writeLong(fromMs).writeLong(flowsFromMs));
  }

  static ScheduledRenames readFrom(BinaryReader reader) {
    return new ScheduledRenames(reader.readLong(), reader.readLong(), Renames.readFrom(reader));
  }
}
