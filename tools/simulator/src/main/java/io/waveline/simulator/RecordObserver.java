package io.waveline.simulator;

import io.waveline.flow.FlowRecord;
import io.waveline.simulator.traffic.Flow;
import io.waveline.simulator.traffic.Slice;

/** Sees the truth behind each exported record, on the thread that reads the source. */
@FunctionalInterface
public interface RecordObserver {
  RecordObserver NONE = (_, _, _, _, _) -> {};

  /**
   * Called once for each switch that exports a slice, in path order. The arguments are reused.
   *
   * @param record as exported, before its times are rounded and the switch's variants apply
   * @param isDelivered false if the record's datagram is lost
   */
  void observeRecord(
      Flow flow, Slice slice, FlowRecord record, long exportTimeUs, boolean isDelivered);

  /** Called for each datagram of a flow export, which can be a second later than its records. */
  default void observeDatagram(long exportTimeUs, int recordCount, boolean isDelivered) {}

  default RecordObserver andThen(RecordObserver next) {
    RecordObserver first = this;
    return new RecordObserver() {
      @Override
      public void observeRecord(
          Flow flow, Slice slice, FlowRecord record, long exportTimeUs, boolean isDelivered) {
        first.observeRecord(flow, slice, record, exportTimeUs, isDelivered);
        next.observeRecord(flow, slice, record, exportTimeUs, isDelivered);
      }

      @Override
      public void observeDatagram(long exportTimeUs, int recordCount, boolean isDelivered) {
        first.observeDatagram(exportTimeUs, recordCount, isDelivered);
        next.observeDatagram(exportTimeUs, recordCount, isDelivered);
      }
    };
  }
}
