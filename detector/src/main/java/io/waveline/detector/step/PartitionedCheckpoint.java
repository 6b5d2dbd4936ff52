package io.waveline.detector.step;

import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The state between two windows, divided by owner.
 *
 * @param exporters one checkpoint for each exporter partition
 * @param pods one checkpoint for each pod of the link partitions
 */
public record PartitionedCheckpoint(
    Checkpoint localizer, List<Checkpoint> exporters, List<Checkpoint> pods) {
  /** Returns the checkpoints of every partition, as the input of a {@link PartitionHost}. */
  public SortedMap<Integer, List<Checkpoint>> selectStates(PartitionLayout layout) {
    SortedMap<Integer, List<Checkpoint>> states = new TreeMap<>();
    exporters.forEach(checkpoint -> states.put(states.size(), List.of(checkpoint)));
    for (int index = 0; index < layout.getLinkPartitionCount(); index++) {
      IndexRange podIndexes = layout.getPodIndexes(index);
      states.put(states.size(), pods.subList(podIndexes.start(), podIndexes.end()));
    }
    return states;
  }
}
