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

  /** Lower values are the length of an LLC frame, such as one of the spanning tree protocol. */
  public static final int MIN_ETHER_TYPE = 0x600;

  /** The LLC and SNAP headers that precede an EtherType (RFC 1042). */
  private static final long SNAP_PREFIX = 0xaaaa_0300_0000L;

  private static final int IPV4 = 0x0800;
  private static final int IPV6 = 0x86dd;
  private static final int MPLS = 0x8847;
  private static final int MPLS_MULTICAST = 0x8848;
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

  /** The type behind all tags of the latest frame that had one, even if it is not IP. */
  public int etherType;

  /** The array index of the IP header. */
  public int ipOffset;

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
    for (int length = getTagLength(type);
        length > 0 && position + length <= limit;
        length = getTagLength(type)) {
      position += length;
      type = BigEndian.getUnsignedShort(data, position - 2);
    }
    if (type < MIN_ETHER_TYPE
        && position + Long.BYTES <= limit
        && BigEndian.getLong(data, position) >>> Short.SIZE == SNAP_PREFIX) {
      position += Long.BYTES;
      type = BigEndian.getUnsignedShort(data, position - 2);
    }
    etherType = type;
    return (type == MPLS || type == MPLS_MULTICAST)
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
    ipOffset = offset;
    int version = (data[offset] & 0xff) >>> 4;
    return version == 4 ? parseIpv4(data, offset) : version == 6 && parseIpv6(data, offset, limit);
  }

  /** Returns the bytes from a tag's EtherType to the end of the next one, or 0 for another type. */
  private static int getTagLength(int type) {
    return switch (type) {
      case 0x8100, 0x88a8, 0x9100, 0x9200, 0x9300 -> 4; // VLAN
      case 0x8926 -> 6; // VN-Tag
      case 0x893f, 0x8909 -> 8; // IEEE 802.1BR E-Tag, Cisco MetaData
      case 0x88e7 -> 18; // IEEE 802.1ah I-Tag, with the customer's addresses
      default -> 0;
    };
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
