package io.waveline.detector.volume;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.budget.Stage;
import io.waveline.detector.conclusion.Conclusion;
import io.waveline.detector.conclusion.FaultSource;
import io.waveline.detector.conclusion.Measurement;
import io.waveline.detector.localization.Hypotheses;
import io.waveline.detector.localization.Location;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.Evidence;
import io.waveline.window.verdict.Symptom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Names blackholes and flapping under packet sampling, from the flows that switches sample at each
 * port. It needs no hash, because it compares each link with its {@link ControlLinks}.
 */
public final class CableMonitor implements FaultSource {
  private static final int MAX_HISTORY_COUNT = 2048;

  /** Bounds the work of a window in which whole switches lose their traffic. */
  private static final int MAX_PROBED_LINK_COUNT = 4;

  /** Routes account for a silence if they give the link less than this part of its usual share. */
  private static final double MIN_ROUTED_SHARE = 0.5;

  /**
   * A link in series with a faulty one keeps at least this much more of its flows, or cannot be
   * told from it.
   */
  private static final double MIN_FACTOR_DIFFERENCE = 0.15;

  /** More links with one deficit are those of a switch that was drained or stopped its export. */
  private static final int MAX_SET_SIZE = 4;

  /** The operations of comparing a deficit with that of one other link. */
  private static final int NEIGHBOR_COST = 10;

  private final CableScreen screen = new CableScreen();

  // By link.
  private final Map<Integer, CableHistory> histories = new TreeMap<>();
  private final Map<Integer, FlowDeficit> deficits = new TreeMap<>();
  private final Map<Integer, Conclusion> conclusions = new TreeMap<>();

  /** Whether each link that needs to be a candidate was named and has been repaired. */
  private final Map<Integer, Boolean> repairStates = new TreeMap<>();

  /** Of the latest window; null if no switch sampled packets. */
  private @Nullable LinkFlows flows;

  /**
   * Returns the load that the link's own ports show in the latest window, which needs no hash; or
   * 0.
   */
  public double getLoadBytes(int directedLink) {
    return flows == null ? 0 : flows.getLoadBytes(directedLink);
  }

  /** Returns the link's usual share of its own and its controls' flows, or 1 if that is unknown. */
  public double computeUsualShare(int directedLink, int[] controls) {
    return flows == null ? 1 : screen.computeUsualShare(directedLink, controls);
  }

  static boolean isBundleMember(int link, Topology topology) {
    return topology.isRedundantLink(link) && !topology.isHostLink(link);
  }

  /**
   * Takes in one window.
   *
   * @param portFlows by switch, from {@link PortFlows#encodeCounts}
   * @param isUnusedLink tests whether a link's port is known to be down or out of its bundle
   */
  public void advanceWindow(
      Map<Integer, byte[]> portFlows,
      IntPredicate isCandidateLink,
      IntPredicate isUnusedLink,
      Observation observation) {
    deficits.clear();
    conclusions.clear();
    repairStates
        .entrySet()
        .removeIf(entry -> !entry.getValue() || !isCandidateLink.test(entry.getKey()));
    Topology topology = observation.getTopology();
    flows = portFlows.isEmpty() ? null : new LinkFlows(portFlows, topology);
    if (flows == null) {
      return;
    }
    CableScreen.Comparison comparison = screen.compareWindow(flows, observation.context());
    if (histories.size() >= MAX_HISTORY_COUNT / 2) {
      histories.values().removeIf(history -> history.isMoved && !history.isNamed);
    }
    for (int link : comparison.selectLinks(observation.parallelism()).toArray()) {
      if (histories.size() < MAX_HISTORY_COUNT / (observation.isExcluded(link) ? 2 : 1)) {
        histories.computeIfAbsent(link, _ -> new CableHistory(comparison.sumUsualCounts(link)));
      }
    }
    histories.forEach(
        (link, history) -> {
          history.addWindow(comparison.createWindow(link, history.usualCounts));
          history
              .findDeficit(isBundleMember(link, topology))
              .ifPresent(deficit -> deficits.put(link, deficit));
        });
    comparison.learnCounts();
    discardEndedMaintenance(observation);
    removeHealthyLinks();
    double minEvidence = Hypotheses.computeThreshold(topology) - CableScreen.SELECTION_EVIDENCE;
    markMovedLinks(minEvidence, isUnusedLink, observation);
    List<Map.Entry<Integer, FlowDeficit>> faults = new ArrayList<>();
    deficits.forEach(
        (link, deficit) -> {
          if (mayBeFault(link, deficit, isUnusedLink, topology)
              && deficit.evidence() >= minEvidence / 2) {
            repairStates.put(link, false);
            if (deficit.evidence() >= minEvidence && !observation.isUnobserved(link)) {
              faults.add(Map.entry(link, deficit));
            }
          }
        });
    for (Map.Entry<Integer, FlowDeficit> fault :
        observation
            .budget()
            .admitTasks(
                Stage.SWITCH_EVIDENCE,
                faults,
                fault -> estimateLocationCost(fault.getKey(), topology))) {
      int link = fault.getKey();
      locateDeficit(link, fault.getValue(), topology)
          .ifPresent(
              links -> {
                conclusions.put(
                    link, createConclusion(fault.getValue(), links, observation.context()));
                getHistory(link).isNamed |= links.stream().noneMatch(observation::isExcluded);
              });
    }
  }

  /** {@link #locateDeficit} reads the links of both ends, and all flapping links. */
  private long estimateLocationCost(int link, Topology topology) {
    return (long) NEIGHBOR_COST
        * (topology.getPortCount(topology.getSourceDevice(2 * link))
            + topology.getPortCount(topology.getTargetDevice(2 * link))
            + deficits.size());
  }

  private CableHistory getHistory(int link) {
    return Objects.requireNonNull(histories.get(link));
  }

  /**
   * A link in maintenance keeps its history, which explains the deficits of the links in series.
   * Both are discarded when the maintenance ends.
   */
  private void discardEndedMaintenance(Observation observation) {
    long endMs = observation.context().getEndMs();
    for (int link : List.copyOf(histories.keySet())) {
      CableHistory history = histories.get(link);
      if (history == null
          || observation.isExcluded(link)
          || endMs - history.getDurationMs() >= observation.getExcludedUntilMs(link)) {
        continue;
      }
      histories.remove(link);
      FlowDeficit deficit = deficits.remove(link);
      if (deficit == null) {
        continue;
      }
      for (int other : List.copyOf(deficits.keySet())) {
        FlowDeficit otherDeficit = Objects.requireNonNull(deficits.get(other));
        if (!getHistory(other).isNamed
            && !observation.isExcluded(other)
            && (otherDeficit.coincidesWith(deficit) || otherDeficit.isWithinOutagesOf(deficit))) {
          histories.remove(other);
          deficits.remove(other);
        }
      }
    }
  }

  /** A named or unused link stays until it has flows, because it may return with a fault. */
  private void removeHealthyLinks() {
    for (int link : List.copyOf(histories.keySet())) {
      CableHistory history = getHistory(link);
      if (!deficits.containsKey(link)
          && !history.isNew()
          && (history.hasRecentFlows() || !history.isNamed)) {
        histories.remove(link);
        if (history.isNamed) {
          repairStates.put(link, true);
        }
      }
    }
  }

  private void markMovedLinks(
      double minEvidence, IntPredicate isUnusedLink, Observation observation) {
    WindowContext context = observation.context();
    int probedCount = 0;
    for (int link : List.copyOf(deficits.keySet())) {
      FlowDeficit deficit = Objects.requireNonNull(deficits.get(link));
      CableHistory history = getHistory(link);
      boolean isLasting =
          deficit.kind() == FlowDeficit.Kind.SILENCE || deficit.kind() == FlowDeficit.Kind.PARTIAL;
      history.isRouteChecked &= isLasting;
      if (!isLasting || history.isMoved || deficit.evidence() < minEvidence / 2) {
        continue;
      }
      history.isMoved = isUnusedLink.test(link) || history.hasMovedFlows(deficit);
      if (!history.isMoved && !history.isRouteChecked && probedCount++ < MAX_PROBED_LINK_COUNT) {
        history.isRouteChecked = true;
        history.isMoved = isRerouted(link, deficit, observation);
      }
      if (history.isMoved) {
        history
            .findDeficit(isBundleMember(link, context.topology()))
            .ifPresent(revised -> deficits.put(link, revised));
      }
    }
  }

  /** Returns whether the routes avoided the link at the deficit's onset or avoid it now. */
  private boolean isRerouted(int link, FlowDeficit deficit, Observation observation) {
    WindowContext context = observation.context();
    Topology topology = context.topology();
    int direction = deficit.direction();
    if (topology.isHostLink(link) && direction == 0) {
      return false;
    }
    RouteProbes probes = new RouteProbes(observation, 2 * link + direction);
    long fromMs = context.routing().getFromMs();
    long onsetMs = Math.max(fromMs, computeOnsetMs(deficit, context));
    if (isBundleMember(link, topology)) {
      // Routes select no member, but with correlated hashes the flows that they took from the
      // bundle can be all flows of one member.
      double[] counts =
          probes.countCrossings(LongStream.of(fromMs, onsetMs, context.getEndMs())).toArray();
      return Math.min(counts[1], counts[2]) < MIN_ROUTED_SHARE * counts[0];
    }
    float[] usualCounts = getHistory(link).usualCounts;
    double minShare =
        MIN_ROUTED_SHARE
            * usualCounts[direction]
            / (usualCounts[direction] + usualCounts[2 + direction]);
    int[] controls = ControlLinks.of(topology).listDirectedControls(2 * link + direction);
    return LongStream.of(onsetMs, context.getEndMs())
        .anyMatch(timeMs -> probes.computeShare(controls, timeMs) < minShare);
  }

  /**
   * With a stated hash, {@link MissingTraffic} tells a silence from a route change that the feed
   * missed.
   */
  private boolean mayBeFault(
      int link, FlowDeficit deficit, IntPredicate isUnusedLink, Topology topology) {
    CableHistory history = getHistory(link);
    boolean hasStatedHash =
        !topology.isRedundantLink(link)
            && topology
                    .getDevice(topology.getSourceDevice(2 * link + deficit.direction()))
                    .ecmpHash()
                != EcmpHash.OPAQUE;
    return switch (deficit.kind()) {
      case OUTAGES -> false;
      case FLAPPING -> true;
      case SILENCE, PARTIAL ->
          !isUnusedLink.test(link)
              && (deficit.isProven()
                  || (history.isRouteChecked && !history.isMoved && !hasStatedHash));
    };
  }

  /**
   * Returns the links that can have caused the deficit, or nothing if another link or a switch has.
   */
  private Optional<List<Integer>> locateDeficit(int link, FlowDeficit deficit, Topology topology) {
    List<Integer> links = new ArrayList<>(List.of(link));
    IntStream adjacentLinks =
        IntStream.of(2 * link, 2 * link + 1)
            .map(topology::getSourceDevice)
            .flatMap(topology::listLinks);
    int[] neighbors =
        IntStream.concat(adjacentLinks, listFlappingLinks(deficit))
            .filter(
                other ->
                    other != link && (topology.isHostLink(link) || !topology.isHostLink(other)))
            .distinct()
            .toArray();
    for (int neighbor : neighbors) {
      FlowDeficit other = deficits.get(neighbor);
      if (other == null) {
        continue;
      }
      double difference = deficit.share().estimateFactor() - other.share().estimateFactor();
      if (!other.coincidesWith(deficit)
          && !(difference > MIN_FACTOR_DIFFERENCE && deficit.isWithinOutagesOf(other))) {
        continue;
      }
      // The choice among a bundle's or a host's cables is independent of the links in series.
      boolean isIndependent = topology.isHostLink(link) && !topology.isHostLink(neighbor);
      if (difference > MIN_FACTOR_DIFFERENCE
          && (deficit.kind() != FlowDeficit.Kind.PARTIAL
              || getHistory(neighbor).isMoved
              || isBundleMember(neighbor, topology))) {
        return Optional.empty();
      }
      if (Math.abs(difference) <= MIN_FACTOR_DIFFERENCE && !isIndependent) {
        if (getHistory(neighbor).isMoved && !deficit.isProven()) {
          return Optional.empty();
        }
        links.add(neighbor);
      }
    }
    return Optional.of(links).filter(set -> set.size() <= MAX_SET_SIZE);
  }

  /** With correlated hashes, a link several hops from a flapping one can lose most of its flows. */
  private IntStream listFlappingLinks(FlowDeficit deficit) {
    return deficit.kind() != FlowDeficit.Kind.FLAPPING
        ? IntStream.empty()
        : deficits.entrySet().stream()
            .filter(entry -> entry.getValue().kind() == FlowDeficit.Kind.FLAPPING)
            .mapToInt(Map.Entry::getKey);
  }

  private static long computeOnsetMs(FlowDeficit deficit, WindowContext context) {
    return context.getEndMs() - 1000L * (deficit.seconds().length() - PortFlows.SECOND_COUNT);
  }

  private static Conclusion createConclusion(
      FlowDeficit deficit, List<Integer> links, WindowContext context) {
    long expectedCount = Math.round(deficit.share().estimateExpectedCount());
    long missingCount = Math.max(0, expectedCount - Math.round(deficit.share().count()));
    boolean isFlapping = deficit.kind() == FlowDeficit.Kind.FLAPPING;
    return new Conclusion(
        Conclusion.Kind.LINK_FAULT,
        isFlapping ? Symptom.FLAPPING : Symptom.BLACKHOLE,
        computeOnsetMs(deficit, context),
        Topology.NONE,
        isFlapping
            ? "the link's sampled packets paused in %d of the last %d seconds, while its parallel links went on"
                .formatted(deficit.seconds().cardinality(), deficit.seconds().length())
            : "%d of about %d sampled flows are missing, and have not moved to a parallel link"
                .formatted(missingCount, expectedCount),
        Optional.of(
            new Measurement(
                deficit.isProven() ? Source.MISSING_TRAFFIC : Source.SAMPLED_SHARE,
                new Location(
                    links,
                    Double.POSITIVE_INFINITY,
                    "all of these links lack sampled packets at the same times"),
                false,
                deficit.direction(),
                new Evidence(expectedCount, missingCount, 0))));
  }

  @Override
  public IntStream listSuspectedLinks() {
    return repairStates.entrySet().stream()
        .filter(entry -> !entry.getValue())
        .mapToInt(Map.Entry::getKey);
  }

  @Override
  public Optional<Conclusion> findConclusion(int link) {
    return Optional.ofNullable(conclusions.get(link));
  }

  /** Returns whether {@code link} is silent, and its flows have moved to other links. */
  public boolean isVacated(int link) {
    FlowDeficit deficit = deficits.get(link);
    return deficit != null
        && deficit.kind() == FlowDeficit.Kind.SILENCE
        && !deficit.isProven()
        && getHistory(link).isMoved;
  }

  /** Forgets the windows of {@code link} so far, but not its usual counts. */
  public void discardDeficit(int link) {
    Optional.ofNullable(histories.get(link)).ifPresent(CableHistory::clearWindows);
    conclusions.remove(link);
  }

  /** Returns whether {@code link} was named, and has its flows again. */
  public boolean isRepaired(int link) {
    return repairStates.getOrDefault(link, false);
  }

  /** A history is dropped with a change of its link's direction or controls. */
  public void changeTopology(TopologyChange change) {
    screen.changeTopology(change);
    histories
        .keySet()
        .removeIf(
            link ->
                (change.mapDirectedLink(2 * link) & 1) != 0
                    || ControlLinks.of(change.previous()).getControls(link).length
                        != ControlLinks.of(change.current())
                            .getControls(change.mapLink(link))
                            .length);
    TopologyChange.replaceKeys(histories, change::mapLink);
    TopologyChange.replaceKeys(repairStates, change::mapLink);
  }

  public void writeTo(BinaryWriter writer) {
    screen.writeTo(writer);
    writer.writeList(
        histories.entrySet(),
        (entry, _) -> entry.getValue().writeTo(writer.writeVarLong(entry.getKey())));
    writer.writeList(
        repairStates.entrySet(),
        (entry, _) -> writer.writeVarLong(entry.getKey()).writeBoolean(entry.getValue()));
  }

  public static CableMonitor readFrom(BinaryReader reader) {
    CableMonitor monitor = new CableMonitor();
    monitor.screen.readState(reader);
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      monitor.histories.put(reader.readVarInt(), CableHistory.readFrom(reader));
    }
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      monitor.repairStates.put(reader.readVarInt(), reader.readBoolean());
    }
    return monitor;
  }
}
