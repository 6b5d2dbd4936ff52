package io.waveline.detector.volume;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.detector.budget.Stage;
import io.waveline.detector.conclusion.Conclusion;
import io.waveline.detector.conclusion.FaultSource;
import io.waveline.detector.conclusion.Measurement;
import io.waveline.detector.localization.Location;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.topology.ParallelLinks;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.Symptom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds blackholes under packet sampling. A blocked connection sends only a few packets, so its
 * records disappear instead of becoming outliers. See {@link VolumeDrop} for the evidence.
 */
public final class MissingTraffic implements FaultSource {
  /** Drops that begin within this time at one device have one cause. */
  private static final long MAX_ONSET_DIFFERENCE_MS = 10_000;

  /** More links that drop together are those of a switch, and not one path. */
  private static final int MAX_SERIES_LENGTH = 4;

  /** Bounds the work of a window in which the links of whole switches drop. */
  private static final int MAX_PROBED_LINK_COUNT = 16;

  private static final int MAX_RECHECKED_LINK_COUNT = 8;

  /** The links that an older drop began with may have left the set for reasons of their own. */
  private static final long MAX_AGE_MS = 45_000;

  /** The operations of reading both directions of one other link. */
  private static final int NEIGHBOR_COST = 10;

  /** By directed link. */
  private final TreeMap<Integer, VolumeDrop> drops = new TreeMap<>();

  /** By directed link: the probe counts of drops that begin in the present window. */
  private final Map<Integer, Supplier<Double>> startedProbes = new TreeMap<>();

  /** By link, for the present window. */
  private final Map<Integer, Conclusion> conclusions = new TreeMap<>();

  @Override
  public Optional<Conclusion> findConclusion(int link) {
    return Optional.ofNullable(conclusions.get(link));
  }

  @Override
  public IntStream listSuspectedLinks() {
    return drops.entrySet().stream()
        .filter(entry -> entry.getValue().mayBeBlackhole())
        .mapToInt(entry -> entry.getKey() >> 1);
  }

  /** Returns the links with a drop, which each window compares with their parallel links. */
  public IntStream listDroppedLinks() {
    return drops.keySet().stream().mapToInt(directedLink -> directedLink >> 1);
  }

  /** Renumbers the drops. Those of core links are forgotten unless {@code keepsPaths}. */
  public void changeTopology(TopologyChange change, boolean keepsPaths) {
    TopologyChange.replaceKeys(
        drops,
        link ->
            (keepsPaths || change.previous().isHostLink(link >> 1))
                ? change.mapDirectedLink(link)
                : Topology.NONE);
  }

  /** Begins to measure the routes of the window's new drops, which needs no further reply. */
  public void startProbes(Observation observation) {
    long startMs = observation.context().startMs();
    observation.scans().droppedDirectedLinks().stream()
        .filter(
            link -> !observation.getTopology().isHostLink(link >> 1) && !drops.containsKey(link))
        .limit(MAX_RECHECKED_LINK_COUNT)
        .forEach(
            link ->
                startedProbes.put(
                    link,
                    observation
                        .parallelism()
                        .startTask(() -> VolumeDrop.countUsualProbes(link, startMs, observation))));
  }

  public void advanceWindow(Observation observation) {

    drops.entrySet().removeIf(entry -> entry.getValue().hasEnded(entry.getKey(), observation));
    observation.scans().droppedDirectedLinks().stream()
        .forEach(link -> drops.computeIfAbsent(link, key -> VolumeDrop.create(key, observation)));
    measureRoutes(observation);
    if (observation.coverage().isComplete()) {
      restartReturnedLinks(observation);
    }
    int probedCount = 0;
    for (Map.Entry<Integer, VolumeDrop> entry : drops.entrySet()) {
      VolumeDrop next = entry.getValue().addWindow(entry.getKey(), observation);
      boolean isNew =
          next.isBlackhole()
              && !entry.getValue().isBlackhole()
              && !observation.getTopology().isHostLink(entry.getKey() >> 1);
      if (isNew) {
        next =
            ++probedCount > MAX_PROBED_LINK_COUNT
                ? next.withProbeCount(0)
                : next.measureRoutes(entry.getKey(), observation);
      }
      boolean isUnobserved =
          !next.isBlackhole()
              && !observation.coverage().isComplete()
              && observation.context().startMs() - next.onsetMs() >= MAX_AGE_MS / 2;
      entry.setValue(
          (isUnobserved
                  || (isNew && !next.hasUsualRoutes(entry.getKey(), next.onsetMs(), observation)))
              ? next.markRerouted()
              : next);
    }

    conclusions.clear();
    Topology topology = observation.getTopology();
    List<Map.Entry<Integer, VolumeDrop>> blackholes =
        drops.entrySet().stream()
            .filter(
                entry ->
                    entry.getValue().isBlackhole()
                        && !entry.getValue().isRecovering(entry.getKey(), observation)
                        && observation.context().startMs() - entry.getValue().onsetMs()
                            < MAX_AGE_MS)
            .toList();
    for (Map.Entry<Integer, VolumeDrop> entry :
        observation
            .budget()
            .admitTasks(
                Stage.SWITCH_EVIDENCE,
                blackholes,
                entry -> estimateLocationCost(entry.getKey(), topology),
                // The deficits of cables follow.
                observation.budget().getRemainingCount(Stage.SWITCH_EVIDENCE) / 2)) {
      int link = entry.getKey();
      locateBlackhole(link, entry.getValue(), observation)
          .ifPresent(
              links ->
                  conclusions.put(
                      link >> 1, createConclusion(link, links, entry.getValue(), topology)));
    }
  }

  /** {@link #locateBlackhole} reads the parallel links, and the neighbors of a series of links. */
  private static long estimateLocationCost(int directedLink, Topology topology) {
    long portCount =
        (long) topology.getPortCount(topology.getSourceDevice(directedLink))
            + topology.getPortCount(topology.getTargetDevice(directedLink));
    return topology.isHostLink(directedLink >> 1)
        ? NEIGHBOR_COST * portCount
        : NEIGHBOR_COST
            * (MAX_SERIES_LENGTH * portCount
                + ParallelLinks.of(topology).getSet(directedLink).length);
  }

  /** Withdraws the present conclusions about links that their switches are known not to use. */
  public void removeConclusions(IntPredicate isUnusedLink) {
    conclusions.keySet().removeIf(isUnusedLink::test);
  }

  /** Measures the routes from before each onset while the routing view still has them. */
  private void measureRoutes(Observation observation) {
    observation
        .parallelism()
        .forEachElement(
            drops.tailMap(2 * observation.getTopology().getHostLinkCount()).entrySet().stream()
                .filter(entry -> entry.getValue().isUnmeasured())
                .limit(MAX_RECHECKED_LINK_COUNT)
                .toList(),
            entry -> entry.setValue(measureRoutes(entry.getKey(), entry.getValue(), observation)));
    startedProbes.clear();
  }

  private VolumeDrop measureRoutes(int directedLink, VolumeDrop drop, Observation observation) {
    Supplier<Double> probeCount = startedProbes.get(directedLink);
    return probeCount == null
        ? drop.measureRoutes(directedLink, observation)
        : drop.withProbeCount(probeCount.get());
  }

  /**
   * A drop that outlasts the drain or gap that accounted for it begins anew. Core links are probed
   * in turns.
   */
  private void restartReturnedLinks(Observation observation) {
    long startMs = observation.context().startMs();
    List<Map.Entry<Integer, VolumeDrop>> pending = new ArrayList<>();
    for (Map.Entry<Integer, VolumeDrop> entry : drops.entrySet()) {
      VolumeDrop drop = entry.getValue();
      if (drop.isRerouted() && observation.getTopology().isHostLink(entry.getKey() >> 1)) {
        entry.setValue(drop.restartAt(startMs));
      } else if (drop.isRerouted()
          && drop.usualProbeCount() > 0
          && observation.context().routing().isRouted(entry.getKey())) {
        pending.add(entry);
      }
    }
    for (int index = 0; index < Math.min(pending.size(), MAX_RECHECKED_LINK_COUNT); index++) {
      Map.Entry<Integer, VolumeDrop> entry =
          pending.get(
              Math.floorMod(
                  startMs / Windows.LENGTH_MS * MAX_RECHECKED_LINK_COUNT + index, pending.size()));
      int link = entry.getKey();
      if (entry.getValue().isRerouted()
          && entry
              .getValue()
              .hasUsualRoutes(
                  link, startMs - observation.getSliceLatencyMs(link >> 1), observation)) {
        restartSeries(link, entry.getValue().onsetMs(), observation);
      }
    }
  }

  /** Restarts the drop of {@code firstLink} and the connected ones with the same onset. */
  private void restartSeries(int firstLink, long onsetMs, Observation observation) {
    List<Integer> links = new ArrayList<>(List.of(firstLink));
    BitSet restartedLinks = new BitSet();
    while (!links.isEmpty()) {
      for (int link : listAdjacentLinks(links.removeLast(), observation.getTopology()).toArray()) {
        VolumeDrop drop = drops.get(link);
        if (drop != null
            && !restartedLinks.get(link)
            && Math.abs(drop.onsetMs() - onsetMs) <= MAX_ONSET_DIFFERENCE_MS) {
          drops.put(link, drop.restartAt(observation.context().startMs()));
          restartedLinks.set(link);
          links.add(link);
        }
      }
    }
  }

  /**
   * Links in series with a blackhole drop with it. So do those in series with a drained link, those
   * of a switch or a rack that is down, and all parallel links if their destinations are.
   */
  private Optional<List<Integer>> locateBlackhole(
      int directedLink, VolumeDrop drop, Observation observation) {
    Topology topology = observation.getTopology();
    boolean isHostLink = topology.isHostLink(directedLink >> 1);
    if (!isHostLink && !VolumeDrop.hasHealthyParallelLinks(directedLink, observation)) {
      return Optional.empty();
    }
    List<Integer> links = new ArrayList<>(List.of(directedLink >> 1));
    for (int index = 0; index < links.size(); index++) {
      for (int adjacent : listAdjacentLinks(2 * links.get(index), topology).toArray()) {
        VolumeDrop other = drops.get(adjacent);
        if (other == null
            || Math.abs(other.onsetMs() - drop.onsetMs()) > MAX_ONSET_DIFFERENCE_MS
            || links.contains(adjacent >> 1)
            || (topology.isHostLink(adjacent >> 1) && !(isHostLink && other.mayBeBlackhole()))) {
          continue;
        }
        if (isHostLink || other.isRerouted() || links.size() == MAX_SERIES_LENGTH) {
          return Optional.empty();
        }
        links.add(adjacent >> 1);
      }
    }
    return Optional.of(links);
  }

  /**
   * Returns both directions of all links of the devices of {@code directedLink}, itself included.
   */
  private static IntStream listAdjacentLinks(int directedLink, Topology topology) {
    return IntStream.of(
            topology.getSourceDevice(directedLink), topology.getTargetDevice(directedLink))
        .flatMap(
            device ->
                IntStream.range(0, topology.getPortCount(device))
                    .map(port -> topology.getEgressLink(device, port)))
        .flatMap(link -> IntStream.of(link, link ^ 1));
  }

  private static Conclusion createConclusion(
      int directedLink, List<Integer> links, VolumeDrop drop, Topology topology) {
    boolean isHostLink = topology.isHostLink(directedLink >> 1);
    Location location =
        new Location(
            links,
            Double.POSITIVE_INFINITY,
            "the sampled packets of all of these links are missing");
    return new Conclusion(
        isHostLink ? Conclusion.Kind.HOST_OR_LINK : Conclusion.Kind.LINK_FAULT,
        Symptom.BLACKHOLE,
        drop.onsetMs(),
        Topology.NONE,
        "most of the link's sampled packets are missing, "
            + (isHostLink
                ? "while connection attempts go on"
                : "although its routes and its parallel links are unchanged"),
        Optional.of(
            new Measurement(
                Source.MISSING_TRAFFIC,
                location,
                true,
                directedLink & 1,
                drop.summarizeEvidence())));
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeList(
        drops.entrySet(),
        (entry, _) -> entry.getValue().writeTo(writer.writeVarLong(entry.getKey())));
  }

  public static MissingTraffic readFrom(BinaryReader reader, int version) {
    MissingTraffic traffic = new MissingTraffic();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      traffic.drops.put(reader.readVarInt(), VolumeDrop.readFrom(reader, version));
    }
    return traffic;
  }
}
