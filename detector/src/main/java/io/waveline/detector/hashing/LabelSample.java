package io.waveline.detector.hashing;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.forwarding.MemberSet;
import io.waveline.fabric.hashfitting.Label;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The answer to a {@link LabelRequest}. Merging is associative and commutative. */
public final class LabelSample {
  private final Map<Long, GroupLabels> labelsByStratum = new TreeMap<>();

  void addLabel(long stratum, MemberSet members, Label label) {
    labelsByStratum.computeIfAbsent(stratum, _ -> GroupLabels.createEmpty(members)).addLabel(label);
  }

  Optional<GroupLabels> findLabels(long groupKey, Outcome outcome) {
    return Optional.ofNullable(labelsByStratum.get(outcome.getStratum(groupKey)));
  }

  /** Adds the sample that {@link #writeTo} wrote. */
  public void addFrom(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      labelsByStratum.merge(
          reader.readLong(), GroupLabels.readFrom(reader), GroupLabels::mergeLabels);
    }
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(labelsByStratum.size());
    labelsByStratum.forEach(
        (stratum, labels) -> {
          labels.truncateLabels();
          labels.writeTo(writer.writeLong(stratum));
        });
  }
}
