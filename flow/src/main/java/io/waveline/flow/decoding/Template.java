package io.waveline.flow.decoding;

import static io.waveline.flow.decoding.MalformedDatagramException.requireLength;

import io.waveline.flow.BigEndian;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.InformationElement;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A compiled template. Its layout describes a record without its variable-length fields, which
 * {@link #compactRecord} removes.
 */
final class Template {
  static final int NETFLOW9_OPTIONS_SET = 1;
  static final int IPFIX_TEMPLATE_SET = 2;
  static final int IPFIX_OPTIONS_SET = 3;
  static final int MIN_ID = 256;

  private static final int VARIABLE_LENGTH = 0xffff;
  private static final int ENTERPRISE_BIT = 0x8000;
  private static final int NETFLOW9_INTERFACE_SCOPE = 2;
  private static final int NETFLOW9_LINE_CARD_SCOPE = 3;
  private static final int NETFLOW9_CACHE_SCOPE = 4;
  private static final int NETFLOW9_TEMPLATE_SCOPE = 5;
  private static final int SPECIALIZATION_RECORD_COUNT = 2_000;

  /** Shorter padding is not zero at every exporter. */
  private static final int MIN_CHECKED_PADDING_BYTES = 4;

  final int id;

  /** The id of the set that defined the template, which says how to parse {@link #definition}. */
  final int setId;

  /** The template record as exported. */
  final byte[] definition;

  final RecordLayout layout;
  final int minRecordLength;
  private final int hash;

  /** The lengths of the runs of fixed-length fields; a variable-length field lies between two. */
  private final int[] runLengths;

  /** The interface name of an options record, or the packet section of a flow record. */
  final @Nullable OctetField octetField;

  private final @Nullable PacketSection packetSection;

  private @Nullable BiConsumer<DataSet, FlowMessageWriter> specializedReader;
  private int flowRecordCount;

  /** Parses the template record at {@code offset}, of which at least 4 bytes are present. */
  Template(int setId, byte[] data, int offset, int limit) throws MalformedDatagramException {
    this.setId = setId;
    id = BigEndian.getUnsignedShort(data, offset);
    if (id < MIN_ID) {
      throw new MalformedDatagramException("template id " + id + " is below 256");
    }
    boolean isOptions = setId == NETFLOW9_OPTIONS_SET || setId == IPFIX_OPTIONS_SET;
    int position = offset + (isOptions ? 6 : 4);
    requireLength("a template header", position - offset, limit - offset);
    int fieldCount = BigEndian.getUnsignedShort(data, offset + 2);
    int netflow9ScopeCount = 0;
    if (setId == NETFLOW9_OPTIONS_SET) {
      netflow9ScopeCount = fieldCount / 4;
      fieldCount = netflow9ScopeCount + BigEndian.getUnsignedShort(data, offset + 4) / 4;
    }
    FieldIndex fields = new FieldIndex();
    IntArrayList runs = new IntArrayList();
    int fixedLength = 0;
    int runStart = 0;
    OctetField octets = null;
    PacketSection section = null;
    for (int index = 0; index < fieldCount; index++) {
      requireLength("a template field", 4, limit - position);
      int element = BigEndian.getUnsignedShort(data, position);
      int length = BigEndian.getUnsignedShort(data, position + 2);
      position += 4;
      long enterprise = 0;
      if (setId >= IPFIX_TEMPLATE_SET && element >= ENTERPRISE_BIT) {
        requireLength("an enterprise number", 4, limit - position);
        enterprise = BigEndian.getUnsignedInt(data, position);
        element -= ENTERPRISE_BIT;
        position += 4;
      } else if (index < netflow9ScopeCount) {
        // Scope types are a separate number space; element 0 is never read.
        element =
            switch (element) {
              case NETFLOW9_INTERFACE_SCOPE -> InformationElement.INGRESS_INTERFACE;
              case NETFLOW9_TEMPLATE_SCOPE -> InformationElement.TEMPLATE_ID;
              case NETFLOW9_LINE_CARD_SCOPE, NETFLOW9_CACHE_SCOPE ->
                  InformationElement.LINE_CARD_ID;
              default -> 0;
            };
      }
      boolean isFrame = element == InformationElement.DATA_LINK_FRAME_SECTION;
      boolean isPacket = isFrame || element == InformationElement.IP_HEADER_PACKET_SECTION;
      if (octets == null
          && enterprise == 0
          && (isOptions ? element == InformationElement.INTERFACE_NAME : isPacket)) {
        octets =
            new OctetField(fixedLength, length, length == VARIABLE_LENGTH ? runs.size() + 1 : 0);
        section = isOptions ? null : new PacketSection(isFrame, octets);
      }
      if (length == VARIABLE_LENGTH) {
        runs.add(fixedLength - runStart);
        runStart = fixedLength;
      } else {
        fields.add(enterprise, element, fixedLength, length);
        fixedLength += length;
      }
    }
    minRecordLength = fixedLength + runs.size();
    if (minRecordLength == 0) {
      throw new MalformedDatagramException("template " + id + " defines records of 0 bytes");
    }
    runs.add(fixedLength - runStart);
    runLengths = runs.toIntArray();
    definition = Arrays.copyOfRange(data, offset, position);
    hash = 31 * Arrays.hashCode(definition) + setId;
    octetField = octets;
    packetSection = section;
    layout =
        isOptions ? OptionsLayout.compile(fields) : FlowLayout.compile(fields, section != null);
  }

  /** Adds the records of {@code set} to {@code writer}, with a specialized reader once it pays. */
  void readFlowRecords(FlowLayout flowLayout, DataSet set, FlowMessageWriter writer) {
    if (packetSection != null) {
      packetSection.readRecords(flowLayout, set, writer);
      return;
    }
    if (specializedReader != null) {
      specializedReader.accept(set, writer);
      return;
    }
    new FlowSetReader(flowLayout).accept(set, writer);
    flowRecordCount += set.recordCount;
    if (flowRecordCount >= SPECIALIZATION_RECORD_COUNT) {
      specializedReader = FlowSetReader.specialize(flowLayout);
    }
  }

  /**
   * Returns whether the data set from {@code offset} to {@code limit} ends with more than padding.
   */
  boolean hasPartialRecord(byte[] data, int offset, int limit) {
    int paddingBytes = hasVariableLength() ? 0 : (limit - offset) % minRecordLength;
    return paddingBytes >= MIN_CHECKED_PADDING_BYTES
        && IntStream.range(limit - paddingBytes, limit).anyMatch(index -> data[index] != 0);
  }

  /** Returns true if the template record at {@code offset} repeats this definition. */
  boolean matches(int otherSetId, byte[] data, int offset, int limit) {
    int end = offset + definition.length;
    return setId == otherSetId
        && end <= limit
        && Arrays.equals(definition, 0, definition.length, data, offset, end);
  }

  boolean hasVariableLength() {
    return runLengths.length > 1;
  }

  /** Returns the length of a record without its variable-length fields. */
  int getFixedLength() {
    return minRecordLength - (runLengths.length - 1);
  }

  /**
   * Copies the fixed-length fields of one record to {@code target}, adds the bounds of its packet
   * section to {@code sectionBounds}, and returns the record's end.
   */
  int compactRecord(
      byte[] data,
      int offset,
      int limit,
      byte[] target,
      int targetOffset,
      IntArrayList sectionBounds)
      throws MalformedDatagramException {
    int position = offset;
    int targetPosition = targetOffset;
    for (int run = 0; run < runLengths.length; run++) {
      if (run > 0) {
        requireLength("a length prefix", 1, limit - position);
        int length = data[position++] & 0xff;
        if (length == 0xff) {
          requireLength("a long length prefix", 2, limit - position);
          length = BigEndian.getUnsignedShort(data, position);
          position += 2;
        }
        requireLength("a variable-length field", length, limit - position);
        if (octetField != null && run == octetField.followingRun()) {
          sectionBounds.add(position);
          sectionBounds.add(position + length);
        }
        position += length;
      }
      requireLength("a data record", runLengths[run], limit - position);
      System.arraycopy(data, position, target, targetPosition, runLengths[run]);
      position += runLengths[run];
      targetPosition += runLengths[run];
    }
    return position;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Template template
        && setId == template.setId
        && Arrays.equals(definition, template.definition);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
