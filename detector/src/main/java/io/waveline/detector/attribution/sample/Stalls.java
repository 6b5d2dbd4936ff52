package io.waveline.detector.attribution.sample;

import io.waveline.detector.scoring.GroupKey;

/** What a flow shows about whether its link passed packets when it began. */
public final class Stalls {
  /** A slow flow counts as stalled from TCP's usual minimum timeout on. */
  private static final float MIN_STALL_MS = 200;

  /** A queue also causes timeouts, but few of them in a handshake, whose timeout is 1 s. */
  private static final float MIN_BLOCKED_MS = 900;

  /** Most flows end within this time after the retransmission of their SYN is due. */
  private static final double MAX_RESUMED_SECONDS = 0.3;

  private Stalls() {}

  public static boolean isStalled(LinkFlow flow) {
    return flow.hasTrait(LinkFlow.UNANSWERED)
        || (flow.hasTrait(LinkFlow.OUTLIER) && !isShort(flow));
  }

  /** Returns whether the flow stalled for longer than one lost segment explains. */
  public static boolean isBlocked(LinkFlow flow) {
    return flow.hasTrait(LinkFlow.UNANSWERED)
        || (isStalled(flow) && flow.durationMs() >= MIN_BLOCKED_MS);
  }

  /**
   * Returns whether a stalled flow without TCP flags cannot have waited for its handshake, which
   * resumes after 1, 3 or 7 s.
   */
  public static boolean isStalledAfterHandshake(LinkFlow flow) {
    double seconds = (flow.durationMs() + 1000 - MIN_BLOCKED_MS) / 1000;
    double waitSeconds = Math.scalb(1.0, Math.getExponent(1 + seconds)) - 1;
    return isStalled(flow)
        && !flow.hasTrait(LinkFlow.UNANSWERED)
        && (waitSeconds == 0 || seconds - waitSeconds > MAX_RESUMED_SECONDS);
  }

  static boolean isShort(LinkFlow flow) {
    return flow.durationMs() < MIN_STALL_MS;
  }

  /**
   * One packet toward a host, which an exporter may have cut from a stalled flow, shows nothing.
   */
  static boolean hasSucceeded(LinkFlow flow) {
    return !isStalled(flow)
        && (flow.hasTrait(LinkFlow.SENT_BY_HOST)
            || flow.dataPackets() > 1
            || flow.durationMs() > 0);
  }

  /** A TCP record that ends before any retransmission was acknowledged, unless it was cut. */
  public static boolean isAcknowledged(LinkFlow flow) {
    return isShort(flow)
        && !flow.hasTrait(LinkFlow.UNANSWERED)
        && (flow.hasTrait(LinkFlow.NEW_CONNECTION)
            || (GroupKey.isTcp(flow.groupKey())
                && !flow.hasTrait(LinkFlow.PACKET_SAMPLED)
                && flow.dataPackets() > 1));
  }

  /** Returns whether the record's start is only that of a slice of a long connection. */
  public static boolean isContinued(LinkFlow flow) {
    return flow.hasTrait(LinkFlow.SLICE)
        || (flow.hasTrait(LinkFlow.CENSORED) && !flow.hasTrait(LinkFlow.OUTLIER));
  }

  /** A late answer shows that the host was running at the flow's end, but not at its start. */
  static boolean isStartedWithHost(LinkFlow flow) {
    return flow.hasTrait(LinkFlow.SENT_BY_HOST) && !flow.hasTrait(LinkFlow.ANSWERED_LATE);
  }
}
