package io.waveline.detector.candidate;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.baseline.HostOffsets;
import java.util.Comparator;
import java.util.List;

/**
 * A {@link HostAudit} that is due.
 *
 * @param peerDistance the octaves by which a host that was never audited is slower than its peers
 */
public record AuditProposal(int link, int level, double peerDistance, HostOffsets.Pair offsets) {
  /** Bounds the attributions of a window, since a large fabric has thousands of slow hosts. */
  private static final int MAX_STARTS_PER_WINDOW = 4;

  /** Returns those of {@code proposals} that start in one window. */
  public static List<AuditProposal> selectMostUrgent(List<AuditProposal> proposals) {
    return proposals.stream()
        .sorted(
            Comparator.<AuditProposal>comparingDouble(due -> -due.level - due.peerDistance)
                .thenComparingInt(AuditProposal::link))
        .limit(MAX_STARTS_PER_WINDOW)
        .toList();
  }

  public void writeTo(BinaryWriter writer) {
    offsets.writeTo(writer.writeVarLong(link).writeVarLong(level).writeDouble(peerDistance));
  }

  public static AuditProposal readFrom(BinaryReader reader) {
    return new AuditProposal(
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readDouble(),
        HostOffsets.Pair.readFrom(reader));
  }
}
