package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.common.Json;
import io.waveline.flow.Datagram;
import io.waveline.flow.capture.CaptureMerger;
import io.waveline.flow.capture.PcapWriter;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class EndToEndTest {
  @TempDir static Path directory;
  private static Path dataset;
  private static List<WindowLine> expectedWindows;
  private static List<AlarmEvent> expectedAlarms;

  @BeforeAll
  static void analyzeDataset() throws IOException {
    dataset = directory.resolve("dataset");
    runCommand(0, "simulate", "demo", "--seed", 2, "--output", dataset);
    runCommand(0, "analyze", dataset, "--output", directory.resolve("expected"), "--threads", 1);
    expectedWindows = readLines(directory.resolve("expected/windows.jsonl"), WindowLine.class);
    expectedAlarms = readLines(directory.resolve("expected/alarms.jsonl"), AlarmEvent.class);
  }

  @Test
  void namesTheFaultAndReportsTheIncastAsCongestion() throws IOException {
    var truth = Json.MAPPER.readTree(Files.readAllBytes(dataset.resolve("truth.json")));
    assertThat(expectedAlarms)
        .extracting(AlarmEvent::link)
        .containsExactly(truth.at("/faults/0/link").asString());
    assertThat(expectedWindows.stream().flatMap(window -> window.findings().congestion().stream()))
        .anyMatch(congestion -> congestion.link().equals(truth.at("/events/0/link").asString()));
    assertThat(expectedWindows.stream().mapToLong(WindowLine::recordCount).sum())
        .isEqualTo(truth.get("record_count").asLong() - truth.get("lost_record_count").asLong());
  }

  @Test
  void resultsDoNotDependOnTheThreadCount() throws IOException {
    Path dense = directory.resolve("dense");
    runCommand(0, "simulate", "small", "--duration", 10, "--record-rate", 330, "--output", dense);
    runCommand(0, "analyze", dense, "--output", directory.resolve("serial"), "--threads", 1);
    runCommand(0, "analyze", dense, "--output", directory.resolve("parallel"), "--threads", 7);
    // A window is divided among workers only if each gets 200,000 records.
    assertThat(readLines(directory.resolve("serial/windows.jsonl"), WindowLine.class))
        .filteredOn(window -> window.recordCount() > 450_000)
        .hasSize(2);
    for (String name : List.of("windows.jsonl", "alarms.jsonl")) {
      assertThat(directory.resolve("parallel").resolve(name))
          .hasSameBinaryContentAs(directory.resolve("serial").resolve(name));
    }
    runCommand(0, "analyze", dataset, "--output", directory.resolve("alarms"), "--threads", 7);
    assertThat(readLines(directory.resolve("alarms/alarms.jsonl"), AlarmEvent.class))
        .isNotEmpty()
        .isEqualTo(expectedAlarms);
  }

  @Test
  void refusesALatenessOutOfRange() {
    Path output = directory.resolve("refused");
    runCommand(2, "analyze", dataset, "--output", output, "--allowed-lateness-ms", -1);
    assertThat(output).doesNotExist();
  }

  @Test
  void everyNodePublishesTheOfflineResultsAlsoAfterASecondReplay() throws Exception {
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Path clusterDirectory = cluster.start(3, dataset);
      Path ackLog = cluster.resolve("acks.jsonl");
      for (int replayIndex = 0; replayIndex < 2; replayIndex++) {
        runCommand(
            0, "replay", dataset, "--cluster", clusterDirectory, "--speed", 0, "--ack-log", ackLog);
        assertThat(Files.readAllLines(ackLog))
            .isNotEmpty()
            .allMatch(line -> line.contains("\"status\":\"acked\""));
        for (String endpoint : Files.readAllLines(clusterDirectory.resolve("endpoints"))) {
          try (ClusterClient node = ClusterClient.open(endpoint, null)) {
            assertThat(node.getJsonLines("/api/v1/windows", WindowLine.class))
                .map(window -> window.withPublishedMs(null))
                .isEqualTo(expectedWindows);
            assertThat(node.getJsonLines("/api/v1/alarms", AlarmEvent.class))
                .map(event -> event.withPublication(null, null))
                .isEqualTo(expectedAlarms);
          }
        }
      }
      verifyRefusedReplayFails(cluster, clusterDirectory);
    }
  }

  @Test
  void sflowThroughAReplicatorGivesTheResultsOfDirectExport() throws Exception {
    Path sflow = directory.resolve("sflow");
    Path scenario =
        Files.writeString(
            directory.resolve("sflow.yaml"),
            "{extends: tiny, duration_s: 10, events: [], export: {protocol: sflow5, sampling_mode: packet, sampling_interval: 65536}}");
    runCommand(0, "simulate", scenario, "--output", sflow);
    runCommand(0, "analyze", sflow, "--output", directory.resolve("direct"));
    List<WindowLine> expected =
        readLines(directory.resolve("direct/windows.jsonl"), WindowLine.class);
    assertThat(expected).anyMatch(window -> window.recordCount() > 0);

    Path captures = Files.move(sflow.resolve("flows"), directory.resolve("direct-flows"));
    try (CaptureMerger source = CaptureMerger.openDirectory(captures, _ -> {});
        PcapWriter writer =
            new PcapWriter(
                Files.createDirectory(sflow.resolve("flows")).resolve("replicator.pcap"))) {
      for (Datagram datagram = source.readNext(); datagram != null; datagram = source.readNext()) {
        writer.write(datagram.setSource(IpAddress.parse("192.0.2.1"), datagram.sourcePort));
      }
    }

    runCommand(0, "analyze", sflow, "--output", directory.resolve("replicated"));
    assertThat(readLines(directory.resolve("replicated/windows.jsonl"), WindowLine.class))
        .isEqualTo(expected);
    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Path clusterDirectory = cluster.start(1, sflow);
      runCommand(0, "replay", sflow, "--cluster", clusterDirectory, "--speed", 0);
      try (ClusterClient node = ClusterClient.open(clusterDirectory.toString(), null)) {
        assertThat(node.getJsonLines("/api/v1/windows", WindowLine.class))
            .map(window -> window.withPublishedMs(null))
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void invalidRouteLineIsRefusedAndKeepsEarlierResults() throws IOException {
    Path invalid = directory.resolve("invalid");
    Path output = directory.resolve("kept");
    runCommand(0, "simulate", "tiny", "--output", invalid);
    runCommand(0, "analyze", invalid, "--output", output);
    String windows = Files.readString(output.resolve("windows.jsonl"));
    int lineCount = Files.readAllLines(invalid.resolve("routes.jsonl")).size();
    Files.writeString(
        invalid.resolve("routes.jsonl"), "{\"time_ms\":\n", StandardOpenOption.APPEND);

    assertThat(runCommand(2, "analyze", invalid, "--output", output))
        .contains("routes.jsonl:" + (lineCount + 1));
    assertThat(output.resolve("windows.jsonl")).hasContent(windows);
    assertThat(output.toFile().list())
        .containsExactlyInAnyOrder("windows.jsonl", "alarms.jsonl", "advisories.jsonl");
  }

  /** Replays other records into the published windows. */
  private static void verifyRefusedReplayFails(TemporaryCluster cluster, Path clusterDirectory)
      throws IOException {
    Path other = cluster.resolve("other");
    runCommand(
        0,
        "simulate",
        "demo",
        "--seed",
        2,
        "--duration",
        10,
        "--record-rate",
        3,
        "--output",
        other);
    Files.copy(
        dataset.resolve("routes.jsonl"),
        other.resolve("routes.jsonl"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(runCommand(1, "replay", other, "--cluster", clusterDirectory, "--speed", 0))
        .contains("late: ", "no record was acknowledged");
  }

  private static <T> List<T> readLines(Path file, Class<T> type) throws IOException {
    return Files.readAllLines(file).stream()
        .map(line -> Json.MAPPER.readValue(line, type))
        .toList();
  }
}
