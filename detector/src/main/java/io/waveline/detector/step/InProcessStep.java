package io.waveline.detector.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.common.LittleEndian;
import io.waveline.coverage.CoverageEstimator;
import io.waveline.coverage.StreamTally;
import io.waveline.coverage.WindowCoverage;
import io.waveline.detector.Detection;
import io.waveline.detector.Detector;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.WindowMaintenance;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.drain.DrainObservation;
import io.waveline.window.drain.DrainQuery;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The central side of one window's step: send {@link #getQuery} to all workers and pass their
 * merged answers to {@link #accept}, until {@link #isDone}. One thread at a time.
 */
public final class InProcessStep {
  private WindowContext context;
  private final CoverageEstimator coverageEstimator;
  private final SflowHistory sflowHistory;
  private final Detector detector;
  private final Parallelism parallelism;
  private final BinaryWriter digestInput = new BinaryWriter();
  private final byte[] previousCheckpoint;

  /** The consecutive windows without a message before this one, or with it once that is known. */
  private int emptyWindowCount;

  private byte[] query;
  private RejectedMessages rejected = new RejectedMessages();
  private @Nullable WindowCoverage coverage;
  private @Nullable WindowResult result;

  /**
   * Decodes the checkpoint and prepares the first query.
   *
   * @param context may be partial until the first call of {@link #accept}
   * @param previousCheckpoint the checkpoint of the window before, or an empty array for the first
   */
  public InProcessStep(
      WindowContext context,
      byte[] previousCheckpoint,
      Parallelism parallelism,
      AlarmPolicy policy) {
    this.context = context;
    this.previousCheckpoint = previousCheckpoint;
    Checkpoint previous =
        previousCheckpoint.length == 0
            ? new Checkpoint(context.startMs())
            : Checkpoint.decode(previousCheckpoint);
    emptyWindowCount =
        previous.readSection(IdleWindows.SECTION, BinaryReader::readVarInt).orElse(0);
    if (previous.getEndMs() != context.startMs()
        && emptyWindowCount < IdleWindows.EMPTY_WINDOWS_BEFORE_IDLE) {
      throw new IllegalArgumentException(
          "the checkpoint ends at %d ms but the window starts at %d ms"
              .formatted(previous.getEndMs(), context.startMs()));
    }
    this.parallelism = parallelism;
    Map.Entry<Detector, CoverageEstimator> decoded =
        parallelism.combineResults(
            () -> new Detector(context, previous, parallelism, policy),
            () -> CoverageEstimator.readFrom(previous),
            Map::entry);
    detector = decoded.getKey();
    coverageEstimator = decoded.getValue();
    coverageEstimator.addIdleTime(Math.max(0, context.startMs() - previous.getEndMs()));
    sflowHistory = SflowHistory.readCheckpoint(previous, coverageEstimator);

    BinaryWriter writer =
        new BinaryWriter().writeBoolean(true).writeBytes(detector.getFirstQuery());
    sflowHistory.writeTo(writer);
    query = writer.writeLong(AgentLeases.NO_HISTORY).toByteArray();
  }

  public InProcessStep(WindowContext context, byte[] previousCheckpoint, Parallelism parallelism) {
    this(context, previousCheckpoint, parallelism, AlarmPolicy.DEFAULT);
  }

  public InProcessStep(WindowContext context, byte[] previousCheckpoint) {
    this(context, previousCheckpoint, Parallelism.NONE);
  }

  /**
   * Makes the lease tokens of the history {@code historyId} valid. It must precede the first {@link
   * #getQuery}, whose last field it sets.
   */
  public InProcessStep setHistoryId(long historyId) {
    LittleEndian.putLong(query, query.length - Long.BYTES, historyId);
    return this;
  }

  /** Replaces a partial context by one of the same window, topology and settings. */
  public void setContext(WindowContext newContext) {
    context.requireSameWindow(newContext);
    context = newContext;
    detector.setContext(context);
  }

  /** Returns the argument of {@link WindowWorker#setModel} for this window. */
  public byte[] getModel() {
    return detector.getFirstQuery();
  }

  /** Returns the model of the next window, if it does not depend on this window. */
  public Optional<byte[]> getNextModel() {
    return detector.getNextModel();
  }

  public byte[] getQuery() {
    return query;
  }

  /**
   * Consumes the answers to the present query, of which any may have been merged. Workers without
   * messages need not answer.
   */
  public void accept(List<byte[]> summaries) {
    context.requireAllRoutes();
    List<BinaryReader> readers =
        summaries.isEmpty()
            ? List.of(new BinaryReader(new WindowWorker(context, List.of()).answer(query)))
            : summaries.stream().map(BinaryReader::new).toList();
    InputSummary input = Summaries.readInput(readers);
    parallelism.runTasks(
        () -> {
          if (input != null) {
            acceptInput(input);
          }
        },
        () -> detector.readSummaries(readers));
    Objects.requireNonNull(coverage, "a later summary arrived before the first round's");
    byte[] nextQuery = detector.accept(readers, coverage);
    if (nextQuery == null) {
      result = createResult(coverage, detector.getDetection());
    } else {
      query = new BinaryWriter().writeBoolean(false).writeBytes(nextQuery).toByteArray();
    }
  }

  private void acceptInput(InputSummary input) {
    input.messageDigest().writeTo(digestInput);
    sflowHistory.addWindow(input.changedAgents());
    rejected = input.rejected();
    List<StreamTally> tallies = input.decodeTallies(parallelism);
    emptyWindowCount = tallies.isEmpty() ? emptyWindowCount + 1 : 0;
    coverage = coverageEstimator.advance(context, tallies, input.remoteRecords(), parallelism);
  }

  public boolean isDone() {
    return result != null;
  }

  public WindowResult getResult() {
    return Objects.requireNonNull(result, "the step has rounds left");
  }

  /** Requires {@link #isDone}. The result does not depend on whether this is called. */
  public List<DrainObservation> observeDrains(
      List<DrainQuery> queries, WindowMaintenance scheduled) {
    return detector.observeDrains(queries, scheduled);
  }

  private WindowResult createResult(WindowCoverage coverage, Detection detection) {
    if (!coverage.isComplete() && !detection.alarmChanges().isEmpty()) {
      throw new IllegalStateException(
          "the incomplete window at "
              + context.startMs()
              + " ms changes alarms: "
              + detection.alarmChanges());
    }
    if (emptyWindowCount > IdleWindows.EMPTY_WINDOWS_BEFORE_IDLE
        && detection.alarmChanges().isEmpty()
        && !context.hasNewTopology()) {
      return new WindowResult(
          createVerdict(IdleWindows.createLine(context.startMs()), coverage, detection),
          previousCheckpoint,
          rejected);
    }
    Checkpoint next = new Checkpoint(context.getEndMs());
    next.writeSection(IdleWindows.SECTION, writer -> writer.writeVarLong(emptyWindowCount));
    sflowHistory.writeCheckpoint(next);
    parallelism.runTasks(() -> detector.writeTo(next), () -> coverageEstimator.writeTo(next));
    byte[] checkpoint = next.encode();

    WindowLine line =
        new WindowLine(
            context.startMs(),
            context.getEndMs(),
            coverage.isComplete() ? WindowLine.Status.COMPLETE : WindowLine.Status.INCOMPLETE,
            coverage.coverage(),
            coverage.recordCount(),
            "",
            detection.findings(),
            null);
    context.settings().writeTo(digestInput.writeVarLong(AnalysisSettings.ANALYSIS_VERSION));
    context.topology().getContentHash().writeTo(digestInput);
    context.routing().getDigest().writeTo(digestInput);
    context.maintenance().writeTo(digestInput);
    ContentHash.of(checkpoint).writeTo(digestInput);
    digestInput.writeBytes(createVerdict(line, coverage, detection).encode());
    String digest = ContentHash.of(digestInput.toByteArray()).toString();
    return new WindowResult(
        createVerdict(line.withDigest(digest), coverage, detection), checkpoint, rejected);
  }

  private static Verdict createVerdict(
      WindowLine line, WindowCoverage coverage, Detection detection) {
    return new Verdict(
        line,
        detection.alarmChanges(),
        detection.advisoryChanges(),
        detection.details(),
        coverage.report());
  }
}
