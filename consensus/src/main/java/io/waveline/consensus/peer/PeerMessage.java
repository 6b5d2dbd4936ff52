package io.waveline.consensus.peer;

import io.waveline.common.BinaryReader;
import java.util.function.Consumer;

/** A received message, request or response. Its content is {@code frame} from {@code offset} on. */
public record PeerMessage(int senderId, byte[] frame, int offset, Consumer<byte[][]> responder) {
  public int getLength() {
    return frame.length - offset;
  }

  /** Returns a reader of the content, whose positions are offsets in {@link #frame}. */
  public BinaryReader createReader() {
    return new BinaryReader(frame, offset, getLength());
  }

  /** Answers a request, once and at any later time. Does nothing for other messages. */
  public void respond(byte[]... parts) {
    responder.accept(parts);
  }
}
