package io.waveline.detector.exporters;

/**
 * Finds misstated sampling intervals by comparing the flows that leave each rack with its links'
 * speeds and with the median rack. Racks do differ in load, so an interval is overstated only if
 * the load is impossible too, and understated only if it is far below the median interval. A
 * lightly loaded rack has the records of an understated one, so that is only a doubt.
 */
final class IntervalCheck {
  static final double MAX_UTILIZATION = 1.5;

  private static final double MIN_OVERSTATED_FLOW_RATIO = 5;
  private static final double MAX_UNDERSTATED_INTERVAL_RATIO = 1 / 8.0;

  /** This utilization is a wrong interval even if every rack has it. */
  private static final double MAX_COMMON_UTILIZATION = 15;

  /** An understated rack has at most this multiple of the interval ratio's root as flow ratio. */
  private static final double MAX_UNDERSTATED_FLOW_FACTOR = 0.6;

  /** A switch with an understated interval has at most this multiple of the median's records. */
  private static final double MAX_RECORD_RATIO = 8;

  /** Beside packet sampling, a doubt begins only below this multiple of the median load. */
  private static final double MAX_UNDERSTATED_OCTET_RATIO = 0.5;

  /** A sparse rack is doubted at any load, below this multiple of such peers' records. */
  private static final double MAX_SPARSE_RECORD_RATIO = 1.5;

  /** An existing correction is kept until the figures are this factor inside the limits. */
  private static final double HYSTERESIS_FACTOR = 2;

  /**
   * A rack's interval, flow rate and baseline utilization, each divided by the median of its peers.
   */
  private record Ratios(
      double interval,
      double flows,
      double octets,
      boolean peersSamplePackets,
      boolean arePeersSparse) {}

  private IntervalCheck() {}

  /** Sets {@link ExporterModel#intervalFactor} of a switch that has just learned the window. */
  static void updateFactor(ExporterModel model, RackTraffic rack, RackMedians medians) {
    model.isOverloaded = rack.baseline().utilization() > MAX_UTILIZATION;
    if (medians.utilization() > MAX_COMMON_UTILIZATION) {
      correctCommonError(model, rack, medians.utilization());
      return;
    }
    model.intervalFactor =
        (float)
            selectFactor(
                model,
                rack,
                computeRatios(rack, rack.present().flowRate() / medians.presentFlowRate(), medians),
                computeRatios(
                    rack, rack.baseline().flowRate() / medians.baselineFlowRate(), medians));
  }

  private static Ratios computeRatios(RackTraffic rack, double flowRatio, RackMedians medians) {
    return new Ratios(
        (double) rack.interval() / medians.interval(),
        flowRatio,
        (double) rack.baseline().utilization() / medians.peerUtilization(),
        medians.samplesPackets(),
        medians.isSparse());
  }

  /** Divides the interval by the power of ten that makes {@code medianUtilization} possible. */
  private static void correctCommonError(
      ExporterModel model, RackTraffic rack, double medianUtilization) {
    float factor = (float) StrictMath.pow(10, -Math.ceil(StrictMath.log10(medianUtilization)));
    if (!model.isOverloaded || (rack.isVerified() && !model.scalesCounters())) {
      model.intervalFactor = 1;
    } else if (model.intervalFactor >= 1) {
      model.intervalFactor = model.scalesCounters() ? 1 / rack.interval() : factor;
    }
  }

  /**
   * The present and the baseline traffic must both be implausible. A burst changes only the former.
   * A real change of the interval changes the number of records too, and so only the latter.
   */
  private static double selectFactor(
      ExporterModel model, RackTraffic rack, Ratios present, Ratios baseline) {
    if (model.scalesCounters() && rack.baseline().utilization() > MAX_UTILIZATION) {
      return 1 / rack.interval();
    }
    if (rack.isVerified()) {
      return 1;
    }
    double factor = model.intervalFactor;
    if (factor < 1
        ? isOverstated(rack.baseline(), baseline.flows, HYSTERESIS_FACTOR)
        : factor > 1 && isUnderstated(model, rack, baseline, HYSTERESIS_FACTOR)) {
      return factor;
    }
    if (isOverstated(rack.baseline(), baseline.flows, 1)
        && isOverstated(rack.present(), present.flows, 1)) {
      // Either the interval is mistyped, or the switch samples more often than all of them state.
      return 1
          / (baseline.interval * baseline.interval >= baseline.flows
              ? baseline.interval
              : present.flows);
    }
    return isUnderstated(model, rack, baseline, 1) && isUnderstated(model, rack, present, 1)
        ? 1 / baseline.interval
        : 1;
  }

  private static boolean isOverstated(RackTraffic.Rates traffic, double flowRatio, double margin) {
    return margin * traffic.utilization() > MAX_UTILIZATION
        && margin * flowRatio >= MIN_OVERSTATED_FLOW_RATIO;
  }

  private static boolean isUnderstated(
      ExporterModel model, RackTraffic rack, Ratios ratios, double margin) {
    double maxFlowRatio =
        Math.min(
            MAX_UNDERSTATED_FLOW_FACTOR * Math.sqrt(ratios.interval),
            MAX_RECORD_RATIO * ratios.interval);
    return ratios.interval <= MAX_UNDERSTATED_INTERVAL_RATIO
        && ratios.flows <= margin * maxFlowRatio
        && (!ratios.peersSamplePackets || isPossibleAtPacketInterval(model, rack, ratios, margin));
  }

  /**
   * The records of peers that sample packets do not count their flows, so the octets must allow
   * their interval too. A rack that samples flows is compared with them only if it states no
   * sampling.
   */
  private static boolean isPossibleAtPacketInterval(
      ExporterModel model, RackTraffic rack, Ratios ratios, double margin) {
    return (rack.samplesPackets() || !rack.isSampled())
        && (model.intervalFactor > 1
            || ratios.octets <= MAX_UNDERSTATED_OCTET_RATIO
            || (rack.isSparse()
                && ratios.arePeersSparse
                && ratios.flows <= MAX_SPARSE_RECORD_RATIO * ratios.interval))
        && rack.baseline().utilization() / ratios.interval <= margin * MAX_UTILIZATION;
  }
}
