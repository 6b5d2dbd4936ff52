package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryWriter;
import java.util.SortedMap;

/**
 * A copy of a {@link RoutingHistory} that later updates do not affect, so that another thread can
 * encode it while the history serves windows. Taking it copies no prefix set and no change.
 */
public final class HistorySnapshot {
  /** See {@link ReleasedHistoryFormats} for the earlier versions. */
  static final int VERSION = 6;

  private final long retainedFromMs;
  private final SortedMap<String, DeviceHistory> routes;
  private final StatedRoutes stated;

  /** The parts after the stated routes, which are small and have the same form in version 5. */
  private final byte[] encodedTail;

  HistorySnapshot(
      long retainedFromMs,
      SortedMap<String, DeviceHistory> routes,
      StatedRoutes stated,
      byte[] encodedTail) {
    this.retainedFromMs = retainedFromMs;
    this.routes = routes;
    this.stated = stated;
    this.encodedTail = encodedTail;
  }

  /**
   * Returns the uncompressed form that {@link RoutingHistory#decode} reads.
   *
   * @param isGrouped false for version 5, which analysis version 16 can decode. It has a row for
   *     each prefix, and requires that all batches had one too
   */
  public byte[] encode(boolean isGrouped) {
    BinaryWriter writer =
        new BinaryWriter()
            .writeByte(isGrouped ? VERSION : ReleasedHistoryFormats.LATEST_VERSION)
            .writeLong(stated.getWatermarkMs())
            .writeLong(retainedFromMs);
    if (isGrouped) {
      GroupedEncoding.Encoder encoder = new GroupedEncoding.Encoder(writer);
      writer.writeList(
          routes.entrySet(),
          (device, _) -> {
            writer.writeString(device.getKey());
            encoder.writeHistory(device.getValue());
          });
      stated.writeTo(writer, encoder);
    } else {
      ReleasedHistoryFormats.writeRoutes(routes, stated, writer);
    }
    return writer.writeRaw(encodedTail).toByteArray();
  }
}
