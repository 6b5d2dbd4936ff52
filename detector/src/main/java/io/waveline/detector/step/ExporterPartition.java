package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.coverage.ClosingHeaders;
import io.waveline.coverage.CoverageEstimator;
import io.waveline.coverage.CoverageSums;
import io.waveline.coverage.StreamTally;
import io.waveline.detector.exporters.ExporterModels;
import io.waveline.detector.exporters.RackMedians;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.partition.Partition;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.CountSummary;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.ExporterCorrection;
import io.waveline.detector.scoring.FabricLayout;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The state of one region's exporters during one window: their sFlow history, coverage and models.
 * {@link ExporterRounds} writes its requests and reads its replies.
 */
final class ExporterPartition implements Partition {
  private static final int MAX_LISTED_SWITCH_COUNT = 512;

  private final SflowHistory sflowHistory;
  private final CoverageEstimator coverage;
  private final IndexRange switches;
  private final Checkpoint previous;
  private ExporterModels models;
  private WindowContext context;

  /** Those of the latest count. */
  private CounterMap statistics = new CounterMap();

  ExporterPartition(WindowContext context, PartitionLayout layout, int index, Checkpoint previous) {
    this.context = context;
    sflowHistory = SflowHistory.readCheckpoint(previous);
    coverage = CoverageEstimator.readFrom(previous);
    coverage.addIdleTime(Math.max(0, context.startMs() - previous.getEndMs()));
    switches = layout.getSwitches(index);
    this.previous = previous;
    models = ExporterModels.readFrom(previous, switches);
  }

  @Override
  public void setContext(WindowContext newContext) {
    context = newContext;
  }

  @Override
  public byte[] answerRequest(Stage stage, byte[] request, List<byte[]> summaries) {
    BinaryReader reader = new BinaryReader(request);
    BinaryWriter reply = new BinaryWriter();
    switch (stage) {
      case PREPARE -> writeModel(reply);
      case COUNT -> acceptSummaries(reader, summaries, reply);
      case COVERAGE -> {
        coverage.concludeWindow(CoverageSums.readFrom(reader)).writeTo(reply);
        learnWindow(reader, reply);
      }
      case FILTER -> {
        // The models have learned the window in stage COVERAGE, as a complete one.
        models = ExporterModels.readFrom(previous, switches);
        models.measureRacks(statistics, context.topology(), new BinaryWriter());
        learnWindow(reader, reply);
      }
      default -> throw new IllegalArgumentException("an exporter partition has no stage " + stage);
    }
    return reply.toByteArray();
  }

  private void writeModel(BinaryWriter reply) {
    ExporterCorrection.writeMap(reply, models.createCorrections(context.topology()));
    sflowHistory.getUsage().writeTo(reply.writeVarLong(coverage.getHorizonMs()));
    reply.writeList(
        SflowQuery.encodeBlocks(sflowHistory, context.topology()), SflowQuery.Block::writeTo);
  }

  private void acceptSummaries(BinaryReader request, List<byte[]> summaries, BinaryWriter reply) {
    List<BinaryReader> readers = summaries.stream().map(BinaryReader::new).toList();
    InputSummary input = Summaries.readInput(readers);
    boolean isFirstCount = request.readBoolean();
    if (isFirstCount) {
      Objects.requireNonNull(input, "the first count has no input summary");
      sflowHistory.setUsage(SflowHistory.Usage.readFrom(request));
      sflowHistory.addWindow(input.changedAgents(), context.getEndMs());
      List<StreamTally> tallies = input.decodeTallies();
      coverage
          .observeWindow(context, tallies, ClosingHeaders.readFrom(request), input.remoteRecords())
          .writeTo(reply.writeBoolean(!tallies.isEmpty()));
      Codecs.writeInts(reply, listSwitchesWithoutRecords(tallies));
    } else {
      models = ExporterModels.readFrom(previous, switches);
    }
    statistics = CountSummary.readStatistics(readers);
    models.measureRacks(statistics, context.topology(), reply);
  }

  /** Returns none of too many. With so sparse an export, few of them are silent. */
  private int[] listSwitchesWithoutRecords(List<StreamTally> tallies) {
    Topology topology = context.topology();
    BitSet reportingSwitches = new BitSet();
    for (StreamTally tally : tallies) {
      int device = topology.findSwitch(tally.getKey().exporter());
      if (device != Topology.NONE && tally.getRecordCount() > 0) {
        reportingSwitches.set(device);
      }
    }
    int[] devices =
        switches.stream()
            .filter(device -> !reportingSwitches.get(device))
            .filter(FabricLayout.of(topology)::isExporting)
            .toArray();
    return devices.length > MAX_LISTED_SWITCH_COUNT ? new int[0] : devices;
  }

  private void learnWindow(BinaryReader request, BinaryWriter reply) {
    boolean isLearned = request.readBoolean();
    if (isLearned) {
      models.learnWindow(
          context,
          request.readBoolean() ? Optional.of(RackMedians.readFrom(request)) : Optional.empty());
    }
    models.learnUnknownLoads(context.topology());
    models.writeReports(reply);
  }

  @Override
  public List<Checkpoint> createCheckpoints() {
    Checkpoint next = new Checkpoint(context.getEndMs());
    sflowHistory.writeCheckpoint(next);
    coverage.writeTo(next);
    models.writeTo(next);
    return List.of(next);
  }
}
