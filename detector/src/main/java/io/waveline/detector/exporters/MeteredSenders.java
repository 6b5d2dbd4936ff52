package io.waveline.detector.exporters;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.ExporterCorrection;
import io.waveline.detector.rounds.Statistic;
import io.waveline.window.WindowContext;
import java.util.BitSet;

/**
 * The senders for which a packet-sampling switch's flow records have recently had the traffic of
 * its sFlow samples. A long flow has samples in every window, but a record only in every second
 * one.
 */
final class MeteredSenders {
  /** A sender is remembered for one to two periods, which is several required active timeouts. */
  private static final long PERIOD_MS = 30_000;

  /** Nearly every switch shares this set. Sets are replaced, and never modified. */
  private static final BitSet NO_SENDERS = new BitSet(0);

  private BitSet currentSenders = NO_SENDERS;
  private BitSet previousSenders = NO_SENDERS;

  MeteredSenders() {}

  MeteredSenders(BinaryReader reader) {
    currentSenders = readSenders(reader);
    previousSenders = readSenders(reader);
  }

  private static BitSet readSenders(BinaryReader reader) {
    byte[] bytes = reader.readBytes();
    return bytes.length == 0 ? NO_SENDERS : BitSet.valueOf(bytes);
  }

  void writeTo(BinaryWriter writer) {
    writer.writeBytes(currentSenders.toByteArray()).writeBytes(previousSenders.toByteArray());
  }

  void learnWindow(
      int exporter, boolean hasRedundantSamples, CounterMap statistics, WindowContext context) {
    if (context.startMs() % PERIOD_MS == 0) {
      previousSenders = currentSenders;
      currentSenders = NO_SENDERS;
    }
    if (!hasRedundantSamples) {
      return;
    }
    currentSenders = (BitSet) currentSenders.clone();
    for (int index = 0; index <= context.topology().getPortCount(exporter); index++) {
      int sender = ExporterCorrection.getSender(context.topology(), exporter, index);
      if ((index == 0 || context.topology().isHost(sender))
          && statistics.get(Statistic.METERED_SAMPLES.getKey(sender)) > 0) {
        currentSenders.set(index);
      }
    }
  }

  /** Returns {@link ExporterCorrection#meteredSenders}. */
  BitSet getSenders() {
    if (previousSenders.isEmpty()) {
      return currentSenders;
    }
    BitSet senders = (BitSet) currentSenders.clone();
    senders.or(previousSenders);
    return senders;
  }

  void clearSenders() {
    currentSenders = NO_SENDERS;
    previousSenders = NO_SENDERS;
  }
}
