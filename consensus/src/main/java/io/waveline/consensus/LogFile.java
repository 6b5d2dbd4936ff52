package io.waveline.consensus;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.LittleEndian;
import io.waveline.runtime.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The checksummed frames of the control log's one file.
 *
 * <pre>
 * file  = header frame (the version byte), base frame, seal, then (frame, seal) for each append
 * frame = payload length (4 bytes) | CRC-32C of file offset and payload (4 bytes) | payload
 * seal  = a frame without payload
 * </pre>
 *
 * <p>A seal is written after its frame has been synced, and is synced before the frame is
 * acknowledged. So an invalid frame before a seal is corruption, and any other is a torn write that
 * nobody relies on.
 */
final class LogFile {
  static final String PATH = "control/log";

  /** Has the frames of version 5. See {@link StateMachine#excludesPreviousRelease}. */
  static final int VERSION = 6;

  /** The latest version that the previous release opens. */
  static final int COMPATIBLE_VERSION = 5;

  /** Has the same frames, with fewer fields and kinds of commands in them. */
  private static final int OLDEST_VERSION = 2;

  private static final int FRAME_HEADER_BYTES = 8;

  /** The payloads of the valid frames, from the base frame on. */
  record Contents(int version, List<byte[]> payloads, boolean corrupt) {}

  private LogFile() {}

  static Contents read(Disk disk) throws IOException {
    byte[] file = disk.readAll(PATH);
    List<byte[]> payloads = new ArrayList<>();
    int version = COMPATIBLE_VERSION;
    int offset = 0;
    while (isValidFrame(file, offset)) {
      int start = offset + FRAME_HEADER_BYTES;
      int length = LittleEndian.getInt(file, offset);
      if (offset == 0) {
        version = new BinaryReader(file, start, length).readVersion(PATH, OLDEST_VERSION, VERSION);
      } else if (length > 0) {
        payloads.add(Arrays.copyOfRange(file, start, start + length));
      }
      offset = start + length;
    }
    return new Contents(version, payloads, payloads.isEmpty() || containsSeal(file, offset));
  }

  /** Atomically replaces the file with one base frame, and returns the new size. */
  static long replace(Disk disk, int version, byte[] payload) throws IOException {
    byte[] header = encodeFrame(0, new byte[] {(byte) version});
    byte[] base = encodeFrame(header.length, payload);
    byte[] seal = encodeFrame(header.length + base.length, new byte[0]);
    disk.writeAtomically(PATH, header, base, seal);
    return (long) header.length + base.length + seal.length;
  }

  /** Appends and syncs a frame at {@code size}, and returns the new size. */
  static long append(Disk disk, long size, byte[] payload) throws IOException {
    byte[] frame = encodeFrame(size, payload);
    byte[] seal = encodeFrame(size + frame.length, new byte[0]);
    try (Disk.File file = disk.open(PATH)) {
      if (file.getSize() != size) {
        throw new IOException("%s has %d bytes, expected %d".formatted(PATH, file.getSize(), size));
      }
      file.write(size, frame, 0, frame.length);
      file.sync();
      file.write(size + frame.length, seal, 0, seal.length);
      file.sync();
    }
    return size + frame.length + seal.length;
  }

  private static byte[] encodeFrame(long offset, byte[] payload) {
    return new BinaryWriter(FRAME_HEADER_BYTES + payload.length)
        .writeInt(payload.length)
        .writeInt(computeChecksum(offset, payload, 0, payload.length))
        .writeRaw(payload, 0, payload.length)
        .getBuffer();
  }

  private static boolean isValidFrame(byte[] file, int offset) {
    int start = offset + FRAME_HEADER_BYTES;
    if (start > file.length) {
      return false;
    }
    int length = LittleEndian.getInt(file, offset);
    return length >= 0
        && length <= file.length - start
        && LittleEndian.getInt(file, offset + Integer.BYTES)
            == computeChecksum(offset, file, start, length);
  }

  private static boolean containsSeal(byte[] file, int fromOffset) {
    for (int offset = fromOffset; offset + FRAME_HEADER_BYTES <= file.length; offset++) {
      if (LittleEndian.getInt(file, offset) == 0 && isValidFrame(file, offset)) {
        return true;
      }
    }
    return false;
  }

  private static int computeChecksum(long fileOffset, byte[] data, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(new BinaryWriter(Long.BYTES).writeLong(fileOffset).getBuffer());
    checksum.update(data, start, length);
    return (int) checksum.getValue();
  }
}
