package io.waveline.cluster.pipeline;

import static io.waveline.cluster.pipeline.PipelineCluster.getWindowStartMs;
import static io.waveline.protocol.Frame.Outcome.ACKED;
import static io.waveline.protocol.Frame.Outcome.EXPIRED;
import static io.waveline.protocol.Frame.Outcome.LATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.pipeline.verify.Verification;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.EncodedTopology;
import io.waveline.common.IpAddress;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.LeaseToken;
import io.waveline.protocol.Frame;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A message is acknowledged exactly if a window counted its records. */
@Tag("integration")
class AcknowledgementTest {
  private final PipelineCluster cluster = new PipelineCluster(3);

  @Test
  void refusesMessagesOfAGapToASenderThatDeliveredTheWindowBeforeIt() {
    TestSender live = cluster.startSender("live", 0, 32);
    TestSender cut = cluster.startSender("cut", 32, 64);
    cut.advanceWatermark(15);
    live.sendWindows(0, 1);
    live.advanceWatermark(15);
    cluster.waitUntil(() -> cut.sender.getCommittedMs() == getWindowStartMs(15));

    cluster.simulation.getNetwork().isolate(List.of("cut"));
    cut.sendWindows(20, 22);
    live.advanceWatermark(40);
    cluster.waitUntil(() -> live.sender.getCommittedMs() == getWindowStartMs(40));
    cluster.simulation.runFor(15_000);
    cluster.simulation.getNetwork().heal();
    cluster.waitUntil(cut::isResolved);

    assertThat(cut.getOutcomeCounts()).isEqualTo(Map.of(LATE, 2 * 32));
  }

  @ParameterizedTest
  @CsvSource({
    "0, 300, 3, 0, LATE",
    "1, 200, 3, 0, LATE",
    "3, 0, 0, 300, ACKED",
    "1, 200, 1, 200, ACKED"
  })
  void acknowledgesARepeatOnlyIfItsRecordsWereCounted(
      int countedRecords,
      int countedUndecodedBytes,
      int repeatedRecords,
      int repeatedUndecodedBytes,
      Frame.Outcome expected) {
    deliverWindow(-1, createSflowMessages(-1, 1, 1));
    deliverWindow(
        0,
        List.of(
            TestFabric.createCopy(
                ExportProtocol.IPFIX, 0, 1, 7, countedRecords, countedUndecodedBytes)));

    assertThat(
            deliverWindow(
                0,
                List.of(
                    TestFabric.createCopy(
                        ExportProtocol.IPFIX, 0, 1, 7, repeatedRecords, repeatedUndecodedBytes))))
        .isEqualTo(Map.of(expected, 1));
    assertThat(cluster.verifyWindow(0, 0).status()).isEqualTo(Verification.Status.MATCH);
  }

  @Test
  void acknowledgesOnlyTheCountedOneOfTwoPartlyDecodedCopies() {
    FlowMessage discarded = TestFabric.createCopy(ExportProtocol.IPFIX, 0, 1, 7, 1, 200);

    assertThat(
            deliverWindow(
                0,
                List.of(discarded, TestFabric.createCopy(ExportProtocol.IPFIX, 0, 1, 7, 2, 100))))
        .isEqualTo(Map.of(ACKED, 1, LATE, 1));
    assertThat(deliverWindow(0, List.of(discarded))).isEqualTo(Map.of(LATE, 1));
    assertThat(cluster.getWindowLine(0).recordCount()).isEqualTo(2);
  }

  @Test
  void acknowledgesNoCopyOfAMessageWhoseDecodingsConflict() {
    List<FlowMessage> copies =
        IntStream.rangeClosed(1, 3)
            .mapToObj(
                recordCount -> TestFabric.createCopy(ExportProtocol.IPFIX, 0, 1, 7, recordCount, 0))
            .toList();
    assertThat(deliverWindow(0, copies.subList(0, 2))).isEqualTo(Map.of(LATE, 2));
    assertThat(deliverWindow(0, copies)).isEqualTo(Map.of(LATE, 3));
    assertThat(cluster.getWindowLine(0).recordCount()).isZero();
    assertThat(cluster.verifyWindow(0, 0).status()).isEqualTo(Verification.Status.MATCH);
  }

  @Test
  void acknowledgesWithoutAnyIndexAfterTheShardsHaveChanged() {
    PipelineCluster large = new PipelineCluster(7);
    TestSender sender = large.startSender("relay", 0, TestFabric.RACK_COUNT);
    TestSender slower = large.startSender("slower", 0, 0);
    slower.advanceWatermark(1);
    sender.sendWindows(0, 2);
    large.simulation.runFor(5_000);
    var firstExporters = sender.sender.getPlacement().getShards().getFirst().exporters();
    large.simulation.getNetwork().isolate(List.of("relay"));
    slower.advanceWatermark(2);
    large.waitUntil(() -> slower.sender.getCommittedMs() == getWindowStartMs(2));
    EncodedTopology topology =
        EncodedTopology.of(TestFabric.buildTopology(TestFabric.RACK_COUNT / 4));
    Analyzer node = large.getAnalyzer(0);
    node.getBlobs()
        .replicate(
            List.of(topology.blob()),
            lease ->
                node.getStateLog()
                    .propose(
                        new Command.SetTopology(topology.blobHash(), getWindowStartMs(2)),
                        lease,
                        _ -> {}),
            _ -> {});
    large.waitUntil(
        () ->
            !slower
                .sender
                .getPlacement()
                .getShards()
                .getFirst()
                .exporters()
                .equals(firstExporters));
    IntStream.range(0, 3).forEach(id -> large.getMachine(id).kill());

    large.simulation.getNetwork().resetConnections("relay");
    large.simulation.runFor(15_000);
    large.simulation.getNetwork().heal();
    large.waitUntil(sender::isResolved);

    assertThat(sender.getOutcomeCounts()).isEqualTo(Map.of(ACKED, 2 * TestFabric.RACK_COUNT));
  }

  @Test
  void regroupedRepeatsWaitUntilAnIndexHolderReturns() {
    PipelineCluster large = new PipelineCluster(7);
    TestSender sender = large.startSender();
    sender.sendWindows(0, 1);
    large.waitUntil(sender::isResolved);
    IntStream.range(0, 3).forEach(id -> large.getMachine(id).kill());

    IntStream.range(0, TestFabric.RACK_COUNT / 2)
        .forEach(index -> sender.addMessage(2 * index, 0, 4));
    sender.advanceWatermark(1);
    large.simulation.runFor(30_000);

    assertThat(sender.isResolved()).isFalse();
    assertThat(sender.getOutcomeCounts()).containsOnlyKeys(ACKED);

    large.startNode(2);

    assertThat(large.simulation.runUntil(sender::isResolved, 15_000)).isTrue();
    assertThat(sender.getOutcomeCounts())
        .as("outcomes of regrouped repeats")
        .isEqualTo(Map.of(ACKED, TestFabric.RACK_COUNT * 3 / 2));
    assertThat(large.getWindowLine(0).recordCount()).isEqualTo(4 * TestFabric.RACK_COUNT);
  }

  @Test
  void countsSflowDatagramsOfARestartedAgent() {
    deliverWindow(0, createSflowMessages(0, 80, 1));

    assertThat(deliverWindow(1, createSflowMessages(1, 50, 2))).isEqualTo(Map.of(ACKED, 50));
    assertThat(cluster.getWindowLine(1).recordCount()).isEqualTo(50);
  }

  @Test
  void countsNoDelayedSflowCopyAndAcknowledgesOnlyTheRecognizedOnes() {
    deliverWindow(0, createSflowMessages(0, 17_000, 1));

    Map<Frame.Outcome, Integer> outcomes = deliverWindow(9, createSflowMessages(9, 17_000, 1));

    assertThat(cluster.getWindowLine(9).recordCount()).isZero();
    assertThat(outcomes).containsOnlyKeys(ACKED, EXPIRED);
    assertThat(deliverWindow(9, createSflowMessages(9, 17_000, 1))).isEqualTo(outcomes);
    assertThat(cluster.verifyWindow(0, 9).status()).isEqualTo(Verification.Status.MATCH);
  }

  @ParameterizedTest
  @CsvSource({"0, 121, ACKED, 1", "0, 120, EXPIRED, 0", "1, 121, EXPIRED, 0"})
  void countsAUsedSflowNumberOnlyWithALaterTokenOfThisHistory(
      int historyOffset, int committedWindow, Frame.Outcome expected, int expectedCount) {
    deliverSflowRestart();
    long historyId = cluster.getAnalyzer(0).getControlLog().getHistoryId() + historyOffset;
    long token = LeaseToken.encode(historyId, getWindowStartMs(committedWindow));

    assertThat(deliverWindow(121, List.of(createSflowMessage(121, 101, token))))
        .isEqualTo(Map.of(expected, 1));
    assertThat(cluster.getWindowLine(121).recordCount()).isEqualTo(expectedCount);
    assertThat(cluster.verifyWindow(0, 121).status()).isEqualTo(Verification.Status.MATCH);
  }

  @Test
  void acknowledgesANewSflowDatagramWithTheNumberOfARefusedCopy() {
    deliverSflowRestart();
    long historyId = cluster.getAnalyzer(0).getControlLog().getHistoryId();
    List<FlowMessage> messages =
        List.of(
            createSflowMessages(121, 101, 1).getLast(),
            createSflowMessage(121, 101, LeaseToken.encode(historyId, getWindowStartMs(121))));

    assertThat(deliverWindow(121, messages)).isEqualTo(Map.of(ACKED, 1, EXPIRED, 1));
    assertThat(deliverWindow(121, messages)).isEqualTo(Map.of(ACKED, 1, EXPIRED, 1));
    assertThat(cluster.getWindowLine(121).recordCount()).isEqualTo(1);
  }

  /** Without an uptime, number 101 may be a copy from the first boot that the network delayed. */
  @Test
  void refusesAUsedSflowNumberThatDoesNotContinueTheNewBoot() {
    cluster.commitRoutes(getWindowStartMs(10_000));
    deliverWindow(0, createSflowMessages(0, 17_000, 1));
    deliverWindow(1, createSflowMessages(1, 1, 2));
    long historyId = cluster.getAnalyzer(0).getControlLog().getHistoryId();
    long token = LeaseToken.encode(historyId, getWindowStartMs(121));

    assertThat(deliverWindow(121, List.of(createSflowMessage(121, 101, token))))
        .isEqualTo(Map.of(EXPIRED, 1));
    assertThat(cluster.getWindowLine(121).recordCount()).isZero();
  }

  private void deliverSflowRestart() {
    cluster.commitRoutes(getWindowStartMs(10_000));
    deliverWindow(0, createSflowMessages(0, 17_000, 1));
    // The hash of number 96 is retained, so it shows the restart. Number 101 continues it.
    deliverWindow(120, List.of(createSflowMessages(120, 96, 2).getLast()));
  }

  @Test
  void verifiesAGapAfterAnIdleWindowThatHadOnlyCopies() {
    deliverWindow(0, createSflowMessages(0, 1, 1));
    deliverWindow(20, createSflowMessages(20, 1, 1));
    deliverWindow(60, createSflowMessages(60, 1, 2));

    assertThat(cluster.verifyWindow(0, 40).status()).isEqualTo(Verification.Status.MATCH);
  }

  @Test
  @ExpectedFailure(bug = "known-35", message = "answers while a majority runs")
  void answersRegroupedRepeatsWhileTheIndexHoldersAreDown() {
    PipelineCluster large = new PipelineCluster(7);
    TestSender sender = large.startSender();
    sender.sendWindows(0, 1);
    large.waitUntil(sender::isResolved);
    IntStream.range(0, 3).forEach(id -> large.getMachine(id).kill());

    IntStream.range(0, TestFabric.RACK_COUNT / 2)
        .forEach(index -> sender.addMessage(2 * index, 0, 4));
    sender.advanceWatermark(1);

    assertThat(large.simulation.runUntil(sender::isResolved, 60_000))
        .as("answers while a majority runs")
        .isTrue();
  }

  private Map<Frame.Outcome, Integer> deliverWindow(int window, List<FlowMessage> messages) {
    TestSender sender = cluster.startSender();
    messages.forEach(sender::addMessage);
    sender.advanceWatermark(window + 1);
    AtomicBoolean isFinished = new AtomicBoolean();
    sender.sender.finish(() -> isFinished.set(true));
    cluster.waitUntil(isFinished::get);
    return sender.getOutcomeCounts();
  }

  private static FlowMessage createSflowMessage(int window, int sequence, long token) {
    IpAddress exporter = TestFabric.getExporter(0);
    return new FlowMessageWriter()
        .start(
            ExportProtocol.SFLOW5,
            exporter.high(),
            exporter.low(),
            0,
            0,
            sequence,
            getWindowStartMs(window))
        .setLeaseToken(token)
        .addRecord(new FlowRecord())
        .finish();
  }

  private static List<FlowMessage> createSflowMessages(int window, int count, long payloadHash) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(
            sequence ->
                TestFabric.createCopy(ExportProtocol.SFLOW5, window, sequence, payloadHash, 1, 0))
        .toList();
  }
}
