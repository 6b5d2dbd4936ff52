package io.waveline.cluster.pipeline;

import io.waveline.client.protocol.Frame;
import io.waveline.client.protocol.FrameCodec;
import io.waveline.cluster.peer.Channel;
import io.waveline.cluster.peer.PeerMessage;
import io.waveline.cluster.peer.PeerMessenger;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.runtime.Connection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** Encodes and decodes the data path's messages between analyzers. */
final class PipelineChannel {
  private static final int VERSION = 1;
  private static final int TREE_REQUEST = 1;
  private static final int KEEP_ALIVE = 2;
  private static final int HEARTBEAT = 3;
  private static final int REPORT = 4;
  private static final int NEXT_PART = 5;

  /** A longer answer is sent in parts, which the parent requests one after another. */
  static final int MAX_PART_BYTES = Connection.MAX_FRAME_BYTES / 2;

  /** Only an attempt that ends between two parts leaves a remainder behind. */
  private static final int MAX_REMAINDER_COUNT = 2;

  /** A last resort: dead connections and slow members are detected much sooner. */
  private static final long REQUEST_TIMEOUT_MS = 300_000;

  /** Receives the decoded messages. */
  interface Receiver {
    /** {@code responder} takes the answer, or empty if the request's attempt is over. */
    void onTreeRequest(TreeRequest request, Consumer<Optional<byte[]>> responder);

    void onHeartbeat(Frame.Heartbeat heartbeat);

    void onReport(int reporterId, AttemptReport report);
  }

  private final PeerMessenger messenger;
  private final SequencedMap<Long, byte[]> remainders = new LinkedHashMap<>();

  PipelineChannel(PeerMessenger messenger) {

    this.messenger = messenger;
  }

  void start(Receiver receiver) {
    messenger.setHandler(Channel.PIPELINE, message -> dispatchMessage(message, receiver));
  }

  /** {@code onAnswer} gets empty if the request failed or was refused. */
  void sendTreeRequest(int childId, TreeRequest request, Consumer<Optional<byte[]>> onAnswer) {
    requestPart(
        childId,
        new ArrayList<>(),
        onAnswer,
        request.writeHeader(createHeader(TREE_REQUEST)).toByteArray(),
        request.query());
  }

  private void requestPart(
      int childId, List<byte[]> parts, Consumer<Optional<byte[]>> onAnswer, byte[]... request) {
    messenger.sendRequest(
        childId,
        Channel.PIPELINE,
        REQUEST_TIMEOUT_MS,
        response -> acceptPart(response, parts, onAnswer),
        () -> onAnswer.accept(Optional.empty()),
        request);
  }

  private void acceptPart(
      PeerMessage response, List<byte[]> parts, Consumer<Optional<byte[]>> onAnswer) {
    BinaryReader reader = response.createReader();
    if (!reader.readBoolean()) {
      onAnswer.accept(Optional.empty());
      return;
    }
    long remainderKey = reader.readVarLong();
    parts.add(reader.readBytes());
    if (remainderKey != 0) {
      byte[] request = createHeader(NEXT_PART).writeVarLong(remainderKey).toByteArray();
      requestPart(response.senderId(), parts, onAnswer, request);
    } else if (parts.size() == 1) {
      onAnswer.accept(Optional.of(parts.getFirst()));
    } else {
      BinaryWriter answer = new BinaryWriter();
      parts.forEach(answer::writeRaw);
      onAnswer.accept(Optional.of(answer.toByteArray()));
    }
  }

  /** The messenger checks only connections that carry data, which an open request does not. */
  void sendKeepAlive(int peerId) {
    messenger.send(peerId, Channel.PIPELINE, createHeader(KEEP_ALIVE).toByteArray());
  }

  void forwardHeartbeat(int localizerId, byte[] frame) {
    messenger.send(
        localizerId, Channel.PIPELINE, createHeader(HEARTBEAT).writeBytes(frame).toByteArray());
  }

  void sendReport(int leaderId, AttemptReport report) {
    messenger.send(leaderId, Channel.PIPELINE, report.writeTo(createHeader(REPORT)).toByteArray());
  }

  private void dispatchMessage(PeerMessage message, Receiver receiver) {
    BinaryReader reader = message.createReader().requireVersion("pipeline message", VERSION);
    int type = reader.readByte();
    switch (type) {
      case TREE_REQUEST ->
          receiver.onTreeRequest(TreeRequest.readFrom(reader), answer -> respond(message, answer));
      case NEXT_PART ->
          respond(message, Optional.ofNullable(remainders.remove(reader.readVarLong())));
      case KEEP_ALIVE -> {}
      case HEARTBEAT -> {
        if (FrameCodec.decode(reader.readBytes()) instanceof Frame.Heartbeat heartbeat) {
          receiver.onHeartbeat(heartbeat);
        }
      }
      case REPORT -> receiver.onReport(message.senderId(), AttemptReport.readFrom(reader));
      default -> throw new InvalidInputException("unknown pipeline message type " + type);
    }
  }

  private void respond(PeerMessage request, Optional<byte[]> answer) {
    byte[] content = answer.orElse(new byte[0]);
    long remainderKey = 0;
    if (content.length > MAX_PART_BYTES) {
      remainderKey = ContentHash.of(content).low() | 1;
      remainders.put(remainderKey, Arrays.copyOfRange(content, MAX_PART_BYTES, content.length));
      if (remainders.size() > MAX_REMAINDER_COUNT) {
        remainders.pollFirstEntry();
      }
      content = Arrays.copyOf(content, MAX_PART_BYTES);
    }
    request.respond(
        new BinaryWriter()
            .writeBoolean(answer.isPresent())
            .writeVarLong(remainderKey)
            .writeVarLong(content.length)
            .toByteArray(),
        content);
  }

  private static BinaryWriter createHeader(int type) {
    return new BinaryWriter().writeByte(VERSION).writeByte(type);
  }
}
