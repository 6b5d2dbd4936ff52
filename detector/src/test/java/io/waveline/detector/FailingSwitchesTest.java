package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.HOSTS_PER_RACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import io.waveline.window.verdict.AdvisoryCause;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.Verdict;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A switch whose fault reaches a large share of the fabric's flows gets the only advisory. */
@Tag("integration")
class FailingSwitchesTest {
  private static final int FAULT_WINDOW_COUNT = 20;

  private final TestFabric fabric = new TestFabric();

  @ParameterizedTest
  @ValueSource(doubles = {0.15, 0.3})
  void namesOnlyTheLossySpineOfTwo(double timeoutShare) {
    useTwoSpines();
    runWindows(FAULT_WINDOW_COUNT, addTimeouts(timeoutShare));
    assertOnlySwitch(fabric.verdicts, "spine1");
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void raisesNoAlarmOnTheLinksOfASpineThatStopsForwarding() {
    useTwoSpines();
    runWindows(FAULT_WINDOW_COUNT, flow -> flow.isStalled = crossesSpine(flow, 1));
    assertOnlySwitch(fabric.verdicts, "spine1");
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void raisesTheAlarmOfAnotherFaultWhileASpineIsLossy() {
    String uplink = TestFabric.getUplinkId(2, 0);
    useTwoSpines();
    runWindows(8, addTimeouts(0.15));
    runWindows(12, addTimeouts(0.15).andThen(flow -> flow.isStalled = flow.crosses(uplink)));
    assertThat(listAdvisories(fabric.verdicts)).contains("SWITCH spine1");
    assertThat(fabric.listAlarmChanges()).containsExactly(uplink + " raised");
  }

  /** Less than a tenth of the link's slow flows avoid the spine. */
  @Test
  void confirmsAMilderFaultOfAHostLinkWhileASpineIsLossy() {
    runWindows(16, HEALTHY);
    runLossySpineWithMilderFault(flow -> flow.hasHost(7));
    assertConfirmedBesideSpine("host7");
  }

  /** The rack's other uplink leads to the lossy spine, so both of its uplinks are slow. */
  @Test
  void confirmsAMilderFaultOnTheOnlyUplinkThatAvoidsALossySpine() {
    String uplink = TestFabric.getUplinkId(2, 0);
    useTwoSpines();
    runLossySpineWithMilderFault(flow -> flow.crosses(uplink));
    assertConfirmedBesideSpine(uplink);
  }

  @Test
  void namesNothingIfBothSpinesHaveTheSameTimeouts() {
    useTwoSpines();
    runWindows(
        FAULT_WINDOW_COUNT, flow -> flow.durationMs += fabric.random.nextDouble() < 0.15 ? 200 : 0);
    assertThat(listAdvisories(fabric.verdicts)).isEmpty();
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void namesARackWhoseHostLinksAreAllDead() {
    // With fewer busy hosts than uplinks, the host links explain the rack's flows.
    fabric.isGenerated = flow -> IntStream.range(15, 18).noneMatch(flow::hasHost);
    fabric.runWindows(12, HEALTHY);
    fabric.isGenerated = fabric.isGenerated.and(flow -> flow.source / HOSTS_PER_RACK != 2);
    fabric.runWindows(
        FAULT_WINDOW_COUNT, flow -> flow.isStalled = flow.destination / HOSTS_PER_RACK == 2);
    assertOnlySwitch(fabric.verdicts, "rack2");
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void namesADeadRackSwitchThatExportsNothing() {
    fabric.runWindows(12, HEALTHY).silentRack = 2;
    fabric.runWindows(
        FAULT_WINDOW_COUNT, flow -> flow.isStalled = flow.destination / HOSTS_PER_RACK == 2);
    assertOnlySwitch(fabric.verdicts, "rack2");
  }

  @Test
  void namesNoRackSwitchThatOnlyStopsExporting() {
    fabric.runWindows(12, HEALTHY).silentRack = 2;
    assertThat(listAdvisories(fabric.runWindows(FAULT_WINDOW_COUNT, HEALTHY).verdicts)).isEmpty();
  }

  @Test
  void namesTheDeadSwitchOfAPairAndNotItsPartner() {
    RedundantFabric paired = new RedundantFabric(2).runWindows(12, RedundantFabric.HEALTHY);
    paired.runWindows(
        FAULT_WINDOW_COUNT,
        flow -> {
          flow.isStalled = crossesFirstLeaf(flow.data) || crossesFirstLeaf(flow.acks);
          flow.isExported = flow.data.hops().getFirst().leaf() != 0;
        });
    assertOnlySwitch(paired.verdicts, "t0");
    assertThat(paired.listAlarmChanges()).isEmpty();
  }

  private void assertConfirmedBesideSpine(String link) {
    assertThat(fabric.verdicts)
        .flatMap(Verdict::advisoryChanges)
        .filteredOn(change -> change.cause() != AdvisoryCause.SWITCH && change.confirmed() != null)
        .extracting(AdvisoryChange::links)
        .containsExactly(List.of(link));
    assertConfirmedSwitch(fabric.verdicts, "spine1");
    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  private void useTwoSpines() {
    fabric.isGenerated = flow -> !crossesSpine(flow, 2) && !crossesSpine(flow, 3);
    runWindows(16, HEALTHY);
  }

  /** Makes up for the flows that {@link #useTwoSpines} leaves out. */
  private void runWindows(int windowCount, Consumer<Flow> impairment) {
    for (int window = 0; window < windowCount; window++) {
      fabric.extraFlows.addAll(fabric.createFlows(5000, HEALTHY));
      fabric.runWindows(1, impairment);
    }
  }

  private void runLossySpineWithMilderFault(Predicate<Flow> crossesFault) {
    runWindows(8, addTimeouts(0.9));
    runWindows(FAULT_WINDOW_COUNT, addTimeouts(0.9).andThen(addTimeouts(crossesFault, 0.05)));
  }

  private Consumer<Flow> addTimeouts(double timeoutShare) {
    return addTimeouts(flow -> crossesSpine(flow, 1), timeoutShare);
  }

  private Consumer<Flow> addTimeouts(Predicate<Flow> crossesFault, double timeoutShare) {
    return flow ->
        flow.durationMs +=
            (crossesFault.test(flow) && fabric.random.nextDouble() < timeoutShare) ? 200 : 0;
  }

  private static boolean crossesSpine(Flow flow, int spine) {
    return IntStream.range(0, TestFabric.RACK_COUNT)
        .anyMatch(rack -> flow.crosses(TestFabric.getUplinkId(rack, spine)));
  }

  private static boolean crossesFirstLeaf(RedundantFabric.Path path) {
    return path.hops().stream().anyMatch(hop -> hop.leaf() == 0);
  }

  /** Asserts that all advisories name {@code device}, and that one of them is confirmed. */
  private static void assertOnlySwitch(List<Verdict> verdicts, String device) {
    assertThat(listAdvisories(verdicts)).containsOnly("SWITCH " + device);
    assertConfirmedSwitch(verdicts, device);
  }

  /** Asserts one open advisory of a switch, which only its confirmation may have superseded. */
  private static void assertConfirmedSwitch(List<Verdict> verdicts, String device) {
    List<String> changes =
        verdicts.stream()
            .flatMap(verdict -> verdict.advisoryChanges().stream())
            .filter(change -> change.cause() == AdvisoryCause.SWITCH)
            .map(
                change ->
                    change.reason() == null
                        ? change.device() + (change.confirmed() == null ? "" : " confirmed")
                        : change.reason().name())
            .toList();
    String confirmed = device + " confirmed";
    assertThat(changes).isIn(List.of(confirmed), List.of(device, "CONFIRMED", confirmed));
  }

  /** Returns each raised advisory as its cause and its device. */
  private static List<String> listAdvisories(List<Verdict> verdicts) {
    return verdicts.stream()
        .flatMap(verdict -> verdict.advisoryChanges().stream())
        .filter(change -> change.reason() == null)
        .map(change -> change.cause() + " " + change.device())
        .toList();
  }
}
