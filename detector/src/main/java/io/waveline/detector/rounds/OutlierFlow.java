package io.waveline.detector.rounds;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.detector.scoring.Severity;
import org.jspecify.annotations.Nullable;

/**
 * An outlier record, or one that a {@link SampleRequest} asks for, with its paths. Source and
 * destination are those of the flow's data, also when the record describes its ACKs.
 *
 * @param hash of the flow's addresses and ports, below {@link #HASH_RANGE}
 * @param addresses null if each host of the topology has one address
 * @param ports the source port in the high half and the destination port in the low half
 * @param depthBins the distance below its peers' median throughput, in quarters of an octave
 * @param groupKey the peer group of the record's size class
 * @param correction what the hosts' offsets added to its log throughput
 * @param loadBytes the octets that the record stands for
 * @param endOffsetMs the record's end relative to the window's start
 * @param hops 4 * link + channel for each certain hop, and for each possible hop on a candidate
 * @param weights the probability of each hop in units of 1 / {@link LinkRows#FULL_WEIGHT}
 */
public record OutlierFlow(
    int hash,
    int sourceHost,
    int destinationHost,
    @Nullable Addresses addresses,
    int ports,
    int servicePort,
    int level,
    int depthBins,
    int flags,
    long groupKey,
    int correction,
    int resolutionUs,
    int packets,
    float loadBytes,
    int endOffsetMs,
    float durationMs,
    float octets,
    int samplingInterval,
    int[] hops,
    int[] weights) {
  public static final int HASH_RANGE = 1 << 30;

  /** The flow crosses one of {@link CountQuery#maskedLinks}. */
  public static final int MASKED = 1;

  public static final int ACK_ONLY = 1 << 1;
  public static final int PACKET_SAMPLED = 1 << 2;
  public static final int SCORED = 1 << 3;

  /** The record is in the sample of {@link TraceSample#computeReferenceStride}. */
  public static final int REFERENCE = 1 << 4;

  /** The record has TCP flags, and a SYN among them. */
  public static final int TCP_FLAGS = 1 << 5;

  public static final int SYN = 1 << 6;

  /** Only in the encoding: the addresses follow the flags. */
  private static final int HAS_ADDRESSES = 1 << 7;

  private static final int TYPICAL_ENCODED_BYTES = 128;

  /** The addresses of the flow's data. */
  public record Addresses(IpAddress source, IpAddress destination) {}

  public boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  public boolean isMasked() {
    return hasFlag(MASKED);
  }

  /** Returns -1 for a record that is no outlier. */
  public int getBand() {
    return Severity.getBand(level);
  }

  public float getCrossingProbability(int link, int channel) {
    for (int index = 0; index < hops.length; index++) {
      if (hops[index] == 4 * link + channel) {
        return (float) weights[index] / LinkRows.FULL_WEIGHT;
      }
    }
    return 0;
  }

  public OutlierFlow withWeights(int[] newWeights) {
    return new OutlierFlow(
        hash,
        sourceHost,
        destinationHost,
        addresses,
        ports,
        servicePort,
        level,
        depthBins,
        flags,
        groupKey,
        correction,
        resolutionUs,
        packets,
        loadBytes,
        endOffsetMs,
        durationMs,
        octets,
        samplingInterval,
        hops,
        newWeights);
  }

  public boolean isCertain(int hopIndex) {
    return weights[hopIndex] == LinkRows.FULL_WEIGHT;
  }

  /** The encoding begins with the hash. */
  public byte[] encode() {
    BinaryWriter writer =
        new BinaryWriter(TYPICAL_ENCODED_BYTES)
            .writeInt(hash)
            .writeVarLong(sourceHost)
            .writeVarLong(destinationHost)
            .writeInt(ports)
            .writeVarLong(servicePort);
    writer
        .writeByte(level)
        .writeByte(depthBins)
        .writeByte(addresses == null ? flags : flags | HAS_ADDRESSES);
    if (addresses != null) {
      writeAddress(addresses.source, writer);
      writeAddress(addresses.destination, writer);
    }
    writer
        .writeSignedVarLong(groupKey)
        .writeSignedVarLong(correction)
        .writeVarLong(resolutionUs)
        .writeVarLong(packets)
        .writeFloat(loadBytes)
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
    int encodedFlags = reader.readByte() & 0xff;
    int flags = encodedFlags & ~HAS_ADDRESSES;
    Addresses addresses =
        flags == encodedFlags ? null : new Addresses(readAddress(reader), readAddress(reader));
    long groupKey = reader.readSignedVarLong();
    int correction = (int) reader.readSignedVarLong();
    int resolutionUs = reader.readVarInt();
    int packets = reader.readVarInt();
    float loadBytes = reader.readFloat();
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
        addresses,
        ports,
        servicePort,
        level,
        depthBins,
        flags,
        groupKey,
        correction,
        resolutionUs,
        packets,
        loadBytes,
        endOffsetMs,
        durationMs,
        octets,
        samplingInterval,
        hops,
        weights);
  }

  private static void writeAddress(IpAddress address, BinaryWriter writer) {
    writer.writeVarLong(address.high()).writeVarLong(address.low());
  }

  private static IpAddress readAddress(BinaryReader reader) {
    return new IpAddress(reader.readVarLong(), reader.readVarLong());
  }
}
