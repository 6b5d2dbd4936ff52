package io.waveline.common;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;

/** Zstandard frames. Digests cover uncompressed data, because output varies between versions. */
public final class Compression {
  private static final int LEVEL = 1;
  private static final int MAX_CONTENT_BYTES = 1 << 30;

  private Compression() {}

  public static byte[] compress(byte[] content) {
    return Zstd.compress(content, LEVEL);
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
}
