package io.waveline.analysis.detection.rounds;

import io.waveline.analysis.detection.scoring.Severity;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * An outlier record with its paths. Source and destination are those of the flow's data, also when
 * the record describes its ACKs.
 *
 * @param hash of the flow's addresses and ports, below {@link #HASH_RANGE}
 * @param ports the source port in the high half and the destination port in the low half
 * @param depthBins the distance below its peers' median throughput, in quarters of an octave
 * @param isMasked whether the flow crosses one of {@link CountQuery#maskedLinks}
 * @param isSmall whether the record has all data packets of a flow that needs only a few round
 *     trips
 * @param endOffsetMs the record's end relative to the window's start
 * @param hops 4 * link + channel for each certain hop, and for each possible hop on a candidate
 * @param weights the probability of each hop in units of 1 / {@link LinkRows#FULL_WEIGHT}
 */
public record OutlierFlow(
    int hash,
    int sourceHost,
    int destinationHost,
    int ports,
    int servicePort,
    int level,
    int depthBins,
    boolean isMasked,
    boolean isSmall,
    int endOffsetMs,
    float durationMs,
    float octets,
    int samplingInterval,
    int[] hops,
    int[] weights) {
  public static final int HASH_RANGE = 1 << 30;

  public int getBand() {
    return Severity.getBand(level);
  }

  /** Returns the flow's throughput over its peers' median, at most 1. */
  public double getThroughputShare() {
    return Math.scalb(1 - 0.135 * (depthBins & 3), -(depthBins >> 2));
  }

  public boolean isCertain(int hopIndex) {
    return weights[hopIndex] == LinkRows.FULL_WEIGHT;
  }

  /** The encoding begins with the hash. */
  public byte[] encode() {
    BinaryWriter writer =
        new BinaryWriter()
            .writeInt(hash)
            .writeVarLong(sourceHost)
            .writeVarLong(destinationHost)
            .writeInt(ports)
            .writeVarLong(servicePort);
    writer
        .writeByte(level)
        .writeByte(depthBins)
        .writeBoolean(isMasked)
        .writeBoolean(isSmall)
        .writeSignedVarLong(endOffsetMs)
        .writeFloat(durationMs)
        .writeFloat(octets)
        .writeVarLong(samplingInterval)
        .writeVarLong(hops.length);
    for (int index = 0; index < hops.length; index++) {
      writer.writeVarLong(hops[index]).writeVarLong(LinkRows.FULL_WEIGHT - weights[index]);
    }
    return writer.toByteArray();
  }

  static OutlierFlow decode(byte[] encoded) {
    BinaryReader reader = new BinaryReader(encoded);
    int hash = reader.readInt();
    int sourceHost = reader.readVarInt();
    int destinationHost = reader.readVarInt();
    int ports = reader.readInt();
    int servicePort = reader.readVarInt();
    int level = reader.readByte();
    int depthBins = reader.readByte();
    boolean isMasked = reader.readBoolean();
    boolean isSmall = reader.readBoolean();
    int endOffsetMs = (int) reader.readSignedVarLong();
    float durationMs = reader.readFloat();
    float octets = reader.readFloat();
    int samplingInterval = reader.readVarInt();
    int[] hops = new int[reader.readVarInt()];
    int[] weights = new int[hops.length];
    for (int index = 0; index < hops.length; index++) {
      hops[index] = reader.readVarInt();
      weights[index] = LinkRows.FULL_WEIGHT - reader.readVarInt();
    }
    return new OutlierFlow(
        hash,
        sourceHost,
        destinationHost,
        ports,
        servicePort,
        level,
        depthBins,
        isMasked,
        isSmall,
        endOffsetMs,
        durationMs,
        octets,
        samplingInterval,
        hops,
        weights);
  }
}
