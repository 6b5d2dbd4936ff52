package io.waveline.detector.localization;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import io.waveline.detector.localization.WindowEvidence.SlowFlow;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rates that a set of causes adds to each flow. A variant of the selected causes is an overlay
 * with only the flows that differ, so deriving it changes nothing that other threads read.
 */
final class CauseRates {
  /** The causes that are selected when a rate is read. */
  static final CauseRates SELECTED = new CauseRates(null, Int2ObjectMaps.emptyMap());

  /** The factor on the rate of a flow that only may cross a cause, whose weight is an estimate. */
  private static final double UNCERTAIN_RATE_FACTOR = 1.7;

  private final @Nullable CauseRates parent;
  private final Int2ObjectMap<double[]> ratesByFlow;

  /** Receives a flow that crosses a cause in {@code channel} with probability {@code weight}. */
  interface FlowVisitor {
    void visitFlow(SlowFlow flow, double weight, int channel);
  }

  private CauseRates(@Nullable CauseRates parent, Int2ObjectMap<double[]> ratesByFlow) {
    this.parent = parent;
    this.ratesByFlow = ratesByFlow;
  }

  /** Returns the rates by band, tolerance included, or null if no cause crosses {@code flow}. */
  double @Nullable [] findRates(SlowFlow flow) {
    if (parent == null) {
      return flow.causeRates;
    }
    double[] rates = ratesByFlow.get(flow.index);
    return rates != null ? rates : parent.findRates(flow);
  }

  /** Returns the probability that the causes affected a flow on the paths of {@code flow}. */
  double getAffectedProbability(SlowFlow flow) {
    double[] rates = findRates(flow);
    return rates == null ? 0 : Math.clamp(Cells.sumBands(rates, 0, 0, BAND_COUNT - 1), 0, 1);
  }

  /** Returns these rates without those of {@code cause}, if it is selected. */
  CauseRates withoutCause(WindowEvidence cause) {
    double[] cellRates = cause.appliedRates;
    return cellRates == null ? this : createOverlay(cause, cause.crossings, cellRates, -1);
  }

  /** Returns these rates plus {@code cellRates} of {@code cause} on {@code crossings}. */
  CauseRates withCause(WindowEvidence cause, Crossings crossings, double[] cellRates) {
    return createOverlay(cause, crossings, cellRates, 1);
  }

  private CauseRates createOverlay(
      WindowEvidence cause, Crossings crossings, double[] cellRates, int sign) {
    Int2ObjectMap<double[]> changedRates = new Int2ObjectOpenHashMap<>(crossings.flows.size());
    cause.forEachAffectedFlow(
        crossings,
        cellRates,
        (flow, weight, channel) -> {
          double[] rates = changedRates.get(flow.index);
          if (rates == null) {
            double[] earlierRates = findRates(flow);
            rates = earlierRates == null ? new double[BAND_COUNT] : earlierRates.clone();
            changedRates.put(flow.index, rates);
          }
          addRates(rates, weight, cellRates, channel, sign);
        });
    return new CauseRates(this, changedRates);
  }

  /** Adds {@code sign} times {@code cellRates} of {@code cause} to {@link #SELECTED}. */
  static void changeSelectedRates(WindowEvidence cause, double[] cellRates, int sign) {
    cause.forEachAffectedFlow(
        cause.crossings,
        cellRates,
        (flow, weight, channel) -> {
          if (flow.causeRates == null) {
            flow.causeRates = new double[BAND_COUNT];
          }
          addRates(flow.causeRates, weight, cellRates, channel, sign);
        });
  }

  private static void addRates(
      double[] bandRates, double weight, double[] cellRates, int channel, int sign) {
    double factor =
        sign * Math.min(WindowEvidence.CAUSE_RATE_FACTOR, UNCERTAIN_RATE_FACTOR * weight);
    for (int band = 0; band < BAND_COUNT; band++) {
      bandRates[band] += factor * cellRates[Cells.getCell(channel, band)];
    }
  }
}
