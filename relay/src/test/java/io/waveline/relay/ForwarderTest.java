package io.waveline.relay;

import static io.waveline.relay.TestChunks.encodeChunk;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryWriter;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.protocol.Frame;
import io.waveline.protocol.client.ModelCluster;
import io.waveline.protocol.sender.BlockingSender;
import io.waveline.protocol.sender.MessageBatch;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.protocol.sender.SenderListener;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.simulation.FailingDisk;
import io.waveline.runtime.simulation.SimulatedDisk;
import io.waveline.runtime.system.SystemRuntime;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A relay that has just started on a spool with one message, and has received nothing. */
@Timeout(60)
@Tag("integration")
class ForwarderTest {
  private static final long EXPORT_TIME_MS = 1_799_000_000_000L;

  private final AtomicBoolean isReadFailing = new AtomicBoolean();
  private final Spool spool =
      new Spool(
          FailingDisk.wrapDisk(
              new SimulatedDisk(new Random(1)),
              operation -> operation.startsWith("read") && isReadFailing.get()),
          1 << 20);
  private final OutcomeCounts counts = new OutcomeCounts();
  private final ModelCluster cluster = new ModelCluster(Long.MAX_VALUE);
  private final SystemRuntime runtime = new SystemRuntime("test", 1, null);
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private final Forwarder forwarder;

  ForwarderTest() throws IOException {
    List<Endpoint> nodes =
        runtime.call(
            () -> List.of(cluster.startNode(runtime.getNetwork(), new Endpoint("127.0.0.1", 0))));
    runtime.getLoop().execute(() -> cluster.startAttempt(nodes, nodes, Set.of()));
    SenderListener listener =
        new SenderListener() {
          @Override
          public void onOutcome(MessageBatch batch, Frame.Outcome outcome, long latencyMs) {}

          @Override
          public void onBatchRefused(MessageBatch batch, String reason) {}
        };
    forwarder =
        new Forwarder(
            spool,
            counts,
            runtime.getLoop(),
            () ->
                new BlockingSender(
                    runtime.getLoop(), runtime.getNetwork(), nodes, 1 << 20, listener));
    BinaryWriter messages = new BinaryWriter();
    new FlowMessageWriter()
        .start(ModelCluster.LISTED_EXPORTER, 0, 0, EXPORT_TIME_MS)
        .addRecord(new FlowRecord())
        .finish()
        .writeTo(messages);
    spool.append(encodeChunk(EXPORT_TIME_MS + 5_000, EXPORT_TIME_MS, messages));
  }

  @AfterEach
  void stopThreads() {
    forwarder.close();
    executor.close();
    runtime.close();
  }

  @Test
  void holdsNoWindowBackOnceTheSpoolIsDelivered() throws Exception {
    forwardUntil(
        30_000,
        () ->
            cluster.listHeartbeats().stream()
                .anyMatch(heartbeat -> heartbeat.state() == Frame.SenderState.DRAINED));

    assertThat(runtime.call(cluster.recordCountByMessage::size)).isEqualTo(1);
  }

  @Test
  void holdsWindowsBackWhileTheSpoolIsUnreadable() throws Exception {
    spool.rewindReader();
    isReadFailing.set(true);
    Intake intake = createIntake(30_000);
    while (runtime.call(() -> cluster.heartbeatCount) < 3) {
      forwarder.forwardNextChunk(intake);
    }
    assertThat(runtime.call(cluster::listHeartbeats))
        .isNotEmpty()
        .noneMatch(heartbeat -> heartbeat.state() == Frame.SenderState.DRAINED);

    isReadFailing.set(false);
    forwardUntil(30_000, () -> !cluster.recordCountByMessage.isEmpty());

    assertThat(spool.getDroppedBytes()).isZero();
  }

  @Test
  void passesOverAFileThatStaysUnreadableAndKeepsItUntilItsWindowsAreResolved() throws Exception {
    runtime.call(() -> cluster.wallClockMs = EXPORT_TIME_MS + 60_000);
    forwarder.restartSender();
    spool.rewindReader();
    isReadFailing.set(true);
    for (int count = 0; count < Forwarder.MAX_READ_FAILURE_COUNT; count++) {
      assertThat(spool.poll()).isNull();
    }

    forwarder.forwardNextChunk(createIntake(60_000));

    spool.append(encodeChunk(EXPORT_TIME_MS + 55_000, Frame.NO_TIME, new BinaryWriter()));
    isReadFailing.set(false);
    assertThat(spool.poll().getWatermarkMs()).isEqualTo(EXPORT_TIME_MS + 55_000);
    long sizeBytes = spool.getSizeBytes();
    spool.deleteResolvedFiles(EXPORT_TIME_MS);
    assertThat(spool.getSizeBytes()).isEqualTo(sizeBytes);
    spool.deleteResolvedFiles(EXPORT_TIME_MS + 600_000);
    assertThat(spool.getSizeBytes()).isEqualTo(sizeBytes - spool.getDroppedBytes());
  }

  @ParameterizedTest
  @CsvSource({"-3600000, 5000", "-7000, -3600000"})
  void deliversTheSpoolAlthoughTheClockIsBehind(long relayOffsetMs, long clusterOffsetMs)
      throws Exception {
    runtime.call(() -> cluster.wallClockMs = EXPORT_TIME_MS + clusterOffsetMs);
    forwarder.restartSender();

    forwardUntil(
        relayOffsetMs,
        () -> !cluster.recordCountByMessage.isEmpty() || !counts.getSnapshot().isEmpty());

    assertThat(runtime.call(cluster.recordCountByMessage::size)).isEqualTo(1);
  }

  @Test
  void ignoresAWatermarkFromBeforeABackwardStepAlsoAfterItsTimeHasCome() throws Exception {
    SpoolChunk message = spool.poll();
    spool.close();
    assertThat(spool.poll()).isNull();
    spool.deleteResolvedFiles(Long.MAX_VALUE);
    spool.append(encodeChunk(EXPORT_TIME_MS + 60_000, Frame.NO_TIME, new BinaryWriter()));
    runtime.call(() -> cluster.wallClockMs = EXPORT_TIME_MS + 100_000);
    forwarder.handleBackwardStep(UdpReceiver.getMonotonicUs() - 100_000_000);
    spool.append(message);

    forwardUntil(100_000, () -> cluster.committedMs != Frame.NO_TIME);

    assertThat(runtime.call(() -> cluster.committedMs)).isEqualTo(EXPORT_TIME_MS + 5_000);
  }

  @Test
  void closesNoWindowThatTheSteppedClockHasNotPassed() throws Exception {
    runtime.call(() -> cluster.wallClockMs = EXPORT_TIME_MS);
    forwarder.handleBackwardStep(UdpReceiver.getMonotonicUs());

    forwardUntil(0, () -> cluster.heartbeatCount > 4 && cluster.receivedBatchCount > 0);

    assertThat(runtime.call(() -> cluster.committedMs)).isEqualTo(Frame.NO_TIME);
  }

  @Test
  void flushDeliversMessagesThatWaitForTheNextSecond() throws Exception {
    BinaryWriter messages = new BinaryWriter();
    new FlowMessageWriter()
        .start(ModelCluster.LISTED_EXPORTER, 0, 1, EXPORT_TIME_MS + 9_000)
        .finish()
        .writeTo(messages);
    spool.append(encodeChunk(EXPORT_TIME_MS + 5_000, EXPORT_TIME_MS + 9_000, messages));
    spool.append(encodeChunk(EXPORT_TIME_MS + 5_000, EXPORT_TIME_MS + 9_000, messages));

    forwarder.flushSpool(createIntake(9_000));

    assertThat(runtime.call(() -> cluster.receivedBatchCount)).isGreaterThanOrEqualTo(3);
  }

  @Test
  void holdsSflowBackWhileItIsAheadOfTheClustersClock() throws Exception {
    long futureMs = EXPORT_TIME_MS + 70_000;
    BinaryWriter messages = new BinaryWriter();
    new FlowMessageWriter()
        .start(ExportProtocol.SFLOW5, 0, 1, 0, 0, 0, futureMs)
        .addRecord(new FlowRecord())
        .finish()
        .writeTo(messages);
    spool.append(encodeChunk(futureMs + 5_000, futureMs, messages));

    forwardUntil(
        75_000, () -> cluster.heartbeatCount > 8 && !cluster.recordCountByMessage.isEmpty());
    assertThat(runtime.call(cluster.recordCountByMessage::size)).isEqualTo(1);

    runtime.call(() -> cluster.wallClockMs = futureMs);
    waitUntil(() -> cluster.recordCountByMessage.size() == 2);
  }

  private Intake createIntake(long clockOffsetMs) {
    long monotonicUs = UdpReceiver.getMonotonicUs();
    CaptureClock clock =
        new CaptureClock(monotonicUs, (EXPORT_TIME_MS + clockOffsetMs) * 1000 - monotonicUs);
    return new Intake(AdmissionSettings.DEFAULTS, clock, null, spool, counts, () -> {});
  }

  private void forwardUntil(long clockOffsetMs, BooleanSupplier condition) throws Exception {
    Intake intake = createIntake(clockOffsetMs);
    var _ =
        executor.submit(
            () -> {
              forwarder.forwardNextChunk(intake);
              forwarder.forwardNextChunk(intake);
              return true;
            });
    waitUntil(condition);
  }

  private void waitUntil(BooleanSupplier condition) throws Exception {
    while (!runtime.call(condition::getAsBoolean)) {
      Thread.sleep(20);
    }
  }
}
