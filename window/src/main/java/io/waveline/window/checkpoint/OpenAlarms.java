package io.waveline.window.checkpoint;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.List;

/**
 * The open alarms in the form that every later version reads. A detector that cannot use the rest
 * of an earlier one's state rebuilds its alarms from this.
 *
 * @param removedLinkIds the links with an open alarm that have left the topology
 */
public record OpenAlarms(List<Entry> alarms, List<String> removedLinkIds) {
  public static final Section SECTION = new Section("open_alarms", 1);

  /**
   * One open alarm.
   *
   * @param link the index in the topology of the checkpoint's window
   * @param hypothesis the fault that was named: 42 times its pattern of channels, plus its effect
   */
  public record Entry(int link, int hypothesis) {}

  public void writeTo(BinaryWriter writer) {
    writer
        .writeList(
            alarms, (alarm, _) -> writer.writeVarLong(alarm.link).writeVarLong(alarm.hypothesis))
        .writeList(removedLinkIds, (id, _) -> writer.writeString(id));
  }

  public static OpenAlarms readFrom(BinaryReader reader) {
    return new OpenAlarms(
        reader.readList(_ -> new Entry(reader.readVarInt(), reader.readVarInt())),
        reader.readList(BinaryReader::readString));
  }
}
