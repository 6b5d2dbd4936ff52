package io.waveline.detector.exporters;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.ExporterCorrection;
import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.Diagnostics.LongTimeout;
import io.waveline.window.verdict.InputProblem;
import io.waveline.window.verdict.InputProblem.Kind;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;

/** The {@link ExporterModel} of each switch that exports, as a part of the checkpoint. */
public final class ExporterModels {
  private static final double MIN_INBOUND_RACK_SHARE = 0.9;

  /**
   * Above this share of exporters with uninterpreted content, the load of every link is unknown.
   */
  private static final double MAX_UNINTERPRETED_SHARE = 0.25;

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

  private ExporterTable models = new ExporterTable();
  private final UnknownLoads unknownLoads = new UnknownLoads();

  public static ExporterModels readFrom(BinaryReader reader, int version) {
    ExporterModels exporters = new ExporterModels();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      exporters.models.put(reader.readVarInt(), new ExporterModel(reader, version));
    }
    if (version >= 6) {
      exporters.unknownLoads.readEntries(reader);
    }
    return exporters;
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(models.size());
    models.forEach((device, model) -> model.writeTo(writer.writeVarLong(device)));
    unknownLoads.writeTo(writer);
  }

  /** Renumbers the switches, and forgets those that {@code mapping} gives a negative index. */
  public void renumberSwitches(IntUnaryOperator mapping) {
    ExporterTable previous = models;
    models = new ExporterTable();
    previous.forEach(
        (device, model) -> {
          if (mapping.applyAsInt(device) >= 0) {
            models.put(mapping.applyAsInt(device), model);
          }
        });
    unknownLoads.renumberSwitches(mapping);
    // Ports may have other indexes too.
    models.values().forEach(model -> model.meteredSenders.clearSenders());
  }

  /** Unlike {@link #learnWindow}, this also takes incomplete windows. */
  public void learnUnknownLoads(CounterMap statistics, Topology topology) {
    unknownLoads.learnWindow(statistics, FabricLayout.of(topology));
  }

  public void learnWindow(CounterMap statistics, WindowContext context) {
    long[][] rows = new long[context.topology().getSwitchCount()][];
    statistics.forEachCounter(
        Statistic.EXPORTER,
        (index, count) -> {
          int device = index / ExporterCounts.COLUMN_COUNT;
          if (rows[device] == null) {
            rows[device] = new long[ExporterCounts.COLUMN_COUNT];
          }
          rows[device][index % ExporterCounts.COLUMN_COUNT] = count;
        });
    FabricLayout layout = FabricLayout.of(context.topology());
    for (int device = 0; device < rows.length; device++) {
      if (rows[device] != null || (layout.isExporting(device) && models.get(device) != null)) {
        long[] row = Objects.requireNonNullElse(rows[device], ExporterModel.NO_COUNTS);
        ExporterModel model = models.getOrCreate(device);
        model.learnWindow(row, context.getEndMs() / 1000);
        model.meteredSenders.learnWindow(
            device, row[ExporterCounts.REDUNDANT_SAMPLES] > 0, statistics, context);
      } else {
        models.put(device, null);
      }
    }
    IntervalCheck.updateFactors(models, layout);
  }

  /** Returns the corrections by switch index. */
  public Int2ObjectMap<ExporterCorrection> createCorrections(Topology topology) {
    Int2ObjectMap<ExporterCorrection> corrections = ExporterCorrection.createMap();
    models.forEach(
        (device, model) -> {
          ExporterCorrection correction = model.createCorrection(topology.getTier(device) == 1);
          if (!correction.equals(ExporterCorrection.NONE)) {
            corrections.put((int) device, correction);
          }
        });
    return corrections;
  }

  /**
   * Returns whether the latest window was counted with an interval that it showed as overstated.
   */
  public boolean hasOverstatedLoad() {
    return models.values().stream()
        .anyMatch(
            model ->
                model.intervalFactor < 1
                    && model.counts[ExporterCounts.OUTBOUND_RECORDS] > 0
                    && model.counts[ExporterCounts.INTERVAL_FACTOR_BITS] == 0);
  }

  /** Returns the active timeout that is assumed for the fabric as a whole. */
  public int estimateTimeoutSeconds() {
    return SliceLatencies.estimateFabricTimeoutSeconds(models);
  }

  public SliceLatencies estimateSliceLatencies(
      Topology topology, BitSet constantSequenceSwitches, double coverage) {
    return new SliceLatencies(topology, models, constantSequenceSwitches, coverage);
  }

  /** Returns the switches for which the load from their hosts is unknown or inferred. */
  public BitSet findUnknownLoadSwitches(Topology topology) {
    BitSet switches = findUnexportedRacks(topology);
    switches.or(unknownLoads.findExporters());
    models.forEach(
        (device, model) -> switches.set(device, switches.get(device) || !model.hasKnownLoad()));
    return switches;
  }

  /** Returns the switches whose uplinks and host links can carry another switch's unknown load. */
  public BitSet findTransitSwitches(Topology topology) {
    BitSet switches = unknownLoads.findTransitSwitches(topology);
    if (unknownLoads.findExporters().cardinality() > MAX_UNINTERPRETED_SHARE * models.size()) {
      switches.set(0, topology.getSwitchCount());
    }
    return switches;
  }

  /** Reports the causes behind {@link #findUnknownLoadSwitches}, and invalid records. */
  public void addProblems(Topology topology, InputProblem.Collector problems) {
    unknownLoads.addProblems(topology, problems);
    BitSet unexportedRacks = findUnexportedRacks(topology);
    models.forEach(
        (device, model) -> {
          if (model.intervalFactor != 1) {
            problems.addSubject(
                Kind.SAMPLING_INTERVALS, topology.getDeviceName(device), 1 / model.intervalFactor);
          }
          for (RecordCheck check : RECORD_CHECKS) {
            double share = model.getRecordShare(check.column);
            if (share > check.maxShare) {
              problems.addSubject(check.kind, topology.getDeviceName(device), share);
            }
          }
          if (model.getRepeatedShare() > ExporterModel.MAX_INVALID_SHARE) {
            problems.addSubject(
                Kind.REPEATED_RECORDS, topology.getDeviceName(device), model.getRepeatedShare());
          }
          if (model.endsRecordsAtExport()) {
            problems.addSubject(Kind.END_TIMES, topology.getDeviceName(device), 0);
          }
          if (unexportedRacks.get(device) && model.omitsOutboundFlows()) {
            problems.addSubject(Kind.OUTBOUND_FLOWS, topology.getDeviceName(device), 0);
          }
        });
  }

  /** Returns the switches whose slices exceed the required active timeout, longest first. */
  public List<LongTimeout> listLongTimeouts(Topology topology) {
    List<LongTimeout> timeouts = new ArrayList<>();
    models.forEach(
        (device, model) -> {
          if (model.getOverlongSeconds() > 0) {
            timeouts.add(
                new LongTimeout(topology.getDeviceName(device), model.getOverlongSeconds()));
          }
        });
    return timeouts.stream()
        .sorted(Comparator.comparingInt(timeout -> -timeout.longestRecordSeconds()))
        .toList();
  }

  /**
   * Returns the rack switches that omit their outbound flows, unless upper tiers or the
   * destinations' switches export those flows.
   */
  private BitSet findUnexportedRacks(Topology topology) {
    FabricLayout layout = FabricLayout.of(topology);
    BitSet racks = new BitSet();
    int rackCount = 0;
    int inboundCount = 0;
    for (int device = 0; device < topology.getSwitchCount(); device++) {
      if (topology.getTier(device) == 1) {
        ExporterModel model = models.get(device);
        rackCount++;
        inboundCount += model != null && model.exportsOtherFlows() ? 1 : 0;
        boolean omitsFlows =
            model == null ? !layout.isExporting(device) : model.omitsOutboundFlows();
        racks.set(device, omitsFlows && !layout.hasUpperExporters());
      }
    }
    return inboundCount >= MIN_INBOUND_RACK_SHARE * rackCount ? new BitSet() : racks;
  }
}
