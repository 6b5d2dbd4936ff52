package io.waveline.simulator.traffic;

/**
 * Flows whose time and host slots are drawn but which are not yet built. A remote host is a cache
 * miss in its pool and another in the host profiles; taking each for a whole batch in one loop lets
 * the processor overlap them (journal/decisions/simulator-speed.md).
 */
final class Arrivals {
  private static final int CAPACITY = 256;

  final Population[] populations = new Population[CAPACITY];
  final long[] seeds = new long[CAPACITY];

  /** The start of a transfer, or the end of a slice. */
  final long[] timesUs = new long[CAPACITY];

  /** For a slice, how many slices of its connection came before. */
  final int[] sliceIndexes = new int[CAPACITY];

  /** Slots of the pools until {@link #resolveHosts}, and hosts afterwards. */
  final int[] localHosts = new int[CAPACITY];

  final int[] remoteHosts = new int[CAPACITY];
  int count;

  /** Keeps the loads that fill the cache from being optimized away. */
  double prefetchSum;

  boolean isFull() {
    return count == CAPACITY;
  }

  void resolveHosts(TrafficModel traffic, Disturbances disturbances) {
    for (int index = 0; index < count; index++) {
      localHosts[index] = populations[index].localHosts().getHost(localHosts[index]);
      remoteHosts[index] = populations[index].remoteHosts().getHost(remoteHosts[index]);
    }
    double sum = 0;
    for (int index = 0; index < count; index++) {
      int host = remoteHosts[index];
      sum += traffic.hosts.getLatencyUs(host);
      sum +=
          (double)
              (disturbances.rackSpansUs[2 * traffic.network.getRack(host)]
                  ^ traffic.network.getHostAddressLow(host));
    }
    prefetchSum = sum;
  }
}
