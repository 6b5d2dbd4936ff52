package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.RACK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.forwarding.Ecmp;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AlarmChange;
import io.waveline.window.verdict.HashReport;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashLearningTest {
  private static final String LINK = TestFabric.getUplinkId(2, 1);

  private int seed = 1;
  private final TestFabric fabric = createFabric();

  @Test
  void tracesExactlyAndNamesAFaultThatNoInterfaceReports() {
    fabric.runWindows(10, HEALTHY);
    assertLearned(fabric);
    assertThat(getReport(fabric).families())
        .singleElement()
        .satisfies(family -> assertThat(family.hash()).contains("CRC-32C"));

    fabric.runWindows(12, TestFabric.slowFlows(flow -> flow.crossesDownward(LINK)));
    assertThat(listNamedLinks()).containsOnly(LINK);
  }

  @Test
  void learnsTheGroupOfThreeThatADrainLeaves() {
    fabric.runWindows(4, HEALTHY).drainUplink(2, 1);
    fabric.runWindows(4, HEALTHY);

    assertThat(getReport(fabric).confirmedCount()).isEqualTo(getReport(fabric).labelCount());
  }

  @Test
  void keepsItsModelsDespiteWrongLabels() {
    Random random = new Random(3);
    fabric.rackExport =
        (_, record, writer) -> {
          if (record.egressIfindex != 0 && random.nextInt(100) == 0) {
            record.egressIfindex += record.egressIfindex % 2 == 0 ? -1 : 1;
          }
          writer.addRecord(record);
        };
    fabric.runWindows(40, HEALTHY);

    assertThat(fabric.verdicts.subList(8, 40))
        .allMatch(
            verdict -> verdict.details().diagnostics().hashes().learnedSwitchCount() == RACK_COUNT);
    assertThat(getReport(fabric).contradictedCount())
        .isBetween(1L, getReport(fabric).labelCount() / 40);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6})
  void blamesNoSiblingWhenSeedsChangeDuringAFault(int windowsBeforeChange) {
    fabric.runWindows(10, HEALTHY).runWindows(windowsBeforeChange, TestFabric.slowLink(LINK));
    seed = 2;
    fabric.runWindows(1, TestFabric.slowLink(LINK));
    assertThat(getReport(fabric).learnedSwitchCount()).isLessThan(RACK_COUNT);

    fabric.runWindows(15, TestFabric.slowLink(LINK));
    assertLearned(fabric);
    assertThat(fabric.listAlarmChanges()).containsExactly(LINK + " raised");
    assertThat(listNamedLinks()).containsOnly(LINK);
  }

  @Test
  void fallsBackToOpaqueWhenTheHashBecomesSecret() {
    fabric.runWindows(10, HEALTHY);
    fabric.rackHash = (rack, key) -> Ecmp.computeHash(EcmpHash.MURMUR3, 0x7654_3210 + rack, key);
    fabric.runWindows(15, TestFabric.slowLink(LINK));

    assertThat(getReport(fabric).unlearnedSwitches()).hasSize(RACK_COUNT);

    assertThat(listNamedLinks()).containsOnly(LINK);
  }

  @Test
  void keepsItsModelsAcrossAChangeOfTopology() {
    fabric.runWindows(5, HEALTHY);
    fabric.idleHostCount = 2;

    assertLearned(fabric.runWindows(1, HEALTHY));
  }

  @Test
  void learnsTheSameOnAnyNumberOfWorkers() {
    TestFabric divided = createFabric();
    divided.workerCount = 3;
    for (TestFabric each : List.of(fabric, divided)) {
      each.runWindows(4, HEALTHY).drainUplink(2, 1);
      each.runWindows(3, HEALTHY);
    }

    assertThat(getReport(divided).learnedSwitchCount()).isEqualTo(RACK_COUNT);
    assertThat(divided.checkpoint).isEqualTo(fabric.checkpoint);
  }

  private TestFabric createFabric() {
    TestFabric created = new TestFabric();
    created.statedHash = EcmpHash.OPAQUE;
    created.rackHash =
        (rack, key) -> {
          CRC32C checksum = new CRC32C();
          checksum.update(
              ByteBuffer.allocate(16)
                  .putInt(100 * seed + rack)
                  .putInt((int) key.destination().low())
                  .putInt((int) key.source().low())
                  .putShort((short) key.destinationPort())
                  .putShort((short) key.sourcePort())
                  .array());
          return (int) (checksum.getValue() >> 16);
        };
    return created;
  }

  /** Returns the links that an alarm, or an advisory of one link, has named. */
  private List<String> listNamedLinks() {
    return fabric.verdicts.stream()
        .flatMap(
            verdict ->
                Stream.concat(
                    verdict.alarmChanges().stream().map(AlarmChange::link),
                    verdict.advisoryChanges().stream()
                        .map(AdvisoryChange::links)
                        .filter(links -> links.size() == 1)
                        .map(List::getFirst)))
        .toList();
  }

  private static void assertLearned(TestFabric analyzed) {
    HashReport report = getReport(analyzed);
    assertThat(report.learnedSwitchCount()).isEqualTo(RACK_COUNT);
    assertThat(report.confirmedCount()).isPositive().isEqualTo(report.labelCount());
  }

  private static HashReport getReport(TestFabric analyzed) {
    return analyzed.verdicts.getLast().details().diagnostics().hashes();
  }
}
