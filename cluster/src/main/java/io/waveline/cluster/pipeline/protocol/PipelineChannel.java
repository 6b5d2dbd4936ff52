package io.waveline.cluster.pipeline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.consensus.peer.Channel;
import io.waveline.consensus.peer.PeerMessage;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.protocol.Frame;
import io.waveline.protocol.FrameCodec;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Encodes and decodes the data path's messages between analyzers. */
public final class PipelineChannel {
  private static final int VERSION = 1;
  private static final int TREE_REQUEST = 1;
  private static final int KEEP_ALIVE = 2;
  private static final int HEARTBEAT = 3;
  private static final int REPORT = 4;
  private static final int PING = 5;
  private static final int UNREACHABLE_ZONES = 6;
  private static final int STEP_FAILURE = 7;

  /** A last resort: dead connections and slow members are detected much sooner. */
  private static final long REQUEST_TIMEOUT_MS = 300_000;

  /** Receives the decoded messages. */
  public interface Receiver {
    /** {@code responder} takes the answer, or empty if the request's attempt is over. */
    void onTreeRequest(TreeRequest request, Consumer<Optional<byte[]>> responder);

    void onHeartbeat(Frame.Heartbeat heartbeat);

    void onReport(int reporterId, AttemptReport report);

    void onUnreachableZones(int reporterId, List<String> zones);

    void onStepFailures(int reporterId, List<StepFailure> failures);
  }

  private final PeerMessenger messenger;

  public PipelineChannel(PeerMessenger messenger) {
    this.messenger = messenger;
  }

  public void start(Receiver receiver) {
    messenger.setHandler(Channel.PIPELINE, message -> dispatchMessage(message, receiver));
  }

  /** {@code onAnswer} gets empty if the request failed or was refused. */
  public void sendTreeRequest(
      int childId, TreeRequest request, Consumer<Optional<byte[]>> onAnswer) {
    messenger.sendRequest(
        childId,
        Channel.PIPELINE,
        REQUEST_TIMEOUT_MS,
        response -> {
          BinaryReader reader = response.createReader();
          onAnswer.accept(
              reader.readBoolean() ? Optional.of(reader.readBytes()) : Optional.empty());
        },
        () -> onAnswer.accept(Optional.empty()),
        request.writeHeader(createHeader(TREE_REQUEST)).toByteArray(),
        request.query());
  }

  /** The messenger checks only connections that carry data, which an open request does not. */
  public void sendKeepAlive(int peerId) {
    messenger.send(peerId, Channel.PIPELINE, createHeader(KEEP_ALIVE).toByteArray());
  }

  public void forwardHeartbeat(int localizerId, byte[] frame) {
    messenger.send(
        localizerId, Channel.PIPELINE, createHeader(HEARTBEAT).writeBytes(frame).toByteArray());
  }

  public void sendReport(int leaderId, AttemptReport report) {
    messenger.send(leaderId, Channel.PIPELINE, report.writeTo(createHeader(REPORT)).toByteArray());
  }

  public void sendPing(int peerId, long timeoutMs, Runnable onAnswer) {
    messenger.sendRequest(
        peerId,
        Channel.PIPELINE,
        timeoutMs,
        _ -> onAnswer.run(),
        () -> {},
        createHeader(PING).toByteArray());
  }

  public void sendUnreachableZones(int leaderId, List<String> zones) {
    messenger.send(
        leaderId,
        Channel.PIPELINE,
        createHeader(UNREACHABLE_ZONES)
            .writeList(zones, (zone, writer) -> writer.writeString(zone))
            .toByteArray());
  }

  public void sendStepFailures(int leaderId, List<StepFailure> failures) {
    messenger.send(
        leaderId,
        Channel.PIPELINE,
        createHeader(STEP_FAILURE).writeList(failures, StepFailure::writeTo).toByteArray());
  }

  private static void dispatchMessage(PeerMessage message, Receiver receiver) {
    BinaryReader reader = message.createReader().requireVersion("pipeline message", VERSION);
    int type = reader.readByte();
    switch (type) {
      case TREE_REQUEST ->
          receiver.onTreeRequest(TreeRequest.readFrom(reader), answer -> respond(message, answer));
      case KEEP_ALIVE -> {}
      case HEARTBEAT -> {
        if (FrameCodec.decode(reader.readBytes()) instanceof Frame.Heartbeat heartbeat) {
          receiver.onHeartbeat(heartbeat);
        }
      }
      case REPORT -> receiver.onReport(message.senderId(), AttemptReport.readFrom(reader));
      case PING -> message.respond();
      case UNREACHABLE_ZONES ->
          receiver.onUnreachableZones(
              message.senderId(), reader.readList(BinaryReader::readString));
      case STEP_FAILURE ->
          receiver.onStepFailures(message.senderId(), reader.readList(StepFailure::readFrom));
      default -> throw new InvalidInputException("unknown pipeline message type " + type);
    }
  }

  private static void respond(PeerMessage request, Optional<byte[]> answer) {
    byte[] content = answer.orElse(new byte[0]);
    request.respond(
        new BinaryWriter()
            .writeBoolean(answer.isPresent())
            .writeVarLong(content.length)
            .toByteArray(),
        content);
  }

  private static BinaryWriter createHeader(int type) {
    return new BinaryWriter().writeByte(VERSION).writeByte(type);
  }
}
