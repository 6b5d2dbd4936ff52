package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.coverage.ClosingHeaders;
import io.waveline.coverage.CoverageEstimator;
import io.waveline.coverage.CoverageSums;
import io.waveline.coverage.StreamTally;
import io.waveline.detector.exporters.ExporterModels;
import io.waveline.detector.exporters.RackMedians;
import io.waveline.detector.partition.Partition;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.rounds.CountSummary;
import io.waveline.detector.rounds.ExporterCorrection;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The state of one region's exporters during one window: their sFlow history, coverage and models.
 * {@link ExporterRounds} writes its requests and reads its replies.
 */
final class ExporterPartition implements Partition {
  private final SflowHistory sflowHistory;
  private final CoverageEstimator coverage;
  private final ExporterModels models;
  private WindowContext context;

  ExporterPartition(WindowContext context, PartitionLayout layout, int index, Checkpoint previous) {
    this.context = context;
    sflowHistory = SflowHistory.readCheckpoint(previous);
    coverage = CoverageEstimator.readFrom(previous);
    coverage.addIdleTime(Math.max(0, context.startMs() - previous.getEndMs()));
    models = ExporterModels.readFrom(previous, layout.getSwitches(index));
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
      case COVERAGE -> coverage.concludeWindow(CoverageSums.readFrom(reader)).writeTo(reply);
      case FILTER -> learnWindow(reader, reply);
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
    }
    models.measureRacks(CountSummary.readStatistics(readers), context.topology(), reply);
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
