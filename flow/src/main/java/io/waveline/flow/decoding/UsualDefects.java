package io.waveline.flow.decoding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * The {@link RecordDefects} that most of a definition's data has had at some exporter. They are the
 * exporter's own, so they do not show that a restored template is out of date.
 */
final class UsualDefects {
  private static final int MAX_ENTRY_COUNT = 1 << 16;

  /** After a template's first records, one data set in this many is inspected. */
  private static final int SAMPLING_INTERVAL = 61;

  private final Int2IntOpenHashMap defectsByTemplateHash = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap provisionalDefects = new Int2IntOpenHashMap();
  private final Long2IntOpenHashMap impossibleExcesses = new Long2IntOpenHashMap();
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

  /**
   * Returns whether {@code set} has changed the usual defects: those that every inspected set of
   * the definition has had, or a decisive excess of one exporter's records. A restored template
   * outlasts occasional impossible records anyway.
   *
   * @param sourceKey identifies the exporter, the domain and {@code template}
   */
  boolean learnDefects(long sourceKey, Template template, FlowLayout layout, DataSet set) {
    setCount = (setCount + 1) % SAMPLING_INTERVAL;
    if ((setCount > 0 && template.isSpecialized() && !impossibleExcesses.containsKey(sourceKey))
        || Math.max(defectsByTemplateHash.size(), provisionalDefects.size()) == MAX_ENTRY_COUNT) {
      return false;
    }
    int hash = template.hashCode();
    int previous = defectsByTemplateHash.get(hash);
    int defects = RecordDefects.findCommonDefects(layout, set);
    int provisional = provisionalDefects.getOrDefault(hash, defects & ~previous);
    provisionalDefects.put(hash, provisional & defects);
    int usual = (previous & ~provisional) | (provisional & defects);
    if (addExcess(sourceKey, (defects & ~usual) == 0 ? -set.recordCount : set.recordCount)) {
      usual |= defects;
    }
    if (usual != previous) {
      defectsByTemplateHash.put(hash, usual);
    }
    return usual != previous;
  }

  /** Returns whether the excess of impossible over possible records has become decisive. */
  private boolean addExcess(long sourceKey, int recordCount) {
    int excess = impossibleExcesses.remove(sourceKey) + recordCount;
    if (excess >= TemplateValidity.DECISIVE_RECORD_COUNT) {
      return true;
    }
    if (excess > 0) {
      if (impossibleExcesses.size() == MAX_ENTRY_COUNT) {
        impossibleExcesses.clear();
      }
      impossibleExcesses.put(sourceKey, excess);
    }
    return false;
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
