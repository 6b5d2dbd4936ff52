package io.waveline.detector;

import static io.waveline.detector.TestFabric.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A switch without a path to any host has the largest possible tier. */
class UnreachableSwitchTest {
  @Test
  void itsRecordsAreCountedInAFabricOfTwoRegions() {
    TestFabric fabric = new TestFabric();
    fabric.spineRegion = "core";
    fabric.listsHosts = false;

    fabric.runWindows(3, HEALTHY);

    assertThat(fabric.createTopology().getRegionCount()).isEqualTo(2);
    assertThat(fabric.verdicts.getLast().window().recordCount()).isPositive();
    assertThat(fabric.verdicts.getLast().window().coverage()).isEqualTo(1);
  }
}
