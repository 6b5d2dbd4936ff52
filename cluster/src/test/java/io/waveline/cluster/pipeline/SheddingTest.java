package io.waveline.cluster.pipeline;

import static io.waveline.protocol.Frame.Outcome.ACKED;
import static io.waveline.protocol.Frame.Outcome.LATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.waveline.window.verdict.WindowLine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SheddingTest {
  private static final int RACK_COUNT = 4;
  private static final int WINDOW_COUNT = 3;
  private static final int RECORDS_PER_MESSAGE = 4;

  @ParameterizedTest
  @ValueSource(ints = {130, 180, 400})
  void publishesTheCoverageThatSheddingLeaves(int messagesPerWindow) {
    long bufferBytes =
        400L
            * TestFabric.createMessage(
                    0, 0, PipelineCluster.getWindowStartMs(0), RECORDS_PER_MESSAGE)
                .getLength();
    PipelineCluster cluster = new PipelineCluster(1, bufferBytes, PipelineCluster.RETENTION);
    TestSender sender = cluster.startSender();
    long countedRecords = 0;
    for (int window = 0; window < WINDOW_COUNT; window++) {
      for (long index = 0; index < messagesPerWindow; index++) {
        for (int rack = 0; rack < RACK_COUNT; rack++) {
          sender.addMessage(
              TestFabric.createMessage(
                  rack,
                  RECORDS_PER_MESSAGE * ((long) window * messagesPerWindow + index),
                  PipelineCluster.getWindowStartMs(window) + 5 * index / messagesPerWindow * 1000,
                  RECORDS_PER_MESSAGE));
        }
        sender.sender.advanceWatermark(
            PipelineCluster.getWindowStartMs(window) + 5 * index / messagesPerWindow * 1000);
        cluster.simulation.runFor(5_000 / messagesPerWindow);
      }
      sender.advanceWatermark(window + 1);
      cluster.waitUntil(sender::isResolved);

      WindowLine line = cluster.getWindowLine(window);
      double emittedRecords = (double) messagesPerWindow * RACK_COUNT * RECORDS_PER_MESSAGE;
      assertThat(line.status()).isEqualTo(WindowLine.Status.INCOMPLETE);
      assertThat(line.coverage())
          .isCloseTo((double) line.recordCount() / emittedRecords, within(0.001));
      countedRecords += line.recordCount();
    }

    assertThat(countedRecords)
        .isEqualTo((long) RECORDS_PER_MESSAGE * sender.getOutcomeCounts().get(ACKED));
    assertThat(cluster.getStatistics(0).shedMessageCount())
        .isEqualTo((long) sender.getOutcomeCounts().get(LATE));
    cluster.assertOfflineDigests(0, WINDOW_COUNT);
  }

  /** Three senders deliver a backlog of eight windows, each of 3.2 times the size of the buffer. */
  @Test
  void buffersAtMostOneAndAHalfTimesItsLimitInABacklogOfOversizedWindows() {
    long bufferBytes =
        400L
            * TestFabric.createMessage(
                    0, 0, PipelineCluster.getWindowStartMs(0), RECORDS_PER_MESSAGE)
                .getLength();
    PipelineCluster cluster = new PipelineCluster(1, bufferBytes, PipelineCluster.RETENTION);
    cluster.failingSteps.setWorkerCostMs(3_000);
    int senderCount = 3;
    int windowCount = 8;
    for (int firstRack = 0; firstRack < senderCount; firstRack++) {
      TestSender sender = cluster.startSender();
      for (long index = 0; index < 20L * windowCount; index++) {
        long exportTimeMs = PipelineCluster.getWindowStartMs(0) + index / 4 * 1000;
        for (int rack = firstRack; rack < TestFabric.RACK_COUNT; rack += senderCount) {
          sender.addMessage(
              TestFabric.createMessage(
                  rack, RECORDS_PER_MESSAGE * index, exportTimeMs, RECORDS_PER_MESSAGE));
        }
      }
      sender.advanceWatermark(windowCount);
      cluster.simulation.runFor(300);
    }

    long peakBytes = 0;
    for (int elapsedMs = 0; elapsedMs < 40_000; elapsedMs += 10) {
      cluster.simulation.runFor(10);
      peakBytes = Math.max(peakBytes, cluster.getStatistics(0).bufferedBytes());
    }

    assertThat(peakBytes).as("peak of the buffered bytes").isLessThanOrEqualTo(bufferBytes * 3 / 2);
  }
}
