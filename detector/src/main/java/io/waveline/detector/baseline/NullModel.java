package io.waveline.detector.baseline;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;

/**
 * The outlier rates that healthy links have in one window: the fabric's rate for each level, with a
 * tolerance for model error, plus each link's own excess where its baseline shows one.
 */
public final class NullModel {
  static final double[] MIN_TOLERANCES = {1.07, 1.1, 1.2, 1.5};

  /**
   * For the mild and the medium band: the prior that a link is typical, as a number of outliers.
   */
  private static final double[] PRIOR_COUNTS = {20, 4};

  /** A link's own rate is taken this many standard errors high, because its error persists. */
  private static final double OWN_RATE_ERRORS = 0.7;

  /** By band: the tolerance in standard deviations of the persistent error of the mild rate. */
  private static final double[] TOLERATED_DEVIATIONS = {3, 4, 5, 0};

  private static final double MAX_DEVIATION = 0.5;

  /**
   * The least persistent error of a host link when the fabric's arrivals have changed by this
   * factor.
   */
  private static final double SHIFTED_TRAFFIC_DEVIATION = 0.25;

  private static final double SHIFTED_TRAFFIC_FACTOR = 1.7;

  private static final int WINSORIZING_PASSES = 3;

  /** Host offsets and thresholds still move in the first windows. */
  private static final int MIN_HETEROGENEITY_AGE = 3;

  private final Topology topology;

  private final LinkBaselines baselines;
  private final double[] levelRates = new double[Severity.LEVEL_COUNT];
  private final double[] bandRates = new double[BAND_COUNT];

  /** By band: the rates of {@link FabricRates} before this window. */
  private final double[] pooledRates;

  /** Those of {@link FabricRates} before this window, indexed like {@link #tolerances}. */
  private final float[] dispersions = new float[2 * BAND_COUNT];

  /** The {@link Heterogeneity} of host links, then of other links. */
  private final double[] deviations = new double[2];

  /** By band: the limit from {@link #estimateOtherRate}, or 1. */
  private final double[] maxBandRates = {1, 1, 1, 1};

  private final ExcessRates excesses;

  private final int hostCount;

  /** By band: of host links, then of other links. */
  private final double[] tolerances = new double[2 * BAND_COUNT];

  private int traceStride = 1;
  private int mildStride = 1;
  private final Int2ObjectOpenHashMap<double[]> tolerancesByLink = new Int2ObjectOpenHashMap<>();

  /** The keys of {@link #tolerancesByLink}. */
  private final BitSet adaptedLinks = new BitSet();

  private double arrivalFactor = 1;
  private double loadFactor = 1;

  /** Creates the localizer's model, for {@link #adaptToWindow}. */
  public NullModel(
      Topology topology, FabricRates pooled, LinkBaselines baselines, ExcessRates excesses) {
    this(topology, baselines, pooled.listBandRates(), excesses);
    System.arraycopy(pooledRates, 0, bandRates, 0, BAND_COUNT);
    for (int index = 0; index < dispersions.length; index++) {
      dispersions[index] = pooled.getDispersion(index < BAND_COUNT, index % BAND_COUNT);
    }
    deviations[0] = pooled.hostHeterogeneity.getDeviation();
    deviations[1] = pooled.coreHeterogeneity.getDeviation();
  }

  private NullModel(
      Topology topology, LinkBaselines baselines, double[] pooledRates, ExcessRates excesses) {
    this.topology = topology;
    hostCount = topology.getHostLinkCount();
    this.baselines = baselines;
    this.pooledRates = pooledRates;
    this.excesses = excesses;
  }

  /** Encodes what is the same for all links, and so neither excesses nor adapted tolerances. */
  public byte[] encodeParameters() {
    BinaryWriter writer = new BinaryWriter();
    for (double[] values : List.of(pooledRates, bandRates, levelRates, tolerances, deviations)) {
      Codecs.writeDoubles(writer, values);
    }
    Codecs.writeFloats(writer, dispersions);
    return writer
        .writeVarLong(traceStride)
        .writeVarLong(mildStride)
        .writeDouble(arrivalFactor)
        .writeDouble(loadFactor)
        .toByteArray();
  }

  /**
   * Returns a partition's copy of the model whose {@link #encodeParameters} is {@code parameters}.
   *
   * @param getExcesses gives the excesses of {@code baselines} over the pooled band rates
   */
  public static NullModel decodeParameters(
      byte[] parameters,
      Topology topology,
      LinkBaselines baselines,
      Function<double[], ExcessRates> getExcesses) {
    BinaryReader reader = new BinaryReader(parameters);
    double[] pooledRates = Codecs.readDoubles(reader, new double[BAND_COUNT]);
    NullModel model =
        new NullModel(topology, baselines, pooledRates, getExcesses.apply(pooledRates));
    for (double[] values :
        List.of(model.bandRates, model.levelRates, model.tolerances, model.deviations)) {
      Codecs.readDoubles(reader, values);
    }
    Codecs.readFloats(reader, model.dispersions);
    model.traceStride = reader.readVarInt();
    model.mildStride = reader.readVarInt();
    model.arrivalFactor = reader.readDouble();
    model.loadFactor = reader.readDouble();
    return model;
  }

  /** Returns the rate of {@code band} on a typical link, tolerance included. */
  public double getBandRate(int link, int band) {
    return bandRates[band] * getTolerance(link, band);
  }

  /** Returns the rate of {@code band} on a typical link, without tolerance. */
  double getFabricRate(int band) {
    return bandRates[band];
  }

  /** Returns the share of a typical link's scored flows that are outliers, without tolerance. */
  double getTailRate() {
    return bandRates[Severity.MILD] + bandRates[Severity.MEDIUM] + bandRates[Severity.SEVERE];
  }

  /** Valid after {@link #setLevelRates}. */
  public double getLevelRate(int link, int level) {
    return levelRates[level] * getTolerance(link, Severity.getBand(level));
  }

  private double getTolerance(int link, int band) {
    double[] own = adaptedLinks.get(link) ? tolerancesByLink.get(link) : null;
    return own != null ? own[band] : tolerances[link < hostCount ? band : BAND_COUNT + band];
  }

  /**
   * Raises the tolerances of a candidate to the posterior mean of its own rate over the fabric's,
   * so that an excess too small to be significant in its baseline does not accumulate as evidence.
   */
  public void adaptToLink(int link) {
    double[] own = new double[BAND_COUNT];
    Arrays.setAll(own, band -> getTolerance(link, band));
    int age = baselines.getAge(link);
    for (int directedLink = 2 * link; directedLink < 2 * link + 2; directedLink++) {
      for (int band = 0; band < PRIOR_COUNTS.length; band++) {
        double count = baselines.getMeanOutlierCount(directedLink, band) * age;
        double expected =
            baselines.getMeanExposure(directedLink, band)
                * age
                * (pooledRates[band] + getExcessRate(link, directedLink & 1, band));
        double prior = PRIOR_COUNTS[band];
        own[band] =
            Math.max(
                own[band],
                (count + OWN_RATE_ERRORS * Math.sqrt(count) + prior) / (expected + prior));
      }
    }
    own[Severity.SEVERE] = Math.max(own[Severity.SEVERE], own[Severity.MEDIUM]);
    tolerancesByLink.put(link, own);
    adaptedLinks.set(link);
  }

  /** Returns the standard deviation of the persistent relative error of host links' mild rates. */
  public double getHostDeviation() {
    return Math.max(deviations[0], isTrafficShifted() ? SHIFTED_TRAFFIC_DEVIATION : 0);
  }

  /** Returns whether the fabric's traffic is far from that of the baselines, as in a surge. */
  public boolean isTrafficShifted() {
    return arrivalFactor > SHIFTED_TRAFFIC_FACTOR || arrivalFactor < 1 / SHIFTED_TRAFFIC_FACTOR;
  }

  /**
   * Compares the downlinks of the hosts with their baselines, first all and then those without a
   * surge of their own. Uplinks would not do, because the senders of a few incasts can be most
   * hosts.
   */
  private void estimateTrafficFactors(LinkCounts counts, int step, IntPredicate isCovered) {
    for (int pass = 0; pass < WINSORIZING_PASSES; pass++) {
      double[] sums = new double[4];
      for (int link = 0; link < hostCount; link += step) {
        int downlink = 2 * link + 1;
        double expected = arrivalFactor * baselines.getMeanArrivalCount(downlink);
        if (baselines.getAge(link) > 0
            && isCovered.test(link)
            && (pass == 0
                || counts.getArrivalCount(downlink)
                    <= 2 * expected + 4 * Math.sqrt(expected) + 2)) {
          sums[0] += counts.getArrivalCount(downlink);
          sums[1] += baselines.getMeanArrivalCount(downlink);
          sums[2] +=
              Math.min(
                  1,
                  counts.getLoadBytes(downlink)
                      / LinkBaselines.getWindowCapacityBytes(topology, link));
          sums[3] += Math.min(1, baselines.getMeanUtilization(downlink));
        }
      }
      arrivalFactor = sums[1] > 0 ? sums[0] / sums[1] : 1;
      loadFactor = sums[3] > 0 ? sums[2] / sums[3] : 1;
    }
  }

  private void setTolerances() {
    double hostDeviation = getHostDeviation();
    double coreDeviation =
        Math.max(deviations[1], isTrafficShifted() ? SHIFTED_TRAFFIC_DEVIATION / 3 : 0);
    for (int index = 0; index < tolerances.length; index++) {
      double deviation =
          Math.min(MAX_DEVIATION, index < BAND_COUNT ? hostDeviation : coreDeviation);
      tolerances[index] =
          Math.max(
              MIN_TOLERANCES[index % BAND_COUNT],
              1 + TOLERATED_DEVIATIONS[index % BAND_COUNT] * deviation);
    }
  }

  /** Returns the rate that the link's baseline adds in {@code channel}, tolerance included. */
  public float getExcessRate(int link, int channel, int band) {
    return excesses.getRate(link, channel, band);
  }

  /** See {@link ExcessRates#findSlowHostLinks}. It requires the localizer's model. */
  public BitSet findSlowHostLinks() {
    return excesses.findSlowHostLinks(topology);
  }

  BitSet copyExcessLinks() {
    return excesses.copyLinks();
  }

  boolean hasExcess(int link) {
    return excesses.hasExcess(link);
  }

  public double getRate(int link, int channel, int band) {
    return getBandRate(link, band) + getExcessRate(link, channel, band);
  }

  /**
   * Reads {@link #getRate} of all cells of {@code link}, at {@code channel * BAND_COUNT + band}.
   */
  public void readRates(int link, double[] rates) {
    boolean hasExcess = hasExcess(link);
    for (int band = 0; band < BAND_COUNT; band++) {
      double rate = getBandRate(link, band);
      for (int channel = 0; channel < LinkCounts.CHANNEL_COUNT; channel++) {
        rates[channel * BAND_COUNT + band] =
            hasExcess ? rate + getExcessRate(link, channel, band) : rate;
      }
    }
  }

  public float getDispersion(int link, int band) {
    boolean isHostLink = topology.isHostLink(link);
    return dispersions[(isHostLink ? 0 : BAND_COUNT) + band]
        + getSamplingDispersion(isHostLink, band);
  }

  /** Returns the variance that the trace sample adds to a count, over the count's mean. */
  private float getSamplingDispersion(boolean isHostLink, int band) {
    int outlierStride = band == Severity.MILD ? mildStride : 1;
    return isHostLink ? 0 : (outlierStride - 1) + (traceStride - 1) * (float) bandRates[band];
  }

  /** Returns this window's arrivals on all host links over their baseline. */
  public double getArrivalFactor() {
    return arrivalFactor;
  }

  /** Returns this window's load on all host links over their baseline. */
  public double getLoadFactor() {
    return loadFactor;
  }

  /**
   * Raises the band rates to this window's winsorized mean over the host links, so that a change
   * that affects the whole fabric makes no link stand out.
   *
   * @param isCovered tests whether a host link's records are complete enough to show its traffic
   */
  public void adaptToWindow(LinkCounts counts, LinkSums sums, IntPredicate isCovered) {
    traceStride = counts.getTraceStride();
    mildStride = counts.getMildStride();
    int step = SampledLinks.ofHostLinks(topology).step();
    for (int band = 0; band < BAND_COUNT; band++) {
      for (int pass = 0; pass < WINSORIZING_PASSES; pass++) {
        double outlierSum = 0;
        double exposureSum = 0;
        for (int link = 0; link < hostCount; link += step) {
          double exposure = counts.getExposure(link, 0, band);
          double expected = exposure * bandRates[band];
          outlierSum +=
              Math.min(
                  counts.getOutlierCount(link, 0, band), 1 + expected + 3 * Math.sqrt(expected));
          exposureSum += exposure;
        }
        bandRates[band] = Math.max(bandRates[band], computeLowerBound(outlierSum, exposureSum));
      }
      if (bandRates[band] > MIN_TOLERANCES[band] * pooledRates[band]) {
        maxBandRates[band] = Math.max(estimateOtherRate(counts, sums, band), pooledRates[band]);
        bandRates[band] = Math.min(bandRates[band], maxBandRates[band]);
      }
    }
    estimateTrafficFactors(counts, step, isCovered);
    setTolerances();
  }

  /**
   * Returns the rate of {@code band} without one faulty link or switch that raises the rates of all
   * hosts, or 1. The mild rates of healthy switches differ with their load.
   */
  private double estimateOtherRate(LinkCounts counts, LinkSums sums, int band) {
    return Math.min(
        sums.spreadFaults.estimateOtherRate(sums.getFabricFlows(band), band),
        band == Severity.MILD
            ? 1
            : CentralSwitches.estimateOtherRate(
                topology, counts, sums, band, dispersions[BAND_COUNT + band]));
  }

  /**
   * Sets each level's rate to the higher of the pooled rate and that of this window's healthy
   * flows.
   */
  public void setLevelRates(
      FabricRates pooled, double[] outlierCounts, double scoredCount, double recordCount) {
    for (int level = 1; level < Severity.LEVEL_COUNT; level++) {
      double exposure = level == Severity.STALLED_LEVEL ? recordCount : scoredCount;
      levelRates[level] =
          Math.max(pooled.getLevelRate(level), computeLowerBound(outlierCounts[level], exposure));
    }
    for (int band = 0; band < BAND_COUNT; band++) {
      double rate =
          levelRates[2 * band + 1] + (band == Severity.STALLED ? 0 : levelRates[2 * band + 2]);
      bandRates[band] = Math.min(rate, maxBandRates[band]);
      for (int level = 2 * band + 1; level < Math.min(2 * band + 3, levelRates.length); level++) {
        levelRates[level] *= bandRates[band] / rate;
      }
    }
  }

  /**
   * Learns the Pearson dispersion of the links but {@code ignoredLinks}, with clipped residuals.
   */
  public void learnDispersion(
      FabricRates pooled, LinkCounts counts, BitSet ignoredLinks, Parallelism parallelism) {
    IntToDoubleFunction mildRates =
        directedLink ->
            bandRates[Severity.MILD]
                + getExcessRate(directedLink >> 1, directedLink & 1, Severity.MILD)
                    / MIN_TOLERANCES[Severity.MILD];
    SampledLinks hostSample = SampledLinks.ofHostLinks(topology);
    SampledLinks coreSample = SampledLinks.ofCoreLinks(topology);
    List<Runnable> tasks = new ArrayList<>();
    tasks.add(() -> learnDispersion(pooled, counts, ignoredLinks, hostSample, true));
    tasks.add(() -> learnDispersion(pooled, counts, ignoredLinks, coreSample, false));
    if (pooled.getAge() >= MIN_HETEROGENEITY_AGE) {
      tasks.add(
          () -> pooled.hostHeterogeneity.learnWindow(counts, mildRates, ignoredLinks, hostSample));
      tasks.add(
          () -> pooled.coreHeterogeneity.learnWindow(counts, mildRates, ignoredLinks, coreSample));
    }
    parallelism.forEachElement(tasks, Runnable::run);
  }

  private void learnDispersion(
      FabricRates pooled,
      LinkCounts counts,
      BitSet ignoredLinks,
      SampledLinks sample,
      boolean isHostLink) {
    for (int band = 0; band < BAND_COUNT; band++) {
      double dispersion =
          pooled.getDispersion(isHostLink, band) + getSamplingDispersion(isHostLink, band);
      double squareSum = 5;
      double expectedSum = 5;
      for (int link = sample.firstLink(); link < sample.endLink(); link += sample.step()) {
        for (int channel = 0; channel < 2 && !ignoredLinks.get(link); channel++) {
          double expected =
              counts.getExposure(link, channel, band)
                  * (bandRates[band] + getExcessRate(link, channel, band) / MIN_TOLERANCES[band]);
          double residual = counts.getOutlierCount(link, channel, band) - expected;
          squareSum += Math.min(residual * residual, 4 + 9 * dispersion * expected);
          expectedSum += expected;
        }
      }
      pooled.learnDispersion(
          isHostLink, band, squareSum / expectedSum - getSamplingDispersion(isHostLink, band));
    }
  }

  private static double computeLowerBound(double count, double exposure) {
    return exposure > 0 ? (count - Math.sqrt(count)) / exposure : 0;
  }
}
