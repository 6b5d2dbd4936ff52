package io.waveline.detector.exporters;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.ExporterCorrection;
import io.waveline.detector.rounds.ExporterCounts;
import io.waveline.detector.rounds.Statistic;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** The {@link ExporterModel} of each switch in a range that exports, as a part of a checkpoint. */
public final class ExporterModels {
  /** Its versions continue those of the section {@code export_profile}, which had the models. */
  public static final Section SECTION = new Section("exporter_models", 6);

  private static final int FIRST_VERSION_WITH_UNKNOWN_LOADS = 6;

  private final IndexRange switches;
  private final ExporterTable models;
  private final UnknownLoads unknownLoads = new UnknownLoads();

  // The window of the latest call of measureRacks.
  private CounterMap statistics = new CounterMap();
  private long[][] rows;
  private final Int2ObjectMap<RackTraffic> racks = new Int2ObjectLinkedOpenHashMap<>();

  public ExporterModels(IndexRange switches) {
    this.switches = switches;
    models = new ExporterTable(switches);
    rows = new long[switches.size()][];
  }

  public static ExporterModels readFrom(Checkpoint checkpoint, IndexRange switches) {
    return checkpoint
        .readAnyVersion(SECTION, (reader, version) -> readFrom(reader, version, switches))
        .orElseGet(() -> new ExporterModels(switches));
  }

  public static ExporterModels readFrom(BinaryReader reader, int version, IndexRange switches) {
    ExporterModels exporters = new ExporterModels(switches);
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      exporters.models.put(reader.readVarInt(), new ExporterModel(reader, version));
    }
    if (version >= FIRST_VERSION_WITH_UNKNOWN_LOADS) {
      exporters.unknownLoads.readEntries(reader);
    }
    return exporters;
  }

  public void writeTo(Checkpoint checkpoint) {
    checkpoint.writeSection(
        SECTION,
        writer -> {
          writer.writeVarLong(models.countModels());
          models.forEach((device, model) -> model.writeTo(writer.writeVarLong(device)));
          unknownLoads.writeTo(writer);
        });
  }

  /** Adopts the models that {@code other} has of this object's switches. */
  public ExporterModels addAll(ExporterModels other) {
    other.models.forEach(
        (device, model) -> {
          if (switches.contains(device)) {
            models.put(device, model);
          }
        });
    unknownLoads.addAll(other.unknownLoads, switches::contains);
    return this;
  }

  /**
   * Moves the models to {@code newSwitches}, without those that {@code mapping} gives a negative
   * index.
   */
  public ExporterModels renumberSwitches(IntUnaryOperator mapping, IndexRange newSwitches) {
    ExporterModels renumbered = new ExporterModels(newSwitches);
    models.forEach(
        (device, model) -> {
          if (mapping.applyAsInt(device) >= 0) {
            // Ports may have other indexes too.
            model.meteredSenders.clearSenders();
            renumbered.models.put(mapping.applyAsInt(device), model);
          }
        });
    renumbered.unknownLoads.addAll(unknownLoads, _ -> true);
    renumbered.unknownLoads.renumberSwitches(mapping);
    return renumbered;
  }

  /**
   * Takes the window's {@code windowStatistics} of these switches, and writes the input of {@link
   * RackMedians#computeMedians}. It learns nothing, so a later count can replace this one.
   */
  public void measureRacks(CounterMap windowStatistics, Topology topology, BinaryWriter writer) {
    statistics = windowStatistics;
    rows = new long[switches.size()][];
    statistics.forEachCounter(
        Statistic.EXPORTER,
        (index, count) -> {
          int row = index / ExporterCounts.COLUMN_COUNT - switches.start();
          if (rows[row] == null) {
            rows[row] = new long[ExporterCounts.COLUMN_COUNT];
          }
          rows[row][index % ExporterCounts.COLUMN_COUNT] = count;
        });
    FabricLayout layout = FabricLayout.of(topology);
    racks.clear();
    for (int device = switches.start(); device < switches.end(); device++) {
      long[] row = rows[device - switches.start()];
      if (row != null
          && row[ExporterCounts.OUTBOUND_RECORDS] > 0
          && layout.getOutboundSpeedGbps(device) > 0) {
        ExporterModel model = Objects.requireNonNullElseGet(models.get(device), ExporterModel::new);
        racks.put(device, RackTraffic.measureRack(model, row, device, layout));
      }
    }
    RackMedians.writeSample(racks.values(), writer);
  }

  /** Unlike {@link #learnWindow}, this also takes incomplete windows. */
  public void learnUnknownLoads(Topology topology) {
    unknownLoads.learnWindow(statistics, FabricLayout.of(topology));
  }

  /** Learns the window of {@link #measureRacks}. */
  public void learnWindow(WindowContext context, Optional<RackMedians> medians) {
    FabricLayout layout = FabricLayout.of(context.topology());
    for (int device = switches.start(); device < switches.end(); device++) {
      long[] counts = rows[device - switches.start()];
      if (counts != null || (layout.isExporting(device) && models.get(device) != null)) {
        long[] row = Objects.requireNonNullElse(counts, ExporterModel.NO_COUNTS);
        ExporterModel model = models.getOrCreate(device);
        model.learnWindow(row, context.getEndMs() / 1000);
        model.meteredSenders.learnWindow(
            device, row[ExporterCounts.REDUNDANT_SAMPLES] > 0, statistics, context);
        RackTraffic rack = racks.get(device);
        if (rack != null && medians.isPresent()) {
          IntervalCheck.updateFactor(model, rack, medians.get());
        }
      } else {
        models.put(device, null);
      }
    }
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

  /** Writes this range's part of the {@link ExporterReports}. */
  public void writeReports(BinaryWriter writer) {
    ExporterReports.writeRegion(models, unknownLoads, writer);
  }
}
