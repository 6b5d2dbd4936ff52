package io.waveline.detector.diagnostics;

import io.waveline.detector.partition.LinkRange;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.BitSet;
import java.util.List;

/**
 * What the diagnostics remember of the links of one pod, by the slots of {@code links}. A
 * checkpoint without partitions has the same sections for all links. Its components are mutable.
 */
public record PodDiagnostics(
    RangeIndex links, StoppedLinks stopped, IdleCables idleCables, LinkRotation rotation) {
  private static final Section STOPPED = new Section("stopped_links", 3);
  private static final Section IDLE_CABLES = new Section("idle_cables", 1);
  private static final Section ROTATION = new Section("link_rotation", 1);

  static PodDiagnostics readFrom(Checkpoint checkpoint, RangeIndex links) {
    return new PodDiagnostics(
        links,
        checkpoint
            .readAnyVersion(STOPPED, StoppedLinks::readFrom)
            .orElseGet(() -> new StoppedLinks(new BitSet(), new BitSet())),
        checkpoint.readSection(IDLE_CABLES, IdleCables::readFrom).orElseGet(IdleCables::new),
        checkpoint
            .readSection(ROTATION, LinkRotation::readFrom)
            .orElseGet(() -> new LinkRotation(links.getLinkCount())));
  }

  void writeTo(Checkpoint checkpoint) {
    checkpoint.writeSection(STOPPED, stopped::writeTo);
    checkpoint.writeSection(IDLE_CABLES, idleCables::writeTo);
    checkpoint.writeSection(ROTATION, rotation::writeTo);
  }

  /** Moves the sections of {@code whole} into the checkpoints of the pods. */
  public static void splitSections(Checkpoint whole, List<Checkpoint> pods, Topology topology) {
    readFrom(whole, RangeIndex.of(topology)).writePods(pods, topology);
    List.of(STOPPED, IDLE_CABLES, ROTATION).forEach(whole::removeSection);
  }

  /** The inverse of {@link #splitSections}. */
  public static void joinSections(Checkpoint whole, List<Checkpoint> pods, Topology topology) {
    readPods(pods, topology).writeTo(whole);
  }

  /** Writes the state of {@code previousPods} into {@code currentPods}. */
  public static void changeTopology(
      List<Checkpoint> previousPods, List<Checkpoint> currentPods, TopologyChange change) {
    PodDiagnostics previous = readPods(previousPods, change.previous());
    Topology current = change.current();
    new PodDiagnostics(
            RangeIndex.of(current),
            previous.stopped.changeTopology(change.previous(), current),
            previous.idleCables.changeTopology(change),
            new LinkRotation(current.getLinkCount()))
        .writePods(currentPods, current);
  }

  private static PodDiagnostics createEmpty(RangeIndex links) {
    return readFrom(new Checkpoint(0), links);
  }

  private static PodDiagnostics readPods(List<Checkpoint> checkpoints, Topology topology) {
    PodDiagnostics whole = createEmpty(RangeIndex.of(topology));
    List<LinkRange> pods = PartitionLayout.of(topology).getPods();
    for (int index = 0; index < pods.size(); index++) {
      whole.copyLinks(
          readFrom(checkpoints.get(index), RangeIndex.of(pods.get(index))), pods.get(index));
    }
    return whole;
  }

  private void writePods(List<Checkpoint> checkpoints, Topology topology) {
    List<LinkRange> pods = PartitionLayout.of(topology).getPods();
    for (int index = 0; index < pods.size(); index++) {
      PodDiagnostics pod = createEmpty(RangeIndex.of(pods.get(index)));
      pod.copyLinks(this, pods.get(index));
      pod.writeTo(checkpoints.get(index));
    }
  }

  private void copyLinks(PodDiagnostics source, LinkRange pod) {
    pod.listLinks()
        .forEach(
            link -> {
              stopped.copyLink(source.stopped, source.links.getSlot(link), links.getSlot(link));
              idleCables.copyLink(
                  source.idleCables, source.links.getSlot(link), links.getSlot(link));
              rotation.copyLink(source.rotation, source.links.getSlot(link), links.getSlot(link));
            });
  }
}
