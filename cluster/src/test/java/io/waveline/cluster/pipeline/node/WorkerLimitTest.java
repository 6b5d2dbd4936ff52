package io.waveline.cluster.pipeline.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerLimitTest {
  @ParameterizedTest
  @CsvSource({"32, 12288, 100, 10", "4, 12288, 100, 4", "32, 12288, 0, 32", "32, 512, 100, 1"})
  void growsToWhatTheCoresAndTheHeapAllow(
      int threadCount, long heapMib, long tableMib, int expectedCount) {
    WorkerLimit limit = new WorkerLimit(threadCount, heapMib << 20);

    int[] counts = IntStream.range(0, 40).map(_ -> limit.advanceWindow(tableMib << 20)).toArray();

    assertThat(counts).isSorted().startsWith(Math.min(2, expectedCount)).endsWith(expectedCount);
  }
}
