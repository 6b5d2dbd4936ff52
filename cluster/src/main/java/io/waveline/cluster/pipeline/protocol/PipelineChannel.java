package io.waveline.cluster.pipeline.protocol;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.consensus.peer.Channel;
import io.waveline.consensus.peer.PeerMessage;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.protocol.Frame;
import io.waveline.protocol.FrameCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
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
  private static final int WITNESS_REQUEST = 8;
  private static final int UNREACHABLE_MEMBER = 9;

  /** A last resort: dead connections and slow members are detected much sooner. */
  private static final long REQUEST_TIMEOUT_MS = 300_000;

  private static final int MAX_RETRY_COUNT = 3;

  /** Receives the decoded messages. */
  public interface Receiver {
    /** {@code responder} takes the answer, or empty if the request's attempt is over. */
    void onTreeRequest(TreeRequest request, Consumer<Optional<byte[]>> responder);

    void onHeartbeat(Frame.Heartbeat heartbeat);

    void onReport(int reporterId, AttemptReport report);

    void onUnreachableZones(int reporterId, List<String> zones);

    void onStepFailures(int reporterId, List<StepFailure> failures);

    /** Asks this node to ping {@code targetIds}, and to report those that do not answer. */
    void onWitnessRequest(int leaderId, List<Integer> targetIds);

    void onUnreachableMember(int memberId);
  }

  private final PeerMessenger messenger;
  private final Map<Integer, AnswerCache> answersByRequesterId = new HashMap<>();
  private final Map<Integer, Set<Long>> openSequencesByChild = new HashMap<>();
  private long lastSequence;
  private boolean isCongested;

  public PipelineChannel(PeerMessenger messenger) {
    this.messenger = messenger;
  }

  public void start(Receiver receiver) {
    messenger.setHandler(Channel.PIPELINE, message -> dispatchMessage(message, receiver));
  }

  /** During congestion, a replaced connection is no reason for a new attempt. */
  public void setCongested(boolean congested) {
    isCongested = congested;
  }

  /** {@code onAnswer} gets empty if the request failed or was refused. */
  public void sendTreeRequest(
      int childId, TreeRequest request, Consumer<Optional<byte[]>> onAnswer) {
    long sequence = ++lastSequence;
    Set<Long> openSequences = openSequencesByChild.computeIfAbsent(childId, _ -> new TreeSet<>());
    openSequences.add(sequence);
    transmitTreeRequest(
        childId,
        request,
        sequence,
        MAX_RETRY_COUNT,
        answer -> {
          openSequences.remove(sequence);
          onAnswer.accept(answer);
        });
  }

  private void transmitTreeRequest(
      int childId,
      TreeRequest request,
      long sequence,
      int remainingRetryCount,
      Consumer<Optional<byte[]>> onAnswer) {
    BinaryWriter header =
        createHeader(TREE_REQUEST)
            .writeVarLong(sequence)
            .writeList(
                List.copyOf(openSequencesByChild.getOrDefault(childId, Set.of())),
                (openSequence, writer) -> writer.writeVarLong(openSequence));
    messenger.sendRequest(
        childId,
        Channel.PIPELINE,
        REQUEST_TIMEOUT_MS,
        response -> {
          BinaryReader reader = response.createReader();
          onAnswer.accept(
              reader.readBoolean() ? Optional.of(reader.readBytes()) : Optional.empty());
        },
        () -> {
          if (isCongested && remainingRetryCount > 0) {
            transmitTreeRequest(childId, request, sequence, remainingRetryCount - 1, onAnswer);
          } else {
            onAnswer.accept(Optional.empty());
          }
        },
        request.writeHeader(header).toByteArray(),
        request.query(),
        request.control().toByteArray());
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

  public void sendPing(int peerId, long timeoutMs, Runnable onAnswer, Runnable onFailure) {
    messenger.sendRequest(
        peerId,
        Channel.PIPELINE,
        timeoutMs,
        _ -> onAnswer.run(),
        onFailure,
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

  public void sendWitnessRequest(int witnessId, List<Integer> targetIds) {
    messenger.send(
        witnessId,
        Channel.PIPELINE,
        createHeader(WITNESS_REQUEST)
            .writeList(targetIds, (id, writer) -> writer.writeInt(id))
            .toByteArray());
  }

  public void sendUnreachableMember(int leaderId, int memberId) {
    messenger.send(
        leaderId,
        Channel.PIPELINE,
        createHeader(UNREACHABLE_MEMBER).writeInt(memberId).toByteArray());
  }

  private void dispatchMessage(PeerMessage message, Receiver receiver) {
    BinaryReader reader = message.createReader().requireVersion("pipeline message", VERSION);
    int type = reader.readByte();
    switch (type) {
      case TREE_REQUEST -> {
        long sequence = reader.readVarLong();
        List<Long> openSequences = reader.readList(BinaryReader::readVarLong);
        TreeRequest request = TreeRequest.readFrom(reader);
        answersByRequesterId
            .computeIfAbsent(message.senderId(), _ -> new AnswerCache())
            .acceptRequest(
                request.attempt(),
                sequence,
                openSequences,
                answer -> respond(message, answer),
                responder -> receiver.onTreeRequest(request, responder));
      }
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
      case WITNESS_REQUEST ->
          receiver.onWitnessRequest(message.senderId(), reader.readList(BinaryReader::readInt));
      case UNREACHABLE_MEMBER -> receiver.onUnreachableMember(reader.readInt());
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
