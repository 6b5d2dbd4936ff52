package io.waveline.cluster.pipeline.leader;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** Cuts weighted switches into consecutive shards and spreads the shards over nodes. */
final class ShardBalancer {
  static final int NO_OWNER = -1;

  private ShardBalancer() {}

  /** Returns the ends of at most {@code shardCount} ranges of about equal weight, at least one. */
  static int[] cutShards(double[] switchWeights, int shardCount) {
    int[] ends = new int[shardCount];
    int count = 0;
    double remainingWeight = Arrays.stream(switchWeights).sum();
    double shardWeight = 0;
    for (int device = 0; device < switchWeights.length && count < shardCount - 1; device++) {
      double target = remainingWeight / (shardCount - count);
      if (shardWeight > 0 && shardWeight + switchWeights[device] / 2 > target) {
        ends[count++] = device;
        remainingWeight -= shardWeight;
        shardWeight = 0;
      }
      shardWeight += switchWeights[device];
    }
    ends[count++] = switchWeights.length;
    return Arrays.copyOf(ends, count);
  }

  static double[] sumShardLoads(double[] switchWeights, int[] shardEnds) {
    double[] loads = new double[shardEnds.length];
    Arrays.setAll(
        loads,
        shard ->
            Arrays.stream(switchWeights, shard == 0 ? 0 : shardEnds[shard - 1], shardEnds[shard])
                .sum());
    return loads;
  }

  /**
   * Returns an owner for each shard, with loads in proportion to {@code capacities}. A shard that
   * moves is sent again, so a node gives up only its surplus. The shards without an owner are
   * handed out in runs, which keeps a node's exporters close together in the fabric. A shard leaves
   * the node that receives it, or its senders' zone, only if no node there has room.
   *
   * @param previousOwners indexes into {@code capacities}, or {@link #NO_OWNER}
   */
  static int[] assignOwners(
      double[] shardLoads, int[] previousOwners, double[] capacities, Locality locality) {
    double[] deficits = computeTargets(shardLoads, capacities);
    int[] owners = new int[previousOwners.length];
    Arrays.fill(owners, NO_OWNER);
    for (Locality.Scope scope : Locality.Scope.values()) {
      IntFunction<IntPredicate> getCandidates =
          shard ->
              node ->
                  node != NO_OWNER && capacities[node] > 0 && locality.isWithin(scope, shard, node);
      for (int shard = 0; shard < owners.length; shard++) {
        int owner = previousOwners[shard];
        if (owners[shard] == NO_OWNER
            && getCandidates.apply(shard).test(owner)
            && deficits[owner] > shardLoads[shard] / 4) {
          owners[shard] = owner;
          deficits[owner] -= shardLoads[shard];
        }
      }
      int receiver = NO_OWNER;
      for (int shard = 0; shard < owners.length; shard++) {
        if (owners[shard] != NO_OWNER) {
          continue;
        }
        IntPredicate isCandidate = getCandidates.apply(shard);
        if (!isCandidate.test(receiver) || deficits[receiver] < shardLoads[shard] / 2) {
          receiver = findLargestDeficit(deficits, isCandidate);
        }
        if (scope == Locality.Scope.CLUSTER || (receiver != NO_OWNER && deficits[receiver] > 0)) {
          owners[shard] = receiver;
          deficits[receiver] -= shardLoads[shard];
        }
      }
    }
    return owners;
  }

  /** Returns the highest ratio of a node's load to its fair share: 1 is perfect. */
  static double computeImbalance(double[] shardLoads, int[] owners, double[] capacities) {
    double[] targets = computeTargets(shardLoads, capacities);
    double[] ratios = new double[capacities.length];
    for (int shard = 0; shard < owners.length; shard++) {
      int owner = owners[shard];
      if (owner == NO_OWNER || capacities[owner] == 0) {
        return Double.POSITIVE_INFINITY;
      }
      ratios[owner] += shardLoads[shard] / targets[owner];
    }
    return Arrays.stream(ratios).max().orElseThrow();
  }

  private static double[] computeTargets(double[] shardLoads, double[] capacities) {
    double loadPerCapacity = Arrays.stream(shardLoads).sum() / Arrays.stream(capacities).sum();
    return Arrays.stream(capacities).map(capacity -> capacity * loadPerCapacity).toArray();
  }

  private static int findLargestDeficit(double[] deficits, IntPredicate isCandidate) {
    int best = NO_OWNER;
    for (int node = 0; node < deficits.length; node++) {
      if (isCandidate.test(node) && (best == NO_OWNER || deficits[node] > deficits[best])) {
        best = node;
      }
    }
    return best;
  }
}
