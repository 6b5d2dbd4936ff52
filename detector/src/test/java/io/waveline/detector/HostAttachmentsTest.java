package io.waveline.detector;

import static io.waveline.detector.AdvisoryTest.listAdvisoryChanges;
import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.HOSTS_PER_RACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.window.verdict.InputProblem;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Half of a host's flows take one link, which drops some of them. */
class HostAttachmentsTest {
  private static final int HOST = 20;
  private static final int UNLISTED_IFINDEX = 40;

  private final TestFabric fabric = new TestFabric();

  @Test
  void raisesOnlyAnAdvisoryIfFlowsEnterByAnUnlistedPort() {
    fabric.ingressIfindex =
        flow ->
            flow.source == HOST && usesFaultyLink(flow) ? UNLISTED_IFINDEX : getListedIfindex(flow);
    assertAdvisoryWithoutAlarm();
  }

  @Test
  void raisesOnlyAnAdvisoryIfAnotherRackExportsTheFlows() {
    fabric.exportingRack =
        flow -> flow.source == HOST && usesFaultyLink(flow) ? 0 : flow.source / HOSTS_PER_RACK;
    fabric.reportsInterfaces = false;
    assertAdvisoryWithoutAlarm();
  }

  @Test
  void addsACaveatIfFlowsEnterByThePortOfAnotherHost() {
    fabric.promoteConfirmedFaults();
    fabric.ingressIfindex = flow -> getListedIfindex(flow) + (flow.source == HOST ? 1 : 0);
    runFault();
    assertThat(fabric.verdicts.stream().flatMap(verdict -> verdict.alarmChanges().stream()))
        .singleElement()
        .satisfies(alarm -> assertThat(alarm.caveat()).contains("another host"));
    assertThat(listContradictedHosts()).containsExactly("host20");
  }

  @Test
  void confirmsTheFaultIfTheSwitchReportsAVlanInterfaceForAllHosts() {
    fabric.ingressIfindex = _ -> UNLISTED_IFINDEX;
    runFault();
    fabric.assertOnlyConfirmed("host20");
    assertThat(listContradictedHosts()).isEmpty();
  }

  /** The unlisted link ends at rack 0, which has all peers of the host and so is on every path. */
  @Test
  void raisesNoAlarmIfTheFlowsEnterTheDestinationsSwitchByAnUnlistedPort() {
    fabric.isGenerated =
        flow ->
            !flow.hasHost(HOST)
                || flow.source / HOSTS_PER_RACK == 0
                || flow.destination / HOSTS_PER_RACK == 0;
    fabric.exportingRack =
        flow -> flow.source == HOST && usesFaultyLink(flow) ? 0 : flow.source / HOSTS_PER_RACK;
    fabric.ingressIfindex =
        flow ->
            flow.source == HOST && usesFaultyLink(flow) ? UNLISTED_IFINDEX : getListedIfindex(flow);
    fabric.reportsInterfaces = false;

    assertAdvisoryWithoutAlarm();
  }

  @Test
  void confirmsTheFaultIfAllRemoteFlowsEnterTheDestinationsSwitchByAnUnlistedBundle() {
    fabric.exportingRack = flow -> flow.destination / HOSTS_PER_RACK;
    fabric.ingressIfindex =
        flow ->
            flow.source / HOSTS_PER_RACK == flow.destination / HOSTS_PER_RACK
                ? getListedIfindex(flow)
                : UNLISTED_IFINDEX;
    fabric.reportsInterfaces = false;

    runFault();

    fabric.assertOnlyConfirmed("host20");
    assertThat(listContradictedHosts()).isEmpty();
  }

  @Test
  void endsAnEarlierAlarmOnceTheRecordsShowAnUnlistedPort() {
    fabric.promoteConfirmedFaults();
    runFault();
    fabric.ingressIfindex =
        flow ->
            flow.source == HOST && usesFaultyLink(flow) ? UNLISTED_IFINDEX : getListedIfindex(flow);

    fabric.runWindows(16, HostAttachmentsTest::blockSomeFlows);

    assertThat(fabric.listAlarmChanges()).containsExactly("host20 raised", "host20 RELOCALIZED");
    assertThat(listAdvisoryChanges(fabric)).endsWith("HOST_OR_LINK [host20] raised");
  }

  private void assertAdvisoryWithoutAlarm() {
    runFault();
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(listAdvisoryChanges(fabric)).containsExactly("HOST_OR_LINK [host20] raised");
    assertThat(listContradictedHosts()).containsExactly("host20");
  }

  private void runFault() {
    fabric.runWindows(24, HEALTHY).runWindows(16, HostAttachmentsTest::blockSomeFlows);
  }

  private static void blockSomeFlows(TestFabric.Flow flow) {
    flow.isStalled = usesFaultyLink(flow) && flow.key.sourcePort() % 3 == 0;
  }

  private static boolean usesFaultyLink(TestFabric.Flow flow) {
    return flow.hasHost(HOST) && flow.key.sourcePort() % 2 == 0;
  }

  private static int getListedIfindex(TestFabric.Flow flow) {
    return flow.source % HOSTS_PER_RACK + 1;
  }

  private List<String> listContradictedHosts() {
    return fabric.listProblemSubjects(InputProblem.Kind.CONTRADICTED_HOSTS);
  }
}
