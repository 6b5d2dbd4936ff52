package io.waveline.detector.baseline;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.Severity;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * The baseline that a link had before it began to learn slow flows, and how far it may depart from
 * it.
 */
final class Reference {
  /** The departure of the outlier rates, in nats per window, that would be named as a step. */
  private static final float MIN_RATE_LIMIT = 1.5f;

  /** The fall of a host's offset, in octaves, beyond the daily variation of a healthy host. */
  private static final float MIN_OFFSET_LIMIT = 1.6f;

  /** A host's offset may differ from its reference by this many octaves without consequence. */
  static final float OFFSET_SLACK = 1;

  /** A healthy link's rates drift by this factor beyond the tolerance of the null model. */
  private static final double DRIFT_FACTOR = 1.25;

  /** Parallel links differ by this factor, the least tolerance of the null model. */
  private static final double PARALLEL_TOLERANCE = 1.07;

  /**
   * A baseline lags behind a growing fault, and peer groups and offsets absorb a part of it. It so
   * has about a third of the excess that a step would give, and a tenth of the evidence.
   */
  private static final float MIN_PARALLEL_LIMIT = MIN_RATE_LIMIT / 10;

  /**
   * The learned windows in which a baseline and a host's offsets converge on an accepted change.
   */
  private static final int SETTLING_WINDOWS = 3 * FabricRates.MEMORY_WINDOWS;

  /** Raised limits are kept for an hour after the latest departure. */
  private static final int RETENTION_WINDOWS = 720;

  /**
   * The windows after a restoration in which the link's slow flows show the links that share them.
   */
  private static final int SPREADING_WINDOWS = 4;

  /**
   * The shares of the recent outlier rate that are tested for a cause that lasts and one that has
   * ended.
   */
  private static final double LASTING_SHARE = 0.7;

  private static final double ENDED_SHARE = 0.2;
  private static final double ENDED_EVIDENCE = 8;

  /** An audit costs only time, so it begins at a far smaller departure than a restoration. */
  private static final double MIN_AUDITED_DEPARTURE = MIN_RATE_LIMIT / 50;

  private static final float RECENT_RETENTION = 0.875f;

  /** Has one link. */
  private final LinkBaselines baseline;

  private float rateLimit = MIN_RATE_LIMIT;
  private float parallelLimit = MIN_PARALLEL_LIMIT;
  private float offsetLimit = MIN_OFFSET_LIMIT;

  /** Whether attribution has had its full time for the departure, and found another cause. */
  private boolean isAccepted;

  private int settlingWindowCount;
  private int spreadingWindowCount;
  private int retainedWindowCount;

  /** By direction: the decayed sums of the learned windows' outliers and records. */
  private final float[] recentOutlierCounts = new float[2];

  private final float[] recentRecordCounts = new float[2];

  /**
   * By direction: the cumulative sum of the evidence that most of the recent outliers have ceased.
   */
  private final float[] endScores = new float[2];

  Reference(LinkBaselines baselines, int link) {
    this(new LinkBaselines(1));
    baseline.copyLink(baselines, link, 0, false);
  }

  private Reference(LinkBaselines baseline) {
    this.baseline = baseline;
  }

  boolean isAccepted() {
    return isAccepted;
  }

  boolean isSpreading() {
    return spreadingWindowCount > 0;
  }

  /** Counts a window without a departure, and returns whether the reference can be discarded. */
  boolean countIdleWindow() {
    return settlingWindowCount == 0 && retainedWindowCount-- <= 0;
  }

  /** Lets the baseline learn the link's present slow flows, and records the traffic before them. */
  void acceptChange(int link, LinkBaselines baselines, NullModel model) {
    if (!isAccepted) {
      baselines.limitOutliers(link, listRates(model::getFabricRate));
      baseline.copyLink(baselines, link, 0, false);
    }
    isAccepted = true;
    settlingWindowCount = SETTLING_WINDOWS;
    clearRecentCounts();
  }

  /** Takes in one window, and returns whether it has restored the link's baseline. */
  boolean advanceWindow(int link, LearnedWindow window, HostOffsets referenceOffsets) {
    boolean isFrozen = window.decisions().frozenLinks().get(link);
    boolean isBusy = window.isBusyLink().test(link);
    double departure =
        computeDeparture(
            link,
            isBusy ? Severity.SEVERE : Severity.MILD,
            listRates(band -> window.model().getBandRate(link, band)),
            DRIFT_FACTOR,
            window);
    double offsetFall = window.hosts().computeFall(link, referenceOffsets);
    spreadingWindowCount = Math.max(0, spreadingWindowCount - 1);
    boolean hasEnded = detectEnd(link, window);
    boolean hasDeparted = departure >= MIN_RATE_LIMIT || offsetFall >= OFFSET_SLACK;
    // Only flows that fit the reference can end an advisory, so any doubt restores it.
    if (window.decisions().learnedAdvisoryLinks().get(link)
        ? hasEnded || (settlingWindowCount == 0 && !hasDeparted)
        : hasEnded && hasDeparted) {
      rateLimit = MIN_RATE_LIMIT;
      parallelLimit = MIN_PARALLEL_LIMIT;
      offsetLimit = MIN_OFFSET_LIMIT;
      restoreBaseline(link, window, referenceOffsets, 0);
      return true;
    }
    if (settlingWindowCount > 0) {
      settlingWindowCount -= isFrozen ? 0 : 1;
      rateLimit = (float) (MIN_RATE_LIMIT + 2 * departure);
      offsetLimit = (float) (MIN_OFFSET_LIMIT + offsetFall);
      return false;
    }
    if (offsetFall >= offsetLimit && !isBusy) {
      offsetLimit = (float) (offsetFall + OFFSET_SLACK);
      restoreBaseline(link, window, referenceOffsets, 0);
      return true;
    }
    if (departure >= rateLimit) {
      rateLimit = (float) (2 * departure);
      restoreBaseline(
          link, window, referenceOffsets, isAccepted ? offsetLimit - MIN_OFFSET_LIMIT : 0);
      return true;
    }
    return !isBusy
        && !isAccepted
        && !isFrozen
        && ParallelBaselines.findRates(link, baseline, window)
            .map(rates -> restoreParallelRates(link, rates, window))
            .orElse(false);
  }

  /** Returns the doublings by which the link's departure exceeds the least that shows a fault. */
  int computeRateLevel(int link, LearnedWindow window) {
    double departure =
        computeDeparture(
            link,
            Severity.MEDIUM,
            listRates(window.model()::getFabricRate),
            PARALLEL_TOLERANCE,
            window);
    return Math.max(0, 1 + Math.getExponent(departure / MIN_AUDITED_DEPARTURE));
  }

  /** Lets the links that share the slow flows of this one be restored in the next windows. */
  void beginSpreading() {
    spreadingWindowCount = SPREADING_WINDOWS;
    retainedWindowCount = RETENTION_WINDOWS;
  }

  void restoreRates(int link, LearnedWindow window) {
    window.baselines().limitOutliers(link, listRates(window.model()::getFabricRate));
  }

  /** Returns the outlier rates by direction and band, but at least the band's {@code minRates}. */
  private double[][] listRates(IntToDoubleFunction minRates) {
    double[][] rates = new double[2][BAND_COUNT];
    for (int direction = 0; direction < 2; direction++) {
      for (int band = 0; band < BAND_COUNT; band++) {
        rates[direction][band] =
            Math.max(baseline.getOutlierRate(direction, band), minRates.applyAsDouble(band));
      }
    }
    return rates;
  }

  /** Returns whether the link has departed from its parallel links, and was given their rates. */
  private boolean restoreParallelRates(int link, double[][] rates, LearnedWindow window) {
    double departure = computeDeparture(link, Severity.MILD, rates, PARALLEL_TOLERANCE, window);
    if (departure < parallelLimit) {
      return false;
    }
    parallelLimit = (float) (2 * departure);
    window.baselines().limitOutliers(link, rates);
    retainedWindowCount = RETENTION_WINDOWS;
    return true;
  }

  private void restoreBaseline(
      int link, LearnedWindow window, HostOffsets referenceOffsets, double maxOffsetFall) {
    restoreRates(link, window);
    window.hosts().limitFall(link, referenceOffsets, maxOffsetFall);
    if (isAccepted) {
      // If the accepted cause was traffic, attribution must see its rise again.
      window.baselines().limitTraffic(link, baseline);
    }
    isAccepted = maxOffsetFall > 0;
    settlingWindowCount = 0;
    beginSpreading();
    clearRecentCounts();
  }

  /**
   * Returns the evidence against {@code tolerance} times {@code rates} that a window at the
   * baseline's rates gives.
   */
  private static double computeDeparture(
      int link, int firstBand, double[][] rates, double tolerance, LearnedWindow window) {
    double evidence = 0;
    for (int direction = 0; direction < 2; direction++) {
      for (int band = firstBand; band < BAND_COUNT; band++) {

        double exposure = window.baselines().getMeanExposure(2 * link + direction, band);
        double count = window.baselines().getMeanOutlierCount(2 * link + direction, band);
        if (exposure > 0) {
          evidence +=
              FastLog.computeExcessEvidence(count, tolerance * rates[direction][band] * exposure)
                  / window.model().getDispersion(link, band);
        }
      }
    }
    return evidence;
  }

  /** Advances {@link #endScores}, and returns whether the outliers of a direction have ceased. */
  private boolean detectEnd(int link, LearnedWindow window) {
    // Under offsets that fit it, a slow host has the outliers of a healthy one.
    double minRate =
        window.decisions().learnedAdvisoryLinks().get(link)
            ? window.model().getFabricRate(Severity.MILD)
            : 0;
    for (int direction = 0; direction < 2; direction++) {
      float recordCount = window.counts().getExposure(link, direction, Severity.MILD);
      float outlierCount = 0;
      for (int band = 0; band < BAND_COUNT; band++) {
        outlierCount += window.counts().getOutlierCount(link, direction, band);
      }
      double expectedCount =
          Math.max(
              recordCount * minRate,
              recordCount * recentOutlierCounts[direction] / (recentRecordCounts[direction] + 1));
      double logRatio =
          (LASTING_SHARE - ENDED_SHARE) * expectedCount
              - outlierCount * FastLog.log(LASTING_SHARE / ENDED_SHARE);
      endScores[direction] =
          (float)
              Math.max(
                  0,
                  endScores[direction]
                      + logRatio / window.model().getDispersion(link, Severity.MILD));
      if (!window.decisions().frozenLinks().get(link)
          && endScores[direction] < ENDED_EVIDENCE / 4) {
        recentOutlierCounts[direction] =
            RECENT_RETENTION * recentOutlierCounts[direction] + outlierCount;
        recentRecordCounts[direction] =
            RECENT_RETENTION * recentRecordCounts[direction] + recordCount;
      }
    }
    boolean hasEnded = Math.max(endScores[0], endScores[1]) >= ENDED_EVIDENCE;
    if (hasEnded) {
      clearRecentCounts();
    }
    return hasEnded;
  }

  private List<float[]> listRecentCounts() {
    return List.of(recentOutlierCounts, recentRecordCounts, endScores);
  }

  private void clearRecentCounts() {
    listRecentCounts().forEach(counts -> Arrays.fill(counts, 0));
  }

  void writeTo(BinaryWriter writer) {
    baseline.writeTo(writer);
    writer
        .writeFloat(rateLimit)
        .writeFloat(offsetLimit)
        .writeBoolean(isAccepted)
        .writeVarLong(settlingWindowCount)
        .writeVarLong(spreadingWindowCount)
        .writeVarLong(retainedWindowCount);
    listRecentCounts().forEach(counts -> Codecs.writeFloats(writer, counts));
    writer.writeFloat(parallelLimit);
  }

  static Reference readFrom(BinaryReader reader, int version) {
    Reference reference = new Reference(LinkBaselines.readFrom(reader));
    reference.rateLimit = reader.readFloat();
    reference.offsetLimit = reader.readFloat();
    reference.isAccepted = reader.readBoolean();
    reference.settlingWindowCount = reader.readVarInt();
    reference.spreadingWindowCount = reader.readVarInt();
    reference.retainedWindowCount = reader.readVarInt();
    reference.listRecentCounts().forEach(counts -> Codecs.readFloats(reader, counts));
    reference.parallelLimit = version == 1 ? MIN_PARALLEL_LIMIT : reader.readFloat();
    return reference;
  }
}
