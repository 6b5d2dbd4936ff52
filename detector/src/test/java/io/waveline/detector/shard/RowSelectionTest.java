package io.waveline.detector.shard;

import static io.waveline.fabric.tracing.FlowBatch.CAPACITY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowSelectionTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 63, 64, 65, CAPACITY - 1, CAPACITY})
  void listsTheMarkedRowsBelowTheRowCount(int rowCount) {
    int[] marks = new Random(rowCount).ints(CAPACITY, 0, 2).toArray();
    RowSelection selection = new RowSelection();
    for (int row = 0; row < CAPACITY; row++) {
      selection.marks[row] = (byte) marks[row];
    }
    assertThat(Arrays.copyOf(selection.rows, selection.selectMarkedRows(rowCount)))
        .isEqualTo(IntStream.range(0, rowCount).filter(row -> marks[row] == 1).toArray());
  }
}
