package io.waveline.detector.exporters;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.OrderStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * The medians of the whole fabric's {@link RackTraffic} in one window.
 *
 * @param utilization the baseline of all racks; the other medians are those of the racks that
 *     sample with a possible load, if there are enough
 */
public record RackMedians(
    double utilization,
    double interval,
    boolean samplesPackets,
    boolean isSparse,
    double presentFlowRate,
    double baselineFlowRate,
    double peerUtilization) {
  private static final int MIN_PEER_COUNT = 3;

  /**
   * Reads what {@link ExporterModels#measureRacks} wrote in each region. The result is empty if the
   * racks are too few to be compared.
   */
  public static Optional<RackMedians> computeMedians(List<BinaryReader> regions) {
    List<RackTraffic> racks = new ArrayList<>();
    regions.forEach(reader -> racks.addAll(reader.readList(RackTraffic::readFrom)));
    if (racks.size() < MIN_PEER_COUNT) {
      return Optional.empty();
    }
    // An interval of 1 among sampling switches is often one that nobody entered.
    List<RackTraffic> samplingRacks =
        racks.stream()
            .filter(
                rack ->
                    rack.isSampled()
                        && rack.baseline().utilization() <= IntervalCheck.MAX_UTILIZATION)
            .toList();
    List<RackTraffic> peers = samplingRacks.size() >= MIN_PEER_COUNT ? samplingRacks : racks;
    return Optional.of(
        new RackMedians(
            computeMedian(racks, rack -> rack.baseline().utilization()),
            computeMedian(peers, RackTraffic::interval),
            computeMedian(peers, rack -> rack.samplesPackets() ? 1 : 0) == 1,
            computeMedian(peers, rack -> rack.isSparse() ? 1 : 0) == 1,
            computeMedian(peers, rack -> rack.present().flowRate()),
            computeMedian(peers, rack -> rack.baseline().flowRate()),
            computeMedian(peers, rack -> rack.baseline().utilization())));
  }

  private static double computeMedian(
      List<RackTraffic> racks, ToDoubleFunction<RackTraffic> getValue) {
    return OrderStatistics.selectValue(
        racks.stream().mapToDouble(getValue).toArray(), (racks.size() - 1) / 2);
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeDouble(utilization).writeDouble(interval);
    writer.writeBoolean(samplesPackets).writeBoolean(isSparse);
    writer.writeDouble(presentFlowRate).writeDouble(baselineFlowRate).writeDouble(peerUtilization);
  }

  public static RackMedians readFrom(BinaryReader reader) {
    return new RackMedians(
        reader.readDouble(),
        reader.readDouble(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readDouble(),
        reader.readDouble(),
        reader.readDouble());
  }
}
