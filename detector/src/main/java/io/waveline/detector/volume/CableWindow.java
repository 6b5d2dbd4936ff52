package io.waveline.detector.volume;

import static io.waveline.detector.volume.PortFlows.SECOND_COUNT;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.scoring.FastLog;

/** Directions 0 and 1 of a link in one window. */
record CableWindow(DirectionWindow forward, DirectionWindow reverse) {
  /** The factors on a link's flows for which it is tested. */
  static final double SILENT_FACTOR = 0.05;

  static final double PARTIAL_FACTOR = 0.7;

  /** That of a second of which an outage covers only a part. */
  private static final double SHORT_OUTAGE_FACTOR = 0.4;

  /** The prior share of a flapping link's seconds that have an outage. */
  static final double OUTAGE_SHARE = 0.2;

  /** In nats. It keeps one second from proving a fault, and the odds from overflowing. */
  private static final double MAX_SECOND_EVIDENCE = 10;

  DirectionWindow getDirection(int direction) {
    return direction == 0 ? forward : reverse;
  }

  FlowShare computeShare() {
    return forward.computeShare().addCounts(reverse.computeShare());
  }

  FlowShare computeShare(int second) {
    return forward.computeShare(second).addCounts(reverse.computeShare(second));
  }

  /**
   * Returns the likelihood ratio of an outage in {@code second}, against {@code meanFactor} times
   * the usual flows.
   */
  double computeOutageOdds(int second, double meanFactor) {
    FlowShare share = computeShare(second);
    FlowShare scaled =
        new FlowShare(
            share.count(),
            share.controlCount(),
            meanFactor * share.usualCount(),
            share.usualControlCount());
    return (computeOdds(scaled, SILENT_FACTOR) + computeOdds(scaled, SHORT_OUTAGE_FACTOR)) / 2;
  }

  private static double computeOdds(FlowShare share, double factor) {
    return StrictMath.exp(
        Math.clamp(share.computeEvidence(factor), -MAX_SECOND_EVIDENCE, MAX_SECOND_EVIDENCE));
  }

  /** Returns whether some second lacks half of its flows, and two standard deviations. */
  boolean hasLowSecond() {
    for (int second = 0; second < SECOND_COUNT; second++) {
      FlowShare share = computeShare(second);
      double expectedCount = share.estimateExpectedCount();
      if (share.count()
          < Math.min(expectedCount / 2, expectedCount - 2 * Math.sqrt(expectedCount))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the evidence in nats for outages in independent seconds. */
  double computeOutageEvidence() {
    double odds = 1;
    for (int second = 0; second < SECOND_COUNT; second++) {
      odds *= 1 - OUTAGE_SHARE / 2 + OUTAGE_SHARE / 2 * computeOutageOdds(second, 1);
    }
    return FastLog.log(odds);
  }

  void writeTo(BinaryWriter writer) {
    forward.writeTo(writer);
    reverse.writeTo(writer);
  }

  static CableWindow readFrom(BinaryReader reader) {
    return new CableWindow(DirectionWindow.readFrom(reader), DirectionWindow.readFrom(reader));
  }
}
