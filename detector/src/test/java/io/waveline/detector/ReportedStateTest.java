package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.drain.DrainSafety;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.window.verdict.ExporterReport;
import io.waveline.window.verdict.LinkExplanation;
import io.waveline.window.verdict.Verdict;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The durations and sentences with which a verdict describes exporters and links. */
@Tag("integration")
class ReportedStateTest {
  private final TestFabric fabric = new TestFabric();

  @Test
  void countsSilenceThroughIdleWindowsAndGaps() {
    stopExportFor(48);
    Verdict last = fabric.verdicts.getLast();

    assertThat(listSilentMs(last)).isNotEmpty().allMatch(ms -> ms >= 240_000 && ms <= 245_000);
    assertThat(fabric.verdicts.get(30).withWindow(last.window())).isEqualTo(last);
  }

  @Test
  void countsIdleWindowsInTheSilenceOfAnExporterThatDoesNotResume() {
    stopExportFor(48);
    fabric.isDelivered = true;
    fabric.silentRack = 1;
    fabric.runWindows(1, HEALTHY);

    assertThat(listSilentMs(fabric.verdicts.getLast()))
        .as("silence after the other exporters resume")
        .isNotEmpty()
        .allMatch(ms -> ms >= 245_000);
  }

  /** An operator may have closed the alarm, which the detector does not know. */
  @Test
  void doesNotSayThatAnAlarmIsOpen() {
    fabric.runWindows(12, HEALTHY).runWindows(8, TestFabric.slowLink(TestFabric.getUplinkId(1, 2)));
    fabric.runWindows(8, HEALTHY);

    assertThat(fabric.verdicts)
        .flatMap(verdict -> verdict.details().links())
        .map(LinkExplanation::reason)
        .anyMatch(reason -> reason.contains("proved healthy"))
        .noneMatch(reason -> reason.contains("stays open"));
  }

  @Test
  void namesUnknownRoutesAsTheReasonAgainstADrain() {
    fabric.runWindows(1, HEALTHY);
    for (int spine = 0; spine < TestFabric.SPINE_COUNT; spine++) {
      fabric.markRoutesUnknown("spine" + spine);
    }
    RoutingView routing = fabric.runWindows(1, HEALTHY).createContext().routing();
    int link = routing.getTopology().findLink(TestFabric.getUplinkId(1, 2));

    assertThat(new DrainSafety(routing, link, _ -> true).assessRoutes().orElseThrow().reason())
        .contains("Routes", "unknown");
  }

  private void stopExportFor(int windowCount) {
    fabric.runWindows(12, HEALTHY);
    fabric.isDelivered = false;
    fabric.runWindows(windowCount, HEALTHY);
  }

  private static List<Long> listSilentMs(Verdict verdict) {
    return verdict.exporters().lossy().stream()
        .map(ExporterReport.Exporter::silentMs)
        .filter(silentMs -> silentMs > 0)
        .toList();
  }
}
