package io.waveline.detector;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.common.testing.ExpectedFailure;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.LinkExplanation;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The drain advice for one of the four 40 Gbit/s uplinks of rack 2, whose traced load is 0%. */
class DrainLoadsTest {
  private static final String UPLINK = TestFabric.getUplinkId(2, 1);

  private final TestFabric fabric = new TestFabric();

  @ParameterizedTest
  @CsvSource({
    "10.0.2.1, 192.0.2.1, 108, false, about 90% load",
    "192.0.2.1, 10.0.2.1, 108, false, about 90% load",
    "192.0.2.1, 10.0.4.1, 108, false, about 90% load",
    "192.0.2.1, 192.0.2.2, 108, false, about 90% load",
    "10.0.2.1, 192.0.2.1, 60, true, about 50% load"
  })
  void countsTheLoadOfOutsideAddresses(
      String source, String destination, int gbps, boolean expectedSafe, String expectedReason) {
    addTraffic(2, source, destination, gbps, Integer.MAX_VALUE);

    AlarmChange alarm = raiseAlarm();

    assertThat(alarm.drainReason()).contains(expectedReason);
    assertThat(alarm.safeToDrain()).isEqualTo(expectedSafe);
  }

  @Test
  void countsAFlowOnceIfItsGatewayExportsItToo() {
    addTraffic(2, "10.0.2.1", "192.0.2.1", 60, Integer.MAX_VALUE);
    addTraffic(4, "10.0.2.1", "192.0.2.1", 60, Integer.MAX_VALUE);

    assertThat(raiseAlarm().drainReason()).contains("about 50% load");
  }

  @Test
  void countsTheRepliesThatLeaveThroughAGateway() {
    addTraffic(2, "192.0.2.1", "10.0.4.1", 4, Integer.MAX_VALUE);
    addTraffic(4, "10.0.4.1", "192.0.2.1", 108, Integer.MAX_VALUE);

    assertThat(raiseAlarm().drainReason()).contains("about 90% load");
  }

  @Test
  void countsTheUsualOutsideLoadIfTheFaultSuppressesIt() {
    addTraffic(2, "10.0.2.1", "192.0.2.1", 124, 12);

    assertThat(raiseAlarm().safeToDrain()).isFalse();
  }

  /** No spine has a route to rack 4. */
  @Test
  void countsTheLoadOfUntraceableFlows() {
    for (int spine = 0; spine < TestFabric.SPINE_COUNT; spine++) {
      fabric.setSpineRouteStated(spine, 4, false);
    }
    addTraffic(2, "10.0.2.1", "10.0.4.1", 108, Integer.MAX_VALUE);

    assertThat(raiseAlarm().drainReason()).containsPattern("about 9[01]% load");
  }

  @Test
  void countsTheLoadBetweenTwoBurstsOfExport() {
    addTraffic(2, "10.0.2.1", "10.0.4.1", window -> window % 6 == 5 ? 6 * 108 : 0);
    raiseAlarm();

    for (int window = 0; window < 6; window++) {
      fabric.runWindows(1, TestFabric.slowLink(UPLINK));
      assertThat(getLatestAdvice().safeToDrain()).as(getLatestAdvice().drainReason()).isFalse();
    }
  }

  @Test
  void countsTheLoadOfABurstThatAnIncompleteWindowLacks() {
    addTraffic(
        2, "10.0.2.1", "10.0.4.1", window -> window % 12 == 11 && window < 35 ? 12 * 108 : 0);
    raiseAlarm();
    fabric.runWindows(15, TestFabric.slowLink(UPLINK)).silentRack = 2;
    fabric.runWindows(1, TestFabric.slowLink(UPLINK)).silentRack = -1;
    assertThat(fabric.verdicts.getLast().window().status()).isEqualTo(WindowLine.Status.INCOMPLETE);

    assertUnsafeUntilTheNextBurst();
  }

  @Test
  void awaitsAWholeExportPeriodAfterAnUpgrade() {
    addTraffic(2, "10.0.2.1", "10.0.4.1", window -> window % 12 == 11 ? 12 * 108 : 0);
    raiseAlarmWithoutLongFlows();
    fabric.runWindows(4, TestFabric.slowLink(UPLINK));
    // An earlier release wrote no such section.
    fabric.checkpoint =
        new String(fabric.checkpoint, ISO_8859_1)
            .replace("recent_loads", "former_loads")
            .getBytes(ISO_8859_1);

    assertUnsafeUntilTheNextBurst();
  }

  @Test
  void awaitsAWholeExportPeriodInANewCluster() {
    addTraffic(2, "10.0.2.1", "10.0.4.1", window -> window % 22 == 21 ? 22 * 108 : 0);

    assertThat(raiseAlarmWithoutLongFlows().safeToDrain())
        .as("advice before the first burst")
        .isFalse();
  }

  @Test
  void callsNoDrainSafeBeforeTheFirstBurstOfTheLongestSupportedPeriod() {
    assertUnsafeInEveryWindow(18);
  }

  @Test
  @ExpectedFailure(bug = "feeds-2", message = "advice of window 18")
  void callsNoDrainSafeBeforeTheFirstBurstOfAPeriodOf110Seconds() {
    assertUnsafeInEveryWindow(22);
  }

  private void assertUnsafeInEveryWindow(int periodWindowCount) {
    addTraffic(
        2,
        "10.0.2.1",
        "10.0.4.1",
        window -> (window + 1) % periodWindowCount == 0 ? periodWindowCount * 108 : 0);
    fabric.runWindows(12, TestFabric.HEALTHY).runWindows(2, TestFabric.slowLink(UPLINK));

    while (fabric.verdicts.size() <= periodWindowCount) {
      fabric.runWindows(1, TestFabric.slowLink(UPLINK));
      assertThat(getLatestAdvice().safeToDrain())
          .as("advice of window %d", fabric.verdicts.size())
          .isFalse();
    }
  }

  /** The alarm is raised before the 18th window. Without a slice, the wait is 90 s. */
  @ParameterizedTest
  @CsvSource({"0, 18", "10, 15", "85, 17"})
  void awaitsTheActiveTimeoutThatRecordsShow(int timeoutSeconds, int expectedWindowCount) {
    if (timeoutSeconds > 0) {
      LongFlows.addSlices(fabric, timeoutSeconds);
    }
    fabric.runWindows(12, TestFabric.HEALTHY).runWindows(3, TestFabric.slowLink(UPLINK));

    while (!getLatestAdvice().safeToDrain() && fabric.verdicts.size() < 30) {
      assertThat(getLatestAdvice().drainReason()).contains("a whole active timeout");
      fabric.runWindows(1, TestFabric.slowLink(UPLINK));
    }

    assertThat(fabric.verdicts).hasSize(expectedWindowCount);
  }

  private void assertUnsafeUntilTheNextBurst() {
    for (int window = 0; window < 11; window++) {
      fabric.runWindows(1, TestFabric.slowLink(UPLINK));
      assertThat(getLatestAdvice().safeToDrain()).as(getLatestAdvice().drainReason()).isFalse();
    }
  }

  @Test
  void countsTheLoadOfALinkThatWasJustDrained() {
    addTraffic(2, "10.0.2.1", "10.0.4.1", 80, Integer.MAX_VALUE);
    assertThat(raiseAlarm().safeToDrain()).isTrue();

    fabric.drainUplink(2, 3);

    for (int window = 0; window < 3; window++) {
      fabric.runWindows(1, TestFabric.slowLink(UPLINK));
      assertThat(getLatestAdvice().safeToDrain()).as(getLatestAdvice().drainReason()).isFalse();
    }
  }

  @Test
  void refusesIfAnotherRackDoesNotExport() {
    fabric.unexportedRack = 4;
    fabric.silentRack = 4;

    AlarmChange alarm = raiseAlarm();

    assertThat(alarm.drainReason()).startsWith("Its load is not known");
    assertThat(alarm.safeToDrain()).isFalse();
  }

  @Test
  void countsAnAdvisoryInTheWindowThatRaisesIt() {
    raiseAlarm();
    for (int window = 0;
        window < 20 && fabric.verdicts.getLast().advisoryChanges().isEmpty();
        window++) {
      fabric.runWindows(
          1,
          TestFabric.slowLink(UPLINK)
              .andThen(
                  flow ->
                      flow.isStalled =
                          flow.key.sourcePort() % 3 == 0
                              && IntStream.range(0, TestFabric.RACK_COUNT)
                                  .anyMatch(
                                      rack -> flow.crosses(TestFabric.getUplinkId(rack, 3)))));
    }

    Verdict verdict = fabric.verdicts.getLast();
    assertThat(verdict.advisoryChanges())
        .anyMatch(change -> change.links().contains(TestFabric.getUplinkId(2, 3)));
    assertThat(verdict.details().links())
        .filteredOn(link -> link.link().equals(UPLINK))
        .singleElement()
        .satisfies(link -> assertThat(link.drainReason()).contains("keep 2 healthy links"));
  }

  /** Adds one record of 1 Gbit/s for each of {@code gbps} to the first {@code windowCount}. */
  private void addTraffic(
      int exporter, String source, String destination, int gbps, int windowCount) {
    addTraffic(exporter, source, destination, window -> window < windowCount ? gbps : 0);
  }

  private void addTraffic(
      int exporter, String source, String destination, IntUnaryOperator getGbps) {
    TestFabric.RecordExport previous = fabric.rackExport;
    int[] nextWindow = {0};
    fabric.rackExport =
        (rack, record, writer) -> {
          previous.exportRecord(rack, record, writer);
          if (rack == exporter && nextWindow[0] == fabric.verdicts.size()) {
            int gbps = getGbps.applyAsInt(nextWindow[0]++);
            record.egressIfindex = 0;
            record.setAddresses(IpAddress.parse(source), IpAddress.parse(destination));
            record.octets = 625_000_000;
            record.packets = record.octets / 1450;
            record.startUs = record.endUs - 3_000_000;
            for (int index = 0; index < gbps; index++) {
              record.sourcePort++;
              writer.addRecord(record);
            }
          }
        };
  }

  private LinkExplanation getLatestAdvice() {
    return fabric.verdicts.getLast().details().links().stream()
        .filter(link -> link.link().equals(UPLINK))
        .findFirst()
        .orElseThrow();
  }

  private AlarmChange raiseAlarm() {
    LongFlows.addSlices(fabric);
    return raiseAlarmWithoutLongFlows();
  }

  private AlarmChange raiseAlarmWithoutLongFlows() {
    fabric.runWindows(12, TestFabric.HEALTHY).runWindows(8, TestFabric.slowLink(UPLINK));
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    return fabric.verdicts.stream()
        .flatMap(verdict -> verdict.alarmChanges().stream())
        .findFirst()
        .orElseThrow();
  }
}
