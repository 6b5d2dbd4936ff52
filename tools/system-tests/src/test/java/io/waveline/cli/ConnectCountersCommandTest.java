package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.waveline.common.Json;
import io.waveline.common.Yaml;
import io.waveline.connectors.counters.CounterConnector;
import io.waveline.connectors.counters.CountersConfig;
import io.waveline.flow.InterfaceCounters;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.ProblemSummary;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(300)
class ConnectCountersCommandTest {
  private static final String SCENARIO =
      """
      extends: demo
      duration_s: 200
      export: {port_counters: true}
      events:
        - {type: reduced_rate, start_s: 130, duration_s: 200, rate_factor: 0.04, direction: both, target: {tier: host, pick: busiest}}
        - {type: elephants, start_s: 70, duration_s: 50, direction: down, flows: 8, loss_rate: 0.004, target: {tier: rack}}
      """;

  @TempDir Path directory;
  private Process prometheus;

  @AfterEach
  void stopPrometheus() throws InterruptedException {
    if (prometheus != null) {
      prometheus.destroyForcibly().waitFor();
    }
  }

  @BeforeEach
  void requirePrometheus() {
    assumeTrue(
        System.getenv("CI") != null || Files.isExecutable(Path.of("/usr/bin/prometheus")),
        "prometheus is not installed");
  }

  @Test
  void countersOfARunningHostTurnItsSilenceIntoAnAlarm() throws Exception {
    Path dataset = directory.resolve("dataset");
    runCommand(
        0,
        "simulate",
        "demo",
        "--seed",
        1,
        "--duration",
        150,
        "--set",
        "events=[{type: blackhole, start_s: 70, duration_s: 100, direction: both, target: {tier: host, pick: busiest}}]",
        "--set",
        "export.both_directions=true",
        "--output",
        dataset);
    Inventories.addInterfaceNames(dataset);
    JsonNode fault = Json.MAPPER.readTree(dataset.resolve("truth.json")).at("/faults/0");
    String faultyLink = fault.get("link").asString();
    long onsetMs = fault.get("start_ms").asLong();
    Path results = directory.resolve("without-counters");
    runCommand(0, "analyze", dataset, "--output", results);
    assertThat(results.resolve("alarms.jsonl")).isEmptyFile();
    String url = startPrometheus(formatBlockedHostCounters(dataset, faultyLink, onsetMs / 1000));

    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Path clusterDirectory = cluster.start(3, dataset);
      Path config =
          Files.writeString(
              directory.resolve("counters.yaml"),
              "{cluster: %s, prometheus: [{url: '%s', preset: snmp_exporter}, {url: '%<s', preset: node_exporter}]}"
                  .formatted(clusterDirectory, url));
      AtomicLong nowMs = new AtomicLong(onsetMs - 60_000);
      try (CounterConnector connector =
              new CounterConnector(
                  Yaml.readFile(config, CountersConfig.class),
                  config,
                  () -> Instant.ofEpochMilli(nowMs.get()));
          ClusterClient client = ClusterClient.open(clusterDirectory.toString(), null)) {
        do {
          connector.pollSources();
          assertThat(connector.findProblem()).isEmpty();
        } while (nowMs.addAndGet(3000) < onsetMs + 80_000);
        runCommand(0, "replay", dataset, "--cluster", clusterDirectory, "--speed", 20);

        assertThat(client.getJsonLines("/api/v1/alarms", AlarmEvent.class))
            .map(AlarmEvent::link)
            .containsExactly(faultyLink);
      }
    }
  }

  /** From {@code onsetS} on the host keeps sending, but neither end of its link receives. */
  private static String formatBlockedHostCounters(Path dataset, String linkId, long onsetS)
      throws IOException {
    String[] link =
        Files.readAllLines(dataset.resolve("links.csv")).stream()
            .map(row -> row.split(",", -1))
            .filter(row -> row[0].equals(linkId))
            .findFirst()
            .orElseThrow();
    String hostLabels = "{instance=\"%s:9100\",device=\"swp%s\"}".formatted(link[1], link[2]);
    String switchLabels = "{instance=\"%s\",ifIndex=\"%s\"}".formatted(link[3], link[4]);
    StringBuilder text = new StringBuilder();
    for (long offsetS = -55; offsetS < 80; offsetS += 10) {
      long timeS = onsetS + offsetS;
      long receivedCount = 100_000 * (100 + Math.min(0, offsetS));
      long sentCount = receivedCount + 500 * Math.max(0, offsetS);
      Map.of(
              "node_network_receive_bytes_total" + hostLabels,
              1000 * receivedCount,
              "node_network_receive_packets_total" + hostLabels,
              receivedCount,
              "node_network_transmit_bytes_total" + hostLabels,
              1000 * sentCount,
              "node_network_transmit_packets_total" + hostLabels,
              sentCount,
              "ifHCInOctets" + switchLabels,
              1000 * receivedCount,
              "ifHCInUcastPkts" + switchLabels,
              receivedCount,
              "ifHCOutOctets" + switchLabels,
              1000 * sentCount,
              "ifHCOutUcastPkts" + switchLabels,
              sentCount)
          .forEach((series, value) -> text.append("%s %d %d\n".formatted(series, value, timeS)));
    }
    return text + "# EOF\n";
  }

  @Test
  void turnsAnAdvisoryIntoAnAlarmAndClearsAnUnsampledBulkCopy() throws Exception {
    Path dataset = directory.resolve("dataset");
    runCommand(
        0,
        "simulate",
        Files.writeString(directory.resolve("scenario.yaml"), SCENARIO),
        "--seed",
        2,
        "--output",
        dataset);
    JsonNode truth = Json.MAPPER.readTree(dataset.resolve("truth.json"));
    String faultyLink = truth.at("/faults/0/link").asString();
    String url = startPrometheus(moveCountersToOpenMetrics(dataset));
    Path results = directory.resolve("without-counters");
    runCommand(0, "analyze", dataset, "--output", results);
    assertThat(results.resolve("alarms.jsonl")).isEmptyFile();
    assertThat(results.resolve("advisories.jsonl"))
        .content()
        .contains("[\"" + faultyLink + "\"]", "[" + truth.at("/events/0/link") + "]");
    List<WindowLine> windows =
        Json.MAPPER
            .readerFor(WindowLine.class)
            .<WindowLine>readValues(results.resolve("windows.jsonl"))
            .readAll();

    try (TemporaryCluster cluster = new TemporaryCluster()) {
      Path clusterDirectory = cluster.start(3, dataset);
      // The second source repeats every sample, as a redundant connector would.
      Path config =
          Files.writeString(
              directory.resolve("counters.yaml"),
              """
          cluster: %1$s
          prometheus:
            - {url: "%2$s", preset: snmp_exporter}
            - {url: "%2$s", preset: snmp_exporter, labels: {job: 'a "quoted" job'}}
          """
                  .formatted(clusterDirectory, url));
      AtomicLong nowMs = new AtomicLong(windows.getFirst().startMs());
      try (CounterConnector connector =
              new CounterConnector(
                  Yaml.readFile(config, CountersConfig.class),
                  config,
                  () -> Instant.ofEpochMilli(nowMs.get()));
          ClusterClient client = ClusterClient.open(clusterDirectory.toString(), null)) {
        do {
          connector.pollSources();
          assertThat(connector.findProblem()).isEmpty();
        } while (nowMs.addAndGet(3000) < windows.getLast().endMs());
        runCommand(0, "replay", dataset, "--cluster", clusterDirectory, "--speed", 20);

        assertThat(client.getJsonLines("/api/v1/alarms", AlarmEvent.class))
            .map(AlarmEvent::link)
            .containsExactly(faultyLink);
        assertThat(client.getJsonLines("/api/v1/advisories", AdvisoryEvent.class))
            .allMatch(event -> event.links().equals(List.of(faultyLink)));
        assertThat(client.getJsonLines("/api/v1/windows", WindowLine.class))
            .usingRecursiveFieldByFieldElementComparatorOnFields("recordCount", "coverage")
            .isEqualTo(windows);
        assertThat(connector.getCounts().getSnapshot()).containsOnlyKeys("acked");
      }
    }
  }

  /**
   * Removes the sFlow datagrams from {@code dataset}, and returns their counters as snmp_exporter
   * names them.
   */
  private String moveCountersToOpenMetrics(Path dataset) throws IOException {
    StringBuilder text = new StringBuilder();
    Admission admission =
        Admission.createUntimed(
            new ProblemSummary(
                message ->
                    message
                        .getCounters()
                        .forEach(
                            port ->
                                Map.<String, Long>of(
                                        "ifHCInOctets",
                                        port.inputOctets(),
                                        "ifHCOutOctets",
                                        port.outputOctets(),
                                        "ifHCInUcastPkts",
                                        Integer.toUnsignedLong(port.inputPackets()),
                                        "ifHCOutUcastPkts",
                                        Integer.toUnsignedLong(port.outputPackets()),
                                        "ifInErrors",
                                        Integer.toUnsignedLong(port.inputErrors()),
                                        "ifOutDiscards",
                                        Integer.toUnsignedLong(port.outputDiscards()),
                                        "ifHighSpeed",
                                        port.speedBps() / 1_000_000,
                                        "ifOperStatus",
                                        (port.status() & InterfaceCounters.OPERATIONAL_UP) != 0
                                            ? 1L
                                            : 2L)
                                    .forEach(
                                        (name, value) ->
                                            text.append(
                                                "%s{job=\"a \\\"quoted\\\" job\",instance=\"%s:161\",ifIndex=\"%d\"} %d %s\n"
                                                    .formatted(
                                                        name,
                                                        message.getExporter(),
                                                        port.ifindex(),
                                                        value & ((1L << 53) - 1),
                                                        BigDecimal.valueOf(
                                                            message.getExportTimeMs(), 3)))))));
    Captures.rewriteCaptures(
        dataset,
        datagram -> {
          boolean isSflow = datagram.data[datagram.offset + 1] == 0;
          if (isSflow) {
            admission.accept(datagram);
          }
          return !isSflow;
        });
    return text + "# EOF\n";
  }

  private String startPrometheus(String openMetrics) throws Exception {
    Files.writeString(directory.resolve("samples.txt"), openMetrics);
    Files.writeString(directory.resolve("prometheus.yml"), "{}");
    Path log = directory.resolve("prometheus.log");
    ProcessBuilder builder =
        new ProcessBuilder()
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    assertThat(
            builder
                .command(
                    "promtool", "tsdb", "create-blocks-from", "openmetrics", "samples.txt", "data")
                .start()
                .waitFor())
        .as(Files.readString(log))
        .isZero();
    String address = "127.0.0.1:" + TemporaryCluster.findFreePorts(1);
    prometheus =
        builder
            .command(
                "prometheus",
                "--web.listen-address=" + address,
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=data")
            .start();
    while (!Files.readString(log).contains("Server is ready")) {
      assertThat(prometheus.waitFor(50, TimeUnit.MILLISECONDS)).as(Files.readString(log)).isFalse();
    }
    return "http://" + address;
  }
}
