package io.waveline.detector.deficit;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;

/**
 * Which records to sample. It depends only on earlier windows.
 *
 * @param priorityLimit an estimate of the priority beyond which the merged sample is truncated
 * @param focusedSwitches the ends of suspected links, whose records are sampled more densely
 */
public record DeficitQuery(int maxRecordCount, long priorityLimit, List<Integer> focusedSwitches) {
  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(maxRecordCount).writeVarLong(priorityLimit);
    writer.writeList(focusedSwitches, (device, _) -> writer.writeVarLong(device));
  }

  public static DeficitQuery readFrom(BinaryReader reader) {
    return new DeficitQuery(
        reader.readVarInt(), reader.readVarLong(), reader.readList(BinaryReader::readVarInt));
  }
}
