package io.waveline.flow;

import static io.waveline.flow.MessageLayout.AGE;
import static io.waveline.flow.MessageLayout.ATTRIBUTES;
import static io.waveline.flow.MessageLayout.CLASS_OF_SERVICE_SHIFT;
import static io.waveline.flow.MessageLayout.DESTINATION_HIGH;
import static io.waveline.flow.MessageLayout.DESTINATION_LOW;
import static io.waveline.flow.MessageLayout.DURATION_EXPONENT;
import static io.waveline.flow.MessageLayout.EGRESS;
import static io.waveline.flow.MessageLayout.FIELD_COUNT;
import static io.waveline.flow.MessageLayout.INGRESS;
import static io.waveline.flow.MessageLayout.MAX_SINGLE_ACCESS_BITS;
import static io.waveline.flow.MessageLayout.OCTETS_EXPONENT;
import static io.waveline.flow.MessageLayout.PACKETS_EXPONENT;
import static io.waveline.flow.MessageLayout.PORTS;
import static io.waveline.flow.MessageLayout.PROTOCOL_SHIFT;
import static io.waveline.flow.MessageLayout.RECORD_FLAGS_MASK;
import static io.waveline.flow.MessageLayout.RECORD_FLAGS_SHIFT;
import static io.waveline.flow.MessageLayout.RESOLUTION_SHIFT;
import static io.waveline.flow.MessageLayout.SAMPLING_SHIFT;
import static io.waveline.flow.MessageLayout.SOURCE_HIGH;
import static io.waveline.flow.MessageLayout.SOURCE_LOW;
import static io.waveline.flow.MessageLayout.TCP_SEQUENCE;
import static io.waveline.flow.MessageLayout.getFieldPosition;
import static io.waveline.flow.MessageLayout.hasRareFields;

import io.waveline.common.LittleEndian;
import java.util.Arrays;

/**
 * Expands the rows of a normalized message into columns. Each loop reads a few fields, so that
 * their positions and masks stay in registers. The bases after the bits keep every 8-byte load
 * inside the message.
 */
final class RowReader {
  private static final int[] RESOLUTIONS_US = {
    0, FlowRecord.MICROSECONDS, FlowRecord.MILLISECONDS, FlowRecord.SECONDS
  };

  /** Covers the year 3000, and keeps sums and differences of garbage times from overflowing. */
  private static final long TIME_MASK = (1L << 55) - 1;

  private final byte[] data;
  private final int widthsOffset;
  private final int rowsOffset;
  private final int rowBits;
  private final int rowCount;
  private final RecordColumns columns;

  /** The widths start at {@code widthsOffset}; rows are stored from {@code columns.size} on. */
  RowReader(byte[] data, int widthsOffset, int rowCount, RecordColumns columns) {
    this.data = data;
    this.widthsOffset = widthsOffset;
    this.rowsOffset = widthsOffset + FIELD_COUNT;
    this.rowBits = getFieldPosition(data, widthsOffset, FIELD_COUNT);
    this.rowCount = rowCount;
    this.columns = columns;
  }

  void readAddresses(long baseHigh, long baseLow) {
    long[] sources = columns.sourceLow;
    long[] destinations = columns.destinationLow;
    int sourceWidth = getWidth(SOURCE_LOW);
    int destinationWidth = getWidth(DESTINATION_LOW);
    int first = columns.size;
    int end = first + rowCount;
    for (int row = first, position = 0; row < end; row++, position += rowBits) {
      sources[row] = baseLow ^ readBits(position, sourceWidth);
      destinations[row] = baseLow ^ readBits(position + sourceWidth, destinationWidth);
    }
    Arrays.fill(columns.sourceHigh, first, end, baseHigh);
    Arrays.fill(columns.destinationHigh, first, end, baseHigh);
    Arrays.fill(columns.tcpSequence, first, end, 0);
    if (hasRareFields(data, widthsOffset)) {
      readRareFields();
    }
  }

  void readAttributes(long attributeBase) {
    int width = getWidth(ATTRIBUTES);
    int position = getPosition(ATTRIBUTES);
    for (int row = columns.size, end = row + rowCount; row < end; row++, position += rowBits) {
      long attributes = attributeBase ^ readBits(position, width);
      columns.tcpFlags[row] = (int) attributes & 0xff;
      columns.classOfService[row] = (int) attributes >>> CLASS_OF_SERVICE_SHIFT & 0xff;
      columns.protocol[row] = (int) attributes >>> PROTOCOL_SHIFT & 0xff;
      columns.flags[row] = (int) attributes >>> RECORD_FLAGS_SHIFT & RECORD_FLAGS_MASK;
      columns.samplingInterval[row] = (int) (attributes >>> SAMPLING_SHIFT) & Integer.MAX_VALUE;
      columns.timeResolutionUs[row] = RESOLUTIONS_US[(int) attributes >>> RESOLUTION_SHIFT];
    }
  }

  void readInterfaces() {
    int[] ingresses = columns.ingressIfindex;
    int[] egresses = columns.egressIfindex;
    int ingressWidth = getWidth(INGRESS);
    int width = ingressWidth + getWidth(EGRESS);
    int position = getPosition(INGRESS);
    for (int row = columns.size, end = row + rowCount; row < end; row++, position += rowBits) {
      long interfaces = readBits(position, width);
      ingresses[row] = (int) keepLowBits(interfaces, ingressWidth);
      egresses[row] = (int) (interfaces >>> ingressWidth);
    }
  }

  /**
   * Reads the ports, octets and packets, and leaves each duration in the column of start times.
   * Mantissas that a wrong exponent puts beyond {@code basesOffset} are read from that offset.
   */
  void readNumbers(int basesOffset) {
    int octetsShift = getWidth(PORTS);
    int octetsWidth = getWidth(OCTETS_EXPONENT);
    int packetsWidth = getWidth(PACKETS_EXPONENT);
    int width = octetsShift + octetsWidth + packetsWidth + getWidth(DURATION_EXPONENT);
    int position = getPosition(PORTS);
    int mantissaPosition = (rowCount * rowBits + 7) & ~7;
    int limit = (basesOffset - rowsOffset) * Byte.SIZE;
    for (int row = columns.size, end = row + rowCount; row < end; row++, position += rowBits) {
      long fields = readBits(position, width);
      int ports = (int) keepLowBits(fields, octetsShift);
      columns.sourcePort[row] = ports & 0xffff;
      columns.destinationPort[row] = ports >>> 16;
      fields >>>= octetsShift;
      int octetsExponent = (int) keepLowBits(fields, octetsWidth);
      fields >>>= octetsWidth;
      int packetsExponent = (int) keepLowBits(fields, packetsWidth);
      int durationExponent = (int) (fields >>> packetsWidth);
      int mantissaBits = octetsExponent + packetsExponent + durationExponent;
      if (mantissaBits <= MAX_SINGLE_ACCESS_BITS && mantissaPosition + mantissaBits <= limit) {
        long mantissas = readWord(mantissaPosition);
        columns.octets[row] = expandNumber(mantissas, octetsExponent);
        mantissas >>>= octetsExponent;
        columns.packets[row] = expandNumber(mantissas, packetsExponent);
        columns.startUs[row] = expandNumber(mantissas >>> packetsExponent, durationExponent);
      } else {
        int packetsPosition = mantissaPosition + octetsExponent;
        columns.octets[row] = readNumber(Math.min(mantissaPosition, limit), octetsExponent);
        columns.packets[row] = readNumber(Math.min(packetsPosition, limit), packetsExponent);
        columns.startUs[row] =
            readNumber(Math.min(packetsPosition + packetsExponent, limit), durationExponent);
      }
      mantissaPosition += mantissaBits;
    }
  }

  /** Follows {@link #readAttributes} and {@link #readNumbers}. */
  void readTimes(long exportTimeMs) {
    long[] starts = columns.startUs;
    long[] ends = columns.endUs;
    int[] resolutionsUs = columns.timeResolutionUs;
    long exportTimeUs = exportTimeMs * 1000;
    long exportSecondUs = exportTimeMs / 1000 * 1_000_000;
    int width = getWidth(AGE);
    int position = getPosition(AGE);
    for (int row = columns.size, end = row + rowCount; row < end; row++, position += rowBits) {
      long age = readBits(position, width);
      int resolutionUs = resolutionsUs[row];
      long originUs = resolutionUs == FlowRecord.SECONDS ? exportSecondUs : exportTimeUs;
      long endUs = TIME_MASK & (originUs - ((age >>> 1) ^ -(age & 1)) * resolutionUs);
      ends[row] = endUs;
      starts[row] = endUs - (TIME_MASK & (starts[row] * resolutionUs));
    }
  }

  private void readRareFields() {
    int sourceWidth = getWidth(SOURCE_HIGH);
    int destinationWidth = getWidth(DESTINATION_HIGH);
    int sequenceWidth = getWidth(TCP_SEQUENCE);
    int position = getPosition(SOURCE_HIGH);
    for (int row = columns.size, end = row + rowCount; row < end; row++, position += rowBits) {
      columns.sourceHigh[row] ^= readBits(position, sourceWidth);
      columns.destinationHigh[row] ^= readBits(position + sourceWidth, destinationWidth);
      columns.tcpSequence[row] =
          (int) readBits(position + sourceWidth + destinationWidth, sequenceWidth);
    }
  }

  private long readNumber(int position, int exponent) {
    return expandNumber(readBits(position, exponent), exponent) & Long.MAX_VALUE;
  }

  private static long expandNumber(long bits, int exponent) {
    long mask = (1L << exponent) - 1;
    return (bits & mask) + mask;
  }

  /**
   * Returns at least {@link MessageLayout#MAX_SINGLE_ACCESS_BITS} bits from {@code position} on.
   */
  private long readWord(int position) {
    return LittleEndian.getLong(data, rowsOffset + (position >>> 3)) >>> (position & 7);
  }

  /** Returns {@code width} bits, 0 to 64, from bit {@code position} of the rows on. */
  private long readBits(int position, int width) {
    int offset = rowsOffset + (position >>> 3);
    long bits = readWord(position);
    if (width > MAX_SINGLE_ACCESS_BITS) {
      bits |= (long) data[offset + Long.BYTES] << 1 << (63 - (position & 7));
      return bits & (-1L >>> -width);
    }
    return keepLowBits(bits, width);
  }

  private static long keepLowBits(long bits, int count) {
    return bits & ((1L << count) - 1);
  }

  private int getWidth(int field) {
    return data[widthsOffset + field];
  }

  private int getPosition(int field) {
    return getFieldPosition(data, widthsOffset, field);
  }
}
