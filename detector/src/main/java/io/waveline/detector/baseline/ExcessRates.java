package io.waveline.detector.baseline;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;

/**
 * The outlier rates that the baselines of a few links have beyond the fabric's. A partition
 * estimates those of its links, and the localizer has those of all.
 */
public final class ExcessRates {
  /**
   * The evidence, in nats, that a link's baseline must give for an excess over the fabric's rate.
   */
  private static final double MIN_EXCESS_EVIDENCE = 7;

  /** An excess in one band implies at least this share of it in the adjacent bands. */
  private static final float ADJACENT_BAND_SHARE = 0.1f;

  /** A host with this excess rate of medium and deeper outliers is chronically slow. */
  private static final double SLOW_HOST_RATE = 0.05;

  private static final double MAX_SLOW_HOST_SHARE = 0.15;

  /** For each of {@link #excessLinks}: its rates by direction and band. */
  private final Int2ObjectOpenHashMap<float[]> excessRatesByLink = new Int2ObjectOpenHashMap<>();

  /** Unlike the rates, this set stays in the cache. */
  private final BitSet excessLinks = new BitSet();

  /** Compares all links of {@code baselines} with the fabric's {@code bandRates}. */
  public static ExcessRates estimateRates(LinkBaselines baselines, double[] bandRates) {
    ExcessRates excesses = new ExcessRates();
    LinkScans.findExcesses(baselines, bandRates, MIN_EXCESS_EVIDENCE)
        .forEach(directedLink -> excesses.addExcess(directedLink, baselines, bandRates));
    return excesses;
  }

  /** Returns the rate that the link's baseline adds in {@code channel}, tolerance included. */
  float getRate(int link, int channel, int band) {
    if (!hasExcess(link)) {
      return 0;
    }
    float[] excessRates = excessRatesByLink.get(link);
    return channel < 2
        ? excessRates[band + channel * BAND_COUNT]
        : Math.max(excessRates[band], excessRates[band + BAND_COUNT]);
  }

  BitSet copyLinks() {
    return (BitSet) excessLinks.clone();
  }

  boolean hasExcess(int link) {
    return excessLinks.get(link);
  }

  /**
   * Returns the links of chronically slow hosts, or none if slowness is too common to be a host's.
   */
  public BitSet findSlowHostLinks(Topology topology) {
    BitSet links = new BitSet();
    for (int link = excessLinks.nextSetBit(0);
        link >= 0 && link < topology.getHostLinkCount();
        link = excessLinks.nextSetBit(link + 1)) {
      for (int direction = 0; direction < 2; direction++) {
        if (getRate(link, direction, Severity.MEDIUM)
                + getRate(link, direction, Severity.SEVERE)
                + getRate(link, direction, Severity.STALLED)
            > SLOW_HOST_RATE) {
          links.set(link);
        }
      }
    }
    return links.cardinality() <= MAX_SLOW_HOST_SHARE * topology.getHostLinkCount()
        ? links
        : new BitSet();
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(excessRatesByLink.size());
    excessLinks.stream()
        .forEach(
            link -> Codecs.writeFloats(writer.writeVarLong(link), excessRatesByLink.get(link)));
  }

  /** Adds the rates of another partition. */
  public void addFrom(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      int link = reader.readVarInt();
      float[] rates = new float[2 * BAND_COUNT];
      Codecs.readFloats(reader, rates);
      excessRatesByLink.put(link, rates);
      excessLinks.set(link);
    }
  }

  private void addExcess(int directedLink, LinkBaselines baselines, double[] bandRates) {
    int link = directedLink >> 1;
    float[] rates = hasExcess(link) ? excessRatesByLink.get(link) : new float[2 * BAND_COUNT];
    if (estimateExcess(directedLink, baselines, bandRates, rates)) {
      excessRatesByLink.put(link, rates);
      excessLinks.set(link);
    }
  }

  /**
   * Tests the baseline's outliers against the fabric's rate, less one so that no single flow
   * counts.
   */
  private static boolean estimateExcess(
      int directedLink, LinkBaselines baselines, double[] bandRates, float[] excessRates) {
    int age = baselines.getAge(directedLink >> 1);
    int offset = (directedLink & 1) * BAND_COUNT;
    boolean hasExcess = false;
    for (int band = 0; band < BAND_COUNT; band++) {
      double count = baselines.getMeanOutlierCount(directedLink, band) * age;
      if (count <= 1) {
        continue;
      }
      double exposure = baselines.getMeanExposure(directedLink, band) * age;
      double expected = exposure * bandRates[band];
      // The Gaussian approximation bounds the evidence, and saves nearly all logarithms.
      double surplus = count - 1 - expected;
      if (surplus * Math.abs(surplus) > 2 * MIN_EXCESS_EVIDENCE * expected
          && FastLog.computeExcessEvidence(count - 1, expected) > MIN_EXCESS_EVIDENCE
          && exposure > 0) {
        excessRates[offset + band] =
            (float) Math.min(1, (count - expected) / exposure * NullModel.MIN_TOLERANCES[band]);
        hasExcess = true;
      }
    }
    if (hasExcess) {
      float mild = excessRates[offset + Severity.MILD];
      float medium = excessRates[offset + Severity.MEDIUM];
      float severe = excessRates[offset + Severity.SEVERE];
      excessRates[offset + Severity.MILD] = Math.max(mild, ADJACENT_BAND_SHARE * medium);
      excessRates[offset + Severity.MEDIUM] =
          Math.max(Math.max(medium, mild * mild), ADJACENT_BAND_SHARE * Math.max(mild, severe));
      excessRates[offset + Severity.SEVERE] =
          Math.max(
              severe,
              Math.max(medium, ADJACENT_BAND_SHARE) * excessRates[offset + Severity.MEDIUM]);
    }
    return hasExcess;
  }
}
