package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.window.verdict.InputProblem;
import io.waveline.window.verdict.UnmonitoredLinks;
import io.waveline.window.verdict.Verdict;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class UnknownRoutesTest {
  private static final String UPLINK = TestFabric.getUplinkId(1, 2);

  private final TestFabric fabric = new TestFabric();

  @Test
  void faultElsewhereGetsItsAlarmAndOneBehindTheSwitchBlamesNothing() {
    fabric.runWindows(12, HEALTHY).markRoutesUnknown("spine0");

    fabric.runWindows(20, slowLink(UPLINK).andThen(slowLink(TestFabric.getUplinkId(3, 0))));

    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    assertThat(fabric.verdicts)
        .flatExtracting(Verdict::advisoryChanges)
        .allMatch(change -> change.links().equals(List.of(UPLINK)));
    assertThat(fabric.verdicts.getLast().details().diagnostics().inputProblems())
        .contains(
            new InputProblem(
                InputProblem.Kind.UNKNOWN_ROUTES,
                1,
                List.of(new InputProblem.Subject("spine0", 0))));
    assertThat(fabric.verdicts.getLast().details().diagnostics().unmonitored().groups())
        .singleElement()
        .satisfies(
            group -> {
              assertThat(group.cause()).isEqualTo(UnmonitoredLinks.Cause.UNKNOWN_ROUTES);
              assertThat(group.examples())
                  .hasSize(TestFabric.RACK_COUNT)
                  .allMatch(id -> id.endsWith("spine0"));
            });
  }

  @Test
  void alarmOutlastsUnknownRoutesAlthoughTheOtherEndWithdrawsItsRoute() {
    fabric.runWindows(12, HEALTHY).runWindows(14, slowLink(UPLINK)).markRoutesUnknown("rack1");
    fabric.setSpineRouteStated(2, 1, false);

    fabric.runWindows(60, slowLink(UPLINK));

    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  @Test
  void discardedStallsAreNoSignOfRecovery() {
    Consumer<TestFabric.Flow> blackhole = flow -> flow.isStalled = flow.crosses(UPLINK);
    fabric.runWindows(12, HEALTHY).runWindows(14, blackhole);
    List.of("spine0", "spine1", "spine3").forEach(fabric::markRoutesUnknown);
    // Only flows remain whose ACKs take one of those spines.
    fabric.isGenerated =
        flow ->
            !flow.crosses(UPLINK)
                || IntStream.of(0, 1, 3)
                    .anyMatch(spine -> flow.crosses(TestFabric.getUplinkId(1, spine)));

    fabric.runWindows(60, blackhole);

    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  @Test
  void faultThatBeganUnderUnknownRoutesIsNotLearned() {
    fabric.spineRegion = "core";
    fabric.runWindows(12, HEALTHY).setFeedExpired("core", true);
    fabric.runWindows(1, HEALTHY).runWindows(150, slowLink(UPLINK));
    assertThat(fabric.listAlarmChanges()).isEmpty();

    fabric.setFeedExpired("core", false);
    fabric.runWindows(16, slowLink(UPLINK));

    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void queueIsNoFaultIfUntracedFlowsCanFillTheLink(boolean hasUntracedLoad) {
    fabric.runWindows(12, HEALTHY).markRoutesUnknown("rack4");
    fabric.runWindows(2, HEALTHY);
    for (int window = 0; window < 20; window++) {
      for (int host = 0; hasUntracedLoad && host < 5; host++) {
        TestFabric.Flow bulk =
            fabric.new Flow(4 * TestFabric.HOSTS_PER_RACK + host, TestFabric.HOSTS_PER_RACK + host);
        bulk.octets = 5_000_000_000L;
        bulk.durationMs = 5_000;
        fabric.extraFlows.add(bulk);
      }
      fabric.runWindows(1, TestFabric.delayFlows(2, flow -> flow.crossesDownward(UPLINK)));
    }

    assertThat(fabric.verdicts)
        .flatExtracting(Verdict::alarmChanges)
        .hasSize(hasUntracedLoad ? 0 : 1);
  }

  /** The bulk flows are exported in slices, so every second window has none of their load. */
  @ParameterizedTest
  @CsvSource({"false, 2", "false, 20", "false, 0", "true, 2", "true, 20", "true, 0"})
  void untracedFlowsThatFillALinkRaiseNoAdvisory(boolean isHostLink, int delayMs) {
    fabric.runWindows(12, HEALTHY).markRoutesUnknown("rack4");
    fabric.runWindows(2, HEALTHY);
    int receiver = TestFabric.HOSTS_PER_RACK;
    Predicate<TestFabric.Flow> isQueued =
        flow ->
            flow.durationMs < 5_000
                && (isHostLink ? flow.destination == receiver : flow.crossesDownward(UPLINK));
    for (int slice = 0; slice < 10; slice++) {
      for (int host = 0; host < 5; host++) {
        TestFabric.Flow bulk =
            fabric
            .new Flow(
                4 * TestFabric.HOSTS_PER_RACK + host, isHostLink ? receiver : receiver + host);
        bulk.octets = isHostLink ? 2_400_000_000L : 9_600_000_000L;
        bulk.durationMs = 10_000;
        fabric.extraFlows.add(bulk);
      }
      fabric.runWindows(
          2,
          delayMs > 0 ? TestFabric.delayFlows(delayMs, isQueued) : TestFabric.slowFlows(isQueued));
    }

    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric)).isEmpty();
  }
}
