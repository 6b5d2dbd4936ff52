package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A piece of {@link ClusterState} that snapshots and backups store under a name. */
interface SnapshotPart {
  /** Returns the stored name, which never changes. */
  String getPartName();

  /**
   * Returns whether snapshots leave the part out. A member of an earlier release refuses a part
   * that it does not know, so a new one is omitted until a command has changed it.
   */
  default boolean isOmitted() {
    return false;
  }

  void writeTo(BinaryWriter writer);

  /** Resets the part to its state in a new cluster. */
  void clear();

  /** Reads what {@link #writeTo} wrote. The part has been cleared before. */
  void restoreFrom(BinaryReader reader);

  static void writeParts(List<SnapshotPart> parts, BinaryWriter writer) {
    writer.writeList(
        parts.stream().filter(part -> !part.isOmitted()).toList(),
        (part, output) -> {
          BinaryWriter content = new BinaryWriter();
          part.writeTo(content);
          output.writeString(part.getPartName()).writeBytes(content.toByteArray());
        });
  }

  /** Restores the stored parts, which must be among the cleared {@code parts}. */
  static void restoreParts(List<SnapshotPart> parts, BinaryReader reader) {
    Map<String, SnapshotPart> partsByName = new HashMap<>();
    parts.forEach(part -> partsByName.put(part.getPartName(), part));
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      String name = reader.readString();
      SnapshotPart part = partsByName.get(name);
      if (part == null) {
        throw new InvalidInputException(
            "the cluster state has the part '" + name + "', which only a later build can read");
      }
      part.restoreFrom(new BinaryReader(reader.readBytes()));
    }
  }
}
