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
  /** A process of an earlier version does not know {@link #HEDGE_CHANNELS}. */
  public static final int MIN_HEDGING_LOG_VERSION = 16;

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
  private static final int HEDGED_REQUEST = 10;

  /** A last resort: dead connections and slow members are detected much sooner. */
  private static final long REQUEST_TIMEOUT_MS = 300_000;

  private static final int MAX_RETRY_COUNT = 3;

  private static final List<Channel> HEDGE_CHANNELS =
      List.of(Channel.FIRST_HEDGE, Channel.SECOND_HEDGE);

  /** Copies of larger requests and answers would add much load to a link that is already full. */
  private static final int MAX_HEDGED_BYTES = 32 << 10;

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
  private Set<Integer> hedgedPeerIds = Set.of();
  private long lastSequence;
  private boolean isCongested;

  public PipelineChannel(PeerMessenger messenger) {
    this.messenger = messenger;
  }

  public void start(Receiver receiver) {
    Consumer<PeerMessage> handler = message -> dispatchMessage(message, receiver);
    messenger.setHandler(Channel.PIPELINE, handler);
    HEDGE_CHANNELS.forEach(channel -> messenger.setHandler(channel, handler));
  }

  /** During congestion, a replaced connection is no reason for a new attempt. */
  public void setCongested(boolean congested) {
    isCongested = congested;
  }

  /**
   * Small requests to {@code peerIds} also travel on two further connections, and the first answer
   * counts. A retransmission timeout of one connection then delays no round.
   */
  public void setHedgedPeerIds(Set<Integer> peerIds) {
    hedgedPeerIds = peerIds;
  }

  /** {@code onAnswer} gets empty if the request failed or was refused. */
  public void sendTreeRequest(
      int childId, TreeRequest request, Consumer<Optional<byte[]>> onAnswer) {
    OpenRequest open = new OpenRequest(childId, request, onAnswer);
    open.transmit(MAX_RETRY_COUNT);
    if (hedgedPeerIds.contains(childId) && request.query().length <= MAX_HEDGED_BYTES) {
      HEDGE_CHANNELS.forEach(open::hedge);
    }
  }

  /** A request to the tree or a reducer, until its first answer or its failure. */
  private final class OpenRequest {
    private final long sequence = ++lastSequence;
    private final int childId;
    private final TreeRequest request;
    private final Consumer<Optional<byte[]>> onAnswer;
    private final Set<Long> openSequences;

    OpenRequest(int childId, TreeRequest request, Consumer<Optional<byte[]>> onAnswer) {
      this.childId = childId;
      this.request = request;
      this.onAnswer = onAnswer;
      openSequences = openSequencesByChild.computeIfAbsent(childId, _ -> new TreeSet<>());
      openSequences.add(sequence);
    }

    void transmit(int remainingRetryCount) {
      sendRequest(
          Channel.PIPELINE,
          TREE_REQUEST,
          this::finishRequest,
          () -> {
            if (isCongested && remainingRetryCount > 0 && openSequences.contains(sequence)) {
              transmit(remainingRetryCount - 1);
            } else {
              finishRequest(Optional.empty());
            }
          });
    }

    /** Only the original reports a refusal or a failure. */
    void hedge(Channel channel) {
      sendRequest(
          channel,
          HEDGED_REQUEST,
          answer -> answer.ifPresent(_ -> finishRequest(answer)),
          () -> {});
    }

    private void sendRequest(
        Channel channel, int type, Consumer<Optional<byte[]>> onResponse, Runnable onFailure) {
      BinaryWriter header =
          createHeader(type)
              .writeVarLong(sequence)
              .writeList(
                  List.copyOf(openSequences),
                  (openSequence, writer) -> writer.writeVarLong(openSequence));
      messenger.sendRequest(
          childId,
          channel,
          REQUEST_TIMEOUT_MS,
          response -> {
            BinaryReader reader = response.createReader();
            onResponse.accept(
                reader.readBoolean() ? Optional.of(reader.readBytes()) : Optional.empty());
          },
          onFailure,
          request.writeHeader(header).toByteArray(),
          request.query(),
          request.control().toByteArray());
    }

    private void finishRequest(Optional<byte[]> answer) {
      if (openSequences.remove(sequence)) {
        onAnswer.accept(answer);
      }
    }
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
      case TREE_REQUEST, HEDGED_REQUEST -> {
        long sequence = reader.readVarLong();
        List<Long> openSequences = reader.readList(BinaryReader::readVarLong);
        TreeRequest request = TreeRequest.readFrom(reader);
        AnswerCache answers =
            answersByRequesterId.computeIfAbsent(message.senderId(), _ -> new AnswerCache());
        if (type == HEDGED_REQUEST
            && answers.lacksPredecessor(request.attempt(), sequence, openSequences)) {
          respond(message, Optional.empty());
          return;
        }
        int maxBytes = type == HEDGED_REQUEST ? MAX_HEDGED_BYTES : Integer.MAX_VALUE;
        answers.acceptRequest(
            request.attempt(),
            sequence,
            openSequences,
            answer -> respond(message, answer.filter(bytes -> bytes.length <= maxBytes)),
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
