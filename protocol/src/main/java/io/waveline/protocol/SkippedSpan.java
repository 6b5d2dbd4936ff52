package io.waveline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * The windows from {@code startMs} up to {@code endMs}, exclusive, which the cluster has decided to
 * publish without messages.
 */
public record SkippedSpan(long startMs, long endMs) {
  public boolean contains(long timeMs) {
    return timeMs >= startMs && timeMs < endMs;
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeLong(startMs).writeLong(endMs);
  }

  public static SkippedSpan readFrom(BinaryReader reader) {
    return new SkippedSpan(reader.readLong(), reader.readLong());
  }
}
