package io.waveline.flow.decoding;

import io.waveline.flow.FlowRecord;
import io.waveline.flow.InformationElement;
import io.waveline.flow.decoding.TimeField.Encoding;

/**
 * The times of a flow record. A duration stands in for a missing start or end; one time alone
 * counts as none.
 */
record TimingFields(
    TimeField start,
    TimeField end,
    Field bootTimeMs,
    Field duration,
    int durationUnitUs,
    int resolutionUs) {

  static TimingFields select(FieldIndex fields, Field bootTimeMs) {
    TimeField start = TimeField.select(fields, true);
    TimeField end = TimeField.select(fields, false);
    Field durationUs = fields.get(InformationElement.FLOW_DURATION_MICROSECONDS);
    Field duration = durationUs.orElse(fields.get(InformationElement.FLOW_DURATION_MILLISECONDS));
    int durationUnitUs = durationUs.isPresent() ? FlowRecord.MICROSECONDS : FlowRecord.MILLISECONDS;
    return new TimingFields(
        start,
        end,
        bootTimeMs,
        duration,
        durationUnitUs,
        duration.isPresent() && !(start.field().isPresent() && end.field().isPresent())
            ? durationUnitUs
            : Math.max(start.encoding().resolutionUs, end.encoding().resolutionUs));
  }

  /** Returns true if times are uptimes and the record does not say when the exporter booted. */
  boolean needsUptimeOrigin() {
    return (start.encoding() == Encoding.UPTIME || end.encoding() == Encoding.UPTIME)
        && !bootTimeMs.isPresent();
  }

  boolean hasNtpTime() {
    return start.isNtp() || end.isNtp();
  }

  /** Returns the latest uptime in the records of {@code set}. */
  int findLatestUptimeMs(DataSet set) {
    Field field = (end.encoding() == Encoding.UPTIME ? end : start).field();
    int latestMs = 0;
    for (int index = 0; index < set.recordCount; index++) {
      int uptimeMs = (int) field.read(set.data, set.offset + index * set.recordLength);
      latestMs = index == 0 || uptimeMs - latestMs > 0 ? uptimeMs : latestMs;
    }
    return latestMs;
  }

  void readInto(byte[] data, int offset, DataSet set, FlowRecord record) {
    long exportTimeMs = set.exportTimeMs;
    int uptimeMs =
        bootTimeMs.isPresent()
            ? (int) (exportTimeMs - bootTimeMs.read(data, offset))
            : set.exportUptimeMs;
    long startUs = start.readUs(data, offset, set, uptimeMs);
    long endUs = end.readUs(data, offset, set, uptimeMs);
    record.timeResolutionUs = resolutionUs;
    if (startUs == 0 || endUs == 0) {
      long durationUs = duration.read(data, offset) * durationUnitUs;
      record.timeResolutionUs = duration.isPresent() ? resolutionUs : 0;
      if (startUs != 0) {
        endUs = startUs + durationUs;
      } else if (endUs == 0) {
        endUs = exportTimeMs * 1000;
        record.flags |= duration.isPresent() ? FlowRecord.ESTIMATED_TIME : 0;
      }
      startUs = endUs - durationUs;
    }
    record.startUs = startUs;
    record.endUs = endUs;
  }
}
