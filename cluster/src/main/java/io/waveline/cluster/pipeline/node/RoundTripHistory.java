package io.waveline.cluster.pipeline.node;

/** Tells from the latest 16 answered pings whether the link to another site drops packets. */
final class RoundTripHistory {
  /** A nearer zone is in this site, where a delay shows a busy process and not a full link. */
  private static final long MIN_SITE_ROUND_TRIP_MS = 5;

  /** TCP's shortest retransmission timeout. */
  private static final long RETRANSMISSION_DELAY_MS = 200;

  /** A pause of either process delays at most three pings, since earlier ones time out. */
  private static final int MIN_DELAYED_COUNT = 5;

  private long shortestMs = Long.MAX_VALUE;
  private short delayedBits;

  void addRoundTrip(long roundTripMs) {
    shortestMs = Math.min(shortestMs, roundTripMs);
    delayedBits =
        (short)
            ((delayedBits << 1) | (roundTripMs - shortestMs >= RETRANSMISSION_DELAY_MS ? 1 : 0));
  }

  /** Also true before the first answer. */
  boolean isRemote() {
    return shortestMs >= MIN_SITE_ROUND_TRIP_MS;
  }

  boolean hasDelayedPing() {
    return delayedBits != 0;
  }

  boolean isCongested() {
    return isRemote() && Integer.bitCount(Short.toUnsignedInt(delayedBits)) >= MIN_DELAYED_COUNT;
  }
}
