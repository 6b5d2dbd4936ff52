package io.waveline.simulator.traffic;

import it.unimi.dsi.fastutil.ints.IntSet;

/** What a host's software does to the flows that begin in an interval. */
public sealed interface HostRule {
  Interval interval();

  /** The share of its usual flows that the host has, which changes linearly over the interval. */
  record Demand(Interval interval, long serviceMask, double startShare, double endShare)
      implements HostRule {
    double getShare(long timeUs) {
      return interval.isActive(timeUs)
          ? startShare
              + (endShare - startShare)
                  * (double) (timeUs - interval.startUs())
                  / (double) (interval.endUs() - interval.startUs())
          : 1;
    }
  }

  /** The host opens no connection and sends no request, while its peers still do. */
  record Halt(Interval interval) implements HostRule {}

  /** The services' ports are closed: open connections are reset, and a SYN gets {@code reply}. */
  record ClosedPorts(Interval interval, long serviceMask, Flow.Reply reply) implements HostRule {}

  /**
   * Flows take {@code factor} times as long, and wait an exponential time with mean {@code waitUs}.
   *
   * @param includesClients whether the rule also applies to connections that the host opens
   */
  record Delay(
      Interval interval, long serviceMask, boolean includesClients, double factor, double waitUs)
      implements HostRule {}

  /** Each SYN to the host is dropped with {@code dropRate}; a retransmitted one may be accepted. */
  record SynDrops(Interval interval, double dropRate) implements HostRule {}

  /** SYNs from the hosts of {@code clientRacks} get no answer. Open connections continue. */
  record ClientFilter(Interval interval, IntSet clientRacks) implements HostRule {}

  /**
   * Requests on idle connections to the host get no answer. Their share falls linearly from {@code
   * startShare} to 0.
   */
  record StaleConnections(Interval interval, double startShare) implements HostRule {}

  /** The host advertises a receive window of at most {@code windowBytes}. */
  record WindowLimit(Interval interval, double windowBytes) implements HostRule {}

  /**
   * New connections last longer by a log-normal time; requests on open connections do not.
   *
   * @param includesClients whether the rule also applies to connections that the host opens
   */
  record ConnectionDelay(Interval interval, boolean includesClients, double medianUs, double sigma)
      implements HostRule {}

  /** A new connection on which the host sends over {@code maxPayloadBytes} first stalls. */
  record SegmentLimit(Interval interval, double maxPayloadBytes, double stallUs)
      implements HostRule {}

  /** A {@code share} of the outside clients behind the host has this round trip and window. */
  record OutsidePath(Interval interval, double share, double roundTripUs, double windowBytes)
      implements HostRule {}

  /** The host reorders what it sends, and retransmits {@code retransmissionRate} of it. */
  record Reordering(Interval interval, double retransmissionRate) implements HostRule {}

  /** The host resets new connections to the services that last over {@code timeoutUs}. */
  record RequestTimeout(Interval interval, long serviceMask, long timeoutUs) implements HostRule {}

  /** A {@code share} of the services' responses is a short error, sent after {@code timeoutUs}. */
  record ErrorResponses(Interval interval, long serviceMask, double share, double timeoutUs)
      implements HostRule {}
}
