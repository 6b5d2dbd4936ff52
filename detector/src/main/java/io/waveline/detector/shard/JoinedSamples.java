package io.waveline.detector.shard;

import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import io.waveline.flow.SampleDetails;

/**
 * The samples of one flow at one switch. An agent may hold a sample for up to a second, so that is
 * the resolution of their times. The sender's TCP timestamps give their span to a millisecond.
 */
final class JoinedSamples {
  /** Timestamps whose span differs more from that of the datagrams do not count milliseconds. */
  private static final long MAX_SPAN_ERROR_US = 2_000_000;

  /** FIN and RST. */
  private static final int CLOSING_FLAGS = 0x05;

  private final FlowRecord record = new FlowRecord();
  private int referenceTimestamp;
  private int timestampCount;

  // Relative to referenceTimestamp.
  private int firstMs;
  private int lastMs;

  JoinedSamples(RecordColumns samples, int row) {
    samples.readRecord(row, record);
    addTimestamp(samples, row);
  }

  void addSample(RecordColumns samples, int row) {
    record.octets += samples.octets[row];
    record.packets += samples.packets[row];
    record.tcpFlags |= samples.tcpFlags[row];
    record.startUs = Math.min(record.startUs, samples.startUs[row]);
    record.endUs = Math.max(record.endUs, samples.endUs[row]);
    addTimestamp(samples, row);
  }

  /** A connection may be closed long after its data. */
  private void addTimestamp(RecordColumns samples, int row) {
    int timestamp = SampleDetails.getTimestamp(samples.sampleDetails[row]);
    if (timestamp != 0 && (samples.tcpFlags[row] & CLOSING_FLAGS) == 0) {
      referenceTimestamp = timestampCount++ == 0 ? timestamp : referenceTimestamp;
      firstMs = Math.min(firstMs, (short) (timestamp - referenceTimestamp));
      lastMs = Math.max(lastMs, (short) (timestamp - referenceTimestamp));
    }
  }

  FlowRecord finishRecord() {
    long spanUs = 1000L * (lastMs - firstMs);
    boolean isTimed =
        timestampCount >= 2
            && Math.abs(spanUs - (record.endUs - record.startUs)) <= MAX_SPAN_ERROR_US;
    record.startUs = isTimed ? record.endUs - spanUs : record.startUs;
    record.timeResolutionUs = isTimed ? FlowRecord.MILLISECONDS : FlowRecord.SECONDS;
    record.flags &= ~(FlowRecord.HAS_TCP_SEQUENCE | FlowRecord.REVERSE);
    record.tcpSequence = 0;
    record.sampleDetails = 0;
    return record;
  }
}
