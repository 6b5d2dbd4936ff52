package io.waveline.connectors.kafka;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.protocol.Frame;
import io.waveline.protocol.FrameCodec;
import io.waveline.protocol.sender.FormerExporters;
import java.util.LinkedHashMap;
import java.util.Map;

/** The switches that the cluster has listed last, and those from before its restore. */
record AcceptedExporters(Frame.Exporters listed, FormerExporters former) {
  static final AcceptedExporters NONE =
      new AcceptedExporters(Frame.Exporters.NONE, FormerExporters.NONE);

  static AcceptedExporters readFrom(BinaryReader reader) {
    return new AcceptedExporters(
        (Frame.Exporters) FrameCodec.decode(reader.readBytes()),
        FormerExporters.decode(reader.readBytes()));
  }

  byte[] encode() {
    return new BinaryWriter()
        .writeBytes(FrameCodec.encode(listed))
        .writeBytes(former.encode())
        .toByteArray();
  }

  /** Returns the first export time that is accepted, or {@code Long.MAX_VALUE} for none. */
  long getAcceptedFromMs(IpAddress exporter) {
    return Math.min(
        listed.fromMsByExporter().getOrDefault(exporter, Long.MAX_VALUE),
        former.exporters().fromMsByExporter().getOrDefault(exporter, Long.MAX_VALUE));
  }

  AcceptedExporters applyList(Frame.Exporters exporters) {
    return new AcceptedExporters(exporters, former);
  }

  AcceptedExporters applyHistory(long historyId, long nowMs) {
    if (historyId == former.historyId()) {
      return this;
    }
    Map<IpAddress, Long> fromMsByExporter =
        new LinkedHashMap<>(former.exporters().fromMsByExporter());
    listed
        .fromMsByExporter()
        .forEach((exporter, fromMs) -> fromMsByExporter.merge(exporter, fromMs, Math::min));
    Frame.Exporters accepted = new Frame.Exporters(listed.version(), fromMsByExporter);
    return new AcceptedExporters(listed, new FormerExporters(historyId, nowMs, accepted));
  }

  AcceptedExporters applyCommit(long committedMs) {
    return new AcceptedExporters(listed, former.applyCommit(committedMs));
  }
}
