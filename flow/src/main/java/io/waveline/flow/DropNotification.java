package io.waveline.flow;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * An sFlow report of one discarded packet. It is not a flow record.
 *
 * @param ingressIfindex unsigned, or 0 if unknown, like {@code egressIfindex}
 * @param reason a {@code drop_reason} code of the sFlow specification for dropped packets
 */
public record DropNotification(int ingressIfindex, int egressIfindex, int reason) {
  public static final int NO_BUFFER_SPACE = 259;
  public static final int RANDOM_EARLY_DETECTION = 260;
  public static final int TRAFFIC_SHAPING = 261;
  public static final int UNKNOWN_BUFFER_REASON = 287;

  static final int LENGTH = 3 * Integer.BYTES;
  static final int REASON_OFFSET = 2 * Integer.BYTES;

  /** Returns whether the switch dropped the packet because of the traffic's volume. */
  public boolean isCausedByLoad() {
    return reason == NO_BUFFER_SPACE
        || reason == RANDOM_EARLY_DETECTION
        || reason == TRAFFIC_SHAPING
        || reason == UNKNOWN_BUFFER_REASON;
  }

  /** Returns whether the entry is no notification, but holds other data of its message. */
  boolean isReserved() {
    return SampleGap.isStatedBy(this) || SampleNumbers.areStatedBy(reason);
  }

  void encode(BinaryWriter writer) {
    writer.writeInt(ingressIfindex).writeInt(egressIfindex).writeInt(reason);
  }

  static DropNotification decode(BinaryReader reader) {
    return new DropNotification(reader.readInt(), reader.readInt(), reader.readInt());
  }
}
