package io.waveline.cli;

import static io.waveline.cli.Commands.runCommand;

import io.waveline.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Simulates a small fabric without route changes, and analyzes it with the commands. */
final class SimulatedFabric {
  static final String BUNDLES = "planes: 2, cabling: {rack_bundle: 2, core_bundle: 2}";
  static final String DUAL_HOMED_HOSTS = "planes: 2, cabling: {rack_switches: 2}";
  static final String FLOW_SAMPLING = "records_per_host_second: 10";
  static final String PACKET_SAMPLING =
      "protocol: sflow5, sampling_mode: packet, sampling_interval: 8192, both_directions: true, "
          + "every_hop: true, both_rack_switches: true, port_counters: true";

  private static final long START_MS = 1_799_000_000_000L;

  int podCount = 3;
  int racksPerPod = 4;
  int hostsPerRack = 8;
  double utilization = 0.05;

  private final Path directory;
  private final String fabricKeys;
  private final String exportKeys;
  private final List<String> events = new ArrayList<>();
  private final List<String> maintenanceLines = new ArrayList<>();

  /** The keys are entries of the scenario's mappings {@code fabric} and {@code export}. */
  SimulatedFabric(Path directory, String fabricKeys, String exportKeys) {
    this.directory = directory;
    this.fabricKeys = fabricKeys;
    this.exportKeys = exportKeys;
  }

  /** {@code keys} begins with the value of the event's {@code type}. */
  void addEvent(String link, int startS, int endS, String keys) {
    events.add(
        "{start_s: %d, duration_s: %d, target: {link: %s}, type: %s}"
            .formatted(startS, endS - startS, link, keys));
  }

  /** {@code scope} is {@code link} or {@code device}. */
  void addMaintenance(String scope, String name, int startS, int endS) {
    maintenanceLines.add(
        "{\"%s\":\"%s\",\"reason\":\"test\",\"start_ms\":%d,\"end_ms\":%d}"
            .formatted(scope, name, START_MS + 1000L * startS, START_MS + 1000L * endS));
  }

  /**
   * Returns the changes of alarms, and then of advisories. Each is "alarm" or the advisory's cause,
   * its links, and "raised" or the reason for its end.
   */
  List<String> analyzeRun(int durationS, int seed) throws IOException {
    Path scenario =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            """
            version: 1
            duration_s: %d
            fabric: {regions: 1, pods_per_region: %d, racks_per_pod: %d, hosts_per_rack: %d, host_gbps: 25, %s}
            traffic: {min_rto_ms: 200, mss_bytes: 1448, utilization: %s}
            export: {%s}
            routing: {changes_per_minute: 0}
            events: %s
            """
                .formatted(
                    durationS,
                    podCount,
                    racksPerPod,
                    hostsPerRack,
                    fabricKeys,
                    utilization,
                    exportKeys,
                    events));
    Path dataset = directory.resolve("dataset");
    Path results = directory.resolve("results");
    runCommand(0, "simulate", scenario, "--seed", seed, "--output", dataset);
    Files.write(dataset.resolve("maintenance.jsonl"), maintenanceLines);
    runCommand(0, "analyze", dataset, "--output", results);
    List<String> lines = new ArrayList<>(Files.readAllLines(results.resolve("alarms.jsonl")));
    lines.addAll(Files.readAllLines(results.resolve("advisories.jsonl")));
    return lines.stream().map(Json.MAPPER::readTree).map(SimulatedFabric::formatChange).toList();
  }

  private static String formatChange(JsonNode change) {
    String subject =
        change.has("link")
            ? "alarm " + change.get("link").asString()
            : change
                .get("links")
                .valueStream()
                .map(JsonNode::asString)
                .collect(Collectors.joining(" ", change.get("cause").asString() + " ", ""));
    return subject + " " + (change.has("reason") ? change.get("reason").asString() : "raised");
  }
}
