package io.waveline.cluster.pipeline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * How much of its timeouts a sender has used. It passes from the localizer through the leader to
 * the next attempt, so that frequent attempts cannot keep a dead or stalled sender waited for.
 *
 * @param stallMs the lag that it has caused; only an advance beyond {@code highestWatermarkMs}
 *     reduces it
 */
public record SenderDelay(
    String senderId, long usedGraceMs, long stallMs, long highestWatermarkMs) {
  public static SenderDelay readFrom(BinaryReader reader) {
    return new SenderDelay(
        reader.readString(), reader.readVarLong(), reader.readVarLong(), reader.readLong());
  }

  public SenderDelay resetTimeouts() {
    return new SenderDelay(senderId, 0, 0, highestWatermarkMs);
  }

  public void writeTo(BinaryWriter writer) {
    writer
        .writeString(senderId)
        .writeVarLong(usedGraceMs)
        .writeVarLong(stallMs)
        .writeLong(highestWatermarkMs);
  }
}
