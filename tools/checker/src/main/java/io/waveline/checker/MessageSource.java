package io.waveline.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/**
 * One sender's share of the workload, paced by the wall clock. Some messages are duplicated, some
 * are also given to a second sender, and some are sent or repeated after their window's commit.
 */
final class MessageSource {
  static final int SENDER_COUNT = 3;
  private static final long MAX_BUFFERED_MS = 40_000;

  record Message(long windowMs, int index, int exporter, byte[] bytes) {}

  /** A message to send once {@code committed_ms} reaches {@code dueMs}. */
  private record Probe(long dueMs, long windowMs, int index) {}

  private final Workload workload;
  private final int senderIndex;
  private final PriorityQueue<Probe> probes =
      new PriorityQueue<>(Comparator.comparingLong(Probe::dueMs));
  private long watermarkMs;

  /** The sender with index {@link #SENDER_COUNT} has only copies of other senders' messages. */
  MessageSource(Workload workload, int senderIndex, long fromMs) {
    this.workload = workload;
    this.senderIndex = senderIndex;
    watermarkMs = fromMs;
  }

  long getWatermarkMs() {
    return watermarkMs;
  }

  /** Returns how far the input has come, including what is not generated yet. */
  long getLiveWatermarkMs(long nowMs) {
    return Math.min(workload.endMs, nowMs - 1000 - 600L * senderIndex);
  }

  /** Omits the rest of a skipped span. Its messages that are generated must be answered late. */
  void skipSpan(long startMs, long endMs) {
    if (startMs <= watermarkMs && watermarkMs < endMs) {
      watermarkMs = Math.min(endMs, workload.endMs);
    }
  }

  boolean isExhausted() {
    return watermarkMs == workload.endMs && probes.isEmpty();
  }

  List<Message> pollMessages(long nowMs, long committedMs) {
    List<Message> messages = new ArrayList<>();
    long bufferLimitMs = Math.max(committedMs, workload.startMs) + MAX_BUFFERED_MS;
    // The senders run at different offsets, so that a window must wait for the slowest.
    if (watermarkMs < Math.min(workload.endMs, bufferLimitMs)
        && watermarkMs + 1000 + 600L * senderIndex <= nowMs) {
      generateSecond(messages);
      watermarkMs += 1000;
    }
    while (!probes.isEmpty() && probes.element().dueMs() <= committedMs) {
      Probe probe = probes.remove();
      messages.add(createMessage(probe.windowMs(), probe.index()));
    }
    return messages;
  }

  private void generateSecond(List<Message> messages) {
    long windowMs = watermarkMs - watermarkMs % Workload.WINDOW_MS;
    int firstIndex = (int) (watermarkMs - windowMs) / 1000 * workload.getMessagesPerSecond();
    for (int index = firstIndex; index < firstIndex + workload.getMessagesPerSecond(); index++) {
      SplittableRandom random = workload.createRandom(windowMs, index, 2);
      int percentile = random.nextInt(100);
      int primary = workload.getRack(index) % SENDER_COUNT;
      boolean isWithheld = workload.isWithheld(windowMs, index);
      if (senderIndex == primary) {
        if (isWithheld || percentile < 2) {
          long dueMs = windowMs + Workload.WINDOW_MS * random.nextInt(1, 9);
          probes.add(new Probe(Math.min(dueMs, workload.endMs), windowMs, index));
        }
        if (!isWithheld) {
          messages.add(createMessage(windowMs, index));
          if (percentile >= 98) {
            messages.add(messages.getLast());
          }
        }
      } else if ((senderIndex == (primary + 1) % SENDER_COUNT || senderIndex == SENDER_COUNT)
          && percentile % 20 == 0
          && !isWithheld) {
        messages.add(createMessage(windowMs, index));
      }
    }
  }

  private Message createMessage(long windowMs, int index) {
    return new Message(
        windowMs,
        index,
        Fabric.getRackAddress(workload.getRack(index)),
        ExportEncoder.encodeMessage(workload.generateExport(windowMs, index)));
  }
}
