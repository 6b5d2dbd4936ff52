package io.waveline.relay;

import java.io.IOException;

/** The disk returned a chunk's bytes, and they are torn or fail their checksum. */
final class CorruptChunkException extends IOException {
  private static final long serialVersionUID = 1;

  CorruptChunkException(String message) {
    super(message);
  }
}
