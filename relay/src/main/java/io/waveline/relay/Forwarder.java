package io.waveline.relay;

import io.waveline.flow.admission.Refusal;
import io.waveline.protocol.Frame;
import io.waveline.protocol.sender.BlockingSender;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.protocol.sender.Sender;
import io.waveline.runtime.EventLoop;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Moves chunks from the spool to a sender. A sender's watermark never goes back, so after a
 * backward step of the clock a new sender reads the spool again, without the chunks that are dated
 * in the future.
 */
final class Forwarder {
  private static final long CLOCK_CHECK_INTERVAL_MS = 200;
  private static final long RECEIPT_CHECK_INTERVAL_MS = 10;
  private static final long READ_RETRY_INTERVAL_MS = 250;

  /** One minute of retries. After that, a bad sector no longer holds back all later files. */
  static final int MAX_READ_FAILURE_COUNT = 240;

  private final Spool spool;
  private final OutcomeCounts counts;
  private final EventLoop loop;
  private final Supplier<BlockingSender> senderFactory;
  private volatile BlockingSender sender;
  private BlockingSender suppliedSender;
  private long forwardedWatermarkMs = Frame.NO_TIME;
  private long clusterTimeMs;
  private boolean isInputIdle;
  private volatile long stepMonotonicUs;

  /** Before the last step, the windows up to here were committed and their messages answered. */
  private volatile long answeredBeforeStepMs = Frame.NO_TIME;

  private volatile boolean closed;

  Forwarder(
      Spool spool, OutcomeCounts counts, EventLoop loop, Supplier<BlockingSender> senderFactory) {
    this.spool = spool;
    this.counts = counts;
    this.loop = loop;
    this.senderFactory = senderFactory;
    suppliedSender = senderFactory.get();
    sender = suppliedSender;
  }

  BlockingSender getSender() {
    return sender;
  }

  /** Blocks until there is a chunk and the sender has capacity. Only one thread calls it. */
  void forwardNextChunk(Intake intake) throws InterruptedException {
    if (!suppliedSender.equals(sender)) {
      suppliedSender = sender;
      spool.rewindReader();
      forwardedWatermarkMs = Frame.NO_TIME;
      isInputIdle = false;
      clusterTimeMs = 0;
    }
    spool.skipFiles(counts);
    SpoolChunk chunk = spool.poll();
    if (chunk == null && spool.getReadFailureCount() > 0) {
      handleReadFailure();
    } else if (chunk == null) {
      setInputIdle(intake.isIdleAt(forwardedWatermarkMs));
      chunk = spool.awaitChunk();
    }
    if (chunk != null) {
      forwardChunk(chunk, intake);
    }
  }

  /**
   * Takes over from {@link #forwardNextChunk}, and blocks until the owners have the whole spool or
   * this is closed. Windows may close before the next start.
   */
  void flushSpool(Intake intake) throws InterruptedException {
    for (SpoolChunk chunk = spool.poll(); chunk != null && !closed; chunk = spool.poll()) {
      forwardChunk(chunk, intake);
    }
    try {
      while (!suppliedSender.flushMessages()) {
        Thread.sleep(RECEIPT_CHECK_INTERVAL_MS);
      }
    } catch (CancellationException _) {
      // The messages are still in the spool.
    }
  }

  /** Windows must wait for the unread chunks. Retries count only while a chunk could be sent. */
  private void handleReadFailure() throws InterruptedException {
    setInputIdle(false);
    try {
      long nowMs = suppliedSender.connect();
      if (spool.getReadFailureCount() >= MAX_READ_FAILURE_COUNT) {
        spool.skipUnreadableFile(nowMs);
      } else {
        Thread.sleep(READ_RETRY_INTERVAL_MS);
      }
    } catch (CancellationException _) {
      // The sender was closed meanwhile; the chunks are still in the spool.
    }
  }

  private void forwardChunk(SpoolChunk chunk, Intake intake) throws InterruptedException {
    boolean precedesStep = spool.isLastChunkBeforeClockStep();
    long answeredMs = precedesStep ? answeredBeforeStepMs : Frame.NO_TIME;
    // The stepped clock dates further messages before the former clock's watermarks.
    long watermarkMs =
        Math.min(
            chunk.getWatermarkMs(),
            precedesStep ? intake.getEarliestExportTimeMs(stepMonotonicUs) : Long.MAX_VALUE);
    try {
      if (isMisdated(chunk, intake)) {
        spool.discardLastChunk();
        chunk.forEachMessage(
            message ->
                counts.add(Refusal.Reason.CLOCK_OFFSET.getLabel(), 1, message.getRecordCount()));
      } else {
        awaitClusterTime(chunk, intake);
        intake.recordSpooledExportTime(chunk.getLastExportTimeMs());
        setInputIdle(isInputIdle && intake.isIdleAt(forwardedWatermarkMs));
        chunk.forEachMessage(
            message -> {
              if (message.getExportTimeMs() >= answeredMs) {
                suppliedSender.add(message);
              }
            });
        suppliedSender.advanceWatermark(watermarkMs);
        forwardedWatermarkMs = Math.max(forwardedWatermarkMs, watermarkMs);
      }
    } catch (CancellationException _) {
      // The sender was closed meanwhile; its messages are still in the spool.
    }
  }

  /**
   * Blocks while it is unknown whether the chunk's clock was ahead or the present one is behind.
   */
  private boolean isMisdated(SpoolChunk chunk, Intake intake) throws InterruptedException {
    // An outage can outlast a step, so a chunk from before one is judged as of that moment.
    long sinceStepUs =
        spool.isLastChunkBeforeClockStep() ? UdpReceiver.getMonotonicUs() - stepMonotonicUs : 0;
    BooleanSupplier isFromFuture =
        () -> intake.isFromFuture(chunk, UdpReceiver.getMonotonicUs() - sinceStepUs);
    // Connecting also updates the last published window, which can refute the present clock.
    while (isFromFuture.getAsBoolean()
        && intake.isAheadOf(chunk, suppliedSender.connect() - sinceStepUs / 1000)) {
      if (intake.canOverrule(chunk)) {
        return isFromFuture.getAsBoolean();
      }
      Thread.sleep(CLOCK_CHECK_INTERVAL_MS);
    }
    return false;
  }

  /**
   * An owner counts what it has received, even if a later clock step makes this relay discard it.
   */
  private void awaitClusterTime(SpoolChunk chunk, Intake intake) throws InterruptedException {
    while (intake.isAheadOf(chunk, clusterTimeMs) && intake.hasUnverifiedTimes(chunk)) {
      clusterTimeMs = suppliedSender.connect();
      if (intake.isAheadOf(chunk, clusterTimeMs)) {
        Thread.sleep(CLOCK_CHECK_INTERVAL_MS);
      }
    }
  }

  private void setInputIdle(boolean isIdle) {
    if (isInputIdle != isIdle) {
      isInputIdle = isIdle;
      Sender target = suppliedSender.getSender();
      loop.execute(() -> target.setInputIdle(isIdle));
    }
  }

  /** Tells the cluster that the present sender takes over from {@code senderId}. */
  void replaceSender(long senderId) {
    Sender successor = sender.getSender();
    loop.execute(() -> successor.replaceSender(senderId));
  }

  void handleBackwardStep(long monotonicUs) {
    stepMonotonicUs = monotonicUs;
    Sender previous = sender.getSender();
    answeredBeforeStepMs =
        CompletableFuture.supplyAsync(
                () -> Math.min(previous.getResolvedMs(), previous.getCommittedMs()), loop)
            .join();
    spool.markClockStep();
    restartSender();
  }

  synchronized void restartSender() {
    if (!closed) {
      BlockingSender previous = sender;
      sender = senderFactory.get();
      previous.close();
      replaceSender(previous.getSender().getSenderId());
    }
  }

  synchronized void close() {
    closed = true;
    sender.close();
    spool.stopReader();
  }
}
