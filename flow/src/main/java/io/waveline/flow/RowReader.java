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
    Arrays.fill(columns.sampleDetails, first, end, 0);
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
      if ((attributes & MessageLayout.EXTENDED_ATTRIBUTES) != 0) {
        columns.flags[row] |=
            (int) (attributes >>> MessageLayout.EXTENDED_FLAGS_SHIFT)
                & MessageLayout.EXTENDED_FLAGS_MASK;
        columns.samplingInterval[row] &= MessageLayout.MAX_EXTENDED_INTERVAL;
      }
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
    readPortsAndExponents();
    int position = (rowCount * rowBits + 7) & ~7;
    int limit = (basesOffset - rowsOffset) * Byte.SIZE;
    if (!readNarrowMantissas(position, limit)) {
      readWideMantissas(position, limit);
    }
  }

  /** Leaves the three exponents in the column of end times, one in each byte. */
  private void readPortsAndExponents() {
    int[] sourcePorts = columns.sourcePort;
    int[] destinationPorts = columns.destinationPort;
    long[] exponents = columns.endUs;
    int portsWidth = getWidth(PORTS);
    long exponentsMask =
        keepLowBits(-1, getWidth(OCTETS_EXPONENT))
            | keepLowBits(-1, getWidth(PACKETS_EXPONENT)) << 8
            | keepLowBits(-1, getWidth(DURATION_EXPONENT)) << 16;
    long mask = keepLowBits(-1, portsWidth) | exponentsMask << Integer.SIZE;
    int position = getPosition(PORTS);
    for (int row = columns.size, end = row + rowCount; row < end; row++, position += rowBits) {
      long fields = Long.expand(readWord(position), mask);
      sourcePorts[row] = (int) fields & 0xffff;
      destinationPorts[row] = (int) fields >>> 16;
      exponents[row] = fields >>> Integer.SIZE;
    }
  }

  /** Takes each row's mantissas from one word, and returns false if that was not possible. */
  private boolean readNarrowMantissas(int position, int limit) {
    long[] octets = columns.octets;
    long[] packets = columns.packets;
    long[] durations = columns.startUs;
    long[] allExponents = columns.endUs;
    for (int row = columns.size, end = row + rowCount; row < end; row++) {
      int exponents = (int) allExponents[row];
      int width = (exponents * 0x010101) >>> 16 & 0xff;
      if (((MAX_SINGLE_ACCESS_BITS - width) | (limit - position - width)) < 0) {
        return false;
      }
      // A shift uses only the low six bits of its distance.
      long mantissas = readWord(position);
      octets[row] = expandNumber(mantissas, exponents);
      mantissas >>>= exponents;
      packets[row] = expandNumber(mantissas, exponents >>> 8);
      durations[row] = expandNumber(mantissas >>> (exponents >>> 8), exponents >>> 16);
      position += width;
    }
    return true;
  }

  private void readWideMantissas(int position, int limit) {
    long[][] targets = {columns.octets, columns.packets, columns.startUs};
    for (int row = columns.size, end = row + rowCount; row < end; row++) {
      for (int field = 0; field < targets.length; field++) {
        int exponent = (int) columns.endUs[row] >>> (Byte.SIZE * field) & 0xff;
        targets[field][row] = readNumber(Math.min(position, limit), exponent);
        position += exponent;
      }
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
      long sampleFields = readBits(position + sourceWidth + destinationWidth, sequenceWidth);
      columns.tcpSequence[row] = (int) sampleFields;
      columns.sampleDetails[row] = (int) (sampleFields >>> Integer.SIZE);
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
