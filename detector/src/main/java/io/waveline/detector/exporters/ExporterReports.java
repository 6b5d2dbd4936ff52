package io.waveline.detector.exporters;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import io.waveline.window.verdict.Diagnostics.LongTimeout;
import io.waveline.window.verdict.InputProblem;
import io.waveline.window.verdict.InputProblem.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** What the {@link ExporterModels} of all regions report to the localizer. Immutable. */
public final class ExporterReports {
  private static final double MIN_INBOUND_RACK_SHARE = 0.9;

  /** Above this share of exporters with uninterpreted content, every link's load is unknown. */
  private static final double MAX_UNINTERPRETED_SHARE = 0.25;

  // The flags of a switch.
  private static final int EXPORTS_OTHER_FLOWS = 1;
  private static final int OMITS_OUTBOUND_FLOWS = 2;
  private static final int HAS_UNKNOWN_LOAD = 4;
  private static final int HAS_OVERSTATED_LOAD = 8;

  /** Reports a switch if over {@code maxShare} of its records are in {@code column}. */
  private record RecordCheck(Kind kind, int column, double maxShare) {}

  /** Fragments have no ports, and idle flows may expire late, so a few such records are normal. */
  private static final List<RecordCheck> RECORD_CHECKS =
      List.of(
          new RecordCheck(Kind.IMPOSSIBLE_COUNTERS, ExporterCounts.IMPOSSIBLE_RECORDS, 0),
          new RecordCheck(
              Kind.MISSING_FIELDS,
              ExporterCounts.INCOMPLETE_RECORDS,
              ExporterModel.MAX_INVALID_SHARE),
          new RecordCheck(
              Kind.FLOW_TIMES, ExporterCounts.MISDATED_RECORDS, ExporterModel.MAX_INVALID_SHARE));

  private record Problem(Kind kind, int device, double value) {}

  private final Topology topology;

  /** The switches with a model, to which the arrays by switch apply. */
  private final BitSet exporters = new BitSet();

  private final byte[] flags;
  private final int[] timeoutsSeconds;
  private final int[] measuredTimeoutsSeconds;
  private final int[] delaysMs;
  private final List<LongTimeout> longTimeouts = new ArrayList<>();
  private final List<Problem> problems = new ArrayList<>();
  private final UnknownLoads unknownLoads = new UnknownLoads();
  private final BitSet unexportedRacks;
  private final int fabricTimeoutSeconds;

  /** Reads what {@link ExporterModels#writeReports} wrote in each region, in order. */
  public ExporterReports(Topology topology, List<BinaryReader> regions) {
    this.topology = topology;
    flags = new byte[topology.getSwitchCount()];
    timeoutsSeconds = new int[flags.length];
    measuredTimeoutsSeconds = new int[flags.length];
    delaysMs = new int[flags.length];
    regions.forEach(this::readRegion);
    longTimeouts.sort(Comparator.comparingInt(timeout -> -timeout.longestRecordSeconds()));
    unexportedRacks = findUnexportedRacks();
    fabricTimeoutSeconds =
        SliceLatencies.estimateFabricTimeoutSeconds(
            listExporters().map(this::getTimeoutSeconds).toArray());
  }

  static void writeRegion(ExporterTable models, UnknownLoads unknownLoads, BinaryWriter writer) {
    List<Problem> problems = new ArrayList<>();
    writer.writeVarLong(models.countModels());
    models.forEach(
        (device, model) -> {
          writer
              .writeVarLong(device)
              .writeByte(encodeFlags(model))
              .writeVarLong(model.estimateTimeoutSeconds())
              .writeVarLong(model.getMeasuredTimeoutSeconds())
              .writeSignedVarLong(SliceLatencies.estimateDelayMs(model))
              .writeVarLong(model.getOverlongSeconds());
          collectProblems(device, model, problems);
        });
    writer.writeList(
        problems,
        (problem, _) ->
            writer
                .writeString(problem.kind.name())
                .writeVarLong(problem.device)
                .writeDouble(problem.value));
    unknownLoads.writeTo(writer);
  }

  private void readRegion(BinaryReader reader) {
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      int device = reader.readVarInt();
      exporters.set(device);
      flags[device] = (byte) reader.readByte();
      timeoutsSeconds[device] = reader.readVarInt();
      measuredTimeoutsSeconds[device] = reader.readVarInt();
      delaysMs[device] = (int) reader.readSignedVarLong();
      int overlongSeconds = reader.readVarInt();
      if (overlongSeconds > 0) {
        longTimeouts.add(new LongTimeout(topology.getDeviceName(device), overlongSeconds));
      }
    }
    problems.addAll(
        reader.readList(
            _ ->
                new Problem(
                    Kind.valueOf(reader.readString()), reader.readVarInt(), reader.readDouble())));
    unknownLoads.readEntries(reader);
  }

  private static int encodeFlags(ExporterModel model) {
    boolean isOverstated =
        model.intervalFactor < 1
            && model.counts[ExporterCounts.OUTBOUND_RECORDS] > 0
            && model.counts[ExporterCounts.INTERVAL_FACTOR_BITS] == 0;
    return (model.exportsOtherFlows() ? EXPORTS_OTHER_FLOWS : 0)
        | (model.omitsOutboundFlows() ? OMITS_OUTBOUND_FLOWS : 0)
        | (model.hasKnownLoad() ? 0 : HAS_UNKNOWN_LOAD)
        | (isOverstated ? HAS_OVERSTATED_LOAD : 0);
  }

  private static void collectProblems(int device, ExporterModel model, List<Problem> problems) {
    if (model.intervalFactor != 1) {
      problems.add(new Problem(Kind.SAMPLING_INTERVALS, device, 1 / model.intervalFactor));
    }
    for (RecordCheck check : RECORD_CHECKS) {
      double share = model.getRecordShare(check.column);
      if (share > check.maxShare) {
        problems.add(new Problem(check.kind, device, share));
      }
    }
    if (model.getRepeatedShare() > ExporterModel.MAX_INVALID_SHARE) {
      problems.add(new Problem(Kind.REPEATED_RECORDS, device, model.getRepeatedShare()));
    }
    if (model.endsRecordsAtExport()) {
      problems.add(new Problem(Kind.END_TIMES, device, 0));
    }
  }

  IntStream listExporters() {
    return exporters.stream();
  }

  int getExporterCount() {
    return exporters.cardinality();
  }

  int getTimeoutSeconds(int device) {
    return timeoutsSeconds[device];
  }

  /** Returns the active timeout that is assumed for the fabric as a whole. */
  public int getTimeoutSeconds() {
    return fabricTimeoutSeconds;
  }

  int getMeasuredTimeoutSeconds(int device) {
    return measuredTimeoutsSeconds[device];
  }

  int getDelayMs(int device) {
    return delaysMs[device];
  }

  private boolean hasFlag(int device, int flag) {
    return (flags[device] & flag) != 0;
  }

  /** Returns whether the window was counted with an interval that it showed as overstated. */
  public boolean hasOverstatedLoad() {
    return listExporters().anyMatch(device -> hasFlag(device, HAS_OVERSTATED_LOAD));
  }

  public SliceLatencies estimateSliceLatencies(BitSet constantSequenceSwitches, double coverage) {
    return new SliceLatencies(topology, this, constantSequenceSwitches, coverage);
  }

  /** Returns the switches for which the load from their hosts is unknown or inferred. */
  public BitSet findUnknownLoadSwitches() {
    BitSet switches = unknownLoads.findExporters();
    switches.or(unexportedRacks);
    listExporters().filter(device -> hasFlag(device, HAS_UNKNOWN_LOAD)).forEach(switches::set);
    return switches;
  }

  /** Returns the switches whose uplinks and host links can carry another switch's unknown load. */
  public BitSet findTransitSwitches() {
    BitSet switches = unknownLoads.findTransitSwitches(topology);
    if (unknownLoads.findExporters().cardinality() > MAX_UNINTERPRETED_SHARE * getExporterCount()) {
      switches.set(0, topology.getSwitchCount());
    }
    return switches;
  }

  /** Reports the causes behind {@link #findUnknownLoadSwitches}, and invalid records. */
  public void addProblems(InputProblem.Collector collector) {
    unknownLoads.addProblems(topology, collector);
    problems.forEach(
        problem ->
            collector.addSubject(
                problem.kind, topology.getDeviceName(problem.device), problem.value));
    unexportedRacks.stream()
        .filter(device -> hasFlag(device, OMITS_OUTBOUND_FLOWS))
        .forEach(
            device -> collector.addSubject(Kind.OUTBOUND_FLOWS, topology.getDeviceName(device), 0));
  }

  /** Returns the switches whose slices exceed the required active timeout, longest first. */
  public List<LongTimeout> listLongTimeouts() {
    return List.copyOf(longTimeouts);
  }

  /**
   * Returns the rack switches that omit their outbound flows, unless upper tiers or the
   * destinations' switches export those flows.
   */
  private BitSet findUnexportedRacks() {
    FabricLayout layout = FabricLayout.of(topology);
    BitSet racks = new BitSet();
    int rackCount = 0;
    int inboundCount = 0;
    for (int device = 0; device < topology.getSwitchCount(); device++) {
      if (topology.getTier(device) == 1) {
        rackCount++;
        inboundCount += hasFlag(device, EXPORTS_OTHER_FLOWS) ? 1 : 0;
        boolean omitsFlows =
            exporters.get(device)
                ? hasFlag(device, OMITS_OUTBOUND_FLOWS)
                : !layout.isExporting(device);
        racks.set(device, omitsFlows && !layout.hasUpperExporters());
      }
    }
    return inboundCount >= MIN_INBOUND_RACK_SHARE * rackCount ? new BitSet() : racks;
  }
}
