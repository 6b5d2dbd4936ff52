package io.waveline.detector.scoring;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.TreeMap;

/** The severity levels of each peer group in one window. */
public final class ThresholdTable {
  private final TreeMap<Long, LevelSteps> entries = new TreeMap<>();

  /**
   * Returns the entry of the group, else that of the narrowest pool containing it, else {@link
   * LevelSteps#NONE}.
   */
  public LevelSteps findEntry(long key) {
    LevelSteps entry = GroupKey.findNarrowest(entries, key);
    return entry == null ? LevelSteps.NONE : entry;
  }

  void putEntry(long key, LevelSteps entry) {
    entries.put(key, entry);
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(
        entries.entrySet(),
        (entry, _) -> {
          writer.writeVarLong(entry.getKey());
          entry.getValue().writeTo(writer);
        });
  }

  public static ThresholdTable readFrom(BinaryReader reader) {
    ThresholdTable table = new ThresholdTable();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      table.putEntry(reader.readVarLong(), LevelSteps.readFrom(reader));
    }
    return table;
  }
}
