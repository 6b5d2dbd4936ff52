package io.waveline.connectors.kafka;

import io.waveline.common.IpAddress;
import io.waveline.common.Windows;
import io.waveline.connectors.OutcomeCounter;
import io.waveline.flow.Datagram;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.SflowAgents;
import io.waveline.flow.admission.Admission;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.AdmissionSink;
import io.waveline.flow.admission.ProblemSummary;
import io.waveline.flow.admission.Refusal;
import io.waveline.protocol.Frame;
import io.waveline.protocol.SkippedSpan;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.protocol.sender.BlockingSender;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.protocol.sender.SeedRefresher;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.EventLoop;
import io.waveline.runtime.system.SystemRuntime;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits datagrams by their capture times, and sends the messages of the fabric's switches to the
 * cluster.
 */
final class DatagramForwarder implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DatagramForwarder.class);

  private final EventLoop loop;
  private final AdmissionSettings settings;
  private final BlockingSender sender;
  private final SeedRefresher seedRefresher;
  private final OutcomeCounts counts;
  private final ResumedAdmission admission;
  private ProblemSummary problems = new ProblemSummary();
  private volatile AcceptedExporters exporters;
  private volatile boolean hasExporterList;
  private volatile long closedBeforeMs = Frame.NO_TIME;
  private long latestCaptureMs;
  private long latestExportMs;
  private boolean isFlushed;

  DatagramForwarder(
      SystemRuntime runtime,
      ClusterClient client,
      AdmissionSettings settings,
      ResumePoint start,
      OutcomeCounts counts)
      throws IOException {
    List<Endpoint> seeds = client.discoverSeeds().endpoints();
    this.settings = settings;
    this.counts = counts;
    exporters = start.exporters();
    loop = runtime.getLoop();
    admission = new ResumedAdmission(settings, new MessageFilter(), start);
    sender =
        new BlockingSender(
            loop,
            runtime.getNetwork(),
            seeds,
            BlockingSender.getDefaultBufferBytes(),
            new ExporterListener());
    loop.execute(
        () -> {
          sender.getSender().subscribeToExporters();
          sender.getSender().extendTimeouts();
          if (start.senderId() != 0) {
            sender.getSender().replaceSender(start.senderId());
          }
          sender.getSender().advanceWatermark(Frame.NO_TIME);
        });
    seedRefresher = SeedRefresher.watchCommits(client, loop, sender.getSender());
  }

  void setSenderName(String name) {
    loop.execute(() -> sender.getSender().setName(name));
  }

  /** See {@link io.waveline.protocol.sender.Sender#setLiveWatermarkSource}. */
  void setLiveWatermarkSource(LongSupplier source) {
    loop.execute(() -> sender.getSender().setLiveWatermarkSource(source));
  }

  /** Returns the time before which all windows are published or skipped, or {@code NO_TIME}. */
  long getClosedBeforeMs() {
    return closedBeforeMs;
  }

  /** Call it after omitting datagrams, which may have changed templates. */
  void restartAdmission() {
    admission.restart();
  }

  /** Returns whether the cluster has listed its switches, which must precede the first datagram. */
  boolean isReady() {
    return hasExporterList;
  }

  AcceptedExporters getExporters() {
    return exporters;
  }

  /** Blocks while the cluster has no capacity. */
  void forwardDatagram(Datagram datagram) {
    if (isFlushed) {
      isFlushed = false;
      loop.execute(() -> sender.getSender().setInputIdle(false));
    }
    SflowAgents.resolveExporter(
        datagram,
        (high, low) -> exporters.getAcceptedFromMs(new IpAddress(high, low)) != Long.MAX_VALUE);
    latestCaptureMs = Math.max(latestCaptureMs, datagram.captureTimeUs / 1000);
    if (admission.acceptDatagram(datagram)) {
      sender.advanceWatermark(admission.getCurrent().getWatermarkMs());
    } else {
      counts.add(Refusal.Reason.LATE.getLabel(), 1, 0);
    }
  }

  /**
   * Closes the window of the latest message, and lets the cluster go on without this sender until
   * the next datagram.
   */
  void flushWindows() {
    if (isFlushed) {
      return;
    }
    isFlushed = true;
    Admission current = admission.getCurrent();
    current.finish();
    if (latestExportMs > 0) {
      for (long timeMs = latestCaptureMs;
          current.getWatermarkMs() < Windows.getEndMs(latestExportMs);
          timeMs += 1000) {
        current.advanceTo(1000 * timeMs);
      }
      sender.advanceWatermark(current.getWatermarkMs());
    }
    loop.execute(() -> sender.getSender().setInputIdle(true));
  }

  /**
   * Returns a value of {@link #getResolvedMs} from which all datagrams so far have a final status.
   */
  long getPendingUntilMs() {
    if (isFlushed) {
      return latestExportMs == 0 ? Frame.NO_TIME : latestExportMs + 1;
    }
    return latestCaptureMs + settings.allowedClockOffsetMs() + 1;
  }

  long getResolvedMs() {
    return CompletableFuture.supplyAsync(sender.getSender()::getResolvedMs, loop).join();
  }

  long getLatestCaptureMs() {
    return latestCaptureMs;
  }

  byte[] saveTemplates() {
    return admission.getCurrent().saveTemplates();
  }

  LaterTemplates getLaterTemplates() {
    return admission.getLaterTemplates();
  }

  long getSenderId() {
    return sender.getSender().getSenderId();
  }

  /** Logs the problems since the previous call. */
  void logProblems() {
    problems.formatLines().forEach(LOGGER::warn);
    problems = new ProblemSummary();
  }

  /** Any thread may call it. A blocked call then throws a {@link CancellationException}. */
  @Override
  public void close() {
    seedRefresher.close();
    sender.close();
  }

  private final class ExporterListener extends OutcomeCounter {
    ExporterListener() {
      super(counts);
    }

    @Override
    public void onExporters(Frame.Exporters listed) {
      AcceptedExporters previous = exporters;
      exporters = previous.applyList(listed);
      hasExporterList = true;
    }

    @Override
    public void onHistory(long historyId) {
      AcceptedExporters previous = exporters;
      exporters = previous.applyHistory(historyId, System.currentTimeMillis());
      closedBeforeMs = Frame.NO_TIME;
    }

    @Override
    public void onSkippedSpan(SkippedSpan span) {
      closeWindowsBefore(span.endMs());
    }

    @Override
    public void onCommitted(long committedMs) {
      AcceptedExporters previous = exporters;
      exporters = previous.applyCommit(committedMs);
      closeWindowsBefore(committedMs);
    }

    private void closeWindowsBefore(long timeMs) {
      long previousMs = closedBeforeMs;
      closedBeforeMs = Math.max(previousMs, timeMs);
    }
  }

  /**
   * Other exporters are decoded too, so that the templates of a switch are known when it is added.
   */
  private final class MessageFilter implements AdmissionSink {
    @Override
    public void onMessage(FlowMessage message) {
      if (exporters.getAcceptedFromMs(message.getExporter()) > message.getExportTimeMs()) {
        counts.add("unknown_exporter", 1, message.getRecordCount());
        return;
      }
      latestExportMs = Math.max(latestExportMs, message.getExportTimeMs());
      problems.onMessage(message);
      sender.add(message);
    }

    @Override
    public void onRefusal(Refusal refusal) {
      counts.add(refusal.reason().getLabel(), 1, refusal.recordCount());
      problems.onRefusal(refusal);
    }

    @Override
    public void onWarning(IpAddress exporter, String warning) {
      problems.onWarning(exporter, warning);
    }
  }
}
