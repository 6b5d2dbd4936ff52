package io.waveline.simulator.traffic;

import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.scenario.TrafficSpec;
import java.util.Arrays;

/** The rules of all hosts. Filled before generation begins and only read afterwards. */
public final class HostRules {
  private static final double ERROR_RESPONSE_BYTES = 300;

  /** Linux sends a SYN and retransmits it six times. */
  private static final int MAX_SYN_COUNT = 7;

  private final HostRule[][] rules;
  private boolean isEmpty = true;

  HostRules(int hostCount) {
    rules = new HostRule[hostCount][];
    Arrays.fill(rules, new HostRule[0]);
  }

  public void addRule(int host, HostRule rule) {
    rules[host] = Arrays.copyOf(rules[host], rules[host].length + 1);
    rules[host][rules[host].length - 1] = rule;
    isEmpty = false;
  }

  boolean hasRule(int host, Interval span) {
    for (HostRule rule : rules[host]) {
      if (rule.interval().overlaps(span.startUs(), span.endUs())) {
        return true;
      }
    }
    return false;
  }

  /** Returns the share of its usual traffic that {@code host} has at {@code timeUs}. */
  public double getDemandShare(int host, long timeUs) {
    double share = 1;
    for (HostRule rule : rules[host]) {
      if (rule instanceof HostRule.Demand demand && demand.serviceMask() == ServiceMasks.ALL) {
        share = Math.min(share, demand.getShare(timeUs));
      }
    }
    return share;
  }

  /** Applies the rules of both ends to a flow that has not run yet; returns whether it exists. */
  boolean applyRules(Flow flow, TcpModel tcp) {
    return isEmpty
        || (applyRules(flow, flow.getClient(), tcp) && applyRules(flow, flow.getServer(), tcp));
  }

  private boolean applyRules(Flow flow, int host, TcpModel tcp) {
    boolean isServer = host == flow.getServer();
    boolean usesTcp = flow.transport != TrafficSpec.Transport.UDP;
    boolean isStream = flow.isPersistent && !flow.isPooled;
    for (HostRule rule : rules[host]) {
      boolean isActive = rule.interval().isActive(flow.startUs);
      switch (rule) {
        case HostRule.Demand demand -> {
          // The draw is the connection's, so that a persistent one does not return during a drain.
          if (isActive
              && ServiceMasks.containsService(demand.serviceMask(), flow.service)
              && SeededRandom.deriveFraction(~flow.id, host) >= demand.getShare(flow.startUs)) {
            return false;
          }
        }
        case HostRule.Halt _ -> {
          if (isActive && !isServer && !isStream) {
            return false;
          }
        }
        case HostRule.ClosedPorts closed -> {
          if (isServer && ServiceMasks.containsService(closed.serviceMask(), flow.service)) {
            closePort(flow, closed);
          }
        }
        case HostRule.Delay delay -> {
          if (isActive
              && (isServer || delay.includesClients())
              && ServiceMasks.containsService(delay.serviceMask(), flow.service)) {
            flow.applicationUs =
                delay.factor() * Math.max(flow.applicationUs, tcp.getHealthyTransferUs(flow));
            flow.waitUs =
                delay.factor() * flow.waitUs
                    - delay.waitUs()
                        * Math.log1p(-SeededRandom.deriveFraction(flow.id, flow.startUs));
            flow.isServiceSlow = true;
          }
        }
        case HostRule.SynDrops drops -> {
          if (isActive && isServer && usesTcp && flow.isNewConnection) {
            dropSyns(flow, drops.dropRate(), createRandom(flow, rule));
          }
        }
        case HostRule.ClientFilter filter -> {
          if (isActive
              && isServer
              && usesTcp
              && flow.isNewConnection
              && flow.outsideClient == null
              && filter
                  .clientRacks()
                  .contains(flow.isResponse ? flow.destinationRack : flow.sourceRack)) {
            flow.reply = Flow.Reply.NONE;
            flow.isServiceSlow = true;
          }
        }
        case HostRule.StaleConnections stale -> {
          if (isActive
              && isServer
              && usesTcp
              && !flow.isNewConnection
              && !isStream
              && createRandom(flow, rule).nextDouble()
                  < stale.startShare() * (1 - stale.interval().getElapsedFraction(flow.startUs))) {
            flow.reply = Flow.Reply.NONE;
            flow.isServiceSlow = true;
          }
        }
        case HostRule.WindowLimit limit -> {
          if (isActive && usesTcp && host == flow.destination) {
            flow.rate = Math.min(flow.rate, limit.windowBytes() / flow.roundTripUs);
            flow.isServiceSlow = true;
          }
        }
        case HostRule.ConnectionDelay delay -> {
          if (isActive
              && (isServer || delay.includesClients())
              && usesTcp
              && flow.isNewConnection) {
            flow.waitUs += delay.medianUs() * createRandom(flow, rule).nextLogNormal(delay.sigma());
            flow.isServiceSlow = true;
          }
        }
        case HostRule.SegmentLimit limit -> {
          if (isActive
              && usesTcp
              && host == flow.source
              && flow.isNewConnection
              && flow.bytes > limit.maxPayloadBytes()) {
            flow.waitUs += limit.stallUs();
            flow.isServiceSlow = true;
          }
        }
        case HostRule.OutsidePath path -> {
          if (isActive
              && !isServer
              && flow.outsideClient != null
              && createRandom(flow, rule).nextDouble() < path.share()) {
            flow.roundTripUs = Math.max(flow.roundTripUs, path.roundTripUs());
            flow.rate = Math.min(flow.rate, path.windowBytes() / flow.roundTripUs);
            flow.isServiceSlow = true;
          }
        }
        case HostRule.Reordering reordering -> {
          if (isActive && usesTcp && host == flow.source) {
            flow.spuriousRetransmissionRate = reordering.retransmissionRate();
            flow.isServiceSlow = true;
          }
        }
        case HostRule.RequestTimeout timeout -> {
          if (isActive
              && isServer
              && usesTcp
              && flow.isNewConnection
              && flow.reply == Flow.Reply.ACCEPT
              && ServiceMasks.containsService(timeout.serviceMask(), flow.service)
              && flow.startUs + timeout.timeoutUs() < flow.deadlineUs) {
            flow.deadlineUs = flow.startUs + timeout.timeoutUs();
            flow.isResetAtDeadline = true;
          }
        }
        case HostRule.ErrorResponses errors -> {
          if (isActive
              && isServer
              && flow.isResponse
              && !isStream
              && ServiceMasks.containsService(errors.serviceMask(), flow.service)
              && SeededRandom.deriveFraction(~flow.id, flow.startUs) < errors.share()) {
            flow.bytes = Math.min(flow.bytes, ERROR_RESPONSE_BYTES);
            flow.applicationUs = 0;
            flow.waitUs = errors.timeoutUs();
            flow.isServiceSlow = true;
          }
        }
      }
    }
    return true;
  }

  /** Returns the draws of one connection under one rule. */
  private static SeededRandom createRandom(Flow flow, HostRule rule) {
    return new SeededRandom(SeededRandom.deriveSeed(flow.id, rule.interval().endUs()));
  }

  private static void dropSyns(Flow flow, double dropRate, SeededRandom random) {
    for (int index = 0; index < MAX_SYN_COUNT && random.nextDouble() < dropRate; index++) {
      flow.unansweredUntilUs =
          flow.startUs + ((1L << index) - 1) * (long) TcpModel.INITIAL_RTO_US + 1;
      flow.isServiceSlow = true;
    }
  }

  private static void closePort(Flow flow, HostRule.ClosedPorts closed) {
    if (flow.transport == TrafficSpec.Transport.UDP) {
      return;
    }
    if (closed.interval().isActive(flow.startUs)) {
      flow.reply = closed.reply();
      flow.isNewConnection = true;
      flow.isServiceSlow = true;
    } else if (closed.interval().findNextChangeUs(flow.startUs) < flow.deadlineUs) {
      flow.deadlineUs = closed.interval().findNextChangeUs(flow.startUs);
      flow.isResetAtDeadline = closed.reply() == Flow.Reply.RESET;
    }
  }
}
