package io.waveline.detector;

import static io.waveline.detector.AdvisoryTest.listAdvisoryChanges;
import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.slowLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import io.waveline.window.Parallelism;
import io.waveline.window.verdict.AdvisoryFeed;
import io.waveline.window.verdict.WindowLine;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A confirmed advisory through topology changes, incomplete windows and an upgrade. */
@Tag("integration")
class ConfirmedAdvisoryFeedTest {
  private static final String HOST_LINK = "host20";
  private static final String UPLINK = TestFabric.getUplinkId(4, 1);
  private static final Consumer<Flow> BLOCKED_HOST = flow -> flow.isStalled = flow.hasHost(20);
  private static final List<String> CONFIRMATION_EVENTS =
      List.of("A1 1 [host20] null null", "A1 2 [host20] CONFIRMED null", "A2 1 [host20] null true");

  private final TestFabric fabric = new TestFabric().runWindows(14, HEALTHY);

  @Test
  void staysOpenThroughRenumberedLinksAndIncompleteWindows() {
    fabric.runWindows(8, BLOCKED_HOST).idleHostCount = 3;
    fabric.runWindows(4, BLOCKED_HOST).silentRack = 5;
    fabric.runWindows(4, BLOCKED_HOST).silentRack = -1;

    assertThat(listFeedEvents(fabric.runWindows(4, BLOCKED_HOST))).isEqualTo(CONFIRMATION_EVENTS);
    assertThat(listFeedEvents(fabric.runWindows(24, HEALTHY)))
        .hasSize(4)
        .endsWith("A2 2 [host20] RECOVERED null");
  }

  @Test
  void isSupersededWhenItsLinkIdPassesToAnotherCable() {
    fabric.runWindows(8, BLOCKED_HOST).hostLinkIdOffset = 1;

    assertThat(listFeedEvents(fabric.runWindows(8, BLOCKED_HOST)))
        .startsWith(CONFIRMATION_EVENTS.toArray(String[]::new))
        .contains("A2 2 [host20] DRAINED null");
    assertThat(fabric.listConfirmedLinks()).containsExactly(HOST_LINK, "host21");
  }

  @Test
  void confirmsNothingAndRaisesNoAlarmUntilTheWindowsAreComplete() {
    Consumer<Flow> faults = slowLink(HOST_LINK).andThen(slowLink(UPLINK));
    fabric.runWindows(2, faults).silentRack = 0;
    fabric.runWindows(8, faults).silentRack = -1;
    assertThat(fabric.verdicts.subList(16, 24))
        .allMatch(verdict -> verdict.window().status() != WindowLine.Status.COMPLETE);
    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listConfirmedLinks()).isEmpty();

    fabric.runWindows(8, faults);
    assertThat(fabric.listAlarmChanges()).containsExactly(UPLINK + " raised");
    assertThat(fabric.listConfirmedLinks()).containsExactly(HOST_LINK);
  }

  @Test
  void hasTheSameDigestsOnOneAndOnSeveralThreads() {
    TestFabric threaded = new TestFabric().runWindows(14, HEALTHY);
    threaded.parallelism = new Parallelism(ForkJoinPool.commonPool(), 4);
    Consumer<Flow> faults =
        BLOCKED_HOST.andThen(slowLink(UPLINK)).andThen(slowLink(TestFabric.getUplinkId(4, 2)));

    assertThat(threaded.runWindows(9, faults).verdicts)
        .extracting(verdict -> verdict.window().digest())
        .isEqualTo(
            fabric.runWindows(9, faults).verdicts.stream()
                .map(verdict -> verdict.window().digest())
                .toList());
    assertThat(fabric.listConfirmedLinks()).containsExactly(HOST_LINK);
    assertThat(fabric.listAlarmChanges())
        .containsExactlyInAnyOrder(UPLINK + " raised", TestFabric.getUplinkId(4, 2) + " raised");
  }

  /** The release wrote the file after the same 20 windows, with an alarm and an advisory. */
  @Test
  void keepsTheHostAlarmAndConfirmsTheAdvisoryOfAnEarlierRelease() throws IOException {
    Consumer<Flow> faults =
        BLOCKED_HOST.andThen(
            TestFabric.delayFlows(
                flow ->
                    flow.source / TestFabric.HOSTS_PER_RACK == 4
                        ? flow.sendsDataOver(UPLINK)
                        : flow.sendsAcksOver(UPLINK)));
    TestFabric upgraded = new TestFabric();
    upgraded.samplingInterval = 100;
    upgraded.runWindows(14, HEALTHY).runWindows(6, faults);
    upgraded.loadCheckpoint("checkpoint-e9d04f72-advisory.gz");

    upgraded.runWindows(8, faults).runWindows(24, HEALTHY);

    upgraded.verdicts.subList(0, 20).clear();
    String advisory = "SUSPECTED_FAULT [" + UPLINK + "]";
    assertThat(listAdvisoryChanges(upgraded))
        .containsExactly(advisory + " CONFIRMED", advisory + " raised", advisory + " RECOVERED");
    assertThat(upgraded.listAlarmChanges()).containsExactly(HOST_LINK + " RECOVERED");
  }

  private static List<String> listFeedEvents(TestFabric run) {
    AdvisoryFeed feed = new AdvisoryFeed();
    return run.verdicts.stream()
        .flatMap(verdict -> feed.apply(verdict.window(), verdict.advisoryChanges()).stream())
        .map(
            event ->
                "%s %d %s %s %s"
                    .formatted(
                        event.id(),
                        event.sequence(),
                        event.links(),
                        event.reason(),
                        event.confirmed()))
        .toList();
  }
}
