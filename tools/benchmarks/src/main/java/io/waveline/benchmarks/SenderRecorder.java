package io.waveline.benchmarks;

import io.waveline.benchmarks.Workload.Phase;
import io.waveline.flow.FlowMessage;
import io.waveline.protocol.Frame;
import io.waveline.protocol.sender.MessageBatch;
import io.waveline.protocol.sender.OutcomeCounts;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Collects what the load partitions of one process observe. Thread-safe. */
final class SenderRecorder {
  private final List<Phase> phases;
  private final List<Histogram> ackLatenciesMs;
  private final long[] maxSendDelaysMs;
  private final long[] maxGeneratorLagsMs;
  private final OutcomeCounts counts = new OutcomeCounts();
  private volatile Schedule schedule = new Schedule(0, 0, 0);
  private long committedMs = Frame.NO_TIME;

  SenderRecorder(List<Phase> phases) {
    this.phases = phases;
    ackLatenciesMs = phases.stream().map(_ -> new Histogram(3)).toList();
    maxSendDelaysMs = new long[phases.size()];
    maxGeneratorLagsMs = new long[phases.size()];
  }

  void setSchedule(Schedule schedule) {
    this.schedule = schedule;
  }

  OutcomeCounts getCounts() {
    return counts;
  }

  /** A record's acknowledgement latency counts from its message's export time. */
  synchronized void recordOutcome(MessageBatch batch, String status) {
    counts.add(status, batch.messageCount(), batch.recordCount());
    if (schedule.isPaced()) {
      long nowMs = System.currentTimeMillis();
      Histogram latenciesMs = ackLatenciesMs.get(findPhase(batch.windowStartMs()));
      FlowMessage.forEach(
          batch.messages(),
          message ->
              latenciesMs.recordValueWithCount(
                  Math.max(0, schedule.computeDelayMs(message.getExportTimeMs(), nowMs)),
                  message.getRecordCount()));
    }
  }

  synchronized void recordSendTime(long captureTimeUs, boolean isStarved) {
    if (schedule.isPaced()) {
      int phaseIndex = findPhase(captureTimeUs / 1000);
      long delayMs = schedule.computeDelayMs(captureTimeUs / 1000, System.currentTimeMillis());
      maxSendDelaysMs[phaseIndex] = Math.max(maxSendDelaysMs[phaseIndex], delayMs);
      if (isStarved) {
        maxGeneratorLagsMs[phaseIndex] = Math.max(maxGeneratorLagsMs[phaseIndex], delayMs);
      }
    }
  }

  synchronized void recordCommit(long timeMs) {
    committedMs = Math.max(committedMs, timeMs);
    notifyAll();
  }

  /** Returns the committed time once it reaches {@code timeMs}, or after {@code timeoutMs}. */
  synchronized long awaitCommit(long timeMs, long timeoutMs) throws InterruptedException {
    long deadlineMs = System.currentTimeMillis() + timeoutMs;
    while (committedMs < timeMs && System.currentTimeMillis() < deadlineMs) {
      wait(Math.max(1, deadlineMs - System.currentTimeMillis()));
    }
    return committedMs;
  }

  synchronized long getMaxSendDelayMs(int phaseIndex) {
    return maxSendDelaysMs[phaseIndex];
  }

  synchronized long getMaxGeneratorLagMs(int phaseIndex) {
    return maxGeneratorLagsMs[phaseIndex];
  }

  synchronized byte[] encodeAckLatencies(int phaseIndex) {
    Histogram histogram = ackLatenciesMs.get(phaseIndex);
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), histogram.encodeIntoByteBuffer(buffer));
  }

  private int findPhase(long timeMs) {
    int index = 0;
    while (index + 1 < phases.size() && timeMs >= phases.get(index).endMs()) {
      index++;
    }
    return index;
  }
}
