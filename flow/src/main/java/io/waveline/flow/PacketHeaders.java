package io.waveline.flow;

import io.waveline.common.IpAddress;

/**
 * The link and IP headers of one possibly truncated packet, from a capture file or an sFlow sample.
 * Tunnels are not entered: the outer header is the one that switches hash. The fields are valid
 * after a parse method returns true.
 */
public final class PacketHeaders {
  public static final int TCP = 6;
  public static final int UDP = 17;

  private static final int IPV4 = 0x0800;
  private static final int IPV6 = 0x86dd;
  private static final int MPLS = 0x8847;
  private static final int HOP_BY_HOP_OPTIONS = 0;
  private static final int ROUTING = 43;
  private static final int FRAGMENT = 44;
  private static final int DESTINATION_OPTIONS = 60;

  public long sourceHigh;
  public long sourceLow;
  public long destinationHigh;
  public long destinationLow;
  public int protocol;
  public int classOfService;

  /** The array index after the IP headers; beyond the captured bytes if those end earlier. */
  public int payloadOffset;

  /** The payload length that the IP header states. */
  public int payloadLength;

  public int fragmentId;
  public int fragmentOffset;
  public boolean hasMoreFragments;

  public boolean isFragment() {
    return hasMoreFragments || fragmentOffset != 0;
  }

  public boolean parseEthernet(byte[] data, int offset, int limit) {
    return parseEtherType(data, offset + 12, offset + 14, limit);
  }

  /** Parses the payload at {@code offset} of the EtherType at {@code typeOffset}. */
  public boolean parseEtherType(byte[] data, int typeOffset, int offset, int limit) {
    if (offset > limit) {
      return false;
    }
    int type = BigEndian.getUnsignedShort(data, typeOffset);
    int position = offset;
    while (isVlanTag(type) && position + 4 <= limit) {
      type = BigEndian.getUnsignedShort(data, position + 2);
      position += 4;
    }
    return type == MPLS
        ? parseMpls(data, position, limit)
        : (type == IPV4 || type == IPV6) && parseIp(data, position, limit);
  }

  public boolean parseMpls(byte[] data, int offset, int limit) {
    int position = offset;
    for (boolean isBottomLabel = false; !isBottomLabel && position + 4 <= limit; position += 4) {
      isBottomLabel = (data[position + 2] & 1) != 0;
    }
    return parseIp(data, position, limit);
  }

  public boolean parseIp(byte[] data, int offset, int limit) {
    if (limit - offset < 20) {
      return false;
    }
    int version = (data[offset] & 0xff) >>> 4;
    return version == 4 ? parseIpv4(data, offset) : version == 6 && parseIpv6(data, offset, limit);
  }

  private static boolean isVlanTag(int type) {
    return type == 0x8100 || type == 0x88a8 || type == 0x9100;
  }

  private boolean parseIpv4(byte[] data, int offset) {
    int headerLength = (data[offset] & 15) * 4;
    int fragmentField = BigEndian.getUnsignedShort(data, offset + 6);
    classOfService = data[offset + 1] & 0xff;
    payloadOffset = offset + headerLength;
    payloadLength = BigEndian.getUnsignedShort(data, offset + 2) - headerLength;
    fragmentId = BigEndian.getUnsignedShort(data, offset + 4);
    fragmentOffset = (fragmentField & 0x1fff) * 8;
    hasMoreFragments = (fragmentField & 0x2000) != 0;
    protocol = data[offset + 9] & 0xff;
    sourceHigh = 0;
    sourceLow = IpAddress.IPV4_PREFIX | BigEndian.getUnsignedInt(data, offset + 12);
    destinationHigh = 0;
    destinationLow = IpAddress.IPV4_PREFIX | BigEndian.getUnsignedInt(data, offset + 16);
    return headerLength >= 20;
  }

  private boolean parseIpv6(byte[] data, int offset, int limit) {
    if (limit - offset < 40) {
      return false;
    }
    classOfService = (BigEndian.getUnsignedShort(data, offset) >>> 4) & 0xff;
    protocol = data[offset + 6] & 0xff;
    sourceHigh = BigEndian.getLong(data, offset + 8);
    sourceLow = BigEndian.getLong(data, offset + 16);
    destinationHigh = BigEndian.getLong(data, offset + 24);
    destinationLow = BigEndian.getLong(data, offset + 32);
    fragmentOffset = 0;
    hasMoreFragments = false;
    int position = offset + 40;
    while (isExtensionHeader(protocol) && !isFragment() && position + 8 <= limit) {
      int length = 8;
      if (protocol == FRAGMENT) {
        fragmentOffset = BigEndian.getUnsignedShort(data, position + 2) & ~7;
        hasMoreFragments = (data[position + 3] & 1) != 0;
        fragmentId = BigEndian.getInt(data, position + 4);
      } else {
        length += 8 * (data[position + 1] & 0xff);
      }
      protocol = data[position] & 0xff;
      position += length;
    }
    payloadOffset = position;
    payloadLength = BigEndian.getUnsignedShort(data, offset + 4) - (position - offset - 40);
    return true;
  }

  private static boolean isExtensionHeader(int type) {
    return type == HOP_BY_HOP_OPTIONS
        || type == ROUTING
        || type == FRAGMENT
        || type == DESTINATION_OPTIONS;
  }
}
