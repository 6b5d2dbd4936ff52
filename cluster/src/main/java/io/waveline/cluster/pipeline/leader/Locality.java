package io.waveline.cluster.pipeline.leader;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The zones of one layout's shards and nodes.
 *
 * @param shardZones the zone of each shard's senders, or {@link #UNKNOWN_ZONE}
 * @param receivers the node whose embedded relay sends each shard, or {@link
 *     ShardBalancer#NO_OWNER}
 */
record Locality(List<String> shardZones, List<Integer> receivers, List<String> nodeZones) {
  /** How far records travel to their owner, nearest first. */
  enum Scope {
    PROCESS,
    ZONE,
    CLUSTER
  }

  static final String UNKNOWN_ZONE = "";

  /** A zone takes up to this multiple of its fair share to keep its own records. */
  private static final double MAX_ZONE_IMBALANCE = 1.25;

  boolean isWithin(Scope scope, int shard, int node) {
    return switch (scope) {
      case PROCESS -> receivers.get(shard) == node;
      case ZONE -> isLocal(shard, node);
      case CLUSTER -> true;
    };
  }

  private boolean isLocal(int shard, int node) {
    return shardZones.get(shard).equals(UNKNOWN_ZONE)
        || shardZones.get(shard).equals(nodeZones.get(node));
  }

  /**
   * Returns the share of the load that leaves its senders' zone, plus the share that leaves the
   * node that received it.
   */
  double computeRemoteShare(double[] shardLoads, int[] owners) {
    return IntStream.range(0, owners.length)
            .filter(shard -> owners[shard] != ShardBalancer.NO_OWNER)
            .mapToDouble(shard -> shardLoads[shard] * countAvoidableHops(shard, owners[shard]))
            .sum()
        / Arrays.stream(shardLoads).sum();
  }

  private int countAvoidableHops(int shard, int node) {
    int receiver = receivers.get(shard);
    return (isLocal(shard, node) ? 0 : 1)
        + (receiver == node || receiver == ShardBalancer.NO_OWNER ? 0 : 1);
  }

  /**
   * Scales each zone's capacities to its own load, if that is near its fair share in all zones, and
   * at most {@code headroom} times that share.
   */
  double[] adjustCapacities(double[] shardLoads, double[] capacities, double headroom) {
    Map<String, Double> loadShares = computeShares(shardZones, shardLoads);
    Map<String, Double> factors = computeShares(nodeZones, capacities);
    factors.values().removeIf(share -> share == 0);
    factors.replaceAll((zone, share) -> loadShares.getOrDefault(zone, 0.0) / share);
    return factors.values().stream()
            .anyMatch(
                factor -> Math.max(factor, 1 / factor) > MAX_ZONE_IMBALANCE || factor > headroom)
        ? capacities
        : IntStream.range(0, capacities.length)
            .mapToDouble(node -> capacities[node] * factors.getOrDefault(nodeZones.get(node), 0.0))
            .toArray();
  }

  private static Map<String, Double> computeShares(List<String> zones, double[] values) {
    double total = Arrays.stream(values).sum();
    Map<String, Double> shares = new HashMap<>();
    for (int index = 0; index < values.length; index++) {
      shares.merge(zones.get(index), values[index] / total, Double::sum);
    }
    return shares;
  }
}
