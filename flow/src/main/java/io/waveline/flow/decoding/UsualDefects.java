package io.waveline.flow.decoding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * The {@link RecordDefects} that all of a definition's data has had, or much of the recent data at
 * one exporter, and each exporter's longest run of others. They are the exporter's own, so they do
 * not show that a restored template is out of date.
 */
final class UsualDefects {
  private static final int MAX_ENTRY_COUNT = 1 << 16;

  private static final int MAX_SOURCE_COUNT = SessionTable.MAX_SESSIONS;

  /** After a template's and an exporter's first records, one data set in this many is inspected. */
  private static final int SAMPLING_INTERVAL = 61;

  private static final int FIRST_RECORD_COUNT = 256;

  /** This many records without an exporter's usual defect remove it. */
  private static final int EXPIRY_RECORD_COUNT = 256;

  /** A record with the defect offsets this many without it, so a decisive run offsets all. */
  private static final int RECURRENCE_WEIGHT =
      EXPIRY_RECORD_COUNT / TemplateValidity.DECISIVE_RECORD_COUNT;

  private final Int2IntOpenHashMap defectsByTemplateHash = new Int2IntOpenHashMap();
  private final IntOpenHashSet inspectedTemplateHashes = new IntOpenHashSet();

  /** Valid for the whole process, since an exporter may send its first set at any time. */
  private final Int2IntOpenHashMap restoredDefectsByTemplateHash = new Int2IntOpenHashMap();

  /** Keyed by the sum of a source key and the bit of one of its usual defects. */
  private final Long2IntOpenHashMap absenceCounts = new Long2IntOpenHashMap();

  private final Long2IntOpenHashMap impossibleExcesses = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap firstRecordCounts = new Long2IntOpenHashMap();
  private final Long2ObjectOpenHashMap<SourceDefects> defectsBySource =
      new Long2ObjectOpenHashMap<>();
  private int setCount;
  private boolean isIncomplete;

  /** {@code maxExcess} is the greatest excess of impossible records that was not decisive. */
  private record SourceDefects(int usualDefects, int maxExcess) {
    static final SourceDefects NONE = new SourceDefects(0, TemplateValidity.MAX_ODD_RECORD_COUNT);
  }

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
   * Returns whether {@code set} has changed what is saved. A defect is usual for the definition
   * while every set that this process has inspected has had it, and for one exporter from a
   * decisive excess of records until it expires.
   *
   * @param sourceKey identifies the exporter, the domain and {@code template}
   */
  boolean learnDefects(long sourceKey, Template template, FlowLayout layout, DataSet set) {
    setCount = (setCount + 1) % SAMPLING_INTERVAL;
    boolean isNewSource = countFirstRecords(sourceKey, set.recordCount);
    if ((setCount > 0
            && template.isSpecialized()
            && !isNewSource
            && getSourceDefects(sourceKey).usualDefects() == 0
            && !impossibleExcesses.containsKey(sourceKey))
        || Math.max(defectsByTemplateHash.size(), inspectedTemplateHashes.size())
            == MAX_ENTRY_COUNT) {
      return false;
    }
    int hash = template.hashCode();
    int previous = defectsByTemplateHash.get(hash);
    int defects = RecordDefects.findCommonDefects(layout, set);
    int usual = inspectedTemplateHashes.add(hash) ? defects : previous & defects;
    if (usual != previous) {
      defectsByTemplateHash.put(hash, usual);
    }
    boolean hasExpired = removeExpiredDefects(sourceKey, defects, set.recordCount);
    // Includes the definition's defects, which a set of another exporter can still remove.
    boolean hasSourceChanged = learnSourceDefects(sourceKey, layout, set, defects);
    return hasExpired || hasSourceChanged || usual != previous;
  }

  /** Returns whether a set with {@code defects} has removed one of the source's usual defects. */
  private boolean removeExpiredDefects(long sourceKey, int defects, int recordCount) {
    int usual = getSourceDefects(sourceKey).usualDefects();
    int expired = 0;
    for (int remaining = usual; remaining != 0; remaining &= remaining - 1) {
      int defect = Integer.lowestOneBit(remaining);
      int absenceCount =
          absenceCounts.remove(sourceKey + defect)
              + ((defects & defect) == 0 ? recordCount : -RECURRENCE_WEIGHT * recordCount);
      if (absenceCount >= EXPIRY_RECORD_COUNT) {
        expired |= defect;
      } else if (absenceCount > 0) {
        absenceCounts.put(sourceKey + defect, absenceCount);
      }
    }
    if (expired == 0) {
      return false;
    }
    // The run that made the defect usual has also raised maxExcess.
    if (expired == usual) {
      defectsBySource.remove(sourceKey);
    } else {
      defectsBySource.put(
          sourceKey, new SourceDefects(usual & ~expired, SourceDefects.NONE.maxExcess()));
    }
    return true;
  }

  /** Returns whether the source had sent fewer than {@link #FIRST_RECORD_COUNT} records. */
  private boolean countFirstRecords(long sourceKey, int recordCount) {
    if (firstRecordCounts.get(sourceKey) >= FIRST_RECORD_COUNT) {
      return false;
    }
    if (firstRecordCounts.size() == MAX_SOURCE_COUNT) {
      firstRecordCounts.clear();
    }
    firstRecordCounts.addTo(sourceKey, recordCount);
    return true;
  }

  private boolean learnSourceDefects(long sourceKey, FlowLayout layout, DataSet set, int defects) {
    if (defects == 0) {
      var _ = addExcess(sourceKey, -set.recordCount);
      return false;
    }
    SourceDefects known = getSourceDefects(sourceKey);
    int newDefects = defects & ~known.usualDefects();
    int impossibleCount = newDefects == 0 ? 0 : RecordDefects.countRecords(layout, set, newDefects);
    int excess = addExcess(sourceKey, 2 * impossibleCount - set.recordCount);
    SourceDefects learned =
        excess >= TemplateValidity.DECISIVE_RECORD_COUNT
            ? new SourceDefects(known.usualDefects() | newDefects, known.maxExcess())
            : new SourceDefects(known.usualDefects(), Math.max(known.maxExcess(), excess));
    if (learned.equals(known)) {
      return false;
    }
    if (defectsBySource.size() >= MAX_SOURCE_COUNT) {
      defectsBySource.clear();
      absenceCounts.clear();
    }
    defectsBySource.put(sourceKey, learned);
    return true;
  }

  /** Returns the excess of impossible over possible records; a decisive one starts again at 0. */
  private int addExcess(long sourceKey, int recordCount) {
    int excess = impossibleExcesses.remove(sourceKey) + recordCount;
    if (excess > 0 && excess < TemplateValidity.DECISIVE_RECORD_COUNT) {
      if (impossibleExcesses.size() == MAX_ENTRY_COUNT) {
        impossibleExcesses.clear();
      }
      impossibleExcesses.put(sourceKey, excess);
    }
    return excess;
  }

  boolean hasUnusualDefects(long sourceKey, Template template, FlowLayout layout, DataSet set) {
    int usual =
        defectsByTemplateHash.get(template.hashCode())
            | restoredDefectsByTemplateHash.get(template.hashCode())
            | getSourceDefects(sourceKey).usualDefects();
    return !isIncomplete && (RecordDefects.findCommonDefects(layout, set) & ~usual) != 0;
  }

  /** Returns up to which excess impossible records are taken for the exporter's own. */
  int getMaxExcess(long sourceKey) {
    return getSourceDefects(sourceKey).maxExcess();
  }

  private SourceDefects getSourceDefects(long sourceKey) {
    return defectsBySource.getOrDefault(sourceKey, SourceDefects.NONE);
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        defectsByTemplateHash.int2IntEntrySet(),
        (entry, _) -> writer.writeInt(entry.getIntKey()).writeByte(entry.getIntValue()));
    writer.writeList(
        defectsBySource.long2ObjectEntrySet(),
        (entry, _) ->
            writer
                .writeLong(entry.getLongKey())
                .writeByte(entry.getValue().usualDefects())
                .writeByte(entry.getValue().maxExcess()));
  }

  void readSourceEntries(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      defectsBySource.put(
          reader.readLong(), new SourceDefects(reader.readByte(), reader.readByte()));
    }
  }

  void readEntries(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      defectsByTemplateHash.put(reader.readInt(), reader.readByte());
    }
    restoredDefectsByTemplateHash.putAll(defectsByTemplateHash);
  }
}
