package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Json;
import io.waveline.fabric.Topology;
import io.waveline.flow.Datagram;
import io.waveline.flow.capture.PcapWriter;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(300)
class StaleIfindexesCommandTest {
  private static final int NAME_BYTES = 16;

  @TempDir Path directory;

  @Test
  void exchangedIfindexesGiveASetWithTheFaultyLinkAndAFinding() throws Exception {
    Path dataset = directory.resolve("dataset");
    runCommand(
        0,
        "simulate",
        "demo",
        "--seed",
        1,
        "--duration",
        130,
        "--set",
        "fabric.opaque_fraction=1",
        "--output",
        dataset);
    JsonNode fault = Json.MAPPER.readTree(dataset.resolve("truth.json")).at("/faults/0");
    String faultyLink = fault.get("link").asString();
    Inventories.addInterfaceNames(dataset);
    exchangeIfindexes(dataset, faultyLink, fault.get("start_ms").asLong() - 30_000);
    Path results = directory.resolve("results");
    runCommand(0, "analyze", dataset, "--output", results);

    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Path clusterDirectory = cluster.start(3, dataset);
      runCommand(0, "replay", dataset, "--cluster", clusterDirectory, "--speed", 0);

      try (ClusterClient client = ClusterClient.open(clusterDirectory.toString(), null)) {
        assertThat(client.getJsonLines("/api/v1/alarms", AlarmEvent.class)).isEmpty();
        assertThat(client.getJsonLines("/api/v1/advisories", AdvisoryEvent.class))
            .anyMatch(event -> event.links().contains(faultyLink) && event.links().size() > 1);
        assertThat(results.resolve("windows.jsonl"))
            .content()
            .contains(client.getJsonLines("/api/v1/windows", WindowLine.class).getLast().digest());
      }
      assertThat(runCommand(1, "doctor", "--cluster", clusterDirectory))
          .contains("2 interfaces have another ifindex");
    }
  }

  /** Exchanges the ifindexes of a rack's uplink and a sibling in the inventory only. */
  private static void exchangeIfindexes(Path dataset, String linkId, long reportTimeMs)
      throws IOException {
    Path file = dataset.resolve("links.csv");
    List<String[]> rows = Files.readAllLines(file).stream().map(row -> row.split(",", -1)).toList();
    String[] link = rows.stream().filter(row -> row[0].equals(linkId)).findFirst().orElseThrow();
    String[] sibling =
        rows.stream()
            .filter(row -> row[1].equals(link[1]) && !row[0].equals(linkId))
            .findFirst()
            .orElseThrow();
    List<String> ifindexes = List.of(link[2], sibling[2]);
    link[2] = ifindexes.getLast();
    sibling[2] = ifindexes.getFirst();
    Files.write(file, rows.stream().map(row -> String.join(",", row)).toList());

    Topology topology = Topology.load(dataset);
    byte[] message = encodeInterfaceNames(ifindexes, reportTimeMs);
    Datagram datagram =
        new Datagram()
            .setSource(topology.getDevice(topology.findDevice(link[1])).address(), 50_000)
            .setPayload(message, 0, message.length);
    datagram.captureTimeUs = 1000 * reportTimeMs;
    try (PcapWriter writer = new PcapWriter(dataset.resolve("flows/names.pcap"))) {
      writer.write(datagram);
    }
  }

  /** Returns an IPFIX options template of ingressInterface and interfaceName, and its records. */
  private static byte[] encodeInterfaceNames(List<String> ifindexes, long exportTimeMs) {
    ByteBuffer message = ByteBuffer.allocate(38 + ifindexes.size() * (Integer.BYTES + NAME_BYTES));
    message.putShort((short) 10).putShort((short) message.capacity());
    message.putInt((int) (exportTimeMs / 1000)).putInt(0).putInt(99);
    for (int field : new int[] {3, 18, 900, 2, 1, 10, Integer.BYTES, 82, NAME_BYTES}) {
      message.putShort((short) field);
    }
    short setBytes = (short) message.remaining();
    message.putShort((short) 900).putShort(setBytes);
    for (String ifindex : ifindexes) {
      message.putInt(Integer.parseInt(ifindex));
      message.put(Arrays.copyOf(("swp" + ifindex).getBytes(US_ASCII), NAME_BYTES));
    }
    return message.array();
  }
}
