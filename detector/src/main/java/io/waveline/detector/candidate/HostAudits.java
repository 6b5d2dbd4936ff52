package io.waveline.detector.candidate;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.topology.TopologyChange;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The {@link HostAudit} objects that are under way. The link partitions propose them. */
public final class HostAudits {
  private final Map<Integer, HostAudit> auditsByLink = new TreeMap<>();

  /** By link whose audit has ended in this window: its level. It is not stored. */
  private final Map<Integer, Integer> completedLevels = new TreeMap<>();

  Set<Integer> getLinks() {
    return auditsByLink.keySet();
  }

  public BitSet copyLinks() {
    BitSet links = new BitSet();
    getLinks().forEach(links::set);
    return links;
  }

  public Map<Integer, Integer> getCompletedLevels() {
    return completedLevels;
  }

  public @Nullable HostAudit findAudit(int link) {
    return auditsByLink.get(link);
  }

  public HostAudit completeAudit(int link) {
    HostAudit audit = Objects.requireNonNull(auditsByLink.remove(link));
    completedLevels.put(link, audit.level());
    return audit;
  }

  /** The audit stays due. */
  public void cancelAudit(int link) {
    auditsByLink.remove(link);
  }

  /** Starts the most urgent of {@code proposals} with the window that begins at {@code startMs}. */
  public void startAudits(long startMs, List<AuditProposal> proposals) {
    for (AuditProposal due : AuditProposal.selectMostUrgent(proposals)) {
      auditsByLink.put(due.link(), new HostAudit(startMs, due.level(), due.offsets()));
    }
  }

  void changeTopology(TopologyChange change) {
    TopologyChange.replaceKeys(auditsByLink, change::mapLink);
    auditsByLink.keySet().removeIf(link -> !change.current().isHostLink(link));
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(auditsByLink.size());
    auditsByLink.forEach((link, audit) -> audit.writeTo(writer.writeVarLong(link)));
  }

  /** Version 1 begins with the audited levels of all hosts, which the link partitions now hold. */
  public static HostAudits readFrom(BinaryReader reader, int version) {
    if (version == 1) {
      reader.skipBytes(reader.readVarInt());
    }
    HostAudits audits = new HostAudits();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      audits.auditsByLink.put(reader.readVarInt(), HostAudit.readFrom(reader));
    }
    return audits;
  }
}
