package io.waveline.detector.exporters;

import io.waveline.common.OrderStatistics;
import io.waveline.common.Windows;
import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.detector.scoring.FabricLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;

/**
 * Finds misstated sampling intervals by comparing the flows that leave each rack with its links'
 * speeds and with the median rack. Racks do differ in load, so an interval is overstated only if
 * the load is impossible too, and understated only if it is far below the median interval. A
 * lightly loaded rack has the records of an understated one, so that is only a doubt.
 */
final class IntervalCheck {
  private static final double MAX_UTILIZATION = 1.5;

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

  /** This share of records with one packet shows that a shorter interval would find more flows. */
  private static final double MIN_SINGLE_PACKET_SHARE = 0.2;

  /** A rack with that share is doubted at any load, below this multiple of such peers' records. */
  private static final double MAX_SPARSE_RECORD_RATIO = 1.5;

  /** An existing correction is kept until the figures are this factor inside the limits. */
  private static final double HYSTERESIS_FACTOR = 2;

  private static final int MIN_PEER_COUNT = 3;

  /** What a rack sends in a window at the stated interval, for each byte of its capacity. */
  private record Traffic(double flowRate, double utilization) {}

  /** With {@code samplesPackets}, a flow rate is between the rates of flows and of packets. */
  private record Rack(
      ExporterModel model,
      boolean samplesPackets,
      boolean isVerified,
      double interval,
      Traffic present,
      Traffic usual) {
    /** Returns whether its packet sampling misses many flows. */
    boolean isSparse() {
      return samplesPackets
          && (double) model.counts[ExporterCounts.OUTBOUND_SINGLE_PACKETS]
              >= MIN_SINGLE_PACKET_SHARE * (double) model.counts[ExporterCounts.OUTBOUND_RECORDS];
    }

    boolean isSampled() {
      return interval >= 2;
    }
  }

  /**
   * A rack's interval, flow rate and usual utilization, each divided by the median of its peers.
   */
  private record Ratios(
      double interval,
      double flows,
      double octets,
      boolean peersSamplePackets,
      boolean arePeersSparse) {}

  private IntervalCheck() {}

  /** Sets {@link ExporterModel#intervalFactor} of the switches with outbound records. */
  static void updateFactors(ExporterTable models, FabricLayout layout) {
    List<Rack> racks = new ArrayList<>();
    models.forEach(
        (device, model) -> {
          if (model.counts[ExporterCounts.OUTBOUND_RECORDS] > 0
              && layout.getOutboundSpeedGbps(device) > 0) {
            racks.add(measureRack(model, device, layout));
          }
        });
    if (racks.size() < MIN_PEER_COUNT) {
      return;
    }

    for (Rack rack : racks) {
      rack.model.isOverloaded = rack.usual.utilization > MAX_UTILIZATION;
    }
    double utilization = computeMedian(racks, rack -> rack.usual.utilization);
    if (utilization > MAX_COMMON_UTILIZATION) {
      correctCommonError(racks, utilization);
      return;
    }

    // An interval of 1 among sampling switches is often one that nobody entered.
    List<Rack> samplingRacks =
        racks.stream()
            .filter(rack -> rack.isSampled() && rack.usual.utilization <= MAX_UTILIZATION)
            .toList();
    List<Rack> peers = samplingRacks.size() >= MIN_PEER_COUNT ? samplingRacks : racks;
    double interval = computeMedian(peers, Rack::interval);
    boolean samplesPackets = computeMedian(peers, rack -> rack.samplesPackets ? 1 : 0) == 1;
    double presentFlowRate = computeMedian(peers, rack -> rack.present.flowRate);
    double peerUtilization = computeMedian(peers, rack -> rack.usual.utilization);
    double usualFlowRate = computeMedian(peers, rack -> rack.usual.flowRate);
    boolean arePeersSparse = computeMedian(peers, rack -> rack.isSparse() ? 1 : 0) == 1;
    for (Rack rack : racks) {
      double intervalRatio = rack.interval / interval;
      double octetRatio = rack.usual.utilization / peerUtilization;
      rack.model.intervalFactor =
          (float)
              selectFactor(
                  rack,
                  new Ratios(
                      intervalRatio,
                      rack.present.flowRate / presentFlowRate,
                      octetRatio,
                      samplesPackets,
                      arePeersSparse),
                  new Ratios(
                      intervalRatio,
                      rack.usual.flowRate / usualFlowRate,
                      octetRatio,
                      samplesPackets,
                      arePeersSparse));
    }
  }

  /** Divides the intervals by the power of ten that makes {@code medianUtilization} possible. */
  private static void correctCommonError(List<Rack> racks, double medianUtilization) {
    float factor = (float) StrictMath.pow(10, -Math.ceil(StrictMath.log10(medianUtilization)));
    for (Rack rack : racks) {
      if (rack.usual.utilization <= MAX_UTILIZATION
          || (rack.isVerified && !rack.model.scalesCounters())) {
        rack.model.intervalFactor = 1;
      } else if (rack.model.intervalFactor >= 1) {
        rack.model.intervalFactor =
            rack.model.scalesCounters() ? (float) (1 / rack.interval) : factor;
      }
    }
  }

  private static Rack measureRack(ExporterModel model, int device, FabricLayout layout) {
    int factorBits = (int) model.counts[ExporterCounts.INTERVAL_FACTOR_BITS];
    double interval =
        (double) model.counts[ExporterCounts.OUTBOUND_INTERVALS]
            / model.counts[ExporterCounts.OUTBOUND_RECORDS]
            / (factorBits == 0 ? 1 : Float.intBitsToFloat(factorBits));
    double scale = interval / (layout.getOutboundSpeedGbps(device) * 1e6 / 8 * Windows.LENGTH_MS);
    return new Rack(
        model,
        layout.testPacketSampling(device) == 1,
        layout.isSamplingVerified(device),
        interval,
        measureTraffic(column -> (double) model.counts[column], scale, 1),
        measureTraffic(column -> model.sums[column], scale, model.windowCount));
  }

  private static Traffic measureTraffic(
      IntToDoubleFunction getSum, double scale, double windowCount) {
    double recordCount = getSum.applyAsDouble(ExporterCounts.OUTBOUND_RECORDS);
    return new Traffic(
        scale * recordCount / windowCount,
        scale * getSum.applyAsDouble(ExporterCounts.OUTBOUND_OCTETS) / windowCount);
  }

  /**
   * The present and the usual traffic must both be implausible. A burst changes only the former. A
   * real change of the interval changes the number of records too, and so only the latter.
   */
  private static double selectFactor(Rack rack, Ratios present, Ratios usual) {
    if (rack.model.scalesCounters() && rack.usual.utilization > MAX_UTILIZATION) {
      return 1 / rack.interval;
    }
    if (rack.isVerified) {
      return 1;
    }
    double factor = rack.model.intervalFactor;
    if (factor < 1
        ? isOverstated(rack.usual, usual.flows, HYSTERESIS_FACTOR)
        : factor > 1 && isUnderstated(rack, usual, HYSTERESIS_FACTOR)) {
      return factor;
    }
    if (isOverstated(rack.usual, usual.flows, 1) && isOverstated(rack.present, present.flows, 1)) {
      // Either the interval is mistyped, or the switch samples more often than all of them state.
      return 1 / (usual.interval * usual.interval >= usual.flows ? usual.interval : present.flows);
    }
    return isUnderstated(rack, usual, 1) && isUnderstated(rack, present, 1)
        ? 1 / usual.interval
        : 1;
  }

  private static boolean isOverstated(Traffic traffic, double flowRatio, double margin) {
    return margin * traffic.utilization > MAX_UTILIZATION
        && margin * flowRatio >= MIN_OVERSTATED_FLOW_RATIO;
  }

  private static boolean isUnderstated(Rack rack, Ratios ratios, double margin) {
    double maxFlowRatio =
        Math.min(
            MAX_UNDERSTATED_FLOW_FACTOR * Math.sqrt(ratios.interval),
            MAX_RECORD_RATIO * ratios.interval);
    return ratios.interval <= MAX_UNDERSTATED_INTERVAL_RATIO
        && ratios.flows <= margin * maxFlowRatio
        && (!ratios.peersSamplePackets || isPossibleAtPacketInterval(rack, ratios, margin));
  }

  /**
   * The records of peers that sample packets do not count their flows, so the octets must allow
   * their interval too. A rack that samples flows is compared with them only if it states no
   * sampling.
   */
  private static boolean isPossibleAtPacketInterval(Rack rack, Ratios ratios, double margin) {
    return (rack.samplesPackets || !rack.isSampled())
        && (rack.model.intervalFactor > 1
            || ratios.octets <= MAX_UNDERSTATED_OCTET_RATIO
            || (rack.isSparse()
                && ratios.arePeersSparse
                && ratios.flows <= MAX_SPARSE_RECORD_RATIO * ratios.interval))
        && rack.usual.utilization / ratios.interval <= margin * MAX_UTILIZATION;
  }

  private static double computeMedian(List<Rack> racks, ToDoubleFunction<Rack> getValue) {
    return OrderStatistics.selectValue(
        racks.stream().mapToDouble(getValue).toArray(), (racks.size() - 1) / 2);
  }
}
