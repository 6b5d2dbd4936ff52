package io.waveline.connectors.kafka;

import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.protocol.Frame;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the time up to which a live topic has records, however far the consumer lags or however
 * long it is blocked. A topic is live once it has had a recent record, and a record that was
 * written when its datagram was received. A topic that is filled with recorded data is not.
 */
final class TopicHead {
  private static final int QUERY_INTERVAL_MS = 1_000;
  private static final int QUERY_TIMEOUT_MS = 5_000;

  private final Admin admin;
  private final Set<TopicPartition> partitions;

  /**
   * How far the watermark of a connector without a backlog can be behind this machine's clock. A
   * live watermark that is ahead of it would state a backlog.
   */
  private final long marginMs;

  private final AtomicLong headMs = new AtomicLong(Frame.NO_TIME);
  private volatile boolean hasTimelyRecord;
  private long nextQueryNs = System.nanoTime();

  TopicHead(Admin admin, Set<TopicPartition> partitions, AdmissionSettings settings) {
    this.admin = admin;
    this.partitions = Set.copyOf(partitions);
    marginMs =
        settings.reorderToleranceMs()
            + settings.allowedLatenessMs()
            + settings.allowedClockOffsetMs();
  }

  /** Returns whether a record's Kafka timestamp matches the capture time of its datagram. */
  boolean recordTimes(long timestampMs, long captureMs) {
    boolean isTimely = Math.abs(timestampMs - captureMs) <= marginMs;
    if (isTimely && !hasTimelyRecord) {
      hasTimelyRecord = true;
    }
    return isTimely;
  }

  /** Returns the time from which a record is recent. */
  long getRecentMs() {
    return System.currentTimeMillis() - marginMs;
  }

  boolean isLive() {
    return headMs.get() != Frame.NO_TIME;
  }

  /**
   * Returns the latest known time, or {@link Frame#NO_TIME} if the topic is not live, and starts a
   * query if one is due. It does not block. Call it on one thread only.
   */
  long pollLiveWatermarkMs() {
    if (hasTimelyRecord && System.nanoTime() - nextQueryNs >= 0) {
      nextQueryNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(QUERY_INTERVAL_MS);
      queryRecordsSince(getRecentMs());
    }
    return headMs.get();
  }

  private void queryRecordsSince(long timeMs) {
    Map<TopicPartition, OffsetSpec> specs =
        partitions.stream()
            .collect(
                Collectors.toMap(partition -> partition, _ -> OffsetSpec.forTimestamp(timeMs)));
    ListOffsetsResult result =
        admin.listOffsets(specs, new ListOffsetsOptions().timeoutMs(QUERY_TIMEOUT_MS));
    for (TopicPartition partition : partitions) {
      // A failed query leaves the head unchanged, and the next one repeats it.
      var _ =
          result
              .partitionResult(partition)
              .whenComplete(
                  (found, failure) -> {
                    if (failure == null && found.offset() >= 0) {
                      headMs.accumulateAndGet(timeMs, Math::max);
                    }
                  });
    }
  }
}
