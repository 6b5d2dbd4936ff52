package io.waveline.detector.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.detector.rounds.LinkRows;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.window.StarFabric;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HopCountersTest {
  private static final int HOP_COUNT = 2;

  private final Topology topology = new StarFabric(2).createContext(0).topology();
  private final HopCounters counters = new HopCounters(topology, new CounterPool());
  private final long[][] columns = new long[LinkRows.COLUMN_COUNT][LinkRows.BLOCK_ROWS];
  private final HopIncrements increments = new HopIncrements();

  /** The larger fabric has {@link PartitionedIncrements}. */
  @ParameterizedTest
  @ValueSource(ints = {2, 17_000})
  void sumsExactlyBeyondTheWidthOfEveryField(int hostCount) {
    HopCounters counters = new HopCounters(createRack(hostCount), new CounterPool());
    int firstHop = 2 * hostCount - HOP_COUNT;
    Random random = new Random(1);
    long[][] expected = new long[HOP_COUNT][LinkRows.COLUMN_COUNT];
    for (int chunk = 0; chunk < 40; chunk++) {
      int[] hops = random.ints(FlowBatch.CAPACITY, firstHop, firstHop + HOP_COUNT).toArray();
      for (int row = 0; row < hops.length; row++) {
        drawRecord(random, row, expected[hops[row] - firstHop]);
      }
      increments.packLoads(hops.length);
      counters.addRemoteRecords(hops, hops.length, increments);
    }
    counters.drainIncrements();

    assertThat(counters.takeBlock(firstHop, firstHop + HOP_COUNT, columns)).isEqualTo(0b11);
    assertThat(getRow(0)).isEqualTo(expected[0]);
    assertThat(getRow(1)).isEqualTo(expected[1]);
    assertThat(counters.takeBlock(firstHop, firstHop + HOP_COUNT, columns)).isZero();
  }

  @Test
  void takesHopWhoseWholeCountWasCarried() {
    long count = HopIncrements.RECORDS.getCarryValue();
    counters.addCounts(1, 0, HopIncrements.RECORDS.packValue(count));

    assertThat(counters.takeBlock(0, HOP_COUNT, columns)).isEqualTo(0b10);
    assertThat(columns[LinkRows.SCORED][0]).isEqualTo(count);
  }

  private static Topology createRack(int hostCount) {
    TopologyBuilder builder = new TopologyBuilder();
    builder.addDevice(
        new Device("rack", "tor", "", null, EcmpHash.OPAQUE, 0, SamplingMode.NONE, 0));
    for (int host = 1; host <= hostCount; host++) {
      builder.addDevice(Device.ofHost("h" + host, "", IpAddress.ofIpv4(host)));
      builder.addLink(new Link("L" + host, "h" + host, 1, "rack", host, 10));
    }
    return builder.build();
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
