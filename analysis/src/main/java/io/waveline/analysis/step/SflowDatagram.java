package io.waveline.analysis.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.flow.FlowMessage;
import java.util.ArrayList;
import java.util.List;

/** What deduplication across windows needs to know of an sFlow message. */
record SflowDatagram(Fingerprint fingerprint, AgentTime time) {
  static SflowDatagram of(FlowMessage message) {
    return new SflowDatagram(
        Fingerprint.of(message), new AgentTime(message.getExportTimeMs(), message.getUptimeMs()));
  }

  long getSequence() {
    return fingerprint.sequence();
  }

  static void writeAll(List<SflowDatagram> datagrams, BinaryWriter writer) {
    Fingerprint.writeAll(datagrams.stream().map(SflowDatagram::fingerprint).toList(), writer);
    AgentTime previousTime = AgentTime.UNKNOWN;
    for (SflowDatagram datagram : datagrams) {
      datagram.time.writeTo(writer, previousTime);
      previousTime = datagram.time;
    }
  }

  static List<SflowDatagram> readAll(BinaryReader reader) {
    List<SflowDatagram> datagrams = new ArrayList<>();
    AgentTime time = AgentTime.UNKNOWN;
    for (Fingerprint fingerprint : Fingerprint.readAll(reader)) {
      time = AgentTime.readFrom(reader, time);
      datagrams.add(new SflowDatagram(fingerprint, time));
    }
    return datagrams;
  }
}
