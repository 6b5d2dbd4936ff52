package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Replays the batches of version 2 that follow a restore. Their release kept the restored routes in
 * force, and replaced them once most of a feed's switches had sent what looked like full tables.
 * Published windows depend on these rules, so they must not change.
 */
final class FullTableDetector {
  /** How far the watermark may advance between the batches of one set of tables. */
  private static final long MAX_SPAN_MS = 600_000;

  /** The share of covered switches from which a repeated route on one of them suffices. */
  private static final double MIN_COVERED_SHARE = 0.9;

  /** By scope and device name. */
  private final Map<String, Map<String, RestoredTable>> candidatesByScope = new HashMap<>();

  private final Set<String> scopesWithTables = new HashSet<>();

  static FullTableDetector readFrom(BinaryReader reader) {
    FullTableDetector detector = new FullTableDetector();
    detector.scopesWithTables.addAll(reader.readList(BinaryReader::readString));
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      Map<String, RestoredTable> candidates = detector.getCandidates(reader.readString());
      reader
          .readList(RestoredTable::readFrom)
          .forEach(table -> candidates.put(table.deviceName(), table));
    }
    return detector;
  }

  /** Adds to {@code stated} the updates that the full tables in {@code batch} imply. */
  void replaceRestoredTables(RouteBatch batch, StatedRoutes stated) {
    List<RestoredTable> tables = new ArrayList<>();
    batch.getUpdates().stream()
        .collect(Collectors.groupingBy(RouteUpdate::deviceName))
        .forEach(
            (name, lines) -> {
              StatedTable table = stated.getTable(name);
              List<Prefix> restored = table.listStalePrefixes();
              if (!restored.isEmpty()) {
                tables.add(
                    RestoredTable.compareLines(table, restored, lines, stated.getWatermarkMs()));
              }
            });
    long switchCount = batch.getFormat().scopeSwitchCount();
    if (switchCount == 0) {
      switchCount =
          stated.listDeviceNames().stream()
              .filter(name -> stated.getTable(name).hasEntries())
              .count();
    }
    for (RestoredTable table :
        addCandidates(
            batch.getFormat().scopeName(), switchCount, tables, stated.getWatermarkMs())) {
      // Late updates take effect in order of arrival, and a withdrawal must end its unknown span.
      stated.pendingUpdates.addBatch(
          RouteBatch.of(
              table.impliedUpdates().getUpdates().stream()
                  .sorted(Comparator.comparingLong(RouteUpdate::timeMs))
                  .toList(),
              table.impliedUpdates().getWatermarkMs()));
      stated.getTable(table.deviceName()).confirmStaleEntries();
    }
  }

  /** Returns the candidates, of this call and of earlier ones, that now count as full tables. */
  private List<RestoredTable> addCandidates(
      String scopeName, long switchCount, List<RestoredTable> tables, long watermarkMs) {
    if (tables.isEmpty() || scopesWithTables.contains(scopeName)) {
      return tables;
    }
    Map<String, RestoredTable> candidates = getCandidates(scopeName);
    candidates.values().removeIf(table -> table.timeMs() + MAX_SPAN_MS < watermarkMs);
    for (RestoredTable table : tables) {
      candidates.merge(
          table.deviceName(),
          table,
          (earlier, later) ->
              earlier.coversRestoredRoutes() && !later.coversRestoredRoutes() ? earlier : later);
    }
    List<RestoredTable> covering =
        candidates.values().stream().filter(RestoredTable::coversRestoredRoutes).toList();
    long repeatingCount = covering.stream().filter(RestoredTable::hasRepeatedRoute).count();
    long requiredCount =
        covering.size() >= MIN_COVERED_SHARE * switchCount ? 1 : switchCount / 2 + 1;
    if (repeatingCount < requiredCount) {
      return List.of();
    }
    scopesWithTables.add(scopeName);
    candidatesByScope.remove(scopeName);
    return List.copyOf(candidates.values());
  }

  private Map<String, RestoredTable> getCandidates(String scopeName) {
    return candidatesByScope.computeIfAbsent(scopeName, _ -> new TreeMap<>());
  }
}
