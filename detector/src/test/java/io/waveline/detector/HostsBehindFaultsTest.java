package io.waveline.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.window.verdict.Verdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Healthy hosts, some of whose flows cross a faulty link for minutes. */
@Tag("integration")
class HostsBehindFaultsTest {
  private static final String LINK = TestFabric.getUplinkId(2, 1);

  /** With these seeds, one host has too high an offset when the fault begins. */
  @ParameterizedTest
  @ValueSource(ints = {4, 13, 22})
  void theErrorOfAnOffsetRaisesNoAdvisory(int seed) {
    TestFabric fabric = new TestFabric();
    fabric.random.setSeed(seed);
    fabric.runWindows(10, TestFabric.HEALTHY).runWindows(50, TestFabric.slowLink(LINK));

    assertThat(fabric.listAlarmChanges()).containsExactly(LINK + " raised");
    assertThat(fabric.verdicts)
        .flatExtracting(Verdict::advisoryChanges)
        .allMatch(change -> change.links().contains(LINK));
  }
}
