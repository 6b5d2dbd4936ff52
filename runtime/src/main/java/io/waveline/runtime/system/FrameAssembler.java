package io.waveline.runtime.system;

import io.netty.buffer.ByteBuf;
import io.waveline.common.InvalidInputException;
import io.waveline.common.LittleEndian;
import io.waveline.runtime.Connection;
import org.jspecify.annotations.Nullable;

/** Copies incoming bytes straight into each frame's final arrays, without a cumulation buffer. */
final class FrameAssembler {
  private final byte[] header = new byte[Integer.BYTES];
  private byte @Nullable [][] parts;
  private int partIndex;
  private int filledBytes;

  /** Consumes {@code input} up to the end of one frame; returns null if the frame is unfinished. */
  byte @Nullable [][] readFrame(ByteBuf input, Connection.Handler handler) {
    if (parts == null && fillArray(header, input)) {
      long frameSize = Integer.toUnsignedLong(LittleEndian.getInt(header, 0));
      if (frameSize > Connection.MAX_FRAME_BYTES) {
        throw new InvalidInputException(
            "frame length %d exceeds the limit of %d; does only one side use TLS?"
                .formatted(frameSize, Connection.MAX_FRAME_BYTES));
      }
      parts = handler.allocateFrame((int) frameSize);
      partIndex = 0;
    }
    byte[][] result = parts;
    for (; result != null && partIndex < result.length; partIndex++) {
      if (!fillArray(result[partIndex], input)) {
        return null;
      }
    }
    parts = null;
    return result;
  }

  private boolean fillArray(byte[] target, ByteBuf input) {
    int length = Math.min(target.length - filledBytes, input.readableBytes());
    input.readBytes(target, filledBytes, length);
    filledBytes += length;
    if (filledBytes < target.length) {
      return false;
    }
    filledBytes = 0;
    return true;
  }
}
