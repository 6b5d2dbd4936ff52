package io.waveline.evaluation.reference;

import io.waveline.common.Windows;
import io.waveline.simulator.PlacedEvent;
import io.waveline.simulator.RecordObserver;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.Effect;
import io.waveline.simulator.traffic.Interval;
import java.io.IOException;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs the oracle and the baselines on the records that the detector receives. */
public final class ReferenceMethods {
  /** The baselines' epoch, as in the 007 paper. */
  private static final int EPOCH_WINDOWS = 6;

  private final int linkCount;
  private final Map<OracleKind, OracleFeed> feeds = new EnumMap<>(OracleKind.class);
  private final ObservedFlows observer;
  private final long firstWindowMs;
  private final boolean hasBaselines;

  private final ScoredRecords epochRecords = new ScoredRecords();
  private int epochWindowCount;

  /**
   * What the methods conclude at the end of a window.
   *
   * @param baselineScores by variant, a score for each link; empty unless an epoch ends
   */
  public record Conclusions(
      Map<OracleKind, List<Integer>> oracleLinks, Map<String, double[]> baselineScores) {}

  /**
   * The methods begin at the first event, so the quiet start costs the baselines no false alarm.
   */
  public ReferenceMethods(Simulation simulation, boolean hasBaselines) throws IOException {
    this.hasBaselines = hasBaselines;
    linkCount = simulation.getNetwork().getLinkCount();
    Map<OracleKind, HealthyModel> atRest = HealthyModel.measure(simulation.getScenario(), null);
    Map<Interval, Map<OracleKind, HealthyModel>> duringSurges = new LinkedHashMap<>();
    for (PlacedEvent placed : simulation.getOtherEvents()) {
      if (placed.event().effect() instanceof Effect.Surge) {
        duringSurges.put(
            placed.interval(), HealthyModel.measure(simulation.getScenario(), placed.event()));
      }
    }
    atRest.forEach(
        (kind, model) -> {
          Map<Interval, HealthyModel> surgeModels = new LinkedHashMap<>();
          duringSurges.forEach((interval, models) -> surgeModels.put(interval, models.get(kind)));
          feeds.put(kind, new OracleFeed(kind, linkCount, model, surgeModels));
        });
    observer = new ObservedFlows(simulation, this::addRecord);
    firstWindowMs =
        Windows.getStartMs(
            Stream.concat(simulation.getFaults().stream(), simulation.getOtherEvents().stream())
                .mapToLong(PlacedEvent::getStartMs)
                .min()
                .orElse(simulation.getStartMs()));
  }

  public RecordObserver getObserver() {
    return observer;
  }

  /** Ends a window. Like the detector, the methods use only windows that are complete. */
  public Conclusions closeWindow(long startMs, boolean isComplete) {
    Map<OracleKind, List<Integer>> oracleLinks = new EnumMap<>(OracleKind.class);
    Map<String, double[]> scores = Map.of();
    for (Map.Entry<OracleKind, OracleFeed> feed : feeds.entrySet()) {
      OracleFeed.OpenWindow window = feed.getValue().removeWindow(startMs);
      if (window != null && isComplete) {
        oracleLinks.put(feed.getKey(), feed.getValue().nameLinks(window));
        if (hasBaselines && feed.getKey() == OracleKind.INFORMED) {
          scores = addToEpoch(window.records());
        }
      }
    }
    return new Conclusions(oracleLinks, scores);
  }

  private Map<String, double[]> addToEpoch(ScoredRecords records) {
    epochRecords.addAll(records);
    if (++epochWindowCount % EPOCH_WINDOWS != 0) {
      return Map.of();
    }
    Map<String, double[]> scores = Baselines.scoreLinks(linkCount, epochRecords);
    epochRecords.clear();
    return scores;
  }

  private void addRecord(ObservedFlows observed) {
    if (observed.exportTimeMs >= firstWindowMs) {
      feeds.values().forEach(feed -> feed.addRecord(observed));
    }
  }
}
