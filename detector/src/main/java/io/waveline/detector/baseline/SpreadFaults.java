package io.waveline.detector.baseline;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.scoring.FastLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Behind an opaque hash in a small fabric, one faulty link raises the rates of all hosts and of
 * many links alike. It differs from a change of the whole fabric by the flows that cannot cross it.
 *
 * <p>A link's evidence rises with its outliers and falls with its exposure. Whatever the fabric's
 * totals are, the most significant link is therefore on the Pareto front of these two counts, and a
 * partition sends only that front.
 */
final class SpreadFaults {
  private static final double MIN_EVIDENCE = 10;

  /** With a larger share of possible flows, too few others are left to estimate their rate. */
  private static final double MAX_SHARE = 0.9;

  /** By band: the outliers of the core links on the front, by their exposure. Both ascend. */
  private final List<TreeMap<Double, Double>> fronts =
      Stream.generate(TreeMap<Double, Double>::new).limit(BAND_COUNT).toList();

  /** Returns the fronts of a partition's {@code links}, which are empty without opaque hashes. */
  static SpreadFaults findLeadingLinks(LinkCounts counts, RangeIndex links) {
    SpreadFaults faults = new SpreadFaults();
    if (counts.hasOpaqueFlows()) {
      links.getSwitchLinks().stream().forEach(link -> faults.addLink(counts, link));
    }
    return faults;
  }

  /**
   * Returns the rate of {@code band} among the flows that cannot cross the core link with the most
   * significant excess over the mean of {@code fabric}, or 1 if no link has a significant excess.
   */
  double estimateOtherRate(Flows fabric, int band) {
    double otherRate = 1;
    double maxEvidence = MIN_EVIDENCE;
    for (Map.Entry<Double, Double> entry : fronts.get(band).entrySet()) {
      double exposure = entry.getKey();
      double count = entry.getValue();
      double expected = fabric.outlierCount() * exposure / fabric.exposure();
      if (count > expected && exposure <= MAX_SHARE * fabric.exposure()) {
        double evidence =
            FastLog.computeExcessEvidence(count, expected) / (1 - exposure / fabric.exposure());
        if (evidence > maxEvidence) {
          maxEvidence = evidence;
          otherRate = (fabric.outlierCount() - count) / (fabric.exposure() - exposure);
        }
      }
    }
    return otherRate;
  }

  void writeTo(BinaryWriter writer) {
    for (TreeMap<Double, Double> front : fronts) {
      writer.writeList(
          front.entrySet(),
          (entry, _) -> writer.writeDouble(entry.getKey()).writeDouble(entry.getValue()));
    }
  }

  /** Merges the fronts of another partition. */
  void addFrom(BinaryReader reader) {
    for (int band = 0; band < BAND_COUNT; band++) {
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        addPoint(band, reader.readDouble(), reader.readDouble());
      }
    }
  }

  private void addLink(LinkCounts counts, int link) {
    int[] channels = {selectChannel(counts, link, 0), selectChannel(counts, link, 1)};
    for (int band = 0; band < BAND_COUNT; band++) {
      double count = 0;
      double exposure = 0;
      for (int channel : channels) {
        float multiplicity = counts.getMultiplicity(link, channel);
        count += multiplicity * counts.getOutlierCount(link, channel, band);
        exposure += multiplicity * counts.getExposure(link, channel, band);
      }
      if (count > 0) {
        addPoint(band, exposure, count);
      }
    }
  }

  /** The ACKs of a direction's possible flows return in the other, and may be less certain. */
  private static int selectChannel(LinkCounts counts, int link, int direction) {
    return counts.getMultiplicity(link, 3 - direction) > counts.getMultiplicity(link, direction)
        ? 3 - direction
        : direction;
  }

  private void addPoint(int band, double exposure, double count) {
    TreeMap<Double, Double> front = fronts.get(band);
    Map.Entry<Double, Double> previous = front.floorEntry(exposure);
    if (previous == null || previous.getValue() < count) {
      front.tailMap(exposure).values().removeIf(otherCount -> otherCount <= count);
      front.put(exposure, count);
    }
  }
}
