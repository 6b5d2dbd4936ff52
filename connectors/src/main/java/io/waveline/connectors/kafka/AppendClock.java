package io.waveline.connectors.kafka;

import io.waveline.flow.admission.AdmissionSettings;

/**
 * The broker's clock for one partition, if the topic has {@code LogAppendTime}. No datagram is
 * received after it is appended, so this clock checks a backlog as this machine's checks live
 * records. A clock that is behind would reject all inlets, so it rejects none unless an inlet has
 * agreed with it, and no record since the last probe has shown it to be behind.
 */
final class AppendClock {
  /** The append time of a record whose timestamp was set by its producer. */
  static final long UNKNOWN = Long.MAX_VALUE;

  private final long maxDelayUs;
  private final long maxOffsetUs;

  /** The remaining records were appended after this time of another clock. It is 0 if unknown. */
  private long readUntilUs;

  private long appendUs = UNKNOWN;
  private boolean isConfirmed;
  private boolean isBehind;

  AppendClock(AdmissionSettings settings, long readUntilUs) {
    this.readUntilUs = readUntilUs;
    maxDelayUs = 1000L * settings.reorderToleranceMs();
    maxOffsetUs = 1000L * settings.allowedClockOffsetMs();
  }

  /** Repeats the checks if they have failed, as they also do after a delayed replication. */
  void setReadUntilUs(long timeUs) {
    isConfirmed &= !isBehind;
    isBehind = false;
    readUntilUs = timeUs;
  }

  void addRecord(long appendUs, long captureUs) {
    this.appendUs = appendUs;
    isBehind |= appendUs < readUntilUs - maxDelayUs;
    isConfirmed |= readUntilUs != 0 && isPunctual(captureUs);
  }

  /** Returns whether the latest record was appended within the permitted delay of its capture. */
  boolean isPunctual(long captureUs) {
    return !isBehind && captureUs <= appendUs && appendUs - captureUs <= maxDelayUs;
  }

  /** Returns whether the latest record's inlet has a fast clock. */
  boolean isAhead(long captureUs) {
    return isConfirmed && !isBehind && captureUs - maxOffsetUs > appendUs;
  }
}
