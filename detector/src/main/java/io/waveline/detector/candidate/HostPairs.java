package io.waveline.detector.candidate;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.baseline.NullModel;
import io.waveline.detector.localization.Cells;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.OutlierFlow;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** An episode's distinct slow flows by severity band: all, and those of the main host pairs. */
public final class HostPairs {
  /** The weight of a band when pairs are ranked; deep outliers carry more evidence. */
  private static final double[] BAND_WEIGHTS = {0.25, 1, 2, 2};

  private static final int RETAINED_PAIR_COUNT = 6;

  /** The outliers that no other link explains, and the number expected by chance. */
  private final float[] totalCounts = new float[BAND_COUNT];

  private final float[] expectedCounts = new float[BAND_COUNT];

  /** Between windows, the pairs with most slow flows in descending order. */
  private final Map<Integer, float[]> countsByPair = new LinkedHashMap<>();

  static int hashHostPair(OutlierFlow record) {
    long pair =
        (long) Math.min(record.sourceHost(), record.destinationHost()) << Integer.SIZE
            | Math.max(record.sourceHost(), record.destinationHost());
    return (int) HashCommon.mix(pair) >>> 1;
  }

  void addWindow(WindowEvidence evidence, int pattern, NullModel model) {
    for (Member member : evidence.members) {
      OutlierFlow record = member.flow.record;
      float count = (float) evidence.countDistinct(member, pattern);
      if (count > 0) {
        totalCounts[record.getBand()] += count;
        countsByPair
                .computeIfAbsent(hashHostPair(record), _ -> new float[BAND_COUNT])[
                record.getBand()] +=
            count;
      }
    }
    for (int cell = 0; cell < Cells.COUNT; cell++) {
      int channel = cell / BAND_COUNT;
      int band = cell % BAND_COUNT;
      expectedCounts[band] +=
          (float)
              (Hypotheses.getChannelWeight(pattern, channel)
                  * evidence.getExposure(cell)
                  * model.getRate(evidence.link, channel, band));
    }
    List<Map.Entry<Integer, float[]>> largest =
        countsByPair.entrySet().stream()
            .sorted(Comparator.comparingDouble(entry -> -weighBands(entry.getValue())))
            .limit(RETAINED_PAIR_COUNT)
            .map(Map.Entry::copyOf)
            .toList();
    countsByPair.clear();
    largest.forEach(entry -> countsByPair.put(entry.getKey(), entry.getValue()));
  }

  public double getExpectedCount(int band) {
    return expectedCounts[band];
  }

  /** Returns the distinct slow flows of {@code band} without those of the pair that has most. */
  public double countWithoutMainPair(int band) {
    return totalCounts[band]
        - countsByPair.values().stream().findFirst().map(counts -> counts[band]).orElse(0f);
  }

  /** Removes the main pair's flows and all keys, which a new topology invalidates. */
  void clearPairs() {
    for (int band = 0; band < BAND_COUNT; band++) {
      totalCounts[band] = (float) countWithoutMainPair(band);
    }
    countsByPair.clear();
  }

  void halveCounts() {
    Stream.concat(Stream.of(totalCounts, expectedCounts), countsByPair.values().stream())
        .forEach(
            counts -> {
              for (int band = 0; band < BAND_COUNT; band++) {
                counts[band] /= 2;
              }
            });
  }

  private static double weighBands(float[] counts) {
    double weight = 0;
    for (int band = 0; band < BAND_COUNT; band++) {
      weight += BAND_WEIGHTS[band] * counts[band];
    }
    return weight;
  }

  void writeTo(BinaryWriter writer) {
    Codecs.writeFloats(writer, totalCounts);
    Codecs.writeFloats(writer, expectedCounts);
    writer.writeList(
        countsByPair.entrySet(),
        (entry, _) -> Codecs.writeFloats(writer.writeVarLong(entry.getKey()), entry.getValue()));
  }

  void addFrom(BinaryReader reader) {
    Codecs.readFloats(reader, totalCounts);
    Codecs.readFloats(reader, expectedCounts);
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      Codecs.readFloats(
          reader, countsByPair.computeIfAbsent(reader.readVarInt(), _ -> new float[BAND_COUNT]));
    }
  }
}
