package io.waveline.flow.admission;

import io.waveline.common.InvalidInputException;
import io.waveline.flow.Datagram;
import io.waveline.flow.DatagramSource;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Passes a finite source through admission. Closing the feed closes the source. */
public final class CaptureFeed implements MessageFeed {
  /** Every window of a gap is analyzed and written, which takes about 4 MB for each day. */
  private static final Duration MAX_GAP = Duration.ofDays(31);

  private final DatagramSource source;
  private final WindowRangeFilter range;
  private final DatagramAdmitter admitter;
  private @Nullable Datagram nextDatagram;
  private boolean isSourceExhausted;
  private boolean isFinished;
  private boolean isStartFinal;

  public CaptureFeed(DatagramSource source, AdmissionSettings settings, AdmissionSink sink) {
    this(source, settings, sink, 1);
  }

  /**
   * Decodes on {@code threadCount} threads. The results are the same for any number; with several,
   * they reach the sink in bursts and only each exporter's own messages keep their order.
   */
  public CaptureFeed(
      DatagramSource source, AdmissionSettings settings, AdmissionSink sink, int threadCount) {
    this.source = source;
    range = new WindowRangeFilter(sink);
    admitter =
        threadCount > 1
            ? new ParallelAdmission(settings, range, threadCount)
            : new Admission(settings, range);
  }

  /** Consumes one datagram. */
  @Override
  public boolean advance() throws IOException {
    Datagram datagram = peekDatagram();
    if (datagram != null) {
      nextDatagram = null;
      admitter.accept(datagram);
      updateRangeStart();
    } else if (!isFinished) {
      admitter.finish();
      range.refuseHeldBefore(Long.MAX_VALUE);
      isFinished = true;
      isStartFinal = range.getStartMs() != Long.MAX_VALUE;
    }
    return datagram != null;
  }

  /** Returns the capture time of the next datagram, or {@link Long#MAX_VALUE} after the last. */
  public long peekCaptureTimeUs() throws IOException {
    Datagram datagram = peekDatagram();
    return datagram == null ? Long.MAX_VALUE : datagram.captureTimeUs;
  }

  /** Advances the clock between datagrams for a paced reader, but not past the next datagram. */
  public void advanceTo(long captureTimeUs) throws IOException {
    Datagram datagram = peekDatagram();
    if (datagram != null) {
      admitter.advanceTo(Math.min(captureTimeUs, datagram.captureTimeUs));
      updateRangeStart();
    }
  }

  @Override
  public long getWatermarkMs() {
    if (!isStartFinal) {
      return Long.MIN_VALUE;
    }
    return isFinished ? range.getEndMs() : Math.min(admitter.getWatermarkMs(), range.getEndMs());
  }

  @Override
  public OptionalLong getFirstWindowStartMs() {
    return isStartFinal ? OptionalLong.of(range.getStartMs()) : OptionalLong.empty();
  }

  /** Refuses a time without messages that is too long to analyze or to wait for. */
  public static void requireBoundedGap(long startMs, long endMs) {
    if (endMs - startMs > MAX_GAP.toMillis()) {
      throw new InvalidInputException(
          ("the captures have no messages from %s to %s, which is over %d days; remove packets"
                  + " with a wrong capture time, or analyze the periods separately")
              .formatted(
                  Instant.ofEpochMilli(startMs), Instant.ofEpochMilli(endMs), MAX_GAP.toDays()));
    }
  }

  /** Returns true once {@link #advance} has returned false. */
  public boolean isFinished() {
    return isFinished;
  }

  private @Nullable Datagram peekDatagram() throws IOException {
    if (nextDatagram == null && !isSourceExhausted) {
      nextDatagram = source.readNext();
      isSourceExhausted = nextDatagram == null;
    }
    return nextDatagram;
  }

  private void updateRangeStart() {
    if (!isStartFinal && admitter.getWatermarkMs() >= range.getStartMs()) {
      isStartFinal = true;
      range.refuseHeldBefore(range.getStartMs());
    }
  }

  @Override
  public void close() throws IOException {
    if (admitter instanceof ParallelAdmission parallel) {
      parallel.close();
    }
    source.close();
  }
}
