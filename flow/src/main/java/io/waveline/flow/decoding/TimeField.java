package io.waveline.flow.decoding;

import io.waveline.flow.FlowRecord;
import io.waveline.flow.InformationElement;

/** The start or end time of a record, in one of the encodings that exporters use. */
record TimeField(Encoding encoding, Field field) {
  static final TimeField ABSENT = new TimeField(Encoding.ABSENT, Field.ABSENT);

  private static final long MAX_FLOW_AGE_US = 365 * 86_400_000_000L;

  /** The encodings in order of preference, with their start and end elements. */
  enum Encoding {
    NTP_NANOSECONDS(
        InformationElement.FLOW_START_NANOSECONDS,
        InformationElement.FLOW_END_NANOSECONDS,
        FlowRecord.MICROSECONDS),
    NTP_MICROSECONDS(
        InformationElement.FLOW_START_MICROSECONDS,
        InformationElement.FLOW_END_MICROSECONDS,
        FlowRecord.MICROSECONDS),
    MILLISECONDS(
        InformationElement.FLOW_START_MILLISECONDS,
        InformationElement.FLOW_END_MILLISECONDS,
        FlowRecord.MILLISECONDS),
    DELTA_MICROSECONDS(
        InformationElement.FLOW_START_DELTA_MICROSECONDS,
        InformationElement.FLOW_END_DELTA_MICROSECONDS,
        FlowRecord.MICROSECONDS),
    UPTIME(
        InformationElement.FLOW_START_SYS_UP_TIME,
        InformationElement.FLOW_END_SYS_UP_TIME,
        FlowRecord.MILLISECONDS),
    SECONDS(
        InformationElement.FLOW_START_SECONDS,
        InformationElement.FLOW_END_SECONDS,
        FlowRecord.SECONDS),
    ABSENT(-1, -1, 0);

    final int startElement;
    final int endElement;
    final int resolutionUs;

    Encoding(int startElement, int endElement, int resolutionUs) {
      this.startElement = startElement;
      this.endElement = endElement;
      this.resolutionUs = resolutionUs;
    }
  }

  static TimeField select(FieldIndex fields, boolean isStart) {
    for (Encoding encoding : Encoding.values()) {
      Field field = fields.get(isStart ? encoding.startElement : encoding.endElement);
      if (field.isPresent()) {
        return new TimeField(encoding, field);
      }
    }
    return ABSENT;
  }

  boolean isNtp() {
    return encoding == Encoding.NTP_NANOSECONDS || encoding == Encoding.NTP_MICROSECONDS;
  }

  /** Converts an uptime to Unix microseconds; the signed difference survives the 32-bit wrap. */
  static long convertUptime(int uptimeMs, int exportUptimeMs, long exportTimeMs) {
    int ageMs = exportUptimeMs - uptimeMs;
    return (exportTimeMs - ageMs) * 1000;
  }

  /** Returns Unix microseconds, or 0 if the field is absent or is an absolute time of 0. */
  long readUs(byte[] data, int recordOffset, DataSet set, int exportUptimeMs) {
    long value = field.read(data, recordOffset);
    // Unlike a switch, these comparisons fold when the field is a constant.
    if (encoding == Encoding.MILLISECONDS) {
      return value * 1000;
    }
    if (encoding == Encoding.UPTIME) {
      return convertUptime((int) value, exportUptimeMs, set.exportTimeMs);
    }
    if (encoding == Encoding.DELTA_MICROSECONDS) {
      return set.exportTimeMs * 1000 - value;
    }
    return encoding == Encoding.SECONDS || value == 0
        ? value * 1_000_000
        : convertAbsoluteTime(value, set);
  }

  /** Some exporters write Unix time into the NTP elements. The export time tells the encoding. */
  private static long convertAbsoluteTime(long value, DataSet set) {
    long timeUs = convertNtp(value, set.hasNanosecondFractions);
    return isPlausible(timeUs, set) ? timeUs : convertUnixTime(value, set, timeUs);
  }

  private static long convertUnixTime(long value, DataSet set, long defaultUs) {
    long fixedPointUs =
        convertNtp(
            value + (InformationElement.NTP_EPOCH_OFFSET_SECONDS << 32),
            set.hasNanosecondFractions);
    if (isPlausible(fixedPointUs, set)) {
      return fixedPointUs;
    }
    return isPlausible(value / 1000, set)
        ? value / 1000
        : isPlausible(value, set) ? value : defaultUs;
  }

  private static boolean isPlausible(long timeUs, DataSet set) {
    return Math.abs(timeUs - set.exportTimeMs * 1000) < MAX_FLOW_AGE_US;
  }

  /** The unsigned 32-bit difference of the epochs also covers the NTP era that starts in 2036. */
  private static long convertNtp(long timestamp, boolean hasNanoseconds) {
    long seconds = ((timestamp >>> 32) - InformationElement.NTP_EPOCH_OFFSET_SECONDS) & 0xffffffffL;
    long fraction = timestamp & 0xffffffffL;
    return seconds * 1_000_000
        + (hasNanoseconds ? fraction / 1000 : (fraction * 1_000_000 + (1L << 31)) >>> 32);
  }
}
