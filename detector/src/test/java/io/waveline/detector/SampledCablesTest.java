package io.waveline.detector;

import static io.waveline.detector.RedundantFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.testing.ExpectedFailure;
import io.waveline.detector.RedundantFabric.Flow;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Packet sampling without port counters, in a fabric with bundles and dual-homed hosts. */
@Tag("integration")
@Execution(ExecutionMode.CONCURRENT)
final class SampledCablesTest {
  private static final int HEALTHY_WINDOWS = 12;

  private final RedundantFabric fabric = new RedundantFabric(2);
  private final Random random = new Random(1);

  SampledCablesTest() {
    fabric.isPacketSampled = true;
  }

  @ParameterizedTest
  @CsvSource({"h7-1, true", "t3-s0-0, true", "h7-1, false", "t3-s0-0, false"})
  void lossThatSparesTheOtherCableRaisesAnAlarm(String link, boolean hasHeaders) {
    fabric.hasHeaders = hasHeaders;
    fabric.runWindows(HEALTHY_WINDOWS, HEALTHY).runWindows(9, losePackets(link + " up", 0.4));
    assertThat(fabric.listAlarmChanges()).containsExactly(link + " raised");
  }

  @Test
  void lossOnBothCablesOfAHostRaisesNoAlarm() {
    fabric
        .runWindows(HEALTHY_WINDOWS, HEALTHY)
        .runWindows(20, losePackets("h7-0 up", 0.4).andThen(losePackets("h7-1 up", 0.4)));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listAdvisories()).isNotEmpty();
  }

  @Test
  @ExpectedFailure(bug = "mild-faults", message = "confirmed advisories")
  void confirmsMildLossTowardAHostWithinTwoMinutes() {
    fabric.runWindows(HEALTHY_WINDOWS, HEALTHY).runWindows(20, losePackets("h7-1 down", 0.08));
    assertThat(TestFabric.listConfirmedLinks(fabric.verdicts))
        .as("confirmed advisories")
        .containsExactly("h7-1");
  }

  @Test
  void mildLossTowardAHostMayBeAReceiveQueue() {
    fabric.runWindows(HEALTHY_WINDOWS, HEALTHY).runWindows(20, losePackets("h7-1 down", 0.08));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listAdvisories()).containsOnly("SUSPECTED_FAULT [h7-1]");
    assertThat(TestFabric.listConfirmedLinks(fabric.verdicts)).isEmpty();

    fabric.runWindows(TestFabric.LONG_LASTING_WINDOWS, losePackets("h7-1 down", 0.08));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(TestFabric.listConfirmedLinks(fabric.verdicts)).containsExactly("h7-1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"h7-1", "t3-s0-0"})
  void silenceWithoutAttemptsIsAnAdvisory(String link) {
    fabric
        .runWindows(HEALTHY_WINDOWS, HEALTHY)
        .runWindows(10, flow -> flow.isExported = !flow.crossesLink(link));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listAdvisories()).containsExactly("SUSPECTED_FAULT [" + link + "]");
  }

  @Test
  void silenceOfOneDirectionOfAMemberRaisesNoAlarm() {
    fabric
        .runWindows(HEALTHY_WINDOWS, HEALTHY)
        .runWindows(12, flow -> flow.isExported = !flow.crossesLink("t3-s0-0 down"));
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listAdvisories()).containsExactly("SUSPECTED_FAULT [t3-s0-0]");
  }

  @Test
  void silenceWithAttemptsRaisesAnAlarmAndRecovers() {
    fabric
        .runWindows(HEALTHY_WINDOWS, HEALTHY)
        .runUntilAlarmChange(
            flow -> {
              flow.isAttempt = flow.crossesLink("t3-s0-0");
              flow.isExported = !flow.isAttempt || random.nextInt(10) == 0;
            });
    assertThat(fabric.listAlarmChanges()).containsExactly("t3-s0-0 raised");
    fabric.runUntilAlarmChange(HEALTHY);
    assertThat(fabric.listAlarmChanges()).containsExactly("t3-s0-0 raised", "t3-s0-0 RECOVERED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"h7-1", "t2-s0-0"})
  void cableWhoseFlowsMovedIsNotNamed(String link) {
    RedundantFabric bundled = new RedundantFabric(1);
    bundled.isPacketSampled = true;
    bundled.runWindows(HEALTHY_WINDOWS, HEALTHY).downLinks.add(link);
    bundled.runWindows(14, HEALTHY);
    assertThat(bundled.listAlarmChanges()).isEmpty();
    assertThat(bundled.listAdvisories()).isEmpty();
  }

  /** The flows of an outage are sent after it, so the flapping cable has bursts. */
  @Test
  void flappingCableIsNamedAndItsSiblingIsNot() {
    fabric.flowsPerWindow = 4000;
    fabric
        .runWindows(HEALTHY_WINDOWS, HEALTHY)
        .runWindows(
            12,
            flow -> {
              long second = (flow.endMs / 1000 + 1) % 5;
              flow.endMs += (flow.crossesLink("t3-s0-0") && second < 2) ? 1000 * (2 - second) : 0;
            });
    assertThat(fabric.listAlarmChanges()).containsExactly("t3-s0-0 raised");
    // The advisory is raised again when it is confirmed.
    assertThat(fabric.listAdvisories())
        .containsExactly("SUSPECTED_FAULT [t3-s0-0]", "SUSPECTED_FAULT [t3-s0-0]");
  }

  @Test
  void checkpointDoesNotDependOnTheWorkers() {
    SampledCablesTest sharded = new SampledCablesTest();
    sharded.fabric.workerCount = 3;
    for (SampledCablesTest test : List.of(this, sharded)) {
      test.fabric.hasHeaders = false;
      test.fabric
          .runWindows(HEALTHY_WINDOWS, HEALTHY)
          .runWindows(
              6,
              test.losePackets("h7-1 up", 0.4)
                  .andThen(flow -> flow.isExported = !flow.crossesLink("t0-s1-1")));
    }
    assertThat(fabric.listAdvisories()).hasSize(2);
    assertThat(sharded.fabric.checkpoint).isEqualTo(fabric.checkpoint);
  }

  @Test
  @ExpectedFailure(bug = "known-50", message = "alarms and advisories")
  void blackholeForAFifthOfTheFlowsIsNamed() {
    fabric
        .runWindows(HEALTHY_WINDOWS, HEALTHY)
        .runWindows(
            24,
            flow -> {
              flow.isAttempt = flow.crossesLink("t3-s0-0") && flow.key.sourcePort() % 5 == 0;
              flow.isExported = !flow.isAttempt || random.nextInt(10) == 0;
            });

    assertThat(fabric.listAlarmChanges() + " " + fabric.listAdvisories())
        .as("alarms and advisories")
        .contains("t3-s0-0");
  }

  /**
   * Three of the four remote leaves stop using the spine, and correlated hashes give all remaining
   * flows to the other member. Without the drain, {@link
   * #silenceOfOneDirectionOfAMemberRaisesNoAlarm} has an advisory.
   */
  @Test
  void memberThatLosesTheTrafficOfOneDirectionToADistantDrainGetsNoAdvisory() {
    String drainedLinks = "t[014]-s0-.*";
    fabric.flowsPerWindow = 2800;
    fabric.runWindows(HEALTHY_WINDOWS, HEALTHY).withdrawRoutes(drainedLinks);

    fabric.runWindows(
        12,
        flow ->
            flow.isExported =
                !flow.crossesLink("t3-s0-0 down")
                    && Stream.of("t0-s0", "t1-s0", "t4-s0").noneMatch(flow::crossesLink));

    assertThat(fabric.listAdvisories()).as("advisories of a healthy member").isEmpty();
  }

  private Consumer<Flow> losePackets(String directedLink, double sackShare) {
    return flow ->
        flow.hasSack |= flow.data.links().contains(directedLink) && random.nextDouble() < sackShare;
  }
}
