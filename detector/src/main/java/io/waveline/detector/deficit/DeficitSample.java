package io.waveline.detector.deficit;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.ArrayList;
import java.util.List;

/** The records with the lowest priorities. Merging is associative and commutative. */
public final class DeficitSample {
  private final List<MeteredFlow> records = new ArrayList<>();
  private int maxRecordCount;

  /** Creates an empty sample that takes its bound from those that are added to it. */
  public DeficitSample() {}

  DeficitSample(int maxRecordCount) {
    this.maxRecordCount = maxRecordCount;
  }

  /** Adds {@code record}, and returns a priority above which no record can enter the sample. */
  long addRecord(MeteredFlow record) {
    records.add(record);
    return records.size() < 2 * maxRecordCount
        ? Long.MAX_VALUE
        : listRecords().getLast().priority();
  }

  /** Returns the records in order of priority. */
  List<MeteredFlow> listRecords() {
    records.sort(MeteredFlow.PRIORITY_ORDER);
    records.subList(Math.min(maxRecordCount, records.size()), records.size()).clear();
    return records;
  }

  /** Adds the sample that {@link #writeTo} wrote. */
  public void addFrom(BinaryReader reader) {
    maxRecordCount = Math.max(maxRecordCount, reader.readVarInt());
    records.addAll(reader.readList(MeteredFlow::readFrom));
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(maxRecordCount).writeList(listRecords(), MeteredFlow::writeTo);
  }
}
