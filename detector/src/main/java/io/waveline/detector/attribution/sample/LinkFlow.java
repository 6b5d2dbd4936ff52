package io.waveline.detector.attribution.sample;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * One sampled record of a connection that crosses a suspected link, slow or not.
 *
 * @param resolutionMs the resolution of the record's timestamps
 * @param rankedOctets the size from which the throughput in {@code groupKey} is computed
 * @param dataPackets the packets of the data direction, estimated if the record describes ACKs
 * @param dataOctets the octets of the data direction, estimated likewise
 * @param groupKey the peer group
 * @param correction what the hosts' offsets add to the log throughput
 * @param servicePort the server's port, or 0 if neither port is a known service
 * @param peer identifies the other host on a host link, and the pair of hosts on a core link
 * @param endpointGroup the rack switch of the other host on a host link; the server on a core link
 * @param sampledPacketCount the packets in a packet-sampled record, and otherwise 0
 * @param crossingProbability below 1 behind an opaque hash
 * @param otherCauseProbability the probability that a cause on another link slowed the flow
 * @param normalShare the probability that the flow is sampled if it is not in the slow tail of its
 *     group, relative to the probability if it is
 */
public record LinkFlow(
    long startMs,
    float durationMs,
    float resolutionMs,
    float rankedOctets,
    float dataPackets,
    float dataOctets,
    long groupKey,
    int correction,
    int traits,
    int servicePort,
    int peer,
    int endpointGroup,
    int sampledPacketCount,
    float crossingProbability,
    float otherCauseProbability,
    float normalShare) {

  /** The lowest four bits of {@code traits} are the channels in which the flow crosses the link. */
  public static final int DATA_UP = 1;

  public static final int DATA_DOWN = 1 << 1;
  public static final int ACKS_UP = 1 << 2;
  public static final int ACKS_DOWN = 1 << 3;

  /** The record is a connection attempt without an answer. */
  public static final int UNANSWERED = 1 << 4;

  /** The record has TCP flags, with and without a SYN. */
  public static final int NEW_CONNECTION = 1 << 5;

  public static final int REUSED_CONNECTION = 1 << 6;

  /** An active timeout may have ended the record, so its duration is only a lower bound. */
  public static final int CENSORED = 1 << 7;

  /** The record is a slice of a continuous transfer, of which only the throughput is compared. */
  public static final int SLICE = 1 << 8;

  /** On a host link: the host sent the record's packets. */
  public static final int SENT_BY_HOST = 1 << 9;

  /** On a host link: the host is the connection's server. */
  public static final int SERVED_BY_HOST = 1 << 10;

  /** The record is among the slowest 1% of its peers, or unanswered. */
  public static final int OUTLIER = 1 << 11;

  /** The duration is only that between two sampled packets. */
  public static final int PACKET_SAMPLED = 1 << 12;

  /** On a host link: the host's own record covers less than half of the time of its peer's. */
  public static final int ANSWERED_LATE = 1 << 13;

  /** The UDP ports of the overlays that hide a connection's ports and flags: VXLAN and Geneve. */
  private static final IntSet OVERLAY_PORTS = IntSet.of(4789, 4790, 6081, 8472);

  /** Returns whether the flow has any of the bits of {@code mask}. */
  public boolean hasTrait(int mask) {
    return (traits & mask) != 0;
  }

  /** Returns the number of flows that this one stands for, if an outlier stands for one. */
  public float getSampleWeight() {
    return hasTrait(OUTLIER) ? 1 : 1 / normalShare;
  }

  /** Returns whether the flow's data or ACKs cross the link in {@code direction} 0 or 1. */
  public boolean crossesDirection(int direction) {
    return hasTrait((DATA_UP | ACKS_UP) << direction);
  }

  /** Returns whether the duration is too coarse to show a round trip or a timeout. */
  public boolean hasCoarseDuration() {
    return hasTrait(PACKET_SAMPLED) || resolutionMs >= 1000;
  }

  public boolean mayContainHandshake() {
    return !hasTrait(REUSED_CONNECTION | PACKET_SAMPLED) || hasTrait(UNANSWERED);
  }

  public boolean isTunneled() {
    return OVERLAY_PORTS.contains(servicePort) && !hasTrait(NEW_CONNECTION | REUSED_CONNECTION);
  }

  LinkFlow addTraits(int addedTraits) {
    return new LinkFlow(
        startMs,
        durationMs,
        resolutionMs,
        rankedOctets,
        dataPackets,
        dataOctets,
        groupKey,
        correction,
        traits | addedTraits,
        servicePort,
        peer,
        endpointGroup,
        sampledPacketCount,
        crossingProbability,
        otherCauseProbability,
        normalShare);
  }

  public long getEndMs() {
    return startMs + (long) durationMs;
  }

  /** Returns the time at which the state of the link decided the flow's outcome. */
  public long getExposureMs() {
    return hasTrait(SLICE) ? startMs + (long) (durationMs / 2) : startMs;
  }

  /** Returns the service port and, in the lowest bit, whether the host is the server. */
  public int getService() {
    return servicePort << 1 | (hasTrait(SERVED_BY_HOST) ? 1 : 0);
  }

  /** The slow tail moves with the correction, so the result counts as sampled uniformly. */
  public LinkFlow withScore(int newCorrection, int newTraits) {
    return new LinkFlow(
        startMs,
        durationMs,
        resolutionMs,
        rankedOctets,
        dataPackets,
        dataOctets,
        groupKey,
        newCorrection,
        newTraits,
        servicePort,
        peer,
        endpointGroup,
        sampledPacketCount,
        crossingProbability,
        otherCauseProbability,
        1);
  }

  void writeTo(BinaryWriter writer, long previousStartMs) {
    writer
        .writeSignedVarLong(startMs - previousStartMs)
        .writeSignedVarLong(groupKey)
        .writeSignedVarLong(correction)
        .writeVarLong(traits)
        .writeVarLong(servicePort)
        .writeVarLong(peer)
        .writeVarLong(endpointGroup)
        .writeVarLong(sampledPacketCount)
        .writeFloat(durationMs)
        .writeFloat(resolutionMs)
        .writeFloat(rankedOctets)
        .writeFloat(dataPackets)
        .writeFloat(dataOctets)
        .writeFloat(crossingProbability)
        .writeFloat(otherCauseProbability)
        .writeFloat(normalShare);
  }

  static LinkFlow readFrom(BinaryReader reader, long previousStartMs) {
    long startMs = previousStartMs + reader.readSignedVarLong();
    long groupKey = reader.readSignedVarLong();
    int correction = (int) reader.readSignedVarLong();
    int traits = reader.readVarInt();
    int servicePort = reader.readVarInt();
    int peer = reader.readVarInt();
    int endpointGroup = reader.readVarInt();
    int sampledPacketCount = reader.readVarInt();
    return new LinkFlow(
        startMs,
        reader.readFloat(),
        reader.readFloat(),
        reader.readFloat(),
        reader.readFloat(),
        reader.readFloat(),
        groupKey,
        correction,
        traits,
        servicePort,
        peer,
        endpointGroup,
        sampledPacketCount,
        reader.readFloat(),
        reader.readFloat(),
        reader.readFloat());
  }
}
