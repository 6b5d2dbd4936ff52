package io.waveline.detector.localization;

import static io.waveline.detector.scoring.Severity.BAND_COUNT;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rates that the baselines and a set of causes add to each of a window's outliers. The selected
 * causes have one table, which only the {@link CauseSelection} changes. A variant of them is an
 * overlay with the rows that differ, so deriving it changes nothing that other threads read.
 */
final class CauseRates {
  /** The factor on the rate of a flow that only may cross a cause, whose weight is an estimate. */
  private static final double UNCERTAIN_RATE_FACTOR = 1.7;

  /** A row has the causes' rates by band, tolerance included, and then the baselines' rate. */
  private static final int BASELINE = BAND_COUNT;

  private static final int ROW_LENGTH = BAND_COUNT + 1;
  private static final int ABSENT = -1;

  private final @Nullable CauseRates parent;

  /** Empty without a parent, where the index of a flow is that of its row. */
  private final Int2IntMap offsetsByFlow;

  private double[] rows;

  /** Receives a flow that crosses a cause in {@code channel} with probability {@code weight}. */
  interface FlowVisitor {
    void visitFlow(int flowIndex, double weight, int channel);
  }

  /** Creates the table of the selected causes. */
  CauseRates(int flowCount) {
    parent = null;
    offsetsByFlow = Int2IntMaps.EMPTY_MAP;
    rows = new double[flowCount * ROW_LENGTH];
  }

  private CauseRates(CauseRates parent, int expectedFlowCount) {
    this.parent = parent;
    offsetsByFlow = new Int2IntOpenHashMap(expectedFlowCount);
    offsetsByFlow.defaultReturnValue(ABSENT);
    rows = new double[expectedFlowCount * ROW_LENGTH];
  }

  double getBaselineRate(int flowIndex) {
    return parent == null
        ? rows[flowIndex * ROW_LENGTH + BASELINE]
        : parent.getBaselineRate(flowIndex);
  }

  /** Only for the table of the selected causes. Threads may set different flows at once. */
  void setBaselineRate(int flowIndex, double rate) {
    rows[flowIndex * ROW_LENGTH + BASELINE] = rate;
  }

  /**
   * Returns the rate that baselines and causes add to the flow's {@code band}. One fault moves
   * different kinds of flows into different bands, and the fitted link may carry one kind, so the
   * causes' rates of adjacent bands are also redistributed in the shape of that link's excess.
   *
   * @param bandShare the share of the link's excess in this and the adjacent bands that is in this
   *     band
   */
  double getAddedRate(int flowIndex, int band, double bandShare) {
    int offset = findOffset(flowIndex);
    if (parent != null && offset == ABSENT) {
      return parent.getAddedRate(flowIndex, band, bandShare);
    }
    double reshapedRate = bandShare * Cells.sumBands(rows, offset, band - 1, band + 1);
    return rows[offset + BASELINE] + Math.max(0, Math.max(rows[offset + band], reshapedRate));
  }

  /** Returns the probability that the causes affected a flow on the paths of this one. */
  double getAffectedProbability(int flowIndex) {
    int offset = findOffset(flowIndex);
    return parent != null && offset == ABSENT
        ? parent.getAffectedProbability(flowIndex)
        : Math.clamp(Cells.sumBands(rows, offset, 0, BAND_COUNT - 1), 0, 1);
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
    CauseRates overlay = new CauseRates(this, crossings.flows.size());
    overlay.addRates(cause, crossings, cellRates, sign);
    return overlay;
  }

  /** Adds {@code sign} times {@code cellRates} of {@code cause} on {@code crossings}, in place. */
  void addRates(WindowEvidence cause, Crossings crossings, double[] cellRates, int sign) {
    cause.forEachAffectedFlow(
        crossings,
        cellRates,
        (flowIndex, weight, channel) -> {
          int offset = findOrAddRow(flowIndex);
          double factor =
              sign * Math.min(WindowEvidence.CAUSE_RATE_FACTOR, UNCERTAIN_RATE_FACTOR * weight);
          for (int band = 0; band < BAND_COUNT; band++) {
            rows[offset + band] += factor * cellRates[Cells.getCell(channel, band)];
          }
        });
  }

  private int findOffset(int flowIndex) {
    return parent == null ? flowIndex * ROW_LENGTH : offsetsByFlow.get(flowIndex);
  }

  private int findOrAddRow(int flowIndex) {
    int offset = findOffset(flowIndex);
    if (parent != null && offset == ABSENT) {
      offset = offsetsByFlow.size() * ROW_LENGTH;
      rows = DoubleArrays.grow(rows, offset + ROW_LENGTH);
      parent.copyRow(flowIndex, rows, offset);
      offsetsByFlow.put(flowIndex, offset);
    }
    return offset;
  }

  private void copyRow(int flowIndex, double[] target, int targetOffset) {
    int offset = findOffset(flowIndex);
    if (parent != null && offset == ABSENT) {
      parent.copyRow(flowIndex, target, targetOffset);
    } else {
      System.arraycopy(rows, offset, target, targetOffset, ROW_LENGTH);
    }
  }
}
