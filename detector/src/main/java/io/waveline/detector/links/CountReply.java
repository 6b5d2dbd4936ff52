package io.waveline.detector.links;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.baseline.LinkSums;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.fabric.Topology;
import java.util.List;

/** What the localizer needs from the counts of all links to adapt the null model. */
public record CountReply(boolean hasOpaqueFlows, LinkSums sums) {
  static void writeReply(
      BinaryWriter writer, Topology topology, LinkCounts counts, RangeIndex links) {
    LinkSums.writeSums(writer.writeBoolean(counts.hasOpaqueFlows()), topology, counts, links);
  }

  public static CountReply merge(List<LinkReply> replies, Topology topology) {
    boolean hasOpaqueFlows = false;
    LinkSums sums = new LinkSums(topology);
    for (LinkReply reply : replies) {
      BinaryReader reader = new BinaryReader(reply.body());
      hasOpaqueFlows |= reader.readBoolean();
      sums.addFrom(reader);
    }
    return new CountReply(hasOpaqueFlows, sums);
  }
}
