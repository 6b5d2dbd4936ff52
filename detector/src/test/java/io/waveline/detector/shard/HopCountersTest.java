package io.waveline.detector.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.window.StarFabric;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HopCountersTest {
  private static final int HOP_COUNT = 2;

  private final Topology topology = new StarFabric(2).createContext(0).topology();
  private final HopCounters counters =
      new HopCounters(
          topology, new byte[2 * topology.getHostCount()], new BitSet(), new CounterPool());
  private final long[][] columns = new long[LinkRows.COLUMN_COUNT][LinkRows.BLOCK_ROWS];
  private final HopIncrements increments = new HopIncrements();

  @Test
  void sumsExactlyBeyondTheWidthOfEveryField() {
    Random random = new Random(1);
    long[][] expected = new long[HOP_COUNT][LinkRows.COLUMN_COUNT];
    for (int chunk = 0; chunk < 40; chunk++) {
      int[] hops = random.ints(FlowBatch.CAPACITY, 0, HOP_COUNT).toArray();
      for (int row = 0; row < hops.length; row++) {
        drawRecord(random, row, expected[hops[row]]);
      }
      increments.packLoads(hops.length);
      counters.addRecords(hops, hops.length, increments);
    }

    assertThat(counters.takeBlock(0, HOP_COUNT, columns)).isEqualTo(0b11);
    assertThat(getRow(0)).isEqualTo(expected[0]);
    assertThat(getRow(1)).isEqualTo(expected[1]);
    assertThat(counters.takeBlock(0, HOP_COUNT, columns)).isZero();
  }

  @Test
  void takesHopWhoseWholeCountWasCarried() {
    long count = HopIncrements.RECORDS.getCarryValue();
    counters.addCounts(1, 0, HopIncrements.RECORDS.packValue(count));

    assertThat(counters.takeBlock(0, HOP_COUNT, columns)).isEqualTo(0b10);
    assertThat(columns[LinkRows.SCORED][0]).isEqualTo(count);
  }

  private void drawRecord(Random random, int row, long[] sums) {
    int level = random.nextInt(1, Severity.LEVEL_COUNT);
    int unscoredCount = random.nextInt(2);
    int nonArrivalCount = random.nextInt(2);
    increments.countWords[row] =
        HopIncrements.RECORDS.packValue(1)
            | HopIncrements.UNSCORED.packValue(unscoredCount)
            | HopIncrements.NON_ARRIVALS.packValue(nonArrivalCount)
            | HopIncrements.getOutlierWord(level);
    increments.loads[row] = random.nextLong(1L << random.nextInt(36));
    increments.variances[row] = random.nextLong(1L << random.nextInt(44));
    sums[LinkRows.SCORED] += 1 - unscoredCount;
    sums[LinkRows.UNSCORED] += unscoredCount;
    sums[LinkRows.NON_ARRIVALS] += nonArrivalCount;
    sums[LinkRows.OUTLIERS + Severity.getBand(level)]++;
    sums[LinkRows.LOAD] += increments.loads[row];
    sums[LinkRows.LOAD_VARIANCE] += increments.variances[row];
  }

  private long[] getRow(int row) {
    return Stream.of(columns).mapToLong(column -> column[row]).toArray();
  }
}
