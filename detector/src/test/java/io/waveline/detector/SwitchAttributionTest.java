package io.waveline.detector;

import static io.waveline.detector.AdvisoryTest.listAdvisoryChanges;
import static io.waveline.detector.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.detector.TestFabric.Flow;
import io.waveline.fabric.EcmpHash;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.InterfaceCounters;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class SwitchAttributionTest {
  private static final String UPLINK = TestFabric.getUplinkId(0, 1);
  private static final int UPLINK_IFINDEX = 102;
  private static final int HOST = 2;

  private final TestFabric fabric = new TestFabric();

  // The port of the first rack that reports in every window.
  private int ifindex = HOST + 1;
  private long speedBps = 10_000_000_000L;
  private int status = InterfaceCounters.UP;
  private double utilization = 0.01;
  private double errorRate;
  private double discardRate;
  private long packets;
  private int errors;
  private int discards;

  private static void losePackets(Flow flow) {
    flow.lostPacketCount =
        flow.source < TestFabric.HOSTS_PER_RACK && flow.sendsDataOver(UPLINK)
            ? flow.octets / 145_000
            : 0;
  }

  private static void limitThroughput(Flow flow) {
    flow.durationMs += flow.destination == HOST ? (double) flow.octets / 10_000 : 0;
  }

  private TestFabric runPolledWindows(int windowCount, Consumer<Flow> impairment) {
    for (int window = 0; window < windowCount; window++) {
      double newPackets = utilization * (double) speedBps * 5 / 8000;
      packets += (status & InterfaceCounters.OPERATIONAL_UP) == 0 ? 0 : (long) newPackets;
      errors += (int) (errorRate * newPackets);
      discards += (int) (discardRate * newPackets);
      int sequence = fabric.verdicts.size();
      fabric.extraMessages.add(
          new FlowMessageWriter()
              .start(
                  ExportProtocol.SFLOW5,
                  0,
                  IpAddress.parse("11.0.0.1").low(),
                  6343,
                  0,
                  sequence,
                  fabric.getWindowStartMs())
              .addCounters(
                  new InterfaceCounters(
                      ifindex,
                      sequence,
                      speedBps,
                      status,
                      1000 * packets,
                      (int) packets,
                      0,
                      errors,
                      1000 * packets,
                      (int) packets,
                      discards,
                      0))
              .finish()
              .toByteArray());
      fabric.runWindows(1, impairment);
    }
    return fabric;
  }

  @Test
  void anAlarmFromDeficitsOutlastsTopologyChanges() {
    fabric.promoteConfirmedFaults();
    fabric.spinesExport = true;
    fabric
        .runWindows(10, HEALTHY)
        .runWindows(TestFabric.LONG_LASTING_WINDOWS, SwitchAttributionTest::losePackets);
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    for (int window = 0; window < 24; window++) {
      fabric.runWindows(1, SwitchAttributionTest::losePackets).idleHostCount++;
    }
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  @Test
  @ExpectedFailure(bug = "mild-faults", message = "confirmed advisories")
  void confirmsMildDeficitsBehindAnOpaqueHashWithinFiveWindows() {
    fabric.spinesExport = true;
    fabric.statedHash = EcmpHash.OPAQUE;
    fabric.reportsInterfaces = false;
    fabric.runWindows(10, HEALTHY);
    fabric.runWindows(5, SwitchAttributionTest::losePackets).assertOnlyConfirmed(UPLINK);
  }

  @Test
  void mildDeficitsAloneAreConfirmedBehindAnOpaqueHashUntilTheyEnd() {
    fabric.spinesExport = true;
    fabric.statedHash = EcmpHash.OPAQUE;
    fabric.reportsInterfaces = false;
    fabric.workerCount = 3;
    fabric.runWindows(10, HEALTHY);
    fabric.runWindows(5, SwitchAttributionTest::losePackets).assertOnlySuspected(UPLINK);
    fabric
        .runWindows(TestFabric.LONG_LASTING_WINDOWS, SwitchAttributionTest::losePackets)
        .assertOnlyConfirmed(UPLINK);
    List<String> changes = listAdvisoryChanges(fabric);
    assertThat(listAdvisoryChanges(fabric.runWindows(25, SwitchAttributionTest::losePackets)))
        .isEqualTo(changes);
    assertThat(listAdvisoryChanges(fabric.runWindows(14, HEALTHY)))
        .hasSize(changes.size() + 1)
        .endsWith("SUSPECTED_FAULT [" + UPLINK + "] RECOVERED");
  }

  @Test
  void heavyDeficitsAloneRaiseAnAlarmBehindAnOpaqueHashAndHoldItUntilTheyEnd() {
    fabric.spinesExport = true;
    fabric.statedHash = EcmpHash.OPAQUE;
    fabric.reportsInterfaces = false;
    Consumer<Flow> loss =
        flow -> {
          losePackets(flow);
          flow.lostPacketCount *= 3;
        };
    fabric.runWindows(10, HEALTHY);
    assertThat(fabric.runWindows(5, loss).listAlarmChanges()).containsExactly(UPLINK + " raised");
    assertThat(fabric.runWindows(25, loss).listAlarmChanges()).hasSize(1);
    assertThat(fabric.runWindows(14, HEALTHY).listAlarmChanges())
        .containsExactly(UPLINK + " raised", UPLINK + " RECOVERED");
  }

  @Test
  void oneBurstOfDeficitsRaisesNoAlarm() {
    fabric.spinesExport = true;
    assertThat(
            fabric
                .runWindows(10, HEALTHY)
                .runWindows(1, SwitchAttributionTest::losePackets)
                .runWindows(6, HEALTHY)
                .listAlarmChanges())
        .isEmpty();
  }

  @Test
  void deficitsOfALinkThatExportedFlowsFillRaiseNoAlarm() {
    fabric.spinesExport = true;
    fabric.runWindows(10, HEALTHY);
    for (int window = 0; window < 6; window++) {
      while (fabric.extraFlows.size() < 6) {
        Flow flow = fabric.new Flow(fabric.extraFlows.size(), 20 + fabric.extraFlows.size());
        flow.octets = 3_800_000_000L;
        flow.durationMs = 5000;
        if (flow.sendsDataOver(UPLINK)) {
          fabric.extraFlows.add(flow);
        }
      }
      fabric.runWindows(1, SwitchAttributionTest::losePackets);
    }
    assertThat(fabric.runWindows(6, HEALTHY).listAlarmChanges()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0.01, 0"})
  void deficitsThatThePortCountsAsDiscardsRaiseNoAlarm(double rate, int expectedAlarmCount) {
    fabric.spinesExport = true;
    ifindex = UPLINK_IFINDEX;
    speedBps *= 4;
    runPolledWindows(10, HEALTHY);
    discardRate = rate;
    assertThat(runPolledWindows(7, SwitchAttributionTest::losePackets).listAlarmChanges())
        .hasSize(expectedAlarmCount);
  }

  @ParameterizedTest
  @CsvSource({"0.00001, 0", "0.005, 1"})
  void frequentErrorsRaiseAnAlarmWithoutSlowFlows(double rate, int expectedAlarmCount) {
    utilization = 0.5;
    runPolledWindows(8, HEALTHY);
    errorRate = rate;
    assertThat(runPolledWindows(4, HEALTHY).listAlarmChanges())
        .hasSize(expectedAlarmCount)
        .allMatch("host2 raised"::equals);
  }

  @ParameterizedTest
  @CsvSource({"1, 0.9, 1, 0", "10, 0.95, 0, 0", "10, 0.05, 0, 1"})
  void ceilingIsAFaultAtALowerSpeedAndCongestionOnAFullPort(
      int speedGbps, double newUtilization, int expectedAlarmCount, int expectedAdvisoryCount) {
    runPolledWindows(12, HEALTHY);
    speedBps = speedGbps * 1_000_000_000L;
    utilization = newUtilization;
    assertThat(runPolledWindows(10, SwitchAttributionTest::limitThroughput).listAlarmChanges())
        .hasSize(expectedAlarmCount);
    assertThat(listAdvisoryChanges(fabric)).hasSize(expectedAdvisoryCount);
  }

  @ParameterizedTest
  @CsvSource({"0.4, 0", "0.01, 1"})
  void intermittentCeilingIsCongestionIfTheMeanLoadHasRisen(
      double newUtilization, int expectedAdvisoryCount) {
    runPolledWindows(12, HEALTHY);
    utilization = newUtilization;
    runPolledWindows(
        12,
        flow -> {
          if (flow.endMs % 5000 < 2000) {
            limitThroughput(flow);
          }
        });

    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(listAdvisoryChanges(fabric)).hasSize(expectedAdvisoryCount);
  }

  @ParameterizedTest
  @CsvSource({"0.05, 1", "5, 0"})
  void delayWaitsForTheNextCountersOfAPolledPort(
      double fullWindowCount, int expectedConfirmedCount) {
    Consumer<Flow> delay = TestFabric.delayFlows(flow -> flow.hasHost(HOST));
    assertThat(runPolledWindows(12, HEALTHY).runWindows(5, delay).listConfirmedLinks()).isEmpty();
    utilization = fullWindowCount;
    assertThat(runPolledWindows(2, delay).listConfirmedLinks())
        .hasSize(expectedConfirmedCount)
        .allMatch("host2"::equals);
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void delayOfAKnownQueueIsConfirmedOnAnIdlePortWithRareDiscards() {
    fabric.samplingInterval = 2;
    utilization = 0.2;
    discardRate = 1e-5;
    Predicate<Flow> isQueued = flow -> flow.destination >= 18 && flow.destination % 6 == 0;
    Consumer<Flow> queues =
        TestFabric.delayFlows(isQueued.or(flow -> flow.source >= 18 && flow.source % 6 == 0))
            .andThen(
                flow -> flow.durationMs += isQueued.test(flow) ? (double) flow.octets / 2000 : 0);
    runPolledWindows(12, HEALTHY);
    runPolledWindows(6, queues);

    runPolledWindows(12, TestFabric.delayFlows(flow -> flow.hasHost(HOST)))
        .assertOnlyConfirmed("host2");
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 1"})
  void silentHostRaisesNoAlarmAtALowerSpeedAndNoAdvisoryWhenItsPortIsDown(
      int newStatus, int expectedAdvisoryCount) {
    runPolledWindows(12, HEALTHY);
    status = newStatus;
    speedBps /= 100;
    IpAddress address = fabric.new Flow(HOST, 0).key.source();
    fabric.rackExport =
        (_, record, writer) -> {
          if (!record.getSourceAddress().equals(address)) {
            writer.addRecord(record);
          }
        };
    assertThat(runPolledWindows(10, flow -> flow.isStalled = flow.hasHost(HOST)).listAlarmChanges())
        .isEmpty();
    assertThat(listAdvisoryChanges(fabric)).hasSize(expectedAdvisoryCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repeatedOutagesOfAServerRaiseAnAlarmOnlyIfItsPortGoesDown(boolean isPortDown) {
    fabric.isGenerated = flow -> flow.source != HOST;
    Consumer<Flow> outages =
        flow -> {
          long startMs = flow.endMs - (long) flow.durationMs;
          flow.isStalled = flow.destination == HOST && startMs % 5000 < 1500;
          flow.endMs = flow.isStalled ? startMs + 3000 : flow.endMs;
        };
    runPolledWindows(12, HEALTHY);
    runPolledWindows(8, outages);
    assertThat(listAdvisoryChanges(fabric)).hasSize(1);
    assertThat(fabric.listAlarmChanges()).isEmpty();

    status = isPortDown ? 1 : InterfaceCounters.UP;
    assertThat(runPolledWindows(2, outages).listAlarmChanges()).hasSize(isPortDown ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void lowerSpeedRaisesAnAlarmWithoutSlowFlowsIfTheLinkKeepsItsTraffic(int inventoryUnitFactor) {
    fabric.speedFactor = inventoryUnitFactor;
    assertThat(runPolledWindows(8, HEALTHY).listAlarmChanges()).isEmpty();
    speedBps /= 10;
    assertThat(runPolledWindows(6, HEALTHY).listAlarmChanges()).containsExactly("host2 raised");
  }

  @Test
  void countersChangeNeitherRecordCountNorCoverageEvenIfSomeAreLost() {
    runPolledWindows(3, HEALTHY).runWindows(3, HEALTHY);
    runPolledWindows(2, HEALTHY);
    assertThat(fabric.verdicts)
        .allMatch(
            verdict -> verdict.window().recordCount() == 1500 && verdict.window().coverage() == 1);
  }
}
