package io.waveline.connectors.kafka;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;

/**
 * Templates that were saved at the capture time {@code fromUs}, for a connector that reads earlier
 * records again. Those would look like a restart of their switches, which discards the templates.
 */
record LaterTemplates(long fromUs, byte[] templates) {
  static final LaterTemplates NONE = new LaterTemplates(0, new byte[0]);

  boolean isPresent() {
    return fromUs != 0;
  }

  byte[] encode() {
    return new BinaryWriter().writeLong(fromUs).writeBytes(templates).toByteArray();
  }

  static LaterTemplates readFrom(BinaryReader reader) {
    return new LaterTemplates(reader.readLong(), reader.readBytes());
  }
}
