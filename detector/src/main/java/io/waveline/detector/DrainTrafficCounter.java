package io.waveline.detector;

import io.waveline.detector.localization.WindowEvidence;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import io.waveline.window.drain.DrainTraffic;
import io.waveline.window.drain.FlowCounts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Counts one window's flows on drained links and on their replacements.
 *
 * <p>{@link LinkCounts} omit the slow flows that cross an established cause elsewhere. They are
 * added here, or the drain of a wrong link would seem to help as soon as the right one is named.
 */
final class DrainTrafficCounter {
  private record MaskedOutlier(int cause, int band, double count, double scale) {}

  private final Observation observation;
  private final Topology topology;
  private final Map<Integer, List<MaskedOutlier>> maskedOutliersByLink = new HashMap<>();

  /** {@code links} are those that will be counted, or {@link Topology#NONE}. */
  DrainTrafficCounter(Observation observation, Collection<WindowEvidence> candidates, int[] links) {
    this.observation = observation;
    topology = observation.getTopology();
    BitSet countedLinks = new BitSet();
    Arrays.stream(links)
        .filter(link -> link != Topology.NONE)
        .flatMap(link -> IntStream.concat(IntStream.of(link), listReplacements(link)))
        .forEach(countedLinks::set);
    BitSet causes = (BitSet) observation.maskedLinks().clone();
    causes.andNot(observation.model().findSlowHostLinks());
    for (WindowEvidence evidence : candidates) {
      if (causes.get(evidence.link)) {
        evidence.crossings.forEach(
            flow -> addMaskedOutlier(flow.record, evidence, causes, countedLinks));
      }
    }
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

  DrainTraffic countTraffic(int link, List<String> ignoredLinks) {
    if (observation.hidesRecovery(link)) {
      return DrainTraffic.ZERO;
    }
    IntPredicate isCounted =
        other -> other != link && !ignoredLinks.contains(topology.getLinkId(other));
    return new DrainTraffic(
        countFlows(link, isCounted),
        listReplacements(link)
            .filter(other -> isCounted.test(other) && !observation.hidesRecovery(other))
            .mapToObj(other -> countFlows(other, isCounted))
            .reduce(FlowCounts.ZERO, FlowCounts::addCounts),
        1);
  }

  private void addMaskedOutlier(
      OutlierFlow flow, WindowEvidence cause, BitSet causes, BitSet countedLinks) {
    int[] hops = flow.hops();
    for (int index = 0; index < hops.length; index++) {
      int link = hops[index] / LinkCounts.CHANNEL_COUNT;
      if (!countedLinks.get(link)
          || hops[index] % LinkCounts.CHANNEL_COUNT >= 2
          || observation.maskedLinks().get(link)
          || !flow.isMasked()
          || flow.hash() >= cause.fractions[flow.getBand()] * OutlierFlow.HASH_RANGE) {
        continue;
      }
      long causeCount =
          Arrays.stream(hops)
              .map(hop -> hop / LinkCounts.CHANNEL_COUNT)
              .filter(causes::get)
              .distinct()
              .count();
      double scale = 1 / cause.fractions[flow.getBand()];
      double count =
          scale * flow.weights()[index] / LinkRows.FULL_WEIGHT / (double) Math.max(1, causeCount);
      maskedOutliersByLink
          .computeIfAbsent(link, _ -> new ArrayList<>())
          .add(new MaskedOutlier(cause.link, flow.getBand(), count, scale));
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
      for (MaskedOutlier outlier : maskedOutliersByLink.getOrDefault(link, List.of())) {
        if (outlier.band == band && isCauseCounted.test(outlier.cause)) {
          tail =
              tail.addCounts(
                  new FlowCounts.Tail(
                      outlier.count, 0, dispersion * outlier.scale * outlier.count));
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
