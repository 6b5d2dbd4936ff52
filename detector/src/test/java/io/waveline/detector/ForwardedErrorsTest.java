package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.getUplinkId;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Topology;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.InterfaceCounters;
import io.waveline.window.Maintenance;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Input errors without slow flows, on links that one cut-through spine connects. */
@Tag("integration")
class ForwardedErrorsTest {
  private static final String UPLINK = getUplinkId(2, 1);
  private static final int FRAMES_PER_WINDOW = 1_000_000;
  private static final int FRAME_OCTETS = 1000;
  private static final int NEVER = 0;

  private final TestFabric fabric = new TestFabric();
  private final Topology topology = fabric.createContext().topology();
  private final Map<Integer, Double> errorRateByDirectedLink = new HashMap<>();
  private final int[] errorCounts = new int[topology.getDirectedLinkCount()];
  private final int[] sequences = new int[topology.getSwitchCount()];
  private int spinePollingWindows = 2;
  private int rackPollingWindows = 2;

  /** The window within their polling interval in which all racks but the first are polled. */
  private int rackPhase;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 6})
  void raisesAnAlarmOnlyForTheLinkThatDamagesTheFrames(int pollingWindows) {
    spinePollingWindows = pollingWindows;
    runWindows(13);
    damageFrames(0, 1, 3, 4, 5);
    assertThat(runWindows(16)).containsExactly(UPLINK + " raised");
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 13, 17})
  void waitsForTheSamplesOfASlowlyPolledSwitchThatForwardsAllErrorsOverOneLink(int onsetWindow) {
    spinePollingWindows = 6;
    runWindows(onsetWindow);
    damageFrames(0);
    assertThat(runWindows(16)).containsExactly(UPLINK + " raised");
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 3", "6, 1", "6, 3", "6, 5"})
  void raisesNoAlarmForForwardedErrorsThatAreReportedAfterTheRepair(int spineWindows, int phase) {
    spinePollingWindows = spineWindows;
    rackPollingWindows = 6;
    rackPhase = phase;
    runWindows(13);
    damageFrames(0, 1);
    runWindows(24 + phase);
    errorRateByDirectedLink.clear();
    assertThat(runWindows(14))
        .filteredOn(change -> change.endsWith("raised"))
        .containsExactly(UPLINK + " raised");
  }

  @Test
  void raisesNoAlarmWhenLikeErrorsEndOnTheLinksOfASwitchWithoutCounters() {
    spinePollingWindows = NEVER;
    rackPollingWindows = 6;
    rackPhase = 1;
    runWindows(14);
    damageFrames(0, 1);
    runWindows(24);
    errorRateByDirectedLink.clear();
    assertThat(runWindows(14)).isEmpty();
  }

  @Test
  void raisesNoAlarmForLikeErrorsOnTheLinksOfASwitchWithoutCounters() {
    spinePollingWindows = NEVER;
    runWindows(13);
    damageFrames(0, 1, 3, 4, 5);
    assertThat(runWindows(16)).isEmpty();
  }

  @Test
  void raisesAnAlarmForALaterLinkWithMoreErrorsThanItsSwitchReceived() {
    runWindows(13);
    errorRateByDirectedLink.put(2 * topology.findLink(UPLINK), 0.002);
    errorRateByDirectedLink.put(2 * topology.findLink(getUplinkId(0, 1)) + 1, 0.02);
    assertThat(runWindows(16))
        .containsExactlyInAnyOrder(UPLINK + " raised", getUplinkId(0, 1) + " raised");
  }

  @Test
  void raisesAlarmsForTwoLinksOfASwitchThatReceivedNoErrors() {
    runWindows(13);
    errorRateByDirectedLink.put(2 * topology.findLink(UPLINK) + 1, 0.01);
    errorRateByDirectedLink.put(2 * topology.findLink(getUplinkId(0, 1)) + 1, 0.01);
    assertThat(runWindows(6))
        .containsExactlyInAnyOrder(UPLINK + " raised", getUplinkId(0, 1) + " raised");
  }

  @Test
  void linkInMaintenanceStillExplainsTheErrorsThatASwitchForwards() {
    runWindows(13);
    startMaintenance(60_000);
    damageFrames(0);
    assertThat(runWindows(12)).isEmpty();
    errorRateByDirectedLink.clear();
    assertThat(runWindows(8)).isEmpty();
  }

  @Test
  void errorsThatOutlastAMaintenanceRaiseAnAlarmOnlyForTheirLink() {
    runWindows(13);
    startMaintenance(60_000);
    damageFrames(0);
    assertThat(runWindows(20)).containsExactly(UPLINK + " raised");
  }

  private void startMaintenance(long durationMs) {
    long startMs = fabric.getWindowStartMs();
    fabric.maintenance.add(
        new Maintenance("", UPLINK, null, null, "test", startMs, startMs + durationMs));
  }

  /** The uplink damages 3% of its frames, and the spine forwards them to {@code racks}. */
  private void damageFrames(int... racks) {
    errorRateByDirectedLink.put(2 * topology.findLink(UPLINK), 0.03);
    for (int rack : racks) {
      errorRateByDirectedLink.put(
          2 * topology.findLink(getUplinkId(rack, 1)) + 1, 0.03 / racks.length);
    }
  }

  /** Returns all alarm changes. */
  private List<String> runWindows(int windowCount) {
    for (int remaining = windowCount; remaining > 0; remaining--) {
      int window = fabric.verdicts.size();
      errorRateByDirectedLink.forEach(
          (link, rate) -> errorCounts[link] += (int) (rate * FRAMES_PER_WINDOW));
      for (int port = 0; port < topology.getDirectedLinkCount(); port++) {
        int device = topology.getSourceDevice(port);
        int period = topology.getTier(device) == 1 ? rackPollingWindows : spinePollingWindows;
        int phase = (topology.getTier(device) == 1 && device != 0) ? rackPhase : 0;
        if (!topology.isHost(device) && period != NEVER && window % period == phase) {
          fabric.extraMessages.add(createSample(port, window));
        }
      }
      fabric.runWindows(1, HEALTHY);
    }
    return fabric.listAlarmChanges();
  }

  private byte[] createSample(int port, int window) {
    int device = topology.getSourceDevice(port);
    IpAddress agent = topology.getDevice(device).address();
    int frameCount = window * FRAMES_PER_WINDOW;
    long octetCount = (long) frameCount * FRAME_OCTETS;
    FlowMessageWriter message =
        new FlowMessageWriter()
            .start(
                ExportProtocol.SFLOW5,
                agent.high(),
                agent.low(),
                0,
                1,
                sequences[device]++,
                fabric.getWindowStartMs());
    message.addCounters(
        new InterfaceCounters(
            topology.getSourceIfindex(port),
            window,
            (long) (1e9 * topology.getSpeedGbps(port >> 1)),
            InterfaceCounters.UP,
            octetCount,
            frameCount,
            0,
            errorCounts[port ^ 1],
            octetCount,
            frameCount,
            0,
            0));
    return message.finish().toByteArray();
  }
}
