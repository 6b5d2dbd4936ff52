package io.waveline.connectors;

import io.waveline.common.Metrics;
import io.waveline.protocol.Frame;
import io.waveline.protocol.sender.MessageBatch;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.protocol.sender.SenderListener;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts a sender's messages and records by their final status. */
public class OutcomeCounter implements SenderListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutcomeCounter.class);

  private final OutcomeCounts counts;

  public OutcomeCounter(OutcomeCounts counts) {
    this.counts = counts;
  }

  /**
   * Reports {@code counts}. The usual statuses start at 0, since a rate misses a series' first
   * value.
   */
  public static void collectMetrics(Metrics metrics, String name, OutcomeCounts counts) {
    Map<String, OutcomeCounts.Count> statuses = new TreeMap<>(counts.getSnapshot());
    List.of("acked", "late", "skipped", "expired", "clock_offset", "malformed", "refused")
        .forEach(status -> statuses.putIfAbsent(status, OutcomeCounts.Count.ZERO));
    statuses.forEach(
        (status, count) ->
            metrics.addCounter(
                name, "Messages by their final status.", count.messageCount(), "status", status));
  }

  @Override
  public void onOutcome(MessageBatch batch, Frame.Outcome outcome, long latencyMs) {
    counts.add(OutcomeCounts.getStatus(outcome), batch.messageCount(), batch.recordCount());
  }

  @Override
  public void onBatchRefused(MessageBatch batch, String reason) {
    if (!counts.getSnapshot().containsKey(OutcomeCounts.REFUSED)) {
      LOGGER.warn("the cluster refused a batch; further refusals are only counted: {}", reason);
    }
    counts.add(OutcomeCounts.REFUSED, batch.messageCount(), batch.recordCount());
  }
}
