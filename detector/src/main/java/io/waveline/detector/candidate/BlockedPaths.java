package io.waveline.detector.candidate;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import java.util.stream.IntStream;

/**
 * The other links on the paths of the blocked packets that descend a candidate. Those that ascend
 * it are left out, because correlated hashes can tie an uplink to the next.
 */
public final class BlockedPaths {
  /** The counts are halved at this many flows, so that they follow a change. */
  private static final int MAX_FLOW_COUNT = 128;

  private static final double MIN_RESPONSIBILITY = 0.5;

  private final Int2IntSortedMap countsByLink = new Int2IntAVLTreeMap();
  private int flowCount;

  /** Returns the deep outliers that the candidate explains, and that certainly descend it. */
  public int getFlowCount() {
    return flowCount;
  }

  /** Returns those of them whose packets cross {@code link} too. */
  public int getCount(int link) {
    return countsByLink.get(link);
  }

  /** Returns the links with a count, in ascending order. */
  public IntStream listLinks() {
    return countsByLink.keySet().intStream();
  }

  /** Adds at most half of {@link #MAX_FLOW_COUNT} flows, evenly spaced among those of a window. */
  void addWindow(WindowEvidence evidence, Topology topology) {
    Member[] members =
        evidence.members.stream().filter(BlockedPaths::isBlockedDownward).toArray(Member[]::new);
    int stride = Math.max(1, Math.ceilDiv(members.length, MAX_FLOW_COUNT / 2));
    for (int index = 0; index < members.length; index += stride) {
      addFlow(members[index], evidence.link, topology);
    }
    if (flowCount >= MAX_FLOW_COUNT) {
      flowCount /= 2;
      countsByLink.replaceAll((_, count) -> count / 2);
      countsByLink.values().removeIf(count -> count == 0);
    }
  }

  private static boolean isBlockedDownward(Member member) {
    return (member.channel & 1) == 1
        && member.getWeight() == 1
        && !member.isRepeat
        && member.responsibility >= MIN_RESPONSIBILITY
        && member.flow.record.getBand() > Severity.MEDIUM;
  }

  private void addFlow(Member member, int link, Topology topology) {
    OutlierFlow record = member.flow.record;
    int lowerDevice = Siblings.getEndDevice(topology, link, 0);
    flowCount++;
    for (int index = 0; index < record.hops().length; index++) {
      int hop = record.hops()[index];
      int other = hop >> 2;
      // Channels 0 and 1 are those of the data, and 2 and 3 those of the ACKs.
      if ((hop & 2) == (member.channel & 2)
          && record.isCertain(index)
          && other != link
          && !topology.isHostLink(other)) {
        countsByLink.mergeInt(other, 1, Integer::sum);
      }
    }
    // The ACKs have no hop on a host's link.
    int receiver = member.channel == 1 ? record.destinationHost() : record.sourceHost();
    if (topology.isAttached(receiver, lowerDevice)) {
      topology
          .listLinks(receiver)
          .filter(other -> Siblings.getEndDevice(topology, other, 1) == lowerDevice)
          .limit(1)
          .forEach(other -> countsByLink.mergeInt(other, 1, Integer::sum));
    }
  }

  void clearCounts() {
    countsByLink.clear();
    flowCount = 0;
  }

  void writeTo(BinaryWriter writer) {
    writer.writeVarLong(flowCount).writeVarLong(countsByLink.size());
    countsByLink.forEach((link, count) -> writer.writeVarLong(link).writeVarLong(count));
  }

  void addFrom(BinaryReader reader) {
    flowCount = reader.readVarInt();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      countsByLink.put(reader.readVarInt(), reader.readVarInt());
    }
  }
}
