package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.window.verdict.WindowLine;

/** Sums over all windows that the cluster has published. */
public record WindowTotals(long completeWindowCount, long incompleteWindowCount, long recordCount) {
  static final WindowTotals ZERO = new WindowTotals(0, 0, 0);

  WindowTotals add(WindowLine line) {
    boolean complete = line.status() == WindowLine.Status.COMPLETE;
    return new WindowTotals(
        completeWindowCount + (complete ? 1 : 0),
        incompleteWindowCount + (complete ? 0 : 1),
        recordCount + line.recordCount());
  }

  WindowTotals addIdleWindows(long windowCount) {
    return new WindowTotals(completeWindowCount, incompleteWindowCount + windowCount, recordCount);
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeVarLong(completeWindowCount)
        .writeVarLong(incompleteWindowCount)
        .writeVarLong(recordCount);
  }

  static WindowTotals readFrom(BinaryReader reader) {
    return new WindowTotals(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
  }
}
