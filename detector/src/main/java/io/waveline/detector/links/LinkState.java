package io.waveline.detector.links;

import io.waveline.common.BinaryWriter;
import io.waveline.detector.baseline.HostOffsets;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.baseline.ReferenceBaselines;
import io.waveline.detector.baseline.RemovedBaselines;
import io.waveline.detector.partition.LinkRange;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.List;

/**
 * What is learned about the links of a pod, a partition or a topology. Its components are mutable.
 */
record LinkState(
    RangeIndex links,
    LinkBaselines baselines,
    HostOffsets hosts,
    ReferenceBaselines references,
    AuditLevels auditLevels) {

  /** A new version must migrate it, or a fault that is under way would be learned as normal. */
  private static final Section BASELINES = new Section("link_baselines", 1);

  private static final Section HOSTS = new Section("host_offsets", 1);
  private static final Section REFERENCES = new Section("reference_baselines", 2);
  private static final Section AUDIT_LEVELS = new Section("audit_levels", 1);

  /** In a checkpoint without partitions, this section begins with the audit levels. */
  private static final Section FIRST_AUDITS = new Section("host_audits", 1);

  /** The sections that a checkpoint without partitions has for all links. */
  static final List<Section> UNPARTITIONED_SECTIONS =
      List.of(BASELINES, HOSTS, REFERENCES, AUDIT_LEVELS);

  /** Decodes the state of {@code links}. A component without its section starts anew. */
  static LinkState readFrom(Checkpoint checkpoint, RangeIndex links) {
    HostOffsets hosts =
        checkpoint
            .readSection(HOSTS, reader -> HostOffsets.readFrom(reader, links))
            .orElseGet(() -> new HostOffsets(links));
    return new LinkState(
        links,
        checkpoint
            .readSection(BASELINES, reader -> LinkBaselines.readFrom(reader, links))
            .orElseGet(() -> new LinkBaselines(links)),
        hosts,
        checkpoint
            .readAnyVersion(
                REFERENCES,
                (reader, version) -> ReferenceBaselines.readFrom(reader, version, links))
            .orElseGet(() -> ReferenceBaselines.create(hosts)),
        checkpoint
            .readSection(AUDIT_LEVELS, reader -> AuditLevels.readFrom(reader, links))
            .or(
                () ->
                    checkpoint.readSection(
                        FIRST_AUDITS, reader -> AuditLevels.readFrom(reader, links)))
            .orElseGet(() -> new AuditLevels(links)));
  }

  /** Decodes the state of {@code links}, which consist of {@code pods}. */
  static LinkState joinPods(RangeIndex links, List<LinkRange> pods, List<Checkpoint> checkpoints) {
    LinkState state = createEmpty(links);
    for (int index = 0; index < pods.size(); index++) {
      RangeIndex podLinks = RangeIndex.of(pods.get(index));
      state.copyLinks(readFrom(checkpoints.get(index), podLinks), podLinks);
    }
    return state;
  }

  Checkpoint createPodCheckpoint(LinkRange pod, long endMs) {
    LinkState state = createEmpty(RangeIndex.of(pod));
    state.copyLinks(this, state.links);
    Checkpoint checkpoint = new Checkpoint(endMs);
    state.writeTo(checkpoint);
    return checkpoint;
  }

  void writeTo(Checkpoint checkpoint) {
    checkpoint.writeSection(
        BASELINES, new BinaryWriter(baselines.getEncodedSize()), baselines::writeTo);
    checkpoint.writeSection(HOSTS, hosts::writeTo);
    checkpoint.writeSection(REFERENCES, references::writeTo);
    checkpoint.writeSection(AUDIT_LEVELS, auditLevels::writeTo);
  }

  /** Maps the state of all links of {@code previous} to those of {@code current}. */
  LinkState changeTopology(
      Topology previous, Topology current, RemovedBaselines removed, long timeMs) {
    RemovedBaselines.Tables moved =
        removed.changeTopology(
            new RemovedBaselines.Tables(baselines, hosts), previous, current, timeMs);
    return new LinkState(
        RangeIndex.of(current),
        moved.baselines(),
        moved.hosts(),
        references.changeTopology(previous, current, moved.hosts()),
        auditLevels.changeTopology(new TopologyChange(previous, current)));
  }

  private static LinkState createEmpty(RangeIndex links) {
    HostOffsets hosts = new HostOffsets(links);
    return new LinkState(
        links,
        new LinkBaselines(links),
        hosts,
        ReferenceBaselines.create(hosts),
        new AuditLevels(links));
  }

  private void copyLinks(LinkState source, RangeIndex copiedLinks) {
    baselines.copyLinks(source.baselines, copiedLinks);
    hosts.copyLinks(source.hosts, copiedLinks);
    references.addLinks(source.references, copiedLinks);
    auditLevels.copyLinks(source.auditLevels, copiedLinks);
  }
}
