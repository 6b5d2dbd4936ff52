package io.waveline.detector;

import static io.waveline.detector.AdvisoryTest.listAdvisoryChanges;
import static io.waveline.detector.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.EcmpHash;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.InterfaceCounters;
import io.waveline.flow.InterfaceName;
import io.waveline.window.verdict.InputProblem;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A rack with an opaque hash has exchanged the ifindexes of its ports to spine1 and spine2, so
 * every record of a fault on the second link names the first.
 */
@Tag("integration")
class StaleIfindexesTest {
  private static final String HEALTHY_LINK = TestFabric.getUplinkId(2, 1);
  private static final String FAULTY_LINK = TestFabric.getUplinkId(2, 2);

  private final TestFabric fabric = new TestFabric();
  private int sequence;

  @BeforeEach
  void nameUplinks() {
    fabric.statedHash = EcmpHash.OPAQUE;
    fabric.uplinkName = spine -> "Ethernet1/" + spine;
    fabric.workerCount = 2;
  }

  @Test
  void namesASetWithTheFaultyLinkLongAfterTheReport() {
    sendNames(startMessage(ExportProtocol.IPFIX), "Et1/2", "Et1/1");

    runFault();

    assertOnlyASetIsNamed();
    assertThat(fabric.listProblemSubjects(InputProblem.Kind.STALE_IFINDEXES))
        .containsExactly("rack2 Et1/2", "rack2 Et1/1");
  }

  @Test
  void countersOfAStaleUplinkRaiseNoAlarm() {
    reducePortSpeed(102, new InterfaceName(102, "Et1/2"), new InterfaceName(103, "Et1/1"));

    assertThat(fabric.listAlarmChanges()).isEmpty();
  }

  @Test
  void countersOfAStaleHostPortNameBothHostsLinks() {
    int host = 2 * TestFabric.HOSTS_PER_RACK;
    fabric.hostPortName = index -> "swp" + index;

    reducePortSpeed(
        1, new InterfaceName(1, "swp" + (host + 1)), new InterfaceName(2, "swp" + host));

    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(listAdvisoryChanges(fabric))
        .singleElement()
        .asString()
        .contains("LINK_SET", "host" + host, "host" + (host + 1));
  }

  @Test
  void correctedInventoryRestoresAlarms() {
    sendNames(startMessage(ExportProtocol.IPFIX), "Et1/2", "Et1/1");
    fabric.runWindows(2, HEALTHY);
    fabric.uplinkName = spine -> "Ethernet1/" + (3 - spine);

    runFault();

    assertThat(fabric.listAlarmChanges()).hasSize(1);
    assertThat(fabric.listProblemSubjects(InputProblem.Kind.STALE_IFINDEXES)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "102, Ethernet1/1, false",
    "102, ethernet1/1, false",
    "102, Eth1/1, false",
    "102, swp7, false",
    "102, Ethernet7, false",
    "999, Management1, false",
    "999, eth1/1, false",
    "102, Ethernet1/2, true",
    "102, Et1/7, true",
    "999, Ethernet1/1, true"
  })
  void reportsOnlyANameThatContradictsTheInventory(int ifindex, String name, boolean isStale) {
    fabric.extraMessages.add(
        startMessage(ExportProtocol.IPFIX)
            .addInterfaceName(new InterfaceName(ifindex, name))
            .finish()
            .toByteArray());

    fabric.runWindows(2, HEALTHY);

    assertThat(fabric.listProblemSubjects(InputProblem.Kind.STALE_IFINDEXES))
        .hasSize(isStale ? 1 : 0);
  }

  @Test
  void endsAnEarlierAlarmOnceTheNamesContradictTheInventory() {
    runFault();
    assertThat(fabric.listAlarmChanges()).containsExactly(HEALTHY_LINK + " raised");

    sendNames(startMessage(ExportProtocol.IPFIX), "Et1/2", "Et1/1");
    fabric.runWindows(36, TestFabric.slowLink(HEALTHY_LINK));

    assertThat(fabric.listProblemSubjects(InputProblem.Kind.STALE_IFINDEXES)).hasSize(2);
    assertThat(fabric.listAlarmChanges())
        .as("alarm changes of the healthy link")
        .containsExactly(HEALTHY_LINK + " raised", HEALTHY_LINK + " RELOCALIZED");
    assertThat(listAdvisoryChanges(fabric))
        .last()
        .asString()
        .contains("LINK_SET", FAULTY_LINK, "raised");
  }

  @Test
  void endsAnEarlierAlarmFromTheCountersOfAStaleHostPort() {
    int host = 2 * TestFabric.HOSTS_PER_RACK;
    fabric.hostPortName = index -> "swp" + index;
    reducePortSpeed(
        1, new InterfaceName(1, "swp" + host), new InterfaceName(2, "swp" + (host + 1)));
    assertThat(fabric.listAlarmChanges()).containsExactly("host12 raised");

    sendSwappedHostPortNames(host);
    fabric.runWindows(2, HEALTHY);

    assertThat(fabric.listAlarmChanges()).containsExactly("host12 raised", "host12 RELOCALIZED");
  }

  @Test
  void keepsTheAlarmOfAHostLinkThatAddressesIdentify() {
    fabric.promoteConfirmedFaults().workerCount = 1;
    fabric.hostPortName = index -> "swp" + index;
    fabric.runWindows(24, HEALTHY).runWindows(12, TestFabric.slowLink("host12"));

    sendSwappedHostPortNames(12);
    fabric.runWindows(4, TestFabric.slowLink("host12"));

    assertThat(fabric.listProblemSubjects(InputProblem.Kind.STALE_IFINDEXES)).hasSize(2);
    assertThat(fabric.listAlarmChanges()).containsExactly("host12 raised");
  }

  private void sendSwappedHostPortNames(int host) {
    fabric.extraMessages.add(
        startMessage(ExportProtocol.IPFIX)
            .addInterfaceName(new InterfaceName(1, "swp" + (host + 1)))
            .addInterfaceName(new InterfaceName(2, "swp" + host))
            .finish()
            .toByteArray());
  }

  private void reducePortSpeed(int ifindex, InterfaceName first, InterfaceName second) {
    for (int sample = 1; sample <= 8; sample++) {
      long speedBps = sample <= 3 ? 40_000_000_000L : 5_000_000_000L;
      long octets = sample * 1_000_000_000L;
      int packets = sample * 1_000_000;
      InterfaceCounters counters =
          new InterfaceCounters(
              ifindex,
              sample,
              speedBps,
              InterfaceCounters.UP,
              octets,
              packets,
              0,
              0,
              octets,
              packets,
              0,
              0);
      FlowMessageWriter message = startMessage(ExportProtocol.SFLOW5).addCounters(counters);
      fabric.extraMessages.add(
          message.addInterfaceName(first).addInterfaceName(second).finish().toByteArray());
      fabric.runWindows(4, HEALTHY);
    }
  }

  private void runFault() {
    fabric.runWindows(12, HEALTHY).runWindows(8, TestFabric.slowLink(HEALTHY_LINK));
  }

  private void assertOnlyASetIsNamed() {
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(listAdvisoryChanges(fabric))
        .singleElement()
        .asString()
        .contains("LINK_SET", FAULTY_LINK);
  }

  private FlowMessageWriter startMessage(ExportProtocol protocol) {
    IpAddress rack = TestFabric.getExporterAddress(2);
    return new FlowMessageWriter()
        .start(protocol, rack.high(), rack.low(), 0, 1, sequence++, fabric.getWindowStartMs());
  }

  private void sendNames(FlowMessageWriter message, String nameOf102, String nameOf103) {
    message.addInterfaceName(new InterfaceName(102, nameOf102));
    message.addInterfaceName(new InterfaceName(103, nameOf103));
    fabric.extraMessages.add(message.finish().toByteArray());
  }
}
