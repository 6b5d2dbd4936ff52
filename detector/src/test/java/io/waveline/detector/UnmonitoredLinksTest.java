package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.diagnostics.LinkClassifier;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Topology;
import io.waveline.flow.FlowRecord;
import io.waveline.window.Parallelism;
import io.waveline.window.verdict.DetectableLosses;
import io.waveline.window.verdict.UnmonitoredLinks;
import io.waveline.window.verdict.UnmonitoredLinks.Cause;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("integration")
class UnmonitoredLinksTest {
  private static final int UPLINK_COUNT = TestFabric.RACK_COUNT * TestFabric.SPINE_COUNT;
  private static final int LINK_COUNT =
      UPLINK_COUNT + TestFabric.RACK_COUNT * TestFabric.HOSTS_PER_RACK;

  private final TestFabric fabric = new TestFabric();

  @Test
  void followsWarmUpDrainsIdleHostsAndIncompleteWindows() {
    fabric.reportsInterfaces = false;
    assertThat(countLinksAfter(2)).isEqualTo(Map.of(Cause.WARM_UP, LINK_COUNT));
    assertThat(countLinksAfter(8)).isEmpty();
    fabric.idleHostCount = 2;
    assertThat(countLinksAfter(1)).isEqualTo(Map.of(Cause.UNCOVERED_LINKS, 2));
    fabric.idleHostCount = 0;
    fabric.avoidSpine(1);
    assertThat(countLinksAfter(3)).isEqualTo(Map.of(Cause.UNROUTED_LINKS, TestFabric.RACK_COUNT));
    fabric.silentRack = 1;
    assertThat(countLinksAfter(1)).isEqualTo(Map.of(Cause.INCOMPLETE_WINDOW, LINK_COUNT));
  }

  @Test
  void remembersStoppedRecordsAfterTheBaselineHasDecayed() {
    fabric.runWindows(8, HEALTHY);
    TestFabric.RecordExport fullExport = fabric.rackExport;
    omitRecords(record -> isFirstHost(record.sourceLow) || isFirstHost(record.destinationLow));
    assertThat(countLinksAfter(70)).isEqualTo(Map.of(Cause.STOPPED_RECORDS, 1));
    fabric.idleHostCount = 2;
    assertThat(countLinksAfter(1))
        .isEqualTo(Map.of(Cause.STOPPED_RECORDS, 1, Cause.UNCOVERED_LINKS, 2));
    fabric.rackExport = fullExport;
    assertThat(countLinksAfter(1)).isEqualTo(Map.of(Cause.UNCOVERED_LINKS, 2));
  }

  @ParameterizedTest
  @CsvSource({"0, ONE_DIRECTION", "8, STOPPED_RECORDS"})
  void reportsALinkWithRecordsInOneDirection(int healthyWindowCount, Cause expected) {
    fabric.runWindows(healthyWindowCount, HEALTHY);
    omitRecords(record -> isFirstHost(record.sourceLow));
    assertThat(countLinksAfter(10 - healthyWindowCount)).isEqualTo(Map.of(expected, 1));
  }

  @Test
  void statesAHigherDetectableLossForALinkWithFewerRecords() {
    fabric.isGenerated = flow -> !flow.hasHost(0) || flow.key.sourcePort() % 5 == 0;
    fabric.runWindows(10, HEALTHY);

    DetectableLosses losses = fabric.verdicts.getLast().details().diagnostics().detectableLosses();
    Topology topology = fabric.createContext().topology();
    int link = topology.getUplink(topology.findDevice("host0")) / 2;
    assertThat(DetectableLosses.findRate(losses.decodeSteps()[link]))
        .isGreaterThan(losses.median());
    assertThat(losses.median()).isLessThanOrEqualTo(0.02);
  }

  @ParameterizedTest
  @CsvSource({"50, 1", "0, 1000000"})
  void statesNoLowerDetectableLossForServerTimeOrCoarseTimes(int serverMs, int resolutionUs) {
    TestFabric control = new TestFabric().runWindows(10, HEALTHY);
    fabric.rackExport =
        (_, record, writer) -> {
          record.timeResolutionUs = resolutionUs;
          record.startUs -= record.startUs % resolutionUs;
          record.endUs -= record.endUs % resolutionUs;
          writer.addRecord(record);
        };
    fabric.runWindows(10, flow -> flow.durationMs += serverMs);

    assertThat(getMedianDetectableLoss(fabric))
        .isGreaterThanOrEqualTo(getMedianDetectableLoss(control));
  }

  @Test
  void doesNotMonitorLinksWhoseRecordsLossWouldNotChange() {
    fabric.reportsInterfaces = false;
    fabric.rackExport =
        (_, record, writer) -> {
          record.protocol = 17;
          record.tcpFlags = 0;
          writer.addRecord(record);
        };

    assertThat(countLinksAfter(10)).isEqualTo(Map.of(Cause.UNDETECTABLE_LOSS, LINK_COUNT));
    assertThat(fabric.verdicts.getLast().details().diagnostics().detectableLosses().median())
        .isNull();
  }

  @Test
  void doesNotTakeChanceForStoppedRecordsOnALargeFabric() {
    int directedLinkCount = 624_000;
    double meanCount = LinkClassifier.computeMinExpectedCount(directedLinkCount);
    double probability = Math.exp(-meanCount);
    double tailProbability = 0;
    for (int count = 0; count < meanCount / 10; count++) {
      tailProbability += probability;
      probability *= meanCount / (count + 1);
    }
    assertThat(directedLinkCount * tailProbability).isLessThan(0.05);
  }

  @Test
  void reportsLinksThatOnlyALinkSetCanName() {
    fabric.statedHash = EcmpHash.OPAQUE;
    assertThat(countLinksAfter(8)).isEmpty();
    fabric.reportsInterfaces = false;
    assertThat(countLinksAfter(1)).isEqualTo(Map.of(Cause.LINK_SETS, UPLINK_COUNT));
  }

  /** The active links are due in one of three windows, so each phase is tested. */
  @ParameterizedTest
  @CsvSource({"9", "10", "11"})
  void reportsChangesOfALargeFabricInTheirFirstWindow(int healthyWindowCount) {
    fabric.idleHostCount = 2 * DetectableLosses.MAX_SMALL_LINK_COUNT;
    fabric.statedHash = EcmpHash.OPAQUE;
    assertThat(countLinksAfter(healthyWindowCount))
        .isEqualTo(Map.of(Cause.UNCOVERED_LINKS, fabric.idleHostCount));
    fabric.reportsInterfaces = false;
    omitRecords(record -> isFirstHost(record.sourceLow));
    assertThat(countLinksAfter(1))
        .isEqualTo(
            Map.of(
                Cause.UNCOVERED_LINKS,
                fabric.idleHostCount,
                Cause.LINK_SETS,
                UPLINK_COUNT,
                Cause.STOPPED_RECORDS,
                1));
  }

  @Test
  void identifiesMoreLinksThanItGivesAsExamples() {
    fabric.idleHostCount = 30;
    fabric.runWindows(8, HEALTHY);

    assertThat(
            fabric
                .verdicts
                .getLast()
                .details()
                .diagnostics()
                .unmonitored()
                .links()
                .decodeLinks()
                .stream())
        .map(fabric.createContext().topology()::getLinkId)
        .hasSize(30)
        .allMatch(id -> id.startsWith("idle"));
  }

  @Test
  void reportsRecordsThatFadeAsStopped() {
    fabric.runWindows(8, HEALTHY);
    Random random = new Random(1);
    for (int window = 0; window < 260; window++) {
      double exportedShare = StrictMath.pow(0.988, window);
      omitRecords(
          record ->
              (isFirstHost(record.sourceLow) || isFirstHost(record.destinationLow))
                  && random.nextDouble() > exportedShare);
      fabric.runWindows(1, HEALTHY);
    }
    omitRecords(record -> isFirstHost(record.sourceLow) || isFirstHost(record.destinationLow));

    assertThat(countLinksAfter(12))
        .as("causes after the records have faded")
        .isEqualTo(Map.of(Cause.STOPPED_RECORDS, 1));
    omitRecords(_ -> false);
    assertThat(countLinksAfter(3)).doesNotContainKey(Cause.STOPPED_RECORDS);
  }

  @Test
  void reportsAQuietLinkWhoseRecordsStop() {
    fabric.isGenerated = flow -> !flow.hasHost(0) || flow.key.sourcePort() % 15 == 0;
    assertThat(countLinksAfter(16)).isEmpty();
    fabric.isGenerated = flow -> !flow.hasHost(0);
    assertThat(countLinksAfter(12))
        .as("causes a minute after the last record")
        .isEqualTo(Map.of(Cause.UNCOVERED_LINKS, 1));
    fabric.isGenerated = _ -> true;
    assertThat(countLinksAfter(1)).isEmpty();
  }

  @Test
  void doesNotBlameTheExportForTheFewFlowsOfAnImpairedLink() {
    fabric.runWindows(12, HEALTHY);
    fabric.isGenerated =
        flow -> !flow.hasHost(0) || flow.key.sourcePort() % 14 == 0 || fabric.verdicts.size() < 20;
    fabric.runWindows(24, TestFabric.slowFlows(flow -> flow.hasHost(0)));
    assertThat(fabric.verdicts.getLast().details().diagnostics().unmonitored().groups()).isEmpty();
    fabric.isGenerated = flow -> !flow.hasHost(0);
    assertThat(countLinksAfter(1)).isEqualTo(Map.of(Cause.STOPPED_RECORDS, 1));
  }

  @Test
  void classifiesANewlyImpairedLinkAlikeInEitherOrderOfTheLocalizersTasks() {
    TestFabric reordered = new TestFabric();
    // The executor runs all later tasks before the caller starts the first.
    reordered.parallelism = new Parallelism(Runnable::run, 2);
    for (TestFabric run : List.of(fabric, reordered)) {
      run.runWindows(12, HEALTHY);
      run.isGenerated =
          flow -> !flow.hasHost(0) || flow.key.sourcePort() % 20 == 0 || run.verdicts.size() < 14;
      run.runWindows(4, TestFabric.delayFlows(flow -> flow.hasHost(0)));
    }

    fabric.assertOnlyConfirmed("host0");
    assertThat(reordered.verdicts.stream().map(verdict -> verdict.window().digest()))
        .isEqualTo(fabric.verdicts.stream().map(verdict -> verdict.window().digest()).toList());
  }

  private static double getMedianDetectableLoss(TestFabric run) {
    return Objects.requireNonNullElse(
        run.verdicts.getLast().details().diagnostics().detectableLosses().median(), 1.0);
  }

  private static boolean isFirstHost(long address) {
    return (address & 0xffff) == 1;
  }

  private void omitRecords(Predicate<FlowRecord> isOmitted) {
    fabric.rackExport =
        (_, record, writer) -> {
          if (!isOmitted.test(record)) {
            writer.addRecord(record);
          }
        };
  }

  private Map<Cause, Integer> countLinksAfter(int windowCount) {
    fabric.runWindows(windowCount, HEALTHY);
    return fabric.verdicts.getLast().details().diagnostics().unmonitored().groups().stream()
        .collect(
            Collectors.toMap(UnmonitoredLinks.Group::cause, UnmonitoredLinks.Group::linkCount));
  }
}
