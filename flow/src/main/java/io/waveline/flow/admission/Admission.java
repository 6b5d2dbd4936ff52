package io.waveline.flow.admission;

import com.dynatrace.hash4j.hashing.Hashing;
import io.waveline.common.IpAddress;
import io.waveline.flow.Datagram;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.admission.Refusal.Reason;
import io.waveline.flow.decoding.DatagramDecoder;
import io.waveline.flow.decoding.MalformedDatagramException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes datagrams and decides, from capture times alone, which messages count. A message is late
 * if it is captured more than the allowed lateness after the end of its export second. Data without
 * a template waits until the watermark would pass it. Templates in refused messages are retained.
 * Not thread-safe.
 */
public final class Admission implements DatagramAdmitter {
  /** Exporters share the bound on waiting data only within a partition of this many. */
  static final int PARTITION_COUNT = 64;

  private static final int MAX_WAITING_BYTES_PER_PARTITION = 4 << 20;
  private static final int WAITING_OVERHEAD_BYTES = 128;

  /** Queues do not delay a datagram this much, so a further lag is reported as a clock offset. */
  private static final long MAX_PLAUSIBLE_DELAY_MS = 30_000;

  private record WaitingDatagram(Datagram datagram, long exportTimeMs) {
    int getSize() {
      return datagram.length + WAITING_OVERHEAD_BYTES;
    }
  }

  private static final class Partition {
    final ArrayDeque<WaitingDatagram> waiting = new ArrayDeque<>();
    int waitingBytes;
  }

  private final @Nullable AdmissionSettings settings;
  private final AdmissionSink sink;
  private final DatagramDecoder decoder;
  private final List<Partition> partitions =
      Stream.generate(Partition::new).limit(PARTITION_COUNT).toList();
  private final Datagram argument = new Datagram();
  private long watermarkMs = Long.MIN_VALUE;

  /** The latest capture time that leaves the watermark unchanged. */
  private long watermarkValidUntilUs = Long.MIN_VALUE;

  public Admission(AdmissionSettings settings, AdmissionSink sink) {
    this(sink, settings);
  }

  private Admission(AdmissionSink sink, @Nullable AdmissionSettings settings) {
    this.settings = settings;
    this.sink = sink;
    decoder = new DatagramDecoder(sink::onWarning);
  }

  /** Returns an instance that has no watermark and refuses only malformed datagrams. */
  public static Admission createUntimed(AdmissionSink sink) {
    return new Admission(sink, null);
  }

  public void accept(
      long captureTimeUs, IpAddress source, int sourcePort, byte[] data, int offset, int length) {
    argument.captureTimeUs = captureTimeUs;
    accept(argument.setSource(source, sourcePort).setPayload(data, offset, length));
  }

  @Override
  public void accept(Datagram datagram) {
    accept(datagram, datagram.captureTimeUs);
  }

  /**
   * Admits a datagram that arrived between {@code earliestArrivalUs} and its capture time. Its
   * lateness and the watermark follow {@code earliestArrivalUs}.
   */
  public void accept(Datagram datagram, long earliestArrivalUs) {
    advanceTo(earliestArrivalUs);
    long revision = decoder.getSessions().getRevision();
    try {
      FlowMessage message = decoder.decode(datagram);
      Refusal refusal = checkTimes(message, datagram.captureTimeUs, earliestArrivalUs);
      if (refusal != null) {
        sink.onRefusal(refusal);
      } else if (message.getUndecodedBytes() > 0) {
        addWaiting(new WaitingDatagram(datagram.copy(), message.getExportTimeMs()));
      } else {
        sink.onMessage(message);
      }
    } catch (MalformedDatagramException failure) {
      refuseMalformed(datagram, failure);
    }
    if (revision != decoder.getSessions().getRevision()) {
      removeWaiting(
          partitions.get(getPartitionIndex(datagram)),
          entry ->
              entry.datagram().sourceLow == datagram.sourceLow
                  && entry.datagram().sourcePort == datagram.sourcePort
                  && retryWaiting(entry, false));
    }
  }

  @Override
  public void advanceTo(long captureTimeUs) {
    if (captureTimeUs <= watermarkValidUntilUs || settings == null) {
      return;
    }
    long lagUs = (1000 + settings.allowedLatenessMs() + settings.reorderToleranceMs()) * 1000;
    long nextWatermarkMs = Math.ceilDiv(captureTimeUs - lagUs, 1_000_000) * 1000;
    releaseWaitingBefore(nextWatermarkMs);
    watermarkMs = nextWatermarkMs;
    watermarkValidUntilUs = nextWatermarkMs * 1000 + lagUs;
  }

  @Override
  public long getWatermarkMs() {
    return watermarkMs;
  }

  @Override
  public void finish() {
    releaseWaitingBefore(Long.MAX_VALUE);
  }

  /** Returns a number that changes when the result of {@link #saveTemplates} is out of date. */
  public long getTemplateRevision() {
    return decoder.getSessions().getEncodingRevision();
  }

  /** Encodes the templates and options of all exporters. */
  public byte[] saveTemplates() {
    return decoder.getSessions().encode();
  }

  /** Restores the result of {@link #saveTemplates}; call it before the first datagram. */
  public void restoreTemplates(byte[] saved) {
    decoder.getSessions().restore(saved);
  }

  static int getPartitionIndex(Datagram datagram) {
    long hash = Hashing.komihash5_0().hashLongLongToLong(datagram.sourceHigh, datagram.sourceLow);
    return (int) hash & (PARTITION_COUNT - 1);
  }

  private @Nullable Refusal checkTimes(
      FlowMessage message, long captureTimeUs, long earliestArrivalUs) {
    if (settings == null) {
      return null;
    }
    long captureTimeMs = captureTimeUs / 1000;
    long offsetMs = message.getExportTimeMs() - captureTimeMs;
    long delayUs = earliestArrivalUs - (message.getExportTimeMs() / 1000 + 1) * 1_000_000;
    Reason reason = Reason.LATE;
    String detail;
    if (offsetMs > settings.allowedClockOffsetMs()) {
      reason = Reason.CLOCK_OFFSET;
      detail = "the export time is " + offsetMs + " ms ahead of the capture time";
    } else if (delayUs > settings.allowedLatenessMs() * 1000) {
      reason = -offsetMs > MAX_PLAUSIBLE_DELAY_MS ? Reason.CLOCK_OFFSET : Reason.LATE;
      detail = "the export time is " + -offsetMs + " ms behind the capture time";
    } else if (message.getExportTimeMs() < watermarkMs) {
      detail = "capture times went backwards, and the watermark is already at " + watermarkMs;
    } else {
      return null;
    }
    return Refusal.ofMessage(reason, message, captureTimeMs, detail);
  }

  private void addWaiting(WaitingDatagram entry) {
    Partition partition = partitions.get(getPartitionIndex(entry.datagram()));
    partition.waiting.add(entry);
    partition.waitingBytes += entry.getSize();
    while (partition.waitingBytes > MAX_WAITING_BYTES_PER_PARTITION) {
      WaitingDatagram oldest = partition.waiting.remove();
      partition.waitingBytes -= oldest.getSize();
      retryWaiting(oldest, true);
    }
  }

  private void releaseWaitingBefore(long exportTimeMs) {
    for (Partition partition : partitions) {
      removeWaiting(
          partition, entry -> entry.exportTimeMs() < exportTimeMs && retryWaiting(entry, true));
    }
  }

  private static void removeWaiting(Partition partition, Predicate<WaitingDatagram> release) {
    for (int remaining = partition.waiting.size(); remaining > 0; remaining--) {
      WaitingDatagram entry = partition.waiting.remove();
      if (release.test(entry)) {
        partition.waitingBytes -= entry.getSize();
      } else {
        partition.waiting.add(entry);
      }
    }
  }

  /** Decodes a waiting datagram again; returns false if it has to keep waiting. */
  private boolean retryWaiting(WaitingDatagram entry, boolean isLastAttempt) {
    try {
      FlowMessage message = decoder.decodeAgain(entry.datagram());
      if (message.getUndecodedBytes() > 0 && !isLastAttempt) {
        return false;
      }
      sink.onMessage(message);
    } catch (MalformedDatagramException failure) {
      refuseMalformed(entry.datagram(), failure);
    }
    return true;
  }

  private void refuseMalformed(Datagram datagram, MalformedDatagramException failure) {
    sink.onRefusal(Refusal.ofMalformed(datagram, String.valueOf(failure.getMessage())));
  }
}
