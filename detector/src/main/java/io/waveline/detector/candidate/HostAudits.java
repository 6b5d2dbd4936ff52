package io.waveline.detector.candidate;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.baseline.HostOffsets;
import io.waveline.detector.baseline.LearnedWindow;
import io.waveline.detector.baseline.ReferenceBaselines;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Schedules a {@link HostAudit} for each host that has learned slow flows: once against its peers,
 * and against its reference whenever it has departed further from that.
 */
public final class HostAudits {
  /** Bounds the attributions of a window, since a large fabric has thousands of slow hosts. */
  private static final int MAX_STARTS_PER_WINDOW = 4;

  /** From this age on, a baseline shows whether its host differs from its peers. */
  private static final int MIN_BASELINE_AGE = 8;

  /** A departure that has fallen by more levels is audited again when it returns. */
  private static final int LEVEL_HYSTERESIS = 2;

  /** By host link: 0 before its first audit, and then 1 more than its audited departure level. */
  private byte[] nextLevels = {};

  private final Map<Integer, HostAudit> auditsByLink = new TreeMap<>();

  private record DueAudit(int link, int level, double peerDistance) {}

  Set<Integer> getLinks() {
    return auditsByLink.keySet();
  }

  public @Nullable HostAudit findAudit(int link) {
    return auditsByLink.get(link);
  }

  public HostAudit completeAudit(int link) {
    HostAudit audit = Objects.requireNonNull(auditsByLink.remove(link));
    nextLevels[link] = (byte) (audit.level() + 1);
    return audit;
  }

  /** The audit stays due. */
  public void cancelAudit(int link) {
    auditsByLink.remove(link);
  }

  /** Starts the most urgent audits with the window that begins at {@code startMs}. */
  public void startAudits(
      Topology topology, long startMs, LearnedWindow window, ReferenceBaselines references) {
    nextLevels = Arrays.copyOf(nextLevels, topology.getHostLinkCount());
    if (window.model().isTrafficShifted()) {
      return;
    }
    List<DueAudit> dueAudits = new ArrayList<>();
    for (int link = 0; link < nextLevels.length; link++) {
      int level = references.computeDepartureLevel(link, window);
      nextLevels[link] = (byte) Math.min(nextLevels[link], level + 1 + LEVEL_HYSTERESIS);
      double peerDistance = nextLevels[link] == 0 ? window.computePeerDistance(link) : 0;
      if ((peerDistance > 0 || level >= Math.max(1, nextLevels[link]))
          && window.baselines().getAge(link) >= MIN_BASELINE_AGE
          && !window.frozenLinks().get(link)
          && !window.isBusyLink().test(link)
          && !references.hasAcceptedChange(link)
          && !auditsByLink.containsKey(link)) {
        dueAudits.add(new DueAudit(link, level, peerDistance));
      }
    }
    dueAudits.stream()
        .sorted(Comparator.comparingDouble(due -> -due.level - due.peerDistance))
        .limit(MAX_STARTS_PER_WINDOW)
        .forEach(
            due ->
                auditsByLink.put(
                    due.link,
                    new HostAudit(
                        startMs,
                        due.level,
                        due.level == 0
                            ? HostOffsets.Pair.TYPICAL
                            : references.getOffsets(due.link))));
  }

  void changeTopology(TopologyChange change) {
    byte[] moved = new byte[change.current().getHostLinkCount()];
    for (int link = 0; link < nextLevels.length; link++) {
      int target = nextLevels[link] == 0 ? Topology.NONE : change.mapLink(link);
      if (target != Topology.NONE && target < moved.length) {
        moved[target] = nextLevels[link];
      }
    }
    nextLevels = moved;
    TopologyChange.replaceKeys(auditsByLink, change::mapLink);
    auditsByLink.keySet().removeIf(link -> link >= moved.length);
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeBytes(nextLevels).writeVarLong(auditsByLink.size());
    auditsByLink.forEach((link, audit) -> audit.writeTo(writer.writeVarLong(link)));
  }

  public static HostAudits readFrom(BinaryReader reader) {
    HostAudits audits = new HostAudits();
    audits.nextLevels = reader.readBytes();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      audits.auditsByLink.put(reader.readVarInt(), HostAudit.readFrom(reader));
    }
    return audits;
  }
}
