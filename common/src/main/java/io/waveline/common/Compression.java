package io.waveline.common;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;

/** Zstandard frames. Digests cover uncompressed data, because output varies between versions. */
public final class Compression {
  private static final int LEVEL = 1;
  private static final int MAX_CONTENT_BYTES = 1 << 30;
  private static final int JOB_BYTES = 1 << 20;
  private static final int MIN_PARALLEL_BYTES = 2 * JOB_BYTES;

  // Matches must reach across the whole base. Zstandard lowers both sizes for small inputs.
  private static final int DELTA_WINDOW_LOG = 30;
  private static final int DELTA_HASH_LOG = 24;
  private static final int DELTA_LEVEL = 3;

  private Compression() {}

  public static byte[] compress(byte[] content) {
    return Zstd.compress(content, LEVEL);
  }

  /** Returns one frame, which up to {@code threadCount} temporary threads compress in parts. */
  public static byte[] compress(byte[] content, int threadCount) {
    if (threadCount == 1 || content.length < MIN_PARALLEL_BYTES) {
      return compress(content);
    }
    try (ZstdCompressCtx context = new ZstdCompressCtx()) {
      return context
          .setLevel(LEVEL)
          .setWorkers(threadCount)
          .setJobSize(JOB_BYTES)
          .compress(content);
    }
  }

  public static int readContentSize(byte[] frame) {
    long contentSize = frame.length == 0 ? -1 : Zstd.getFrameContentSize(frame);
    if (contentSize < 0 || contentSize > MAX_CONTENT_BYTES) {
      throw new InvalidInputException(
          "invalid Zstandard frame: content size "
              + contentSize
              + " is outside 0 to "
              + MAX_CONTENT_BYTES);
    }
    return (int) contentSize;
  }

  public static byte[] decompress(byte[] frame) {
    try {
      return Zstd.decompress(frame, readContentSize(frame));
    } catch (ZstdException failure) {
      throw new InvalidInputException("invalid Zstandard frame: " + failure.getMessage());
    }
  }

  /** Returns a frame that refers to the parts of {@code content} that {@code base} has too. */
  public static byte[] compressDelta(byte[] base, byte[] content) {
    try (ZstdCompressCtx context = new ZstdCompressCtx()) {
      return context
          .setLevel(DELTA_LEVEL)
          .setWindowLog(DELTA_WINDOW_LOG)
          .setHashLog(DELTA_HASH_LOG)
          .loadDict(base)
          .compress(content);
    }
  }

  public static byte[] decompressDelta(byte[] base, byte[] frame) {
    try (ZstdDecompressCtx context = new ZstdDecompressCtx()) {
      return context.loadDict(base).decompress(frame, readContentSize(frame));
    }
  }
}
