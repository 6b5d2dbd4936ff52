package io.waveline.detector;

import static io.waveline.detector.RedundantFabric.HEALTHY;
import static io.waveline.detector.RedundantFabric.blockLink;
import static io.waveline.detector.RedundantFabric.delayLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.Windows;
import io.waveline.window.Maintenance;
import io.waveline.window.verdict.AdvisoryChange;
import io.waveline.window.verdict.AdvisoryReason;
import io.waveline.window.verdict.UnmonitoredLinks;
import io.waveline.window.verdict.Verdict;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The maintenance and shutdown of one cable of a bundle. Only the leaves export, and only what
 * hosts send.
 */
@Tag("integration")
final class MaintainedCablesTest {
  private static final String MEMBER = "t2-s1-0";
  private static final String SIBLING = "t2-s1-1";

  private final RedundantFabric fabric = new RedundantFabric(1);

  @Test
  void faultOnTheSiblingOfAShutDownMemberIsNamed() {
    fabric.runWindows(14, HEALTHY).downLinks.add(MEMBER);
    startMaintenance(MEMBER, 100);
    fabric.runWindows(4, HEALTHY).runUntilAlarmChange(delayLink(SIBLING + " down"));

    assertThat(fabric.listAlarmChanges()).containsExactly(SIBLING + " raised");
  }

  @Test
  void siblingThatTheRecordsDoNotTellFromTheMemberIsUnmonitored() {
    fabric.reportsMembers = false;
    fabric.runWindows(14, HEALTHY);
    startMaintenance(MEMBER, 100);
    fabric.runWindows(12, delayLink(SIBLING));

    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listAdvisories()).isEmpty();
    assertThat(listLinksUnmonitoredForMaintenance()).contains(MEMBER, SIBLING);
    assertThat(fabric.verdicts.getLast().window().findings().suspects()).isEmpty();
  }

  @Test
  void shutdownOfAFaultyMemberLeavesNoEvidenceAgainstItsSibling() {
    fabric.runWindows(14, HEALTHY).runWindows(12, delayLink(MEMBER + " down"));
    fabric.downLinks.add(MEMBER);
    startMaintenance(MEMBER, 100);
    fabric.runWindows(20, HEALTHY);

    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listAdvisories())
        .containsExactly("LINK_SET [%s, %s]".formatted(MEMBER, SIBLING));
  }

  @Test
  void blackholeThatLooksLikeAnIdleCableBlamesNoSibling() {
    fabric.runWindows(14, HEALTHY);
    startMaintenance("h7-0", 100);
    fabric.runWindows(24, blockLink("h7-0"));

    assertThat(fabric.listAlarmChanges()).isEmpty();
    assertThat(fabric.listAdvisories()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {MEMBER, "h7-0"})
  void alarmEndsAsDrainedOnceTheCableIsShutDown(String link) {
    fabric.runWindows(14, HEALTHY).runUntilAlarmChange(delayLink(link));
    startMaintenance(link, 100);
    fabric.runWindows(10, delayLink(link));
    assertThat(fabric.listAlarmChanges()).containsExactly(link + " raised");

    fabric.downLinks.add(link);
    fabric.runWindows(10, HEALTHY);

    assertThat(fabric.listAlarmChanges()).containsExactly(link + " raised", link + " DRAINED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void advisoryEndsAsDrainedOnceTheFaultyMemberIsShutDown(boolean isInMaintenance) {
    fabric.runWindows(14, HEALTHY).runWindows(12, delayLink(MEMBER + " down"));
    fabric.downLinks.add(MEMBER);
    startMaintenance(MEMBER, isInMaintenance ? 100 : 0);
    fabric.runWindows(24, HEALTHY);

    assertThat(fabric.verdicts)
        .flatExtracting(Verdict::advisoryChanges)
        .extracting(AdvisoryChange::reason)
        .containsExactly(null, AdvisoryReason.DRAINED);
  }

  /** A blackhole has no samples either, but its flows do not move to the sibling. */
  @ParameterizedTest
  @CsvSource({"t2-s1-0, 0", "h7-0, 10"})
  void blackholeInMaintenanceEndsAsDrainedOnlyAfterItsShutdown(
      String link, int sampledAttemptPercent) {
    fabric.isPacketSampled = true;
    Consumer<RedundantFabric.Flow> blackhole =
        flow -> {
          flow.isAttempt = flow.crossesLink(link);
          flow.isExported = !flow.isAttempt || flow.key.sourcePort() % 100 < sampledAttemptPercent;
        };
    fabric.runWindows(14, HEALTHY).runWindows(12, blackhole);
    assertThat(fabric.listAlarmChanges() + " " + fabric.listAdvisories()).contains(link);

    startMaintenance(link, 100);
    fabric.runWindows(18, blackhole);
    assertThat(listEndReasons())
        .as("reasons while the cable is in service")
        .doesNotContain("DRAINED");

    fabric.downLinks.add(link);
    fabric.runWindows(36, HEALTHY);
    assertThat(listEndReasons()).as("reasons after the shutdown").contains("DRAINED");
  }

  private List<String> listEndReasons() {
    return fabric.verdicts.stream()
        .flatMap(
            verdict ->
                Stream.concat(
                    verdict.alarmChanges().stream().map(change -> String.valueOf(change.reason())),
                    verdict.advisoryChanges().stream()
                        .map(change -> String.valueOf(change.reason()))))
        .toList();
  }

  private void startMaintenance(String link, int windowCount) {
    long startMs = fabric.getWindowStartMs();
    fabric.maintenance.add(
        new Maintenance(
            "", link, null, null, "test", startMs, startMs + windowCount * Windows.LENGTH_MS));
  }

  private List<String> listLinksUnmonitoredForMaintenance() {
    return fabric.verdicts.getLast().details().diagnostics().unmonitored().groups().stream()
        .filter(group -> group.cause() == UnmonitoredLinks.Cause.MAINTENANCE)
        .flatMap(group -> group.examples().stream())
        .toList();
  }
}
