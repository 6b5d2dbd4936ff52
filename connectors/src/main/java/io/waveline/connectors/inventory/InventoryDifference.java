package io.waveline.connectors.inventory;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What changes when one inventory replaces another. */
public final class InventoryDifference {
  private final List<String> lines = new ArrayList<>();
  private final Counts devices;
  private final Counts links;

  private record Counts(int previous, int added, int changed, int removed) {
    double getAffectedPercent() {
      return 100.0 * (changed + removed) / Math.max(1, previous);
    }

    String formatCounts() {
      return added + " added, " + changed + " changed, " + removed + " removed";
    }
  }

  InventoryDifference(Inventory previous, Inventory current) {
    devices = compareRows("device", "name", previous.devices(), current.devices());
    links = compareRows("link", "id", previous.links(), current.links());
  }

  /** Returns one line for each added (+), changed (~) or removed (-) row. */
  public List<String> getLines() {
    return lines;
  }

  public String formatSummary() {
    return "Devices: " + devices.formatCounts() + ". Links: " + links.formatCounts() + ".";
  }

  /**
   * Returns the share of the previous devices or links, whichever is larger, that is changed or
   * removed.
   */
  double getAffectedPercent() {
    return Math.max(devices.getAffectedPercent(), links.getAffectedPercent());
  }

  private Counts compareRows(String kind, String keyColumn, List<Row> previous, List<Row> current) {
    Map<String, Row> remaining = new LinkedHashMap<>();
    previous.forEach(row -> remaining.put(row.get(keyColumn), row));
    int addedCount = 0;
    int changedCount = 0;
    for (Row row : current) {
      String key = row.get(keyColumn);
      Row former = remaining.remove(key);
      if (former == null) {
        addedCount++;
        lines.add("+ " + kind + " " + key);
      } else if (!former.equals(row)) {
        changedCount++;
        lines.add("~ " + kind + " " + key + ": " + describeChanges(former, row));
      }
    }
    remaining.keySet().forEach(key -> lines.add("- " + kind + " " + key));
    return new Counts(previous.size(), addedCount, changedCount, remaining.size());
  }

  private static String describeChanges(Row former, Row row) {
    return Stream.concat(former.fields().keySet().stream(), row.fields().keySet().stream())
        .distinct()
        .sorted()
        .filter(column -> !former.get(column).equals(row.get(column)))
        .map(column -> column + " '" + former.get(column) + "' -> '" + row.get(column) + "'")
        .collect(Collectors.joining(", "));
  }
}
