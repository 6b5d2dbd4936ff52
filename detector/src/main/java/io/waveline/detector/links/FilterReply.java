package io.waveline.detector.links;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.baseline.CandidateFilter;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.budget.FairOrder;
import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.measurement.SwitchEvidence;
import io.waveline.detector.observation.Incasts;
import io.waveline.detector.observation.LinkView;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.volume.VolumeDrop;
import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The links that the passes over one window's counts have found. The rows of the hits come with it.
 *
 * @param floodedLinks see {@link LinkScanResults}, as for the two sets of directed links
 */
public record FilterReply(
    List<CandidateFilter.Hit> hits,
    Map<Integer, Double> floodedLinks,
    BitSet fullDirectedLinks,
    BitSet droppedDirectedLinks) {

  /** A full queue slows the flows that fill it, so one window can export as little as this. */
  private static final double MIN_QUEUE_UTILIZATION = 0.5;

  /** Advances the filter statistics of {@code links}, and runs the scans. */
  static FilterReply scanLinks(LinkView view, RangeIndex links, BitSet rankedLinks) {
    List<CandidateFilter.Hit> hits =
        CandidateFilter.filterLinks(
            view.getTopology(), view.counts(), view.model(), view.baselines());
    BitSet droppedLinks = new BitSet();
    VolumeDrop.findDroppedLinks(view).forEach(droppedLinks::set);
    Map<Integer, Double> floodedLinks = Incasts.findFloodedLinks(view);
    return new FilterReply(
        selectHits(hits, rankedLinks, floodedLinks.keySet(), view.getTopology()),
        floodedLinks,
        findFullLinks(view, links),
        droppedLinks);
  }

  public static FilterReply merge(List<LinkReply> replies, BitSet rankedLinks, Topology topology) {
    FilterReply merged =
        new FilterReply(new ArrayList<>(), new TreeMap<>(), new BitSet(), new BitSet());
    replies.forEach(reply -> merged.addFrom(new BinaryReader(reply.body())));
    return new FilterReply(
        selectHits(merged.hits, rankedLinks, merged.floodedLinks.keySet(), topology),
        merged.floodedLinks,
        merged.fullDirectedLinks,
        merged.droppedDirectedLinks);
  }

  void writeTo(BinaryWriter writer, RangeIndex links) {
    writer.writeList(
        hits,
        (hit, _) ->
            writer
                .writeVarLong(hit.link())
                .writeDouble(hit.score())
                .writeDouble(hit.previousScore()));
    links.writeMap(writer, floodedLinks, (utilization, _) -> writer.writeDouble(utilization));
    Codecs.writeInts(writer, fullDirectedLinks.stream().toArray());
    Codecs.writeInts(writer, droppedDirectedLinks.stream().toArray());
  }

  private void addFrom(BinaryReader reader) {
    hits.addAll(
        reader.readList(
            _ ->
                new CandidateFilter.Hit(
                    reader.readVarInt(), reader.readDouble(), reader.readDouble())));
    floodedLinks.putAll(RangeIndex.readMap(reader, BinaryReader::readDouble));
    Arrays.stream(Codecs.readInts(reader)).forEach(fullDirectedLinks::set);
    Arrays.stream(Codecs.readInts(reader)).forEach(droppedDirectedLinks::set);
  }

  /**
   * Returns, sorted by link, the hits of {@code rankedLinks} and two watchlists of others: the
   * strongest, and the strongest of each pod besides {@code floodedLinks}. Both keep a prefix of
   * each pod's hits, so the result is the same for partitions of any size.
   */
  private static List<CandidateFilter.Hit> selectHits(
      List<CandidateFilter.Hit> hits,
      BitSet rankedLinks,
      Set<Integer> floodedLinks,
      Topology topology) {
    List<CandidateFilter.Hit> newHits =
        hits.stream()
            .filter(hit -> !rankedLinks.get(hit.link()))
            .sorted(
                Comparator.<CandidateFilter.Hit>comparingDouble(hit -> -hit.score())
                    .thenComparingInt(CandidateFilter.Hit::link))
            .toList();
    PartitionLayout pods = PartitionLayout.of(topology, /* maxLinkCount= */ 1);
    return Stream.of(
            hits.stream().filter(hit -> rankedLinks.get(hit.link())),
            newHits.stream().limit(Watchlist.MAX_CANDIDATE_COUNT),
            FairOrder.interleaveByGroup(
                    newHits.stream().filter(hit -> !floodedLinks.contains(hit.link())).toList(),
                    hit -> pods.findLinkPartition(hit.link()))
                .stream()
                .limit(Watchlist.MAX_CANDIDATE_COUNT))
        .flatMap(selected -> selected)
        .distinct()
        .sorted(Comparator.comparingInt(CandidateFilter.Hit::link))
        .toList();
  }

  private static BitSet findFullLinks(LinkView view, RangeIndex links) {
    Topology topology = view.getTopology();
    float[] loads = view.counts().getColumn(LinkRows.LOAD);
    BitSet fullLinks = new BitSet();
    for (int slot = 0; slot < links.getLinkCount(); slot++) {
      int link = links.getLink(slot);
      // No capacity is below the stated one.
      double minLoad =
          MIN_QUEUE_UTILIZATION
              * LinkBaselines.getWindowCapacityBytes(topology, link)
              / LinkCounts.BYTES_PER_LOAD_UNIT;
      for (int direction = 0; direction < 2; direction++) {
        if (loads[2 * slot + direction] >= minLoad && isFull(2 * link + direction, view)) {
          fullLinks.set(2 * link + direction);
        }
      }
    }
    return fullLinks;
  }

  private static boolean isFull(int directedLink, LinkView view) {
    double riseUtilization =
        view.capacities().getUsualUtilization(directedLink) + SwitchEvidence.BUSY_RISE;
    return view.getUtilization(directedLink) >= Math.max(MIN_QUEUE_UTILIZATION, riseUtilization)
        || (!view.getTopology().isHostLink(directedLink >> 1)
            && Incasts.isFilledBySurge(directedLink, view));
  }
}
