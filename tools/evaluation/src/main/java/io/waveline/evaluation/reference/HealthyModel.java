package io.waveline.evaluation.reference;

import static io.waveline.evaluation.reference.ObservedFlows.BIN_COUNT;
import static io.waveline.evaluation.reference.ObservedFlows.SIZE_CLASS_COUNT;

import io.waveline.flow.DatagramSource;
import io.waveline.simulator.Partition;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.scenario.Event;
import io.waveline.simulator.scenario.Scenario;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Each peer group's healthy distribution and each link's healthy outlier rates, measured on the
 * same fabric and traffic without events, on another day and therefore with other flows.
 */
final class HealthyModel {
  /** Level {@code i + 1} is the tail below quantile {@code i}; level 0 is the rest. */
  static final double[] QUANTILES = {0.3, 0.1, 0.02, 0.003, 0.0005, 0.0001};

  static final int LEVEL_COUNT = QUANTILES.length + 1;

  private static final int DISTRIBUTION_S = 100;
  private static final int LINK_RATE_S = 140;
  private static final int SURGE_SPEEDUP = 5;
  private static final long DAY_MS = 86_400_000;
  private static final int MIN_GROUP_SIZE = 50;
  private static final double EXEMPLAR_QUANTILE = 0.9;

  final LinkCounts linkCounts;

  /** For each group, the first bin that is not in each tail, and then the exemplar's bin. */
  private final int[][] thresholds;

  private final EvidenceFilter filter;
  private final int[][] histograms;
  private final ScoredRecords scored = new ScoredRecords();

  private HealthyModel(OracleKind kind, Simulation twin) {
    int groupCount =
        twin.getScenario().traffic().services().size() * ObservedFlows.GROUPS_PER_SERVICE;
    thresholds = new int[groupCount][0];
    histograms = new int[groupCount][BIN_COUNT];
    linkCounts = new LinkCounts(twin.getNetwork().getLinkCount());
    filter = new EvidenceFilter(kind);
  }

  /** Measures the fabric under {@code surge}, which changes what is healthy, or else at rest. */
  static Map<OracleKind, HealthyModel> measure(Scenario scenario, @Nullable Event surge)
      throws IOException {
    int speedup = surge == null ? 1 : SURGE_SPEEDUP;
    List<Event> events =
        surge == null
            ? List.of()
            : List.of(
                new Event(
                    surge.type(),
                    -DISTRIBUTION_S,
                    DAY_MS / 1000.0,
                    null,
                    new Event.Target(null, Event.Pick.RANDOM, null, null),
                    surge.effect()));
    Simulation twin =
        new Simulation(
            new Scenario(
                scenario.seed(),
                scenario.startMs() - DAY_MS,
                (DISTRIBUTION_S + LINK_RATE_S) / speedup,
                scenario.fabric(),
                scenario.traffic(),
                scenario.export(),
                new Scenario.RoutingSpec(
                    0, 0, 0, /* prefixPerRack= */ false, /* switchTimes= */ false),
                events));
    HealthyModel budgeted = new HealthyModel(OracleKind.BUDGETED, twin);
    HealthyModel informed = new HealthyModel(OracleKind.INFORMED, twin);
    long switchMs = twin.getStartMs() + 1000L * DISTRIBUTION_S / speedup;
    ObservedFlows observer =
        new ObservedFlows(
            twin,
            observed -> {
              budgeted.addRecord(observed, switchMs);
              informed.addRecord(observed, switchMs);
            });
    try (DatagramSource source =
        twin.openSource(Partition.ALL, twin.getStartMs(), twin.getEndMs(), observer)) {
      while (source.readNext() != null) {
        // The observer does the work.
      }
    }
    return Map.of(OracleKind.BUDGETED, budgeted, OracleKind.INFORMED, informed);
  }

  /** Records before {@code switchMs} give the distributions, and later ones the links' rates. */
  private void addRecord(ObservedFlows observed, long switchMs) {
    if (filter.isExcluded(observed)) {
      return;
    }
    if (observed.exportTimeMs < switchMs) {
      histograms[observed.group][observed.bin]++;
      return;
    }
    int level = getLevel(observed);
    if (filter.registerLevel(observed, level)) {
      scored.clear();
      scored.add(observed, level, 0, true);
      linkCounts.addRecord(scored, 0, 1);
    }
  }

  int getLevel(ObservedFlows observed) {
    if (thresholds[0].length == 0) {
      computeThresholds();
    }
    int[] bins = thresholds[observed.group];
    int level = 0;
    while (level < QUANTILES.length && observed.bin < bins[level]) {
      level++;
    }
    return level;
  }

  /** Returns by how many bins the record is below the fast end of its group. */
  int getExemplarDistance(ObservedFlows observed) {
    return Math.max(0, thresholds[observed.group][QUANTILES.length] - observed.bin);
  }

  /** A group that is too small takes the distribution of its size class, or else of all records. */
  private void computeThresholds() {
    int[][] bySize = new int[SIZE_CLASS_COUNT][BIN_COUNT];
    int[] overall = new int[BIN_COUNT];
    for (int group = 0; group < histograms.length; group++) {
      for (int bin = 0; bin < BIN_COUNT; bin++) {
        bySize[group % SIZE_CLASS_COUNT][bin] += histograms[group][bin];
        overall[bin] += histograms[group][bin];
      }
    }
    for (int group = 0; group < histograms.length; group++) {
      int[] histogram =
          List.of(histograms[group], bySize[group % SIZE_CLASS_COUNT]).stream()
              .filter(candidate -> Arrays.stream(candidate).sum() >= MIN_GROUP_SIZE)
              .findFirst()
              .orElse(overall);
      thresholds[group] = new int[LEVEL_COUNT];
      for (int index = 0; index < QUANTILES.length; index++) {
        thresholds[group][index] = findQuantileBin(histogram, QUANTILES[index]);
      }
      thresholds[group][QUANTILES.length] = findQuantileBin(histogram, EXEMPLAR_QUANTILE);
    }
  }

  /** Beyond the slowest sample, the tail is continued at one octave for each factor of ten. */
  private static int findQuantileBin(int[] histogram, double quantile) {
    double rank = quantile * Arrays.stream(histogram).sum();
    int bin = 0;
    for (long count = histogram[0]; bin < BIN_COUNT - 1 && count <= rank; count += histogram[bin]) {
      bin++;
    }
    return rank >= 1 || rank == 0
        ? bin
        : bin + (int) (ObservedFlows.BINS_PER_OCTAVE * Math.log10(rank));
  }
}
