package io.waveline.detector.baseline;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import java.util.ArrayList;
import java.util.List;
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

  /** By band: the core links on the front. Both their exposures and their outliers ascend. */
  private final List<List<Flows>> fronts =
      Stream.<List<Flows>>generate(ArrayList::new).limit(BAND_COUNT).toList();

  /** Returns the fronts of a partition's {@code links}, which are empty without opaque hashes. */
  static SpreadFaults findLeadingLinks(LinkCounts counts, RangeIndex links) {
    SpreadFaults faults = new SpreadFaults();
    if (counts.hasOpaqueFlows()) {
      links.getSwitchLinks().stream()
          .forEach(link -> faults.addLink(counts, link, links.getRow(2 * link)));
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
    for (Flows link : fronts.get(band)) {
      double exposure = link.exposure();
      double count = link.outlierCount();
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
    for (List<Flows> front : fronts) {
      writer.writeList(
          front, (link, _) -> writer.writeDouble(link.exposure()).writeDouble(link.outlierCount()));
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

  private void addLink(LinkCounts counts, int link, int firstRow) {
    double[] outlierCounts = new double[BAND_COUNT];
    double scoredCount = 0;
    double recordCount = 0;
    for (int direction = 0; direction < 2; direction++) {
      // The ACKs of a direction's possible flows return in the other, and may be less certain.
      float dataMultiplicity = counts.getMultiplicity(link, direction);
      float multiplicity = Math.max(dataMultiplicity, counts.getMultiplicity(link, 3 - direction));
      int channel = multiplicity > dataMultiplicity ? 3 - direction : direction;
      scoredCount += multiplicity * counts.getExposure(link, channel, Severity.MILD);
      recordCount += multiplicity * counts.getExposure(link, channel, Severity.STALLED);
      int firstColumn = channel < 2 ? LinkRows.OUTLIERS : LinkRows.ACK_OUTLIERS;
      for (int band = 0; band < BAND_COUNT; band++) {
        outlierCounts[band] +=
            multiplicity * counts.getColumn(firstColumn + band)[firstRow + (channel & 1)];
      }
    }
    for (int band = 0; band < BAND_COUNT; band++) {
      if (outlierCounts[band] > 0) {
        addPoint(band, band == Severity.STALLED ? recordCount : scoredCount, outlierCounts[band]);
      }
    }
  }

  /** A front is short, and one of its first points dominates most links. */
  private void addPoint(int band, double exposure, double count) {
    List<Flows> front = fronts.get(band);
    int index = 0;
    while (index < front.size() && front.get(index).outlierCount() < count) {
      index++;
    }
    if (index == front.size() || front.get(index).exposure() > exposure) {
      front.add(index, new Flows(count, exposure));
      int endIndex = index + 1;
      if (endIndex < front.size() && front.get(endIndex).outlierCount() == count) {
        front.remove(endIndex);
      }
      front.subList(0, index).removeIf(other -> other.exposure() >= exposure);
    }
  }
}
