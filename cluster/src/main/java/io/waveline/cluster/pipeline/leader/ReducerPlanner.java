package io.waveline.cluster.pipeline.leader;

import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.Assignment.Shard;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.partition.PartitionLayout;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Places the partitions on the owners of an attempt. A partition gets most of its counts from the
 * owners of its own switches, so it stays in their zone while that has room.
 */
final class ReducerPlanner {
  /** The localizer sends each reducer a request in each round, and so does each summary sender. */
  private static final int MAX_REDUCER_COUNT = 32;

  /**
   * From this many participants on, the localizer runs no partition. Among fewer it takes half a
   * share, since its cores are idle during the rounds, but not while the state is stored.
   */
  private static final int MIN_PARTICIPANTS_WITHOUT_CENTRAL_PARTITIONS = 4;

  private final PartitionLayout layout;
  private final double[] costs;
  private final boolean isWorthDistributing;

  /**
   * @param isWorthDistributing false if all partitions together take less time than the round trips
   *     to reducers would
   */
  ReducerPlanner(PartitionLayout layout, boolean isWorthDistributing) {
    this.layout = layout;
    this.costs =
        IntStream.range(0, layout.getPartitionCount())
            .mapToDouble(partition -> Math.max(1, layout.estimateCost(partition)))
            .toArray();
    this.isWorthDistributing = isWorthDistributing;
  }

  /**
   * Returns the index of each partition's reducer among the nodes of {@code next}.
   *
   * @param ownerCapacities of those nodes
   */
  List<Integer> placePartitions(
      Assignment next, @Nullable Assignment previous, double[] ownerCapacities) {
    if (!isWorthDistributing) {
      return Collections.nCopies(costs.length, next.localizerIndex());
    }

    int[] previousIndexes = findPreviousReducers(next, previous);
    List<String> partitionZones =
        IntStream.range(0, costs.length).mapToObj(partition -> findZone(next, partition)).toList();
    double[] capacities =
        selectReducers(
            computeCapacities(next, ownerCapacities),
            next.zones(),
            partitionZones,
            previousIndexes);
    Locality locality =
        new Locality(
            partitionZones,
            Collections.nCopies(costs.length, ShardBalancer.NO_OWNER),
            next.zones());
    return Arrays.stream(
            ShardBalancer.assignOwners(
                costs,
                previousIndexes,
                locality.adjustCapacities(costs, capacities, Double.POSITIVE_INFINITY),
                locality))
        .boxed()
        .toList();
  }

  /** Only participants have a capacity, so that the failure of a reducer ends its attempt. */
  private static double[] computeCapacities(Assignment next, double[] ownerCapacities) {
    double[] capacities = new double[ownerCapacities.length];
    next.shards()
        .forEach(shard -> capacities[shard.ownerIndex()] = ownerCapacities[shard.ownerIndex()]);
    capacities[next.localizerIndex()] *=
        next.listParticipants().size() < MIN_PARTICIPANTS_WITHOUT_CENTRAL_PARTITIONS ? 0.5 : 0;
    return capacities;
  }

  /**
   * Returns the capacities of up to {@link #MAX_REDUCER_COUNT} nodes, and 0 for the others. Each
   * next one is from the zone with the highest cost for each reducer, and is a previous reducer if
   * possible, whose code is compiled.
   */
  private double[] selectReducers(
      double[] capacities,
      List<String> nodeZones,
      List<String> partitionZones,
      int[] previousIndexes) {
    Map<String, Double> costsByZone = new HashMap<>();
    for (int partition = 0; partition < costs.length; partition++) {
      costsByZone.merge(partitionZones.get(partition), costs[partition], Double::sum);
    }
    Set<Integer> previousReducers =
        Arrays.stream(previousIndexes).boxed().collect(Collectors.toSet());
    Map<String, Integer> reducerCountsByZone = new HashMap<>();
    Comparator<Integer> preference =
        Comparator.<Integer>comparingDouble(
                node ->
                    costsByZone.getOrDefault(nodeZones.get(node), 0.0)
                        / (1 + reducerCountsByZone.getOrDefault(nodeZones.get(node), 0)))
            .thenComparing(previousReducers::contains)
            .thenComparingDouble(node -> capacities[node]);

    double[] selected = new double[capacities.length];
    for (int count = 0; count < MAX_REDUCER_COUNT; count++) {
      IntStream.range(0, capacities.length)
          .filter(node -> capacities[node] > 0 && selected[node] == 0)
          .boxed()
          .max(preference)
          .ifPresent(
              node -> {
                selected[node] = capacities[node];
                reducerCountsByZone.merge(nodeZones.get(node), 1, Integer::sum);
              });
    }
    return selected;
  }

  /** Returns the zone of the owner of the partition's middle switch. */
  private String findZone(Assignment next, int partition) {
    IndexRange switches =
        layout.isExporterPartition(partition)
            ? layout.getSwitches(partition)
            : layout.getLinks(partition - layout.getExporterPartitionCount()).switches();
    int middleSwitch = (switches.start() + switches.end()) / 2;
    Shard shard =
        next.shards().stream()
            .filter(candidate -> candidate.endSwitch() > middleSwitch)
            .findFirst()
            .orElse(next.shards().getLast());
    return next.zones().get(shard.ownerIndex());
  }

  private int[] findPreviousReducers(Assignment next, @Nullable Assignment previous) {
    if (previous == null || previous.reducerIndexes().size() != costs.length) {
      return IntStream.range(0, costs.length).map(_ -> ShardBalancer.NO_OWNER).toArray();
    }
    return previous.reducerIndexes().stream()
        .mapToInt(index -> next.nodes().indexOf(previous.nodes().get(index)))
        .toArray();
  }
}
