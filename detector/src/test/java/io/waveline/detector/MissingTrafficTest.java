package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.HOSTS_PER_RACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.detector.TestFabric.Flow;
import io.waveline.fabric.SamplingMode;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.InterfaceCounters;
import io.waveline.window.verdict.InputProblem;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Most records are one sampled packet, and a blocked flow leaves none, or rarely a SYN. */
@Tag("integration")
class MissingTrafficTest {
  private static final String UPLINK = TestFabric.getUplinkId(2, 1);
  private static final int HOST = 20;

  private final TestFabric fabric = new TestFabric();

  @BeforeEach
  void learnBaselines() {
    fabric.samplingMode = SamplingMode.PACKET;
    fabric.rackExport =
        (_, record, writer) -> {
          if (record.sourcePort % 4 != 0) {
            record.octets /= record.packets;
            record.packets = 1;
            record.startUs = record.endUs;
          }
          writer.addRecord(record);
        };
    fabric.runWindows(16, HEALTHY);
  }

  @Test
  void namesOnlyALaterBlackholeAfterAnInventoryWithoutHosts() {
    fabric.listsHosts = false;
    fabric.runWindows(6, HEALTHY);
    fabric.listsHosts = true;
    fabric.runWindows(8, HEALTHY);
    assertThat(fabric.listAlarmChanges()).isEmpty();

    fabric.runWindows(8, dropFlows(flow -> flow.crosses(UPLINK)));
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  @Test
  void raisesAnAlarmForABlackholeAndEndsItWhenTheRecordsReturn() {
    fabric.runWindows(8, dropFlows(flow -> flow.crosses(UPLINK)));
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");

    fabric.runWindows(24, HEALTHY);
    assertThat(fabric.listAlarmChanges())
        .containsExactly(UPLINK + " raised", UPLINK + " RECOVERED");
  }

  @Test
  void raisesAnAlarmForABlackholeIfOneAddressOfEachHostHasNoRoute() {
    fabric.hasManagementAddresses = true;

    fabric.runWindows(2, HEALTHY).runWindows(8, dropFlows(flow -> flow.crosses(UPLINK)));

    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void raisesNoAlarmForAMemberThatLacpHasDeactivated(boolean isActive) {
    IpAddress agent = TestFabric.getExporterAddress(2);
    int status = InterfaceCounters.UP | (isActive ? 0 : InterfaceCounters.INACTIVE_MEMBER);
    for (int sample = 0; sample < 2; sample++) {
      fabric.extraMessages.add(
          new FlowMessageWriter()
              .start(
                  ExportProtocol.SFLOW5,
                  agent.high(),
                  agent.low(),
                  0,
                  1,
                  sample,
                  fabric.getWindowStartMs())
              .addCounters(
                  new InterfaceCounters(
                      102, sample, 40_000_000_000L, status, 0, 0, 0, 0, 0, 0, 0, 0))
              .finish()
              .toByteArray());
      fabric.runWindows(4, dropFlows(flow -> flow.crosses(UPLINK)));
    }
    assertThat(fabric.listAlarmChanges())
        .isEqualTo(isActive ? List.of(UPLINK + " raised") : List.of());
  }

  @Test
  void raisesAnAlarmForAMemberThatCarriedTrafficWhileItStatedToBeInactive() {
    IpAddress agent = TestFabric.getExporterAddress(2);
    int status = InterfaceCounters.UP | InterfaceCounters.INACTIVE_MEMBER;
    for (int sample = 0; sample < 7; sample++) {
      long octetCount = 20_000_000_000L * Math.min(sample, 3);
      fabric.extraMessages.add(
          new FlowMessageWriter()
              .start(
                  ExportProtocol.SFLOW5,
                  agent.high(),
                  agent.low(),
                  0,
                  1,
                  sample,
                  fabric.getWindowStartMs())
              .addCounters(
                  new InterfaceCounters(
                      102,
                      sample,
                      40_000_000_000L,
                      status,
                      octetCount,
                      0,
                      0,
                      0,
                      octetCount,
                      0,
                      0,
                      0))
              .finish()
              .toByteArray());
      fabric.runWindows(3, sample < 3 ? HEALTHY : dropFlows(flow -> flow.crosses(UPLINK)));
    }
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    assertThat(fabric.listProblemSubjects(InputProblem.Kind.CONTRADICTED_STATUS))
        .containsExactly("rack2 on " + UPLINK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void raisesAnotherAlarmIfABlackholeReturnsUnrepaired(boolean isRepaired) {
    Consumer<Flow> blackhole = dropFlows(flow -> flow.crosses(UPLINK));
    fabric.runWindows(8, blackhole).drainUplink(2, 1);
    fabric.runWindows(50, blackhole).undrainUplink(2, 1);
    fabric.runWindows(12, isRepaired ? HEALTHY : blackhole);
    List<String> changes = List.of(UPLINK + " raised", UPLINK + " DRAINED", UPLINK + " raised");
    assertThat(fabric.listAlarmChanges()).isEqualTo(changes.subList(0, isRepaired ? 2 : 3));
  }

  @Test
  void raisesAnAlarmForABlackholeThatBeganInIncompleteWindows() {
    Consumer<Flow> blackhole = dropFlows(flow -> flow.crosses(UPLINK));
    fabric.silentRack = 0;
    fabric.runWindows(14, blackhole).silentRack = -1;
    assertThat(fabric.runWindows(10, blackhole).listAlarmChanges())
        .containsExactly(UPLINK + " raised");
  }

  @Test
  void continuesACollapseOfAnalysisVersion3() throws IOException {
    Consumer<Flow> blackhole = dropFlows(flow -> flow.crosses(UPLINK));
    fabric.runWindows(2, blackhole).loadCheckpoint("checkpoint-version-3-collapse.gz");
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(AdvisoryTest.listAdvisoryChanges(fabric.runWindows(1, blackhole)))
        .containsExactly("SUSPECTED_FAULT [" + UPLINK + "] raised");
    assertThat(
            fabric.runWindows(TestFabric.BLOCKING_ALARM_WINDOWS - 3, blackhole).listAlarmChanges())
        .containsExactly(UPLINK + " raised");
  }

  @Test
  void reportsNothingWhenTheRoutesAvoidALink() {
    fabric.drainUplink(2, 1);
    fabric.runWindows(6, HEALTHY).avoidSpine(0);

    assertNothingPublished(fabric.runWindows(6, HEALTHY));
  }

  @Test
  void reportsNothingWhenOnlyTheReportedPathsLeaveALink() {
    assertNothingPublished(fabric.runWindows(8, dropFlows(flow -> flow.sendsDataOver(UPLINK))));
  }

  @Test
  void reportsNothingWhenARackOrAHostFallsIdle() {
    assertNothingPublished(
        fabric.runWindows(
            8,
            dropFlows(
                flow ->
                    Math.min(flow.source, flow.destination) < HOSTS_PER_RACK
                        || flow.hasHost(HOST))));
  }

  @Test
  void raisesAnAdvisoryForASilentHostWhosePeersKeepTrying() {
    fabric.runWindows(
        10,
        flow -> {
          flow.isStalled = flow.destination == HOST && flow.source % 16 == 0;
          dropFlows(other -> other.hasHost(HOST) && !other.isStalled).accept(flow);
        });

    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(listAdvisedLinks(fabric)).containsExactly(List.of("host" + HOST));
  }

  /** A flow that ended long ago is not exported. */
  private static Consumer<Flow> dropFlows(Predicate<Flow> isDropped) {
    return flow -> flow.endMs = isDropped.test(flow) ? 0 : flow.endMs;
  }

  private static void assertNothingPublished(TestFabric fabric) {
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(listAdvisedLinks(fabric)).isEmpty();
  }

  private static List<List<String>> listAdvisedLinks(TestFabric fabric) {
    return fabric.verdicts.stream()
        .flatMap(verdict -> verdict.advisoryChanges().stream())
        .map(change -> change.links())
        .toList();
  }
}
