package io.waveline.connectors.routes.fpm;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.connectors.routes.feed.Egress;
import io.waveline.connectors.routes.feed.ForwardingTable;
import io.waveline.connectors.routes.feed.ForwardingTable.Member;
import io.waveline.fabric.Prefix;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies rtnetlink messages of a little-endian switch to its table. The names of the constants are
 * those of Linux's rtnetlink.h and nexthop.h.
 *
 * <pre>
 * message     length:4 type:2 flags:2 sequence:4 port:4, then a route or a next hop
 * route       family dst_len src_len tos table protocol scope type flags:4, then attributes
 * next hop    family scope protocol reserved flags:4, then attributes
 * attribute   length:2 type:2 value, padded to 4 bytes
 * multipath   length:2 flags weight-1 ifindex:4, then attributes; repeated
 * group       id:4 weight-1:2 reserved:2; repeated
 * </pre>
 */
final class NetlinkDecoder {
  private static final int MESSAGE_HEADER_BYTES = 16;
  private static final int ROUTE_HEADER_BYTES = 12;
  private static final int NEXT_HOP_HEADER_BYTES = 8;
  private static final int ATTRIBUTE_HEADER_BYTES = 4;
  private static final int MULTIPATH_HEADER_BYTES = 8;

  private static final int RTM_NEWROUTE = 24;
  private static final int RTM_DELROUTE = 25;
  private static final int RTM_NEWNEXTHOP = 104;
  private static final int RTM_DELNEXTHOP = 105;
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int RTN_UNICAST = 1;
  private static final int RTPROT_KERNEL = 2;
  private static final int NLA_TYPE_MASK = 0x3fff;

  private static final int RTA_DST = 1;
  private static final int RTA_OIF = 4;
  private static final int RTA_GATEWAY = 5;
  private static final int RTA_MULTIPATH = 9;
  private static final int RTA_TABLE = 15;
  private static final int RTA_VIA = 18;
  private static final int RTA_ENCAP = 22;
  private static final int RTA_NH_ID = 30;

  private static final int NHA_ID = 1;
  private static final int NHA_GROUP = 2;
  private static final int NHA_OIF = 5;
  private static final int NHA_GATEWAY = 6;
  private static final int NHA_ENCAP = 8;

  /** Zebra's ids have 32 bits, so those from this value on are free for inline next hops. */
  private static final long FIRST_INLINE_ID = 1L << 32;

  private final ForwardingTable table;
  private final KernelNextHops kernelNextHops;
  private final long tableId;
  private final boolean trustsKernelRoutes;
  private boolean hasReadRoute;

  NetlinkDecoder(ForwardingTable table, long tableId, boolean trustsKernelRoutes) {
    this.trustsKernelRoutes = trustsKernelRoutes;
    this.table = table;
    this.tableId = tableId;
    kernelNextHops = new KernelNextHops(table);
  }

  void recordCompleteTable() {
    kernelNextHops.recordCompleteTable();
  }

  /** Returns whether there has been a message about a route of the selected table. */
  boolean hasReadRoute() {
    return hasReadRoute;
  }

  /** After an {@link InvalidInputException} the table is of no use. */
  void readMessages(ByteBuf messages, long nowMs) {
    try {
      while (messages.isReadable()) {
        ByteBuf message =
            readElement(messages, messages.getIntLE(messages.readerIndex()), MESSAGE_HEADER_BYTES);
        int type = message.getUnsignedShortLE(4);
        switch (type) {
          case RTM_NEWROUTE, RTM_DELROUTE -> readRoute(message.slice(), type == RTM_DELROUTE);
          case RTM_NEWNEXTHOP, RTM_DELNEXTHOP ->
              readNextHop(message.slice(), type == RTM_DELNEXTHOP, nowMs);
          default -> {}
        }
      }
    } catch (IndexOutOfBoundsException _) {
      throw new InvalidInputException("invalid netlink message: a field is truncated");
    } catch (IllegalArgumentException failure) {
      throw new InvalidInputException("invalid netlink message: " + failure.getMessage());
    }
  }

  private void readRoute(ByteBuf route, boolean isDeletion) {
    int family = route.getUnsignedByte(0);
    boolean hasSourcePrefix = route.getByte(2) != 0;
    if ((family != AF_INET && family != AF_INET6) || hasSourcePrefix) {
      return;
    }
    Map<Integer, ByteBuf> attributes = readAttributes(route.skipBytes(ROUTE_HEADER_BYTES));
    ByteBuf wideTableId = attributes.get(RTA_TABLE);
    IpAddress address = readAddress(family, attributes.get(RTA_DST));
    if ((wideTableId == null ? route.getUnsignedByte(4) : wideTableId.readUnsignedIntLE())
            != tableId
        || address.isIpv4() != (family == AF_INET)) {
      return;
    }
    hasReadRoute = true;
    Prefix prefix = Prefix.containing(address, route.getUnsignedByte(1));
    ByteBuf groupId = attributes.get(RTA_NH_ID);
    // Zebra sorts the next hops of a route that another program has installed.
    boolean isKernelRoute = route.getUnsignedByte(5) == RTPROT_KERNEL;
    if (isDeletion) {
      table.removeRoute(prefix);
    } else if (route.getUnsignedByte(7) != RTN_UNICAST
        || (isKernelRoute && !trustsKernelRoutes && !isInterfaceRoute(attributes))) {
      table.putRoute(prefix, List.of());
    } else if (groupId != null) {
      long id = groupId.readUnsignedIntLE();
      kernelNextHops.recordUse(id);
      table.putRoute(prefix, id, isKernelRoute);
    } else {
      table.putRoute(prefix, readInlineMembers(attributes), isKernelRoute);
    }
  }

  /** Returns whether the route has no gateway, and so carries no traffic to another switch. */
  private boolean isInterfaceRoute(Map<Integer, ByteBuf> attributes) {
    ByteBuf groupId = attributes.get(RTA_NH_ID);
    return groupId == null
        ? Stream.of(RTA_GATEWAY, RTA_VIA, RTA_MULTIPATH).noneMatch(attributes::containsKey)
        : kernelNextHops.isInterfaceNextHop(groupId.getUnsignedIntLE(groupId.readerIndex()));
  }

  private List<Member> readInlineMembers(Map<Integer, ByteBuf> attributes) {
    ByteBuf multipath = attributes.get(RTA_MULTIPATH);
    if (multipath == null) {
      ByteBuf ifindex = attributes.get(RTA_OIF);
      return ifindex == null
          ? List.of()
          : List.of(defineInlineMember(ifindex.readIntLE(), 1, attributes));
    }
    List<Member> members = new ArrayList<>();
    while (multipath.isReadable()) {
      ByteBuf member = readShortElement(multipath, MULTIPATH_HEADER_BYTES);
      members.add(
          defineInlineMember(
              member.getIntLE(4), member.getUnsignedByte(3) + 1, readAttributes(member)));
    }
    return members;
  }

  private Member defineInlineMember(int ifindex, int weight, Map<Integer, ByteBuf> attributes) {
    if (attributes.containsKey(RTA_ENCAP)) {
      return new Member(KernelNextHops.UNDEFINED_ID, weight);
    }
    long id = FIRST_INLINE_ID + Integer.toUnsignedLong(ifindex);
    table.putNextHop(id, new Egress("", ifindex));
    return new Member(id, weight);
  }

  /** Next hops and groups share their ids, and a route may name either. */
  private void readNextHop(ByteBuf nextHop, boolean isDeletion, long nowMs) {
    Map<Integer, ByteBuf> attributes = readAttributes(nextHop.skipBytes(NEXT_HOP_HEADER_BYTES));
    long id = attributes.getOrDefault(NHA_ID, Unpooled.EMPTY_BUFFER).readUnsignedIntLE();
    ByteBuf group = attributes.get(NHA_GROUP);
    ByteBuf ifindex = attributes.get(NHA_OIF);
    if (isDeletion || group != null) {
      table.removeNextHop(id);
      kernelNextHops.putGroup(id, isDeletion || group == null ? List.of() : readGroup(group));
    } else {
      int egressIfindex = ifindex == null ? 0 : ifindex.readIntLE();
      table.putNextHop(
          id,
          ifindex == null || attributes.containsKey(NHA_ENCAP)
              ? Egress.UNTRACEABLE
              : new Egress("", egressIfindex));
      kernelNextHops.putNextHop(
          id,
          new KernelNextHops.NextHop(
              egressIfindex,
              nextHop.getUnsignedByte(0),
              attributes.containsKey(NHA_GATEWAY),
              nowMs));
    }
  }

  private static List<Member> readGroup(ByteBuf group) {
    List<Member> members = new ArrayList<>();
    while (group.isReadable()) {
      members.add(new Member(group.readUnsignedIntLE(), group.readUnsignedShortLE() + 1L));
      group.skipBytes(2);
    }
    return members;
  }

  /** A default route may omit its destination. */
  private static IpAddress readAddress(int family, @Nullable ByteBuf value) {
    ByteBuf bytes = value == null ? Unpooled.wrappedBuffer(new byte[16]) : value;
    return family == AF_INET
        ? IpAddress.ofIpv4(bytes.readInt())
        : new IpAddress(bytes.readLong(), bytes.readLong());
  }

  private static Map<Integer, ByteBuf> readAttributes(ByteBuf input) {
    Map<Integer, ByteBuf> attributes = new HashMap<>();
    while (input.isReadable()) {
      ByteBuf attribute = readShortElement(input, ATTRIBUTE_HEADER_BYTES);
      attributes.put(attribute.getUnsignedShortLE(2) & NLA_TYPE_MASK, attribute);
    }
    return attributes;
  }

  private static ByteBuf readShortElement(ByteBuf input, int headerBytes) {
    return readElement(input, input.getUnsignedShortLE(input.readerIndex()), headerBytes);
  }

  /**
   * Returns the next {@code length} bytes, positioned after their header, and skips the padding.
   */
  private static ByteBuf readElement(ByteBuf input, int length, int headerBytes) {
    if (length < headerBytes || length > input.readableBytes()) {
      throw new IllegalArgumentException(
          "a length is %d; expected %d to %d"
              .formatted(length, headerBytes, input.readableBytes()));
    }
    ByteBuf element = input.readSlice(length).skipBytes(headerBytes);
    input.skipBytes(Math.min(-length & 3, input.readableBytes()));
    return element;
  }
}
