package io.waveline.detector.exporters;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.OrderStatistics;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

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

  /** A region sends about this many of the racks that sample, and as many of the others. */
  private static final int MAX_SAMPLE_SIZE = 1024;

  /** A rack that stands for {@code weight} racks. */
  private record SampledRack(RackTraffic traffic, int weight) {}

  /**
   * Writes a region's input of {@link #computeMedians}. The peers are sampled apart from the
   * others, so that they are not missed where they are few.
   */
  static void writeSample(Collection<RackTraffic> racks, BinaryWriter writer) {
    Map<Boolean, List<RackTraffic>> strata =
        racks.stream().collect(Collectors.partitioningBy(RackMedians::isSamplingPeer));
    for (boolean isPeer : List.of(true, false)) {
      List<RackTraffic> stratum = strata.getOrDefault(isPeer, List.of());
      int weight = Math.max(1, Math.ceilDiv(stratum.size(), MAX_SAMPLE_SIZE));
      // A fixed stride could follow a pattern of the inventory, such as pairs of switches.
      writer
          .writeVarLong(weight)
          .writeList(
              IntStream.range(0, stratum.size())
                  .filter(index -> Math.floorMod(HashCommon.murmurHash3(index), weight) == 0)
                  .mapToObj(stratum::get)
                  .toList(),
              RackTraffic::writeTo);
    }
  }

  /**
   * Reads each region's {@link #writeSample}. The result is empty if the racks are too few to be
   * compared.
   */
  public static Optional<RackMedians> computeMedians(List<BinaryReader> regions) {
    List<SampledRack> samplingRacks = new ArrayList<>();
    List<SampledRack> racks = new ArrayList<>();
    for (BinaryReader reader : regions) {
      samplingRacks.addAll(readStratum(reader));
      racks.addAll(readStratum(reader));
    }
    racks.addAll(samplingRacks);
    if (racks.size() < MIN_PEER_COUNT) {
      return Optional.empty();
    }
    List<SampledRack> peers = samplingRacks.size() >= MIN_PEER_COUNT ? samplingRacks : racks;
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

  /** An interval of 1 among sampling switches is often one that nobody entered. */
  private static boolean isSamplingPeer(RackTraffic rack) {
    return rack.isSampled() && rack.baseline().utilization() <= IntervalCheck.MAX_UTILIZATION;
  }

  private static List<SampledRack> readStratum(BinaryReader reader) {
    int weight = reader.readVarInt();
    return reader.readList(_ -> new SampledRack(RackTraffic.readFrom(reader), weight));
  }

  private static double computeMedian(
      List<SampledRack> racks, ToDoubleFunction<RackTraffic> getValue) {
    double[] values = new double[racks.stream().mapToInt(SampledRack::weight).sum()];
    int end = 0;
    for (SampledRack rack : racks) {
      Arrays.fill(values, end, end + rack.weight, getValue.applyAsDouble(rack.traffic));
      end += rack.weight;
    }
    return OrderStatistics.selectValue(values, (values.length - 1) / 2);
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
