package io.waveline.cluster.pipeline.reducer;

import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The reducers of the partitions of one topology. Immutable.
 *
 * @param partitionsByReducerId the partition indexes of {@code layout}, by member id
 */
public record ReducerPlacement(
    Topology topology,
    PartitionLayout layout,
    NavigableMap<Integer, List<Integer>> partitionsByReducerId) {

  /**
   * Returns the placement of {@code assignment}, whose topology is {@code topology}. A leader of an
   * earlier release names no reducers, and the localizer then runs all partitions.
   */
  public static ReducerPlacement of(
      Assignment assignment, Topology topology, PartitionLayout layout) {
    if (assignment.reducerIndexes().size() != layout.getPartitionCount()) {
      return createCentral(assignment.getLocalizer().id(), topology, layout);
    }

    NavigableMap<Integer, List<Integer>> partitionsByReducerId = new TreeMap<>();
    for (int partition = 0; partition < layout.getPartitionCount(); partition++) {
      int reducerId = assignment.nodes().get(assignment.reducerIndexes().get(partition)).id();
      partitionsByReducerId.computeIfAbsent(reducerId, _ -> new ArrayList<>()).add(partition);
    }
    return new ReducerPlacement(topology, layout, partitionsByReducerId);
  }

  /** Returns the placement of all partitions on the member {@code reducerId}. */
  public static ReducerPlacement createCentral(
      int reducerId, Topology topology, PartitionLayout layout) {
    return new ReducerPlacement(
        topology,
        layout,
        new TreeMap<>(
            Map.of(reducerId, IntStream.range(0, layout.getPartitionCount()).boxed().toList())));
  }

  public List<Integer> listPartitions(int memberId) {
    return partitionsByReducerId.getOrDefault(memberId, List.of());
  }

  /** Returns whether the member {@code memberId} runs all partitions. */
  public boolean isCentral(int memberId) {
    return partitionsByReducerId.keySet().equals(Set.of(memberId));
  }

  /**
   * Divides {@code bundle} by reducer, and encodes the parts for sending from the member {@code
   * localId}.
   *
   * @param includesEmpty whether a reducer without a message gets an empty bundle
   */
  public NavigableMap<Integer, byte[]> encodeByReducer(
      PartitionBundle bundle, boolean includesEmpty, int localId, Parallelism parallelism) {
    List<Integer> reducerIds =
        partitionsByReducerId.entrySet().stream()
            .filter(
                entry ->
                    includesEmpty
                        || entry.getValue().stream().anyMatch(bundle.getMessages()::containsKey))
            .map(Map.Entry::getKey)
            .toList();
    NavigableMap<Integer, byte[]> encoded = new TreeMap<>();
    parallelism
        .mapElements(
            reducerIds,
            id -> Map.entry(id, bundle.selectPartitions(listPartitions(id)).encode(id != localId)))
        .forEach(entry -> encoded.put(entry.getKey(), entry.getValue()));
    return encoded;
  }
}
