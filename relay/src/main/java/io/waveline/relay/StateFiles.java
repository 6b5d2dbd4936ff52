package io.waveline.relay;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.runtime.Disk;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Small files of a version byte, a content hash and content that the relay can learn again. */
final class StateFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateFiles.class);
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

  private StateFiles() {}

  static void write(Disk disk, String path, byte[] content) throws IOException {
    BinaryWriter header = new BinaryWriter().writeByte(VERSION);
    ContentHash.of(content).writeTo(header);
    disk.writeAtomically(path, header.toByteArray(), content);
  }

  /**
   * Returns null if the file is absent or corrupt. No hash covers the version byte, so any other is
   * damage.
   */
  static byte @Nullable [] read(Disk disk, String path) throws IOException {
    if (!disk.exists(path)) {
      return null;
    }
    byte[] data = disk.readAll(path);
    if (data.length >= HEADER_BYTES && data[0] == VERSION) {
      ContentHash expected =
          ContentHash.readFrom(new BinaryReader(data).requireVersion(path, VERSION));
      byte[] content = Arrays.copyOfRange(data, HEADER_BYTES, data.length);
      if (ContentHash.of(content).equals(expected)) {
        return content;
      }
    }
    LOGGER.warn("ignoring the corrupt file {}", path);
    return null;
  }
}
