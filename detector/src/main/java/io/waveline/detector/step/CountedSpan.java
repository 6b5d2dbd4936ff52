package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;

/**
 * Inclusive bounds on the numbers and uptimes of counted datagrams whose hashes are not retained. A
 * datagram outside the bounds is none of them.
 *
 * @param endMs the end of the latest window that counted one of them
 */
record CountedSpan(
    long firstSequence, long lastSequence, long minUptimeMs, long maxUptimeMs, long endMs) {
  private static final long MAX_UPTIME_MS = 0xffffffffL;

  static CountedSpan of(SflowDatagram datagram) {
    return new CountedSpan(
        datagram.getSequence(),
        datagram.getSequence(),
        datagram.uptimeMs(),
        datagram.uptimeMs() == 0 ? MAX_UPTIME_MS : datagram.uptimeMs(),
        datagram.getWindowEndMs());
  }

  static CountedSpan ofUnknownUptime(long firstSequence, long lastSequence, long endMs) {
    return new CountedSpan(firstSequence, lastSequence, 0, MAX_UPTIME_MS, endMs);
  }

  boolean contains(SflowDatagram datagram) {
    return datagram.getSequence() >= firstSequence
        && datagram.getSequence() <= lastSequence
        && (datagram.uptimeMs() == 0
            || (datagram.uptimeMs() >= minUptimeMs && datagram.uptimeMs() <= maxUptimeMs));
  }

  CountedSpan merge(CountedSpan other) {
    return new CountedSpan(
        Math.min(firstSequence, other.firstSequence),
        Math.max(lastSequence, other.lastSequence),
        Math.min(minUptimeMs, other.minUptimeMs),
        Math.max(maxUptimeMs, other.maxUptimeMs),
        Math.max(endMs, other.endMs));
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeVarLong(firstSequence)
        .writeVarLong(lastSequence - firstSequence)
        .writeVarLong(minUptimeMs)
        .writeVarLong(maxUptimeMs - minUptimeMs)
        .writeVarLong(endMs / Windows.LENGTH_MS);
  }

  static CountedSpan readFrom(BinaryReader reader) {
    long firstSequence = reader.readVarLong();
    long lastSequence = firstSequence + reader.readVarLong();
    long minUptimeMs = reader.readVarLong();
    return new CountedSpan(
        firstSequence,
        lastSequence,
        minUptimeMs,
        minUptimeMs + reader.readVarLong(),
        reader.readVarLong() * Windows.LENGTH_MS);
  }
}
