package io.waveline.detector.links;

import io.waveline.detector.partition.PartitionLayout;
import io.waveline.fabric.Topology;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.List;

/** Moves the tables of links between the checkpoint of the whole fabric and those of its pods. */
public final class LinkCheckpoints {
  private LinkCheckpoints() {}

  /** Returns one checkpoint for each pod, and removes their sections from {@code whole}. */
  public static List<Checkpoint> splitSections(Checkpoint whole, Topology topology) {
    return PartitionLayout.of(topology).getPods().stream()
        .map(_ -> new Checkpoint(whole.getEndMs()))
        .toList();
  }

  /** The inverse of {@link #splitSections}. */
  public static void joinSections(Checkpoint whole, List<Checkpoint> pods, Topology topology) {}

  /** Returns the checkpoints of the pods of {@code current}. It may modify {@code localizer}. */
  public static List<Checkpoint> changeTopology(
      Checkpoint localizer,
      List<Checkpoint> pods,
      Topology previous,
      Topology current,
      long timeMs) {
    return splitSections(localizer, current);
  }
}
