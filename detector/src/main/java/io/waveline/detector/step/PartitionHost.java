package io.waveline.detector.step;

import io.waveline.detector.links.LinkPartition;
import io.waveline.detector.partition.Partition;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.Stage;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Runs any subset of the partitions of one window on the threads of this process. All maps are
 * keyed by the partition indexes of {@link PartitionLayout}. One caller at a time, except that
 * {@link Stage#FETCH} requests may be answered during {@link #exportStates}.
 */
public final class PartitionHost {
  private final Parallelism parallelism;
  private final SortedMap<Integer, Partition> partitions;

  /**
   * @param states the checkpoints of each hosted partition, for the topology of {@code context}
   */
  public PartitionHost(
      WindowContext context,
      PartitionLayout layout,
      Map<Integer, List<Checkpoint>> states,
      Parallelism parallelism) {
    this.parallelism = parallelism;
    partitions =
        mapPartitions(
            states,
            (index, checkpoints) ->
                layout.isExporterPartition(index)
                    ? new ExporterPartition(context, layout, index, checkpoints.getFirst())
                    : new LinkPartition(
                        context, layout, index - layout.getExporterPartitionCount(), checkpoints));
  }

  /** Replaces a partial context by one of the same window with more routes. */
  public void setContext(WindowContext context) {
    partitions.values().forEach(partition -> partition.setContext(context));
  }

  /**
   * Returns one reply for each of {@code requests}. Only a request of {@link Stage#FETCH} may be
   * repeated, because the others change the partition's state.
   *
   * @param summaryParts each partition's parts of the workers' summaries, of which any may have
   *     been merged by {@link Summaries#mergeParts}; empty except in {@link Stage#COUNT}
   */
  public SortedMap<Integer, byte[]> answerRequests(
      Stage stage, Map<Integer, byte[]> requests, Map<Integer, List<byte[]>> summaryParts) {
    return mapPartitions(
        requests,
        (index, request) ->
            getPartition(index)
                .answerRequest(stage, request, summaryParts.getOrDefault(index, List.of())));
  }

  /** Requires that {@link Stage#EVIDENCE} has been answered, or that the localizer is done. */
  public SortedMap<Integer, PartitionState> exportStates() {
    return mapPartitions(
        partitions,
        (_, partition) ->
            new PartitionState(
                partition.createCheckpoints().stream()
                    .map(checkpoint -> EncodedPartitions.Part.of(checkpoint.encode()))
                    .toList()));
  }

  private Partition getPartition(int index) {
    Partition partition = partitions.get(index);
    if (partition == null) {
      throw new IllegalArgumentException(
          "partition %d is not one of the hosted %s".formatted(index, partitions.keySet()));
    }
    return partition;
  }

  /** Starts the tasks in partition order, in which the long ones of the exporters are first. */
  private <S, T> SortedMap<Integer, T> mapPartitions(
      Map<Integer, S> inputs, BiFunction<Integer, S, T> function) {
    SortedMap<Integer, T> results = new TreeMap<>();
    parallelism
        .mapElements(
            List.copyOf(new TreeMap<>(inputs).entrySet()),
            entry -> Map.entry(entry.getKey(), function.apply(entry.getKey(), entry.getValue())))
        .forEach(result -> results.put(result.getKey(), result.getValue()));
    return results;
  }
}
