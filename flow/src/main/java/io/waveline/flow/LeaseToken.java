package io.waveline.flow;

import io.waveline.common.Windows;

/**
 * A receiver's statement that a datagram arrived after the cluster had committed all windows before
 * some time. A receiver may add the time that has provably elapsed since that commit. The high half
 * is the low half of the history id, and the low half is the time in windows.
 */
public final class LeaseToken {
  public static final long NONE = 0;

  private LeaseToken() {}

  /** Returns {@link #NONE} if {@code committedMs} is not positive, as before the first commit. */
  public static long encode(long historyId, long committedMs) {
    return committedMs <= 0
        ? NONE
        : historyId << Integer.SIZE | Math.min(committedMs / Windows.LENGTH_MS, 0xffffffffL);
  }

  /** Returns 0 for {@link #NONE}. */
  public static long getCommittedMs(long token) {
    return (token & 0xffffffffL) * Windows.LENGTH_MS;
  }

  /** Returns the low half of the history id. */
  public static int getHistoryTag(long token) {
    return (int) (token >>> Integer.SIZE);
  }
}
