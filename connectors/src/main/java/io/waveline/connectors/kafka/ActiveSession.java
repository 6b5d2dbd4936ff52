package io.waveline.connectors.kafka;

import io.waveline.common.Windows;
import io.waveline.flow.Datagram;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.admission.Refusal;
import io.waveline.protocol.Frame;
import io.waveline.protocol.SenderNames;
import io.waveline.protocol.sender.OutcomeCounts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The work of the active consumer, for as long as its assignment does not change. */
final class ActiveSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(ActiveSession.class);
  private static final long PROBE_INTERVAL_MS = 250;
  private static final long PROBLEM_LOG_INTERVAL_MS = 60_000;

  /** A topic has ended, or its producers have stopped, after this many idle timeouts. */
  private static final int IDLE_TIMEOUTS_BEFORE_FLUSH = 10;

  /** Each holds a copy of all templates. */
  private static final int MAX_PENDING_POINT_COUNT = 8;

  private record PendingPoint(ResumePoint point, long pendingUntilMs) {}

  private final KafkaConsumer<?, ?> consumer;
  private final AdmissionSettings settings;
  private final GroupProgress progress;
  private final DatagramForwarder forwarder;
  private final OutcomeCounts counts;
  private final TopicHead head;
  private final BacklogSeeker seeker;
  private final TimestampCheck timestamps;
  private final String topicId;
  private final List<PendingPoint> pendingPoints = new ArrayList<>();
  private PartitionMerger merger;
  private PartitionProber prober;
  private PendingPoint latestPoint;
  private long lastActiveMs = getMonotonicMs();
  private long nextProbeMs = lastActiveMs;
  private long nextPointMs = lastActiveMs;
  private long nextProblemLogMs = lastActiveMs + PROBLEM_LOG_INTERVAL_MS;
  private boolean hasLoggedRefusal;
  private volatile Optional<String> clockProblem = Optional.empty();

  ActiveSession(
      KafkaConfig config,
      KafkaConsumer<?, ?> consumer,
      Admin admin,
      GroupProgress progress,
      ResumePoint start,
      DatagramForwarder forwarder,
      OutcomeCounts counts) {
    this.consumer = consumer;
    this.progress = progress;
    this.forwarder = forwarder;
    this.counts = counts;
    settings = config.resolveAdmissionSettings();
    head = new TopicHead(admin, consumer.assignment(), settings);
    forwarder.setSenderName(SenderNames.resolveName(config.name()));
    forwarder.setLiveWatermarkSource(head::pollLiveWatermarkMs);
    seeker = new BacklogSeeker(consumer);
    timestamps = new TimestampCheck(consumer, admin, config.topic());
    startMerger(start.offsets(), start.releasedUs());
    topicId = start.topicId();
    latestPoint = createPoint(start.offsets());
    progress.storePoint(latestPoint.point());
  }

  void processRecords(Iterable<ConsumerRecord<byte[], byte[]>> records) {
    long nowUs = 1000 * System.currentTimeMillis();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      addRecord(record, nowUs);
    }
    boolean isProbeDue = getMonotonicMs() >= nextProbeMs;
    if (isProbeDue) {
      prober.probePartitions(getMonotonicMs());
      nextProbeMs = getMonotonicMs() + PROBE_INTERVAL_MS;
    }
    if (forwarder.isReady()) {
      merger.setHistoryId(forwarder.getExporters().former().historyId());
      merger.releaseDatagrams(forwarder::forwardDatagram);
      if (isProbeDue) {
        runPeriodicWork(nextProbeMs - PROBE_INTERVAL_MS);
      }
    }
    Map<Boolean, List<TopicPartition>> partitionsByPause =
        consumer.assignment().stream()
            .collect(
                Collectors.partitioningBy(partition -> merger.isPaused(partition.partition())));
    consumer.pause(partitionsByPause.get(true));
    consumer.resume(partitionsByPause.get(false));
  }

  /** Any thread may call it. */
  Optional<String> findProblem() {
    return clockProblem;
  }

  private void startMerger(Map<Integer, Long> offsets, long releasedUs) {
    merger = new PartitionMerger(offsets, releasedUs, settings, PartitionMerger.MAX_BUFFERED_BYTES);
    prober = new PartitionProber(consumer, merger);
  }

  private void seekPastClosedWindows(long nowMs) {
    long closedBeforeMs = forwarder.getClosedBeforeMs();
    if (head.isLive() && closedBeforeMs != Frame.NO_TIME) {
      // An export time can be ahead of the capture time, which is rounded down to a second.
      long targetMs = closedBeforeMs - settings.allowedClockOffsetMs() - 1_000;
      seeker.seekIfDue(merger, targetMs, nowMs).ifPresent(this::continueAtOffsets);
    }
  }

  private void continueAtOffsets(Map<Integer, Long> offsets) {
    Map<Integer, Long> previousOffsets = merger.getReleasedOffsets();
    LOGGER.warn(
        "skipped from the offsets {} to {}, because their windows are published or skipped",
        previousOffsets,
        offsets);
    counts.add(
        OutcomeCounts.getStatus(Frame.Outcome.SKIPPED),
        sumOffsets(offsets) - sumOffsets(previousOffsets),
        0);
    forwarder.restartAdmission();
    startMerger(offsets, merger.getReleasedUs());
  }

  private static long sumOffsets(Map<Integer, Long> offsets) {
    return offsets.values().stream().mapToLong(Long::longValue).sum();
  }

  private void runPeriodicWork(long probeTimeMs) {
    seekPastClosedWindows(probeTimeMs);
    if (!merger.isIdle()) {
      lastActiveMs = probeTimeMs;
    } else if (probeTimeMs - lastActiveMs
        >= (IDLE_TIMEOUTS_BEFORE_FLUSH - 1) * settings.reorderToleranceMs()) {
      merger.flushDatagrams(forwarder::forwardDatagram);
      forwarder.flushWindows();
    }
    if (probeTimeMs >= nextPointMs) {
      nextPointMs = probeTimeMs + Windows.LENGTH_MS;
      addPendingPoint();
    }
    storeResolvedPoint();
    clockProblem = merger.findClockProblem();
    if (probeTimeMs >= nextProblemLogMs) {
      nextProblemLogMs = probeTimeMs + PROBLEM_LOG_INTERVAL_MS;
      hasLoggedRefusal = false;
      forwarder.logProblems();
      clockProblem.ifPresent(LOGGER::warn);
    }
  }

  private void addPendingPoint() {
    Map<Integer, Long> offsets = merger.getReleasedOffsets();
    if (offsets.equals(latestPoint.point().offsets())
        && forwarder.getPendingUntilMs() == latestPoint.pendingUntilMs()) {
      return;
    }
    if (pendingPoints.size() == MAX_PENDING_POINT_COUNT) {
      pendingPoints.removeLast();
    }
    latestPoint = createPoint(offsets);
    pendingPoints.add(latestPoint);
  }

  private PendingPoint createPoint(Map<Integer, Long> offsets) {
    return new PendingPoint(
        new ResumePoint(
            offsets,
            forwarder.saveTemplates(),
            forwarder.getSenderId(),
            topicId,
            merger.getReleasedUs(),
            forwarder.getLaterTemplates(),
            forwarder.getExporters()),
        forwarder.getPendingUntilMs());
  }

  private void storeResolvedPoint() {
    long resolvedMs = forwarder.getResolvedMs();
    for (int index = pendingPoints.size() - 1; index >= 0; index--) {
      if (pendingPoints.get(index).pendingUntilMs() <= resolvedMs) {
        progress.storePoint(pendingPoints.get(index).point());
        pendingPoints.subList(0, index + 1).clear();
        return;
      }
    }
  }

  private void addRecord(ConsumerRecord<byte[], byte[]> record, long nowUs) {
    Datagram datagram = decodeRecord(record);
    if (datagram == null) {
      merger.skipRecord(record.partition(), record.offset());
      return;
    }
    boolean hasAppendTime = record.timestampType() == TimestampType.LOG_APPEND_TIME;
    // A recorded topic has one producer, which writes in the order of capture.
    long appendUs = hasAppendTime ? 1000 * record.timestamp() : datagram.captureTimeUs;
    if (datagram.captureTimeUs > nowUs + 1000 * settings.allowedClockOffsetMs()) {
      if (hasAppendTime) {
        // This machine's clock may be the wrong one, so the merger holds the offset and reports it.
        var _ =
            merger.addRecord(
                record.partition(), record.offset(), datagram, Math.min(appendUs, nowUs));
      } else {
        merger.skipRecord(record.partition(), record.offset());
      }
      refuseRecord(
          record,
          Refusal.Reason.CLOCK_OFFSET,
          "its time_received is ahead of this machine's clock");
      return;
    }
    if (head.recordTimes(record.timestamp(), datagram.captureTimeUs / 1000) && !hasAppendTime) {
      timestamps.requireAppendTimes(head.getRecentMs(), getMonotonicMs());
    }
    if (!merger.addRecord(record.partition(), record.offset(), datagram, appendUs)) {
      refuseRecord(
          record, Refusal.Reason.CLOCK_OFFSET, "its time_received is ahead of its append time");
    }
  }

  private @Nullable Datagram decodeRecord(ConsumerRecord<byte[], byte[]> record) {
    try {
      return RawFlows.decodeDatagram(
          Objects.requireNonNullElseGet(record.value(), () -> new byte[0]));
    } catch (IOException failure) {
      refuseRecord(
          record, Refusal.Reason.MALFORMED, "it is no RawFlow message: " + failure.getMessage());
      return null;
    }
  }

  private void refuseRecord(ConsumerRecord<?, ?> record, Refusal.Reason reason, String detail) {
    counts.add(reason.getLabel(), 1, 0);
    if (!hasLoggedRefusal) {
      hasLoggedRefusal = true;
      LOGGER.warn(
          "skipped offset {} of partition {}, because {}",
          record.offset(),
          record.partition(),
          detail);
    }
  }

  private static long getMonotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
