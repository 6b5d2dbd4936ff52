package io.waveline.drain.state;

import io.waveline.drain.state.Drain.Outcome;
import io.waveline.drain.state.Drain.Result;
import io.waveline.drain.state.Drain.State;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Compares the rate of slow flows after a drain, or after the link's return, with the link's excess
 * rate before the drain. Each test is sequential: it ends once a confidence interval lies on one
 * side of its limit, or without a conclusion after {@link #MAX_WINDOW_COUNT} windows.
 */
final class DrainVerifier {
  /** Half the width of a confidence interval, in standard errors. */
  private static final double ERROR_COUNT = 3;

  /** The persistent relative error of a healthy rate, which more windows do not reduce. */
  private static final double RATE_DRIFT = 0.05;

  /** The shares of the excess rate that may remain. */
  private static final double MAX_RECOVERED_SHARE = 0.25;

  private static final double MAX_IMPROVED_SHARE = 0.5;

  /** A link is slow if it has this multiple of the rate of healthy links. */
  private static final double SLOW_FACTOR = 2;

  /** A link is not slow if the records rule out an excess rate of this size. */
  private static final double MAX_HEALTHY_EXCESS = 0.05;

  private static final int MIN_DRAINED_WINDOW_COUNT = 6;

  /** An alarm also outlasts healthy periods of a flapping link up to this length. */
  private static final int MIN_RETURNED_WINDOW_COUNT = 18;

  private static final int MAX_WINDOW_COUNT = 60;

  /** The band that is reported if none has an excess. Milder outliers are common on any link. */
  private static final int DEFAULT_BAND = 1;

  private static final String STILL_SLOW_CONCLUSION =
      "The drain did not help, because the traffic is still slow. Undo it.";

  record Conclusion(State state, String detail) {}

  private final DrainTraffic before;
  private final boolean isNamed;
  private final boolean wasSlow;
  private final int band;

  /** {@code isNamed} is whether an alarm or an advisory named the link before the drain. */
  DrainVerifier(DrainTraffic before, boolean isNamed) {
    this.before = before;
    this.isNamed = isNamed;
    Optional<Integer> clearestBand =
        IntStream.range(0, before.link().tails().size())
            .filter(
                index -> computeExcess(index) > ERROR_COUNT * computeError(before.link(), index))
            .boxed()
            .max(Comparator.comparingDouble(this::computeSignalToNoise));
    wasSlow = clearestBand.isPresent();
    band = clearestBand.orElse(DEFAULT_BAND);
  }

  /** Returns whether further windows before the drain would hardly improve the tests. */
  boolean hasPreciseEstimate() {
    return wasSlow ? computeSignalToNoise(band) >= ERROR_COUNT / MAX_IMPROVED_SHARE : wasHealthy();
  }

  private boolean wasHealthy() {
    return !isNamed
        && isHealthy(before.link(), before.link().getExpectedRate(band), MAX_HEALTHY_EXCESS);
  }

  /**
   * @param hasLaterFault whether another fault has added slow flows to {@code drained}
   * @param mayBeElsewhere whether the link's slow flows may have been those of a link in series,
   *     which the drain has routed them around
   */
  Optional<Outcome> assessDrain(
      DrainTraffic drained, boolean hasLaterFault, boolean mayBeElsewhere) {
    return compareTraffic(drained)
        .map(
            outcome -> {
              if (hasLaterFault && outcome.undoAdvised()) {
                return createOutcome(
                    Result.INCONCLUSIVE,
                    "Another fault began after the grant, and may be what slows the traffic.",
                    drained.sumCounts());
              }
              if (outcome.undoAdvised() && before.isOfHost() && wereSiblingsSpared()) {
                return createOutcome(
                    Result.INCONCLUSIVE,
                    "The host's other cables have become slow, which an event at the host can cause.",
                    drained.sumCounts());
              }
              boolean hasHelped =
                  outcome.result() == Result.RECOVERED || outcome.result() == Result.IMPROVED;
              return mayBeElsewhere && hasHelped
                  ? createOutcome(
                      Result.INCONCLUSIVE,
                      "Fewer flows are slow, but the fault was not located, and may be on another link that they no longer cross.",
                      drained.sumCounts())
                  : outcome;
            });
  }

  /** Returns whether the link was clearly slower than its replacements before the drain. */
  private boolean wereSiblingsSpared() {
    return wasSlow
        && before.link().getSlowRate(band) - before.replacements().getSlowRate(band)
            > ERROR_COUNT
                * StrictMath.hypot(
                    before.link().getRateError(band), before.replacements().getRateError(band));
  }

  private Optional<Outcome> compareTraffic(DrainTraffic drained) {
    if (drained.windowCount() < MIN_DRAINED_WINDOW_COUNT) {
      return Optional.empty();
    }
    FlowCounts after = drained.sumCounts();
    if (!wasSlow) {
      return Optional.of(assessWithoutExcess(after));
    }
    double highShare = boundRemainingShare(after, ERROR_COUNT);
    double lowShare = boundRemainingShare(after, -ERROR_COUNT);
    boolean isLast = drained.windowCount() >= MAX_WINDOW_COUNT;
    if (highShare < MAX_RECOVERED_SHARE) {
      return Optional.of(createOutcome(Result.RECOVERED, "The traffic recovered.", after));
    }
    if (lowShare > MAX_IMPROVED_SHARE) {
      return Optional.of(createOutcome(Result.NOT_HELPED, STILL_SLOW_CONCLUSION, after));
    }
    if ((lowShare > MAX_RECOVERED_SHARE && highShare < MAX_IMPROVED_SHARE)
        || (isLast && highShare < 1)) {
      return Optional.of(
          createOutcome(
              Result.IMPROVED,
              "The traffic improved, but the records show no full recovery.",
              after));
    }
    return isLast
        ? Optional.of(
            createOutcome(
                Result.INCONCLUSIVE,
                "The records are too few to tell whether the traffic recovered.",
                after))
        : Optional.empty();
  }

  /** No recovery can be shown, but the records may still show that there was none. */
  private Outcome assessWithoutExcess(FlowCounts after) {
    double lowRate = after.getSlowRate(band) - ERROR_COUNT * computeError(after, band);
    if (!isNamed && lowRate > SLOW_FACTOR * after.getExpectedRate(band)) {
      return createOutcome(Result.NOT_HELPED, STILL_SLOW_CONCLUSION, after);
    }
    return wasHealthy() && !before.isPacketSampled()
        ? createOutcome(
            Result.NOT_HELPED,
            "The drain did not help, because the link had no slow flows of its own. Undo it.",
            after)
        : createOutcome(
            Result.INCONCLUSIVE,
            "The link had too few slow flows before the drain to show a recovery.",
            after);
  }

  /**
   * {@code isInDoubt} is whether an alarm or an advisory names the link now, or its service is
   * unknown.
   */
  Optional<Conclusion> assessReturn(DrainTraffic returned, boolean isInDoubt) {
    FlowCounts link = returned.link();
    double healthyRate =
        Math.max(before.link().getExpectedRate(band), returned.replacements().getSlowRate(band));
    double maxExcess = wasSlow ? MAX_RECOVERED_SHARE * computeExcess(band) : MAX_HEALTHY_EXCESS;
    if (returned.validity() != null) {
      maxExcess = Math.min(maxExcess, MAX_HEALTHY_EXCESS);
    }
    String figures =
        " Since its return, %s were slow, against %s on healthy links."
            .formatted(formatRate(link), formatPercent(healthyRate));
    double lowRate = link.getSlowRate(band) - ERROR_COUNT * computeError(link, band);
    if (lowRate > Math.max(SLOW_FACTOR * healthyRate, healthyRate + maxExcess)) {
      return Optional.of(new Conclusion(State.STILL_FAULTY, "The link is still faulty." + figures));
    }
    // Flows cannot show the repair of a fault that only counters have shown, and sampled packets
    // only that of a fault that they have shown.
    if ((wasSlow || !(isNamed || returned.isPacketSampled()))
        && !isInDoubt
        && returned.getCountedWindowCount() >= MIN_RETURNED_WINDOW_COUNT
        && isHealthy(link, healthyRate, maxExcess)) {
      return Optional.of(new Conclusion(State.VERIFIED, "The link is healthy." + figures));
    }
    return returned.windowCount() >= MAX_WINDOW_COUNT
        ? Optional.of(
            new Conclusion(
                State.UNVERIFIED, "The records show neither a repair nor a fault." + figures))
        : Optional.empty();
  }

  /**
   * Returns a bound on the share of the excess rate that the moved flows still have. The records do
   * not tell which flows have moved. Those have at least the rate of all flows on the replacement
   * links, and any increase of that rate is attributed to them.
   */
  private double boundRemainingShare(FlowCounts after, double errorCount) {
    double dilution = computeDilution();
    double scoredGain = computeScoredGain(after);
    double earlierRate = scoredGain * before.replacements().getSlowRate(band);
    double afterError = computeError(after, band);
    double movedRate =
        Math.max(
            after.getSlowRate(band) + errorCount * afterError,
            earlierRate
                + dilution * (after.getSlowRate(band) - earlierRate)
                + errorCount
                    * StrictMath.hypot(
                        dilution * afterError,
                        (dilution - 1) * scoredGain * before.replacements().getRateError(band)));
    // A high bound divides by a low estimate of the excess, and a low bound by a high one.
    double excess =
        computeExcess(band) - Math.signum(errorCount) * before.link().getRateError(band);
    return (movedRate - before.link().getExpectedRate(band)) / excess;
  }

  /**
   * Returns the factor by which the scored share of the replacements' records has grown. Before the
   * drain, their flows whose other direction crossed the faulty link had no score.
   */
  private double computeScoredGain(FlowCounts after) {
    double earlierRate = before.replacements().getExpectedRate(band);
    double laterRate = Math.min(after.getExpectedRate(band), before.link().getExpectedRate(band));
    return earlierRate > 0 ? Math.max(1, laterRate / earlierRate) : 1;
  }

  private boolean isHealthy(FlowCounts counts, double healthyRate, double maxExcess) {
    return counts.getSlowRate(band) + ERROR_COUNT * counts.getRateError(band)
        < healthyRate + maxExcess;
  }

  /** Returns the flows of the link and its replacements over those of the link. */
  private double computeDilution() {
    return 1 + before.replacements().recordCount() / Math.max(1, before.link().recordCount());
  }

  private double computeExcess(int index) {
    return before.link().getSlowRate(index) - before.link().getExpectedRate(index);
  }

  private double computeError(FlowCounts counts, int index) {
    return StrictMath.hypot(
        counts.getRateError(index), RATE_DRIFT * before.link().getExpectedRate(index));
  }

  /** The noise is that of the link, and that which healthy replacement links would add. */
  private double computeSignalToNoise(int index) {
    double rate = before.link().getExpectedRate(index);
    double healthyError =
        StrictMath.hypot(
            Math.sqrt(rate / Math.max(1, before.sumCounts().recordCount())), RATE_DRIFT * rate);
    return computeExcess(index)
        / StrictMath.hypot(before.link().getRateError(index), computeDilution() * healthyError);
  }

  private Outcome createOutcome(Result result, String conclusion, FlowCounts after) {
    return new Outcome(
        result,
        result == Result.NOT_HELPED,
        "%s Before, %s on the link were slow. Since, %s on the links that replace it were. %s is normal."
            .formatted(
                conclusion,
                formatRate(before.link()),
                formatRate(after),
                formatPercent(before.link().getExpectedRate(band))),
        before.link().toEvidence(band),
        after.toEvidence(band));
  }

  private String formatRate(FlowCounts counts) {
    return String.format(
        Locale.ROOT,
        "%s of %,.0f records",
        formatPercent(counts.getSlowRate(band)),
        counts.recordCount());
  }

  private static String formatPercent(double ratio) {
    return String.format(Locale.ROOT, "%.1f%%", 100 * ratio);
  }
}
