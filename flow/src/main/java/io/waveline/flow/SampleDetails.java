package io.waveline.flow;

/**
 * The bits of {@link FlowRecord#sampleDetails}: what the TCP header of one sampled packet shows. In
 * a VXLAN or Geneve packet they describe the inner header, whereas the record's key is the outer
 * one. The value is 0 for a flow record.
 */
public final class SampleDetails {
  /** The sample has a TCP header, which the other bits describe. */
  public static final int TCP = 1;

  public static final int TUNNELLED = 1 << 1;

  /** The packet acknowledges data of an established connection: ACK without SYN and RST. */
  public static final int ESTABLISHED = 1 << 2;

  /** A SACK block lies above the cumulative ACK, so data of the opposite direction is missing. */
  public static final int SACK = 1 << 3;

  /** The first SACK block reports data that arrived twice (RFC 2883). */
  public static final int DUPLICATE_SACK = 1 << 4;

  public static final int HAS_PAYLOAD = 1 << 5;

  /** The sender's receive buffer is full. */
  public static final int ZERO_WINDOW = 1 << 6;

  /** An established connection echoes a congestion mark of the opposite direction. */
  public static final int ECN_ECHO = 1 << 7;

  public static final int SYN = 1 << 8;

  private static final int UNREPORTED_BYTES_SHIFT = 9;
  private static final int MAX_UNREPORTED_UNITS = 0x7f;
  private static final int UNREPORTED_UNIT_BYTES = 128;
  private static final int TIMESTAMP_SHIFT = 16;

  private SampleDetails() {}

  /**
   * Returns about how many bytes of the IP packet the frame length of an sFlow sample lacks. Some
   * agents state the length of the captured part.
   */
  public static int getUnreportedBytes(int details) {
    return UNREPORTED_UNIT_BYTES * (details >>> UNREPORTED_BYTES_SHIFT & MAX_UNREPORTED_UNITS);
  }

  public static int encodeUnreportedBytes(int byteCount) {
    return Math.min(MAX_UNREPORTED_UNITS, Math.round((float) byteCount / UNREPORTED_UNIT_BYTES))
        << UNREPORTED_BYTES_SHIFT;
  }

  /**
   * Returns the low 16 bits of the sender's clock in the timestamp option (RFC 7323); 0 if they are
   * unknown.
   */
  public static int getTimestamp(int details) {
    return details >>> TIMESTAMP_SHIFT;
  }

  public static int encodeTimestamp(int timestamp) {
    return timestamp << TIMESTAMP_SHIFT;
  }
}
