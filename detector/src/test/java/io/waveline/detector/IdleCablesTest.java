package io.waveline.detector;

import static io.waveline.detector.RedundantFabric.HEALTHY;
import static io.waveline.detector.RedundantFabric.delayLink;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.window.verdict.Verdict;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("integration")
@Execution(ExecutionMode.CONCURRENT)
final class IdleCablesTest {
  private static final int HEALTHY_WINDOWS = 14;

  @ParameterizedTest
  @CsvSource({"1, h7-1", "1, t2-s1-1", "2, t2-s1-1"})
  void monitorsNoShutDownCableUntilItReturns(int leavesPerRack, String link) {
    RedundantFabric fabric =
        new RedundantFabric(leavesPerRack).runWindows(HEALTHY_WINDOWS, HEALTHY);
    fabric.downLinks.add(link);
    fabric.runWindows(2, HEALTHY);
    assertUnmonitoredLinks(fabric, 30, link);
    fabric.downLinks.clear();
    fabric.runWindows(1, HEALTHY);
    assertUnmonitoredLinks(fabric, 3);
  }

  @ParameterizedTest
  @CsvSource({"h7-1", "t2-s1-1"})
  void monitorsNoCableWhoseAlarmEndedAsDrained(String link) {
    RedundantFabric fabric =
        new RedundantFabric(1)
            .runWindows(HEALTHY_WINDOWS, HEALTHY)
            .runUntilAlarmChange(delayLink(link));
    fabric.downLinks.add(link);
    fabric.runUntilAlarmChange(HEALTHY);
    assertThat(fabric.listAlarmChanges()).containsExactly(link + " raised", link + " DRAINED");
    assertUnmonitoredLinks(fabric, 10, link);
  }

  @Test
  void monitorsNoShutDownCableOfADualHomedHost() {
    RedundantFabric fabric = new RedundantFabric(2).runWindows(HEALTHY_WINDOWS, HEALTHY);
    fabric.downLinks.add("h7-1");
    // The fabric still routes flows to the host by the cable's leaf.
    fabric.runWindows(8, flow -> flow.isExported = !flow.crossesLink("h7-1"));
    assertThat(listUnmonitoredLinks(fabric.verdicts.getLast())).containsExactly("h7-1");
  }

  @Test
  void monitorsNoMemberThatWasNeverUsed() {
    RedundantFabric fabric = new RedundantFabric(1);
    fabric.downLinks.add("t2-s1-1");
    assertUnmonitoredLinks(fabric.runWindows(HEALTHY_WINDOWS, HEALTHY), 3, "t2-s1-1");
  }

  @Test
  void remembersAShutDownCableWhenLinksAreRenumbered() {
    RedundantFabric fabric = new RedundantFabric(1).runWindows(HEALTHY_WINDOWS, HEALTHY);
    fabric.downLinks.add("h7-1");
    fabric.runWindows(4, HEALTHY);
    fabric.downLinks.add("h2-0");
    fabric.unlistedLinks.add("h2-0");
    assertUnmonitoredLinks(fabric, 3, "h7-1");
  }

  @Test
  void monitorsTheStandbyCablesOfHosts() {
    RedundantFabric fabric = new RedundantFabric(2);
    fabric.activeCable = 0;
    assertUnmonitoredLinks(fabric.runWindows(HEALTHY_WINDOWS, HEALTHY), 20);
  }

  private static void assertUnmonitoredLinks(
      RedundantFabric fabric, int windowCount, String... expected) {
    for (int window = 0; window < windowCount; window++) {
      assertThat(listUnmonitoredLinks(fabric.runWindows(1, HEALTHY).verdicts.getLast()))
          .as("unmonitored links in window %d", window)
          .containsExactly(expected);
    }
  }

  private static List<String> listUnmonitoredLinks(Verdict verdict) {
    return verdict.details().diagnostics().unmonitored().groups().stream()
        .flatMap(group -> group.examples().stream())
        .toList();
  }
}
