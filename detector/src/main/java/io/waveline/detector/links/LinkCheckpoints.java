package io.waveline.detector.links;

import io.waveline.detector.baseline.RemovedBaselines;
import io.waveline.detector.diagnostics.PodDiagnostics;
import io.waveline.detector.drains.RecentLoads;
import io.waveline.detector.partition.LinkRange;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.List;

/** The operations on the checkpoints of all pods together, which are rare. */
public final class LinkCheckpoints {
  /** In the localizer's checkpoint. Its size depends only on the removed links. */
  public static final Section REMOVED = new Section("removed_baselines", 1);

  private LinkCheckpoints() {}

  /** Moves the links' sections of a checkpoint without partitions into one for each pod. */
  public static List<Checkpoint> splitSections(Checkpoint whole, Topology topology) {
    LinkState state = LinkState.readFrom(whole, RangeIndex.of(topology));
    LinkState.UNPARTITIONED_SECTIONS.forEach(whole::removeSection);
    List<Checkpoint> pods = createPodCheckpoints(state, topology, whole.getEndMs());
    PodDiagnostics.splitSections(whole, pods, topology);
    RecentLoads.extractFrom(whole, topology).writePods(pods, topology);
    return pods;
  }

  /**
   * Returns the checkpoints of the pods of {@code current}, from those of {@code previous}, and
   * updates {@code central}.
   */
  public static List<Checkpoint> changeTopology(
      Checkpoint central, List<Checkpoint> pods, Topology previous, Topology current, long timeMs) {
    LinkState state = joinAndLearn(central, pods, previous);

    RemovedBaselines removed = readRemovedBaselines(central, timeMs);
    LinkState moved = state.changeTopology(previous, current, removed, timeMs);
    central.writeSection(REMOVED, removed::writeTo);
    List<Checkpoint> movedPods = createPodCheckpoints(moved, current, central.getEndMs());
    TopologyChange change = new TopologyChange(previous, current);
    PodDiagnostics.changeTopology(pods, movedPods, change);
    RecentLoads.joinPods(pods, previous).changeTopology(change).writePods(movedPods, current);
    return movedPods;
  }

  /** Returns the baselines of the removed links that have not expired at {@code timeMs}. */
  public static RemovedBaselines readRemovedBaselines(Checkpoint central, long timeMs) {
    RemovedBaselines removed =
        central.readSection(REMOVED, RemovedBaselines::readFrom).orElseGet(RemovedBaselines::new);
    removed.removeExpired(timeMs);
    return removed;
  }

  /** The inverse of {@link #splitSections}. {@code whole} has the localizer's sections. */
  public static void joinSections(Checkpoint whole, List<Checkpoint> pods, Topology topology) {
    joinAndLearn(whole, pods, topology).writeTo(whole);
    PodDiagnostics.joinSections(whole, pods, topology);
    RecentLoads.joinPods(pods, topology).writeTo(whole);
  }

  /**
   * Only pods can hold a pending window, so it is learned, and {@code central} receives the {@link
   * LearnResult}.
   */
  private static LinkState joinAndLearn(
      Checkpoint central, List<Checkpoint> checkpoints, Topology topology) {
    RangeIndex links = RangeIndex.of(topology);
    List<LinkRange> pods = PartitionLayout.of(topology).getPods();
    LinkState state = LinkState.joinPods(links, pods, checkpoints);
    if (LearnResult.readCheckpoint(central).isEmpty()) {
      new LinkLearner(topology, state)
          .applyCommand(
              LearnCommand.readCheckpoint(central),
              () -> PendingWindow.joinPods(links, pods, checkpoints))
          .writeCheckpoint(central, links);
    }
    return state;
  }

  private static List<Checkpoint> createPodCheckpoints(
      LinkState state, Topology topology, long endMs) {
    return PartitionLayout.of(topology).getPods().stream()
        .map(pod -> state.createPodCheckpoint(pod, endMs))
        .toList();
  }
}
