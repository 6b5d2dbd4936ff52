package io.waveline.simulator.traffic;

import io.waveline.simulator.network.Forwarding;
import io.waveline.simulator.network.Route;
import io.waveline.simulator.scenario.TrafficSpec;
import java.util.function.Supplier;

/**
 * Advances flows through time. While the conditions on a flow's data and ACK paths are constant, it
 * progresses at the inverse of the duration that the whole transfer would have under them: slow
 * start, then the least of its share of the bottleneck, its window over the round trip and the
 * square-root law of loss, plus retransmission timeouts. One instance for each thread.
 */
final class TcpModel {
  static final int NO_CAUSE = Integer.MIN_VALUE;
  static final double INITIAL_RTO_US = 1e6;

  private static final double INITIAL_WINDOW_PACKETS = 10;
  private static final double MAX_WINDOW_BYTES = 64e6;
  private static final double SQUARE_ROOT_LAW_CONSTANT = 1.22;

  private final TrafficSpec spec;
  private final Disturbances disturbances;
  private final Supplier<Forwarding> forwarding;
  private final Route route = new Route();
  private final double minRtoUs;
  private final boolean countsPackets;

  /** The losses and timeouts of a whole transfer under the present conditions. */
  private final PacketEvents pathEvents = new PacketEvents();

  private long blockedSinceUs;

  private long validUntilUs;
  private double dataLossRate;
  private double ackLossRate;
  private double addedLatencyUs;
  private double rateLimit;
  private double admittedFraction;

  TcpModel(TrafficModel traffic, Disturbances disturbances, Supplier<Forwarding> forwarding) {

    this.spec = traffic.spec;
    this.disturbances = disturbances;
    this.forwarding = forwarding;
    minRtoUs = 1000 * spec.minRtoMs();
    countsPackets = traffic.export.bothDirections();
  }

  /** Advances {@code progress} to {@code untilUs} or to the flow's end, ignoring one cause. */
  void advanceFlow(Flow flow, Progress progress, long untilUs, int ignoredCause) {
    long limitUs = Math.min(untilUs, flow.deadlineUs);
    while (!progress.isFinished && progress.nowUs < limitUs) {
      readPathState(flow, progress, ignoredCause);
      if (progress.nowUs == flow.startUs
          && !flow.isPersistent
          && flow.admissionDraw >= admittedFraction) {
        progress.isRejected = true;
        progress.isFinished = true;
        return;
      }
      long endUs = Math.min(limitUs, validUntilUs);
      boolean isUnanswered = progress.nowUs < flow.unansweredUntilUs;
      if (isUnanswered) {
        endUs = Math.min(endUs, flow.unansweredUntilUs);
      }
      if (isUnanswered || flow.reply == Flow.Reply.NONE) {
        // To the switches, a reply that is not sent equals one that is lost on the server's link.
        progress.blockedDataHop = flow.isResponse ? 0 : progress.blockedDataHop;
        progress.blockedAckHop = flow.isResponse ? progress.blockedAckHop : 0;
      }
      if (flow.transport != TrafficSpec.Transport.UDP
          && (progress.blockedDataHop != Progress.NOT_BLOCKED
              || progress.blockedAckHop != Progress.NOT_BLOCKED)) {
        waitWhileBlocked(flow, progress, endUs);
      } else {
        transferBytes(flow, progress, endUs);
      }
    }
    progress.isFinished |= progress.nowUs >= flow.deadlineUs;
  }

  /** Returns the switches on the route of the flow's exported direction. */
  int countSwitches(Flow flow, long timeUs) {
    forwarding.get().traceRoute(flow.orientRoute(route, !flow.isAckOnly), timeUs);
    return route.getLinkCount() - 1;
  }

  double getHealthyTransferUs(Flow flow) {
    return getTransferUs(flow, flow.roundTripUs, flow.rate);
  }

  /** Returns the first retransmission timeout of a flow that is stalled at {@code fraction}. */
  double getFirstTimeoutUs(Flow flow, double fraction) {
    return flow.isNewConnection && fraction == 0 ? INITIAL_RTO_US : minRtoUs + flow.roundTripUs;
  }

  private void waitWhileBlocked(Flow flow, Progress progress, long endUs) {
    if (progress.stallStartUs == Progress.NOT_STALLED) {
      // A stream's backoff continues from its earlier slices.
      boolean isStream = countsPackets && flow.isPersistent && !flow.isPooled;
      progress.stallStartUs = isStream ? blockedSinceUs : progress.nowUs;
    }
    long giveUpUs =
        flow.isPersistent
            ? Long.MAX_VALUE
            : progress.stallStartUs + Math.round(1e6 * spec.connectTimeoutS());
    long timeoutUs = Math.round(getFirstTimeoutUs(flow, progress.fraction));
    for (long timeUs = progress.stallStartUs;
        timeUs < Math.min(endUs, giveUpUs);
        timeUs += timeoutUs, timeoutUs *= 2) {
      if (timeUs >= progress.nowUs) {
        progress.packets.addAttempt(timeUs, progress);
      }
    }
    progress.nowUs = Math.min(endUs, giveUpUs);
    progress.isFinished = progress.nowUs == giveUpUs;
  }

  private void transferBytes(Flow flow, Progress progress, long endUs) {
    if (progress.stallStartUs != Progress.NOT_STALLED) {
      // The sender notices at its next retransmission; the timeout doubles each time.
      double timeoutUs = getFirstTimeoutUs(flow, progress.fraction);
      int doublingCount =
          Math.getExponent((progress.nowUs - progress.stallStartUs) / timeoutUs + 1) + 1;
      progress.resumeUs =
          progress.stallStartUs + Math.round(Math.scalb(timeoutUs, doublingCount) - timeoutUs);
      progress.stallStartUs = Progress.NOT_STALLED;
    }
    progress.nowUs = Math.max(progress.nowUs, Math.min(progress.resumeUs, endUs));
    progress.lossRate = dataLossRate + flow.spuriousRetransmissionRate;
    long fromUs = progress.nowUs;
    double fromFraction = progress.fraction;
    double durationUs = getDurationUs(flow);
    double remainingUs = (1 - progress.fraction) * durationUs;
    if (remainingUs <= (double) (endUs - progress.nowUs)) {
      progress.nowUs += (long) Math.ceil(remainingUs);
      progress.fraction = 1;
      progress.isFinished = true;
    } else {
      progress.fraction += (endUs - progress.nowUs) / durationUs;
      progress.nowUs = endUs;
    }
    if (progress.fraction > fromFraction) {
      progress.packets.addTransfer(
          fromUs, progress.nowUs, progress.fraction - fromFraction, pathEvents);
    }
  }

  private double getDurationUs(Flow flow) {
    double roundTripUs = flow.roundTripUs + addedLatencyUs;
    if (flow.reply == Flow.Reply.RESET || flow.reply == Flow.Reply.SYN_COOKIE) {
      return roundTripUs;
    }
    if (flow.transport == TrafficSpec.Transport.UDP) {
      return Math.max(flow.applicationUs, flow.bytes / flow.rate);
    }
    double rate = Math.min(flow.rate, rateLimit * flow.rateNoise);
    // Cumulative ACKs hide the loss of one ACK; the window only suffers from consecutive losses.
    double windowLossRate = dataLossRate + ackLossRate * ackLossRate;
    double reductionRate = windowLossRate + flow.spuriousRetransmissionRate;
    if (reductionRate > 0) {
      double windowBytes = SQUARE_ROOT_LAW_CONSTANT * spec.mssBytes() / Math.sqrt(reductionRate);
      rate = Math.min(rate, flow.rateNoise * windowBytes / roundTripUs);
    }
    double networkUs =
        getTransferUs(flow, roundTripUs, rate) + getTimeoutsUs(flow, roundTripUs, windowLossRate);
    double durationUs = Math.max(networkUs, flow.applicationUs) + flow.waitUs;
    return flow.isPersistent ? durationUs / admittedFraction : durationUs;
  }

  private double getTransferUs(Flow flow, double roundTripUs, double rate) {
    double windowBytes = Math.min(rate * roundTripUs, MAX_WINDOW_BYTES);
    double initialBytes = INITIAL_WINDOW_PACKETS * spec.mssBytes();
    int slowStartRounds =
        Math.max(0, Math.getExponent(Math.min(flow.bytes, windowBytes) / initialBytes + 1));
    int handshakeRounds = flow.isNewConnection ? 2 : 0;
    return roundTripUs * (handshakeRounds + slowStartRounds + flow.bytes / windowBytes);
  }

  /**
   * A loss needs a timeout when it hits the handshake, the last packets, the last ACK, or a window
   * so small or so lossy that fast retransmit fails. Their number is Poisson.
   */
  private double getTimeoutsUs(Flow flow, double roundTripUs, double windowLossRate) {
    double lossRate = dataLossRate + spec.backgroundLossRate();
    double packetCount = flow.bytes / spec.mssBytes();
    double handshakeMean = flow.isNewConnection ? lossRate + ackLossRate : 0;
    double mean =
        handshakeMean
            + lossRate * Math.min(packetCount + 1, 2)
            + ackLossRate
            + packetCount * windowLossRate * Math.min(1, 3 * windowLossRate);
    if (flow.timeoutDraw >= mean) {
      return 0;
    }
    double timeoutUs = (minRtoUs + roundTripUs) / (1 - Math.min(2 * windowLossRate, 0.9));
    boolean isHandshakeLost = flow.timeoutDraw < handshakeMean;
    pathEvents.timeoutCount = getPoissonQuantile(mean, flow.timeoutDraw);
    return pathEvents.timeoutCount * timeoutUs + (isHandshakeLost ? INITIAL_RTO_US : 0);
  }

  /** Returns the count whose upper tail probability is {@code tailProbability}. */
  private static double getPoissonQuantile(double mean, double tailProbability) {
    if (mean > 50) {
      return mean + Math.sqrt(12 * mean) * (0.5 - tailProbability);
    }
    double probability = Math.exp(-mean);
    double tail = 1 - probability;
    int count = 0;
    while (tail > tailProbability && count < 200) {
      probability *= mean / ++count;
      tail -= probability;
    }
    return count;
  }

  private void readPathState(Flow flow, Progress progress, int ignoredCause) {
    pathEvents.clear();
    blockedSinceUs = progress.nowUs;
    dataLossRate = 0;
    ackLossRate = 0;
    addedLatencyUs = 0;
    rateLimit = Double.POSITIVE_INFINITY;
    admittedFraction = 1;
    progress.blockedDataHop = Progress.NOT_BLOCKED;
    progress.blockedAckHop = Progress.NOT_BLOCKED;
    long nowUs = progress.nowUs;
    validUntilUs =
        Math.min(
            getHealthyUntilUs(flow.sourceRack, nowUs),
            getHealthyUntilUs(flow.destinationRack, nowUs));
    if (validUntilUs > nowUs) {
      return;
    }
    validUntilUs = Long.MAX_VALUE;

    applyRoute(flow, progress, ignoredCause, true);

    applyRoute(flow, progress, ignoredCause, false);
  }

  private long getHealthyUntilUs(int rack, long nowUs) {
    long[] spansUs = disturbances.rackSpansUs;
    return nowUs >= spansUs[2 * rack + 1] ? Long.MAX_VALUE : spansUs[2 * rack];
  }

  private void applyRoute(Flow flow, Progress progress, int ignoredCause, boolean isData) {
    forwarding.get().traceRoute(flow.orientRoute(route, isData), progress.nowUs);
    validUntilUs = Math.min(validUntilUs, route.getValidUntilUs());
    for (int hop = route.getLinkCount() - 1; hop >= 0; hop--) {
      for (Condition condition : disturbances.conditions[route.getLink(hop)]) {
        int cause = condition.causeIndex();
        if (cause == ignoredCause
            || cause == flow.exemptCause
            || progress.nowUs >= condition.interval().endUs()
            || !ServiceMasks.containsService(condition.serviceMask(), flow.service)
            || !condition.selectsFlow(flow, isData)) {
          continue;
        }
        validUntilUs =
            Math.min(validUntilUs, condition.interval().findNextChangeUs(progress.nowUs));
        if (condition.interval().isActive(progress.nowUs)) {
          applyCondition(flow, condition, progress, hop, isData);
        }
      }
    }
  }

  private void applyCondition(
      Flow flow, Condition condition, Progress progress, int hop, boolean isData) {
    if (condition.causeIndex() >= 0) {
      progress.faultIndexes.add(condition.causeIndex());
    } else {
      progress.isCongested = true;
    }
    addedLatencyUs += condition.addedLatencyUs();
    boolean isBlocking = condition.lossRate() == 1;
    if (isBlocking && progress.nowUs == flow.startUs) {
      blockedSinceUs =
          Math.min(blockedSinceUs, condition.interval().findPhaseStartUs(progress.nowUs));
    }
    double[] losses = isData ? pathEvents.dataLosses : pathEvents.ackLosses;
    losses[hop] += (1 - losses[hop]) * condition.lossRate();
    pathEvents.hasLosses |= condition.lossRate() > 0;
    if (isData) {
      dataLossRate += (1 - dataLossRate) * condition.lossRate();
      rateLimit = Math.min(rateLimit, condition.flowRateLimit());
      admittedFraction = Math.min(admittedFraction, condition.admittedFraction());
      progress.blockedDataHop = isBlocking ? hop : progress.blockedDataHop;
    } else {
      ackLossRate += (1 - ackLossRate) * condition.lossRate();
      progress.blockedAckHop = isBlocking ? hop : progress.blockedAckHop;
    }
  }
}
