package io.waveline.detector.links;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.baseline.HostOffsets;
import io.waveline.detector.baseline.LearnedWindow;
import io.waveline.detector.baseline.ReferenceBaselines;
import io.waveline.detector.candidate.AuditProposal;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Proposes an audit of each host that has learned slow flows: once against its peers, and against
 * its reference whenever it has departed further from that.
 */
final class AuditLevels {
  /** From this age on, a baseline shows whether its host differs from its peers. */
  private static final int MIN_BASELINE_AGE = 8;

  /** A departure that has fallen by more levels is audited again when it returns. */
  private static final int LEVEL_HYSTERESIS = 2;

  private final RangeIndex links;

  /** By slot of a host link: 0 before its first audit, and then 1 more than its audited level. */
  private final byte[] nextLevels;

  AuditLevels(RangeIndex links) {
    this(links, new byte[links.getHostLinkCount()]);
  }

  private AuditLevels(RangeIndex links, byte[] nextLevels) {
    this.links = links;
    this.nextLevels = nextLevels;
  }

  void recordAudit(int link, int level) {
    nextLevels[links.getSlot(link)] = (byte) (level + 1);
  }

  /** Returns the most urgent audits of the hosts outside {@code excludedLinks}. */
  List<AuditProposal> proposeAudits(
      LearnedWindow window, ReferenceBaselines references, BitSet excludedLinks) {
    if (window.model().isTrafficShifted()) {
      return List.of();
    }
    List<AuditProposal> proposals = new ArrayList<>();
    for (int slot = 0; slot < nextLevels.length; slot++) {
      int link = links.getLink(slot);
      int level = references.computeDepartureLevel(link, window);
      nextLevels[slot] = (byte) Math.min(nextLevels[slot], level + 1 + LEVEL_HYSTERESIS);
      double peerDistance = nextLevels[slot] == 0 ? window.computePeerDistance(link) : 0;
      if ((peerDistance > 0 || level >= Math.max(1, nextLevels[slot]))
          && window.baselines().getAge(link) >= MIN_BASELINE_AGE
          && !excludedLinks.get(link)
          && !window.isBusyLink().test(link)
          && !references.hasAcceptedChange(link)) {
        proposals.add(
            new AuditProposal(
                link,
                level,
                peerDistance,
                level == 0 ? HostOffsets.Pair.TYPICAL : references.getOffsets(link)));
      }
    }
    return AuditProposal.selectMostUrgent(proposals);
  }

  void copyLinks(AuditLevels source, RangeIndex copiedLinks) {
    for (IndexRange range : copiedLinks.listHostRanges()) {
      System.arraycopy(
          source.nextLevels,
          source.links.getSlot(range.start()),
          nextLevels,
          links.getSlot(range.start()),
          range.size());
    }
  }

  /** Requires the levels of the whole previous topology. */
  AuditLevels changeTopology(TopologyChange change) {
    AuditLevels moved = new AuditLevels(RangeIndex.of(change.current()));
    for (int link = 0; link < nextLevels.length; link++) {
      int target = nextLevels[link] == 0 ? Topology.NONE : change.mapLink(link);
      if (target != Topology.NONE && change.current().isHostLink(target)) {
        moved.nextLevels[target] = nextLevels[link];
      }
    }
    return moved;
  }

  void writeTo(BinaryWriter writer) {
    writer.writeBytes(nextLevels);
  }

  /** A checkpoint without partitions has no levels until its first learned window. */
  static AuditLevels readFrom(BinaryReader reader, RangeIndex links) {
    return new AuditLevels(links, Arrays.copyOf(reader.readBytes(), links.getHostLinkCount()));
  }
}
