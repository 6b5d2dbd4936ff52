package io.waveline.fabric.routes;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * What a standby needs to know about the writers of its regions.
 *
 * @param epoch the highest that any of the regions has had, or 0
 * @param sequence the sum of the writers' latest sequence numbers; 0 if there is no writer
 * @param watermarkMs the time up to which all of the regions' changes are committed
 */
public record WriterStatus(long epoch, long sequence, long watermarkMs) {
  public static WriterStatus readFrom(BinaryReader reader) {
    return new WriterStatus(reader.readLong(), reader.readLong(), reader.readLong());
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeLong(epoch).writeLong(sequence).writeLong(watermarkMs);
  }
}
