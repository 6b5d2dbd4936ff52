package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.coverage.ClosingHeaders;
import io.waveline.coverage.WindowCoverage;
import io.waveline.detector.Detection;
import io.waveline.detector.Detector;
import io.waveline.detector.DrainAnalysis;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.PartitionMessages;
import io.waveline.detector.partition.RoundReply;
import io.waveline.detector.partition.RoundRequest;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.List;
import java.util.Optional;

/**
 * The central side of one window's step, as a state machine that never waits: deliver {@link
 * #createRequest} to the workers and partitions and pass their replies to {@link #accept}, until
 * {@link #isDone}. It holds no state of a partition. One thread at a time.
 */
public final class Localizer {
  /** The workers' round, counted from 1, in which they read all of their records. */
  public static final int LONGEST_ROUND = 1;

  private final ExporterRounds exporters;
  private final Detector detector;
  private WindowContext context;
  private long historyId = AgentLeases.NO_HISTORY;

  /** The consecutive windows without a message before this one, or with it once that is known. */
  private int emptyWindowCount;

  private boolean hasInput;
  private ContentHash messageDigest = new ContentHash(0, 0);
  private RejectedMessages rejected = new RejectedMessages();

  /**
   * @param context may be partial until the replies of {@link Stage#COUNT} arrive
   * @param previous the localizer's part of {@link CheckpointPartitioner#loadCheckpoint}
   */
  public Localizer(
      WindowContext context,
      PartitionLayout layout,
      Checkpoint previous,
      Parallelism parallelism,
      AlarmPolicy policy) {
    this.context = context;
    emptyWindowCount =
        previous.readSection(IdleWindows.SECTION, BinaryReader::readVarInt).orElse(0);
    if (previous.getEndMs() != context.startMs()
        && emptyWindowCount < IdleWindows.EMPTY_WINDOWS_BEFORE_IDLE) {
      throw new IllegalArgumentException(
          "the checkpoint ends at %d ms but the window starts at %d ms"
              .formatted(previous.getEndMs(), context.startMs()));
    }
    exporters = new ExporterRounds(layout);
    detector = new Detector(context, layout, previous, exporters, parallelism, policy);
  }

  /** Makes the lease tokens of a history valid. It must precede the request of the first count. */
  public void setHistoryId(long newHistoryId) {
    historyId = newHistoryId;
  }

  /** Returns the time after the window's end from which it needs {@link ClosingHeaders}. */
  public int getHorizonMs() {
    return exporters.getHorizonMs();
  }

  /** It must precede the request of the first count. Without it, every stream stays open. */
  public void setClosingHeaders(ClosingHeaders headers) {
    exporters.setClosingHeaders(headers);
  }

  /** Replaces a partial context by one of the same window, topology and settings. */
  public void setContext(WindowContext newContext) {
    context.requireSameWindow(newContext);
    context = newContext;
    detector.setContext(context);
  }

  /** Returns the argument of {@link WindowWorker#setModel}. Requires {@link Stage#PREPARE}. */
  public byte[] getModel() {
    return detector.getFirstQuery();
  }

  /** Returns the model of the next window, if it does not depend on this window. */
  public Optional<byte[]> getNextModel() {
    return detector.getNextModel();
  }

  /** Returns the request of the present round. It changes nothing, so it can be sent again. */
  public RoundRequest createRequest() {
    RoundRequest request = detector.getRequest();
    byte[] detectorQuery = request.workerQuery();
    return new RoundRequest(
        request.stage(),
        detectorQuery == null ? null : createWorkerQuery(detectorQuery),
        new PartitionMessages(
            request.partitionRequests().links(),
            exporters.createRequests(request.stage(), context.topology())));
  }

  private byte[] createWorkerQuery(byte[] detectorQuery) {
    BinaryWriter writer = new BinaryWriter().writeBoolean(!hasInput).writeBytes(detectorQuery);
    if (!hasInput) {
      exporters.writeSflowHistories(writer);
      writer.writeLong(historyId);
    }
    return writer.toByteArray();
  }

  /** Consumes all replies to the present request. A query needs at least one summary. */
  public void accept(RoundReply reply) {
    Stage stage = detector.getRequest().stage();
    if (stage != Stage.PREPARE) {
      context.requireAllRoutes();
    }
    List<BinaryReader> readers = reply.summaries().stream().map(BinaryReader::new).toList();
    exporters.acceptReplies(stage, reply.partitionReplies().exporters(), context);
    InputSummary input = Summaries.readInput(readers);
    if (input != null) {
      hasInput = true;
      messageDigest = input.messageDigest();
      rejected = input.rejected();
      emptyWindowCount = exporters.hasMessages() ? 0 : emptyWindowCount + 1;
    }
    detector.accept(readers, reply.partitionReplies().links());
  }

  public boolean isDone() {
    return detector.isDone();
  }

  /** See {@link Detector#getMissCount}. */
  public int getMissCount() {
    return detector.getMissCount();
  }

  /** If false, {@link #createIdleVerdict} will be empty. Requires {@link Stage#COUNT}. */
  public boolean mayBeIdle() {
    return emptyWindowCount > IdleWindows.EMPTY_WINDOWS_BEFORE_IDLE && !context.hasNewTopology();
  }

  public RejectedMessages getRejectedMessages() {
    return rejected;
  }

  /** Requires {@link #isDone}. The verdict does not depend on whether drains are observed. */
  public DrainAnalysis getDrains() {
    return detector.getDrains();
  }

  /**
   * Returns the verdict if the window is {@link IdleWindows idle}. The localizer and all partitions
   * then keep their previous checkpoints. Requires {@link #isDone}.
   */
  public Optional<Verdict> createIdleVerdict() {
    return mayBeIdle() && detector.getDetection().alarmChanges().isEmpty()
        ? Optional.of(createVerdict(IdleWindows.createLine(context.startMs())))
        : Optional.empty();
  }

  /** Returns the localizer's own state after the window. Requires {@link #isDone}. */
  public Checkpoint createCheckpoint() {
    Checkpoint next = new Checkpoint(context.getEndMs());
    next.writeSection(IdleWindows.SECTION, writer -> writer.writeVarLong(emptyWindowCount));
    detector.writeTo(next);
    return next;
  }

  /**
   * Returns the verdict, whose digest covers the inputs and the state after the window.
   *
   * @param checkpoint the result of {@link #createCheckpoint}
   * @param partitionHashes of the checkpoints of all exporter partitions and then all pods
   */
  public Verdict createVerdict(Checkpoint checkpoint, List<ContentHash> partitionHashes) {
    WindowCoverage coverage = exporters.getCoverage();
    WindowLine line =
        new WindowLine(
            context.startMs(),
            context.getEndMs(),
            coverage.isComplete() ? WindowLine.Status.COMPLETE : WindowLine.Status.INCOMPLETE,
            coverage.coverage(),
            coverage.recordCount(),
            "",
            detector.getDetection().findings(),
            null);
    BinaryWriter digestInput = new BinaryWriter();
    messageDigest.writeTo(digestInput);
    context.settings().writeTo(digestInput.writeVarLong(AnalysisSettings.ANALYSIS_VERSION));
    context.topology().getContentHash().writeTo(digestInput);
    context.routing().getDigest().writeTo(digestInput);
    context.maintenance().writeTo(digestInput);
    ContentHash.of(checkpoint.encode()).writeTo(digestInput);
    digestInput.writeList(partitionHashes, ContentHash::writeTo);
    digestInput.writeBytes(createVerdict(line).encode());
    return createVerdict(line.withDigest(ContentHash.of(digestInput.toByteArray()).toString()));
  }

  private Verdict createVerdict(WindowLine line) {
    WindowCoverage coverage = exporters.getCoverage();
    Detection detection = detector.getDetection();
    if (!coverage.isComplete() && !detection.alarmChanges().isEmpty()) {
      throw new IllegalStateException(
          "the incomplete window at %d ms changes alarms: %s"
              .formatted(context.startMs(), detection.alarmChanges()));
    }
    return new Verdict(
        line,
        detection.alarmChanges(),
        detection.advisoryChanges(),
        detection.details(),
        coverage.report());
  }
}
