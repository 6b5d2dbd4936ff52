package io.waveline.detector.step;

import io.waveline.coverage.CoverageEstimator;
import io.waveline.detector.baseline.ExportProfile;
import io.waveline.detector.exporters.ExporterModels;
import io.waveline.detector.links.LinkCheckpoints;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Checkpoint.PartKind;
import io.waveline.window.checkpoint.Section;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides stored checkpoints among the partitions. Those of analysis versions up to 15 have one
 * section for each table of the whole fabric.
 */
public final class CheckpointPartitioner {
  private static final Section PROFILE_WITH_MODELS = new Section(ExportProfile.SECTION.name(), 6);

  private CheckpointPartitioner() {}

  /**
   * Returns the input of the window of {@code context}. The partitions' checkpoints refer to its
   * topology, and the localizer's still to the previous one.
   *
   * @param encoded the checkpoint of the window before, or an empty array for the first window
   */
  public static PartitionedCheckpoint loadCheckpoint(byte[] encoded, WindowContext context) {
    return loadCheckpoint(
        encoded.length == 0 ? new Checkpoint(context.startMs()) : Checkpoint.decode(encoded),
        context);
  }

  /** Like {@link #loadCheckpoint(byte[], WindowContext)}. It does not modify {@code stored}. */
  public static PartitionedCheckpoint loadCheckpoint(Checkpoint stored, WindowContext context) {
    PartitionedCheckpoint state = splitCheckpoint(stored, context.previousTopology());
    return context.hasNewTopology() ? changeTopology(state, context) : state;
  }

  /**
   * Moves the tables of the whole fabric to the partitions, unless {@code stored} has their
   * checkpoints already. It does not modify {@code stored}, whose indexes refer to {@code
   * topology}.
   */
  public static PartitionedCheckpoint splitCheckpoint(Checkpoint stored, Topology topology) {
    Checkpoint localizer = stored.copyWithoutParts();
    List<Checkpoint> exporters = stored.readParts(PartKind.EXPORTERS);
    List<Checkpoint> pods = stored.readParts(PartKind.POD);
    return new PartitionedCheckpoint(
        localizer,
        exporters.isEmpty() ? splitExporters(localizer, topology) : exporters,
        pods.isEmpty() ? LinkCheckpoints.splitSections(localizer, topology) : pods);
  }

  /**
   * Returns the checkpoint without parts that {@link #splitCheckpoint} divides into {@code state}.
   */
  public static Checkpoint joinPartitions(PartitionedCheckpoint state, Topology topology) {
    Checkpoint whole = state.localizer().copyWithoutParts();
    joinExporters(state.exporters(), topology, whole);
    LinkCheckpoints.joinSections(whole, state.pods(), topology);
    return whole;
  }

  private static PartitionedCheckpoint changeTopology(
      PartitionedCheckpoint state, WindowContext context) {
    Topology previous = context.previousTopology();
    Topology current = context.topology();
    Checkpoint exporters = new Checkpoint(state.localizer().getEndMs());
    joinExporters(state.exporters(), previous, exporters);
    ExporterModels.readFrom(exporters, getAllSwitches(previous))
        .renumberSwitches(new TopologyChange(previous, current)::mapSwitch, getAllSwitches(current))
        .writeTo(exporters);
    return new PartitionedCheckpoint(
        state.localizer(),
        splitExporters(exporters, current),
        LinkCheckpoints.changeTopology(
            state.localizer(), state.pods(), previous, current, context.startMs()));
  }

  /** Removes the exporters' sections from {@code whole}. */
  private static List<Checkpoint> splitExporters(Checkpoint whole, Topology topology) {
    PartitionLayout layout = PartitionLayout.of(topology);
    extractModels(whole, topology);
    ExporterModels models = ExporterModels.readFrom(whole, getAllSwitches(topology));
    CoverageEstimator coverage = CoverageEstimator.readFrom(whole);
    List<SflowHistory> histories =
        SflowHistory.readCheckpoint(whole, coverage).splitByPartition(topology, layout);
    List<CoverageEstimator> coverages = coverage.splitByRegion(topology);
    return IntStream.range(0, layout.getExporterPartitionCount())
        .mapToObj(
            index -> {
              Checkpoint part = new Checkpoint(whole.getEndMs());
              histories.get(index).writeCheckpoint(part);
              coverages.get(index).writeTo(part);
              new ExporterModels(layout.getSwitches(index)).addAll(models).writeTo(part);
              part.listSections().forEach(whole::removeSection);
              return part;
            })
        .toList();
  }

  private static void joinExporters(List<Checkpoint> parts, Topology topology, Checkpoint whole) {
    PartitionLayout layout = PartitionLayout.of(topology);
    ExporterModels models = new ExporterModels(getAllSwitches(topology));
    SflowHistory history = new SflowHistory();
    for (int index = 0; index < parts.size(); index++) {
      models.addAll(ExporterModels.readFrom(parts.get(index), layout.getSwitches(index)));
      history.putAll(SflowHistory.readCheckpoint(parts.get(index)));
    }
    models.writeTo(whole);
    history.writeCheckpoint(whole);
    CoverageEstimator.join(parts.stream().map(CoverageEstimator::readFrom).toList()).writeTo(whole);
  }

  /** Gives the exporter models at the end of an earlier export profile their own section. */
  private static void extractModels(Checkpoint whole, Topology topology) {
    record Sections(ExportProfile profile, ExporterModels models) {}
    IntStream.rangeClosed(ExportProfile.OLDEST_VERSION, PROFILE_WITH_MODELS.version())
        .boxed()
        .flatMap(
            version ->
                whole
                    .readSection(
                        new Section(PROFILE_WITH_MODELS.name(), version),
                        reader ->
                            new Sections(
                                ExportProfile.readFrom(reader),
                                ExporterModels.readFrom(reader, version, getAllSwitches(topology))))
                    .stream())
        .findFirst()
        .ifPresent(
            sections -> {
              whole.removeSection(PROFILE_WITH_MODELS);
              sections.profile.writeTo(whole);
              sections.models.writeTo(whole);
            });
  }

  private static IndexRange getAllSwitches(Topology topology) {
    return new IndexRange(0, topology.getSwitchCount());
  }
}
