package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.routes.FeedScope;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Tells a feed's full tables after a restore from its changes. The lines of one device cannot show
 * that, since a change may return to the restored route, so most of the feed's switches must agree.
 */
final class FullTableDetector {
  /** How far the watermark may advance between the batches of one set of tables. */
  private static final long MAX_SPAN_MS = 600_000;

  /** The share of covered switches from which a repeated route on one of them suffices. */
  private static final double MIN_COVERED_SHARE = 0.9;

  /** By scope and device name. */
  private final Map<String, Map<String, RestoredTable>> candidatesByScope = new TreeMap<>();

  private final Set<String> scopesWithTables = new TreeSet<>();

  /**
   * Returns the candidates, of this call and of earlier ones, that are now known to be full tables.
   */
  List<RestoredTable> addCandidates(FeedScope scope, List<RestoredTable> tables, long watermarkMs) {
    if (tables.isEmpty() || scopesWithTables.contains(scope.name())) {
      return tables;
    }
    Map<String, RestoredTable> candidates = getCandidates(scope.name());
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
        covering.size() >= MIN_COVERED_SHARE * scope.switchCount()
            ? 1
            : scope.switchCount() / 2 + 1;
    if (repeatingCount < requiredCount) {
      return List.of();
    }
    scopesWithTables.add(scope.name());
    candidatesByScope.remove(scope.name());
    return List.copyOf(candidates.values());
  }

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

  void writeTo(BinaryWriter writer) {
    writer.writeList(scopesWithTables, (name, _) -> writer.writeString(name));
    writer.writeList(
        candidatesByScope.entrySet(),
        (scope, _) ->
            writer
                .writeString(scope.getKey())
                .writeList(scope.getValue().values(), RestoredTable::writeTo));
  }

  private Map<String, RestoredTable> getCandidates(String scopeName) {
    return candidatesByScope.computeIfAbsent(scopeName, _ -> new TreeMap<>());
  }
}
