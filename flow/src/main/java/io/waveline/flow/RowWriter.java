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
import static io.waveline.flow.MessageLayout.hasRareFields;

import java.util.Arrays;

/** Stages the records of one message, and packs them once the width of each field is known. */
final class RowWriter {
  // The staged words of a row. The narrow fields share a word, each at a multiple of 8 bits.
  // Until convertRows, the age, the mantissas and the exponents hold the end, the start and the
  // resolution, and the addresses are not relative to their base.
  private static final int SOURCE_WORD = 0;
  private static final int DESTINATION_WORD = 1;
  private static final int ATTRIBUTES_WORD = 2;
  private static final int AGE_WORD = 3;
  private static final int PORTS_AND_EXPONENTS_WORD = 4;
  private static final int INTERFACES_WORD = 5;

  /** All three mantissas above their width in one byte, if that is at most 56 bits. */
  private static final int MANTISSAS_WORD = 6;

  private static final int OCTETS_WORD = 7;
  private static final int PACKETS_WORD = 8;
  private static final int WORD_COUNT = 9;

  // The words that most rows lack, at the same offset of another array.
  private static final int SOURCE_HIGH_WORD = 0;
  private static final int DESTINATION_HIGH_WORD = 1;
  private static final int TCP_SEQUENCE_WORD = 2;
  private static final int FIRST_WIDE_MANTISSA_WORD = 3;

  // The bits that each of the rare fields uses in any row.
  private long sourceHighBits;
  private long destinationHighBits;
  private long tcpSequenceBits;

  private long[] words = new long[64 * WORD_COUNT];
  private long[] rareWords = new long[words.length];
  private boolean hasRareWords;
  private int rowCount;
  private int convertedRowCount;
  private int reverseRowCount;
  private int recordFlags;
  private long exportTimeMs;
  private long baseHigh;
  private long baseLow;
  private long attributeBase;

  void start(long exportTimeMs) {
    this.exportTimeMs = exportTimeMs;
    if (hasRareWords) {
      Arrays.fill(rareWords, 0, rowCount * WORD_COUNT, 0);
    }
    hasRareWords = false;
    rowCount = 0;
    reverseRowCount = 0;
    recordFlags = 0;
    convertedRowCount = 0;
    sourceHighBits = 0;
    destinationHighBits = 0;
    tcpSequenceBits = 0;
  }

  /** Only copies the fields, so that it stays below the JIT compiler's size limit for inlining. */
  void addRecord(FlowRecord record) {
    int row = rowCount++ * WORD_COUNT;
    if (row == words.length) {
      growArrays();
    }
    long[] words = this.words;
    words[row + PACKETS_WORD] = record.packets;
    words[row + SOURCE_WORD] = record.sourceLow;
    words[row + DESTINATION_WORD] = record.destinationLow;
    words[row + ATTRIBUTES_WORD] = packAttributes(record);
    words[row + AGE_WORD] = record.endUs;
    words[row + PORTS_AND_EXPONENTS_WORD] =
        (record.sourcePort & 0xffffL)
            | (record.destinationPort & 0xffffL) << 16
            | (long) record.timeResolutionUs << 32;
    words[row + INTERFACES_WORD] =
        Integer.toUnsignedLong(record.ingressIfindex) | (long) record.egressIfindex << 32;
    words[row + MANTISSAS_WORD] = record.startUs;
    words[row + OCTETS_WORD] = record.octets;
    if ((record.sourceHigh | record.destinationHigh | record.tcpSequence | record.sampleDetails)
        != 0) {
      stageRareWords(
          row,
          record.sourceHigh,
          record.destinationHigh,
          Integer.toUnsignedLong(record.tcpSequence) | (long) record.sampleDetails << Integer.SIZE);
    }
  }

  private void growArrays() {
    words = Arrays.copyOf(words, 2 * words.length);
    rareWords = Arrays.copyOf(rareWords, words.length);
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

  /** The bases are valid after {@link #writeTo}. */
  long getBaseHigh() {
    return baseHigh;
  }

  long getBaseLow() {
    return baseLow;
  }

  long getAttributeBase() {
    return attributeBase;
  }

  /** Returns an upper bound on the bytes that {@link #writeTo} overwrites. */
  int getMaxLength() {
    return FIELD_COUNT + (2 * rowCount * WORD_COUNT + 1) * Long.BYTES;
  }

  /** Writes the widths, the rows and the mantissas, and returns the offset after them. */
  int writeTo(byte[] buffer, int offset) {
    convertRows(convertedRowCount * WORD_COUNT, rowCount * WORD_COUNT);
    convertedRowCount = rowCount;
    writeWidths(buffer, offset);
    boolean isNarrow =
        !hasRareFields(buffer, offset)
            && sumWidths(buffer, offset + SOURCE_LOW) <= MAX_SINGLE_ACCESS_BITS
            && sumWidths(buffer, offset + AGE) <= MAX_SINGLE_ACCESS_BITS;
    return writeMantissas(
        buffer, isNarrow ? writeNarrowRows(buffer, offset) : writeWideRows(buffer, offset));
  }

  /** Returns the width of three consecutive fields. */
  private static int sumWidths(byte[] buffer, int offset) {
    return buffer[offset] + buffer[offset + 1] + buffer[offset + 2];
  }

  /** Writes each row with three stores, and returns the offset after the rows. */
  private int writeNarrowRows(byte[] buffer, int offset) {
    long[] words = this.words;
    int destinationShift = buffer[offset + SOURCE_LOW];
    int attributesShift = destinationShift + buffer[offset + DESTINATION_LOW];
    int keysWidth = sumWidths(buffer, offset + SOURCE_LOW);
    int interfacesShift = buffer[offset + AGE];
    int ageAndInterfacesWidth = sumWidths(buffer, offset + AGE);
    long interfacesMask =
        getMask(buffer, offset + INGRESS) | getMask(buffer, offset + EGRESS) << 32;
    long portsMask =
        getMask(buffer, offset + PORTS)
            | getMask(buffer, offset + OCTETS_EXPONENT) << 32
            | getMask(buffer, offset + PACKETS_EXPONENT) << 40
            | getMask(buffer, offset + DURATION_EXPONENT) << 48;
    int portsWidth = Long.bitCount(portsMask);

    int position = Byte.SIZE * (offset + FIELD_COUNT);
    long pending = 0;
    for (int row = 0, end = rowCount * WORD_COUNT; row < end; row += WORD_COUNT) {
      long run =
          words[row + SOURCE_WORD]
              | words[row + DESTINATION_WORD] << destinationShift
              | (words[row + ATTRIBUTES_WORD] ^ attributeBase) << attributesShift;
      pending = BitWriter.storeRun(buffer, position, pending, run, keysWidth);
      position += keysWidth;
      run =
          words[row + AGE_WORD]
              | Long.compress(words[row + INTERFACES_WORD], interfacesMask) << interfacesShift;
      pending = BitWriter.storeRun(buffer, position, pending, run, ageAndInterfacesWidth);
      position += ageAndInterfacesWidth;
      run = Long.compress(words[row + PORTS_AND_EXPONENTS_WORD], portsMask);
      pending = BitWriter.storeRun(buffer, position, pending, run, portsWidth);
      position += portsWidth;
    }
    return (position + 7) >>> 3;
  }

  private static long getMask(byte[] buffer, int widthOffset) {
    return (1L << buffer[widthOffset]) - 1;
  }

  private int writeWideRows(byte[] buffer, int offset) {
    BitWriter output = new BitWriter(buffer, offset + FIELD_COUNT);
    long[] words = this.words;
    int end = rowCount * WORD_COUNT;
    int sourceWidth = buffer[offset + SOURCE_LOW];
    int destinationWidth = buffer[offset + DESTINATION_LOW];
    int attributesWidth = buffer[offset + ATTRIBUTES];
    int ageWidth = buffer[offset + AGE];
    int octetsShift = buffer[offset + PORTS];
    int packetsShift = octetsShift + buffer[offset + OCTETS_EXPONENT];
    int durationShift = packetsShift + buffer[offset + PACKETS_EXPONENT];
    int portsAndExponentsWidth = durationShift + buffer[offset + DURATION_EXPONENT];
    int ingressWidth = buffer[offset + INGRESS];
    int egressWidth = buffer[offset + EGRESS];
    boolean hasRareFields = hasRareFields(buffer, offset);
    for (int row = 0; row < end; row += WORD_COUNT) {
      output.writeBits(
          words[row + SOURCE_WORD],
          sourceWidth,
          words[row + DESTINATION_WORD],
          destinationWidth,
          words[row + ATTRIBUTES_WORD] ^ attributeBase,
          attributesWidth);
      long interfaces = words[row + INTERFACES_WORD];
      output.writeBits(
          words[row + AGE_WORD],
          ageWidth,
          interfaces & 0xffffffffL,
          ingressWidth,
          interfaces >>> 32,
          egressWidth);
      long word = words[row + PORTS_AND_EXPONENTS_WORD];
      output.writeShortRun(
          (word & 0xffffffffL)
              | (word >>> 32 & 0xff) << octetsShift
              | (word >>> 40 & 0xff) << packetsShift
              | word >>> 48 << durationShift,
          portsAndExponentsWidth);
      if (hasRareFields) {
        output.writeBits(
            rareWords[row + SOURCE_HIGH_WORD],
            buffer[offset + SOURCE_HIGH],
            rareWords[row + DESTINATION_HIGH_WORD],
            buffer[offset + DESTINATION_HIGH],
            rareWords[row + TCP_SEQUENCE_WORD],
            buffer[offset + TCP_SEQUENCE]);
      }
    }
    return output.getEndOffset();
  }

  private int writeMantissas(byte[] buffer, int offset) {
    long[] words = this.words;
    int position = Byte.SIZE * offset;
    long pending = 0;
    for (int row = 0, end = rowCount * WORD_COUNT; row < end; row += WORD_COUNT) {
      long mantissas = words[row + MANTISSAS_WORD];
      int width = (int) mantissas & 0xff;
      if (width <= MAX_SINGLE_ACCESS_BITS) {
        pending = BitWriter.storeRun(buffer, position, pending, mantissas >>> Byte.SIZE, width);
        position += width;
        continue;
      }
      for (int number = 0; number < 3; number++) {
        long mantissa = rareWords[row + FIRST_WIDE_MANTISSA_WORD + number];
        int exponent = (int) (words[row + PORTS_AND_EXPONENTS_WORD] >>> (32 + 8 * number)) & 0xff;
        int lowWidth = Math.min(exponent, Integer.SIZE);
        pending = BitWriter.storeRun(buffer, position, pending, mantissa & 0xffffffffL, lowWidth);
        pending =
            BitWriter.storeRun(
                buffer,
                position + lowWidth,
                pending,
                mantissa >>> Integer.SIZE,
                exponent - lowWidth);
        position += exponent;
      }
    }
    return (position + 7) >>> 3;
  }

  private void writeWidths(byte[] buffer, int offset) {
    long[] words = this.words;
    attributeBase = words[ATTRIBUTES_WORD];
    long sourceBits = 0;
    long destinationBits = 0;
    long attributesBits = 0;
    long ageBits = 0;
    long portsAndExponents = 0;
    long interfacesBits = 0;
    for (int row = 0, end = rowCount * WORD_COUNT; row < end; row += WORD_COUNT) {
      sourceBits |= words[row + SOURCE_WORD];
      destinationBits |= words[row + DESTINATION_WORD];
      attributesBits |= words[row + ATTRIBUTES_WORD] ^ attributeBase;
      ageBits |= words[row + AGE_WORD];
      portsAndExponents |= words[row + PORTS_AND_EXPONENTS_WORD];
      interfacesBits |= words[row + INTERFACES_WORD];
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

  /** Each loop is short enough to keep its values in registers. */
  private void convertRows(int start, int end) {
    long[] words = this.words;
    if (start == 0) {
      baseHigh = rareWords[SOURCE_HIGH_WORD];
      baseLow = words[SOURCE_WORD];
    }
    for (int row = start; row < end; row += WORD_COUNT) {
      words[row + SOURCE_WORD] ^= baseLow;
      words[row + DESTINATION_WORD] ^= baseLow;
      convertTimes(words, row);
    }
    for (int row = start; row < end; row += WORD_COUNT) {
      convertNumbers(words, row);
    }
    for (int row = start; hasRareWords && row < end; row += WORD_COUNT) {
      rareWords[row + SOURCE_HIGH_WORD] ^= baseHigh;
      rareWords[row + DESTINATION_HIGH_WORD] ^= baseHigh;
      sourceHighBits |= rareWords[row + SOURCE_HIGH_WORD];
      destinationHighBits |= rareWords[row + DESTINATION_HIGH_WORD];
    }
  }

  /** Replaces the times of a row with its age, its duration and its time unit. */
  private void convertTimes(long[] words, int row) {
    long endUs = words[row + AGE_WORD];
    long startUs = words[row + MANTISSAS_WORD];
    long unitCode = 0;
    long age = 0;
    long duration = 0;
    // A start after the end, beyond rounding, means that the times are exchanged or invalid.
    int resolutionUs =
        startUs - endUs > FlowRecord.MILLISECONDS
            ? 0
            : (int) (words[row + PORTS_AND_EXPONENTS_WORD] >>> 32);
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
    words[row + ATTRIBUTES_WORD] |= unitCode << RESOLUTION_SHIFT;
    words[row + AGE_WORD] = (age << 1) ^ (age >> 63);
    words[row + MANTISSAS_WORD] = duration & ~(duration >> 63);
  }

  /** Numbers are stored plus one, so that each has a highest set bit, which is its exponent. */
  private void convertNumbers(long[] words, int row) {
    long octets = words[row + OCTETS_WORD];
    long packets = words[row + PACKETS_WORD];
    long duration = words[row + MANTISSAS_WORD];
    if ((octets | packets) < 0) {
      octets = octets < 0 ? Long.MAX_VALUE : octets;
      packets = packets < 0 ? Long.MAX_VALUE : packets;
    }
    int octetsExponent = getExponent(octets + 1);
    int packetsExponent = getExponent(packets + 1);
    int durationExponent = getExponent(duration + 1);
    int width = octetsExponent + packetsExponent + durationExponent;
    if (width > MAX_SINGLE_ACCESS_BITS) {
      stageWideMantissas(row, octets + 1, packets + 1, duration + 1);
    }
    // The highest bit of each number adds the one to the number above it.
    long mantissas =
        octets + 1 + ((packets + (duration << packetsExponent)) << octetsExponent) - (1L << width);
    words[row + MANTISSAS_WORD] = mantissas << Byte.SIZE | width;
    words[row + PORTS_AND_EXPONENTS_WORD] =
        (words[row + PORTS_AND_EXPONENTS_WORD] & 0xffffffffL)
            | (long) (octetsExponent | packetsExponent << 8 | durationExponent << 16) << 32;
  }

  private void stageWideMantissas(int row, long octets, long packets, long duration) {
    rareWords[row + FIRST_WIDE_MANTISSA_WORD] = octets ^ Long.highestOneBit(octets);
    rareWords[row + FIRST_WIDE_MANTISSA_WORD + 1] = packets ^ Long.highestOneBit(packets);
    rareWords[row + FIRST_WIDE_MANTISSA_WORD + 2] = duration ^ Long.highestOneBit(duration);
  }

  private void stageRareWords(int row, long sourceHigh, long destinationHigh, long sampleFields) {
    rareWords[row + SOURCE_HIGH_WORD] = sourceHigh;
    rareWords[row + DESTINATION_HIGH_WORD] = destinationHigh;
    rareWords[row + TCP_SEQUENCE_WORD] = sampleFields;
    hasRareWords = true;
    tcpSequenceBits |= sampleFields;
  }

  private static int getExponent(long successor) {
    return 63 ^ Long.numberOfLeadingZeros(successor);
  }

  private static byte getWidth(long bits) {
    return (byte) (Long.SIZE - Long.numberOfLeadingZeros(bits));
  }
}
