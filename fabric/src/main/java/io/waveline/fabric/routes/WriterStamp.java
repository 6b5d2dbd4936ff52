package io.waveline.fabric.routes;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;

/**
 * Numbers one batch of a route writer.
 *
 * @param writerId identifies one run of one program
 * @param epoch the fencing token; a takeover has the one after {@link WriterStatus#epoch}
 * @param sequence 1 for the batch of the takeover, then 2, 3 and so on; 0 only asks for the {@link
 *     WriterStatus}
 */
public record WriterStamp(String writerId, long epoch, long sequence) {
  private static final int MAX_ID_LENGTH = 64;

  /** Exact in JSON, and far from an overflow. */
  private static final long MAX_NUMBER = 1L << 53;

  public WriterStamp {
    if (writerId.isEmpty() || writerId.length() > MAX_ID_LENGTH) {
      throw new InvalidInputException(
          "writer has %d characters; expected 1 to %d".formatted(writerId.length(), MAX_ID_LENGTH));
    }
    if (Math.min(epoch, sequence) < 0 || Math.max(epoch, sequence) > MAX_NUMBER) {
      throw new InvalidInputException(
          "epoch is %d and sequence is %d; expected 0 to %d"
              .formatted(epoch, sequence, MAX_NUMBER));
    }
  }

  public static WriterStamp readFrom(BinaryReader reader) {
    return new WriterStamp(reader.readString(), reader.readLong(), reader.readLong());
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeString(writerId).writeLong(epoch).writeLong(sequence);
  }

  public boolean isStatusRequest() {
    return sequence == 0;
  }

  public boolean isTakeover() {
    return sequence == 1;
  }
}
