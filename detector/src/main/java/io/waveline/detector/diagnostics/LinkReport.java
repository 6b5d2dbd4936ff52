package io.waveline.detector.diagnostics;

import io.waveline.fabric.Topology;
import io.waveline.window.verdict.DetectableLosses;
import io.waveline.window.verdict.Diagnostics.UncoveredLink;
import io.waveline.window.verdict.LinkSet;
import io.waveline.window.verdict.UnmonitoredLinks;
import io.waveline.window.verdict.UnmonitoredLinks.Cause;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The diagnostics of all links in one window.
 *
 * @param uncoveredLinks the uncovered links with the fewest records
 * @param detectableLosses null in the warm-up, and in a window that is not analyzed
 */
public record LinkReport(
    int uncoveredCount,
    List<UncoveredLink> uncoveredLinks,
    UnmonitoredLinks unmonitoredLinks,
    @Nullable DetectableLosses detectableLosses) {

  static LinkReport ofUnclassifiedLinks(DiagnosticsReply reply, Topology topology, Cause cause) {
    return create(
        reply,
        topology,
        UnmonitoredLinks.ofAll(
            topology.getLinkCount(), topology.getHostCount() == 0 ? Cause.NO_HOSTS : cause));
  }

  static LinkReport ofClassifiedLinks(DiagnosticsReply reply, Topology topology) {
    List<UnmonitoredLinks.Group> groups =
        reply.linksByCause.entrySet().stream()
            .filter(entry -> !entry.getValue().isEmpty())
            .map(
                entry ->
                    new UnmonitoredLinks.Group(
                        entry.getKey(),
                        entry.getValue().cardinality(),
                        entry.getValue().stream()
                            .limit(DiagnosticsReply.MAX_LIST_LENGTH)
                            .mapToObj(topology::getLinkId)
                            .toList()))
            .toList();
    BitSet allLinks = new BitSet();
    reply.linksByCause.values().forEach(allLinks::or);
    return create(
        reply,
        topology,
        new UnmonitoredLinks(topology.getLinkCount(), groups, LinkSet.encodeLinks(allLinks)));
  }

  private static LinkReport create(
      DiagnosticsReply reply, Topology topology, UnmonitoredLinks unmonitoredLinks) {
    return new LinkReport(
        reply.uncoveredCount,
        reply
            .sparsestLinks
            .longStream()
            .mapToObj(
                packed ->
                    new UncoveredLink(
                        topology.getLinkId((int) packed), (packed >> Integer.SIZE) / 1000.0))
            .toList(),
        unmonitoredLinks,
        findDetectableLosses(reply));
  }

  private static @Nullable DetectableLosses findDetectableLosses(DiagnosticsReply reply) {
    int sampledCount = Arrays.stream(reply.sampledStepCounts).sum();
    if (sampledCount == 0) {
      return null;
    }
    int medianStep = 0;
    for (int count = reply.sampledStepCounts[0]; count <= sampledCount / 2; ) {
      count += reply.sampledStepCounts[++medianStep];
    }
    return new DetectableLosses(
        DetectableLosses.findRate(medianStep),
        reply.steps.length == 0 ? null : DetectableLosses.encodeSteps(reply.steps));
  }
}
