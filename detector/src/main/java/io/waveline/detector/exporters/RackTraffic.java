package io.waveline.detector.exporters;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.detector.scoring.FabricLayout;
import java.util.function.IntToDoubleFunction;

/**
 * The flows that leave one rack, as {@link IntervalCheck} compares them.
 *
 * @param samplesPackets whether a flow rate is between the rates of flows and of packets
 * @param isSparse whether its packet sampling misses many flows
 * @param interval the stated sampling interval
 * @param baseline the decayed mean, which includes the present window
 */
record RackTraffic(
    boolean samplesPackets,
    boolean isSparse,
    boolean isVerified,
    float interval,
    Rates present,
    Rates baseline) {
  /** This share of records with one packet shows that a shorter interval would find more flows. */
  private static final double MIN_SINGLE_PACKET_SHARE = 0.2;

  /** What a rack sends in a window at the stated interval, for each byte of its capacity. */
  record Rates(float flowRate, float utilization) {}

  /** {@code model} has not yet learned {@code counts}, which have outbound records. */
  static RackTraffic measureRack(
      ExporterModel model, long[] counts, int device, FabricLayout layout) {
    int factorBits = (int) counts[ExporterCounts.INTERVAL_FACTOR_BITS];
    double interval =
        (double) counts[ExporterCounts.OUTBOUND_INTERVALS]
            / counts[ExporterCounts.OUTBOUND_RECORDS]
            / (factorBits == 0 ? 1 : Float.intBitsToFloat(factorBits));
    double scale = interval / (layout.getOutboundSpeedGbps(device) * 1e6 / 8 * Windows.LENGTH_MS);
    boolean samplesPackets = layout.testPacketSampling(device) == 1;
    return new RackTraffic(
        samplesPackets,
        samplesPackets
            && (double) counts[ExporterCounts.OUTBOUND_SINGLE_PACKETS]
                >= MIN_SINGLE_PACKET_SHARE * (double) counts[ExporterCounts.OUTBOUND_RECORDS],
        layout.isSamplingVerified(device),
        (float) interval,
        measureRates(column -> (double) counts[column], scale),
        measureRates(
            column -> model.computeNextSum(column, counts),
            scale / model.computeNextWindowCount()));
  }

  private static Rates measureRates(IntToDoubleFunction getSum, double scale) {
    return new Rates(
        (float) (scale * getSum.applyAsDouble(ExporterCounts.OUTBOUND_RECORDS)),
        (float) (scale * getSum.applyAsDouble(ExporterCounts.OUTBOUND_OCTETS)));
  }

  boolean isSampled() {
    return interval >= 2;
  }

  void writeTo(BinaryWriter writer) {
    writer.writeBoolean(samplesPackets).writeBoolean(isSparse).writeBoolean(isVerified);
    writer.writeFloat(interval).writeFloat(present.flowRate).writeFloat(present.utilization);
    writer.writeFloat(baseline.flowRate).writeFloat(baseline.utilization);
  }

  static RackTraffic readFrom(BinaryReader reader) {
    return new RackTraffic(
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readFloat(),
        new Rates(reader.readFloat(), reader.readFloat()),
        new Rates(reader.readFloat(), reader.readFloat()));
  }
}
