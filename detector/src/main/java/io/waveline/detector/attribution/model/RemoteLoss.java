package io.waveline.detector.attribution.model;

import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.GroupKey;

/**
 * Estimates a link's loss rate from the TCP windows of its flows between regions. Round trips make
 * up their healthy durations, which therefore give the round-trip time.
 */
public final class RemoteLoss {
  private static final int REGION_DISTANCE_CLASS = 2;

  /** A smaller flow ends before its window reaches the limit of mild loss. */
  private static final float MIN_PACKET_COUNT = 200;

  /** TCP's mean window in packets is the square root of this value over the loss rate. */
  private static final double SQUARE_ROOT_LAW_CONSTANT = 1.5;

  private static final int HANDSHAKE_ROUND_COUNT = 2;

  /** The rounds of slow start up to the window of mild loss. */
  private static final int RAMP_ROUND_COUNT = 2;

  /** The estimate from one flow is on the wrong side in about one case in eight. */
  private static final double EVIDENCE_PER_FLOW = 2;

  private RemoteLoss() {}

  /**
   * Returns the nats by which the large remote flows favor a loss of {@code lossRate} or more over
   * one of half as much or less.
   */
  public static double computeEvidence(FlowSelection flows, double lossRate) {
    double evidence = 0;
    for (int index : flows.indexes()) {
      LinkFlow flow = flows.model().getFlows().get(index);
      if (showsWindow(flow)) {
        double estimate = estimateLossRate(flow, flows.model().findHealthyMs(index));
        int sign = (estimate >= lossRate ? 1 : 0) - (estimate < lossRate / 2 ? 1 : 0);
        // Outliers are sampled more densely, and are often slow for another reason.
        evidence += sign * EVIDENCE_PER_FLOW * Math.sqrt(flow.getSampleWeight());
      }
    }
    return evidence;
  }

  private static boolean showsWindow(LinkFlow flow) {
    return GroupKey.getDistanceClass(flow.groupKey()) > REGION_DISTANCE_CLASS
        && (GroupKey.isTcp(flow.groupKey()) || flow.isTunneled())
        && flow.dataPackets() >= MIN_PACKET_COUNT
        && flow.crossingProbability() == 1
        && !flow.hasTrait(LinkFlow.SLICE | LinkFlow.CENSORED)
        && !flow.hasCoarseDuration();
  }

  private static double estimateLossRate(LinkFlow flow, double healthyMs) {
    int handshakeRounds = flow.hasTrait(LinkFlow.REUSED_CONNECTION) ? 0 : HANDSHAKE_ROUND_COUNT;
    double roundTripMs =
        healthyMs / (handshakeRounds + DelayColumns.countSlowStartRounds(flow.dataPackets()));
    double limitedRounds =
        Math.max(0, flow.durationMs() / roundTripMs - handshakeRounds - RAMP_ROUND_COUNT);
    double roundsPerPacket = limitedRounds / flow.dataPackets();
    return SQUARE_ROOT_LAW_CONSTANT * roundsPerPacket * roundsPerPacket;
  }
}
