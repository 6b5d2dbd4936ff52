package io.waveline.cluster.pipeline.protocol;

import io.waveline.common.LittleEndian;
import io.waveline.flow.FlowMessage;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The format of an index: one key of 8 bytes for each frozen message. The key of a provisional copy
 * covers its records, so that it never vouches for a copy with other records.
 */
public final class MessageIndex {
  private MessageIndex() {}

  public static long computeKey(FlowMessage message) {
    return message.isProvisional() ? message.hashRecords() : message.hashId();
  }

  /**
   * Returns whether {@code keys} has a complete copy of {@code message}, or one with its records.
   */
  public static boolean containsRecords(LongSet keys, FlowMessage message) {
    return keys.contains(message.hashId()) || keys.contains(message.hashRecords());
  }

  public static LongSet decodeKeys(byte[] content) {
    LongSet keys = new LongOpenHashSet(content.length / Long.BYTES);
    for (int offset = 0; offset < content.length; offset += Long.BYTES) {
      keys.add(LittleEndian.getLong(content, offset));
    }
    return keys;
  }
}
