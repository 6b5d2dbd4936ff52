package io.waveline.flow;

import io.waveline.common.LittleEndian;

/**
 * Offsets and codes of the normalized message. All integers are little-endian.
 *
 * <pre>
 *  0 version u8 | length u24 | protocol u8 | flags u8 | source port u16
 *  8 domain u32 | sequence u32
 * 16 payload hash u64
 * 24 export time in ms u48 | record count u16
 * 32 sequence increment u16 | undecoded bytes u16
 * 36 exporter address (4 or 16)
 *    if flagged: sFlow uptime in ms, or template id, u32
 *    if flagged: sFlow lease token u64
 *    if flagged: reverse row count u16
 *    if flagged: counter sample count u16 | counter samples
 *    with that flag, from version 6: drop notification count u16 | drop notifications
 *    with that flag, from version 6: interface name count u16 | interface names
 *    if there are records: widths u8 x 13 | rows | mantissas
 *      in version 7: a bit for each row that has the second address base | second address base
 *      attribute base u64 | address base
 * </pre>
 */
final class MessageLayout {
  /**
   * Has a second address base, of the other family. Only messages that use it have this version.
   */
  static final int SECOND_BASE_VERSION = 7;

  /** Of one IPv4 and one IPv6 address. */
  static final int BOTH_BASES_LENGTH = 20;

  /**
   * Adds drop notifications, interface names, and {@link SampleDetails} in the high half of {@link
   * #TCP_SEQUENCE}.
   */
  static final int DETAILS_VERSION = 6;

  /** Adds {@link #EXTENDED_ATTRIBUTES} and {@link #HAS_REVERSE_ROWS}. */
  static final int EXTENDED_VERSION = 5;

  /** Adds the flags from {@link #UNCONFIRMED_TEMPLATE} to {@link #RECENT_REDEFINITION}. */
  static final int SENDER_STATE_VERSION = 4;

  /** A message has the lowest version that holds it, from this one on. */
  static final int DEFAULT_VERSION = 3;

  /** Every message of this version or a later one is also valid in the present version. */
  static final int OLDEST_VERSION = 2;

  static final int PROTOCOL_OFFSET = 4;
  static final int FLAGS_OFFSET = 5;
  static final int SOURCE_PORT_OFFSET = 6;
  static final int DOMAIN_OFFSET = 8;
  static final int SEQUENCE_OFFSET = 12;
  static final int PAYLOAD_HASH_OFFSET = 16;
  static final int EXPORT_TIME_OFFSET = 24;
  static final int RECORD_COUNT_OFFSET = 30;
  static final int SEQUENCE_INCREMENT_OFFSET = 32;
  static final int UNDECODED_BYTES_OFFSET = 34;
  static final int EXPORTER_OFFSET = 36;

  static final int IPV6_EXPORTER = 1;
  static final int IPV6_ADDRESS_BASE = 2;
  static final int HAS_COUNTERS = 4;
  static final int UNCONFIRMED_TEMPLATE = 8;
  static final int HAS_UPTIME = 16;
  static final int PARTIAL_DROP_COUNT = 32;

  /** Only in messages of earlier releases, and ignored. */
  static final int RECENT_REDEFINITION = 64;

  /** The meaning of {@link #RECENT_REDEFINITION} in an sFlow message from version 5 on. */
  static final int HAS_LEASE_TOKEN = 64;

  static final int HAS_REVERSE_ROWS = 128;
  static final long EXPORT_TIME_MASK = (1L << 48) - 1;

  // The fields of a row, in order. Byte i of the widths holds the width of field i in bits.
  static final int SOURCE_LOW = 0;
  static final int DESTINATION_LOW = 1;
  static final int ATTRIBUTES = 2;
  static final int AGE = 3;
  static final int PORTS = 6;
  static final int OCTETS_EXPONENT = 7;
  static final int PACKETS_EXPONENT = 8;
  static final int DURATION_EXPONENT = 9;
  static final int INGRESS = 4;
  static final int EGRESS = 5;
  static final int SOURCE_HIGH = 10;
  static final int DESTINATION_HIGH = 11;
  static final int TCP_SEQUENCE = 12;
  static final int FIELD_COUNT = 13;

  // Bit positions in the attributes field; the TCP flags are its lowest byte.
  static final int CLASS_OF_SERVICE_SHIFT = 8;
  static final int PROTOCOL_SHIFT = 16;
  static final int RECORD_FLAGS_SHIFT = 24;
  static final int RECORD_FLAGS_MASK = 0x3f;
  static final int RESOLUTION_SHIFT = 30;
  static final int SAMPLING_SHIFT = 32;

  /** With this attribute bit, the six bits below it are record flags instead of interval bits. */
  static final long EXTENDED_ATTRIBUTES = Long.MIN_VALUE;

  static final int EXTENDED_FLAGS_MASK = 0xfc0;
  static final int EXTENDED_FLAGS_SHIFT = 51;
  static final int MAX_EXTENDED_INTERVAL = (1 << 25) - 1;

  /** The widest run of bits that one 8-byte access covers at any bit position. */
  static final int MAX_SINGLE_ACCESS_BITS = 56;

  private static final int[] MAX_WIDTHS = {64, 64, 64, 64, 32, 32, 32, 6, 6, 6, 64, 64, 64};

  private MessageLayout() {}

  /** Returns the first field whose width exceeds its maximum, or -1. */
  static int findInvalidWidth(byte[] data, int widthsOffset) {
    for (int field = 0; field < FIELD_COUNT; field++) {
      if ((data[widthsOffset + field] & 0xff) > MAX_WIDTHS[field]) {
        return field;
      }
    }
    return -1;
  }

  /** Returns the sum of the widths before {@code field}; for {@link #FIELD_COUNT}, of all. */
  static int getFieldPosition(byte[] data, int widthsOffset, int field) {
    int leadingCount = Math.min(field, Long.BYTES);
    return sumWidths(data, widthsOffset, leadingCount)
        + sumWidths(data, widthsOffset + Long.BYTES, field - leadingCount);
  }

  /** Adds up to 8 widths in one word. The bases after the rows keep the load inside a message. */
  private static int sumWidths(byte[] data, int offset, int count) {
    if (count == 0) {
      return 0;
    }
    long widths = LittleEndian.getLong(data, offset) << (Long.SIZE - Byte.SIZE * count);
    long pairSums = (widths & 0x00ff00ff00ff00ffL) + (widths >>> Byte.SIZE & 0x00ff00ff00ff00ffL);
    return (int) ((pairSums * 0x0001000100010001L) >>> 48);
  }

  static int getAddressLength(int flags, int ipv6Flag) {
    return (flags & ipv6Flag) == 0 ? 4 : 16;
  }
}
