package io.waveline.flow.decoding;

import io.waveline.flow.BigEndian;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.SampleDetails;

/** Reads the {@link SampleDetails} of a possibly truncated TCP header. */
final class TcpHeaders {
  /** The bytes up to the end of the window field. */
  private static final int MIN_CAPTURED_LENGTH = 16;

  private static final int FIXED_LENGTH = 20;
  private static final int SYN_FLAG = 0x02;
  private static final int RESET_FLAG = 0x04;
  private static final int ECN_ECHO_FLAG = 0x40;
  private static final int END_OPTION = 0;
  private static final int PADDING_OPTION = 1;
  private static final int SACK_OPTION = 5;
  private static final int SACK_BLOCK_LENGTH = 8;
  private static final int TIMESTAMP_PREFIX = 0x0101080a;

  /** Timestamps and one SACK block, each with two bytes of padding. */
  private static final int MIN_OPTIONS_LENGTH_WITH_SACK = 24;

  private TcpHeaders() {}

  /**
   * Returns 0 if too little of the header lies before {@code limit}.
   *
   * @param segmentLength the length of the header and the payload, as the IP header states it
   */
  static int readDetails(byte[] data, int offset, int limit, int segmentLength) {
    if (limit - offset < MIN_CAPTURED_LENGTH) {
      return 0;
    }
    int headerLength = (data[offset + 12] & 0xf0) >>> 2;
    int flags = data[offset + 13];
    int details =
        SampleDetails.TCP
            | readTimestamp(data, offset + FIXED_LENGTH, Math.min(limit, offset + headerLength))
            | (segmentLength > headerLength ? SampleDetails.HAS_PAYLOAD : 0)
            | ((flags & SYN_FLAG) != 0 ? SampleDetails.SYN : 0);
    if ((flags & (FlowRecord.TCP_ACK | SYN_FLAG | RESET_FLAG)) != FlowRecord.TCP_ACK) {
      return details;
    }
    return details
        | SampleDetails.ESTABLISHED
        | ((flags & ECN_ECHO_FLAG) != 0 ? SampleDetails.ECN_ECHO : 0)
        | (BigEndian.getUnsignedShort(data, offset + 14) == 0 ? SampleDetails.ZERO_WINDOW : 0)
        | readOptions(data, offset, offset + headerLength, limit);
  }

  /**
   * Only the layout of RFC 7323, appendix A, is read, which all common stacks use after the
   * handshake.
   */
  private static int readTimestamp(byte[] data, int offset, int limit) {
    return offset + Long.BYTES <= limit && BigEndian.getInt(data, offset) == TIMESTAMP_PREFIX
        ? SampleDetails.encodeTimestamp(BigEndian.getInt(data, offset + Integer.BYTES))
        : 0;
  }

  private static int readOptions(byte[] data, int offset, int headerEnd, int limit) {
    int position = offset + FIXED_LENGTH;
    while (position + 2 + SACK_BLOCK_LENGTH <= headerEnd) {
      if (position + 2 > limit) {
        // The header's length still shows whether SACK blocks follow the timestamps.
        int optionsLength = headerEnd - offset - FIXED_LENGTH;
        return optionsLength >= MIN_OPTIONS_LENGTH_WITH_SACK
                && optionsLength % SACK_BLOCK_LENGTH == 0
            ? SampleDetails.SACK
            : 0;
      }
      int kind = data[position];
      int length = kind == PADDING_OPTION ? 1 : data[position + 1] & 0xff;
      if (kind == END_OPTION || length == 0) {
        return 0;
      }
      if (kind == SACK_OPTION && length > SACK_BLOCK_LENGTH && position + length <= headerEnd) {
        int acknowledged = BigEndian.getInt(data, offset + 8);
        return classifyBlocks(data, position + 2, length / SACK_BLOCK_LENGTH, limit, acknowledged);
      }
      position += length;
    }
    return 0;
  }

  /** A duplicate is the first block, below the cumulative ACK or inside the second (RFC 2883). */
  private static int classifyBlocks(
      byte[] data, int offset, int blockCount, int limit, int acknowledged) {
    if (offset + Integer.BYTES > limit) {
      return SampleDetails.SACK;
    }
    int leftEdge = BigEndian.getInt(data, offset);
    if (leftEdge - acknowledged < 0) {
      return SampleDetails.DUPLICATE_SACK | (blockCount > 1 ? SampleDetails.SACK : 0);
    }
    boolean isInsideSecondBlock =
        blockCount > 1
            && offset + 2 * SACK_BLOCK_LENGTH <= limit
            && leftEdge - BigEndian.getInt(data, offset + 8) >= 0
            && BigEndian.getInt(data, offset + 12) - BigEndian.getInt(data, offset + 4) >= 0;
    return SampleDetails.SACK | (isInsideSecondBlock ? SampleDetails.DUPLICATE_SACK : 0);
  }
}
