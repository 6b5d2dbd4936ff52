package io.waveline.detector.localization;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.detector.localization.WindowEvidence.SlowFlow;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * An episode's slow flows of an uplink, by the multihomed host below it. When cables of such hosts
 * fail, their other cables keep most of their flows healthy, and the slow ones can have an uplink
 * of the cables' switch in common. A fault of that uplink would slow the switch's other hosts too.
 */
final class CablesInSeries {
  /** The suspected hosts must have this share of at least this many slow flows. */
  private static final double MIN_SLOW_FLOW_SHARE = 0.9;

  private static final int MIN_SLOW_FLOW_COUNT = 8;

  /** Hosts have different traffic, so a fault of the uplink may slow some this much more often. */
  private static final double MAX_HOST_RATE_RATIO = 1.5;

  /** By the first link of a host. */
  private final Map<Integer, HostFlows> sums = new TreeMap<>();

  /**
   * @param slowCount the host's slow flows that the uplink explains
   * @param flowCount the flows of the host's cables to the uplink's switch
   */
  private record HostFlows(float slowCount, float flowCount) {
    static final HostFlows NONE = new HostFlows(0, 0);

    HostFlows addFlows(HostFlows other) {
      return new HostFlows(slowCount + other.slowCount, flowCount + other.flowCount);
    }
  }

  void addWindow(WindowEvidence evidence, Observation observation) {
    Topology topology = observation.getTopology();
    int[] cables = listCables(evidence.link, topology).toArray();
    if (cables.length == 0) {
      return;
    }
    for (int cable : cables) {
      float flowCount =
          observation.counts().getExposure(cable, 0, Severity.STALLED)
              + observation.counts().getExposure(cable, 1, Severity.STALLED);
      sums.merge(findFirstLink(cable, topology), new HostFlows(0, flowCount), HostFlows::addFlows);
    }
    // A flow whose data and ACKs both cross the link is two members.
    Map<SlowFlow, Double> countsByFlow = new HashMap<>();
    for (Member member : evidence.members) {
      double count = member.responsibility * member.responsibility * evidence.getScale(member);
      double addedCount = count - countsByFlow.getOrDefault(member.flow, 0.0);
      if (addedCount > 0) {
        countsByFlow.put(member.flow, count);
        OutlierFlow record = member.flow.record;
        boolean isSourceBelow = member.channel == 0 || member.channel == 3;
        sums.merge(
            topology.getUplink(isSourceBelow ? record.sourceHost() : record.destinationHost()) >> 1,
            new HostFlows((float) addedCount, 0),
            HostFlows::addFlows);
      }
    }
  }

  /**
   * Returns the cables to the switch of {@code uplink} of the fewest hosts that have nearly all its
   * slow flows. Each host after the first is a further cause, whose prior cost the health of the
   * other hosts must outweigh.
   */
  IntStream findCables(int uplink, Topology topology) {
    HostFlows total = sums.values().stream().reduce(HostFlows.NONE, HostFlows::addFlows);
    List<Integer> ranking =
        sums.keySet().stream()
            .sorted(
                Comparator.comparingDouble(
                    link -> -sums.getOrDefault(link, HostFlows.NONE).slowCount))
            .toList();
    HostFlows suspects = HostFlows.NONE;
    for (int index = 0; index < ranking.size(); index++) {
      suspects = suspects.addFlows(sums.getOrDefault(ranking.get(index), HostFlows.NONE));
      if (suspects.slowCount
          >= Math.max(MIN_SLOW_FLOW_COUNT, MIN_SLOW_FLOW_SHARE * total.slowCount)) {
        List<Integer> firstLinks = ranking.subList(0, index + 1);
        return index == 0
                || compareWithOtherHosts(suspects, total) >= CauseSelection.CAUSE_COST * index
            ? listCables(uplink, topology)
                .filter(cable -> firstLinks.contains(findFirstLink(cable, topology)))
            : IntStream.empty();
      }
    }
    return IntStream.empty();
  }

  /** Returns the evidence in nats that {@code suspects} are slower than the uplink accounts for. */
  private static double compareWithOtherHosts(HostFlows suspects, HostFlows total) {
    double otherSlowCount = total.slowCount - suspects.slowCount;
    return CableComparison.compareRates(
        suspects.slowCount,
        Math.max(suspects.slowCount, suspects.flowCount),
        otherSlowCount,
        Math.max(otherSlowCount, total.flowCount - suspects.flowCount),
        MAX_HOST_RATE_RATIO);
  }

  private static IntStream listCables(int uplink, Topology topology) {
    return !topology.hasMultihomedHosts() || topology.isHostLink(uplink)
        ? IntStream.empty()
        : topology
            .listLinks(topology.getSourceDevice(2 * uplink))
            .filter(cable -> topology.isHostLink(cable) && topology.isMultihomedLink(cable));
  }

  private static int findFirstLink(int cable, Topology topology) {
    return topology.getUplink(topology.getSourceDevice(2 * cable)) >> 1;
  }

  void renumberLinks(IntUnaryOperator mapLink) {
    TopologyChange.replaceKeys(sums, mapLink);
  }

  void clearSums() {
    sums.clear();
  }

  void halveSums() {
    sums.replaceAll((_, sum) -> new HostFlows(sum.slowCount / 2, sum.flowCount / 2));
  }

  void writeTo(BinaryWriter writer) {
    writer.writeList(
        sums.entrySet(),
        (entry, _) ->
            writer
                .writeVarLong(entry.getKey())
                .writeFloat(entry.getValue().slowCount)
                .writeFloat(entry.getValue().flowCount));
  }

  void readFrom(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      sums.put(reader.readVarInt(), new HostFlows(reader.readFloat(), reader.readFloat()));
    }
  }
}
