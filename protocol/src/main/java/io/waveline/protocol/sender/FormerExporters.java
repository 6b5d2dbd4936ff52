package io.waveline.protocol.sender;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.protocol.Frame;
import io.waveline.protocol.FrameCodec;

/**
 * The switches that a sender accepted before its cluster was restored. The backup's topology may
 * lack some, and the topology that is loaded next applies to all windows that are still
 * unpublished.
 *
 * @param historyId the history that has replaced theirs
 * @param untilMs they are accepted until the windows up to this time are published
 */
public record FormerExporters(long historyId, long untilMs, Frame.Exporters exporters) {
  public static final FormerExporters NONE =
      new FormerExporters(Frame.NO_HISTORY, Long.MAX_VALUE, Frame.Exporters.NONE);

  public static FormerExporters decode(byte[] content) {
    BinaryReader reader = new BinaryReader(content);
    return new FormerExporters(
        reader.readLong(),
        reader.readLong(),
        (Frame.Exporters) FrameCodec.decode(reader.readBytes()));
  }

  public byte[] encode() {
    return new BinaryWriter()
        .writeLong(historyId)
        .writeLong(untilMs)
        .writeBytes(FrameCodec.encode(exporters))
        .toByteArray();
  }

  public FormerExporters applyCommit(long committedMs) {
    return committedMs < untilMs
        ? this
        : new FormerExporters(historyId, Long.MAX_VALUE, Frame.Exporters.NONE);
  }
}
