package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.HOSTS_PER_RACK;
import static io.waveline.detector.TestFabric.RACK_COUNT;
import static io.waveline.detector.TestFabric.slowFlows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.waveline.common.testing.ExpectedFailure;
import io.waveline.detector.TestFabric.Flow;
import io.waveline.detector.rounds.CountQuery;
import io.waveline.detector.rounds.ExporterCorrection;
import io.waveline.detector.step.InProcessStep;
import io.waveline.flow.FlowRecord;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.Diagnostics;
import io.waveline.window.verdict.InputProblem;
import io.waveline.window.verdict.InputProblem.Kind;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Verdicts when some switches export differently from the others. */
@Tag("integration")
class ExporterBehaviorTest {
  private static final int WARM_UP_WINDOWS = 12;
  private static final int RACK = 2;
  private static final String UPLINK = TestFabric.getUplinkId(RACK, 1);
  private static final Consumer<Flow> SLOW_UPLINK =
      slowFlows(
          flow ->
              flow.source / HOSTS_PER_RACK == RACK
                  && flow.sendsDataOver(UPLINK)
                  && flow.durationMs < 5000);

  private static final int USUAL_ALARM_WINDOWS = countWindowsUntilAlarm(new TestFabric(), () -> {});

  private final TestFabric fabric = new TestFabric();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsTheLoadOfEgressRecordsThatRepeatNothing(boolean usesAddressOrder) {
    changeRecords(
        (rack, record) -> {
          boolean isEgress =
              usesAddressOrder ? record.sourceLow > record.destinationLow : rack == RACK;
          record.flags = isEgress ? FlowRecord.EGRESS : 0;
        });
    assertCongestionRaisesNoAlarm();
    assertThat(getDiagnostics().records().redundant()).isZero();
  }

  @Test
  void countsEgressRecordsOfOtherFlowsThanTheIngressRecords() {
    changeRecords((_, record) -> record.flags = record.sourcePort % 2 * FlowRecord.EGRESS);
    fabric.runWindows(5, HEALTHY);
    assertThat(getDiagnostics().records().redundant()).isZero();
  }

  @Test
  void doesNotTakeIngressAcksForTheOriginalsOfEgressData() {
    fabric.rackExport =
        (_, record, writer) -> {
          record.flags = FlowRecord.EGRESS;
          writer.addRecord(record);
          long source = record.sourceLow;
          int sourcePort = record.sourcePort;
          record.sourceLow = record.destinationLow;
          record.destinationLow = source;
          record.sourcePort = record.destinationPort;
          record.destinationPort = sourcePort;
          record.octets = 52 * record.packets;
          record.egressIfindex = 0;
          record.flags = 0;
          writer.addRecord(record);
        };
    fabric.runWindows(5, HEALTHY);
    assertThat(getDiagnostics().records().redundant()).isZero();
  }

  static Stream<Arguments> listInvalidRecords() {
    return Stream.of(
        describeChange(Kind.MISSING_FIELDS, record -> record.octets = 0),
        describeChange(Kind.MISSING_FIELDS, record -> record.protocol = 0),
        describeChange(Kind.MISSING_FIELDS, record -> record.timeResolutionUs = 0),
        describeChange(Kind.FLOW_TIMES, record -> shiftTimes(record, 3_600_000_000L)),
        describeChange(Kind.FLOW_TIMES, record -> shiftTimes(record, -3_600_000_000L)),
        describeChange(
            Kind.IMPOSSIBLE_COUNTERS,
            record ->
                record.samplingInterval = record.sourcePort % 50 == 0 ? Integer.MAX_VALUE : 1));
  }

  private static Arguments describeChange(Kind kind, Consumer<FlowRecord> change) {
    return Arguments.of(kind, change);
  }

  private static void shiftTimes(FlowRecord record, long offsetUs) {
    record.startUs += offsetUs;
    record.endUs += offsetUs;
  }

  @ParameterizedTest
  @MethodSource("listInvalidRecords")
  void namesTheSwitchWithInvalidRecords(Kind kind, Consumer<FlowRecord> change) {
    changeRecords(
        (rack, record) -> {
          if (rack == RACK) {
            change.accept(record);
          }
        });
    fabric.runWindows(3, HEALTHY);
    assertThat(listSubjects(kind))
        .extracting(InputProblem.Subject::name)
        .containsExactly("rack" + RACK);
    assertThat(getDiagnostics().contradictions()).isEmpty();
    assertThat(getDiagnostics().records().untraceable()).isZero();
  }

  @Test
  void namesTheSwitchWhoseRecordsLackPortsOnlyAfterTheFirstOfAMessage() {
    fabric.rackExport =
        (rack, record, writer) -> {
          if (rack == RACK && writer.getRecordCount() > 0) {
            record.sourcePort = 0;
            record.destinationPort = 0;
          }
          writer.addRecord(record);
        };
    fabric.runWindows(3, HEALTHY);
    assertThat(listSubjects(Kind.MISSING_FIELDS))
        .extracting(InputProblem.Subject::name)
        .containsExactly("rack" + RACK);
    assertThat(getDiagnostics().contradictions()).isEmpty();
  }

  @Test
  void dividesCountersThatASwitchHasMultiplied() {
    changeRecords(
        (rack, record) -> {
          record.samplingInterval = 100;
          record.octets *= rack == RACK ? 100 : 1;
          record.packets *= rack == RACK ? 100 : 1;
          // Long records keep the rates possible, as packet sampling does.
          record.startUs -= 1_000_000;
        });
    fabric.runWindows(4, HEALTHY);
    assertThat(listSubjects(Kind.SAMPLING_INTERVALS))
        .containsExactly(new InputProblem.Subject("rack" + RACK, 100));
  }

  @Test
  void doesNotTakeCorruptStartTimesForALongTimeout() {
    changeRecords((_, record) -> record.startUs -= record.sourcePort % 100 == 0 ? 1000L << 32 : 0);
    fabric.runWindows(4, HEALTHY);
    assertThat(getDiagnostics().activeTimeoutSeconds()).isEqualTo(10);
    assertThat(getDiagnostics().longTimeouts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"3, 100, 1", "6, 100, 100000"})
  void reportsAnIntervalThatManySwitchesMisstate(
      int rackCount, int trueInterval, int statedInterval) {
    changeRecords(
        (rack, record) ->
            record.samplingInterval = rack < rackCount ? statedInterval : trueInterval);
    fabric.runWindows(4, HEALTHY);
    assertThat(listSubjects(Kind.SAMPLING_INTERVALS))
        .extracting(InputProblem.Subject::name)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, rackCount).mapToObj(rack -> "rack" + rack).toList());
  }

  @Test
  void countsAFlowOnceIfASwitchMetersBothDirections() {
    fabric.rackExport =
        (rack, record, writer) -> {
          writer.addRecord(record);
          if (rack == RACK) {
            record.flags = FlowRecord.EGRESS;
            writer.addRecord(record);
          }
        };
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    assertThat(getDiagnostics().records().scored()).isEqualTo(1500);
    assertThat(getDiagnostics().records().redundant()).isBetween(200L, 300L);
  }

  @Test
  void measuresTheTimeoutOfSwitchesThatRepeatTheFirstStartTime() {
    long startMs = fabric.getWindowStartMs() - 300_000;
    List<Flow> oldFlows =
        IntStream.range(0, RACK_COUNT)
            .mapToObj(rack -> fabric.new Flow(rack * HOSTS_PER_RACK, rack * HOSTS_PER_RACK + 1))
            .toList();
    Runnable addSlices =
        () -> {
          for (Flow flow : fabric.verdicts.size() % 2 == 0 ? oldFlows : List.<Flow>of()) {
            flow.endMs = fabric.getWindowStartMs();
            flow.durationMs = (double) (flow.endMs - startMs);
            fabric.extraFlows.add(flow);
          }
        };
    assertThat(countWindowsUntilAlarm(fabric, addSlices))
        .isLessThanOrEqualTo(USUAL_ALARM_WINDOWS + 1);
    assertThat(fabric.verdicts)
        .map(verdict -> verdict.details().diagnostics())
        .allSatisfy(
            diagnostics -> {
              assertThat(diagnostics.records().untraceable()).isZero();
              assertThat(diagnostics.activeTimeoutSeconds()).isEqualTo(10);
              assertThat(diagnostics.longTimeouts()).isEmpty();
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {RACK, 5})
  void waitsForALongTimeoutOnlyOnTheLinksOfItsSwitch(int slowRack) {
    int windowCount = countWindowsUntilAlarm(fabric, () -> addLongSlice(slowRack));
    if (slowRack == RACK) {
      assertThat(windowCount).isGreaterThan(USUAL_ALARM_WINDOWS + 1);
    } else {
      assertThat(windowCount).isLessThanOrEqualTo(USUAL_ALARM_WINDOWS + 1);
    }
    assertThat(getDiagnostics().longTimeouts())
        .containsExactly(new Diagnostics.LongTimeout("rack" + slowRack, 80));
  }

  @ParameterizedTest
  @CsvSource({"4294967295, 10", "4000000000000, 3000000000", "-1, -1"})
  void ignoresImpossibleCounters(long octets, long packets) {
    changeRecords(
        (rack, record) -> {
          if (rack == RACK
              && fabric.verdicts.size() >= WARM_UP_WINDOWS
              && record.sourcePort % 30 == 0) {
            record.octets = octets;
            record.packets = packets;
          }
        });
    assertThat(countWindowsUntilAlarm(fabric, () -> {}))
        .isLessThanOrEqualTo(USUAL_ALARM_WINDOWS + 1);
    assertThat(listSubjects(Kind.IMPOSSIBLE_COUNTERS))
        .extracting(InputProblem.Subject::name)
        .containsExactly("rack" + RACK);
  }

  @ParameterizedTest
  @CsvSource({"1, 10000", "100, 1", "100, 10"})
  void reportsAMistypedSamplingInterval(int trueInterval, int statedInterval) {
    changeRecords(
        (rack, record) -> record.samplingInterval = rack == 5 ? statedInterval : trueInterval);
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    assertThat(getDiagnostics().inputProblems()).hasSize(1);
    assertThat(listSubjects(Kind.SAMPLING_INTERVALS))
        .singleElement()
        .satisfies(
            subject -> {
              assertThat(subject.name()).isEqualTo("rack5");
              assertThat(subject.value())
                  .isCloseTo((double) statedInterval / trueInterval, withinPercentage(1));
            });
  }

  @ParameterizedTest
  @ValueSource(doubles = {1e3, 1e9})
  void readsSpeedsInOtherUnits(double factor) {
    fabric.speedFactor = factor;
    assertCongestionRaisesNoAlarm();
    assertThat(listSubjects(Kind.SPEED_UNITS))
        .contains(new InputProblem.Subject("host0", 10 * factor));
  }

  @Test
  void oneUnderstatedSpeedDoesNotHideCongestionElsewhere() {
    fabric.understatedLink = TestFabric.getUplinkId(5, 3);
    fabric.samplingInterval = 100;
    assertCongestionRaisesNoAlarm();
  }

  @Test
  void namesTheSwitchThatMetersTwiceWithoutADirection() {
    fabric.rackExport =
        (rack, record, writer) -> {
          writer.addRecord(record);
          record.flags = rack == RACK ? 0 : FlowRecord.EGRESS;
          writer.addRecord(record);
        };
    fabric.runWindows(5, HEALTHY);
    assertThat(listSubjects(Kind.REPEATED_RECORDS))
        .containsExactly(new InputProblem.Subject("rack" + RACK, 0.5));
  }

  /** The other switches have equal ends too, because their clocks have whole seconds. */
  @Test
  void namesTheSwitchWhoseRecordsEndAtTheirExport() {
    changeRecords(
        (rack, record) -> {
          record.endUs += 1_000_000 - record.endUs % 1_000_000;
          record.startUs -= rack == RACK ? 0 : record.startUs % 1_000_000;
        });
    fabric.runWindows(3, HEALTHY);
    assertThat(listSubjects(Kind.END_TIMES))
        .extracting(InputProblem.Subject::name)
        .containsExactly("rack" + RACK);
  }

  /** The last slices fill the uplink as deltas, and 2% of it as totals. Both kinds rise. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tellsTotalsInTheDeltaElementsFromAFullLink(boolean hasTotals) {
    Flow flow = createUplinkFlow();
    for (int slice = 0; slice < 22; slice++) {
      flow.endMs = fabric.getWindowStartMs();
      flow.durationMs = 10_000 * (30 + slice);
      flow.octets = 1_000_000_000L * (hasTotals ? 30 + slice : Math.min(45, 3 + 3 * slice));
      fabric.extraFlows.add(flow);
      fabric.runWindows(2, slice < 16 ? HEALTHY : SLOW_UPLINK);
    }
    assertThat(fabric.listAlarmChanges())
        .isEqualTo(hasTotals ? List.of(UPLINK + " raised") : List.of());
  }

  @Test
  void congestionRaisesNoAlarmIfAllSpeedsAreOverstated() {
    fabric.speedFactor = 10;
    assertCongestionRaisesNoAlarm();
  }

  @ParameterizedTest
  @ValueSource(doubles = {100, 190})
  void congestionRaisesNoAlarmIfTheLoadIsMisstatedAlmostAsMuchAsInAnIdleFabric(double factor) {
    fabric.speedFactor = factor;
    assertCongestionRaisesNoAlarm();
  }

  /** The uplink is usually 50% full, and then 88% full. */
  @ParameterizedTest
  @ValueSource(doubles = {4, 10, 190})
  void congestionOfABusyLinkRaisesNoAlarmIfAllSpeedsAreOverstated(double factor) {
    fabric.speedFactor = factor;
    for (int window = 0; window < 2 * WARM_UP_WINDOWS + USUAL_ALARM_WINDOWS + 8; window += 2) {
      boolean isCongested = window >= 2 * WARM_UP_WINDOWS;
      for (int index = 0; index < (isCongested ? 14 : 8); index++) {
        Flow flow = createUplinkFlow();
        flow.octets = 3_125_000_000L;
        flow.durationMs = 10_000;
        fabric.extraFlows.add(flow);
      }
      fabric.runWindows(2, isCongested ? SLOW_UPLINK : HEALTHY);
    }
    assertThat(fabric.listAlarmChanges()).as("alarms of a congested link").isEmpty();
  }

  @Test
  void namesAFaultThatIsShorterThanTheActiveTimeout() {
    assertShortFaultIsNamed(12);
  }

  @Test
  @ExpectedFailure(bug = "detector E9", message = "alarms of a fault of 20 s")
  void namesAFaultOfTwentySecondsDespiteALongTimeout() {
    assertShortFaultIsNamed(4);
  }

  @Test
  void namesAFaultOfHalfAMinuteDespiteALongTimeout() {
    assertShortFaultIsNamed(6);
  }

  private void assertShortFaultIsNamed(int windowCount) {
    for (int window = 0; window < WARM_UP_WINDOWS + 24; window++) {
      addLongSlice(RACK);
      boolean isFaulty = window >= WARM_UP_WINDOWS && window < WARM_UP_WINDOWS + windowCount;
      fabric.runWindows(1, isFaulty ? SLOW_UPLINK : HEALTHY);
    }
    assertThat(fabric.listAlarmChanges())
        .as("alarms of a fault of %d s", 5 * windowCount)
        .contains(UPLINK + " raised");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "4, false", "10, false", "10, true"})
  void measuresAShortTimeoutOfASwitchThatRepeatsTheFirstStartTime(
      int timeoutSeconds, boolean metersTwice) {
    Flow flow = createUplinkFlow();
    long startMs = fabric.getWindowStartMs() - 60_000;
    fabric.rackExport =
        (_, record, writer) -> {
          if (record.startUs != 1000 * startMs) {
            writer.addRecord(record);
            return;
          }
          for (int second = 0; second < 5; second++) {
            long phase = (record.endUs - record.startUs) / 1_000_000 % timeoutSeconds;
            if (phase == 0 || (metersTwice && phase == timeoutSeconds - 1)) {
              writer.addRecord(record);
            }
            record.endUs -= 1_000_000;
          }
        };
    for (int window = 0; window < 6; window++) {
      flow.endMs = fabric.getWindowStartMs();
      flow.durationMs = (double) (flow.endMs - startMs);
      fabric.extraFlows.add(flow);
      fabric.runWindows(1, HEALTHY);
    }
    WindowContext context = fabric.createContext();
    assertThat(
            CountQuery.decode(new InProcessStep(context, fabric.checkpoint).getModel())
                .corrections()
                .values())
        .extracting(ExporterCorrection::sliceSeconds)
        .as("measured active timeout")
        .containsExactly(timeoutSeconds);
  }

  private void addLongSlice(int rack) {
    Flow flow = fabric.new Flow(rack * HOSTS_PER_RACK, rack * HOSTS_PER_RACK + 1);
    flow.octets = 100_000_000;
    flow.durationMs = 80_000;
    fabric.extraFlows.add(flow);
  }

  private Flow createUplinkFlow() {
    return Stream.generate(() -> fabric.new Flow(RACK * HOSTS_PER_RACK, 0))
        .filter(flow -> flow.sendsDataOver(UPLINK))
        .findFirst()
        .orElseThrow();
  }

  private void changeRecords(BiConsumer<Integer, FlowRecord> change) {
    fabric.rackExport =
        (rack, record, writer) -> {
          change.accept(rack, record);
          writer.addRecord(record);
        };
  }

  private void assertCongestionRaisesNoAlarm() {
    fabric.runWindows(WARM_UP_WINDOWS, HEALTHY);
    for (int window = 0; window < USUAL_ALARM_WINDOWS + 4; window += 2) {
      Flow elephant = createUplinkFlow();
      elephant.octets = 44_000_000_000L / fabric.samplingInterval;
      elephant.durationMs = 10_000;
      fabric.extraFlows.add(elephant);
      fabric.runWindows(2, SLOW_UPLINK);
    }
    assertThat(fabric.listAlarmChanges()).as("alarms of a congested link").isEmpty();
  }

  private static int countWindowsUntilAlarm(TestFabric fabric, Runnable addFlows) {
    while (fabric.listAlarmChanges().isEmpty() && fabric.verdicts.size() < WARM_UP_WINDOWS + 24) {
      addFlows.run();
      fabric.runWindows(1, fabric.verdicts.size() < WARM_UP_WINDOWS ? HEALTHY : SLOW_UPLINK);
    }
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    return fabric.verdicts.size() - WARM_UP_WINDOWS;
  }

  private List<InputProblem.Subject> listSubjects(Kind kind) {
    return getDiagnostics().inputProblems().stream()
        .filter(problem -> problem.kind() == kind)
        .flatMap(problem -> problem.subjects().stream())
        .toList();
  }

  private Diagnostics getDiagnostics() {
    return fabric.verdicts.getLast().details().diagnostics();
  }
}
