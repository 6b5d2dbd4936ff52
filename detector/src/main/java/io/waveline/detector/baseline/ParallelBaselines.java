package io.waveline.detector.baseline;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.detector.topology.ParallelLinks;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Parallel links carry the same traffic, so they drift together. They therefore bound a core link's
 * baseline far more tightly than its own past does.
 */
public final class ParallelBaselines {
  /** With fewer other links, their median can be that of another fault. */
  private static final int MIN_LINK_COUNT = 2;

  /** A reference is taken only once its excess is significant, which is this many deviations. */
  private static final double LEARNED_DEVIATIONS = 3.7;

  private ParallelBaselines() {}

  /**
   * Returns, for each core link of {@code links} that has enough parallel links, their median
   * outlier rates by direction and band. They can be in several partitions, so the localizer does.
   */
  public static Map<Integer, double[]> findMedianRates(
      Topology topology, BitSet links, LinkBaselines baselines) {
    Map<Integer, double[]> ratesByLink = new TreeMap<>();
    links.stream()
        .filter(link -> !topology.isHostLink(link))
        .forEach(
            link ->
                findMedianRates(topology, link, baselines)
                    .ifPresent(rates -> ratesByLink.put(link, rates)));
    return ratesByLink;
  }

  private static Optional<double[]> findMedianRates(
      Topology topology, int link, LinkBaselines baselines) {
    double[] rates = new double[2 * BAND_COUNT];
    for (int direction = 0; direction < 2; direction++) {
      int[] set = ParallelLinks.of(topology).getSet(2 * link + direction);
      for (int band = 0; band < BAND_COUNT; band++) {
        double[] otherRates = listOtherRates(set, link, band, baselines);
        if (otherRates.length < MIN_LINK_COUNT) {
          return Optional.empty();
        }
        rates[direction * BAND_COUNT + band] = otherRates[otherRates.length / 2];
      }
    }
    return Optional.of(rates);
  }

  /**
   * Returns, by direction and band, the median outlier rate of the links that are parallel to
   * {@code link}, or any higher rate that its {@code reference} certainly had.
   */
  static Optional<double[][]> findRates(int link, LinkBaselines reference, LearnedWindow window) {
    double[] medianRates = window.decisions().parallelRates().get(link);
    if (medianRates == null) {
      return Optional.empty();
    }
    double[][] rates = new double[2][BAND_COUNT];
    for (int direction = 0; direction < 2; direction++) {
      for (int band = 0; band < BAND_COUNT; band++) {
        rates[direction][band] =
            Math.max(
                Math.max(
                    medianRates[direction * BAND_COUNT + band], window.model().getFabricRate(band)),
                computeCertainRate(reference, direction, band));
      }
    }
    return Optional.of(rates);
  }

  private static double[] listOtherRates(int[] set, int link, int band, LinkBaselines baselines) {
    return Arrays.stream(set)
        .filter(other -> other >> 1 != link && baselines.getMeanExposure(other, band) > 0)
        .mapToDouble(other -> baselines.getOutlierRate(other, band))
        .sorted()
        .toArray();
  }

  private static double computeCertainRate(LinkBaselines reference, int direction, int band) {
    double rate = reference.getOutlierRate(direction, band);
    double exposure = 1 + reference.getAge(0) * reference.getMeanExposure(direction, band);
    return rate - LEARNED_DEVIATIONS * Math.sqrt(rate / exposure);
  }
}
