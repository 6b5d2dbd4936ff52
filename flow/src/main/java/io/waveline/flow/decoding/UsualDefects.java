package io.waveline.flow.decoding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * The {@link RecordDefects} that each definition's data has had, at any exporter. They are the
 * exporter's own, so they do not show that a restored template is out of date.
 */
final class UsualDefects {
  private static final int MAX_ENTRY_COUNT = 1 << 16;

  /** After a template's first records, one data set in this many is inspected. */
  private static final int SAMPLING_INTERVAL = 61;

  private final Int2IntOpenHashMap defectsByTemplateHash = new Int2IntOpenHashMap();
  private int setCount;
  private boolean isIncomplete;

  /** Accepts every defect, because the process that saved the templates has recorded none. */
  void markIncomplete() {
    isIncomplete = true;
  }

  /**
   * Returns false while a template may be out of date, since the defects would then be its own and
   * validate it at every exporter. An incomplete list has no other source until the next refresh.
   */
  boolean canLearnFrom(TemplateValidity.State state) {
    return state == TemplateValidity.State.CONFIRMED
        || state == TemplateValidity.State.PLAUSIBLE
        || (state == TemplateValidity.State.RESTORED && isIncomplete);
  }

  /** Returns whether {@code set} has added a defect. */
  boolean learnDefects(Template template, FlowLayout layout, DataSet set) {
    setCount = (setCount + 1) % SAMPLING_INTERVAL;
    if ((setCount > 0 && template.isSpecialized())
        || defectsByTemplateHash.size() == MAX_ENTRY_COUNT) {
      return false;
    }
    int defects = findNewDefects(template, layout, set);
    if (defects != 0) {
      defectsByTemplateHash.addTo(template.hashCode(), defects);
    }
    return defects != 0;
  }

  boolean hasUnusualDefects(Template template, FlowLayout layout, DataSet set) {
    return !isIncomplete && findNewDefects(template, layout, set) != 0;
  }

  private int findNewDefects(Template template, FlowLayout layout, DataSet set) {
    return RecordDefects.findCommonDefects(layout, set)
        & ~defectsByTemplateHash.get(template.hashCode());
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        defectsByTemplateHash.int2IntEntrySet(),
        (entry, _) -> writer.writeInt(entry.getIntKey()).writeByte(entry.getIntValue()));
  }

  void readEntries(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      defectsByTemplateHash.put(reader.readInt(), reader.readByte());
    }
  }
}
