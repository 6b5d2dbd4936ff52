package io.waveline.flow;

import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.common.LittleEndian;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * A file of admitted messages: the line {@code waveline messages 1}, and then blocks. No message
 * has an export time before the watermark of an earlier block. The last block's watermark is {@link
 * Long#MAX_VALUE}.
 *
 * <pre>
 * 0 watermark i64 | 8 length of the messages u32 | 12 CRC-32C of the other fields u32 | 16 messages
 * </pre>
 */
public final class MessageFile {
  public static final String SUFFIX = ".messages";

  private static final byte[] MAGIC = "waveline messages 1\n".getBytes(StandardCharsets.US_ASCII);
  private static final int LENGTH_OFFSET = 8;
  private static final int CHECKSUM_OFFSET = 12;
  private static final int HEADER_BYTES = 16;
  private static final int MAX_BLOCK_BYTES = 256 << 20;

  private MessageFile() {}

  /** Writes a file, which is valid only after {@link #finishFile}. */
  public static final class Writer implements Closeable {
    private final OutputStream output;
    private final BinaryWriter messages = new BinaryWriter();
    private long watermarkMs = Long.MIN_VALUE;
    private long firstExportTimeMs = Long.MAX_VALUE;
    private long lastExportTimeMs = Long.MIN_VALUE;
    private long recordCount;
    private long lateMessageCount;

    public Writer(Path file) throws IOException {
      output = new BufferedOutputStream(Files.newOutputStream(file));
      output.write(MAGIC);
    }

    /** Adds {@code message} to the next block, unless it precedes the watermark. */
    public void addMessage(FlowMessage message) {
      if (message.getExportTimeMs() < watermarkMs) {
        lateMessageCount++;
        return;
      }
      message.writeTo(messages);
      firstExportTimeMs = Math.min(firstExportTimeMs, message.getExportTimeMs());
      lastExportTimeMs = Math.max(lastExportTimeMs, message.getExportTimeMs());
      recordCount += message.getRecordCount();
    }

    /** Writes the added messages, if there are any. */
    public void writeBlock(long newWatermarkMs) throws IOException {
      if (messages.size() == 0 && newWatermarkMs != Long.MAX_VALUE) {
        return;
      }
      watermarkMs = Math.max(watermarkMs, newWatermarkMs);
      byte[] header = new byte[HEADER_BYTES];
      LittleEndian.putLong(header, 0, watermarkMs);
      LittleEndian.putInt(header, LENGTH_OFFSET, messages.size());
      LittleEndian.putInt(
          header, CHECKSUM_OFFSET, computeChecksum(header, messages.getBuffer(), messages.size()));
      output.write(header);
      output.write(messages.getBuffer(), 0, messages.size());
      messages.clear();
    }

    public void finishFile() throws IOException {
      writeBlock(Long.MAX_VALUE);
      output.flush();
    }

    public long getFirstExportTimeMs() {
      return firstExportTimeMs;
    }

    public long getLastExportTimeMs() {
      return lastExportTimeMs;
    }

    public long getRecordCount() {
      return recordCount;
    }

    /** Returns how many messages were left out because they preceded the watermark. */
    public long getLateMessageCount() {
      return lateMessageCount;
    }

    @Override
    public void close() throws IOException {
      output.close();
    }
  }

  /** Reads a file. Damaged content throws {@link InvalidInputException}. */
  public static final class Reader implements Closeable {
    private final Path file;
    private final InputStream input;
    private long offset;
    private long watermarkMs = Long.MIN_VALUE;

    public Reader(Path file) throws IOException {
      this.file = file;
      input = new BufferedInputStream(Files.newInputStream(file));
    }

    /** Returns {@link Long#MAX_VALUE} after the last block. */
    public long getWatermarkMs() {
      return watermarkMs;
    }

    public void readBlock(Consumer<FlowMessage> consumer) throws IOException {
      if (offset == 0 && !Arrays.equals(input.readNBytes(MAGIC.length), MAGIC)) {
        throw createError("expected a file that export-skipped wrote");
      }
      offset = Math.max(offset, MAGIC.length);
      byte[] header = readBytes(HEADER_BYTES);
      int length = LittleEndian.getInt(header, LENGTH_OFFSET);
      if (length < 0 || length > MAX_BLOCK_BYTES) {
        throw createError("invalid block length " + Integer.toUnsignedLong(length));
      }
      byte[] messages = readBytes(length);
      if (LittleEndian.getInt(header, CHECKSUM_OFFSET)
          != computeChecksum(header, messages, length)) {
        throw createError("checksum mismatch");
      }
      try {
        FlowMessage.validate(messages, 0, length);
      } catch (InvalidInputException failure) {
        throw createError(String.valueOf(failure.getMessage()));
      }
      FlowMessage.forEach(
          messages,
          message -> {
            if (message.getExportTimeMs() < watermarkMs) {
              throw createError(
                  "export time %d ms precedes the watermark %d ms"
                      .formatted(message.getExportTimeMs(), watermarkMs));
            }
            consumer.accept(message);
          });
      watermarkMs = Math.max(watermarkMs, LittleEndian.getLong(header, 0));
      offset += HEADER_BYTES + length;
    }

    private byte[] readBytes(int length) throws IOException {
      byte[] bytes = input.readNBytes(length);
      if (bytes.length < length) {
        throw createError("the file is truncated");
      }
      return bytes;
    }

    private InvalidInputException createError(String cause) {
      return new InvalidInputException(file + ": at byte " + offset + ": " + cause);
    }

    @Override
    public void close() throws IOException {
      input.close();
    }
  }

  private static int computeChecksum(byte[] header, byte[] messages, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(header, 0, CHECKSUM_OFFSET);
    checksum.update(messages, 0, length);
    return (int) checksum.getValue();
  }
}
