package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.HOSTS_PER_RACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.detector.TestFabric.Flow;
import io.waveline.fabric.SamplingMode;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.window.Maintenance;
import io.waveline.window.verdict.InputProblem.Kind;
import io.waveline.window.verdict.LinkExplanation;
import io.waveline.window.verdict.Symptom;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Verdicts on records whose load is unknown, reversed, tagged or not forwarded. */
@Tag("integration")
class UnknownLoadTest {
  private static final int WARM_UP_WINDOWS = 12;
  private static final int SOURCE_RACK = 2;
  private static final String UPLINK = TestFabric.getUplinkId(SOURCE_RACK, 1);
  private static final String DOWNLINK = TestFabric.getUplinkId(0, 1);
  private static final long ELEPHANT_OCTETS = 44_000_000_000L;

  private final TestFabric fabric = new TestFabric();

  static Stream<Arguments> listHiddenLoads() {
    Consumer<FlowRecord> removeAddresses =
        record -> record.setAddresses(new IpAddress(0, 0), new IpAddress(0, 0));
    Consumer<FlowRecord> removeOctets = record -> record.octets = 0;
    return Stream.of(
        Arguments.of(Kind.MISSING_FLOW_KEYS, removeAddresses, UPLINK),
        Arguments.of(Kind.UNDECODED_COUNTERS, removeOctets, DOWNLINK),
        Arguments.of(Kind.UNDECODED_COUNTERS, hideOctets(FlowRecord.UNDECODED_COUNTERS), UPLINK),
        Arguments.of(Kind.UNDECODED_COUNTERS, hideOctets(FlowRecord.VENDOR_VALUE), DOWNLINK),
        Arguments.of(Kind.UNKNOWN_SAMPLING, hideOctets(FlowRecord.UNKNOWN_SAMPLING), DOWNLINK));
  }

  private static Consumer<FlowRecord> hideOctets(int flags) {
    return record -> {
      record.octets /= 1000;
      record.packets /= 1000;
      record.flags = flags;
    };
  }

  @ParameterizedTest
  @MethodSource("listHiddenLoads")
  void congestionByOneUninterpretedFlowRaisesNoAlarm(
      Kind kind, Consumer<FlowRecord> change, String link) {
    fabric.rackExport =
        (_, record, writer) -> {
          if (record.octets == ELEPHANT_OCTETS) {
            change.accept(record);
          }
          writer.addRecord(record);
        };
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    runSlowLink(link, 8, () -> addElephant(ELEPHANT_OCTETS));

    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertSuspectedFault(link);
    assertThat(fabric.listProblemSubjects(kind)).containsExactly("rack" + SOURCE_RACK);
  }

  @Test
  void vendorValuesOfASwitchWithVerifiedCountersDoNotWithholdAnAlarm() {
    fabric.isVerified = true;
    fabric.rackExport =
        (_, record, writer) -> {
          record.flags = FlowRecord.VENDOR_VALUE;
          writer.addRecord(record);
        };
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    runSlowLink(UPLINK, 8, () -> {});
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    assertThat(fabric.listProblemSubjects(Kind.UNDECODED_COUNTERS)).isEmpty();
    // The inventory verifies the speeds of the core links only.
    assertThat(fabric.verdicts.getLast().details().diagnostics().unverifiedLoad().link())
        .startsWith("host");
  }

  @Test
  void oneSampledFlowThatStandsForATerabitPerSecondIsCongestion() {
    fabric.speedFactor = 40;
    fabric.samplingInterval = 40;
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    runSlowLink(UPLINK, 8, () -> addElephant(ELEPHANT_OCTETS));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.verdicts.getLast().details().links())
        .filteredOn(link -> link.link().equals(UPLINK))
        .extracting(LinkExplanation::status)
        .containsExactly(LinkExplanation.Status.CONGESTED);
  }

  @Test
  void undecodedDataMakesTheLoadUnknownUntilItEnds() {
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    runSlowLink(UPLINK, 8, this::addUndecodedMessage);
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listProblemSubjects(Kind.UNDECODED_DATA))
        .containsExactly("rack" + SOURCE_RACK);

    runSlowLink(UPLINK, 10, () -> {});
    assertThat(fabric.listProblemSubjects(Kind.UNDECODED_DATA)).isEmpty();
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  @Test
  void reportsUndecodedDataInAWindowWithoutRecords() {
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    fabric.isGenerated = _ -> false;
    runSlowLink(UPLINK, 1, this::addUndecodedMessage);
    assertThat(fabric.listProblemSubjects(Kind.UNDECODED_DATA))
        .containsExactly("rack" + SOURCE_RACK);
  }

  @Test
  void intervalThatNothingStatesIsUnknown() {
    fabric.samplingInterval = 0;
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    runSlowLink(UPLINK, 8, () -> addElephant(ELEPHANT_OCTETS / 100));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listProblemSubjects(Kind.UNKNOWN_SAMPLING)).hasSize(TestFabric.RACK_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void congestionByARackWithAnUnderstatedIntervalRaisesNoAlarm(boolean isRemote) {
    stateLowIntervalOfSourceRack();
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    runSlowLink(isRemote ? DOWNLINK : UPLINK, 8, () -> addElephant(ELEPHANT_OCTETS / 16));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertSuspectedFault(isRemote ? DOWNLINK : UPLINK);
    assertThat(fabric.listProblemSubjects(Kind.SAMPLING_INTERVALS))
        .containsExactly("rack" + SOURCE_RACK);
  }

  /** The records are those of the previous test. */
  @Test
  void faultOfALightlyLoadedRackWithAVerifiedIntervalRaisesAnAlarm() {
    stateLowIntervalOfSourceRack();
    fabric.samplingInterval = 0;
    fabric.isVerified = true;
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    runSlowLink(UPLINK, 8, () -> addElephant(ELEPHANT_OCTETS / 16));
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    assertThat(fabric.listProblemSubjects(Kind.SAMPLING_INTERVALS)).isEmpty();
  }

  /**
   * The elephant fills the link at a multiple of the stated interval, which no other rack
   * contradicts.
   */
  @ParameterizedTest
  @CsvSource({"FLOW, 10", "PACKET, 10", "FLOW, 100", "FLOW, 200"})
  void riseOfTheOwnLoadWithholdsTheAlarmIfTheIntervalIsNotVerified(SamplingMode mode, int factor) {
    fabric.samplingMode = mode;
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    runSlowLink(UPLINK, 8, () -> addElephant(ELEPHANT_OCTETS / factor));
    assertThat(fabric.verdicts.getLast().details().diagnostics().unverifiedLoad()).isNotNull();
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertSuspectedFault(UPLINK);
  }

  @Test
  void verifiedIntervalOverridesThatOfTheRecords() {
    fabric.samplingInterval = 16;
    fabric.isVerified = true;
    fabric.rackExport =
        (_, record, writer) -> {
          record.samplingInterval = 1;
          writer.addRecord(record);
        };
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    runSlowLink(UPLINK, 8, () -> addElephant(ELEPHANT_OCTETS / 16));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.verdicts.getLast().details().diagnostics().inputProblems()).isEmpty();
  }

  @Test
  void responsesThatOnlyTheClientsSwitchExportsCountAsLoad() {
    fabric.exportingRack = flow -> flow.destination / HOSTS_PER_RACK;
    fabric.reportsInterfaces = false;
    fabric.hasServiceSourcePorts = true;
    fabric.rackExport =
        (_, response, writer) -> {
          long octets = response.octets;
          response.swapEndpoints();
          response.octets = 52 * response.packets;
          writer.addRecord(response);
          response.swapEndpoints();
          response.octets = octets;
          response.flags = FlowRecord.REVERSE;
          writer.addRecord(response);
        };
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    runSlowLink(UPLINK, 8, () -> addElephant(ELEPHANT_OCTETS));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.verdicts.getLast().window().recordCount()).isEqualTo(1500);
    assertThat(fabric.verdicts.getLast().details().diagnostics().records().redundant()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"82, false", "96, false", "60, true"})
  void unansweredSynsRaiseAnAlarmUnlessTheSwitchDroppedThem(int synOctets, boolean isDropped) {
    fabric.rackExport =
        (_, record, writer) -> {
          if (record.tcpFlags == 0x02) {
            record.octets = synOctets * record.packets;
            record.flags = isDropped ? FlowRecord.NOT_FORWARDED : 0;
          }
          writer.addRecord(record);
        };
    fabric
        .runWindows(WARM_UP_WINDOWS, HEALTHY)
        .runWindows(12, flow -> flow.isStalled = flow.crosses(UPLINK));
    assertThat(fabric.listAlarmChanges())
        .isEqualTo(isDropped ? List.of() : List.of(UPLINK + " raised"));
    assertThat(fabric.verdicts)
        .flatExtracting(verdict -> verdict.alarmChanges())
        .extracting("symptom")
        .isSubsetOf(Symptom.BLACKHOLE);
  }

  /** The links have half of their stated speeds, so a small rise of the usual load fills one. */
  @Test
  void congestionOfAUsuallyBusyLinkRaisesNoAlarmIfAllSpeedsAreOverstated() {
    slowUsuallyBusyLink();

    assertThat(fabric.listAlarmChanges()).as("alarms of a full link").isEmpty();
    assertSuspectedFault(UPLINK);
  }

  @Test
  @ExpectedFailure(bug = "false-confirmations", message = "confirmed advisories of a full link")
  void confirmsNoCongestionOfAUsuallyBusyLink() {
    slowUsuallyBusyLink();

    assertThat(fabric.listConfirmedLinks()).as("confirmed advisories of a full link").isEmpty();
  }

  /** The records are those of the previous test. */
  @Test
  void faultOfAUsuallyBusyLinkRaisesAnAlarmIfItsSpeedIsVerified() {
    fabric.isVerified = true;

    slowUsuallyBusyLink();

    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  private void slowUsuallyBusyLink() {
    fabric.speedFactor = 2;
    for (int slice = 0; slice < 30; slice++) {
      addElephant(ELEPHANT_OCTETS * 19 / 20);
      fabric.runWindows(2, HEALTHY);
    }

    runSlowLink(UPLINK, 8, () -> addElephant(ELEPHANT_OCTETS));
  }

  @Test
  void oneSampledFlowOfATerabitPerSecondToAnOutsideAddressIsCongestion() {
    fabric.speedFactor = 40;
    fabric.samplingInterval = 40;
    fabric.rackExport =
        (_, record, writer) -> {
          if (record.octets == ELEPHANT_OCTETS) {
            record.setAddresses(
                TestFabric.getHostAddress(SOURCE_RACK * HOSTS_PER_RACK),
                IpAddress.parse("192.0.2.1"));
          }
          writer.addRecord(record);
        };
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);

    runSlowLink(UPLINK, 8, () -> addElephant(ELEPHANT_OCTETS));

    assertThat(fabric.listAlarmChanges()).as("alarms of a full link").isEmpty();
  }

  @Test
  void congestionByASilentRackInMaintenanceRaisesNoAlarm() {
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    startSourceRackMaintenance();
    fabric.silentRack = SOURCE_RACK;

    runSlowLink(DOWNLINK, 12, () -> addElephant(ELEPHANT_OCTETS));

    assertThat(fabric.listAlarmChanges()).as("alarms of a full link").isEmpty();
    assertSuspectedFault(DOWNLINK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void congestionByASmallSilentRackRaisesNoAlarm(boolean isInMaintenance) {
    // The rack has under 5% of the hosts and of the records, so the windows stay complete.
    fabric.idleHostCount = 200;
    fabric.isGenerated =
        flow -> flow.source / HOSTS_PER_RACK != SOURCE_RACK || flow.key.sourcePort() % 10 == 0;
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    if (isInMaintenance) {
      startSourceRackMaintenance();
    }
    fabric.silentRack = SOURCE_RACK;

    runSlowLink(DOWNLINK, 12, () -> addElephant(ELEPHANT_OCTETS));

    assertThat(fabric.verdicts.getLast().window().coverage()).isGreaterThan(0.95);
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric))
        .singleElement()
        .asString()
        .contains(DOWNLINK);
  }

  @Test
  void rackThatIsDownInMaintenanceWithholdsNoAlarm() {
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    startSourceRackMaintenance();
    fabric.silentRack = SOURCE_RACK;
    fabric.isGenerated = flow -> flow.destination / HOSTS_PER_RACK != SOURCE_RACK;

    runSlowLink(DOWNLINK, 12, () -> {});

    assertThat(fabric.listAlarmChanges()).containsExactly(DOWNLINK + " raised");
  }

  @ParameterizedTest
  @CsvSource({"false, 1, false", "true, 1, false", "false, 100, true", "true, 100, true"})
  void outsideFlowWithholdsTheAlarmIfItCanFillTheLink(
      boolean isInbound, int divisor, boolean isAlarmExpected) {
    String link = isInbound ? DOWNLINK : UPLINK;
    IpAddress outside = IpAddress.parse("192.0.2.1");
    fabric.rackExport =
        (_, record, writer) -> {
          if (record.octets == ELEPHANT_OCTETS / divisor) {
            record.setAddresses(
                isInbound ? outside : TestFabric.getHostAddress(SOURCE_RACK * HOSTS_PER_RACK),
                isInbound ? TestFabric.getHostAddress(0) : outside);
          }
          writer.addRecord(record);
        };
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);

    runSlowLink(link, 12, () -> addElephant(ELEPHANT_OCTETS / divisor));

    assertThat(fabric.listAlarmChanges())
        .isEqualTo(isAlarmExpected ? List.of(link + " raised") : List.of());
    if (!isAlarmExpected) {
      assertSuspectedFault(link);
    }
  }

  /** The host of a gateway is known only by the port that the outside address is behind. */
  @ParameterizedTest
  @CsvSource({"false, 4, false", "true, 4, false", "false, 100, true"})
  void outsideFlowWithholdsTheConfirmationOfAHostLinkThatItCanFill(
      boolean isGateway, int divisor, boolean isConfirmationExpected) {
    int host = SOURCE_RACK * HOSTS_PER_RACK;
    fabric.rackExport =
        (_, record, writer) -> {
          if (record.octets == ELEPHANT_OCTETS / divisor) {
            record.setAddresses(
                isGateway ? IpAddress.parse("192.0.2.2") : TestFabric.getHostAddress(host),
                IpAddress.parse("192.0.2.1"));
            record.ingressIfindex = isGateway ? 1 : 0;
          }
          writer.addRecord(record);
        };
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);

    for (int slice = 0; slice < 12; slice++) {
      addElephant(ELEPHANT_OCTETS / divisor);
      fabric.runWindows(
          2, TestFabric.delayFlows(flow -> flow.hasHost(host) && flow.durationMs < 5000));
    }

    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listConfirmedLinks())
        .isEqualTo(isConfirmationExpected ? List.of("host" + host) : List.of());
  }

  private void startSourceRackMaintenance() {
    long startMs = fabric.getWindowStartMs();
    fabric.maintenance.add(
        new Maintenance("", null, "rack" + SOURCE_RACK, null, "test", startMs, startMs + 600_000));
  }

  private void assertSuspectedFault(String link) {
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric))
        .singleElement()
        .asString()
        .containsIgnoringCase("suspected_fault")
        .contains(link);
  }

  private void stateLowIntervalOfSourceRack() {
    fabric.rackExport =
        (rack, record, writer) -> {
          record.samplingInterval = rack == SOURCE_RACK ? 1 : 16;
          writer.addRecord(record);
        };
  }

  /** Slows the direction of {@code link} that the elephant takes, for slices of two windows. */
  private void runSlowLink(String link, int sliceCount, Runnable addInput) {
    for (int slice = 0; slice < sliceCount; slice++) {
      addInput.run();
      fabric.runWindows(
          2,
          TestFabric.slowFlows(
              flow ->
                  flow.sendsDataOver(link)
                      && flow.durationMs < 5000
                      && (link.equals(UPLINK)
                          ? flow.source / HOSTS_PER_RACK == SOURCE_RACK
                          : flow.destination < HOSTS_PER_RACK)));
    }
  }

  private void addElephant(long octets) {
    Flow elephant =
        Stream.generate(() -> fabric.new Flow(SOURCE_RACK * HOSTS_PER_RACK, 0))
            .filter(flow -> flow.sendsDataOver(UPLINK))
            .findFirst()
            .orElseThrow();
    elephant.octets = octets;
    elephant.durationMs = 10_000;
    fabric.extraFlows.add(elephant);
  }

  private void addUndecodedMessage() {
    fabric.extraMessages.add(
        new FlowMessageWriter()
            .start(
                TestFabric.getExporterAddress(SOURCE_RACK),
                7,
                fabric.verdicts.size() / 2,
                fabric.getWindowStartMs())
            .finish(1, 1, 48)
            .toByteArray());
  }
}
