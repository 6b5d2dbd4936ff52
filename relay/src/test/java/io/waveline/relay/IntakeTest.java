package io.waveline.relay;

import static io.waveline.relay.TestChunks.encodeChunk;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.admission.AdmissionSettings;
import io.waveline.flow.encoding.ExportEncoder;
import io.waveline.flow.encoding.ExportFormat;
import io.waveline.protocol.Frame;
import io.waveline.protocol.Placement;
import io.waveline.protocol.client.DatagramBlock;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.simulation.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IntakeTest {
  private static final long START_US = 1_799_000_000_000_000L;
  private static final long HOUR_US = 3_600_000_000L;
  private static final IpAddress SWITCH = IpAddress.parse("192.0.2.1");
  private static final Placement INVENTORY =
      new Placement(
          1,
          0,
          List.of(new Endpoint("node", 1)),
          List.of(new Placement.Shard(0, 1, List.of(SWITCH))));

  private final SimulatedDisk disk = new SimulatedDisk(new Random(1));
  private final Spool spool = new Spool(disk, 1 << 20);
  private final OutcomeCounts counts = new OutcomeCounts();
  private final DatagramBlock block = new DatagramBlock();
  private Frame.Exporters exporters = Frame.Exporters.NONE;
  private long monotonicUs;
  private long queueDelayUs;
  private long watermarkMs = Frame.NO_TIME;
  private long recordCount;
  private int backwardStepCount;

  IntakeTest() throws IOException {}

  @Test
  void stepOfTheSystemClockDoesNotMoveTheWatermark() {
    Intake intake = createIntake(0, null);
    ExportEncoder exporter = createExporter(SWITCH);
    exportRecords(intake, exporter, 5, 0);
    exportRecords(intake, exporter, 60, HOUR_US);
    assertThat(recordCount).isEqualTo(65);
    assertThat(watermarkMs).isEqualTo(START_US / 1000 + 61_000);
  }

  @Test
  void wrongClockAtTheStartGivesNoWatermarkAndIsFollowedOnceCorrected() {
    Intake intake = createIntake(HOUR_US, null);
    ExportEncoder exporter = createExporter(SWITCH);
    exportRecords(intake, exporter, 20, HOUR_US);
    assertThat(watermarkMs).isEqualTo(Frame.NO_TIME);
    exportRecords(intake, exporter, 10, 0);
    assertThat(recordCount).isEqualTo(10);
    assertThat(watermarkMs).isEqualTo(START_US / 1000 + 26_000);
  }

  @Test
  void sflowAgentDoesNotPreventTheCorrectionOfTheClock() {
    Intake intake = createIntake(HOUR_US, null);
    ExportEncoder agent = createExporter(SWITCH, ExportProtocol.SFLOW5);
    exportRecords(intake, agent, 5, HOUR_US);
    exportRecords(intake, agent, 20, 0);

    List<Long> exportTimesMs = new ArrayList<>();
    spool.rewindReader();
    for (SpoolChunk chunk = spool.poll(); chunk != null; chunk = spool.poll()) {
      if (!intake.isFromFuture(chunk, monotonicUs)) {
        chunk.forEachMessage(message -> exportTimesMs.add(message.getExportTimeMs()));
      }
    }
    assertThat(backwardStepCount).isEqualTo(1);
    assertThat(exportTimesMs).hasSize(10).endsWith(START_US / 1000 + 25_000);
  }

  @Test
  void ignoresAStepToBeforeThePublishedWindows() {
    Intake intake = createIntake(0, null);
    ExportEncoder agent = createExporter(SWITCH, ExportProtocol.SFLOW5);
    exportRecords(intake, agent, 5, 0);
    intake.recordCommit(START_US / 1000);
    exportRecords(intake, agent, 30, -HOUR_US);
    assertThat(backwardStepCount).isZero();
    assertThat(watermarkMs).isEqualTo(START_US / 1000 + 31_000);
  }

  @Test
  void keepsSpooledMessagesAfterAStartWithAClockThatIsBehind() {
    Intake intake = createIntake(-HOUR_US, null);
    intake.recordCommit(START_US / 1000);
    SpoolChunk chunk = encodeChunk(START_US / 1000, START_US / 1000, new BinaryWriter());
    assertThat(intake.isFromFuture(chunk, monotonicUs)).isFalse();
  }

  @Test
  void refusesAddressesOutsideTheInventory() {
    Intake intake = createIntake(0, null);
    exportRecords(intake, createExporter(IpAddress.parse("192.0.2.2")), 3, 0);
    assertThat(intake.getProblems())
        .singleElement()
        .asString()
        .contains("192.0.2.2", Intake.UNKNOWN_EXPORTER);
    assertThat(recordCount).isZero();
    assertThat(counts.getSnapshot()).containsOnlyKeys(Intake.UNKNOWN_EXPORTER);
  }

  @Test
  void acceptsAScheduledSwitchFromItsFirstWindowWithItsEarlierTemplates() {
    IpAddress added = IpAddress.parse("192.0.2.2");
    exporters = new Frame.Exporters(1, Map.of(added, START_US / 1000 + 5_000));

    exportRecords(createIntake(0, null), createExporter(added), 10, 0);

    assertThat(recordCount).isEqualTo(6);
  }

  @Test
  void doesNotSlewTowardsAStepThatItRejected() {
    Intake intake = createIntake(0, null);
    ExportEncoder exporter = createExporter(SWITCH);
    exportRecords(intake, exporter, 5, 0);

    for (int hour = 0; hour < 3; hour++) {
      exportRecords(intake, exporter, 3_600, HOUR_US);
    }

    assertThat(recordCount).isEqualTo(5 + 3 * 3_600);
  }

  @Test
  void slewsTowardsASmallCorrectionThatExportersConfirm() {
    Intake intake = createIntake(2_000_000, null);
    ExportEncoder exporter = createExporter(SWITCH);
    exportRecords(intake, exporter, 5, 2_000_000);

    exportRecords(intake, exporter, 4_100, 0);

    assertThat(intake.getClockErrorMs()).isZero();
  }

  /** The sockets are emptied one after the other, in one block each. */
  @ParameterizedTest
  @ValueSource(ints = {2, 5, 7, 9})
  void countsTheDatagramsThatWaitedThroughItsPause(int pauseSeconds) {
    Intake intake = createIntake(0, null);
    ExportEncoder exporter = createExporter(SWITCH);
    exportRecords(intake, exporter, 5, 0);
    long pauseStartUs = monotonicUs;
    block.setEarliestArrivalUs(pauseStartUs);
    monotonicUs += 1_000_000L * pauseSeconds;
    for (int socketIndex = 0; socketIndex < 3; socketIndex++) {
      for (int second = 0; second < pauseSeconds; second++) {
        exportRecord(exporter, START_US + pauseStartUs + 1_000_000L * second);
      }
      processBlock(intake, 0);
    }
    block.setEarliestArrivalUs(Long.MAX_VALUE);
    exportRecords(intake, exporter, 1, 0);

    assertThat(counts.getSnapshot()).isEmpty();
    assertThat(recordCount).isEqualTo(6 + 3 * pauseSeconds);
    assertThat(watermarkMs).isEqualTo((START_US + monotonicUs) / 1000 - 4_000);
  }

  @Test
  void advancesItsWatermarkAlthoughItsSocketsAreNeverEmpty() {
    Intake intake = createIntake(0, null);
    block.setEarliestArrivalUs(monotonicUs);

    exportRecords(intake, createExporter(SWITCH), 60, 0);

    assertThat(recordCount).isEqualTo(60);
    assertThat(watermarkMs).isGreaterThanOrEqualTo((START_US + monotonicUs) / 1000 - 10_000);
  }

  @Test
  void addsNoWaitInTheSocketsToALongWaitInItsQueue() {
    Intake intake = createIntake(0, null);
    block.setEarliestArrivalUs(monotonicUs);
    queueDelayUs = 8_000_000;

    exportRecords(intake, createExporter(SWITCH), 60, 0);

    assertThat(watermarkMs).isEqualTo((START_US + monotonicUs) / 1000 - 4_000);
  }

  @Test
  void datagramsThatWaitedThroughAPauseConfirmNoBackwardStep() {
    Intake intake = createIntake(0, null);
    ExportEncoder exporter = createExporter(SWITCH);
    exportRecords(intake, exporter, 5, 0);
    exportRecords(intake, exporter, 12, -9_000_000);
    block.setEarliestArrivalUs(monotonicUs);
    exportRecord(exporter, START_US + monotonicUs);
    monotonicUs += 7_000_000;
    processBlock(intake, -9_000_000);
    block.setEarliestArrivalUs(Long.MAX_VALUE);

    exportRecords(intake, exporter, 30, -9_000_000);

    assertThat(backwardStepCount).isZero();
    assertThat(recordCount).isEqualTo(48);
  }

  /** A datagram that waited for 4 s is nearer to a clock that is 6 s behind. */
  @Test
  void datagramsThatWaitedBrieflyConfirmNoSmallBackwardStep() {
    Intake intake = createIntake(0, null);
    ExportEncoder exporter = createExporter(SWITCH);
    exportRecords(intake, exporter, 5, 0);
    exportRecords(intake, exporter, 12, -6_000_000);
    block.setEarliestArrivalUs(monotonicUs);
    exportRecord(exporter, START_US + monotonicUs);
    monotonicUs += 4_000_000;
    processBlock(intake, -6_000_000);
    block.setEarliestArrivalUs(Long.MAX_VALUE);

    exportRecords(intake, exporter, 30, -6_000_000);

    assertThat(backwardStepCount).isZero();
    assertThat(recordCount).isEqualTo(48);
  }

  @Test
  void blamesNoExporterForItsOwnPause() {
    Intake intake = createIntake(0, null);
    ExportEncoder exporter = createExporter(SWITCH);
    exportRecords(intake, exporter, 5, 0);
    long exportTimeUs = START_US + monotonicUs;
    monotonicUs += 40_000_000;
    exporter.addTemplates(exportTimeUs);
    exporter.flush(exportTimeUs);

    exportRecords(intake, exporter, 1, 0);

    assertThat(counts.getSnapshot()).containsOnlyKeys("late");
    assertThat(intake.getProblems()).isEmpty();
  }

  /** The datagram is still in the socket after the first blocks that follow a pause of 40 s. */
  @ParameterizedTest
  @CsvSource({"40, 1, 10", "0, 40, 0"})
  void blamesNoExporterForASecondPauseOrAnOverload(
      int pauseSeconds, int busySeconds, int secondPauseSeconds) {
    Intake intake = createIntake(0, null);
    ExportEncoder exporter = createExporter(SWITCH);
    exportRecords(intake, exporter, 5, 0);
    long exportTimeUs = START_US + monotonicUs;
    block.setEarliestArrivalUs(monotonicUs);
    monotonicUs += 1_000_000L * pauseSeconds;
    exportRecords(intake, exporter, busySeconds, 0);
    monotonicUs += 1_000_000L * secondPauseSeconds;
    exporter.addTemplates(exportTimeUs);
    exporter.flush(exportTimeUs);

    exportRecords(intake, exporter, 1, 0);

    assertThat(counts.getSnapshot()).containsOnlyKeys("late");
    assertThat(intake.getProblems()).isEmpty();
  }

  @Test
  void reportsAClockOffsetAmongManyUnknownExporters() {
    Intake intake = createIntake(HOUR_US, null);
    for (int address = 1; address <= 150; address++) {
      exportRecords(intake, createExporter(IpAddress.ofIpv4(address)), 1, HOUR_US);
    }

    exportRecords(intake, createExporter(SWITCH), 1, HOUR_US);

    assertThat(intake.getProblems()).hasSize(101).last().asString().contains("clock_offset");
  }

  @Test
  void decodesWithTheTemplatesOfAnEarlierRun() {
    Intake first = createIntake(0, null);
    ExportEncoder exporter = createExporter(SWITCH);
    exportRecords(first, exporter, 2, 0);
    exportRecords(createIntake(0, first.getTemplates()), exporter, 3, 0);
    assertThat(recordCount).isEqualTo(5);
  }

  @Test
  void defersTheSpoolWritesOfQueuedBlocks() throws IOException {
    exportRecords(createIntake(0, null), createExporter(SWITCH), 20, 0);

    assertThat(recordCount).isEqualTo(20);
    assertThat(countRecordsOnDisk()).isZero();
    spool.writeDeferredChunks();
    assertThat(countRecordsOnDisk()).isEqualTo(20);
  }

  @Test
  void spoolsTheLatestVersionOnlyOnceTheClusterAcceptsIt() {
    Intake intake = createIntake(0, null);
    ExportEncoder exporter = createExporter(SWITCH);
    IpAddress ipv6 = IpAddress.parse("fd02::1");
    List<Integer> versions = new ArrayList<>();
    for (int maxVersion : List.of(FlowMessage.COMPATIBLE_VERSION, FlowMessage.LATEST_VERSION)) {
      intake.setMaxMessageVersion(maxVersion);
      exporter.addRecord(new FlowRecord().setAddresses(ipv6, ipv6), START_US);
      exportRecord(exporter, START_US);
      processBlock(intake, 0);
      spool
          .poll()
          .forEachMessage(message -> versions.add((int) message.getData()[message.getOffset()]));
    }

    assertThat(versions)
        .containsExactly(FlowMessage.COMPATIBLE_VERSION, FlowMessage.LATEST_VERSION);
  }

  private long countRecordsOnDisk() throws IOException {
    LongAdder count = new LongAdder();
    Spool reopened = new Spool(disk, 1 << 20);
    for (SpoolChunk chunk = reopened.poll(); chunk != null; chunk = reopened.poll()) {
      chunk.forEachMessage(message -> count.add(message.getRecordCount()));
    }
    return count.sum();
  }

  private Intake createIntake(long clockErrorUs, byte[] templates) {
    CaptureClock clock = new CaptureClock(monotonicUs, START_US + clockErrorUs);
    return new Intake(
        AdmissionSettings.DEFAULTS, clock, templates, spool, counts, () -> backwardStepCount++);
  }

  private ExportEncoder createExporter(IpAddress address) {
    return createExporter(address, ExportProtocol.IPFIX);
  }

  private ExportEncoder createExporter(IpAddress address, ExportProtocol protocol) {
    ExportEncoder exporter =
        ExportEncoder.create(
            ExportFormat.of(protocol),
            address,
            1,
            0,
            datagram -> {
              datagram.captureTimeUs = monotonicUs;
              block.add(datagram);
            });
    exporter.addTemplates(START_US);
    return exporter;
  }

  /** Exports one record a second, with the right time, while the system clock has an error. */
  private void exportRecords(
      Intake intake, ExportEncoder exporter, int secondCount, long clockErrorUs) {
    for (int second = 0; second < secondCount; second++) {
      monotonicUs += 1_000_000;
      exportRecord(exporter, START_US + monotonicUs);
      processBlock(intake, clockErrorUs);
    }
    for (SpoolChunk chunk = spool.poll(); chunk != null; chunk = spool.poll()) {
      watermarkMs = Math.max(watermarkMs, chunk.getWatermarkMs());
      chunk.forEachMessage(message -> recordCount += message.getRecordCount());
    }
  }

  private static void exportRecord(ExportEncoder exporter, long exportTimeUs) {
    FlowRecord record = new FlowRecord().setAddresses(SWITCH, SWITCH);
    record.startUs = START_US;
    record.endUs = START_US;
    exporter.addRecord(record, exportTimeUs);
    exporter.flush(exportTimeUs);
  }

  private void processBlock(Intake intake, long clockErrorUs) {
    block.seal(monotonicUs);
    intake.processBlock(
        block,
        monotonicUs + queueDelayUs,
        START_US + clockErrorUs,
        new Inventory(INVENTORY, exporters, Frame.Exporters.NONE));
    intake.flushMessages();
  }
}
