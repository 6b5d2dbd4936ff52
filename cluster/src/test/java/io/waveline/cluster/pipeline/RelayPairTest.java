package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Windows;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.MessageId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two senders with the same datagrams, of which one dates sFlow late and sometimes lacks templates,
 * among random faults, an idle gap and a restore.
 */
@Tag("integration")
class RelayPairTest {
  private static final int NODE_COUNT = 3;
  private static final int DATAGRAMS_PER_WINDOW = 6;
  private static final int GAP_WINDOW_COUNT = 40;

  private final PipelineCluster cluster = new PipelineCluster(NODE_COUNT);
  private final List<TestSender> senders = List.of(cluster.startSender(), cluster.startSender());
  private long payloadHash;
  private int sflowSequence;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void eachWindowCountsTheRecordsThatItFirstAcknowledged(long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    exportWindows(random, 0, 8);
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    TestBackups.writeArchive(cluster, backup);
    exportWindows(random, 8, 12);
    for (int id = 0; id < NODE_COUNT; id++) {
      TestBackups.restoreDisk(cluster, id, backup.toByteArray());
    }
    IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);
    senders.forEach(
        sender ->
            sender.ackedBatches.removeIf(batch -> batch.windowStartMs() >= getWindowStartMs(8)));
    exportWindows(random, 12, 20);
    int endWindow = 28 + GAP_WINDOW_COUNT;
    exportWindows(random, 20 + GAP_WINDOW_COUNT, endWindow);

    Set<MessageId> earlierIds = new HashSet<>();
    for (int window = 0; window < endWindow; window++) {
      long startMs = getWindowStartMs(window);
      Map<MessageId, Integer> recordCounts = new HashMap<>();
      senders.stream()
          .flatMap(sender -> sender.ackedBatches.stream())
          .filter(batch -> batch.windowStartMs() == startMs)
          .forEach(
              batch ->
                  FlowMessage.forEach(
                      batch.messages(),
                      message ->
                          recordCounts.merge(
                              message.getId(), message.getRecordCount(), Math::max)));
      recordCounts.keySet().removeAll(earlierIds);
      earlierIds.addAll(recordCounts.keySet());
      assertThat(cluster.getWindowLine(window).recordCount())
          .as("window %d", window)
          .isEqualTo(recordCounts.values().stream().mapToLong(count -> count).sum());
    }
    assertThat(earlierIds).hasSizeGreaterThan(24 * DATAGRAMS_PER_WINDOW);
  }

  private void exportWindows(RandomGenerator random, int firstWindow, int endWindow) {
    for (int window = firstWindow; window < endWindow; window++) {
      exportDatagrams(random, window, Math.min(endWindow - 1, window + random.nextInt(6)));
      for (TestSender sender : senders) {
        sender.advanceWatermark(window + 1);
      }
      cluster.simulation.runFor(random.nextInt(30));
      if (window > 0) {
        injectFault(random);
      }
      cluster.simulation.runFor(Windows.LENGTH_MS);
    }
    cluster.simulation.getNetwork().heal();
    cluster.waitUntil(
        () ->
            senders.stream()
                .allMatch(
                    sender ->
                        sender.isResolved()
                            && sender.sender.getCommittedMs() == getWindowStartMs(endWindow)));
  }

  private void exportDatagrams(RandomGenerator random, int window, int delayedWindow) {
    sflowSequence = random.nextInt(6) == 0 ? 0 : sflowSequence;
    for (int index = 0; index < DATAGRAMS_PER_WINDOW; index++) {
      int ipfixSequence = 3 * (int) ++payloadHash;
      int decodedCount = random.nextInt(4);
      sflowSequence++;
      senders
          .getFirst()
          .addMessage(
              TestFabric.createCopy(
                  ExportProtocol.SFLOW5, window, sflowSequence, payloadHash, 1, 0));
      senders
          .getLast()
          .addMessage(
              TestFabric.createCopy(
                  ExportProtocol.SFLOW5, delayedWindow, sflowSequence, payloadHash, 1, 0));
      senders
          .getFirst()
          .addMessage(
              TestFabric.createCopy(
                  ExportProtocol.IPFIX, window, ipfixSequence, payloadHash, 3, 0));
      senders
          .getLast()
          .addMessage(
              TestFabric.createCopy(
                  ExportProtocol.IPFIX,
                  window,
                  ipfixSequence,
                  payloadHash,
                  decodedCount,
                  50 * (3 - decodedCount)));
    }
  }

  private void injectFault(RandomGenerator random) {
    int id = random.nextInt(NODE_COUNT);
    switch (random.nextInt(5)) {
      case 0 -> {
        cluster.getMachine(id).kill();
        cluster.startNode(id);
      }
      case 1 -> cluster.simulation.getNetwork().isolate(List.of("sender" + random.nextInt(2)));
      case 2 -> cluster.simulation.getNetwork().heal();
      default -> cluster.simulation.getNetwork().resetConnections(PipelineCluster.getHost(id));
    }
  }
}
