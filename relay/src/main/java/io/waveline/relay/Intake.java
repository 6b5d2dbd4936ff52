package io.waveline.relay;

import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.common.Windows;
import io.waveline.flow.Datagram;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.SflowAgents;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.AdmissionSink;
import io.waveline.flow.admission.Refusal;
import io.waveline.protocol.Frame;
import io.waveline.protocol.client.DatagramBlock;
import io.waveline.protocol.sender.OutcomeCounts;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Filters datagrams by the inventory, admits them, and appends their messages to the spool. */
final class Intake implements AdmissionSink {
  static final String UNKNOWN_EXPORTER = "unknown_exporter";

  private static final Logger LOGGER = LoggerFactory.getLogger(Intake.class);
  private static final long PAUSE_MARGIN_MS = 3_000;

  /** A shorter wait in the sockets is the usual one between two blocks. */
  private static final long MIN_BACKLOG_US = 500_000;

  /**
   * The longest wait in the sockets and the queue that a backlog may add to the watermark's lag. It
   * is half of the 12 s by which the cluster lets a sender delay windows.
   */
  private static final long MAX_BACKLOG_US = 6_000_000;

  private static final long TEMPLATE_SAVE_INTERVAL_US = 1_000_000;

  /** With one more block, a chunk stays below half of a small region of the heap. */
  private static final int CHUNK_BYTES = 768 << 10;

  private final AdmissionSettings settings;
  private final Spool spool;
  private final OutcomeCounts counts;
  private final CaptureClock clock;
  private final Runnable onBackwardStep;
  private final ProblemLog problems = new ProblemLog();
  private final AtomicReference<byte @Nullable []> templateSnapshot = new AtomicReference<>();
  private BinaryWriter messages = SpoolChunk.createBuffer(0);
  private Admission admission;
  private @Nullable Inventory latestInventory;
  private long lastExportTimeMs = Frame.NO_TIME;
  private volatile long spooledWatermarkMs = Frame.NO_TIME;
  private long savedTemplateRevision;
  private long lastTemplateSaveUs = Long.MIN_VALUE / 2;

  private long datagramCount;
  private boolean hasUnspooledBlock;
  private long lastBlockEndUs = Long.MAX_VALUE;
  private long lastClockStepUs = Long.MIN_VALUE;

  /** Whether the datagrams of the current block may have waited in the sockets. */
  private boolean hasBacklog;

  /** The last period in which the sockets were not emptied, in capture time. */
  private long pauseStartMs;

  private long pauseEndMs;
  private volatile boolean mayUseLatestVersion;
  private volatile long publishedDatagramCount;
  private volatile long clockErrorUs;
  private volatile long clockOffsetUs;
  private volatile long committedMs = Frame.NO_TIME;
  private volatile long knownWindowEndMs = Frame.NO_TIME;

  Intake(
      AdmissionSettings settings,
      CaptureClock clock,
      byte @Nullable [] templates,
      Spool spool,
      OutcomeCounts counts,
      Runnable onBackwardStep) {
    this.onBackwardStep = onBackwardStep;
    clockOffsetUs = clock.getOffsetUs();
    this.settings = settings;
    this.clock = clock;
    this.spool = spool;
    this.counts = counts;
    admission = new Admission(settings, this);
    if (templates != null) {
      admission.restoreTemplates(templates);
    }
    savedTemplateRevision = admission.getTemplateRevision();
  }

  /**
   * Drains {@code block} at {@code monotonicUs}; the system clock is {@code systemOffsetUs} ahead
   * of the monotonic one. {@link #flushMessages} must follow the last of the blocks that are
   * queued.
   */
  void processBlock(
      DatagramBlock block, long monotonicUs, long systemOffsetUs, Inventory inventory) {
    latestInventory = inventory;
    if (clock.update(block.getEndUs(), systemOffsetUs, committedMs)) {
      LOGGER.warn("following a step of the system clock by {} ms", clock.getErrorUs() / 1000);
      flushMessages();
      restartAdmission();
      lastClockStepUs = block.getEndUs();
      clockOffsetUs = clock.getOffsetUs();
      if (clock.getErrorUs() < 0) {
        knownWindowEndMs = Frame.NO_TIME;
        onBackwardStep.run();
      }
    }
    problems.advanceTo(block.getEndUs());
    recordBacklog(block);
    long backlogStartUs = getBacklogStartUs(block, monotonicUs) + clock.getOffsetUs();
    hasBacklog = backlogStartUs < block.getEndUs() + clock.getOffsetUs();
    for (Datagram datagram = block.readNext(); datagram != null; datagram = block.readNext()) {
      datagram.captureTimeUs += clock.getOffsetUs();
      admitDatagram(datagram, Math.min(datagram.captureTimeUs, backlogStartUs), inventory);
    }
    admission.advanceTo(backlogStartUs);
    hasUnspooledBlock = true;
    if (messages.size() >= CHUNK_BYTES) {
      spoolMessages(spool::appendDeferred);
    }
    if (block.getEndUs() - lastTemplateSaveUs > TEMPLATE_SAVE_INTERVAL_US && snapshotTemplates()) {
      lastTemplateSaveUs = block.getEndUs();
    }
    publishedDatagramCount = datagramCount;
    clockErrorUs = clock.getErrorUs();
    clockOffsetUs = clock.getOffsetUs();
  }

  /**
   * Appends the messages of the processed blocks; {@link Spool#writeDeferredChunks} must follow.
   */
  void flushMessages() {
    if (hasUnspooledBlock) {
      spoolMessages(spool::appendDeferred);
    }
  }

  /** Spools the data that still waits for its templates. */
  void finish() {
    admission.finish();
    spoolMessages(spool::append);
    snapshotTemplates();
  }

  /**
   * Returns a recent encoding of the templates, or null if none changed. Any thread may call it.
   */
  byte @Nullable [] getTemplates() {
    return templateSnapshot.get();
  }

  /** Lets an unconfirmed clock close the window of a message from the spool, as after a restart. */
  void recordSpooledExportTime(long exportTimeMs) {
    if (exportTimeMs >= knownWindowEndMs && exportTimeMs != Frame.NO_TIME) {
      knownWindowEndMs = Windows.getEndMs(exportTimeMs);
    }
  }

  /**
   * Until the whole cluster is upgraded, the spool stays one that the previous release can forward.
   * Any thread may call it.
   */
  void setMaxMessageVersion(int maxVersion) {
    mayUseLatestVersion = maxVersion >= FlowMessage.LATEST_VERSION;
  }

  /** Records the end of the last published window. Any thread may call it. */
  void recordCommit(long timeMs) {
    committedMs = timeMs;
  }

  /** Returns whether a clock that was ahead stamped {@code chunk}. Any thread may call it. */
  boolean isFromFuture(SpoolChunk chunk, long monotonicUs) {
    long nowMs = (monotonicUs + clockOffsetUs) / 1000;
    return !CaptureClock.isBehindCluster(nowMs, committedMs) && isAheadOf(chunk, nowMs);
  }

  /**
   * Returns a time before which no message is admitted from {@code monotonicUs} on. Any thread may
   * call it.
   */
  long getEarliestExportTimeMs(long monotonicUs) {
    return (monotonicUs + clockOffsetUs) / 1000 - settings.allowedLatenessMs() - Windows.LENGTH_MS;
  }

  boolean isAheadOf(SpoolChunk chunk, long nowMs) {
    return Math.max(chunk.getLastExportTimeMs(), chunk.getWatermarkMs())
        > nowMs + settings.allowedClockOffsetMs() + Windows.LENGTH_MS;
  }

  /**
   * Returns whether the clock is credible enough to discard {@code chunk}. Any thread may call it.
   */
  boolean canOverrule(SpoolChunk chunk) {
    return !chunk.hasMessage(message -> !clock.canOverrule(message));
  }

  /**
   * Returns whether no exporter vouches for some times in {@code chunk}. Any thread may call it.
   */
  boolean hasUnverifiedTimes(SpoolChunk chunk) {
    return !clock.isConfirmedByExportTime()
        && chunk.hasMessage(message -> message.getProtocol() == ExportProtocol.SFLOW5);
  }

  /**
   * Returns whether the watermark stays at {@code watermarkMs} until a message is admitted. Any
   * thread may call it.
   */
  boolean isIdleAt(long watermarkMs) {
    return !clock.isConfirmed() && watermarkMs >= knownWindowEndMs;
  }

  /** Any thread may call it. */
  long getSpooledWatermarkMs() {
    return spooledWatermarkMs;
  }

  long getDatagramCount() {
    return publishedDatagramCount;
  }

  List<String> getProblems() {
    return problems.getLines();
  }

  long getClockErrorMs() {
    return clockErrorUs / 1000;
  }

  @Override
  public void onMessage(FlowMessage message) {
    if (latestInventory != null
        && !latestInventory.isListedAt(
            message.getExporterHigh(), message.getExporterLow(), message.getExportTimeMs())) {
      counts.add(UNKNOWN_EXPORTER, 1, message.getRecordCount());
      return;
    }
    (mayUseLatestVersion ? message : message.toCompatibleVersion()).writeTo(messages);
    lastExportTimeMs = Math.max(lastExportTimeMs, message.getExportTimeMs());
    clock.recordAdmission(message, hasBacklog);
    if (message.getUndecodedBytes() > 0) {
      problems.reportProblem(message.getExporter(), "no_template", "its data has no template yet");
    }
  }

  @Override
  public void onRefusal(Refusal refusal) {
    if (refusal.reason() != Refusal.Reason.MALFORMED
        && refusal.exportTimeMs() >= pauseStartMs - PAUSE_MARGIN_MS
        && refusal.exportTimeMs() < pauseEndMs) {
      // The delay is this relay's, not the exporter's.
      counts.add(Refusal.Reason.LATE.getLabel(), 1, refusal.recordCount());
      return;
    }
    clock.recordRefusal(refusal);
    counts.add(refusal.reason().getLabel(), 1, refusal.recordCount());
    problems.reportProblem(refusal.exporter(), refusal.reason().getLabel(), refusal.detail());
  }

  @Override
  public void onWarning(IpAddress exporter, String warning) {
    problems.reportProblem(exporter, "template", warning);
  }

  /** A block can have datagrams that waited through several pauses, or through an overload. */
  private void recordBacklog(DatagramBlock block) {
    long startUs = Math.min(lastBlockEndUs, block.getEarliestArrivalUs());
    lastBlockEndUs = block.getEndUs();
    if (startUs < block.getEndUs() - PAUSE_MARGIN_MS * 1000) {
      long startMs = (startUs + clock.getOffsetUs()) / 1000;
      long endMs = (block.getEndUs() + clock.getOffsetUs()) / 1000;
      if (startMs >= pauseEndMs) {
        LOGGER.warn(
            "the relay has not emptied its sockets for {} ms, so the datagrams that waited may be late",
            endMs - startMs);
      }
      pauseStartMs = startMs;
      pauseEndMs = endMs;
    }
  }

  /**
   * Returns the monotonic time since which the datagrams of {@code block} and of the next block may
   * have waited in the sockets, or the block's end if there is no backlog.
   */
  private long getBacklogStartUs(DatagramBlock block, long monotonicUs) {
    long startUs =
        Math.max(
            block.getEarliestArrivalUs(), Math.max(lastClockStepUs, monotonicUs - MAX_BACKLOG_US));
    return startUs > block.getEndUs() - MIN_BACKLOG_US ? block.getEndUs() : startUs;
  }

  private void admitDatagram(Datagram datagram, long earliestArrivalUs, Inventory inventory) {
    datagramCount++;
    SflowAgents.resolveExporter(datagram, inventory::isKnown);
    if (inventory.isKnown(datagram.sourceHigh, datagram.sourceLow)) {
      admission.accept(datagram, earliestArrivalUs);
    } else {
      counts.add(UNKNOWN_EXPORTER, 1, 0);
      problems.reportProblem(
          datagram.getSourceAddress(), UNKNOWN_EXPORTER, "it is no switch in devices.csv");
    }
  }

  private void spoolMessages(Consumer<SpoolChunk> appender) {
    hasUnspooledBlock = false;
    long watermarkMs =
        Math.min(
            admission.getWatermarkMs(), clock.isConfirmed() ? Long.MAX_VALUE : knownWindowEndMs);
    if (lastExportTimeMs != Frame.NO_TIME || watermarkMs != spooledWatermarkMs) {
      appender.accept(SpoolChunk.finishBuffer(watermarkMs, lastExportTimeMs, messages));
      messages =
          SpoolChunk.createBuffer(
              Math.max(messages.size() / 8 * 9, messages.getBuffer().length / 16 * 15));
      spooledWatermarkMs = watermarkMs;
      lastExportTimeMs = Frame.NO_TIME;
    }
  }

  private boolean snapshotTemplates() {
    boolean hasChanged = admission.getTemplateRevision() != savedTemplateRevision;
    if (hasChanged) {
      savedTemplateRevision = admission.getTemplateRevision();
      templateSnapshot.set(admission.saveTemplates());
    }
    return hasChanged;
  }

  /** An admission's watermark never goes back, so a clock step needs a new one. */
  private void restartAdmission() {
    byte[] templates = admission.saveTemplates();
    admission = new Admission(settings, this);
    admission.restoreTemplates(templates);
  }
}
