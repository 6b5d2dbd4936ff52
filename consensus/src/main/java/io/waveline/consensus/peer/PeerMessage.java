package io.waveline.consensus.peer;

import io.waveline.common.BinaryReader;
import io.waveline.runtime.Connection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A received message, request or response. Its content is {@code frame} from {@code offset} on.
 *
 * @param tail the content after {@code frame}. Only large messages and requests on {@link
 *     Channel#SEGMENT} have one
 */
public record PeerMessage(
    int senderId, byte[] frame, int offset, List<byte[]> tail, Consumer<byte[][]> responder) {
  public PeerMessage(int senderId, byte[] frame, int offset, Consumer<byte[][]> responder) {
    this(senderId, frame, offset, List.of(), responder);
  }

  public int getLength() {
    return frame.length - offset + tail.stream().mapToInt(part -> part.length).sum();
  }

  /** Returns {@link #frame} and the arrays of {@link #tail}. */
  public List<byte[]> listParts() {
    return Stream.concat(Stream.of(frame), tail.stream()).toList();
  }

  /** Returns this message with all content in {@link #frame}. */
  public PeerMessage joinTail() {
    return new PeerMessage(
        senderId, Connection.joinParts(listParts().toArray(byte[][]::new)), offset, responder);
  }

  /** Returns a reader of the content in {@link #frame}, whose positions are offsets in it. */
  public BinaryReader createReader() {
    return new BinaryReader(frame, offset, frame.length - offset);
  }

  /** Answers a request, once and at any later time. Does nothing for other messages. */
  public void respond(byte[]... parts) {
    responder.accept(parts);
  }
}
