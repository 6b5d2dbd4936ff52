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

import io.waveline.common.IpAddress;
import io.waveline.common.LittleEndian;
import java.util.Arrays;

/** Stages the records of one message, and packs them once the width of each field is known. */
final class RowWriter {
  // The staged words of a row. The narrow fields share a word, each at a multiple of 8 bits. The
  // addresses and the attributes are not yet relative to their bases.
  private static final int SOURCE_WORD = 0;
  private static final int DESTINATION_WORD = 1;
  private static final int ATTRIBUTES_WORD = 2;
  private static final int AGE_WORD = 3;
  private static final int PORTS_AND_EXPONENTS_WORD = 4;
  private static final int INTERFACES_WORD = 5;

  /** All three mantissas above their width in one byte, if that is at most 56 bits. */
  private static final int MANTISSAS_WORD = 6;

  private static final int SOURCE_HIGH_WORD = 7;
  private static final int DESTINATION_HIGH_WORD = 8;
  private static final int TCP_SEQUENCE_WORD = 9;

  /** Set only if the mantissas exceed 56 bits together. */
  private static final int FIRST_WIDE_MANTISSA_WORD = 10;

  private static final int WORD_COUNT = 13;

  private long[] words = new long[64 * WORD_COUNT];
  private int rowCount;
  private int reverseRowCount;
  private int recordFlags;
  private long tcpSequenceBits;
  private long exportTimeMs;

  /** Not 0 if any row is IPv6. */
  private long ipv6Bits;

  /** A bit for each row whose source is of another family than that of the first row. */
  private long[] selectors = {};

  /** The addresses in the selected ones of these rows are shifted to the first base. */
  private int selectedRowLimit;

  private long secondBaseHigh;
  private long secondBaseLow;

  void start(long exportTimeMs) {
    this.exportTimeMs = exportTimeMs;
    rowCount = 0;
    reverseRowCount = 0;
    recordFlags = 0;
    tcpSequenceBits = 0;
    ipv6Bits = 0;
    selectedRowLimit = 0;
  }

  /**
   * The launcher has the JIT compiler inline this into each decoder's loop, which then keeps {@code
   * record} in registers and drops the code for what its template lacks.
   */
  void addRecord(FlowRecord record) {
    int row = rowCount++ * WORD_COUNT;
    if (row == words.length) {
      words = Arrays.copyOf(words, 2 * row);
    }
    long[] words = this.words;
    long sampleFields =
        Integer.toUnsignedLong(record.tcpSequence) | (long) record.sampleDetails << Integer.SIZE;
    tcpSequenceBits |= sampleFields;
    ipv6Bits |= record.sourceHigh;
    words[row + TCP_SEQUENCE_WORD] = sampleFields;
    words[row + SOURCE_WORD] = record.sourceLow;
    words[row + DESTINATION_WORD] = record.destinationLow;
    words[row + SOURCE_HIGH_WORD] = record.sourceHigh;
    words[row + DESTINATION_HIGH_WORD] = record.destinationHigh;
    words[row + INTERFACES_WORD] =
        Integer.toUnsignedLong(record.ingressIfindex) | (long) record.egressIfindex << 32;
    stageNumbers(words, row, record, stageTimes(words, row, record));
  }

  /** Stages the age and the attributes, which include the time unit. Returns the duration. */
  private long stageTimes(long[] words, int row, FlowRecord record) {
    long endUs = record.endUs;
    long startUs = record.startUs;
    long unitCode = 0;
    long age = 0;
    long duration = 0;
    // A start after the end, beyond rounding, means that the times are exchanged or invalid.
    int resolutionUs = startUs - endUs > FlowRecord.MILLISECONDS ? 0 : record.timeResolutionUs;
    if (resolutionUs == FlowRecord.MILLISECONDS) {
      unitCode = 2;
      age = exportTimeMs - endUs / 1000;
      duration = endUs / 1000 - startUs / 1000;
    } else if (resolutionUs == FlowRecord.MICROSECONDS) {
      unitCode = 1;
      age = exportTimeMs * 1000 - endUs;
      duration = endUs - startUs;
    } else if (resolutionUs == FlowRecord.SECONDS) {
      unitCode = 3;
      age = exportTimeMs / 1000 - endUs / 1_000_000;
      duration = endUs / 1_000_000 - startUs / 1_000_000;
    }
    words[row + ATTRIBUTES_WORD] = packAttributes(record) | unitCode << RESOLUTION_SHIFT;
    words[row + AGE_WORD] = (age << 1) ^ (age >> 63);
    return duration & ~(duration >> 63);
  }

  /** Numbers are stored plus one, so that each has a highest set bit, which is its exponent. */
  private static void stageNumbers(long[] words, int row, FlowRecord record, long duration) {
    long octets = record.octets;
    long packets = record.packets;
    if ((octets | packets) < 0) {
      octets = octets < 0 ? Long.MAX_VALUE : octets;
      packets = packets < 0 ? Long.MAX_VALUE : packets;
    }
    int octetsExponent = getExponent(octets + 1);
    int packetsExponent = getExponent(packets + 1);
    int durationExponent = getExponent(duration + 1);
    int width = octetsExponent + packetsExponent + durationExponent;
    if (width > MAX_SINGLE_ACCESS_BITS) {
      words[row + FIRST_WIDE_MANTISSA_WORD] = (octets + 1) ^ 1L << octetsExponent;
      words[row + FIRST_WIDE_MANTISSA_WORD + 1] = (packets + 1) ^ 1L << packetsExponent;
      words[row + FIRST_WIDE_MANTISSA_WORD + 2] = (duration + 1) ^ 1L << durationExponent;
    }
    // The highest bit of each number adds the one to the number above it.
    long mantissas =
        octets + 1 + ((packets + (duration << packetsExponent)) << octetsExponent) - (1L << width);
    words[row + MANTISSAS_WORD] = mantissas << Byte.SIZE | width;
    words[row + PORTS_AND_EXPONENTS_WORD] =
        (record.sourcePort & 0xffffL)
            | (record.destinationPort & 0xffffL) << 16
            | (long) (octetsExponent | packetsExponent << 8 | durationExponent << 16) << 32;
  }

  private long packAttributes(FlowRecord record) {
    recordFlags |= record.flags;
    return (record.tcpFlags & 0xffL)
        | (record.classOfService & 0xffL) << CLASS_OF_SERVICE_SHIFT
        | (record.protocol & 0xffL) << PROTOCOL_SHIFT
        | (long) (record.flags & RECORD_FLAGS_MASK) << RECORD_FLAGS_SHIFT
        | ((record.flags & MessageLayout.EXTENDED_FLAGS_MASK) == 0
            ? (long) record.samplingInterval << SAMPLING_SHIFT
            : packExtendedAttributes(record));
  }

  private long packExtendedAttributes(FlowRecord record) {
    reverseRowCount += (record.flags & FlowRecord.REVERSE) == 0 ? 0 : 1;
    return MessageLayout.EXTENDED_ATTRIBUTES
        | (long) (record.flags & MessageLayout.EXTENDED_FLAGS_MASK)
            << MessageLayout.EXTENDED_FLAGS_SHIFT
        | (long) Math.min(record.samplingInterval, MessageLayout.MAX_EXTENDED_INTERVAL)
            << SAMPLING_SHIFT;
  }

  int getRowCount() {
    return rowCount;
  }

  int getReverseRowCount() {
    return reverseRowCount;
  }

  int getRecordFlags() {
    return recordFlags;
  }

  /** Widens the field of the sample details, even if they are 0 in all rows. */
  void markPacketReports() {
    tcpSequenceBits |= 1L << Integer.SIZE;
  }

  boolean hasSampleDetails() {
    return tcpSequenceBits >>> Integer.SIZE != 0;
  }

  /** The bases are those of the first row. */
  long getBaseHigh() {
    return words[SOURCE_HIGH_WORD];
  }

  long getBaseLow() {
    return words[SOURCE_WORD];
  }

  long getAttributeBase() {
    return words[ATTRIBUTES_WORD];
  }

  /** Returns whether the rows need a second base. It must precede {@link #writeTo}. */
  boolean selectSecondBase() {
    if (ipv6Bits == 0) {
      return false;
    }
    int firstIndex = selectedRowLimit;
    if (firstIndex == 0) {
      while (firstIndex < rowCount && isIpv4Row(firstIndex * WORD_COUNT) == isIpv4Row(0)) {
        firstIndex++;
      }
      if (firstIndex == rowCount) {
        return false;
      }
      secondBaseHigh = words[firstIndex * WORD_COUNT + SOURCE_HIGH_WORD];
      secondBaseLow = words[firstIndex * WORD_COUNT + SOURCE_WORD];
      Arrays.fill(selectors, 0);
    }
    shiftAddresses(firstIndex);
    selectedRowLimit = rowCount;
    return true;
  }

  private boolean isIpv4Row(int row) {
    return IpAddress.isIpv4(words[row + SOURCE_HIGH_WORD], words[row + SOURCE_WORD]);
  }

  /** Afterwards an exclusive or with the first base gives the value for a row's own base. */
  private void shiftAddresses(int firstIndex) {
    if (selectors.length * Long.SIZE < rowCount) {
      selectors = Arrays.copyOf(selectors, Math.ceilDiv(rowCount, Long.SIZE));
    }
    long[] words = this.words;
    long highDifference = getBaseHigh() ^ secondBaseHigh;
    long lowDifference = getBaseLow() ^ secondBaseLow;
    long firstMask = isIpv4Row(0) ? 0 : -1;
    for (int index = firstIndex; index < rowCount; index++) {
      int row = index * WORD_COUNT;
      // The families alternate at random, so a branch would be mispredicted.
      long foreignBits =
          words[row + SOURCE_HIGH_WORD] | (words[row + SOURCE_WORD] ^ IpAddress.IPV4_PREFIX) >>> 32;
      long mask = (foreignBits | -foreignBits) >> 63 ^ firstMask;
      words[row + SOURCE_WORD] ^= lowDifference & mask;
      words[row + DESTINATION_WORD] ^= lowDifference & mask;
      words[row + SOURCE_HIGH_WORD] ^= highDifference & mask;
      words[row + DESTINATION_HIGH_WORD] ^= highDifference & mask;
      selectors[index >>> 6] |= mask & 1L << index;
    }
  }

  long getSecondBaseHigh() {
    return secondBaseHigh;
  }

  long getSecondBaseLow() {
    return secondBaseLow;
  }

  /** Writes the bit of each row that selects its base, and returns the offset after them. */
  int writeSelectors(byte[] buffer, int offset) {
    for (int index = 0; index * Long.SIZE < rowCount; index++) {
      LittleEndian.putLong(buffer, offset + index * Long.BYTES, selectors[index]);
    }
    return offset + Math.ceilDiv(rowCount, Byte.SIZE);
  }

  /** Returns an upper bound on the bytes that {@link #writeTo} overwrites. */
  int getMaxLength() {
    return FIELD_COUNT + (rowCount * WORD_COUNT + 4) * Long.BYTES;
  }

  /** Writes the widths, the rows and the mantissas, and returns the offset after them. */
  int writeTo(byte[] buffer, int offset) {
    writeWidths(buffer, offset);
    boolean isNarrow =
        buffer[offset + SOURCE_HIGH] + buffer[offset + DESTINATION_HIGH] <= MAX_SINGLE_ACCESS_BITS
            && sumWidths(buffer, offset + SOURCE_LOW) <= MAX_SINGLE_ACCESS_BITS
            && sumWidths(buffer, offset + AGE) <= MAX_SINGLE_ACCESS_BITS;
    return writeMantissas(
        buffer, isNarrow ? writeNarrowRows(buffer, offset) : writeWideRows(buffer, offset));
  }

  private void writeWidths(byte[] buffer, int offset) {
    long[] words = this.words;
    long baseHigh = getBaseHigh();
    long baseLow = getBaseLow();
    long attributeBase = getAttributeBase();
    long sourceBits = 0;
    long destinationBits = 0;
    long attributesBits = 0;
    long ageBits = 0;
    long portsAndExponents = 0;
    long interfacesBits = 0;
    long sourceHighBits = 0;
    long destinationHighBits = 0;
    for (int row = 0, end = rowCount * WORD_COUNT; row < end; row += WORD_COUNT) {
      sourceBits |= words[row + SOURCE_WORD] ^ baseLow;
      destinationBits |= words[row + DESTINATION_WORD] ^ baseLow;
      attributesBits |= words[row + ATTRIBUTES_WORD] ^ attributeBase;
      ageBits |= words[row + AGE_WORD];
      portsAndExponents |= words[row + PORTS_AND_EXPONENTS_WORD];
      interfacesBits |= words[row + INTERFACES_WORD];
      sourceHighBits |= words[row + SOURCE_HIGH_WORD] ^ baseHigh;
      destinationHighBits |= words[row + DESTINATION_HIGH_WORD] ^ baseHigh;
    }

    buffer[offset + SOURCE_LOW] = getWidth(sourceBits);
    buffer[offset + DESTINATION_LOW] = getWidth(destinationBits);
    buffer[offset + ATTRIBUTES] = getWidth(attributesBits);
    buffer[offset + AGE] = getWidth(ageBits);
    buffer[offset + PORTS] = getWidth(portsAndExponents & 0xffffffffL);
    buffer[offset + OCTETS_EXPONENT] = getWidth(portsAndExponents >>> 32 & 0xff);
    buffer[offset + PACKETS_EXPONENT] = getWidth(portsAndExponents >>> 40 & 0xff);
    buffer[offset + DURATION_EXPONENT] = getWidth(portsAndExponents >>> 48);
    buffer[offset + INGRESS] = getWidth(interfacesBits & 0xffffffffL);
    buffer[offset + EGRESS] = getWidth(interfacesBits >>> 32);
    buffer[offset + SOURCE_HIGH] = getWidth(sourceHighBits);
    buffer[offset + DESTINATION_HIGH] = getWidth(destinationHighBits);
    buffer[offset + TCP_SEQUENCE] = getWidth(tcpSequenceBits);
  }

  /** Returns the width of three consecutive fields. */
  private static int sumWidths(byte[] buffer, int offset) {
    return buffer[offset] + buffer[offset + 1] + buffer[offset + 2];
  }

  /** Joins neighboring fields into runs of one store each. Returns the offset after the rows. */
  private int writeNarrowRows(byte[] buffer, int offset) {
    long[] words = this.words;
    long baseLow = getBaseLow();
    long attributeBase = getAttributeBase();
    int destinationShift = buffer[offset + SOURCE_LOW];
    int attributesShift = destinationShift + buffer[offset + DESTINATION_LOW];
    int keysWidth = sumWidths(buffer, offset + SOURCE_LOW);
    int interfacesShift = buffer[offset + AGE];
    int ageAndInterfacesWidth = sumWidths(buffer, offset + AGE);
    long interfacesMask = getInterfacesMask(buffer, offset);
    long portsMask = getPortsMask(buffer, offset);
    int portsWidth = Long.bitCount(portsMask);
    long baseHigh = getBaseHigh();
    int destinationHighShift = buffer[offset + SOURCE_HIGH];
    int highWidth = destinationHighShift + buffer[offset + DESTINATION_HIGH];
    int sequenceWidth = buffer[offset + TCP_SEQUENCE];
    BitWriter output = new BitWriter(buffer, offset + FIELD_COUNT);
    for (int row = 0, end = rowCount * WORD_COUNT; row < end; row += WORD_COUNT) {
      output.writeShortRun(
          (words[row + SOURCE_WORD] ^ baseLow)
              | (words[row + DESTINATION_WORD] ^ baseLow) << destinationShift
              | (words[row + ATTRIBUTES_WORD] ^ attributeBase) << attributesShift,
          keysWidth);
      output.writeShortRun(
          words[row + AGE_WORD]
              | Long.compress(words[row + INTERFACES_WORD], interfacesMask) << interfacesShift,
          ageAndInterfacesWidth);
      output.writeShortRun(
          Long.compress(words[row + PORTS_AND_EXPONENTS_WORD], portsMask), portsWidth);
      if (highWidth > 0) {
        output.writeShortRun(
            (words[row + SOURCE_HIGH_WORD] ^ baseHigh)
                | (words[row + DESTINATION_HIGH_WORD] ^ baseHigh) << destinationHighShift,
            highWidth);
      }
      if (sequenceWidth > 0) {
        output.writeBits(words[row + TCP_SEQUENCE_WORD], sequenceWidth);
      }
    }
    return output.getEndOffset();
  }

  private int writeWideRows(byte[] buffer, int offset) {
    long[] words = this.words;
    long baseHigh = getBaseHigh();
    long baseLow = getBaseLow();
    long attributeBase = getAttributeBase();
    long interfacesMask = getInterfacesMask(buffer, offset);
    long portsMask = getPortsMask(buffer, offset);
    int portsWidth = Long.bitCount(portsMask);
    BitWriter output = new BitWriter(buffer, offset + FIELD_COUNT);
    for (int row = 0, end = rowCount * WORD_COUNT; row < end; row += WORD_COUNT) {
      output.writeBits(words[row + SOURCE_WORD] ^ baseLow, buffer[offset + SOURCE_LOW]);
      output.writeBits(words[row + DESTINATION_WORD] ^ baseLow, buffer[offset + DESTINATION_LOW]);
      output.writeBits(words[row + ATTRIBUTES_WORD] ^ attributeBase, buffer[offset + ATTRIBUTES]);
      output.writeBits(words[row + AGE_WORD], buffer[offset + AGE]);
      output.writeBits(
          Long.compress(words[row + INTERFACES_WORD], interfacesMask),
          Long.bitCount(interfacesMask));
      output.writeShortRun(
          Long.compress(words[row + PORTS_AND_EXPONENTS_WORD], portsMask), portsWidth);
      output.writeBits(words[row + SOURCE_HIGH_WORD] ^ baseHigh, buffer[offset + SOURCE_HIGH]);
      output.writeBits(
          words[row + DESTINATION_HIGH_WORD] ^ baseHigh, buffer[offset + DESTINATION_HIGH]);
      if (tcpSequenceBits != 0) {
        output.writeBits(words[row + TCP_SEQUENCE_WORD], buffer[offset + TCP_SEQUENCE]);
      }
    }
    return output.getEndOffset();
  }

  private int writeMantissas(byte[] buffer, int offset) {
    long[] words = this.words;
    BitWriter output = new BitWriter(buffer, offset);
    for (int row = 0, end = rowCount * WORD_COUNT; row < end; row += WORD_COUNT) {
      long mantissas = words[row + MANTISSAS_WORD];
      int width = (int) mantissas & 0xff;
      if (width <= MAX_SINGLE_ACCESS_BITS) {
        output.writeShortRun(mantissas >>> Byte.SIZE, width);
        continue;
      }
      for (int number = 0; number < 3; number++) {
        output.writeBits(
            words[row + FIRST_WIDE_MANTISSA_WORD + number],
            (int) (words[row + PORTS_AND_EXPONENTS_WORD] >>> (32 + 8 * number)) & 0xff);
      }
    }
    return output.getEndOffset();
  }

  private static long getInterfacesMask(byte[] buffer, int offset) {
    return getMask(buffer, offset + INGRESS) | getMask(buffer, offset + EGRESS) << 32;
  }

  private static long getPortsMask(byte[] buffer, int offset) {
    return getMask(buffer, offset + PORTS)
        | getMask(buffer, offset + OCTETS_EXPONENT) << 32
        | getMask(buffer, offset + PACKETS_EXPONENT) << 40
        | getMask(buffer, offset + DURATION_EXPONENT) << 48;
  }

  private static long getMask(byte[] buffer, int widthOffset) {
    return (1L << buffer[widthOffset]) - 1;
  }

  private static int getExponent(long successor) {
    return 63 ^ Long.numberOfLeadingZeros(successor);
  }

  static byte getWidth(long bits) {
    return (byte) (Long.SIZE - Long.numberOfLeadingZeros(bits));
  }
}
