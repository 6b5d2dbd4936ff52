package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.flow.FlowMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * What deduplication across windows needs to know of an sFlow message.
 *
 * @param uptimeMs wraps at 2^32; 0 if unknown
 * @param tokenMs the end of the windows that were committed before the datagram arrived, or {@link
 *     #NO_TOKEN}; it is not stored
 */
record SflowDatagram(Fingerprint fingerprint, long captureMs, long uptimeMs, long tokenMs) {
  static final long NO_TOKEN = 0;

  static SflowDatagram of(FlowMessage message, long tokenMs) {
    return new SflowDatagram(
        Fingerprint.of(message), message.getExportTimeMs(), message.getUptimeMs(), tokenMs);
  }

  long getSequence() {
    return fingerprint.sequence();
  }

  long getWindowEndMs() {
    return Windows.getEndMs(captureMs);
  }

  static void writeAll(Collection<SflowDatagram> datagrams, BinaryWriter writer) {
    Fingerprint.writeAll(datagrams.stream().map(SflowDatagram::fingerprint).toList(), writer);
    long captureMs = 0;
    long uptimeMs = 0;
    for (SflowDatagram datagram : datagrams) {
      writer
          .writeSignedVarLong(datagram.captureMs - captureMs)
          .writeSignedVarLong(datagram.uptimeMs - uptimeMs);
      captureMs = datagram.captureMs;
      uptimeMs = datagram.uptimeMs;
    }
  }

  static List<SflowDatagram> readAll(BinaryReader reader) {
    List<SflowDatagram> datagrams = new ArrayList<>();
    long captureMs = 0;
    long uptimeMs = 0;
    for (Fingerprint fingerprint : Fingerprint.readAll(reader)) {
      captureMs += reader.readSignedVarLong();
      uptimeMs += reader.readSignedVarLong();
      datagrams.add(new SflowDatagram(fingerprint, captureMs, uptimeMs, NO_TOKEN));
    }
    return datagrams;
  }
}
