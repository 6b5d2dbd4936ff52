package io.waveline.flow;

import static io.waveline.flow.MessageLayout.AGE;
import static io.waveline.flow.MessageLayout.ATTRIBUTES;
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
import static io.waveline.flow.MessageLayout.SOURCE_HIGH;
import static io.waveline.flow.MessageLayout.SOURCE_LOW;
import static io.waveline.flow.MessageLayout.TCP_SEQUENCE;
import static io.waveline.flow.MessageLayout.getFieldPosition;

import io.waveline.common.LittleEndian;

/**
 * Separates the fields in the rows of one normalized message. The bases after the bits keep every
 * 8-byte load inside the message.
 */
final class RowReader {
  private byte[] data = {};
  private int widthsOffset;
  private int rowsOffset;
  private int rowBits;
  private int firstRow;
  private int endRow;

  /** The widths start at {@code widthsOffset}; rows are stored from {@code firstRow} on. */
  RowReader wrap(byte[] data, int widthsOffset, int firstRow, int rowCount) {
    this.data = data;
    this.widthsOffset = widthsOffset;
    this.firstRow = firstRow;
    rowsOffset = widthsOffset + FIELD_COUNT;
    rowBits = getFieldPosition(data, widthsOffset, FIELD_COUNT);
    endRow = firstRow + rowCount;
    return this;
  }

  /** Reads the low halves of the addresses, and the attributes. */
  void readKeys(long addressBase, long attributeBase, RecordColumns columns, long[] attributes) {
    long[] sources = columns.sourceLow;
    long[] destinations = columns.destinationLow;
    int sourceWidth = getWidth(SOURCE_LOW);
    int addressesWidth = sourceWidth + getWidth(DESTINATION_LOW);
    int width = addressesWidth + getWidth(ATTRIBUTES);
    if (addressesWidth > MAX_SINGLE_ACCESS_BITS) {
      readField(SOURCE_LOW, addressBase, sources);
      readField(DESTINATION_LOW, addressBase, destinations);
    } else {
      long sourceMask = keepLowBits(-1, sourceWidth);
      long addressesMask = keepLowBits(-1, addressesWidth);
      long mask = keepLowBits(-1, width);
      for (int row = firstRow, position = 0; row < endRow; row++, position += rowBits) {
        long word = readWord(position);
        sources[row] = addressBase ^ (word & sourceMask);
        destinations[row] = addressBase ^ (word & addressesMask) >>> sourceWidth;
        attributes[row] = attributeBase ^ (word & mask) >>> addressesWidth;
      }
    }
    if (width > MAX_SINGLE_ACCESS_BITS) {
      readField(ATTRIBUTES, attributeBase, attributes);
    }
  }

  /** Reads the ages as they are encoded, and the interfaces. */
  void readAgesAndInterfaces(RecordColumns columns, long[] ages) {
    int[] ingresses = columns.ingressIfindex;
    int[] egresses = columns.egressIfindex;
    int ageWidth = getWidth(AGE);
    int interfacesWidth = getWidth(INGRESS) + getWidth(EGRESS);
    long mask =
        keepLowBits(-1, getWidth(INGRESS)) | keepLowBits(-1, getWidth(EGRESS)) << Integer.SIZE;
    boolean isNarrow = ageWidth + interfacesWidth <= MAX_SINGLE_ACCESS_BITS;
    for (int row = firstRow, position = getPosition(AGE);
        row < endRow;
        row++, position += rowBits) {
      long word = readWord(position);
      ages[row] = isNarrow ? keepLowBits(word, ageWidth) : readBits(position, ageWidth);
      long interfaces =
          Long.expand(
              isNarrow ? word >>> ageWidth : readBits(position + ageWidth, interfacesWidth), mask);
      ingresses[row] = (int) interfaces;
      egresses[row] = (int) (interfaces >>> Integer.SIZE);
    }
  }

  /**
   * Reads the octets, the packets, the durations, and both ports as one value. Mantissas that a
   * wrong exponent puts beyond {@code mantissasEnd} are read from that offset.
   */
  void readNumbers(int mantissasEnd, RecordColumns columns, int[] ports, long[] durations) {
    long[] octets = columns.octets;
    long[] packets = columns.packets;
    // The column of durations first takes the exponents, one in each byte.
    long mask =
        keepLowBits(-1, getWidth(PORTS))
            | keepLowBits(-1, getWidth(OCTETS_EXPONENT)) << 32
            | keepLowBits(-1, getWidth(PACKETS_EXPONENT)) << 40
            | keepLowBits(-1, getWidth(DURATION_EXPONENT)) << 48;
    for (int row = firstRow, position = getPosition(PORTS);
        row < endRow;
        row++, position += rowBits) {
      long fields = Long.expand(readWord(position), mask);
      ports[row] = (int) fields;
      durations[row] = fields >>> Integer.SIZE;
    }

    int position = ((endRow - firstRow) * rowBits + 7) & ~7;
    int limit = (mantissasEnd - rowsOffset) * Byte.SIZE;
    for (int row = firstRow; row < endRow; row++) {
      int exponents = (int) durations[row];
      int width = (exponents * 0x010101) >>> 16 & 0xff;
      if (width > MAX_SINGLE_ACCESS_BITS || position + width > limit) {
        readWideNumbers(position, limit, exponents, row, octets, packets, durations);
      } else {
        // A shift uses only the low six bits of its distance.
        long mantissas = readWord(position);
        octets[row] = expandNumber(mantissas, exponents);
        mantissas >>>= exponents;
        packets[row] = expandNumber(mantissas, exponents >>> 8);
        durations[row] = expandNumber(mantissas >>> (exponents >>> 8), exponents >>> 16);
      }
      position += width;
    }
  }

  /** Reads the fields that most messages lack, into columns that are zero otherwise. */
  void readRareFields(long baseHigh, RecordColumns columns) {
    if ((baseHigh | getWidth(SOURCE_HIGH) | getWidth(DESTINATION_HIGH)) != 0) {
      readHighHalves(baseHigh, columns.sourceHigh, columns.destinationHigh);
    }
    int width = getWidth(TCP_SEQUENCE);
    if (width > 0) {
      for (int row = firstRow, position = getPosition(TCP_SEQUENCE);
          row < endRow;
          row++, position += rowBits) {
        long sampleFields = readBits(position, width);
        columns.tcpSequence[row] = (int) sampleFields;
        columns.sampleDetails[row] = (int) (sampleFields >>> Integer.SIZE);
      }
    }
  }

  private void readHighHalves(long base, long[] sources, long[] destinations) {
    int sourceWidth = getWidth(SOURCE_HIGH);
    int destinationWidth = getWidth(DESTINATION_HIGH);
    if (sourceWidth + destinationWidth > MAX_SINGLE_ACCESS_BITS) {
      readField(SOURCE_HIGH, base, sources);
      readField(DESTINATION_HIGH, base, destinations);
      return;
    }
    for (int row = firstRow, position = getPosition(SOURCE_HIGH);
        row < endRow;
        row++, position += rowBits) {
      long word = readWord(position);
      sources[row] = base ^ keepLowBits(word, sourceWidth);
      destinations[row] = base ^ keepLowBits(word >>> sourceWidth, destinationWidth);
    }
  }

  /** Changes the addresses of the selected rows from the first base to the second. */
  void applySecondBase(
      int selectorsOffset, long highDifference, long lowDifference, RecordColumns columns) {
    for (int row = firstRow; row < endRow; row++) {
      long mask = readSelectorMask(selectorsOffset, row - firstRow);
      columns.sourceLow[row] ^= lowDifference & mask;
      columns.destinationLow[row] ^= lowDifference & mask;
      columns.sourceHigh[row] ^= highDifference & mask;
      columns.destinationHigh[row] ^= highDifference & mask;
    }
  }

  /** Returns -1 if the message's row {@code index} has the second base, otherwise 0. */
  long readSelectorMask(int selectorsOffset, int index) {
    return -(data[selectorsOffset + (index >>> 3)] >>> (index & 7) & 1);
  }

  /** Returns the fields as they are stored, row after row. */
  long[] readAllFields() {
    long[] values = new long[(endRow - firstRow) * FIELD_COUNT];
    for (int index = 0, position = 0; index < values.length; ) {
      for (int field = 0; field < FIELD_COUNT; position += getWidth(field++)) {
        values[index++] = readBits(position, getWidth(field));
      }
    }
    return values;
  }

  private void readField(int field, long base, long[] values) {
    int width = getWidth(field);
    for (int row = firstRow, position = getPosition(field);
        row < endRow;
        row++, position += rowBits) {
      values[row] = base ^ readBits(position, width);
    }
  }

  private void readWideNumbers(int position, int limit, int exponents, int row, long[]... targets) {
    for (int field = 0; field < targets.length; field++) {
      int exponent = exponents >>> (Byte.SIZE * field) & 0xff;
      targets[field][row] = readNumber(Math.min(position, limit), exponent);
      position += exponent;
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
