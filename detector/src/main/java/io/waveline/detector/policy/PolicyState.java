package io.waveline.detector.policy;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * What a policy remembers of a link's earlier wins: the span of the flow starts that have shown the
 * fault. The sample of a busy link covers less time than {@link Persistence} needs.
 *
 * @param firstMs the time by which the earliest flows had shown the fault, or 0
 * @param latestMs the latest time from which on the flows showed it again, or 0
 */
public record PolicyState(long firstMs, long latestMs) {
  public static final PolicyState INITIAL = new PolicyState(0, 0);

  private static final int FIRST_VERSION_WITH_SPAN = 13;

  public void writeTo(BinaryWriter writer) {
    writer.writeVarLong(firstMs).writeVarLong(latestMs);
  }

  /** {@code version} is that of the watchlist's section. */
  public static PolicyState readFrom(BinaryReader reader, int version) {
    PolicyState state = new PolicyState(reader.readVarLong(), reader.readVarLong());
    if (version >= FIRST_VERSION_WITH_SPAN) {
      return state;
    }
    // Earlier versions have the times and two counts of wins, which show no fresh flows.
    reader.readVarInt();
    reader.readVarInt();
    return INITIAL;
  }
}
