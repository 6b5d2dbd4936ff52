package io.waveline.fabric.routes;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The codes of a {@link DictionaryColumn} in their encoding: runs of (difference between codes, run
 * length), so both a constant stretch and a repeated sequence take two varints. All codes are added
 * before the first is read, and they are read in order.
 */
final class CodeRuns {
  private final BinaryWriter closedRuns = new BinaryWriter();
  private int size;
  private int lastCode;
  private int openStep;
  private int openLength;

  private @Nullable BinaryReader cursor;
  private int cursorRow = -1;
  private int cursorCode;
  private int cursorStep;
  private int cursorRemaining;

  int size() {
    return size;
  }

  void add(int code) {
    if (openLength > 0 && code - lastCode != openStep) {
      closedRuns.writeSignedVarLong(openStep).writeVarLong(openLength);
      openLength = 0;
    }
    openStep = code - lastCode;
    openLength++;
    lastCode = code;
    size++;
  }

  /** {@code row} must not be below that of an earlier call. */
  int getCode(int row) {
    if (row < cursorRow) {
      throw new IllegalArgumentException("row " + row + " is before row " + cursorRow);
    }
    if (cursor == null) {
      cursor = new BinaryReader(writeTo(new BinaryWriter()).toByteArray());
    }
    for (; cursorRow < row; cursorRow++, cursorRemaining--) {
      if (cursorRemaining == 0) {
        cursorStep = (int) cursor.readSignedVarLong();
        cursorRemaining = cursor.readVarInt();
      }
      cursorCode += cursorStep;
    }
    return cursorCode;
  }

  BinaryWriter writeTo(BinaryWriter writer) {
    writer.writeRaw(closedRuns.toByteArray());
    return openLength == 0 ? writer : writer.writeSignedVarLong(openStep).writeVarLong(openLength);
  }

  /** Passes {@code rowCount} codes, each below {@code dictionarySize}, to {@code onCode}. */
  static void readCodes(BinaryReader reader, int rowCount, int dictionarySize, IntConsumer onCode) {
    long code = 0;
    for (int row = 0; row < rowCount; ) {
      long step = reader.readSignedVarLong();
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--, row++) {
        code += step;
        if (code < 0 || code >= dictionarySize || row == rowCount) {
          throw new InvalidInputException(
              "invalid encoded routes: code %d at row %d of %d, with %d dictionary entries"
                  .formatted(code, row, rowCount, dictionarySize));
        }
        onCode.accept((int) code);
      }
    }
  }
}
