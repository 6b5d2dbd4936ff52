package io.waveline.cluster.pipeline.leader;

import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.Assignment.Node;
import io.waveline.cluster.pipeline.protocol.Assignment.Shard;
import io.waveline.cluster.pipeline.protocol.ShardLoad;
import io.waveline.cluster.pipeline.protocol.StepFailures;
import io.waveline.common.ContentHash;
import io.waveline.consensus.LiveMember;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.protocol.Frame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the assignment of the next attempt from the live members and the exporters' load. */
final class AttemptPlanner {
  /** Enough to balance a node's cores, and to spread a failed node's shards over several others. */
  private static final int SHARDS_PER_CORE = 4;

  private static final int MAX_SHARD_COUNT = 4_096;
  private static final int DEDICATED_LOCALIZER_NODE_COUNT = 16;
  private static final int DEDICATED_LEADER_NODE_COUNT = 64;
  private static final double LOCALIZER_CORE_COUNT = 0.25;
  private static final double LEADER_CORE_COUNT = 0.5;
  private static final double MIN_LOCALIZER_SPEED = 0.4;
  private static final double PRESENT_LOCALIZER_WEIGHT = 1.9;

  /** A commit from another zone takes one more round trip, about a tenth of a conclusion. */
  private static final double LEADER_ZONE_WEIGHT = 1.1;

  /** New ranges make senders resend everything, so they must reduce the cost by this factor. */
  private static final double MIN_RECUT_GAIN = 1.3;

  private static final double MIN_BUSY_RECUT_GAIN = 2;

  /**
   * An assignment, its cost, and that of the previous one under the same load. The cost is the
   * busiest owner's load over its fair share, times one plus the share of records that leave their
   * zone.
   */
  record Plan(Assignment assignment, double cost, double previousCost) {}

  private record Layout(int[] ends, int[] owners, double cost) {}

  /** The zone of a switch's main sender, and the member that embeds it, or {@code NO_NODE}. */
  private record Source(String zone, int memberId) {
    static final Source UNKNOWN = new Source(Locality.UNKNOWN_ZONE, Frame.NO_NODE);
  }

  private final ContentHash topologyHash;

  /** Each switch's share of the load; they add up to about 1. */
  private final double[] switchWeights;

  private final double[] expectedWeights;
  private final Source[] switchSources;
  private final NodeSpeeds speeds = new NodeSpeeds();
  private final ReducerPlanner reducers;

  /** Until load is measured, a switch is expected to export in proportion to its hosts. */
  AttemptPlanner(ContentHash topologyHash, Topology topology, int maxPartitionLinkCount) {
    this.topologyHash = topologyHash;
    reducers =
        new ReducerPlanner(
            PartitionLayout.of(topology, maxPartitionLinkCount),
            topology.getLinkCount() > maxPartitionLinkCount);

    double[] weights = new double[topology.getSwitchCount()];
    Arrays.fill(weights, 0.01);
    for (int host = topology.getSwitchCount(); host < topology.getDeviceCount(); host++) {
      int device = topology.getAttachedSwitch(host);
      weights[device] += topology.getDevice(device).samplingMode() == SamplingMode.NONE ? 0 : 1;
    }
    double total = Arrays.stream(weights).sum();
    expectedWeights = Arrays.stream(weights).map(weight -> weight / total).toArray();
    switchWeights = expectedWeights.clone();
    switchSources = new Source[weights.length];
    Arrays.fill(switchSources, Source.UNKNOWN);
  }

  ContentHash getTopologyHash() {
    return topologyHash;
  }

  /**
   * Scales the weights in each shard to its measured load. Proportions inside a shard are kept, so
   * successive layouts narrow down where the busy exporters are.
   */
  void recordLoads(Assignment assignment, List<Long> shardBytes) {
    double totalBytes = shardBytes.stream().mapToLong(Long::longValue).sum();
    for (int shard = 0; shard < shardBytes.size(); shard++) {
      int first = assignment.getFirstSwitch(shard);
      int end = assignment.shards().get(shard).endSwitch();
      // An idle shard keeps a little weight, so that one node does not collect all idle shards.
      double share =
          0.98 * shardBytes.get(shard).doubleValue() / totalBytes
              + 0.02 * Arrays.stream(expectedWeights, first, end).sum();
      scaleWeights(first, end, share);
    }
  }

  boolean hasBusyOwner() {
    return speeds.hasBusyOwner();
  }

  /** Records the speed of the owners and the zones of the shards' senders. */
  void recordSpeedsAndZones(
      Assignment assignment, List<ShardLoad> loads, List<LiveMember> live, boolean isRestarting) {
    speeds.recordLoads(assignment, loads, live, isRestarting);
    Map<Integer, String> zoneById = new HashMap<>();
    live.forEach(node -> zoneById.put(node.member().id(), node.member().zone()));
    for (int shard = 0; shard < loads.size(); shard++) {
      int nearest = loads.get(shard).nearestNodeIndex();
      int nodeIndex = nearest & ~Frame.EMBEDDED_FLAG;
      Source source = Source.UNKNOWN;
      if (nodeIndex >= 0 && nodeIndex < assignment.nodes().size()) {
        int memberId = assignment.nodes().get(nodeIndex).id();
        source =
            new Source(
                zoneById.getOrDefault(memberId, Locality.UNKNOWN_ZONE),
                nearest == nodeIndex ? Frame.NO_NODE : memberId);
      }
      Arrays.fill(
          switchSources,
          assignment.getFirstSwitch(shard),
          assignment.shards().get(shard).endSwitch(),
          source);
    }
  }

  /** Scales the weights to the loads that were known when {@code assignment} was planned. */
  void restoreLoads(Assignment assignment) {
    for (int index = 0; index < assignment.shards().size(); index++) {
      Shard shard = assignment.shards().get(index);
      scaleWeights(assignment.getFirstSwitch(index), shard.endSwitch(), shard.loadPpm() / 1e6);
    }
  }

  /** Members in {@code excludedIds} get no role; at least one live member is not among them. */
  Plan planAttempt(
      long attempt,
      @Nullable Assignment previous,
      List<LiveMember> live,
      Set<Integer> excludedIds,
      int leaderId) {

    List<Node> nodes = live.stream().map(AttemptPlanner::toNode).toList();
    int localizerIndex = selectLocalizer(previous, live, excludedIds, leaderId);
    double[] capacities = computeCapacities(live, excludedIds, localizerIndex, leaderId);
    int shardCount =
        Math.clamp(
            Math.round(SHARDS_PER_CORE * Arrays.stream(capacities).sum()), 1, MAX_SHARD_COUNT);
    int[] ends = ShardBalancer.cutShards(switchWeights, shardCount);
    int[] noOwners = new int[ends.length];
    Arrays.fill(noOwners, ShardBalancer.NO_OWNER);
    Layout layout = createLayout(ends, noOwners, capacities, live);
    long[] sinceAttempts = new long[MAX_SHARD_COUNT];
    Arrays.fill(sinceAttempts, attempt);
    double previousCost = Double.POSITIVE_INFINITY;
    if (previous != null && previous.topologyHash().equals(topologyHash)) {
      int[] previousEnds = previous.shards().stream().mapToInt(Shard::endSwitch).toArray();
      int[] previousOwners = findPreviousOwners(previous, nodes);
      previousCost = computeCost(previousEnds, previousOwners, capacities, live);
      Layout moved = createLayout(previousEnds, previousOwners, capacities, live);
      double minGain = hasBusyOwner() ? MIN_BUSY_RECUT_GAIN : MIN_RECUT_GAIN;
      if (moved.cost() < minGain * layout.cost()) {
        layout = moved;
        for (int shard = 0; shard < previousOwners.length; shard++) {
          if (moved.owners()[shard] == previousOwners[shard]) {
            sinceAttempts[shard] = previous.shards().get(shard).sinceAttempt();
          }
        }
      }
    }
    List<Shard> shards = new ArrayList<>();
    double[] loads = ShardBalancer.sumShardLoads(switchWeights, layout.ends());
    for (int shard = 0; shard < layout.ends().length; shard++) {
      shards.add(
          new Shard(
              layout.ends()[shard],
              layout.owners()[shard],
              sinceAttempts[shard],
              (int) Math.ceil(1e6 * loads[shard])));
    }
    Assignment next =
        new Assignment(
            attempt,
            topologyHash,
            nodes,
            localizerIndex,
            shards,
            List.of(),
            StepFailures.NONE,
            live.stream().map(node -> node.member().zone()).toList(),
            List.of());
    return new Plan(
        next.withReducers(reducers.placePartitions(next, previous, capacities)),
        layout.cost(),
        previousCost);
  }

  static Node toNode(LiveMember live) {
    return new Node(live.member().id(), live.incarnation(), live.member().ingestAddress());
  }

  private void scaleWeights(int firstSwitch, int endSwitch, double share) {
    double factor = share / Arrays.stream(switchWeights, firstSwitch, endSwitch).sum();
    for (int device = firstSwitch; device < endSwitch; device++) {
      switchWeights[device] *= factor;
    }
  }

  private Layout createLayout(
      int[] ends, int[] previousOwners, double[] capacities, List<LiveMember> live) {
    double[] loads = ShardBalancer.sumShardLoads(switchWeights, ends);
    Locality locality = createLocality(ends, live);
    double headroom = speeds.computeHeadroom(Arrays.stream(capacities).sum());
    int[] owners =
        ShardBalancer.assignOwners(
            loads,
            previousOwners,
            locality.adjustCapacities(loads, capacities, headroom),
            locality);
    return new Layout(ends, owners, computeCost(ends, owners, capacities, live));
  }

  private double computeCost(int[] ends, int[] owners, double[] capacities, List<LiveMember> live) {
    double[] loads = ShardBalancer.sumShardLoads(switchWeights, ends);
    return ShardBalancer.computeImbalance(loads, owners, capacities)
        * (1 + createLocality(ends, live).computeRemoteShare(loads, owners));
  }

  private Locality createLocality(int[] ends, List<LiveMember> live) {
    List<Source> sources =
        IntStream.range(0, ends.length)
            .map(shard -> ((shard == 0 ? 0 : ends[shard - 1]) + ends[shard]) / 2)
            .mapToObj(
                middle -> middle < switchSources.length ? switchSources[middle] : Source.UNKNOWN)
            .toList();
    List<Integer> liveIds = live.stream().map(node -> node.member().id()).toList();
    return new Locality(
        sources.stream().map(Source::zone).toList(),
        sources.stream().map(source -> liveIds.indexOf(source.memberId())).toList(),
        live.stream().map(node -> node.member().zone()).toList());
  }

  private static int[] findPreviousOwners(Assignment previous, List<Node> nodes) {
    int[] newIndexes = previous.nodes().stream().mapToInt(nodes::indexOf).toArray();
    return previous.shards().stream().mapToInt(shard -> newIndexes[shard.ownerIndex()]).toArray();
  }

  /**
   * Prefers a follower, then one that is not slow, then more cores, then faster ones or the
   * leader's zone. The present localizer, whose code is compiled, gives way to twice its cores.
   */
  private int selectLocalizer(
      @Nullable Assignment previous,
      List<LiveMember> live,
      Set<Integer> excludedIds,
      int leaderId) {
    List<String> leaderZones =
        live.stream()
            .filter(node -> node.member().id() == leaderId)
            .map(node -> node.member().zone())
            .toList();
    Comparator<LiveMember> preference =
        Comparator.<LiveMember, Boolean>comparing(node -> node.member().id() != leaderId)
            .thenComparing(node -> speeds.getSpeed(toNode(node)) >= MIN_LOCALIZER_SPEED)
            .thenComparingDouble(
                node ->
                    node.coreCount()
                        * (previous != null && previous.getLocalizer().equals(toNode(node))
                            ? PRESENT_LOCALIZER_WEIGHT
                            : 1))
            .thenComparingDouble(
                node ->
                    speeds.getSpeed(toNode(node))
                        * (leaderZones.contains(node.member().zone()) ? LEADER_ZONE_WEIGHT : 1));
    return IntStream.range(0, live.size())
        .filter(index -> !excludedIds.contains(live.get(index).member().id()))
        .boxed()
        .max(Comparator.comparing(live::get, preference))
        .orElseThrow();
  }

  private double[] computeCapacities(
      List<LiveMember> live, Set<Integer> excludedIds, int localizerIndex, int leaderId) {
    int eligibleCount = live.size() - excludedIds.size();
    double[] capacities = new double[live.size()];
    for (int index = 0; index < live.size(); index++) {
      int id = live.get(index).member().id();
      boolean dedicated =
          (index == localizerIndex && eligibleCount >= DEDICATED_LOCALIZER_NODE_COUNT)
              || (id == leaderId && eligibleCount >= DEDICATED_LEADER_NODE_COUNT);
      if (!dedicated && !excludedIds.contains(id)) {
        double reservedCoreCount =
            (index == localizerIndex ? LOCALIZER_CORE_COUNT : 0)
                + (id == leaderId && eligibleCount >= DEDICATED_LOCALIZER_NODE_COUNT
                    ? LEADER_CORE_COUNT
                    : 0);
        capacities[index] =
            speeds.getSpeed(toNode(live.get(index)))
                * (live.get(index).coreCount() - reservedCoreCount);
      }
    }
    return capacities;
  }
}
