package io.waveline.evaluation.reference;

import io.waveline.common.Windows;
import io.waveline.simulator.traffic.Interval;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One oracle, and the scored records of the windows that it has not been given yet. */
final class OracleFeed {
  private final OracleKind kind;
  private final HealthyModel atRest;
  private final Map<Interval, HealthyModel> duringSurges;
  private final EvidenceFilter filter;
  private final Oracle oracle;
  private final Long2ObjectMap<OpenWindow> openWindows = new Long2ObjectOpenHashMap<>();

  /**
   * @param unharmedTotals by level, the window's records that no fault touched
   */
  record OpenWindow(ScoredRecords records, long[] unharmedTotals) {}

  OracleFeed(
      OracleKind kind,
      int linkCount,
      HealthyModel atRest,
      Map<Interval, HealthyModel> duringSurges) {
    this.kind = kind;
    this.atRest = atRest;
    this.duringSurges = duringSurges;
    filter = new EvidenceFilter(kind);
    LinkScorer scorer =
        new LinkScorer(
            linkCount,
            Stream.concat(Stream.of(atRest), duringSurges.values().stream())
                .map(model -> model.linkCounts)
                .toList());
    oracle = kind == OracleKind.BUDGETED ? new BudgetedOracle(scorer) : new InformedOracle(scorer);
  }

  void addRecord(ObservedFlows observed) {
    OpenWindow window =
        openWindows.computeIfAbsent(
            Windows.getStartMs(observed.exportTimeMs),
            (long _) -> new OpenWindow(new ScoredRecords(), new long[HealthyModel.LEVEL_COUNT]));
    HealthyModel healthy = atRest;
    for (Map.Entry<Interval, HealthyModel> surge : duringSurges.entrySet()) {
      healthy = surge.getKey().isActive(observed.slice.startUs) ? surge.getValue() : healthy;
    }
    int level = healthy.getLevel(observed);
    boolean isEvidence = !filter.isExcluded(observed) && filter.registerLevel(observed, level);
    if (isEvidence && !observed.slice.hasMetFault) {
      window.unharmedTotals[level]++;
    }
    window.records.add(
        observed,
        level,
        healthy.getExemplarDistance(observed),
        isEvidence && observed.hasOnePath(kind));
  }

  @Nullable OpenWindow removeWindow(long startMs) {
    return openWindows.remove(startMs);
  }

  List<Integer> nameLinks(OpenWindow window) {
    return oracle.addWindow(window.records, window.unharmedTotals);
  }
}
