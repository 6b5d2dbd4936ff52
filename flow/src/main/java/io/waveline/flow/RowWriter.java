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
  private static final int SOURCE_WORD = 0;
  private static final int DESTINATION_WORD = 1;
  private static final int ATTRIBUTES_WORD = 2;
  private static final int AGE_WORD = 3;
  private static final int PORTS_AND_EXPONENTS_WORD = 4;
  private static final int INTERFACES_WORD = 5;
  private static final int SOURCE_HIGH_WORD = 6;
  private static final int DESTINATION_HIGH_WORD = 7;
  private static final int TCP_SEQUENCE_WORD = 8;
  private static final int FIRST_NUMBER_WORD = 9;
  private static final int WORD_COUNT = 12;

  // The bits that each word uses in any row. Unlike an array, fields cannot alias the words.
  private long portsAndExponentsBits;
  private long sourceBits;
  private long destinationBits;
  private long attributesBits;
  private long ageBits;
  private long interfacesBits;
  private long sourceHighBits;
  private long destinationHighBits;
  private long tcpSequenceBits;

  private long[] words = new long[64 * WORD_COUNT];
  private int rowCount;
  private int reverseRowCount;
  private int recordFlags;
  private long exportTimeMs;
  private long baseHigh;
  private long baseLow;
  private long attributeBase;

  void start(long exportTimeMs) {
    this.exportTimeMs = exportTimeMs;
    rowCount = 0;
    reverseRowCount = 0;
    recordFlags = 0;
    portsAndExponentsBits = 0;
    sourceBits = 0;
    destinationBits = 0;
    attributesBits = 0;
    ageBits = 0;
    interfacesBits = 0;
    sourceHighBits = 0;
    destinationHighBits = 0;
    tcpSequenceBits = 0;
  }

  void addRecord(FlowRecord record) {
    // The parts are separate methods to stay below the JIT compiler's size limit for inlining.
    int row = rowCount++ * WORD_COUNT;
    if (row == words.length) {
      words = Arrays.copyOf(words, 2 * row);
    }
    long attributes = packAttributes(record) | stageTimes(row, record) << RESOLUTION_SHIFT;
    if (row == 0) {
      baseHigh = record.sourceHigh;
      baseLow = record.sourceLow;
      attributeBase = attributes;
    }
    attributesBits |= stageWord(row, ATTRIBUTES_WORD, attributes ^ attributeBase);
    stageIntegers(row, record);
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

  boolean hasSampleDetails() {
    return tcpSequenceBits >>> Integer.SIZE != 0;
  }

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
    return FIELD_COUNT + (rowCount * WORD_COUNT + 1) * Long.BYTES;
  }

  /** Writes the widths, the rows and the mantissas, and returns the offset after them. */
  int writeTo(byte[] buffer, int offset) {
    writeWidths(buffer, offset);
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
          words[row + ATTRIBUTES_WORD],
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
            words[row + SOURCE_HIGH_WORD],
            buffer[offset + SOURCE_HIGH],
            words[row + DESTINATION_HIGH_WORD],
            buffer[offset + DESTINATION_HIGH],
            words[row + TCP_SEQUENCE_WORD],
            buffer[offset + TCP_SEQUENCE]);
      }
    }
    return writeMantissas(buffer, output.getEndOffset());
  }

  private int writeMantissas(byte[] buffer, int offset) {
    BitWriter output = new BitWriter(buffer, offset);
    long[] words = this.words;
    for (int row = 0, end = rowCount * WORD_COUNT; row < end; row += WORD_COUNT) {
      long octets = words[row + FIRST_NUMBER_WORD];
      long packets = words[row + FIRST_NUMBER_WORD + 1];
      long duration = words[row + FIRST_NUMBER_WORD + 2];
      int octetsExponent = getExponent(octets);
      int packetsExponent = getExponent(packets);
      int durationExponent = getExponent(duration);
      output.writeBits(
          octets ^ 1L << octetsExponent,
          octetsExponent,
          packets ^ 1L << packetsExponent,
          packetsExponent,
          duration ^ 1L << durationExponent,
          durationExponent);
    }
    return output.getEndOffset();
  }

  private void writeWidths(byte[] buffer, int offset) {
    long portsAndExponents = portsAndExponentsBits;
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

  /** Returns the code of the time unit. */
  private long stageTimes(int row, FlowRecord record) {
    long unitCode = 0;
    long age = 0;
    long duration = 0;
    // A start after the end, beyond rounding, means that the times are exchanged or invalid.
    int resolutionUs =
        record.startUs - record.endUs > FlowRecord.MILLISECONDS ? 0 : record.timeResolutionUs;
    if (resolutionUs == FlowRecord.MILLISECONDS) {
      unitCode = 2;
      age = exportTimeMs - record.endUs / 1000;
      duration = record.endUs / 1000 - record.startUs / 1000;
    } else if (resolutionUs == FlowRecord.MICROSECONDS) {
      unitCode = 1;
      age = exportTimeMs * 1000 - record.endUs;
      duration = record.endUs - record.startUs;
    } else if (resolutionUs == FlowRecord.SECONDS) {
      unitCode = 3;
      age = exportTimeMs / 1000 - record.endUs / 1_000_000;
      duration = record.endUs / 1_000_000 - record.startUs / 1_000_000;
    }
    ageBits |= stageWord(row, AGE_WORD, (age << 1) ^ (age >> 63));
    stageNumbers(row, record, Math.max(0, duration) + 1);
    return unitCode;
  }

  /** Numbers are staged plus one, so that each has a highest set bit. */
  private void stageNumbers(int row, FlowRecord record, long duration) {
    long octets = (record.octets < 0 ? Long.MAX_VALUE : record.octets) + 1;
    long packets = (record.packets < 0 ? Long.MAX_VALUE : record.packets) + 1;
    words[row + FIRST_NUMBER_WORD] = octets;
    words[row + FIRST_NUMBER_WORD + 1] = packets;
    words[row + FIRST_NUMBER_WORD + 2] = duration;
    long exponents = getExponent(octets) | getExponent(packets) << 8 | getExponent(duration) << 16;
    portsAndExponentsBits |=
        stageWord(
            row,
            PORTS_AND_EXPONENTS_WORD,
            (record.sourcePort & 0xffffL)
                | (record.destinationPort & 0xffffL) << 16
                | exponents << 32);
  }

  private void stageIntegers(int row, FlowRecord record) {
    sourceBits |= stageWord(row, SOURCE_WORD, record.sourceLow ^ baseLow);
    destinationBits |= stageWord(row, DESTINATION_WORD, record.destinationLow ^ baseLow);
    interfacesBits |=
        stageWord(
            row,
            INTERFACES_WORD,
            Integer.toUnsignedLong(record.ingressIfindex) | (long) record.egressIfindex << 32);
    sourceHighBits |= stageWord(row, SOURCE_HIGH_WORD, record.sourceHigh ^ baseHigh);
    destinationHighBits |= stageWord(row, DESTINATION_HIGH_WORD, record.destinationHigh ^ baseHigh);
    tcpSequenceBits |=
        stageWord(
            row,
            TCP_SEQUENCE_WORD,
            Integer.toUnsignedLong(record.tcpSequence)
                | (long) record.sampleDetails << Integer.SIZE);
  }

  private long stageWord(int row, int wordIndex, long value) {
    words[row + wordIndex] = value;
    return value;
  }

  private static int getExponent(long successor) {
    return 63 - Long.numberOfLeadingZeros(successor);
  }

  private static byte getWidth(long bits) {
    return (byte) (Long.SIZE - Long.numberOfLeadingZeros(bits));
  }
}
