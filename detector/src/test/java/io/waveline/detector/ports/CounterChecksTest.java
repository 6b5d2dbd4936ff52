package io.waveline.detector.ports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.measurement.PortLoad;
import io.waveline.fabric.Topology;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.InterfaceCounters;
import io.waveline.window.verdict.InputProblem;
import io.waveline.window.verdict.InputProblem.Kind;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leaf reports its four uplinks every 20 s. The flow records show each at 20% of its speed. */
class CounterChecksTest implements RecordedLoads {
  private static final long SPEED_BPS = 100_000_000_000L;
  private static final double BASELINE_UTILIZATION = 0.2;
  private static final Topology TOPOLOGY =
      Topology.parse(
          """
          name,role,region,address,ecmp_hash,ecmp_seed,sampling_mode,sampling_interval
          leaf,tor,r,192.0.2.1,opaque,,,
          spine,spine,r,192.0.2.2,opaque,,,
          """
              .getBytes(UTF_8),
          """
          id,a_device,a_ifindex,b_device,b_ifindex,speed_gbps
          up1,leaf,1,spine,1,100
          up2,leaf,2,spine,2,100
          up3,leaf,3,spine,3,100
          up4,leaf,4,spine,4,100
          """
              .getBytes(UTF_8));
  private static final int LINK = TOPOLOGY.findLink("up1");

  private PortMonitor monitor = new PortMonitor();
  private boolean isCandidate;
  private double windowUtilization = BASELINE_UTILIZATION;
  private long speedBps = SPEED_BPS;
  private int status = InterfaceCounters.UP;
  private int errorsPerSample;
  private long timeMs;
  private long octetCount;
  private int errorCount;

  @ParameterizedTest
  @CsvSource({"1e-7, false", "0.06, false", "0.15, true", "0.25, true"})
  void provesSpareCapacityOnlyWithAboutTheLoadOfTheRecords(
      double utilization, boolean isPlausible) {
    pollPorts(3, utilization);
    assertThat(listSubjects(Kind.UNDERCOUNTED_LOAD))
        .isEqualTo(isPlausible ? List.of() : List.of("leaf"));
    isCandidate = true;
    pollPorts(2, utilization);

    assertThat(describeLoad().hasSpareCapacity(timeMs)).isEqualTo(isPlausible);
    assertThat(monitor.isPolled(LINK)).isEqualTo(isPlausible);
  }

  @Test
  void checksTheLoadOfAPortThatStatesNoSpeed() {
    speedBps = 0;
    isCandidate = true;
    pollPorts(2, BASELINE_UTILIZATION);
    assertThat(describeLoad().hasSpareCapacity(timeMs)).isTrue();
    pollPorts(1, 1e-7);

    assertThat(describeLoad().hasSpareCapacity(timeMs)).isFalse();
    assertThat(listSubjects(Kind.UNDERCOUNTED_LOAD)).containsExactly("leaf");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAFallOfTheLoadOnlyIfTheRecordsShowItToo(boolean isRecorded) {
    pollPorts(3, BASELINE_UTILIZATION);
    isCandidate = true;
    windowUtilization = isRecorded ? 0.001 : BASELINE_UTILIZATION;
    pollPorts(2, 0.001);

    assertThat(describeLoad().hasSpareCapacity(timeMs)).isEqualTo(isRecorded);
  }

  @Test
  void keepsAFullLoadOfAnUndercountingSwitchAndTrustsItAgainOnceItIsCorrected() {
    pollPorts(3, 0.06);
    isCandidate = true;
    pollPorts(2, 0.7);
    assertThat(describeLoad().hasFullDirection()).isTrue();

    isCandidate = false;
    pollPorts(15, BASELINE_UTILIZATION);
    assertThat(listSubjects(Kind.UNDERCOUNTED_LOAD)).isEmpty();
  }

  /** The link carries 50,000,000 frames in an interval, and the port counts 25 of them. */
  @ParameterizedTest
  @CsvSource({"100, false", "100000, true"})
  void relatesTheErrorsOfAnUndercountingPortToTheRecordedLoad(int newErrorCount, boolean isFault) {
    errorsPerSample = newErrorCount;
    pollPorts(4, 1e-7);

    assertThat(describePorts().lastingErrors().isPresent()).isEqualTo(isFault);
  }

  @ParameterizedTest
  @ValueSource(
      ints = {InterfaceCounters.ADMIN_UP, InterfaceCounters.UP | InterfaceCounters.INACTIVE_MEMBER})
  void ignoresAStatusThatTrafficHasRefutedUntilItChanges(int statedStatus) {
    status = statedStatus;
    pollPorts(3, BASELINE_UTILIZATION);
    isCandidate = true;
    pollPorts(5, 0);
    assertThat(monitor.isOutOfService(LINK)).isFalse();
    assertThat(describePorts().isDown()).isFalse();
    assertThat(List.of(2 * LINK, 2 * LINK + 1))
        .noneMatch(port -> monitor.hasStatus(port, InterfaceCounters.INACTIVE_MEMBER));
    assertThat(listSubjects(Kind.CONTRADICTED_STATUS)).contains("leaf on up1");

    status = 0;
    pollPorts(2, 0);
    assertThat(monitor.isOutOfService(LINK)).isTrue();
    assertThat(listSubjects(Kind.CONTRADICTED_STATUS)).isEmpty();
  }

  @Test
  void takesAMemberAsOutOfServiceDespiteControlFramesAndOneLateRefresh() {
    pollPorts(2, BASELINE_UTILIZATION);
    status |= InterfaceCounters.INACTIVE_MEMBER;
    pollPorts(2, BASELINE_UTILIZATION);
    assertThat(monitor.isOutOfService(LINK)).isFalse();
    pollPorts(1, 1e-7);
    assertThat(monitor.isOutOfService(LINK)).isTrue();

    status = InterfaceCounters.UP;
    pollPorts(1, BASELINE_UTILIZATION);
    assertThat(monitor.isOutOfService(LINK)).isFalse();
  }

  @Test
  void reportsErrorsOfAnUnknownKind() {
    errorsPerSample = 1_000_000;
    pollPorts(4, BASELINE_UTILIZATION);
    assertThat(listSubjects(Kind.UNCLASSIFIED_ERRORS)).isEmpty();
    status |= InterfaceCounters.UNCLASSIFIED_ERRORS;
    pollPorts(1, BASELINE_UTILIZATION);

    assertThat(listSubjects(Kind.UNCLASSIFIED_ERRORS)).containsExactly("leaf on up1");
  }

  @Override
  public double getBaselineUtilization(int directedLink) {
    return BASELINE_UTILIZATION;
  }

  @Override
  public double getWindowUtilization(int directedLink) {
    return windowUtilization;
  }

  @Override
  public boolean isActive(int link) {
    return windowUtilization == BASELINE_UTILIZATION;
  }

  /** Restores the monitor from its checkpoint after each sample. */
  private void pollPorts(int sampleCount, double utilization) {
    int leaf = TOPOLOGY.findDevice("leaf");
    for (int sample = 0; sample < sampleCount; sample++) {
      timeMs += 20_000;
      octetCount += (long) (20 * utilization * SPEED_BPS / Byte.SIZE);
      errorCount += errorsPerSample;
      int packetCount = (int) (octetCount / 1000);
      FlowMessageWriter message =
          new FlowMessageWriter()
              .start(Objects.requireNonNull(TOPOLOGY.getDevice(leaf).address()), 0, 0, timeMs);
      for (int ifindex = 1; ifindex <= 4; ifindex++) {
        message.addCounters(
            new InterfaceCounters(
                ifindex,
                0,
                speedBps,
                status,
                octetCount,
                packetCount,
                0,
                ifindex == 1 ? errorCount : 0,
                octetCount,
                packetCount,
                0,
                0));
      }
      PortCollector collector = new PortCollector(TOPOLOGY);
      collector.addMessage(message.finish(), leaf);
      monitor.advanceWindow(
          collector.createSummary(isCandidate ? new int[] {LINK} : new int[0]),
          TOPOLOGY,
          link -> isCandidate && link == LINK,
          this,
          _ -> false,
          timeMs);
      BinaryWriter writer = new BinaryWriter();
      monitor.writeTo(writer);
      monitor = PortMonitor.readFrom(new BinaryReader(writer.toByteArray()), 8);
    }
  }

  private LinkPorts describePorts() {
    return monitor.describeLink(LINK, TOPOLOGY, 0);
  }

  private PortLoad describeLoad() {
    return new PortLoad(
        describePorts(), 100, List.of(BASELINE_UTILIZATION, BASELINE_UTILIZATION), timeMs - 20_000);
  }

  private List<String> listSubjects(Kind kind) {
    InputProblem.Collector problems = new InputProblem.Collector();
    monitor.addProblems(TOPOLOGY, problems);
    return problems.listProblems().stream()
        .filter(problem -> problem.kind() == kind)
        .flatMap(problem -> problem.subjects().stream())
        .map(InputProblem.Subject::name)
        .toList();
  }
}
