package io.waveline.detector.baseline;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.common.LittleEndian;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Two cumulative sums (Page's CUSUM) of Poisson log-likelihood ratios for each channel of every
 * link: one for an excess of shallow outliers and one for deep outliers. The tested excess is about
 * one standard deviation per window, so it suits sparse and dense links alike. The candidate filter
 * ignores what else could explain an outlier; it only selects the links that inference examines.
 */
public final class CandidateFilter {
  private static final float UNITS_PER_NAT = 8;
  private static final double MIN_ENTRY_SCORE = 3.5;

  /** The entry score grows with the topology so that about this many links pass it by chance. */
  private static final double CHANCE_HIT_COUNT = 800;

  /** Bounds the tested excess on a sparse link, as a share of its flows. */
  private static final double MAX_EXCESS_RATE = 0.2;

  /**
   * Most faults leave one of the deep bands empty, so that must not cancel the evidence of the
   * others.
   */
  private static final double MAX_RARE_BAND_COST = 0.2;

  /** Links of one class without an excess rate share their lines up to this exposure. */
  private static final int CACHED_EXPOSURE_COUNT = 8192;

  private static final int UNCACHED_SLOT = 2 * 2 * BAND_COUNT * CACHED_EXPOSURE_COUNT;

  private final LinkCounts counts;
  private final NullModel model;
  private final byte[] statistics;
  private final double entryScore;
  private final List<Hit> hits = new ArrayList<>();
  private final double[] lines = new double[UNCACHED_SLOT + 2 * BAND_COUNT];
  private final double[] ratios = new double[BAND_COUNT];
  private final double[] sums = new double[LinkBaselines.FILTER_STATISTIC_COUNT];

  private CandidateFilter(
      Topology topology, LinkCounts counts, NullModel model, LinkBaselines baselines) {
    this.counts = counts;
    this.model = model;
    statistics = baselines.filterStatistics;
    entryScore = computeEntryScore(topology);
  }

  /**
   * A link above the entry score.
   *
   * @param previousScore the score before this window
   */
  public record Hit(int link, double score, double previousScore) {}

  /** Advances the sums by one window and returns the links above the entry score. */
  public static List<Hit> filterLinks(
      Topology topology,
      LinkCounts counts,
      NullModel model,
      LinkBaselines baselines,
      Parallelism parallelism) {
    return parallelism
        .mapRanges(
            topology.getLinkCount(),
            LinkBaselines.LINKS_PER_TASK,
            (firstLink, endLink) -> {
              CandidateFilter filter = new CandidateFilter(topology, counts, model, baselines);
              for (int link = firstLink; link < endLink; link++) {
                filter.filterLink(link, topology.isHostLink(link));
              }
              return filter.hits;
            })
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private void filterLink(int link, boolean isHostLink) {
    int offset = link * LinkBaselines.FILTER_STATISTIC_COUNT;
    long previousUnits = LittleEndian.getLong(statistics, offset);
    double total = 0;
    // Host links come first, so the sums of the ACK channels are still zero for them.
    for (int channel = 0; channel < (isHostLink ? 2 : LinkCounts.CHANNEL_COUNT); channel++) {
      computeLogRatios(link, channel, isHostLink);
      double shallow = ratios[Severity.MILD] + clampToPositive(ratios[Severity.MEDIUM]) / 2;
      double rare = ratios[Severity.SEVERE] + ratios[Severity.STALLED];
      double deep =
          ratios[Severity.MEDIUM] + clampToPositive(rare + MAX_RARE_BAND_COST) - MAX_RARE_BAND_COST;
      total += advanceSum(offset, 2 * channel, shallow) + advanceSum(offset, 2 * channel + 1, deep);
    }
    double score = total < entryScore ? 0 : combineChannels(sums);
    if (score >= entryScore) {
      double[] previousSums = new double[sums.length];
      Arrays.setAll(
          previousSums, index -> (previousUnits >>> (Byte.SIZE * index) & 0xff) / UNITS_PER_NAT);
      hits.add(new Hit(link, score, combineChannels(previousSums)));
    }
  }

  private double advanceSum(int offset, int index, double increment) {
    sums[index] = clampToPositive((statistics[offset + index] & 0xff) / UNITS_PER_NAT + increment);
    statistics[offset + index] = (byte) Math.min(255, (int) (sums[index] * UNITS_PER_NAT));
    return sums[index];
  }

  /** Cheaper than {@link Math#max}, which must handle NaN and signed zeros. */
  private static double clampToPositive(double value) {
    return (value + Math.abs(value)) / 2;
  }

  public static double computeEntryScore(Topology topology) {
    return Math.max(MIN_ENTRY_SCORE, FastLog.log((1 + topology.getLinkCount()) / CHANCE_HIT_COUNT));
  }

  /** Clears the sums of a link whose evidence inference has taken over. */
  public static void resetLink(LinkBaselines baselines, int link) {
    int offset = link * LinkBaselines.FILTER_STATISTIC_COUNT;
    Arrays.fill(
        baselines.filterStatistics,
        offset,
        offset + LinkBaselines.FILTER_STATISTIC_COUNT,
        (byte) 0);
  }

  /** Sets {@link #ratios} to the channel's log-likelihood ratio of each band. */
  private void computeLogRatios(int link, int channel, boolean isHostLink) {
    double multiplicity = counts.getMultiplicity(link, channel);
    boolean isTypical = multiplicity == 1 && !model.hasExcess(link);
    // The first three bands have one exposure, and so adjacent slots.
    float exposure = counts.getExposure(link, channel, Severity.MILD);
    int slot = findSlot(isTypical, exposure, isHostLink);
    if (slot == UNCACHED_SLOT || lines[slot] == 0) {
      for (int band = 0; band < Severity.STALLED; band++) {
        computeLine(link, channel, band, exposure, multiplicity, slot + 2 * band);
      }
    }
    evaluateLine(link, channel, Severity.MILD, slot);
    evaluateLine(link, channel, Severity.MEDIUM, slot);
    evaluateLine(link, channel, Severity.SEVERE, slot);

    exposure = counts.getExposure(link, channel, Severity.STALLED);
    slot = findSlot(isTypical, exposure, isHostLink);
    if (slot == UNCACHED_SLOT || lines[slot + 2 * Severity.STALLED] == 0) {
      computeLine(
          link, channel, Severity.STALLED, exposure, multiplicity, slot + 2 * Severity.STALLED);
    }
    evaluateLine(link, channel, Severity.STALLED, slot);
  }

  /** Returns the slot of the first band's line. */
  private static int findSlot(boolean isTypical, float exposure, boolean isHostLink) {
    return isTypical && exposure < CACHED_EXPOSURE_COUNT && exposure == (int) exposure
        ? 2 * BAND_COUNT * (2 * (int) exposure + (isHostLink ? 0 : 1))
        : UNCACHED_SLOT;
  }

  private void evaluateLine(int link, int channel, int band, int firstSlot) {
    int slot = firstSlot + 2 * band;
    ratios[band] = counts.getOutlierCount(link, channel, band) * lines[slot] - lines[slot + 1];
  }

  /** The ratio is linear in the outlier count: stores its slope and its cost at {@code slot}. */
  private void computeLine(
      int link, int channel, int band, double exposure, double multiplicity, int slot) {
    double expected = exposure * model.getRate(link, channel, band);
    double excess =
        Math.min(
            MAX_EXCESS_RATE * exposure,
            0.4 / multiplicity + 1.1 * Math.sqrt(expected / multiplicity));
    double scale = multiplicity / model.getDispersion(link, band);
    // A slope of 0 would mark the slot as empty.
    lines[slot] = exposure == 0 ? Float.MIN_NORMAL : scale * FastLog.log(1 + excess / expected);
    lines[slot + 1] = scale * excess;
  }

  /** Returns, for the better shape, the best channel plus half of the second best. */
  private static double combineChannels(double[] sums) {
    double score = 0;
    for (int shape = 0; shape < 2; shape++) {
      double best = 0;
      double second = 0;
      for (int index = shape; index < sums.length; index += 2) {
        second = Math.max(second, Math.min(best, sums[index]));
        best = Math.max(best, sums[index]);
      }
      score = Math.max(score, best + second / 2);
    }
    return score;
  }
}
