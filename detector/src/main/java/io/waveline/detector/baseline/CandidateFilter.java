package io.waveline.detector.baseline;

import static io.waveline.detector.baseline.LinkBaselines.FILTER_STATISTIC_COUNT;
import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Two cumulative sums (Page's CUSUM) of Poisson log-likelihood ratios for each channel of every
 * link: one for an excess of shallow outliers and one for deep outliers. The tested excess is about
 * one standard deviation per window, so it suits sparse and dense links alike. The candidate filter
 * ignores what else could explain an outlier; it only selects the links that inference examines.
 */
public final class CandidateFilter {
  private static final float UNITS_PER_NAT = 8;
  private static final double[] NATS_BY_UNITS =
      IntStream.range(0, 256).mapToDouble(units -> units / UNITS_PER_NAT).toArray();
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
  private static final int CACHED_EXPOSURE_COUNT = 2048;

  /** The links whose sums are kept until they are combined. */
  private static final int CHUNK_LINKS = 256;

  private static final int UNCACHED_SLOT = 2 * 2 * BAND_COUNT * CACHED_EXPOSURE_COUNT;

  private final RangeIndex links;
  private final LinkCounts counts;
  private final NullModel model;
  private final byte[] statistics;
  private final double entryScore;
  private final List<Hit> hits = new ArrayList<>();
  private final double[] lines = new double[UNCACHED_SLOT + 2 * BAND_COUNT];

  // By link of the chunk: its unrounded sums, their total, and the rounded sums before this window.
  private final double[] sums = new double[CHUNK_LINKS * FILTER_STATISTIC_COUNT];
  private final double[] totals = new double[CHUNK_LINKS];
  private final byte[] previousUnits = new byte[sums.length];

  private CandidateFilter(
      Topology topology, LinkCounts counts, NullModel model, LinkBaselines baselines) {
    links = baselines.getLinks();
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

  /**
   * Advances the sums of all links of {@code baselines} by one window, and returns those above the
   * entry score in ascending order.
   */
  public static List<Hit> filterLinks(
      Topology topology, LinkCounts counts, NullModel model, LinkBaselines baselines) {
    CandidateFilter filter = new CandidateFilter(topology, counts, model, baselines);
    // Host links come first, so the sums of the ACK channels are still zero for them.
    for (IndexRange range : filter.links.listRanges()) {
      filter.filterRange(range.start(), range.end(), topology.isHostLink(range.start()));
    }
    return filter.hits;
  }

  private void filterRange(int firstLink, int endLink, boolean isHostLink) {
    for (int start = firstLink; start < endLink; start += CHUNK_LINKS) {
      int linkCount = Math.min(CHUNK_LINKS, endLink - start);
      System.arraycopy(
          statistics,
          links.getSlot(start) * FILTER_STATISTIC_COUNT,
          previousUnits,
          0,
          linkCount * FILTER_STATISTIC_COUNT);
      Arrays.fill(totals, 0);
      advanceChannels(start, linkCount, 0, isHostLink);
      if (!isHostLink) {
        advanceChannels(start, linkCount, 2, false);
      }
      collectHits(start, linkCount);
    }
  }

  /**
   * Advances the sums of both directions of the data, or of the ACKs if {@code firstChannel} is 2.
   */
  private void advanceChannels(int firstLink, int linkCount, int firstChannel, boolean isHostLink) {
    int firstBand = firstChannel == 0 ? LinkRows.OUTLIERS : LinkRows.ACK_OUTLIERS;
    float[] scored = counts.getColumn(firstChannel == 0 ? LinkRows.SCORED : LinkRows.ACK_SCORED);
    float[] unscored =
        counts.getColumn(firstChannel == 0 ? LinkRows.UNSCORED : LinkRows.ACK_UNSCORED);
    float[] mildCounts = counts.getColumn(firstBand + Severity.MILD);
    float[] mediumCounts = counts.getColumn(firstBand + Severity.MEDIUM);
    float[] severeCounts = counts.getColumn(firstBand + Severity.SEVERE);
    float[] stalledCounts = counts.getColumn(firstBand + Severity.STALLED);
    int firstSlot = links.getSlot(firstLink);
    for (int index = 0; index < 2 * linkCount; index++) {
      int row = 2 * firstSlot + index;
      int link = firstLink + (index >> 1);
      int channel = firstChannel + (row & 1);
      boolean isTypical = counts.getMultiplicity(link, channel) == 1 && !model.hasExcess(link);
      // The first three bands have one exposure, and so adjacent slots.
      int slot = findSlot(isTypical, scored[row], isHostLink);
      int stalledSlot =
          findSlot(isTypical, scored[row] + unscored[row], isHostLink) + 2 * Severity.STALLED;
      int position = (index >> 1) * FILTER_STATISTIC_COUNT + 2 * channel;
      if (slot == UNCACHED_SLOT
          && mediumCounts[row] + severeCounts[row] + stalledCounts[row] == 0
          && previousUnits[position + 1] == 0) {
        // Without outliers no line is positive, so a sum of zero stays zero with any other line.
        if (mildCounts[row] != 0 || previousUnits[position] != 0) {
          computeLine(
              link,
              channel,
              Severity.MILD,
              scored[row],
              counts.getMultiplicity(link, channel),
              slot);
        }
      } else if (slot == UNCACHED_SLOT
          || stalledSlot > UNCACHED_SLOT
          || lines[slot] == 0
          || lines[stalledSlot] == 0) {
        computeLines(link, channel, slot, stalledSlot);
      }
      double medium = evaluateLine(mediumCounts[row], slot + 2 * Severity.MEDIUM);
      double rare =
          evaluateLine(severeCounts[row], slot + 2 * Severity.SEVERE)
              + evaluateLine(stalledCounts[row], stalledSlot);
      double shallow =
          evaluateLine(mildCounts[row], slot + 2 * Severity.MILD) + clampToPositive(medium) / 2;
      double deep = medium + clampToPositive(rare + MAX_RARE_BAND_COST) - MAX_RARE_BAND_COST;

      totals[index >> 1] +=
          advanceSum(firstSlot, position, shallow) + advanceSum(firstSlot, position + 1, deep);
    }
  }

  private void collectHits(int firstLink, int linkCount) {
    for (int index = 0; index < linkCount; index++) {
      if (totals[index] >= entryScore) {
        addHit(firstLink + index, index * FILTER_STATISTIC_COUNT);
      }
    }
  }

  private void addHit(int link, int offset) {
    double score = combineChannels(index -> sums[offset + index]);
    if (score >= entryScore) {
      hits.add(
          new Hit(
              link,
              score,
              combineChannels(index -> NATS_BY_UNITS[previousUnits[offset + index] & 0xff])));
    }
  }

  private double advanceSum(int firstSlot, int position, double increment) {
    double sum = clampToPositive(NATS_BY_UNITS[previousUnits[position] & 0xff] + increment);
    sums[position] = sum;
    statistics[firstSlot * FILTER_STATISTIC_COUNT + position] =
        (byte) Math.min(255, (int) (sum * UNITS_PER_NAT));
    return sum;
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
    int offset = baselines.getLinks().getSlot(link) * FILTER_STATISTIC_COUNT;
    Arrays.fill(baselines.filterStatistics, offset, offset + FILTER_STATISTIC_COUNT, (byte) 0);
  }

  /**
   * Stores the lines of a channel's first three bands from {@code slot} on, and that of the last.
   */
  private void computeLines(int link, int channel, int slot, int stalledSlot) {
    double multiplicity = counts.getMultiplicity(link, channel);
    for (int band = 0; band < BAND_COUNT; band++) {
      computeLine(
          link,
          channel,
          band,
          counts.getExposure(link, channel, band),
          multiplicity,
          band == Severity.STALLED ? stalledSlot : slot + 2 * band);
    }
  }

  /** Returns the slot of the first band's line. */
  private static int findSlot(boolean isTypical, float exposure, boolean isHostLink) {
    return isTypical && exposure < CACHED_EXPOSURE_COUNT && exposure == (int) exposure
        ? 2 * BAND_COUNT * (2 * (int) exposure + (isHostLink ? 0 : 1))
        : UNCACHED_SLOT;
  }

  private double evaluateLine(float outlierCount, int slot) {
    return outlierCount * lines[slot] - lines[slot + 1];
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
  private static double combineChannels(IntToDoubleFunction getSum) {
    double score = 0;
    for (int shape = 0; shape < 2; shape++) {
      double best = 0;
      double second = 0;
      for (int index = shape; index < FILTER_STATISTIC_COUNT; index += 2) {
        double sum = getSum.applyAsDouble(index);
        second = Math.max(second, Math.min(best, sum));
        best = Math.max(best, sum);
      }
      score = Math.max(score, best + second / 2);
    }
    return score;
  }
}
