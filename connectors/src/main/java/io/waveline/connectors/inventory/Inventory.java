package io.waveline.connectors.inventory;

import io.waveline.fabric.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvSchema;

/** The rows of devices.csv and links.csv, not yet validated. */
record Inventory(List<Row> devices, List<Row> links) {
  static final Inventory EMPTY = new Inventory(List.of(), List.of());

  private static final CsvMapper CSV = new CsvMapper();
  private static final List<String> DEVICE_COLUMNS =
      List.of(
          "name",
          "role",
          "region",
          "address",
          "ecmp_hash",
          "ecmp_seed",
          "sampling_mode",
          "sampling_interval");
  private static final List<String> LINK_COLUMNS =
      List.of("id", "a_device", "a_ifindex", "b_device", "b_ifindex", "speed_gbps");

  /** Returns the rows in canonical form, and leaves their files in {@code directory}. */
  static Inventory ofTopology(Topology topology, Path directory) throws IOException {
    topology.writeCsv(directory);
    return new Inventory(
        readRows(directory.resolve(Topology.DEVICES_FILE_NAME)),
        readRows(directory.resolve(Topology.LINKS_FILE_NAME)));
  }

  /**
   * Validates the rows with the reader of hand-written files. An error names a line in {@code
   * directory}.
   */
  Topology toTopology(Path directory) throws IOException {
    writeRows(directory.resolve(Topology.DEVICES_FILE_NAME), DEVICE_COLUMNS, devices);
    writeRows(directory.resolve(Topology.LINKS_FILE_NAME), LINK_COLUMNS, links);
    return Topology.load(directory);
  }

  /**
   * Drops the hosts without a link, and numbers the host ports, whose ifindexes no source needs to
   * know.
   */
  Inventory completeHosts() {
    Map<String, Integer> portCounts = new HashMap<>();
    devices.stream().filter(Row::isHost).forEach(host -> portCounts.put(host.get("name"), 0));
    List<Row> numbered = new ArrayList<>();
    for (Row link : links.stream().sorted(Comparator.comparing(row -> row.get("id"))).toList()) {
      for (String side : Port.SIDES) {
        Integer ifindex =
            portCounts.computeIfPresent(link.get(side + "_device"), (_, count) -> count + 1);
        if (ifindex != null) {
          link =
              link.withFields(Map.of(side + "_ifindex", ifindex.toString(), side + "_bundle", ""));
        }
      }
      numbered.add(link);
    }
    return new Inventory(
        devices.stream()
            .filter(device -> portCounts.getOrDefault(device.get("name"), 1) > 0)
            .toList(),
        numbered);
  }

  /** Gives each link whose speed is unknown, or lower than in {@code previous}, the former one. */
  Inventory keepHigherSpeeds(Inventory previous, Consumer<String> warnings) {
    Map<String, String> knownSpeeds = new HashMap<>();
    previous.links().forEach(link -> knownSpeeds.put(link.get("id"), link.get("speed_gbps")));
    List<Row> kept = new ArrayList<>();
    for (Row link : links) {
      String speed = link.get("speed_gbps");
      String knownSpeed = knownSpeeds.get(link.get("id"));
      if (knownSpeed != null
          && (speed.isEmpty() || Double.parseDouble(speed) < Double.parseDouble(knownSpeed))) {
        warnings.accept(
            "link %s keeps speed_gbps %s although the source reports %s; a rule under links sets another speed"
                .formatted(link.get("id"), knownSpeed, speed.isEmpty() ? "none" : speed));
        link = link.withFields(Map.of("speed_gbps", knownSpeed));
      }
      kept.add(link);
    }
    return new Inventory(devices, kept);
  }

  /** Warns of each switch that has another address than in {@code previous}. */
  void reportChangedAddresses(Inventory previous, Consumer<String> warnings) {
    Map<String, String> knownAddresses = new HashMap<>();
    previous
        .devices()
        .forEach(device -> knownAddresses.put(device.get("name"), device.get("address")));
    for (Row device : devices) {
      String knownAddress = knownAddresses.getOrDefault(device.get("name"), "");
      if (!device.isHost()
          && !knownAddress.isEmpty()
          && !knownAddress.equals(device.get("address"))) {
        warnings.accept(
            "the address of switch %s changes from '%s' to '%s'; its export counts only from the new one"
                .formatted(device.get("name"), knownAddress, device.get("address")));
      }
    }
  }

  private static List<Row> readRows(Path file) {
    List<Row> rows = new ArrayList<>();
    try (MappingIterator<Map<String, String>> lines =
        CSV.readerForMapOf(String.class)
            .with(CsvSchema.emptySchema().withHeader())
            .readValues(file)) {
      lines.forEachRemaining(fields -> rows.add(new Row(fields)));
    }
    return rows;
  }

  private static void writeRows(Path file, List<String> requiredColumns, List<Row> rows) {
    Set<String> columns = new LinkedHashSet<>(requiredColumns);
    rows.stream()
        .flatMap(row -> row.fields().keySet().stream())
        .distinct()
        .sorted()
        .forEach(columns::add);
    try (SequenceWriter writer = CSV.writer().writeValues(file)) {
      writer.write(columns);
      rows.forEach(row -> writer.write(columns.stream().map(row::get).toList()));
    }
  }
}
