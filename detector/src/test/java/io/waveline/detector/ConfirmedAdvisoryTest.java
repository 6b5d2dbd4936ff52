package io.waveline.detector;

import static io.waveline.detector.AdvisoryTest.listAdvisoryChanges;
import static io.waveline.detector.TestFabric.HEALTHY;
import static io.waveline.detector.TestFabric.LONG_LASTING_WINDOWS;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.TestFabric.Flow;
import io.waveline.window.verdict.Signature;
import io.waveline.window.verdict.Verdict;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Which impairments of a host link are confirmed, and which of those the settings promote. */
@Tag("integration")
class ConfirmedAdvisoryTest {
  private static final int HOST = 20;
  private static final String HOST_LINK = "host" + HOST;

  private final TestFabric fabric = new TestFabric();

  @Test
  void confirmsACeilingOfAHostOrItsLinkAfterTenMinutes() {
    Consumer<Flow> ceiling =
        flow -> flow.durationMs += flow.destination == HOST ? (double) flow.octets / 10_000 : 0;
    String advisory = "HOST_OR_LINK [" + HOST_LINK + "]";
    fabric.promoteConfirmedFaults().runWindows(12, HEALTHY).runWindows(108, ceiling);
    assertThat(listAdvisoryChanges(fabric)).containsExactly(advisory + " raised");

    fabric.runWindows(24, ceiling).assertOnlyConfirmed(HOST_LINK);
    assertThat(listAdvisoryChanges(fabric))
        .isEqualTo(AdvisoryTest.listConfirmationChanges(advisory));
  }

  @Test
  void endsTheAdvisoryOfARecoveredSwitchBesideTheFaultOfOnePort() {
    int rack = HOST / TestFabric.HOSTS_PER_RACK;
    fabric.runWindows(12, HEALTHY);
    fabric.runWindows(
        12,
        flow -> {
          boolean crossesRack =
              flow.source / TestFabric.HOSTS_PER_RACK == rack
                  || flow.destination / TestFabric.HOSTS_PER_RACK == rack;
          flow.durationMs += (crossesRack && fabric.random.nextInt(6) == 0) ? 200 : 0;
        });
    fabric.runWindows(48, TestFabric.slowLink(HOST_LINK));

    List<String> changes = listAdvisoryChanges(fabric);
    assertThat(changes)
        .filteredOn(change -> change.startsWith("SWITCH"))
        .last()
        .asString()
        .endsWith("RELOCALIZED");
    assertThat(changes)
        .filteredOn(change -> !change.startsWith("SWITCH"))
        .isEqualTo(AdvisoryTest.listConfirmationChanges("SUSPECTED_FAULT [" + HOST_LINK + "]"));
  }

  @Test
  void neverConfirmsASlowHost() {
    fabric.isGenerated = flow -> flow.key.sourcePort() % 3 == 0;
    fabric.runWindows(30, HEALTHY).runWindows(LONG_LASTING_WINDOWS + 12, SlowHostTest.slowHost(6));

    assertThat(listAdvisoryChanges(fabric))
        .containsExactly("HOST_OR_LINK [" + HOST_LINK + "] raised");
  }

  @Test
  void statesTheSignatureThatAnotherPromotionLeavesAnAdvisory() {
    fabric.promoteSignatures(Signature.HOST_LOSS, Signature.CORE_SLOWDOWN);
    fabric.runWindows(12, HEALTHY).runWindows(6, TestFabric.slowLink(HOST_LINK));

    fabric.assertOnlyConfirmed(HOST_LINK);
    assertThat(fabric.verdicts)
        .flatMap(Verdict::advisoryChanges)
        .last()
        .satisfies(
            change -> assertThat(change.summary()).contains("its signature is host_slowdown"));
  }

  @Test
  void raisesAnAlarmForAPromotedSignature() {
    fabric.promoteSignatures(Signature.HOST_SLOWDOWN);
    fabric.runWindows(12, HEALTHY).runWindows(6, TestFabric.slowLink(HOST_LINK));

    assertThat(fabric.listAlarmChanges()).containsExactly(HOST_LINK + " raised");
    assertThat(fabric.listConfirmedLinks()).isEmpty();
  }
}
