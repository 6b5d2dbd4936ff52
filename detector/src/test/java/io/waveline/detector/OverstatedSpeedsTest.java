package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.detector.TestFabric.Flow;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.InterfaceCounters;
import io.waveline.window.verdict.InputProblem;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The inventory has 400 Gbit/s for uplinks whose ports state 40. */
class OverstatedSpeedsTest {
  private static final String UPLINK = TestFabric.getUplinkId(0, 1);

  private final TestFabric fabric = new TestFabric();
  private long statedSpeedBps = 40_000_000_000L;
  private long octetsPerWindow;
  private long outputOctets;

  /** The switch refreshes its counters once in this many samples. */
  private int refreshWindowCount = 1;

  private long cachedOutputOctets;

  /** If the other uplinks have the inventory's speed, the slow one is degraded. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void judgesCongestionByTheSpeedThatMostPortsState(boolean areAllSlow) {
    runBusyUplink(areAllSlow);

    assertThat(fabric.listAlarmChanges()).hasSize(areAllSlow ? 0 : 1);
    assertThat(fabric.verdicts.getLast().details().diagnostics().inputProblems())
        .filteredOn(problem -> problem.kind() == InputProblem.Kind.OVERSTATED_SPEEDS)
        .hasSize(areAllSlow ? 1 : 0);
  }

  @Test
  void ignoresTheMaximumOfA32BitSpeed() {
    statedSpeedBps = 0xffff_ffffL;
    runBusyUplink(true);
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void keepsTheStatedSpeedIfTheSwitchCachesItsCounters(int windowCount) {
    refreshWindowCount = windowCount;
    runBusyUplink(true);
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.verdicts.getLast().details().diagnostics().inputProblems())
        .filteredOn(problem -> problem.kind() == InputProblem.Kind.OVERSTATED_SPEEDS)
        .flatExtracting(InputProblem::subjects)
        .hasSize(TestFabric.SPINE_COUNT);
  }

  /** Without the override, the inputs are those of a full link whose inventory is wrong. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void alarmsAFaultAtALoadCloseToAnUnderstatedSpeedOnlyIfTheInventoryIsVerified(
      boolean isVerified) {
    statedSpeedBps = 32_000_000_000L;
    fabric.isVerified = isVerified;
    runBusyUplink(true);
    assertThat(fabric.listAlarmChanges())
        .isEqualTo(isVerified ? List.of(UPLINK + " raised") : List.of());
    assertThat(fabric.listProblemSubjects(InputProblem.Kind.OVERSTATED_SPEEDS))
        .hasSize(isVerified ? 0 : TestFabric.SPINE_COUNT);
  }

  @Test
  void ignoresASpeedThatCachedOctetsKeepExceeding() {
    statedSpeedBps = 15_000_000_000L;
    refreshWindowCount = 3;
    runBusyUplink(true);
    assertThat(fabric.verdicts.getLast().details().diagnostics().inputProblems())
        .filteredOn(problem -> problem.kind() == InputProblem.Kind.OVERSTATED_SPEEDS)
        .flatExtracting(InputProblem::subjects)
        .hasSize(TestFabric.SPINE_COUNT - 1)
        .noneMatch(subject -> subject.name().equals(UPLINK));
  }

  @Test
  void ignoresASpeedThatThePortsOwnOctetsExceed() {
    statedSpeedBps = 10_000_000_000L;
    runBusyUplink(true);
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  /** The uplink has slow flows at a load of 35 Gbit/s. */
  private void runBusyUplink(boolean areAllSlow) {
    fabric.speedFactor = 10;
    runPolledWindows(12, HEALTHY, areAllSlow);
    octetsPerWindow = 22_000_000_000L;
    for (int slice = 0; slice < 5; slice++) {
      Flow elephant =
          Stream.generate(() -> fabric.new Flow(0, 2 * TestFabric.HOSTS_PER_RACK))
              .filter(flow -> flow.sendsDataOver(UPLINK))
              .findFirst()
              .orElseThrow();
      elephant.octets = 44_000_000_000L / fabric.samplingInterval;
      elephant.durationMs = 10_000;
      fabric.extraFlows.add(elephant);
      runPolledWindows(
          2,
          TestFabric.slowFlows(
              flow ->
                  flow.source < TestFabric.HOSTS_PER_RACK
                      && flow.sendsDataOver(UPLINK)
                      && flow.durationMs < 5000),
          areAllSlow);
    }
  }

  private void runPolledWindows(int windowCount, Consumer<Flow> impairment, boolean areAllSlow) {
    IpAddress agent = TestFabric.getExporterAddress(0);
    for (int window = 0; window < windowCount; window++) {
      outputOctets += octetsPerWindow;
      int sequence = fabric.verdicts.size();
      cachedOutputOctets = sequence % refreshWindowCount == 0 ? outputOctets : cachedOutputOctets;
      FlowMessageWriter writer =
          new FlowMessageWriter()
              .start(
                  ExportProtocol.SFLOW5,
                  agent.high(),
                  agent.low(),
                  0,
                  0,
                  sequence,
                  fabric.getWindowStartMs());
      for (int spine = 0; spine < TestFabric.SPINE_COUNT; spine++) {
        long speedBps = areAllSlow || spine == 1 ? statedSpeedBps : 400_000_000_000L;
        writer.addCounters(
            new InterfaceCounters(
                101 + spine,
                sequence,
                speedBps,
                InterfaceCounters.UP,
                0,
                0,
                0,
                0,
                spine == 1 ? cachedOutputOctets : 0,
                0,
                0,
                0));
      }
      fabric.extraMessages.add(writer.finish().toByteArray());
      fabric.runWindows(1, impairment);
    }
  }
}
