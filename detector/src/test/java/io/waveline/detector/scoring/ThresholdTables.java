package io.waveline.detector.scoring;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;

/** Enumerates a {@link ThresholdTable} through its encoding, for tests that know no group keys. */
public final class ThresholdTables {
  private ThresholdTables() {}

  public static List<Integer> listShifts(ThresholdTable table) {
    BinaryWriter writer = new BinaryWriter();
    table.writeTo(writer);
    return new BinaryReader(writer.toByteArray())
        .readList(
            reader -> {
              reader.readVarLong(); // Skips the group key.
              return LevelSteps.readFrom(reader).shift();
            });
  }
}
