package io.waveline.analysis.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * When an sFlow datagram was captured, and when it was sent by its agent's own clock.
 *
 * @param uptimeMs wraps at 2^32; 0 if unknown
 */
record AgentTime(long captureMs, long uptimeMs) {
  static final AgentTime UNKNOWN = new AgentTime(0, 0);

  /** The usual difference between the clocks and delays of two relays, at most. */
  private static final long CAPTURE_TOLERANCE_MS = 5_000;

  /** A copy that is delayed by more than the uptime seems to follow a reboot. */
  private static final long MIN_UPTIME_BEFORE_REBOOT_MS = 60_000;

  boolean isKnown() {
    return uptimeMs != 0;
  }

  /** Returns the time of the agent's boot, which is too late by the delay of the capture. */
  long getBootMs() {
    return captureMs - uptimeMs;
  }

  /** Returns the signed difference of the uptimes, or 0 if one is unknown. */
  int measureUptimeSince(AgentTime other) {
    return isKnown() && other.isKnown() ? (int) (uptimeMs - other.uptimeMs) : 0;
  }

  /** Returns whether the uptime has advanced like the capture time since {@code earlier}. */
  boolean isInSameBootAfter(AgentTime earlier) {
    int elapsedMs = measureUptimeSince(earlier);
    return elapsedMs > 0
        && Math.abs(captureMs - earlier.captureMs - elapsedMs) <= CAPTURE_TOLERANCE_MS;
  }

  /**
   * Returns whether the uptime has advanced further than the capture time since {@code earlier}.
   */
  boolean isAheadOf(AgentTime earlier) {
    int elapsedMs = measureUptimeSince(earlier);
    return elapsedMs > 0 && elapsedMs - (captureMs - earlier.captureMs) > CAPTURE_TOLERANCE_MS;
  }

  /** Returns whether the agent booted after {@code earlier} was captured. */
  boolean isBootedAfter(AgentTime earlier) {
    return isKnown()
        && earlier.uptimeMs >= MIN_UPTIME_BEFORE_REBOOT_MS
        && getBootMs() >= earlier.captureMs - CAPTURE_TOLERANCE_MS;
  }

  void writeTo(BinaryWriter writer, AgentTime base) {
    writer
        .writeSignedVarLong(captureMs - base.captureMs)
        .writeSignedVarLong(uptimeMs - base.uptimeMs);
  }

  static AgentTime readFrom(BinaryReader reader, AgentTime base) {
    return new AgentTime(
        base.captureMs + reader.readSignedVarLong(), base.uptimeMs + reader.readSignedVarLong());
  }
}
