package io.waveline.checker;

import io.waveline.checker.Workload.Export;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Compares the cluster's results with {@code waveline analyze} of the acknowledged messages. */
final class OfflineComparison {
  private static final int PACKET_HEADER_BYTES = 42;

  private OfflineComparison() {}

  /** Returns the number of equal windows. The dataset stays in {@code directory} on a violation. */
  static int compareResults(History history, WavelineCommand waveline, Path directory)
      throws IOException, InterruptedException {
    Workload workload = history.workload;
    workload.fabric.writeTopology(directory);
    Files.writeString(
        directory.resolve("routes.jsonl"),
        workload.fabric.formatRoutes(
            workload.startMs, Connection.NO_TIME, workload.endMs + Workload.WINDOW_MS));
    if (!history.routeFeedStalls.isEmpty()) {
      // Only the cluster knows when the feed expired and returned.
      String exportedFeed = waveline.run("routes", "export", "--cluster", history.nodes.getFirst());
      RouteRules.checkExport(history, exportedFeed);
      Files.writeString(directory.resolve("routes.jsonl"), exportedFeed);
    }
    Files.write(
        directory.resolve("maintenance.jsonl"),
        history.maintenance.stream().map(ApiClient.JSON::writeValueAsString).toList());
    writeCapture(history, Files.createDirectories(directory.resolve("flows")).resolve("all.pcap"));
    waveline.run("analyze", directory.toString(), "--output", directory.toString());
    int windowCount = compareLines(history, history.windows, directory.resolve("windows.jsonl"));
    compareLines(history, history.alarms, directory.resolve("alarms.jsonl"));
    compareLines(history, history.advisories, directory.resolve("advisories.jsonl"));
    if (history.eventLog.getViolations().isEmpty()) {
      FileTrees.deleteTree(directory);
    }
    return windowCount;
  }

  /** Leaves out the windows after the traffic, which a running relay causes, and their events. */
  static int compareLines(History history, Publications published, Path file) throws IOException {
    List<JsonNode> expected = ApiClient.parseLines(Files.readString(file));
    List<JsonNode> actual =
        published.getLines().stream()
            .filter(
                line ->
                    (line.has("window") ? line.path("window") : line).path("start_ms").asLong(0)
                        < history.workload.endMs)
            .toList();
    for (int index = 0; index < Math.max(expected.size(), actual.size()); index++) {
      Object expectedLine = index < expected.size() ? expected.get(index) : "nothing";
      Object actualLine =
          index < actual.size()
              ? ((ObjectNode) actual.get(index).deepCopy())
                  .remove(List.of("published_ms", "offset", "skipped"))
              : "nothing";
      if (!expectedLine.equals(actualLine)) {
        history.eventLog.recordViolation(
            "P2",
            "%s line %d is %s, but the cluster published %s"
                .formatted(file, index + 1, expectedLine, actualLine));
        return index;
      }
    }
    return expected.size();
  }

  private static void writeCapture(History history, Path file) throws IOException {
    Workload workload = history.workload;
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 20)) {
      ByteBuffer header = ByteBuffer.allocate(24).putInt(0xa1b2c3d4).putInt(0x0002_0004);
      out.write(header.putLong(0).putInt(65_535).putInt(1).array());
      for (long ms = workload.startMs; ms < workload.endMs; ms += Workload.WINDOW_MS) {
        for (int index = 0; index < workload.getMessagesPerWindow(); index++) {
          if (history.ledger.isAcked(ms, index)) {
            out.write(encodePacket(workload.generateExport(ms, index)));
          }
        }
      }
    }
  }

  /** Returns a pcap record with Ethernet, IPv4 and UDP headers, whose checksums are zero. */
  private static byte[] encodePacket(Export export) {
    byte[] payload = ExportEncoder.encodeDatagram(export);
    int length = PACKET_HEADER_BYTES + payload.length;
    ByteBuffer out = ByteBuffer.allocate(16 + length);
    out.putInt((int) (export.timeMs() / 1000)).putInt(500_000).putInt(length).putInt(length);
    out.put(new byte[12]).putShort((short) 0x0800);
    out.putShort((short) 0x4500).putShort((short) (28 + payload.length)).putInt(0);
    out.putInt(0x4011_0000).putInt(Fabric.getRackAddress(export.rack())).putInt(0xc000_02fe);
    out.putShort(ExportEncoder.SOURCE_PORT).putShort((short) 4739);
    return out.putShort((short) (8 + payload.length)).putShort((short) 0).put(payload).array();
  }
}
