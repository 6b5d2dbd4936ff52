package io.waveline.relay;

import io.waveline.common.BinaryWriter;
import io.waveline.common.LittleEndian;
import io.waveline.flow.FlowMessage;
import io.waveline.runtime.Disk;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The unit of the spool: messages, and the watermark that follows them.
 *
 * <pre>
 * 0 version u8 | 1 total length u32 | 5 CRC-32C of the rest u32 | 9 watermark i64
 * 17 last export time i64 | 25 messages
 * </pre>
 *
 * @param data has the chunk in its first {@code length} bytes
 */
record SpoolChunk(
    byte[] data, int length, long firstExportTimeMs, int messageCount, long recordCount) {
  static final int VERSION = 2;

  /** A chunk header with the length 0. What follows it remains from the file's previous use. */
  private static final byte[] END_MARKER = {VERSION, 0, 0, 0, 0};

  private static final int LENGTH_OFFSET = 1;
  private static final int CHECKSUM_OFFSET = 5;
  private static final int WATERMARK_OFFSET = 9;
  private static final int LAST_EXPORT_TIME_OFFSET = 17;
  private static final int MESSAGES_OFFSET = 25;

  /** Returns a buffer for {@link #finishBuffer}, to which the caller appends the messages. */
  static BinaryWriter createBuffer(int capacityBytes) {
    return new BinaryWriter(capacityBytes).writeRaw(new byte[MESSAGES_OFFSET]);
  }

  /** The chunk takes over the array of {@code buffer}. */
  static SpoolChunk finishBuffer(long watermarkMs, long lastExportTimeMs, BinaryWriter buffer) {
    byte[] data = buffer.getBuffer();
    data[0] = VERSION;
    LittleEndian.putInt(data, LENGTH_OFFSET, buffer.size());
    LittleEndian.putLong(data, WATERMARK_OFFSET, watermarkMs);
    LittleEndian.putLong(data, LAST_EXPORT_TIME_OFFSET, lastExportTimeMs);
    LittleEndian.putInt(data, CHECKSUM_OFFSET, computeChecksum(data, buffer.size()));
    return countMessages(data, buffer.size());
  }

  /** Follows the checksum, which has loaded the bytes into the cache. */
  private static SpoolChunk countMessages(byte[] data, int length) {
    long firstExportTimeMs = Long.MAX_VALUE;
    int messageCount = 0;
    long recordCount = 0;
    FlowMessage message = new FlowMessage();
    for (int offset = MESSAGES_OFFSET; offset < length; offset += message.getLength()) {
      firstExportTimeMs = Math.min(firstExportTimeMs, message.wrap(data, offset).getExportTimeMs());
      messageCount++;
      recordCount += message.getRecordCount();
    }
    return new SpoolChunk(data, length, firstExportTimeMs, messageCount, recordCount);
  }

  static void writeEndMarker(Disk.File file, long position) throws IOException {
    file.write(position, END_MARKER, 0, END_MARKER.length);
  }

  /**
   * Returns null at an end marker. Throws {@link CorruptChunkException} if the chunk at {@code
   * position} is torn or corrupt.
   */
  static @Nullable SpoolChunk read(Disk.File file, long position) throws IOException {
    long remainingBytes = file.getSize() - position;
    byte[] header =
        remainingBytes < CHECKSUM_OFFSET
            ? new byte[CHECKSUM_OFFSET]
            : file.read(position, CHECKSUM_OFFSET);
    if (Arrays.equals(header, END_MARKER)) {
      return null;
    }
    int length = LittleEndian.getInt(header, LENGTH_OFFSET);
    if (length < MESSAGES_OFFSET || length > remainingBytes) {
      throw new CorruptChunkException(
          "invalid chunk length " + length + " at position " + position);
    }
    byte[] data = file.read(position, length);
    if (!isIntact(data)) {
      throw new CorruptChunkException("checksum mismatch at position " + position);
    }
    return countMessages(data, data.length);
  }

  /** Like {@link #read}, for a stream. Returns null at its end. */
  static @Nullable SpoolChunk readNext(InputStream input) throws IOException {
    input.mark(CHECKSUM_OFFSET);
    byte[] header = input.readNBytes(CHECKSUM_OFFSET);
    if (header.length == 0 || Arrays.equals(header, END_MARKER)) {
      return null;
    }
    input.reset();
    int length = header.length < CHECKSUM_OFFSET ? 0 : LittleEndian.getInt(header, LENGTH_OFFSET);
    byte[] data = input.readNBytes(Math.max(0, length));
    if (data.length < MESSAGES_OFFSET || !isIntact(data)) {
      throw new CorruptChunkException("a chunk is torn or corrupt");
    }
    return countMessages(data, data.length);
  }

  private static boolean isIntact(byte[] data) {
    return data[0] == VERSION
        && LittleEndian.getInt(data, CHECKSUM_OFFSET) == computeChecksum(data, data.length);
  }

  long getWatermarkMs() {
    return LittleEndian.getLong(data, WATERMARK_OFFSET);
  }

  long getLastExportTimeMs() {
    return LittleEndian.getLong(data, LAST_EXPORT_TIME_OFFSET);
  }

  boolean hasMessage(Predicate<FlowMessage> condition) {
    FlowMessage message = new FlowMessage();
    for (int offset = MESSAGES_OFFSET; offset < length; offset += message.getLength()) {
      if (condition.test(message.wrap(data, offset))) {
        return true;
      }
    }
    return false;
  }

  void forEachMessage(Consumer<FlowMessage> action) {
    FlowMessage.forEach(data, MESSAGES_OFFSET, length - MESSAGES_OFFSET, action);
  }

  private static int computeChecksum(byte[] data, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(data, WATERMARK_OFFSET, length - WATERMARK_OFFSET);
    return (int) checksum.getValue();
  }
}
