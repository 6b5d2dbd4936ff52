package io.waveline.cluster.pipeline.tree;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerCountsTest {
  @ParameterizedTest
  @CsvSource({
    "11, 312192, 350, 1",
    "120, 312192, 0, 3",
    "120, 312192, 2700, 3",
    "76, 3033040, 3200, 3",
    "215, 3033040, 3000, 2",
    "215, 3033040, 7000, 5",
    "2, 3033040, 7000, 1"
  })
  void dividesLongWorkUnlessItIsFixedCost(
      long mebibytes, int linkCount, long workMs, long expectedCount) {
    assertThat(WorkerCounts.selectWorkerCount(mebibytes << 20, linkCount, workMs))
        .isEqualTo(expectedCount);
  }
}
