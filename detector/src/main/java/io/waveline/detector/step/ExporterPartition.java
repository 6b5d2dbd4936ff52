package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.exporters.ExporterModels;
import io.waveline.detector.exporters.RackMedians;
import io.waveline.detector.partition.Partition;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.ExporterCorrection;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.List;
import java.util.Optional;

/**
 * The state of one region's exporters during one window: their sFlow history and their models.
 * {@link ExporterRounds} writes its requests and reads its replies.
 */
final class ExporterPartition implements Partition {
  private final SflowHistory sflowHistory;
  private final ExporterModels models;
  private WindowContext context;

  ExporterPartition(WindowContext context, PartitionLayout layout, int index, Checkpoint previous) {
    this.context = context;
    sflowHistory = SflowHistory.readCheckpoint(previous);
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
      case FILTER -> learnWindow(reader, reply);
      default -> throw new IllegalArgumentException("an exporter partition has no stage " + stage);
    }
    return reply.toByteArray();
  }

  private void writeModel(BinaryWriter reply) {
    ExporterCorrection.writeMap(reply, models.createCorrections(context.topology()));
    sflowHistory.getUsage().writeTo(reply);
    reply.writeList(
        SflowQuery.encodeBlocks(sflowHistory, context.topology()), SflowQuery.Block::writeTo);
  }

  private void acceptSummaries(BinaryReader request, List<byte[]> summaries, BinaryWriter reply) {
    CounterMap statistics = new CounterMap();
    SflowHistory changedAgents = new SflowHistory();
    for (byte[] summary : summaries) {
      BinaryReader reader = new BinaryReader(summary);
      if (reader.readBoolean()) {
        changedAgents.putAll(SflowHistory.readFrom(reader, _ -> true));
      }
      statistics.addFrom(reader);
    }
    boolean isFirstCount = request.readBoolean();
    if (isFirstCount) {
      sflowHistory.setUsage(SflowHistory.Usage.readFrom(request));
      sflowHistory.addWindow(changedAgents, context.getEndMs());
    }
    models.measureRacks(statistics, context.topology(), reply);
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
    models.writeTo(next);
    return List.of(next);
  }
}
