package io.waveline.detector.scoring;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;

/** The severity levels of each peer group in one window. */
public final class ThresholdTable {
  private final Long2ObjectOpenHashMap<LevelSteps> entries = new Long2ObjectOpenHashMap<>();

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
    long[] keys = entries.keySet().toLongArray();
    Arrays.sort(keys);
    writer.writeVarLong(keys.length);
    for (long key : keys) {
      entries.get(key).writeTo(writer.writeVarLong(key));
    }
  }

  public static ThresholdTable readFrom(BinaryReader reader) {
    ThresholdTable table = new ThresholdTable();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      table.putEntry(reader.readVarLong(), LevelSteps.readFrom(reader));
    }
    return table;
  }
}
