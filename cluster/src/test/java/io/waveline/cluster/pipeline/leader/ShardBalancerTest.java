package io.waveline.cluster.pipeline.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ShardBalancerTest {
  @Property(seed = "1", tries = 30)
  void balancesSkewedExportersAndMovesOnlyShardsOfFailedNode(
      @ForAll long seed, @ForAll @IntRange(min = 3, max = 48) int nodeCount) {
    SplittableRandom random = new SplittableRandom(seed);
    // The busiest 1% of the exporters send 30% of the records.
    double[] weights =
        DoubleStream.generate(() -> random.nextInt(100) == 0 ? 42 : 1).limit(10_000).toArray();
    double[] loads =
        ShardBalancer.sumShardLoads(weights, ShardBalancer.cutShards(weights, 4 * nodeCount));
    double[] capacities = new double[nodeCount];
    Arrays.fill(capacities, 1);
    int[] noOwners = new int[loads.length];
    Arrays.fill(noOwners, ShardBalancer.NO_OWNER);

    Locality locality =
        new Locality(
            Collections.nCopies(loads.length, Locality.UNKNOWN_ZONE),
            Collections.nCopies(loads.length, ShardBalancer.NO_OWNER),
            Collections.nCopies(nodeCount, "a"));
    int[] owners = ShardBalancer.assignOwners(loads, noOwners, capacities, locality);
    assertThat(ShardBalancer.computeImbalance(loads, owners, capacities)).isLessThan(1.5);

    int failedNode = random.nextInt(nodeCount);
    capacities[failedNode] = 0;
    int[] newOwners = ShardBalancer.assignOwners(loads, owners, capacities, locality);
    assertThat(ShardBalancer.computeImbalance(loads, newOwners, capacities)).isLessThan(1.5);
    assertThat(newOwners).doesNotContain(failedNode);
    for (int shard = 0; shard < owners.length; shard++) {
      if (owners[shard] != failedNode) {
        assertThat(newOwners[shard]).isEqualTo(owners[shard]);
      }
    }
  }
}
