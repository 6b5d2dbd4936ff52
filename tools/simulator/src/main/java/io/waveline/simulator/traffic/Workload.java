package io.waveline.simulator.traffic;

import it.unimi.dsi.fastutil.ints.IntList;

/**
 * TCP connections that an event adds between one host and its peers.
 *
 * @param isServer whether the peers open the connections
 * @param outboundFraction the part of the flows in which {@code host} sends the data
 * @param flowRate connections per microsecond, before sampling
 */
public record Workload(
    Interval interval,
    int host,
    IntList peers,
    boolean isServer,
    double outboundFraction,
    int firstPort,
    int portCount,
    double flowRate,
    Transfers transfers) {

  /**
   * What each connection carries.
   *
   * @param sigma the log-normal sigma of sizes and think times
   * @param pacedRate the application's own limit in bytes per microsecond
   */
  public record Transfers(
      double medianBytes, double sigma, double pacedRate, double thinkUs, Flow.Reply reply) {
    /** Returns connection attempts that carry no data. */
    public static Transfers createProbes(Flow.Reply reply) {
      return new Transfers(1, 0, Double.POSITIVE_INFINITY, 0, reply);
    }

    public double getMeanBytes() {
      return medianBytes * StrictMath.exp(sigma * sigma / 2);
    }
  }
}
