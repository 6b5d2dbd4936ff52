package io.waveline.fabric;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The binary form of a topology: a version, the devices and the links, in canonical order. */
final class TopologyCodec {
  // The lowest version that holds a topology is written, so that it keeps its content hash.
  private static final int FIRST_VERSION = 1;
  private static final int INTERFACES_VERSION = 2;
  private static final int VERIFIED_VERSION = 3;
  private static final int BUNDLES_VERSION = 4;

  private static final List<EcmpHash> HASH_CODES =
      List.of(
          EcmpHash.MURMUR3,
          EcmpHash.CRC32,
          EcmpHash.OPAQUE,
          EcmpHash.LINUX_POLICY1,
          EcmpHash.LINUX_POLICY3);
  private static final List<SamplingMode> SAMPLING_CODES =
      List.of(SamplingMode.NONE, SamplingMode.FLOW, SamplingMode.PACKET);

  private TopologyCodec() {}

  static byte[] encodeTopology(Topology topology) {
    int version =
        topology.hasBundleIfindexes()
                || topology.hasMultihomedHosts()
                || topology.hasHostPrefixes()
                || topology.hasVteps()
                || topology.hasNamedRouteFeeds()
            ? BUNDLES_VERSION
            : topology.hasVerifiedValues()
                ? VERIFIED_VERSION
                : topology.hasInterfaceNames() ? INTERFACES_VERSION : FIRST_VERSION;
    BinaryWriter writer = new BinaryWriter().writeByte(version);
    writer.writeVarLong(topology.getDeviceCount());
    for (int index = 0; index < topology.getDeviceCount(); index++) {
      Device device = topology.getDevice(index);
      writer.writeString(device.name()).writeString(device.role()).writeString(device.region());
      IpAddress address = device.address();
      writer.writeBoolean(address != null);
      if (address != null) {
        writer.writeVarLong(address.high()).writeVarLong(address.low());
      }
      writer.writeByte(HASH_CODES.indexOf(device.ecmpHash())).writeSignedVarLong(device.ecmpSeed());
      writer.writeByte(SAMPLING_CODES.indexOf(device.samplingMode()));
      writer.writeVarLong(device.samplingInterval());
      if (version >= VERIFIED_VERSION) {
        writer.writeBoolean(device.isEcmpVerified()).writeBoolean(device.isSamplingVerified());
        writer.writeBoolean(device.isCountersVerified());
      }
      if (version >= BUNDLES_VERSION) {
        writer.writeVarLong(device.prefixes().size());
        for (Prefix prefix : device.prefixes()) {
          writer.writeVarLong(prefix.address().high()).writeVarLong(prefix.address().low());
          writer.writeVarLong(prefix.length());
        }
        writer.writeString(device.hasNamedRouteFeed() ? device.routeFeed() : "");
      }
    }
    writer.writeVarLong(topology.getLinkCount());
    for (int link = 0; link < topology.getLinkCount(); link++) {
      writer.writeString(topology.getLinkId(link));
      for (int directedLink = 2 * link; directedLink < 2 * link + 2; directedLink++) {
        writer.writeVarLong(topology.getSourceDevice(directedLink));
        writer.writeSignedVarLong(topology.getSourceIfindex(directedLink));
      }
      writer.writeDouble(topology.getSpeedGbps(link));
      if (version >= INTERFACES_VERSION) {
        writer.writeString(topology.getSourceInterface(2 * link));
        writer.writeString(topology.getSourceInterface(2 * link + 1));
      }
      if (version >= VERIFIED_VERSION) {
        writer.writeBoolean(topology.isSpeedVerified(link));
      }
      if (version >= BUNDLES_VERSION) {
        writer.writeSignedVarLong(topology.getSourceBundleIfindex(2 * link));
        writer.writeSignedVarLong(topology.getSourceBundleIfindex(2 * link + 1));
      }
    }
    return writer.toByteArray();
  }

  /**
   * Does not repeat the builder's checks and sorts: only {@link #encodeTopology} writes this form.
   */
  static Topology decodeTopology(byte[] encoded) {
    int version = Math.clamp(new BinaryReader(encoded).readByte(), FIRST_VERSION, BUNDLES_VERSION);
    BinaryReader reader = new BinaryReader(encoded).requireVersion("topology", version);
    Map<String, String> sharedWords = new HashMap<>();
    try {
      Device[] devices =
          reader.readList(_ -> readDevice(reader, sharedWords, version)).toArray(Device[]::new);
      IntArrayList linkEnds = new IntArrayList();
      Link[] links =
          reader.readList(_ -> readLink(reader, devices, linkEnds, version)).toArray(Link[]::new);
      return new Topology(new CanonicalOrder(devices, links, linkEnds.toIntArray()));
    } catch (IllegalArgumentException | IndexOutOfBoundsException failure) {
      throw new InvalidInputException("invalid encoded topology: " + failure.getMessage());
    }
  }

  private static Link readLink(
      BinaryReader reader, Device[] devices, IntArrayList linkEnds, int version) {
    boolean hasInterfaces = version >= INTERFACES_VERSION;
    String id = reader.readString();
    int aDevice = reader.readVarInt();
    int aIfindex = (int) reader.readSignedVarLong();
    int bDevice = reader.readVarInt();
    int bIfindex = (int) reader.readSignedVarLong();
    linkEnds.add(aDevice);
    linkEnds.add(bDevice);
    return new Link(
        id,
        devices[aDevice].name(),
        aIfindex,
        devices[bDevice].name(),
        bIfindex,
        reader.readDouble(),
        hasInterfaces ? reader.readString() : "",
        hasInterfaces ? reader.readString() : "",
        version >= VERIFIED_VERSION && reader.readBoolean(),
        version >= BUNDLES_VERSION ? (int) reader.readSignedVarLong() : Link.NO_BUNDLE,
        version >= BUNDLES_VERSION ? (int) reader.readSignedVarLong() : Link.NO_BUNDLE);
  }

  private static Device readDevice(
      BinaryReader reader, Map<String, String> sharedWords, int version) {
    Device device =
        new Device(
            reader.readString(),
            sharedWords.computeIfAbsent(reader.readString(), Function.identity()),
            sharedWords.computeIfAbsent(reader.readString(), Function.identity()),
            reader.readBoolean() ? new IpAddress(reader.readVarLong(), reader.readVarLong()) : null,
            HASH_CODES.get(reader.readByte()),
            (int) reader.readSignedVarLong(),
            SAMPLING_CODES.get(reader.readByte()),
            reader.readVarInt(),
            version >= VERIFIED_VERSION && reader.readBoolean(),
            version >= VERIFIED_VERSION && reader.readBoolean(),
            version >= VERIFIED_VERSION && reader.readBoolean());
    List<Prefix> prefixes =
        version >= BUNDLES_VERSION ? reader.readList(_ -> readPrefix(reader)) : List.of();
    String routeFeed = version >= BUNDLES_VERSION ? reader.readString() : "";
    if (prefixes.isEmpty()) {
      return device.withRouteFeed(routeFeed);
    }
    return device.isHost()
        ? Device.ofHost(device.name(), device.region(), prefixes)
        : device.withRouteFeed(routeFeed).withVtepAddress(prefixes.getFirst().address());
  }

  private static Prefix readPrefix(BinaryReader reader) {
    return new Prefix(
        new IpAddress(reader.readVarLong(), reader.readVarLong()), reader.readVarInt());
  }
}
