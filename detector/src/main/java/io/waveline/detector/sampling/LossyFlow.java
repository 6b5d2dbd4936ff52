package io.waveline.detector.sampling;

import com.dynatrace.hash4j.hashing.Hashing;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.detector.rounds.Codecs;
import io.waveline.fabric.forwarding.FlowKey;

/**
 * One direction of a connection that lost data in a window, as the sampled ACKs show.
 *
 * @param key of the data. The source port of a tunnelled flow is unknown, because each direction
 *     has its own
 * @param sackShare the share of the sampled ACKs with a SACK block, in units of 1 / {@link
 *     #FULL_SHARE}, summed over the switches up to that value
 * @param hasEcnEcho whether one of those ACKs also reports a congestion mark
 * @param reportedLinks the directed links on which switches sampled the data, sorted
 */
record LossyFlow(
    FlowKey key, boolean isTunnelled, int sackShare, boolean hasEcnEcho, int[] reportedLinks) {
  static final int FULL_SHARE = 1024;

  /** Returns a non-negative hash that is independent of the same key's in other windows. */
  static long hashKey(
      long sourceBits,
      long destinationBits,
      int sourcePort,
      int destinationPort,
      long windowStartMs) {
    long ports = (long) sourcePort << Short.SIZE | destinationPort;
    return Hashing.komihash5_0()
            .hashLongLongLongToLong(
                sourceBits, destinationBits, windowStartMs << Integer.SIZE | ports)
        >>> 1;
  }

  static long foldAddress(long high, long low) {
    return 0x9e3779b97f4a7c15L * high + low;
  }

  long computeHash(long windowStartMs) {
    return hashKey(
        foldAddress(key.source().high(), key.source().low()),
        foldAddress(key.destination().high(), key.destination().low()),
        key.sourcePort(),
        key.destinationPort(),
        windowStartMs);
  }

  /** Joins what two switches sampled of this flow. One loss shows at all, so it counts once. */
  LossyFlow merge(LossyFlow other) {
    return new LossyFlow(
        key,
        isTunnelled,
        Math.min(FULL_SHARE, sackShare + other.sackShare),
        hasEcnEcho || other.hasEcnEcho,
        reportedLinks);
  }

  LossyFlow withReportedLinks(int[] links) {
    return new LossyFlow(key, isTunnelled, sackShare, hasEcnEcho, links);
  }

  void writeTo(BinaryWriter writer) {
    writeAddress(writer, key.source());
    writeAddress(writer, key.destination());
    writer
        .writeVarLong(key.sourcePort())
        .writeVarLong(key.destinationPort())
        .writeByte(key.protocol());
    writer.writeBoolean(isTunnelled).writeVarLong(sackShare).writeBoolean(hasEcnEcho);
    Codecs.writeInts(writer, reportedLinks);
  }

  static LossyFlow readFrom(BinaryReader reader) {
    FlowKey key =
        new FlowKey(
            readAddress(reader),
            readAddress(reader),
            reader.readVarInt(),
            reader.readVarInt(),
            reader.readByte());
    return new LossyFlow(
        key,
        reader.readBoolean(),
        reader.readVarInt(),
        reader.readBoolean(),
        Codecs.readInts(reader));
  }

  private static void writeAddress(BinaryWriter writer, IpAddress address) {
    writer
        .writeSignedVarLong(address.high())
        .writeSignedVarLong(address.low() ^ IpAddress.IPV4_PREFIX);
  }

  private static IpAddress readAddress(BinaryReader reader) {
    return new IpAddress(
        reader.readSignedVarLong(), reader.readSignedVarLong() ^ IpAddress.IPV4_PREFIX);
  }
}
