package io.waveline.detector.diagnostics;

import io.waveline.common.BinaryReader;
import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.localization.ReportedInterfaces;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.sampling.AckSensitivity;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import io.waveline.window.verdict.Diagnostics.RecordCounts;
import io.waveline.window.verdict.UnmonitoredLinks.Cause;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The localizer's side of the {@link DiagnosticsPass}. The passes run before inference, so the open
 * alarms, the contradicted ports and the sampled ACKs in their requests are those of the window
 * before.
 */
public final class LinkDiagnostics {
  private static final Section SECTION = new Section("link_diagnostics", 1);

  /** A smaller share of unusable records does not explain why links lack records. */
  private static final double MIN_EXPLAINING_SHARE = 0.05;

  // What the next requests carry.
  private BitSet standbyLinks = new BitSet();
  private AckSensitivity acks = AckSensitivity.NONE;

  /** False after a checkpoint without partitions, which has no {@link #SECTION}. */
  private boolean hasMeasuredAcks;

  public LinkDiagnostics(Checkpoint previous, WindowContext context) {
    previous.readSection(SECTION, reader -> reader).ifPresent(this::readState);
    if (context.hasNewTopology()) {
      // The next counter samples show the standbys again.
      standbyLinks.clear();
    }
  }

  private void readState(BinaryReader reader) {
    standbyLinks = RangeIndex.readLinks(reader);
    acks = AckSensitivity.readFrom(reader);
    hasMeasuredAcks = true;
  }

  public void writeTo(Checkpoint checkpoint) {
    checkpoint.writeSection(
        SECTION,
        writer -> {
          RangeIndex.ofCount(standbyLinks.length()).writeLinks(writer, standbyLinks);
          acks.writeTo(writer);
        });
  }

  /** Returns each link partition's request in a window that is not analyzed. */
  public List<byte[]> createRequests(
      PartitionLayout layout, Topology topology, boolean isWarmingUp) {
    return encodeRequests(
        layout,
        topology,
        new DiagnosticsRequest(isWarmingUp, standbyLinks, Optional.empty(), Optional.empty()));
  }

  /**
   * Returns each link partition's request.
   *
   * @param distrustedSwitches those whose records contradict their routes, including this window's
   */
  public List<byte[]> createRequests(
      PartitionLayout layout,
      Observation observation,
      CounterMap statistics,
      Supplier<LossResponse> lossResponse,
      Watchlist watchlist,
      BitSet distrustedSwitches) {
    return encodeRequests(
        layout,
        observation.getTopology(),
        new DiagnosticsRequest(
            observation.isWarmingUp(),
            standbyLinks,
            observation.isWarmingUp()
                ? Optional.empty()
                : Optional.of(
                    new DiagnosticsRequest.Losses(lossResponse.get(), acks, hasMeasuredAcks)),
            observation.coverage().isComplete() && observation.getTopology().getHostCount() > 0
                ? Optional.of(
                    describeWindow(observation, statistics, watchlist, distrustedSwitches))
                : Optional.empty()));
  }

  private static List<byte[]> encodeRequests(
      PartitionLayout layout, Topology topology, DiagnosticsRequest request) {
    return IntStream.range(0, layout.getLinkPartitionCount())
        .mapToObj(
            partition ->
                request.encode(
                    RangeIndex.of(layout.getLinks(partition)),
                    layout.getEndDevices(partition, topology)))
        .toList();
  }

  private static DiagnosticsRequest.Window describeWindow(
      Observation observation,
      CounterMap statistics,
      Watchlist watchlist,
      BitSet distrustedSwitches) {
    Topology topology = observation.getTopology();
    BitSet contradictedSwitches = (BitSet) distrustedSwitches.clone();
    watchlist.ports.findContradictedSwitches().keySet().forEach(contradictedSwitches::set);
    BitSet maskedDevices = new BitSet();
    observation.maskedLinks().stream()
        .flatMap(link -> IntStream.of(2 * link, 2 * link + 1))
        .map(topology::getSourceDevice)
        .forEach(maskedDevices::set);
    BitSet unobservedLinks = new BitSet();
    observation
        .listUnobservedLinks()
        .filter(observation::isUnobserved)
        .forEach(unobservedLinks::set);
    BitSet impairedLinks = new BitSet();
    watchlist.listOpenAlarms().alarms().forEach(alarm -> impairedLinks.set(alarm.link()));
    watchlist.advisories.listLeadingLinks(topology).forEach(impairedLinks::set);
    RecordCounts records = countRecords(statistics);
    DiagnosticsRequest.Fabric fabric =
        new DiagnosticsRequest.Fabric(
            records.scored() > 0,
            findUnusableCause(records, 0.5, observation),
            Objects.requireNonNullElse(
                findUnusableCause(records, MIN_EXPLAINING_SHARE, observation),
                Cause.STOPPED_RECORDS),
            observation.coverage().findUncoveredSwitches(),
            contradictedSwitches,
            maskedDevices,
            ReportedInterfaces.of(statistics));
    return new DiagnosticsRequest.Window(fabric, unobservedLinks, impairedLinks, statistics);
  }

  public static RecordCounts countRecords(CounterMap statistics) {
    return new RecordCounts(
        statistics.get(Statistic.SCORED.getKey()),
        statistics.get(Statistic.UNSCORABLE.getKey()) - statistics.get(Statistic.EXCLUDED.getKey()),
        statistics.get(Statistic.REDUNDANT.getKey()),
        statistics.get(Statistic.UNKNOWN_HOST.getKey()),
        statistics.get(Statistic.UNTRACEABLE.getKey()),
        statistics.get(Statistic.AMBIGUOUS.getKey()),
        statistics.get(Statistic.OPAQUE.getKey()));
  }

  private static @Nullable Cause findUnusableCause(
      RecordCounts records, double minShare, Observation observation) {
    long largestCount =
        Math.max(records.unknownHost(), Math.max(records.untraceable(), records.ambiguous()));
    long totalCount = records.scored() + records.unscorable() + records.unknownHost();
    if ((double) largestCount <= minShare * (double) totalCount) {
      return null;
    }
    if (largestCount == records.untraceable()) {
      return Cause.UNTRACEABLE;
    }
    if (largestCount == records.unknownHost()) {
      return Cause.UNKNOWN_HOSTS;
    }
    return observation.unknownRoutes().hasRecentSpan() ? Cause.UNKNOWN_ROUTES : Cause.AMBIGUOUS;
  }

  /** Combines the partitions' {@code replies} in a window that is not analyzed. */
  public LinkReport createReport(
      PartitionLayout layout, List<byte[]> replies, WindowContext context, boolean hasRecords) {
    standbyLinks = new BitSet();
    return LinkReport.ofUnclassifiedLinks(
        mergeReplies(layout, replies, context),
        context.topology(),
        hasRecords ? Cause.INCOMPLETE_WINDOW : Cause.NO_RECORDS);
  }

  /**
   * Combines the partitions' {@code replies} with what the port counters and inference have shown.
   *
   * @param upLinks those whose port counters of this window show a working port
   */
  public LinkReport createReport(
      PartitionLayout layout,
      List<byte[]> replies,
      Observation observation,
      Watchlist watchlist,
      BitSet upLinks) {
    Topology topology = observation.getTopology();
    DiagnosticsReply merged = mergeReplies(layout, replies, observation.context());
    acks = watchlist.switches.getAckSensitivity();
    standbyLinks = merged.stoppedCables.get(0, topology.getHostLinkCount());
    standbyLinks.and(upLinks);
    if (!observation.coverage().isComplete() || topology.getHostCount() == 0) {
      return LinkReport.ofUnclassifiedLinks(merged, topology, Cause.INCOMPLETE_WINDOW);
    }
    BitSet idleLinks = (BitSet) merged.stoppedCables.clone();
    idleLinks.andNot(standbyLinks);
    watchlist
        .switches
        .ports
        .listTrackedLinks()
        .filter(link -> merged.unnamedCables.get(link))
        .filter(link -> watchlist.describePorts(link, topology).isDown())
        .forEach(idleLinks::set);
    merged.linksByCause.values().forEach(idleLinks::andNot);
    merged.getLinks(Cause.UNCOVERED_LINKS).or(idleLinks);
    BitSet tiedLinks = watchlist.getMaintenanceTies().getTiedLinks();
    merged.linksByCause.values().forEach(links -> links.andNot(tiedLinks));
    merged.getLinks(Cause.MAINTENANCE).or(tiedLinks);
    return LinkReport.ofClassifiedLinks(merged, topology);
  }

  private static DiagnosticsReply mergeReplies(
      PartitionLayout layout, List<byte[]> replies, WindowContext context) {
    DiagnosticsReply merged = new DiagnosticsReply(context, RangeIndex.of(context.topology()));
    for (int partition = 0; partition < replies.size(); partition++) {
      merged.addPartition(replies.get(partition), RangeIndex.of(layout.getLinks(partition)));
    }
    return merged;
  }
}
