package io.waveline.protocol;

import io.waveline.common.IpAddress;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.fabric.routes.WriterStamp;
import io.waveline.fabric.routes.WriterStatus;
import io.waveline.flow.FlowMessage;
import io.waveline.runtime.Endpoint;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One frame of the acknowledged protocol. {@link FrameCodec} defines the bytes. */
public sealed interface Frame {
  /** The value of a time field that has no value yet. It precedes every time. */
  long NO_TIME = Long.MIN_VALUE;

  int NO_NODE = -1;

  /** Added to the index of a sender's nearest node if the sender runs in that node's process. */
  int EMBEDDED_FLAG = 1 << 30;

  long NO_HISTORY = 0;

  /**
   * Sender to any node: requests its {@link Identity}.
   *
   * @param senderId unless it is 0, the batches that the node holds of this sender are also
   *     answered on this connection
   */
  record Identify(long senderId) implements Frame {
    public Identify() {
      this(0);
    }
  }

  /**
   * Node to sender: the cluster that the node belongs to.
   *
   * @param historyId new at each founding and restore, or {@link #NO_HISTORY} if the node has none
   *     yet
   * @param isReady whether the node is caught up with a majority
   */
  record Identity(long historyId, long wallClockMs, boolean isReady, String clusterId)
      implements Frame {}

  /** Sender to any node: requests {@link Members}. */
  record MembersRequest() implements Frame {}

  /**
   * Sender to any node: all further frames of the connection pass to and from a member's ingest
   * port.
   */
  record Tunnel(String ingestAddress) implements Frame {}

  /** Node to sender: its history, and the HTTP addresses of all members. */
  record Members(long historyId, String clusterId, List<Endpoint> httpAddresses) implements Frame {}

  /**
   * Sender to any node: requests {@link Exporters}, unless their version is {@code knownVersion}.
   */
  record ExportersRequest(long knownVersion) implements Frame {}

  /**
   * Node to sender: the switches of the present topology and of all scheduled ones.
   *
   * @param fromMsByExporter the start of the first of these topologies that has the switch
   */
  record Exporters(long version, Map<IpAddress, Long> fromMsByExporter) implements Frame {
    public static final Exporters NONE = new Exporters(0, Map.of());
  }

  /** Sender to any node: requests a {@link Status}. */
  record Ping() implements Frame {}

  /** A {@link Ping} that is answered with a {@link Pong}, unlike a status never sent unasked. */
  record TimedPing(long token) implements Frame {}

  /** Node to sender: the token of a {@link TimedPing}. */
  record Pong(long token) implements Frame {}

  /** Sender to any node: requests a {@link PlacementReply}; a node without one sends a status. */
  record PlacementRequest() implements Frame {}

  /**
   * Sender to owner: messages of one window and one shard. The owner answers with {@link Retry},
   * {@link Refusal}, or an optional {@link Receipt} and then an {@link Acknowledgement}, on the
   * same connection.
   *
   * @param requestId unique per sender; a repeated id has the same messages
   * @param attempt the attempt of the placement that selected the owner
   * @param messages concatenated flow messages
   */
  record Batch(
      long requestId,
      long senderId,
      long attempt,
      long windowStartMs,
      int shardIndex,
      byte[] messages)
      implements Frame {}

  /**
   * Sender to localizer, or to any node that then forwards it, on every change and twice a second.
   * Answered with a {@link Status}.
   *
   * @param firstWindowMs the start of the earliest window in which this sender has had a record, or
   *     {@link #NO_TIME}
   * @param watermarkMs every message of this sender with an earlier export time has a receipt that
   *     is valid in {@code attempt}, or is in a committed window; {@link #NO_TIME} before any input
   * @param nearestNodeIndex a node in the sender's site, or {@link #NO_NODE}
   * @param liveWatermarkMs the time up to which a live sender has its input, delivered or not. The
   *     cluster may skip earlier windows. {@link #NO_TIME} from a sender that is not live, whose
   *     messages are never skipped
   * @param hasExtendedTimeouts whether the input is a queue that can lag, so that windows wait
   *     longer for this sender
   * @param name by which an operator can declare this sender, or {@link SenderNames#NONE}
   */
  record Heartbeat(
      long senderId,
      long attempt,
      long firstWindowMs,
      long watermarkMs,
      SenderState state,
      List<Integer> unreachableNodeIndexes,
      int nearestNodeIndex,
      long liveWatermarkMs,
      boolean hasExtendedTimeouts,
      String name)
      implements Frame {
    public Heartbeat(
        long senderId,
        long attempt,
        long firstWindowMs,
        long watermarkMs,
        SenderState state,
        List<Integer> unreachableNodeIndexes) {
      this(
          senderId,
          attempt,
          firstWindowMs,
          watermarkMs,
          state,
          unreachableNodeIndexes,
          NO_NODE,
          NO_TIME,
          /* hasExtendedTimeouts= */ false,
          SenderNames.NONE);
    }
  }

  /**
   * Sender to any node, one at a time: route updates and a watermark. Answered with an {@link
   * Acknowledgement} once committed, {@link Retry}, {@link Refusal} or {@link Standby}.
   *
   * @param regions the regions for which the watermark holds; empty for the whole fabric
   * @param stamp null for plain changes, which are not fenced
   */
  record Routes(
      long requestId,
      List<String> regions,
      RouteEncoding encoding,
      byte[] content,
      @Nullable WriterStamp stamp)
      implements Frame {
    public Routes(long requestId, List<String> regions, RouteEncoding encoding, byte[] content) {
      this(requestId, regions, encoding, content, null);
    }

    /** Parses and validates the content, which takes seconds for full tables. */
    public RouteBatch decodeBatch(LongConsumer onAllocation) {
      if (encoding != RouteEncoding.JSON_LINES) {
        return RouteBatch.decode(content, onAllocation);
      }
      try (RouteFeedReader reader =
          new RouteFeedReader("routes", new ByteArrayInputStream(content), null)) {
        return reader.readRequest(onAllocation);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  /**
   * Node to sender: answers {@link Ping} and {@link Heartbeat}, and is pushed on every connection
   * whenever a field changes. Senders wait for it instead of polling.
   *
   * @param attempt the newest attempt that the node knows, or 0 if it cannot serve yet
   * @param committedMs the end of the last committed window, or {@link #NO_TIME}
   * @param acceptBeforeMs senders hold back batches whose window starts at or after this time
   * @param routeMarginMs how far the route watermark must pass the end of a window to close it
   * @param skippedSpans the latest spans that the cluster has decided to skip, oldest first
   * @param maxMessageVersion the latest version of normalized messages that all members accept
   */
  record Status(
      long attempt,
      long committedMs,
      long acceptBeforeMs,
      long routeMarginMs,
      List<SkippedSpan> skippedSpans,
      int maxMessageVersion)
      implements Frame {
    public Status(
        long attempt,
        long committedMs,
        long acceptBeforeMs,
        long routeMarginMs,
        List<SkippedSpan> skippedSpans) {
      this(
          attempt,
          committedMs,
          acceptBeforeMs,
          routeMarginMs,
          skippedSpans,
          FlowMessage.COMPATIBLE_VERSION);
    }

    public Status(long attempt, long committedMs, long acceptBeforeMs, long routeMarginMs) {
      this(attempt, committedMs, acceptBeforeMs, routeMarginMs, List.of());
    }
  }

  /** Node to sender: the placement of the newest attempt that the node knows. */
  record PlacementReply(Placement placement) implements Frame {}

  /**
   * Owner to sender: the batch is in memory, or will be looked up, and its {@link Acknowledgement}
   * will follow. It promises no durability.
   */
  record Receipt(long requestId) implements Frame {}

  /** Node to sender: the request was dropped, even if it had a receipt, and must be sent again. */
  record Retry(long requestId) implements Frame {}

  /** Node to sender: the request is invalid and will never be accepted. */
  record Refusal(long requestId, String reason) implements Frame {}

  /** Node to a sender of numbered routes: it is not the writer, and nothing was committed. */
  record Standby(long requestId, WriterStatus status) implements Frame {}

  /**
   * Node to a sender of compact routes: some devices and interfaces that the topology does not
   * have.
   */
  record UnknownDevices(List<String> names) implements Frame {}

  /**
   * Node to sender: the result of a request, after the commit.
   *
   * @param outcomes one {@link Outcome} code per message in batch order, or empty if all are acked
   */
  record Acknowledgement(long requestId, byte[] outcomes) implements Frame {
    public static Acknowledgement ofAll(long requestId) {
      return new Acknowledgement(requestId, new byte[0]);
    }

    public static Acknowledgement of(long requestId, Outcome outcome, int messageCount) {
      byte[] outcomes = new byte[messageCount];
      Arrays.fill(outcomes, outcome.getCode());
      return new Acknowledgement(requestId, outcomes);
    }

    public Outcome getOutcome(int messageIndex) {
      return outcomes.length == 0
          ? Outcome.ACKED
          : FrameCodec.decodeEnum(Outcome.VALUES, outcomes[messageIndex]);
    }
  }

  /** What became of one message. The declaration order defines the codes. */
  enum Outcome {
    /** Counted in its committed window. */
    ACKED,
    /** Its window was committed without it, or precedes the cluster's first window. */
    LATE,
    /** Its window is committed but cannot be looked up now. */
    RETRY,
    /** It is too old to look up, so whether it was counted is unknown. */
    EXPIRED,
    /**
     * Its window is in a {@link SkippedSpan}. A live sender derives this; no frame has the code.
     */
    SKIPPED;

    private static final Outcome[] VALUES = {ACKED, LATE, RETRY, EXPIRED};

    public byte getCode() {
      return FrameCodec.encodeEnum(this);
    }
  }

  /** How the localizer treats a sender's watermark. The declaration order defines the codes. */
  enum SenderState {
    /** Windows that end after the watermark wait for this sender. */
    ACTIVE,
    /** Input has ended and is delivered in this attempt: no window waits for this sender. */
    DRAINED,
    /** The sender is exiting and can be forgotten. */
    LEAVING
  }

  /** The format of {@link Routes#content}. The declaration order defines the codes. */
  enum RouteEncoding {
    /** Lines as in {@code routes.jsonl}, of which the last is a watermark. */
    JSON_LINES,
    /** The result of {@code RouteBatch.encode()}. */
    COMPACT,
    /** Like {@link #COMPACT}, from a dataset whose captures are dated in the future too. */
    COMPACT_FUTURE,
    /** Like {@link #COMPACT}, from a file instead of a stream. */
    COMPACT_FILE
  }
}
