package io.waveline.detector.policy;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * What a policy remembers of a link's earlier wins: the span of the flow starts that have shown the
 * fault. The sample of a busy link covers less time than {@link Persistence} needs.
 *
 * @param firstMs the time by which the earliest flows had shown the fault, or 0
 * @param latestMs the latest time from which on the flows showed it again, or 0
 * @param eventCount the separate events, that of the span included, that have begun since other
 *     links last shared the impairment
 * @param sharedUntilMs the end of the latest window in which other links shared the impairment, or
 *     0. Earlier flows do not count toward the span
 * @param isConfined whether the latest win found the impairment confined to the link, which is then
 *     no control of other links
 * @param consistentWinCount the latest consecutive wins that only {@link Persistence} could keep
 *     from being confirmed
 */
public record PolicyState(
    long firstMs,
    long latestMs,
    int eventCount,
    long sharedUntilMs,
    boolean isConfined,
    int consistentWinCount) {
  public static final PolicyState INITIAL = new PolicyState(0, 0);

  private static final int FIRST_VERSION_WITH_SPAN = 13;

  public PolicyState(long firstMs, long latestMs) {
    this(firstMs, latestMs, 0, 0, false, 0);
  }

  /** Returns the state after a window in which other links shared the impairment. */
  public PolicyState markShared(long windowEndMs) {
    return new PolicyState(firstMs, latestMs, 0, windowEndMs, isConfined, consistentWinCount);
  }

  PolicyState withSpan(long newFirstMs, long newLatestMs) {
    return new PolicyState(
        newFirstMs, newLatestMs, eventCount, sharedUntilMs, isConfined, consistentWinCount);
  }

  /** Returns the state whose span is that of a further event. */
  PolicyState addEvent(long newFirstMs, long newLatestMs) {
    int newCount = newFirstMs > sharedUntilMs ? eventCount + 1 : 0;
    return new PolicyState(
        newFirstMs, newLatestMs, newCount, sharedUntilMs, isConfined, consistentWinCount);
  }

  PolicyState withConfinement(boolean isNowConfined) {
    return new PolicyState(
        firstMs, latestMs, eventCount, sharedUntilMs, isNowConfined, consistentWinCount);
  }

  PolicyState addWin(boolean isConsistent) {
    return new PolicyState(
        firstMs,
        latestMs,
        eventCount,
        sharedUntilMs,
        isConfined,
        isConsistent ? consistentWinCount + 1 : 0);
  }

  public void writeTo(BinaryWriter writer) {
    writer
        .writeVarLong(firstMs)
        .writeVarLong(latestMs)
        .writeVarLong(eventCount)
        .writeVarLong(sharedUntilMs)
        .writeBoolean(isConfined)
        .writeVarLong(consistentWinCount);
  }

  /** {@code version} is that of the watchlist's section. */
  public static PolicyState readFrom(BinaryReader reader, int version) {
    long firstMs = reader.readVarLong();
    long latestMs = reader.readVarLong();
    if (version >= FIRST_VERSION_WITH_SPAN) {
      return new PolicyState(
          firstMs,
          latestMs,
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readVarInt());
    }
    // Earlier versions have the times and two counts of wins, which show no fresh flows.
    reader.readVarInt();
    reader.readVarInt();
    return INITIAL;
  }
}
