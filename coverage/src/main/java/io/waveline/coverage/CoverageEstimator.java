package io.waveline.coverage;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Topology;
import io.waveline.window.MaintainedLinks;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The coverage state of some exporters, and the step that advances it by one window. The step has
 * two phases, between which the {@link CoverageSums} of all partitions are merged. Its results do
 * not depend on how the exporters are partitioned.
 */
public final class CoverageEstimator {
  private final ExporterStates states;
  private FabricModel fabric;

  /** Between the two phases. */
  private @Nullable WindowInputs inputs;

  /** Creates the state before the first window. */
  public CoverageEstimator() {
    this(new ExporterStates(List.of()), FabricModel.INITIAL);
  }

  private CoverageEstimator(ExporterStates states, FabricModel fabric) {
    this.states = states;
    this.fabric = fabric;
  }

  public static CoverageEstimator readFrom(Checkpoint checkpoint) {
    return new CoverageEstimator(
        ExporterStates.readFrom(checkpoint), FabricModel.readFrom(checkpoint));
  }

  public void writeTo(Checkpoint checkpoint) {
    states.writeTo(checkpoint);
    fabric.writeTo(checkpoint);
  }

  /**
   * Returns the time after the next window's end from which it needs {@link ClosingHeaders}. It is
   * a multiple of a window's length, and equal in all partitions.
   */
  public int getHorizonMs() {
    return fabric.horizonMs();
  }

  /** Returns the {@link #getHorizonMs horizon} without decoding the exporters. */
  public static int readHorizonMs(Checkpoint checkpoint) {
    return FabricModel.readFrom(checkpoint).horizonMs();
  }

  /** Returns the exporter's region, or the number of regions if it is not in the inventory. */
  public static int findPartition(Topology topology, IpAddress exporter) {
    int device = topology.findSwitch(exporter);
    return device == Topology.NONE ? topology.getRegionCount() : topology.getRegionIndex(device);
  }

  /** Returns the state of each result of {@link #findPartition}. They replace this instance. */
  public List<CoverageEstimator> splitByRegion(Topology topology) {
    List<List<ExporterState>> parts =
        Stream.<List<ExporterState>>generate(ArrayList::new)
            .limit(topology.getRegionCount() + 1L)
            .toList();
    states
        .getStates()
        .forEach(state -> parts.get(findPartition(topology, state.address)).add(state));
    return parts.stream()
        .map(part -> new CoverageEstimator(new ExporterStates(part), fabric))
        .toList();
  }

  /** The inverse of {@link #splitByRegion}. */
  public static CoverageEstimator join(List<CoverageEstimator> parts) {
    return new CoverageEstimator(
        new ExporterStates(
            parts.stream()
                .flatMap(part -> part.states.getStates().stream())
                .sorted(Comparator.comparing(state -> state.address))
                .toList()),
        parts.getFirst().fabric);
  }

  public CountedSequences getCountedSequences() {
    CountedSequences counted = new CountedSequences();
    states
        .getStates()
        .forEach(state -> state.streams.forEach(stream -> stream.addCountedRuns(counted)));
    return counted;
  }

  /** Adds the time between the checkpoint and the window, in which no message arrived. */
  public void addIdleTime(long durationMs) {
    for (ExporterState state : states.getStates()) {
      state.models.forEach(model -> model.unrecordedSeconds += durationMs / 1000);
    }
  }

  /** Runs both phases for a state that has all exporters. */
  public WindowCoverage advance(
      WindowContext context,
      List<StreamTally> tallies,
      ClosingHeaders headers,
      RemoteRecords remoteRecords) {
    CoverageSums sums = observeWindow(context, tallies, headers, remoteRecords);
    return WindowCoverage.join(context, List.of(concludeWindow(sums)));
  }

  /**
   * The first phase. {@code headers} may include those of other partitions.
   *
   * @param tallies of this partition's exporters, sorted by stream
   * @param remoteRecords with at least this partition's racks
   */
  public CoverageSums observeWindow(
      WindowContext context,
      List<StreamTally> tallies,
      ClosingHeaders headers,
      RemoteRecords remoteRecords) {
    MaintainedLinks maintained = context.getMaintainedLinks();
    inputs = new WindowInputs(context, maintained, headers, remoteRecords, fabric);
    CoverageSums sums = new CoverageSums();
    states.observeWindow(tallies, inputs, sums);
    return sums;
  }

  /** The second phase, after which this is the next state. {@code sums} are the fabric's. */
  public CoveragePart concludeWindow(CoverageSums sums) {
    ExporterLoss loss =
        new ExporterLoss(Objects.requireNonNull(inputs, "observeWindow must precede"), sums);
    List<CoveragePart.Exporter> exporters = new ArrayList<>(states.getStates().size());
    for (ExporterState state : states.getStates()) {
      if (!state.models.isEmpty()) {
        exporters.add(loss.concludeWindow(state));
      }
      state.removeExpired(inputs.context().settings());
    }
    CoveragePart part = CoveragePart.of(exporters, inputs.maintained());
    fabric = fabric.learnWindow(sums);
    inputs = null;
    return part;
  }
}
