package io.waveline.analysis.detection.inference;

import static io.waveline.analysis.detection.scoring.Severity.BAND_COUNT;

import io.waveline.analysis.detection.inference.Rivals.Entry;
import io.waveline.analysis.detection.rounds.OutlierFlow;
import io.waveline.analysis.detection.scoring.FastLog;
import io.waveline.analysis.detection.scoring.Severity;
import io.waveline.common.Windows;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells a fault on a host link from pauses of the host. A pause delays a burst of flows, which all
 * end when it does; a fault spreads its slow flows over time.
 */
record Pauses(Episode episode, int pattern) {
  /** The slots of the pauses that chance allows before an episode's counts are halved. */
  static final int MAX_SLOT_COUNT = 26;

  private static final int SLOT_MS = 500;

  /** Exporters' clock errors spread the ends of one pause's flows over this many slots. */
  private static final int SLOTS_PER_PAUSE = 2;

  private static final double MAX_PAUSE_MS = 500;

  /** A pause cannot make an outlier of a longer flow. */
  private static final double MAX_DELAYED_FLOW_MS = 3 * MAX_PAUSE_MS;

  private static final double MEAN_PAUSES_PER_WINDOW = 0.05;

  /** A linear bound on the number of pauses in an episode, for that mean. */
  private static final double MAX_INITIAL_PAUSES = 3;

  private static final double MAX_PAUSES_PER_WINDOW = 0.4;

  /** The nats that must remain without the densest slots, or else with each burst counted once. */
  private static final double REMAINING_MARGIN = 6;

  private static final double BURST_MARGIN = 15;

  /** Counts an outlier of a host link in the time slot in which it ended. */
  static void addFlow(Rivals rivals, OutlierFlow record, long windowStartMs, float count) {
    if (record.durationMs() < MAX_DELAYED_FLOW_MS && record.getBand() != Severity.STALLED) {
      int slot = (int) ((windowStartMs + record.endOffsetMs()) / SLOT_MS) & Integer.MAX_VALUE;
      rivals.timeSlots.getOrCreateCounts(slot)[record.getBand()] += count;
    }
  }

  /** Returns whether pauses could account for the episode's evidence. */
  boolean canExplainEvidence() {
    List<Entry> slots = episode.rivals.timeSlots.rankEntries();
    return computeRemainingEvidence(slots) < REMAINING_MARGIN
        && computeBurstEvidence(slots, Severity.MEDIUM) < BURST_MARGIN
        && computeBurstEvidence(slots, Severity.SEVERE) < BURST_MARGIN;
  }

  /** Removes the densest slots, but no more flows than arrive during that many pauses. */
  private double computeRemainingEvidence(List<Entry> slots) {
    double pauseCount = MAX_INITIAL_PAUSES + MAX_PAUSES_PER_WINDOW * episode.windowCount;
    int slotCount = Math.min(MAX_SLOT_COUNT, (int) (SLOTS_PER_PAUSE * pauseCount));
    double[] counts = new double[BAND_COUNT];
    double delayedCount = 0;
    for (Entry slot : slots.subList(0, Math.min(slotCount, slots.size()))) {
      for (int band = 0; band < BAND_COUNT; band++) {
        counts[band] += slot.counts()[band];
        delayedCount += slot.counts()[band];
      }
    }
    double pausedShare =
        MAX_PAUSE_MS * slotCount / SLOTS_PER_PAUSE / (episode.windowCount * Windows.LENGTH_MS);
    double arrivalCount = pausedShare * episode.sumCounts(Episode.EXPOSURE, pattern, Severity.MILD);
    double scale = Math.min(1, arrivalCount / Math.max(1e-6, delayedCount));
    double evidence = 0;
    for (int band = 0; band < BAND_COUNT; band++) {
      double expected = (1 - pausedShare) * episode.rivals.expected[band];
      double excess = episode.rivals.totals[band] - scale * counts[band] - expected;
      evidence += episode.computeEvidence(pattern, band, excess, expected);
    }
    return evidence;
  }

  /** On a link with few flows, the densest slots are all that a fault has. */
  private double computeBurstEvidence(List<Entry> slots, int band) {
    Set<Integer> times =
        slots.stream()
            .filter(slot -> sumFromBand(slot.counts(), band) >= 0.5)
            .map(Entry::id)
            .collect(Collectors.toSet());
    return FastLog.computeExcessEvidence(
        (double) times.stream().filter(time -> !times.contains(time - 1)).count(),
        MEAN_PAUSES_PER_WINDOW * episode.windowCount + sumFromBand(episode.rivals.expected, band));
  }

  private static double sumFromBand(float[] counts, int band) {
    return counts[Severity.SEVERE] + (band == Severity.MEDIUM ? counts[band] : 0);
  }
}
