package io.waveline.relay;

import io.waveline.protocol.Frame;

/** Describes the first {@link #byteCount} bytes of a spool file. */
final class SpoolFileSummary {
  long byteCount;
  long firstExportTimeMs = Long.MAX_VALUE;
  long lastExportTimeMs = Frame.NO_TIME;
  long messageCount;
  long recordCount;

  /** Adds the chunk at {@code position}, unless it was added before. */
  void addChunk(long position, SpoolChunk chunk) {
    if (position != byteCount) {
      return;
    }
    byteCount += chunk.length();
    lastExportTimeMs = Math.max(lastExportTimeMs, chunk.getLastExportTimeMs());
    firstExportTimeMs = Math.min(firstExportTimeMs, chunk.firstExportTimeMs());
    messageCount += chunk.messageCount();
    recordCount += chunk.recordCount();
  }
}
