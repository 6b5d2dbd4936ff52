package io.waveline.detector.ports;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.scoring.LinkSpeeds;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Checks the octet counters of ports against the flow records. A port counts at least the traffic
 * that has records, so one that counts less misses some, such as all that bypasses its CPU. The
 * records of one link are a noisy sample, so only a whole switch can show a small shortfall.
 */
final class LoadCheck {
  /** A full port that counts less than this share of its octets would appear half empty. */
  private static final double MIN_SWITCH_SHARE = 0.5;

  private static final double MIN_PORT_SHARE = 0.1;

  /** A switch changes its state if this many more of its ports' directions vote for that. */
  private static final int MIN_VOTE_MARGIN = 3;

  /** Bounds the work of a window. Larger fabrics are checked in rotation. */
  private static final int MAX_SWITCHES_PER_WINDOW = 1024;

  /** Twice the resolution of {@link UsualLoads}. */
  private static final double MIN_MEASURED_UTILIZATION = 2e-3;

  /** The ports of the switches whose long-term counts are too low. */
  private final BitSet undercountingPorts = new BitSet();

  /** By tracked port that counts too little: the recorded utilization of its input. */
  private final Map<Integer, Float> recordedInputUtilizations = new TreeMap<>();

  private int nextSwitch;

  /** Returns the links that the next {@link #checkSwitches} reads. */
  IntStream listNextLinks(Topology topology) {
    int switchCount = topology.getSwitchCount();
    return IntStream.range(0, Math.min(switchCount, MAX_SWITCHES_PER_WINDOW))
        .flatMap(index -> topology.listLinks((nextSwitch + index) % switchCount));
  }

  /** Checks the next switches of the rotation. */
  void checkSwitches(Topology topology, UsualLoads countedLoads, RecordedLoads recordedLoads) {
    int switchCount = topology.getSwitchCount();
    for (int index = 0; index < Math.min(switchCount, MAX_SWITCHES_PER_WINDOW); index++) {
      int device = nextSwitch % switchCount;
      nextSwitch = device + 1;
      int margin =
          topology
              .listEgressLinks(device)
              .filter(port -> !mayBeStandby(port >> 1, topology))
              .filter(port -> recordedLoads.isActive(port >> 1))
              .map(
                  port ->
                      countVote(countedLoads, recordedLoads, port, port)
                          + countVote(countedLoads, recordedLoads, port, port ^ 1))
              .sum();
      if (Math.abs(margin) >= MIN_VOTE_MARGIN) {
        topology.listEgressLinks(device).forEach(port -> undercountingPorts.set(port, margin > 0));
      }
    }
  }

  /** Returns 1 if {@code port} counts too little of {@code directedLink}, -1 if not, or 0. */
  private static int countVote(
      UsualLoads countedLoads, RecordedLoads recordedLoads, int port, int directedLink) {
    double counted = countedLoads.getPortUtilization(port, directedLink);
    double minimum = MIN_SWITCH_SHARE * recordedLoads.getBaselineUtilization(directedLink);
    if (counted == 0 || minimum < MIN_MEASURED_UTILIZATION) {
      return 0;
    }
    return counted < minimum ? 1 : -1;
  }

  /** Tracing gives a share of a host's load to each of its cables, used or not. */
  private static boolean mayBeStandby(int link, Topology topology) {
    return topology.isHostLink(link) && topology.isRedundantLink(link);
  }

  /** Checks the latest interval of each of {@code ports}. */
  void checkIntervals(
      Collection<TrackedPort> ports,
      Topology topology,
      UsualLoads countedLoads,
      RecordedLoads recordedLoads) {
    recordedInputUtilizations.clear();
    for (TrackedPort tracked : ports) {
      int port = tracked.latest().port();
      double speedGbps = LinkSpeeds.getSpeedGbps(topology, port >> 1);
      boolean isTooLow =
          tracked
              .listTraffic()
              .anyMatch(
                  traffic ->
                      traffic.computeUtilization(speedGbps)
                          < computeMinUtilization(
                              countedLoads, recordedLoads, port, traffic.directedLink()));
      if (isTooLow || undercountingPorts.get(port)) {
        recordedInputUtilizations.put(port, (float) recordedLoads.getBaselineUtilization(port ^ 1));
      }
    }
  }

  /**
   * A fault can stop a link's traffic, which the window's records then show too. One window is too
   * noisy to clear a port that has never counted enough.
   */
  private static double computeMinUtilization(
      UsualLoads countedLoads, RecordedLoads recordedLoads, int port, int directedLink) {
    double counted = countedLoads.getPortUtilization(port, directedLink);
    double baseline = recordedLoads.getBaselineUtilization(directedLink);
    boolean mayHaveFallen =
        counted == 0
            ? !recordedLoads.isActive(port >> 1)
            : counted >= Math.max(MIN_PORT_SHARE * baseline, MIN_MEASURED_UTILIZATION);
    return MIN_PORT_SHARE
        * (mayHaveFallen
            ? Math.min(baseline, recordedLoads.getWindowUtilization(directedLink))
            : baseline);
  }

  /** Returns whether {@code port} counts less than the flow records show. */
  boolean isUndercounting(int port) {
    return undercountingPorts.get(port) || recordedInputUtilizations.containsKey(port);
  }

  /** Returns the {@code input} of a tracked port with at least the octets that the records show. */
  PortTraffic correctInput(PortTraffic input, Topology topology) {
    return input.withMinUtilization(
        recordedInputUtilizations.getOrDefault(input.directedLink() ^ 1, 0f),
        LinkSpeeds.getSpeedGbps(topology, input.directedLink() >> 1));
  }

  IntStream listUndercountingDevices(Topology topology) {
    return IntStream.concat(
            undercountingPorts.stream(),
            recordedInputUtilizations.keySet().stream()
                .mapToInt(Integer::intValue)
                .filter(port -> !mayBeStandby(port >> 1, topology)))
        .map(topology::getSourceDevice)
        .sorted()
        .distinct();
  }

  void copyResults(LoadCheck source, TopologyChange change) {
    source.undercountingPorts.stream()
        .map(change::mapDirectedLink)
        .filter(port -> port != Topology.NONE)
        .forEach(undercountingPorts::set);
    recordedInputUtilizations.putAll(
        TopologyChange.mapKeys(source.recordedInputUtilizations, change::mapDirectedLink));
  }

  void writeTo(BinaryWriter writer) {
    Codecs.writeBitSet(writer.writeVarLong(nextSwitch), undercountingPorts);
    writer.writeList(
        recordedInputUtilizations.entrySet(),
        (entry, _) -> writer.writeVarLong(entry.getKey()).writeFloat(entry.getValue()));
  }

  void readResults(BinaryReader reader) {
    nextSwitch = reader.readVarInt();
    undercountingPorts.or(Codecs.readBitSet(reader));
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      recordedInputUtilizations.put(reader.readVarInt(), reader.readFloat());
    }
  }
}
