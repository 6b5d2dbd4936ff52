package io.waveline.relay;

import io.waveline.common.BinaryWriter;

final class TestChunks {
  private TestChunks() {}

  static SpoolChunk encodeChunk(long watermarkMs, long lastExportTimeMs, BinaryWriter messages) {
    return SpoolChunk.finishBuffer(
        watermarkMs, lastExportTimeMs, SpoolChunk.createBuffer(0).writeRaw(messages.toByteArray()));
  }
}
