package io.waveline.detector.baseline;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What inference has concluded about the links of a window that the baselines will learn.
 *
 * @param frozenLinks those that do not learn the window
 * @param driftingLinks frozen host links whose offsets learn anyway
 * @param changedLinks those that certainly have more slow flows than their baseline
 * @param acceptedLinks those whose change has just outlasted the time for its attribution
 * @param impairedLinks those that are unobserved, or frozen by an open alarm or advisory
 * @param learnedAdvisoryLinks those that learn although they have an open advisory
 * @param crossedLinks those that the slow flows of recently restored candidates cross
 * @param offsetFalls by accepted link: the fall of its host's offsets that accounts for the change
 * @param healthyOffsets by host link that has learned a fault: the offsets that it would have
 *     without it
 * @param parallelRates by core link: its {@link ParallelBaselines#findMedianRates}
 */
public record LearnDecisions(
    BitSet frozenLinks,
    BitSet driftingLinks,
    BitSet changedLinks,
    BitSet acceptedLinks,
    BitSet impairedLinks,
    BitSet learnedAdvisoryLinks,
    BitSet crossedLinks,
    Map<Integer, HostOffsets.Pair> offsetFalls,
    Map<Integer, HostOffsets.Pair> healthyOffsets,
    Map<Integer, double[]> parallelRates) {

  /** Returns the links whose baselines do not learn, after {@code restoredLinks} were restored. */
  public BitSet findFrozenLinks(Topology topology, BitSet restoredLinks) {
    BitSet links = (BitSet) frozenLinks.clone();
    links.or(restoredLinks);
    MultihomedHosts.addSiblings(topology, links);
    return links;
  }

  /** The same for the host offsets. */
  public BitSet findFrozenHostLinks(Topology topology, BitSet restoredLinks) {
    BitSet links = findFrozenLinks(topology, restoredLinks);
    links.andNot(driftingLinks);
    links.or(restoredLinks);
    MultihomedHosts.addSiblings(topology, links);
    return links;
  }

  /** Writes the decisions about {@code links}. */
  public void writeTo(BinaryWriter writer, RangeIndex links) {
    Stream.of(
            frozenLinks,
            driftingLinks,
            changedLinks,
            acceptedLinks,
            impairedLinks,
            learnedAdvisoryLinks,
            crossedLinks)
        .forEach(set -> links.writeLinks(writer, set));
    links.writeMap(writer, offsetFalls, HostOffsets.Pair::writeTo);
    links.writeMap(writer, healthyOffsets, HostOffsets.Pair::writeTo);
    links.writeMap(writer, parallelRates, (rates, _) -> Codecs.writeDoubles(writer, rates));
  }

  public static LearnDecisions readFrom(BinaryReader reader) {
    return new LearnDecisions(
        RangeIndex.readLinks(reader),
        RangeIndex.readLinks(reader),
        RangeIndex.readLinks(reader),
        RangeIndex.readLinks(reader),
        RangeIndex.readLinks(reader),
        RangeIndex.readLinks(reader),
        RangeIndex.readLinks(reader),
        RangeIndex.readMap(reader, HostOffsets.Pair::readFrom),
        RangeIndex.readMap(reader, HostOffsets.Pair::readFrom),
        RangeIndex.readMap(
            reader, _ -> Codecs.readDoubles(reader, new double[2 * Severity.BAND_COUNT])));
  }
}
