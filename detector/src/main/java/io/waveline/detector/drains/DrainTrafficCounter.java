package io.waveline.detector.drains;

import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.detector.scoring.Severity;
import io.waveline.drain.state.DrainTraffic;
import io.waveline.drain.state.FlowCounts;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Counts one window's flows on drained links and on their replacements.
 *
 * <p>The slow flows of another fault must count alike before and after the drain, but {@link
 * LinkCounts} omit them only while that fault is masked. Those of a fault that was known at the
 * request are therefore always left out. Those of any other are always counted, or the drain of a
 * wrong link would seem to help as soon as the right one is named.
 */
final class DrainTrafficCounter {
  /** A window does not count if more of its records are slow flows that may cross a known fault. */
  static final double MAX_AMBIGUOUS_SHARE = 0.01;

  /**
   * A slow flow of a counted link that crosses {@code cause} with {@code probability}.
   *
   * @param isOmitted whether the link's counts lack it
   */
  private record ForeignOutlier(
      int cause, int band, double count, double scale, double probability, boolean isOmitted) {}

  private final Observation observation;
  private final Topology topology;
  private final IntPredicate isNamed;
  private final boolean isFabricPacketSampled;
  private final Map<Integer, List<ForeignOutlier>> foreignOutliersByLink = new HashMap<>();

  /** {@code links} are those that will be counted, or {@link Topology#NONE}. */
  DrainTrafficCounter(
      Observation observation,
      Collection<WindowEvidence> candidates,
      IntPredicate isNamed,
      int[] links) {
    this.isNamed = isNamed;
    this.observation = observation;
    topology = observation.getTopology();
    isFabricPacketSampled = isPacketSampled(IntStream.range(0, topology.getSwitchCount()));
    BitSet countedLinks = new BitSet();
    Arrays.stream(links)
        .filter(link -> link != Topology.NONE)
        .flatMap(link -> IntStream.concat(IntStream.of(link), listReplacements(link)))
        .forEach(countedLinks::set);
    BitSet maskedCauses = (BitSet) observation.maskedLinks().clone();
    maskedCauses.andNot(observation.model().findSlowHostLinks());
    IntPredicate isFault = isNamed.or(maskedCauses::get);
    for (WindowEvidence evidence : candidates) {
      if (isFault.test(evidence.link)) {
        evidence.getCrossingFlows().stream()
            .distinct()
            .map(flow -> flow.record)
            .forEach(
                flow ->
                    addForeignOutlier(
                        flow,
                        evidence,
                        flow.isMasked() ? maskedCauses::get : isFault,
                        countedLinks));
      }
    }
  }

  /**
   * Returns the named or masked links of the lower switch, which include its slow hosts, and the
   * other faults that slow flows of the link or its replacements.
   */
  IntStream listKnownFaults(int link) {
    IntStream causes =
        IntStream.concat(IntStream.of(link), listReplacements(link))
            .flatMap(
                counted ->
                    foreignOutliersByLink.getOrDefault(counted, List.of()).stream()
                        .mapToInt(ForeignOutlier::cause));
    int device = topology.getSourceDevice(2 * link);
    IntStream neighbors =
        IntStream.range(0, topology.getPortCount(device))
            .map(port -> topology.getEgressLink(device, port) >> 1)
            .filter(isNamed.or(observation.maskedLinks()::get));
    return IntStream.concat(neighbors, causes).filter(fault -> fault != link).distinct();
  }

  /** Returns the other links from the lower end of {@code link} to the tier of its upper end. */
  IntStream listReplacements(int link) {
    int device = topology.getSourceDevice(2 * link);
    int tier = topology.getTier(topology.getTargetDevice(2 * link));
    return IntStream.range(0, topology.getPortCount(device))
        .map(port -> topology.getEgressLink(device, port))
        .filter(
            egress ->
                egress >> 1 != link && topology.getTier(topology.getTargetDevice(egress)) == tier)
        .map(egress -> egress >> 1);
  }

  /** Returns the records of {@code links} among the slow flows of {@code causes}. */
  static double countSlowFlows(Stream<WindowEvidence> causes, BitSet links) {
    return causes
        .flatMapToDouble(
            cause ->
                cause.getCrossingFlows().stream()
                    .distinct()
                    .map(flow -> flow.record)
                    .filter(flow -> isSampled(flow, cause))
                    .mapToDouble(flow -> sumWeights(flow, links) / cause.fractions[flow.getBand()]))
        .reduce(0, Double::sum);
  }

  private static boolean isSampled(OutlierFlow flow, WindowEvidence cause) {
    return flow.hash() < cause.fractions[flow.getBand()] * OutlierFlow.HASH_RANGE;
  }

  private static double sumWeights(OutlierFlow flow, BitSet links) {
    int[] hops = flow.hops();
    return IntStream.range(0, hops.length)
            .filter(index -> hops[index] % LinkCounts.CHANNEL_COUNT < 2)
            .filter(index -> links.get(hops[index] / LinkCounts.CHANNEL_COUNT))
            .map(index -> flow.weights()[index])
            .sum()
        / (double) LinkRows.FULL_WEIGHT;
  }

  DrainTraffic countTraffic(int link, List<String> ignoredLinks) {
    if (observation.hidesRecovery(link)) {
      return DrainTraffic.ZERO;
    }
    IntPredicate isCounted =
        other -> other != link && !ignoredLinks.contains(topology.getLinkId(other));
    int[] replacements =
        listReplacements(link)
            .filter(other -> isCounted.test(other) && !observation.hidesRecovery(other))
            .toArray();
    FlowCounts replacementCounts =
        Arrays.stream(replacements)
            .mapToObj(other -> countFlows(other, isCounted))
            .reduce(FlowCounts.ZERO, FlowCounts::addCounts);
    double ambiguousCount =
        Arrays.stream(replacements)
            .boxed()
            .flatMap(other -> foreignOutliersByLink.getOrDefault(other, List.of()).stream())
            .filter(outlier -> !outlier.isOmitted && outlier.band > Severity.MILD)
            .filter(outlier -> outlier.cause != link && !isCounted.test(outlier.cause))
            .mapToDouble(outlier -> (1 - outlier.probability) * outlier.count)
            .sum();
    return ambiguousCount > MAX_AMBIGUOUS_SHARE * replacementCounts.recordCount()
        ? DrainTraffic.UNCOUNTED_WINDOW
        : new DrainTraffic(
            countFlows(link, isCounted),
            replacementCounts,
            1,
            new DrainTraffic.Validity(0, isPacketSampled(link), topology.isHostLink(link)));
  }

  /** One direction's flows come from the switches below the link, and the other's from all. */
  private boolean isPacketSampled(int link) {
    int device = topology.getSourceDevice(2 * link + (topology.isHostLink(link) ? 1 : 0));
    return isFabricPacketSampled || isPacketSampled(findSubtree(device).stream());
  }

  /** Returns the switches that {@code root} reaches without ascending, including itself. */
  private BitSet findSubtree(int root) {
    BitSet switches = new BitSet();
    switches.set(root);
    IntArrayList pending = IntArrayList.of(root);
    while (!pending.isEmpty()) {
      int device = pending.popInt();
      for (int neighbor :
          topology.listEgressLinks(device).map(topology::getTargetDevice).toArray()) {
        if (!topology.isHost(neighbor)
            && !switches.get(neighbor)
            && topology.getTier(neighbor) <= topology.getTier(device)) {
          switches.set(neighbor);
          pending.add(neighbor);
        }
      }
    }
    return switches;
  }

  /**
   * Returns whether half of the lowest exporters among {@code switches}, or more, sample packets.
   */
  private boolean isPacketSampled(IntStream switches) {
    int[] exporters = switches.filter(observation.coverage()::hasRecords).toArray();
    int minTier = Arrays.stream(exporters).map(topology::getTier).min().orElse(0);
    return Arrays.stream(exporters)
            .filter(device -> topology.getTier(device) == minTier)
            .map(FabricLayout.of(topology)::testPacketSampling)
            .average()
            .orElse(0)
        >= 0.5;
  }

  private void addForeignOutlier(
      OutlierFlow flow, WindowEvidence cause, IntPredicate isCause, BitSet countedLinks) {
    int[] hops = flow.hops();
    for (int index = 0; index < hops.length; index++) {
      int link = hops[index] / LinkCounts.CHANNEL_COUNT;
      if (!countedLinks.get(link)
          || !isCause.test(cause.link)
          || hops[index] % LinkCounts.CHANNEL_COUNT >= 2
          || observation.maskedLinks().get(link)
          || (!flow.isMasked() && isNamed.test(link))
          || !isSampled(flow, cause)) {
        continue;
      }
      long causeCount =
          Arrays.stream(hops)
              .map(hop -> hop / LinkCounts.CHANNEL_COUNT)
              .filter(isCause)
              .distinct()
              .count();
      double scale = 1 / cause.fractions[flow.getBand()];
      double count =
          scale * flow.weights()[index] / LinkRows.FULL_WEIGHT / (double) Math.max(1, causeCount);
      double probability =
          IntStream.range(0, LinkCounts.CHANNEL_COUNT)
              .mapToDouble(channel -> flow.getCrossingProbability(cause.link, channel))
              .max()
              .orElseThrow();
      foreignOutliersByLink
          .computeIfAbsent(link, _ -> new ArrayList<>())
          .add(
              new ForeignOutlier(
                  cause.link, flow.getBand(), count, scale, probability, flow.isMasked()));
    }
  }

  private FlowCounts countFlows(int link, IntPredicate isCauseCounted) {
    LinkCounts counts = observation.counts();
    List<FlowCounts.Tail> tails = new ArrayList<>();
    FlowCounts.Tail tail = FlowCounts.Tail.ZERO;
    for (int band = Severity.STALLED; band >= Severity.MILD; band--) {
      double dispersion = Math.max(1, observation.model().getDispersion(link, band));
      for (int direction = 0; direction < 2; direction++) {
        double slowCount = counts.getOutlierCount(link, direction, band);
        double expectedCount =
            counts.getExposure(link, direction, band)
                * observation.model().getRate(link, direction, band);
        tail =
            tail.addCounts(new FlowCounts.Tail(slowCount, expectedCount, dispersion * slowCount));
      }
      for (ForeignOutlier outlier : foreignOutliersByLink.getOrDefault(link, List.of())) {
        if (outlier.band == band && isCauseCounted.test(outlier.cause) == outlier.isOmitted) {
          double change =
              outlier.isOmitted
                  ? outlier.count
                  : -Math.min(outlier.probability * outlier.count, tail.slowCount());
          double samplingVariance = (outlier.scale - 1) * outlier.count;
          tail =
              tail.addCounts(
                  new FlowCounts.Tail(change, 0, dispersion * (change + samplingVariance)));
        }
      }
      tails.addFirst(tail);
    }
    return new FlowCounts(
        counts.getExposure(link, 0, Severity.STALLED)
            + counts.getExposure(link, 1, Severity.STALLED),
        tails);
  }
}
