package io.waveline.flow;

import static io.waveline.flow.MessageLayout.DESTINATION_HIGH;
import static io.waveline.flow.MessageLayout.DESTINATION_LOW;
import static io.waveline.flow.MessageLayout.FIELD_COUNT;
import static io.waveline.flow.MessageLayout.SOURCE_HIGH;
import static io.waveline.flow.MessageLayout.SOURCE_LOW;

import io.waveline.common.LittleEndian;
import java.util.Arrays;

/**
 * Rewrites a message that has two address bases in version 6. Its record section is then the one
 * that a sender of that version writes for the same records.
 */
final class SingleBaseConverter {
  private SingleBaseConverter() {}

  static FlowMessage convertMessage(FlowMessage message) {
    byte[] data = message.getData();
    int widthsOffset = message.getRecordSectionOffset();
    int rowCount = message.getRowCount();
    long[] values = readValues(message);
    byte[] target = new byte[message.getLength() + (4 * rowCount + 1) * Long.BYTES];
    int targetWidthsOffset = widthsOffset - message.getOffset();
    System.arraycopy(data, message.getOffset(), target, 0, targetWidthsOffset + FIELD_COUNT);
    for (int field : new int[] {SOURCE_LOW, DESTINATION_LOW, SOURCE_HIGH, DESTINATION_HIGH}) {
      long bits = 0;
      for (int row = 0; row < rowCount; row++) {
        bits |= values[row * FIELD_COUNT + field];
      }
      target[targetWidthsOffset + field] = RowWriter.getWidth(bits);
    }
    BitWriter output = new BitWriter(target, targetWidthsOffset + FIELD_COUNT);
    for (int row = 0; row < rowCount; row++) {
      for (int field = 0; field < FIELD_COUNT; field++) {
        output.writeBits(values[row * FIELD_COUNT + field], target[targetWidthsOffset + field]);
      }
    }

    int mantissasOffset = message.getMantissasOffset();
    int mantissasLength = message.getMantissasEnd() - mantissasOffset;
    int basesLength = message.getOffset() + message.getLength() - message.getBasesOffset();
    int length = output.getEndOffset() + mantissasLength + basesLength;
    System.arraycopy(data, mantissasOffset, target, output.getEndOffset(), mantissasLength);
    System.arraycopy(data, message.getBasesOffset(), target, length - basesLength, basesLength);
    LittleEndian.putInt(target, 0, length << 8 | MessageLayout.DETAILS_VERSION);
    return new FlowMessage().wrap(Arrays.copyOf(target, length), 0);
  }

  /** Returns the fields of all rows, with addresses that are relative to the first base. */
  private static long[] readValues(FlowMessage message) {
    int rowCount = message.getRowCount();
    RowReader rows =
        new RowReader().wrap(message.getData(), message.getRecordSectionOffset(), 0, rowCount);
    long highDifference = message.getAddressBaseHigh() ^ message.getSecondBaseHigh();
    long lowDifference = message.getAddressBaseLow() ^ message.getSecondBaseLow();
    int selectorsOffset = message.getMantissasEnd();
    long[] values = rows.readAllFields();
    for (int row = 0; row < rowCount; row++) {
      long mask = rows.readSelectorMask(selectorsOffset, row);
      values[row * FIELD_COUNT + SOURCE_LOW] ^= lowDifference & mask;
      values[row * FIELD_COUNT + DESTINATION_LOW] ^= lowDifference & mask;
      values[row * FIELD_COUNT + SOURCE_HIGH] ^= highDifference & mask;
      values[row * FIELD_COUNT + DESTINATION_HIGH] ^= highDifference & mask;
    }
    return values;
  }
}
