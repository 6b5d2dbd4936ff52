package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.InterfaceCounters;
import io.waveline.window.verdict.LinkExplanation;
import io.waveline.window.verdict.Symptom;
import io.waveline.window.verdict.Verdict;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Alarms from the counters of a rack's 40 Gbit/s uplink port, which is polled every 20 s. */
@Tag("integration")
class PortAlarmsTest {
  private static final String UPLINK = TestFabric.getUplinkId(0, 1);
  private static final String RAISED = UPLINK + " raised";
  private static final long FULL_SPEED_BPS = 40_000_000_000L;

  private final TestFabric fabric = new TestFabric();
  private Consumer<TestFabric.Flow> impairment = HEALTHY;
  private long speedBps = FULL_SPEED_BPS;
  private double utilization = 0.2;
  private int sequence;
  private long octetCount;
  private int inputErrorCount;
  private int outputErrorCount;

  @Test
  void keepsASpeedAlarmThroughATopologyChangeUntilTheSpeedReturns() {
    pollPort(3, 0);
    speedBps /= 2;
    assertThat(pollPort(4, 0)).containsExactly(RAISED);
    fabric.idleHostCount = 1;
    assertThat(pollPort(7, 0)).containsExactly(RAISED);
    speedBps = FULL_SPEED_BPS;
    assertThat(pollPort(7, 0)).containsExactly(RAISED, UPLINK + " RECOVERED");
  }

  @Test
  void namesASpeedThatFallsAtATopologyChange() {
    pollPort(3, 0);
    fabric.idleHostCount = 1;
    speedBps /= 2;
    assertThat(pollPort(3, 0)).containsExactly(RAISED);
  }

  @Test
  void keepsAnErrorAlarmWithoutSamplesAndThroughACounterReset() {
    pollPort(3, 0);
    pollPort(3, 0.001);
    fabric.runWindows(40, HEALTHY);
    sequence = 0;
    octetCount = 0;
    inputErrorCount = 0;
    assertThat(pollPort(4, 0.001)).containsExactly(RAISED);
    assertThat(pollPort(7, 0)).containsExactly(RAISED, UPLINK + " RECOVERED");
  }

  @Test
  void ignoresOneBurstAfterATopologyChange() {
    inputErrorCount = 1_000_000;
    pollPort(3, 0);
    fabric.idleHostCount = 1;
    pollPort(1, 0);
    assertThat(pollPort(1, 0.01)).isEmpty();
  }

  @Test
  void statesADirectionThatIncludesThatOfTheErrors() {
    pollPort(3, 0);
    impairment =
        TestFabric.slowFlows(flow -> flow.sendsDataOver(UPLINK) && !flow.crossesDownward(UPLINK));
    pollPort(4, 0.001);

    LinkExplanation explanation = fabric.verdicts.getLast().details().links().getFirst();
    assertThat(explanation.reason()).contains("from spine1 to rack0");
    assertThat(explanation.direction())
        .as("direction beside the errors")
        .isIn("both", "spine1 -> rack0");
  }

  @Test
  void statesTheDirectionOfTheErrorsIfNoFlowIsSlow() {
    pollPort(3, 0);
    pollPort(4, 0.001);

    assertThat(fabric.verdicts.getLast().details().links().getFirst().direction())
        .isEqualTo("spine1 -> rack0");
  }

  @Test
  void ignoresOneBurstAfterASingleError() {
    pollPort(3, 0);
    inputErrorCount++;
    pollPort(1, 0);
    assertThat(pollPort(1, 0.01)).isEmpty();
  }

  @Test
  void keepsASpeedAlarmOfAnalysisVersion3() throws IOException {
    pollPort(3, 0);
    speedBps /= 2;
    pollPort(4, 0);
    fabric.loadCheckpoint("checkpoint-version-3-ports.gz");
    assertThat(pollPort(7, 0)).containsExactly(RAISED);
    speedBps = FULL_SPEED_BPS;
    assertThat(pollPort(7, 0)).containsExactly(RAISED, UPLINK + " RECOVERED");
  }

  @Test
  void ignoresOutputErrors() {
    for (int sample = 0; sample < 6; sample++) {
      outputErrorCount += 100_000;
      assertThat(pollPort(1, 0)).isEmpty();
    }
  }

  @Test
  void ignoresASpeedOfOneSampleAndOneThatTheOctetsContradict() {
    pollPort(3, 0);
    speedBps /= 2;
    pollPort(1, 0);
    speedBps = 0xffff_ffffL;
    assertThat(pollPort(3, 0)).isEmpty();
  }

  @Test
  void namesAReducedSpeedAlthoughTheWindowsOfItsSamplesLackFlows() {
    pollPort(3, 0);
    speedBps /= 2;
    fabric.isGenerated = flow -> fabric.extraMessages.isEmpty() || !flow.crosses(UPLINK);
    assertThat(pollPort(4, 0)).containsExactly(RAISED);
  }

  /** The host's port is back at full speed 15 s before its next sample. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresTheStandbySpeedOfAHostThatHasRebooted(boolean isSlowAfterBoot) {
    int hostIfindex = 3;
    speedBps = 10_000_000_000L;
    for (int sample = 0; sample < 5; sample++) {
      octetCount += 1_000_000_000;
      sendSamples(IntStream.of(hostIfindex));
    }
    long bootMs = fabric.getWindowStartMs() + 25_000;
    speedBps = 100_000_000;
    fabric.isGenerated = flow -> !flow.hasHost(2) || fabric.getWindowStartMs() >= bootMs;
    impairment = TestFabric.delayFlows(2, flow -> isSlowAfterBoot && flow.hasHost(2));
    for (int sample = 0; sample < 2; sample++) {
      octetCount += 10_000;
      sendSamples(IntStream.of(hostIfindex));
    }
    fabric.runWindows(2, impairment);

    assertThat(fabric.verdicts)
        .flatMap(Verdict::alarmChanges)
        .noneMatch(change -> change.symptom() == Symptom.REDUCED_RATE);
  }

  @Test
  void namesErrorsThatTheSwitchRefreshesInEverySecondSample() {
    pollPort(3, 0);
    for (int sample = 0; sample < 6; sample++) {
      utilization = 0.4 * (sample % 2);
      pollPort(1, 0.001);
    }
    assertThat(fabric.listAlarmChanges()).containsExactly(RAISED);
  }

  @Test
  void raisesNoAlarmForADrainedLinkUntilItReturns() {
    pollPort(3, 0);
    pollPort(3, 0.01);
    fabric.drainUplink(0, 1);
    assertThat(pollPort(5, 0.01)).containsExactly(RAISED, UPLINK + " DRAINED");
    fabric.undrainUplink(0, 1);
    assertThat(pollPort(2, 0.01)).containsExactly(RAISED, UPLINK + " DRAINED", RAISED);
  }

  @Test
  void namesAFaultOfALinkWithASteadyLoadThatNoRecordShows() {
    utilization = 0.65;
    pollPort(6, 0);
    impairment =
        flow ->
            flow.durationMs +=
                (flow.sendsDataOver(UPLINK) && flow.key.sourcePort() % 30 == 0) ? 200 : 0;
    assertThat(pollPort(6, 0)).containsExactly(RAISED);
  }

  /**
   * Sends samples with errors on {@code errorRate} of the frames, and returns all alarm changes.
   */
  private List<String> pollPort(int sampleCount, double errorRate) {
    for (int sample = 0; sample < sampleCount; sample++) {
      double newOctetCount = 20 * utilization * FULL_SPEED_BPS / 8;
      octetCount += (long) newOctetCount;
      inputErrorCount += (int) (errorRate * newOctetCount / 1000);
      sendSamples(IntStream.of(102));
    }
    return fabric.listAlarmChanges();
  }

  @Test
  void namesAWeakFaultAmongThousandsOfPortsAtAStandbySpeed() {
    fabric.idleHostCount = 2400;
    for (int sample = 0; sample < 10; sample++) {
      speedBps = sample < 2 ? 10_000_000_000L : 1_000_000_000L;
      if (sample == 5) {
        impairment =
            flow -> flow.isStalled = flow.sendsDataOver(UPLINK) && flow.key.sourcePort() % 50 == 0;
      }
      sendSamples(
          IntStream.range(0, fabric.idleHostCount)
              .map(index -> TestFabric.FIRST_IDLE_IFINDEX + index));
    }
    assertThat(fabric.listAlarmChanges()).containsExactly(RAISED);
  }

  /** Sends the present counters for each of {@code ifindexes}, and runs the next four windows. */
  private void sendSamples(IntStream ifindexes) {
    int packetCount = (int) (octetCount / 1000);
    IpAddress agent = TestFabric.getExporterAddress(0);
    ifindexes.forEach(
        ifindex -> {
          FlowMessageWriter message =
              new FlowMessageWriter()
                  .start(
                      ExportProtocol.SFLOW5,
                      agent.high(),
                      agent.low(),
                      0,
                      1,
                      sequence,
                      fabric.getWindowStartMs());
          message.addCounters(
              new InterfaceCounters(
                  ifindex,
                  ++sequence,
                  speedBps,
                  InterfaceCounters.UP,
                  octetCount,
                  packetCount,
                  0,
                  inputErrorCount,
                  octetCount,
                  packetCount,
                  0,
                  outputErrorCount));
          fabric.extraMessages.add(message.finish().toByteArray());
        });
    fabric.runWindows(4, impairment);
  }
}
