package io.waveline.detector;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.deficit.DeficitSample;
import io.waveline.detector.hashing.LabelSample;
import io.waveline.detector.ports.PortSummary;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.topology.NameMismatch;
import java.util.ArrayList;
import java.util.List;

/**
 * The switches' own counts of packets and reports of interfaces. It follows the summary of the
 * evidence round.
 */
record SwitchSummary(
    DeficitSample records,
    PortSummary ports,
    CounterMap sampledHops,
    LabelSample labels,
    List<NameMismatch> mismatches) {
  static SwitchSummary merge(List<BinaryReader> readers) {
    SwitchSummary merged =
        new SwitchSummary(
            new DeficitSample(),
            new PortSummary(),
            new CounterMap(),
            new LabelSample(),
            new ArrayList<>());
    for (BinaryReader reader : readers) {
      merged.records.addFrom(reader);
      merged.ports.addFrom(reader);
      merged.sampledHops.addFrom(reader);
      merged.labels.addFrom(reader);
      merged.mismatches.addAll(reader.readList(NameMismatch::readFrom));
    }
    return merged;
  }

  void writeTo(BinaryWriter writer) {
    records.writeTo(writer);
    ports.writeTo(writer);
    sampledHops.writeTo(writer);
    labels.writeTo(writer);
    writer.writeList(mismatches, NameMismatch::writeTo);
  }
}
