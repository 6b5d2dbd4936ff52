package io.waveline.analysis.detection.exporters;

import io.waveline.analysis.detection.rounds.ExporterCounts;
import io.waveline.analysis.detection.rounds.RecordSizes;
import io.waveline.analysis.detection.scoring.FabricLayout;
import io.waveline.common.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;

/**
 * Finds misstated sampling intervals by comparing the flows that leave each rack with its links'
 * speeds and with the median rack. Racks do differ in load, so an interval is overstated only if
 * the load is impossible too, and understated only if it is far below the median interval.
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

  /** Its records have at most this multiple of the octets of a packet-sampling median rack's. */
  private static final double MAX_RECORD_SIZE_RATIO = 4;

  /** An existing correction is kept until the figures are this factor inside the limits. */
  private static final double HYSTERESIS_FACTOR = 2;

  private static final int MIN_PEER_COUNT = 3;

  /**
   * What a rack sends in a window at the stated interval, for each byte of its capacity.
   *
   * @param recordOctets the size of {@link RecordSizes#findTypicalBucket}, not scaled
   */
  private record Traffic(double flowRate, double utilization, double recordOctets) {}

  /** With {@code samplesPackets}, a flow rate is between the rates of flows and of packets. */
  private record Rack(
      ExporterModel model,
      boolean samplesPackets,
      double interval,
      Traffic present,
      Traffic usual) {
    boolean isSampled() {
      return interval >= 2;
    }
  }

  /** A rack's interval and {@link Traffic}, each divided by the median of its peers. */
  private record Ratios(
      double interval,
      double flows,
      double octets,
      double recordSize,
      boolean peersSamplePackets) {}

  private IntervalCheck() {}

  /** Sets {@link ExporterModel#intervalFactor} of the switches with outbound records. */
  static void updateFactors(Map<Integer, ExporterModel> models, FabricLayout layout) {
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
    Traffic present = computeMedianTraffic(peers, Rack::present);
    Traffic usual = computeMedianTraffic(peers, Rack::usual);
    for (Rack rack : racks) {
      double intervalRatio = rack.interval / interval;
      rack.model.intervalFactor =
          (float)
              selectFactor(
                  rack,
                  computeRatios(intervalRatio, rack.present, present, samplesPackets),
                  computeRatios(intervalRatio, rack.usual, usual, samplesPackets));
    }
  }

  private static Ratios computeRatios(
      double intervalRatio, Traffic traffic, Traffic median, boolean peersSamplePackets) {
    return new Ratios(
        intervalRatio,
        traffic.flowRate / median.flowRate,
        traffic.utilization / median.utilization,
        traffic.recordOctets / median.recordOctets,
        peersSamplePackets);
  }

  /** Divides the intervals by the power of ten that makes {@code medianUtilization} possible. */
  private static void correctCommonError(List<Rack> racks, double medianUtilization) {
    float factor = (float) StrictMath.pow(10, -Math.ceil(StrictMath.log10(medianUtilization)));
    for (Rack rack : racks) {
      if (rack.usual.utilization <= MAX_UTILIZATION) {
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
        interval,
        measureTraffic(column -> (double) model.counts[column], scale, 1),
        measureTraffic(column -> model.sums[column], scale, model.windowCount));
  }

  private static Traffic measureTraffic(
      IntToDoubleFunction getSum, double scale, double windowCount) {
    double recordCount = getSum.applyAsDouble(ExporterCounts.OUTBOUND_RECORDS);
    return new Traffic(
        scale * recordCount / windowCount,
        scale * getSum.applyAsDouble(ExporterCounts.OUTBOUND_OCTETS) / windowCount,
        RecordSizes.convertToOctets(
            getSum.applyAsDouble(ExporterCounts.OUTBOUND_SIZE_BUCKETS) / recordCount));
  }

  /**
   * The present and the usual traffic must both be implausible. A burst changes only the former. A
   * real change of the interval changes the number of records too, and so only the latter.
   */
  private static double selectFactor(Rack rack, Ratios present, Ratios usual) {
    if (rack.model.scalesCounters() && rack.usual.utilization > MAX_UTILIZATION) {
      return 1 / rack.interval;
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
        && (isExemptFromOctetLimit(rack, ratios)
            || excludeElephants(rack, ratios) <= margin * computeMaxOctetRatio(rack, ratios));
  }

  /**
   * Congestion raises a rack's octets and not its flows, so octets do not end a correction. Beside
   * peers that sample packets, the rack must sample packets too, at a possible corrected load.
   */
  private static boolean isExemptFromOctetLimit(Rack rack, Ratios ratios) {
    double factor = rack.model.intervalFactor;
    return factor > 1
        && (!ratios.peersSamplePackets
            || (rack.samplesPackets && factor * rack.usual.utilization <= MAX_UTILIZATION));
  }

  /**
   * Returns the octet ratio without elephant flows for a rack that has a correction and a possible
   * corrected load. A correct rack can have the same elephants, so this never starts a correction.
   */
  private static double excludeElephants(Rack rack, Ratios ratios) {
    return rack.model.intervalFactor > 1
            && rack.model.hasEarlierSizes()
            && rack.usual.utilization / ratios.interval <= MAX_UTILIZATION
        ? Math.min(ratios.octets, ratios.flows * ratios.recordSize)
        : ratios.octets;
  }

  /**
   * An understated interval lowers the octets too, so their ratio is nearer to the interval ratio
   * than to 1. The flow rate of peers that sample packets is comparable only if the records have a
   * similar size. Between switches that sample flows, the octets vary too much for a limit.
   */
  private static double computeMaxOctetRatio(Rack rack, Ratios ratios) {
    double maxRatio = Math.sqrt(ratios.interval);
    if (ratios.peersSamplePackets) {
      return Math.min(maxRatio, MAX_RECORD_SIZE_RATIO * ratios.flows);
    }
    return rack.isSampled() ? Double.POSITIVE_INFINITY : maxRatio;
  }

  private static Traffic computeMedianTraffic(
      List<Rack> racks, Function<Rack, Traffic> getTraffic) {
    return new Traffic(
        computeMedian(racks, rack -> getTraffic.apply(rack).flowRate),
        computeMedian(racks, rack -> getTraffic.apply(rack).utilization),
        computeMedian(racks, rack -> getTraffic.apply(rack).recordOctets));
  }

  private static double computeMedian(List<Rack> racks, ToDoubleFunction<Rack> getValue) {
    return racks.stream().mapToDouble(getValue).sorted().toArray()[(racks.size() - 1) / 2];
  }
}
