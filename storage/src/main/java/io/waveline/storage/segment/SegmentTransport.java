package io.waveline.storage.segment;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.InvalidInputException;
import io.waveline.consensus.Membership;
import io.waveline.consensus.peer.Channel;
import io.waveline.consensus.peer.PeerMessage;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.segment.SegmentFile.Content;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Writes, reads and offers single copies, on this node or on a peer. */
final class SegmentTransport {
  private static final int VERSION = 1;
  private static final int WRITE = 1;
  private static final int READ = 2;
  private static final int OFFER = 3;
  private static final int LIST = 4;
  private static final int LIST_ALL = 5;
  private static final int FORWARD = 6;
  private static final long WRITE_TIMEOUT_MS = 20_000;
  private static final long READ_TIMEOUT_MS = 10_000;
  private static final byte[] SUCCESS = {1};
  private static final byte[] FAILURE = {0};

  /** Retention may have deleted the peer's fragments of windows before {@code retainedFromMs}. */
  record Listing(List<ListedCopy> copies, long retainedFromMs) {}

  private final EventLoop loop;
  private final PeerMessenger messenger;
  private final Membership membership;
  private final Function<SegmentKind, SegmentLog> logs;
  private final BiConsumer<Integer, Long> onWorkBacklog;
  private final CrossZoneDelay crossZoneDelay = new CrossZoneDelay();
  private long workBacklogMs;

  /**
   * {@code onWorkBacklog} gets a holder's id, and the backlog in ms that it reports with a write.
   */
  SegmentTransport(
      EventLoop loop,
      PeerMessenger messenger,
      Membership membership,
      Function<SegmentKind, SegmentLog> logs,
      BiConsumer<Integer, Long> onWorkBacklog) {
    this.onWorkBacklog = onWorkBacklog;
    this.loop = loop;
    this.messenger = messenger;
    this.membership = membership;
    this.logs = logs;
  }

  /** Starts serving peers. {@code onOffer} gets a peer's id and the segments it offers. */
  void start(BiConsumer<Integer, List<ListedCopy>> onOffer) {
    messenger.setHandler(Channel.SEGMENT, message -> handleMessage(message, onOffer));
    messenger.setHandler(Channel.INDEX, message -> handleMessage(message, onOffer));
  }

  void setWorkBacklogMs(long backlogMs) {
    workBacklogMs = backlogMs;
  }

  /** Records the end of a write to another zone, of a segment that had no copy there. */
  void recordCrossZoneCopy(long startMs, SegmentContent content, boolean isSynced) {
    long nowMs = loop.getMonotonicMs();
    crossZoneDelay.recordCopy(nowMs - startMs, content.getByteCount(), isSynced, nowMs);
    messenger.setExtraTimeoutMs(Channel.SEGMENT, crossZoneDelay.getExtraTimeoutMs());
  }

  boolean areCrossZoneCopiesSlow() {
    return crossZoneDelay.isSlow();
  }

  /** Returns the time that a copy may take beyond a holder's timeout. */
  long estimateMaxTransferMs(SegmentKind kind, SegmentContent content) {
    return content.estimateMaxTransferMs()
        + (kind == SegmentKind.INDEX ? 0 : crossZoneDelay.getExtraTimeoutMs());
  }

  /** Passes whether {@code holderId} has synced the segment to {@code onDone}. */
  void writeCopy(int holderId, SegmentId id, SegmentContent content, Consumer<Boolean> onDone) {
    if (holderId == messenger.getLocalId()) {
      logs.apply(id.kind()).append(new Content(id, content.parts(), 0), onDone);
      return;
    }
    byte[] header = id.writeTo(createHeader(WRITE)).writeInt(content.checksum()).toByteArray();
    messenger.sendRequest(
        holderId,
        id.kind() == SegmentKind.INDEX ? Channel.INDEX : Channel.SEGMENT,
        WRITE_TIMEOUT_MS + estimateMaxTransferMs(id.kind(), content),
        response -> {
          BinaryReader reader = response.createReader();
          boolean synced = reader.readBoolean();
          if (synced) {
            onWorkBacklog.accept(holderId, reader.readVarLong());
          }
          onDone.accept(synced);
        },
        () -> onDone.accept(false),
        Stream.concat(Stream.of(header), content.parts().stream()).toArray(byte[][]::new));
  }

  /** Reads the copy of {@code holderId}; the result is {@code Expired} if it has none. */
  void readCopy(int holderId, SegmentId id, Consumer<FetchResult> onResult) {
    sendQuery(
        holderId,
        response -> loop.offload(() -> decodeCopy(id, response), onResult),
        () -> onResult.accept(new FetchResult.Unavailable()),
        id.writeTo(createHeader(READ)).toByteArray());
  }

  /** Passes the data segments that a peer has of a window, or none if it does not answer. */
  void listCopies(int peerId, long windowStartMs, Consumer<List<SegmentId>> onResult) {
    requestList(
        peerId,
        createHeader(LIST).writeLong(windowStartMs),
        listing -> onResult.accept(listing.copies().stream().map(ListedCopy::id).toList()),
        () -> onResult.accept(List.of()));
  }

  /** Passes all data and index segments that a peer has to {@code onResult}. */
  void listAllCopies(int peerId, Consumer<Listing> onResult, Runnable onFailure) {
    requestList(peerId, createHeader(LIST_ALL), onResult, onFailure);
  }

  private void requestList(
      int peerId, BinaryWriter request, Consumer<Listing> onResult, Runnable onFailure) {
    sendQuery(
        peerId,
        response -> {
          BinaryReader reader = response.createReader();
          List<ListedCopy> copies = reader.readList(ListedCopy::readFrom);
          // Earlier builds send only the list.
          onResult.accept(
              new Listing(copies, reader.getRemaining() > 0 ? reader.readLong() : Long.MIN_VALUE));
        },
        onFailure,
        request.toByteArray());
  }

  /** Sends a request to {@code peerId}, through the leader if only that can reach the peer. */
  private void sendQuery(
      int peerId, Consumer<PeerMessage> onResponse, Runnable onFailure, byte[] query) {
    Consumer<Runnable> sendDirectly =
        fallback ->
            messenger.sendRequest(
                peerId,
                Channel.SEGMENT,
                READ_TIMEOUT_MS + crossZoneDelay.getExtraTimeoutMs(),
                onResponse,
                fallback,
                query);
    if (messenger.isSuspected(peerId)) {
      sendThroughLeader(peerId, onResponse, () -> sendDirectly.accept(onFailure), query);
    } else {
      sendDirectly.accept(() -> sendThroughLeader(peerId, onResponse, onFailure, query));
    }
  }

  private void sendThroughLeader(
      int peerId, Consumer<PeerMessage> onResponse, Runnable onFailure, byte[] query) {
    int leaderId = membership.getLeaderId().orElse(peerId);
    if (leaderId == peerId
        || leaderId == messenger.getLocalId()
        || !messenger.hasFailedConnection(peerId)
        || !membership.isProbablyAlive(peerId)) {
      onFailure.run();
      return;
    }
    messenger.sendRequest(
        leaderId,
        Channel.SEGMENT,
        READ_TIMEOUT_MS,
        response -> {
          if (response.createReader().readBoolean()) {
            onResponse.accept(
                new PeerMessage(peerId, response.frame(), response.offset() + 1, _ -> {}));
          } else {
            onFailure.run();
          }
        },
        onFailure,
        createHeader(FORWARD).writeVarLong(peerId).writeBytes(query).toByteArray());
  }

  private void handleForward(PeerMessage message, int peerId, byte[] query) {
    messenger.sendRequest(
        peerId,
        Channel.SEGMENT,
        READ_TIMEOUT_MS,
        response ->
            message.respond(
                SUCCESS,
                Arrays.copyOfRange(response.frame(), response.offset(), response.frame().length)),
        () -> message.respond(FAILURE),
        query);
  }

  void offerCopies(int peerId, List<ListedCopy> copies) {
    messenger.send(
        peerId,
        Channel.SEGMENT,
        createHeader(OFFER).writeList(copies, ListedCopy::writeTo).toByteArray());
  }

  private void handleMessage(PeerMessage message, BiConsumer<Integer, List<ListedCopy>> onOffer) {
    BinaryReader reader = message.createReader().requireVersion("segment message", VERSION);
    int type = reader.readByte();
    if (type != WRITE && !message.tail().isEmpty()) {
      handleMessage(message.joinTail(), onOffer);
      return;
    }
    switch (type) {
      case WRITE -> handleWrite(message, reader);
      case READ -> handleRead(message, SegmentId.readFrom(reader));
      case OFFER -> onOffer.accept(message.senderId(), reader.readList(ListedCopy::readFrom));
      case LIST -> handleList(message, reader.readLong());
      case FORWARD -> handleForward(message, reader.readVarInt(), reader.readBytes());
      case LIST_ALL ->
          respondWithList(
              message,
              Stream.of(SegmentKind.DATA, SegmentKind.INDEX)
                  .flatMap(kind -> logs.apply(kind).listCopies().stream())
                  .toList());
      default -> throw new InvalidInputException("unknown segment message type " + type);
    }
  }

  private void handleWrite(PeerMessage message, BinaryReader reader) {
    SegmentId id = SegmentId.readFrom(reader);
    int expectedChecksum = reader.readInt();
    CRC32C checksum = new CRC32C();
    checksum.update(message.frame(), reader.getPosition(), reader.getRemaining());
    message.tail().forEach(checksum::update);
    if ((int) checksum.getValue() != expectedChecksum) {
      message.respond(FAILURE);
      return;
    }
    logs.apply(id.kind())
        .append(
            new Content(id, message.listParts(), reader.getPosition()),
            synced -> {
              messenger.recycleTail(message);
              message.respond(
                  synced
                      ? new BinaryWriter()
                          .writeRaw(SUCCESS)
                          .writeVarLong(workBacklogMs)
                          .toByteArray()
                      : FAILURE);
            });
  }

  private void handleList(PeerMessage message, long windowStartMs) {
    List<ListedCopy> copies =
        logs.apply(SegmentKind.DATA).listCopies().stream()
            .filter(copy -> copy.id().windowStartMs() == windowStartMs)
            .toList();
    respondWithList(message, copies);
  }

  private void respondWithList(PeerMessage message, List<ListedCopy> copies) {
    // The oldest window on a new disk says nothing about retention.
    long retainedFromMs =
        membership.isReady() && !membership.areCopiesMissing()
            ? logs.apply(SegmentKind.DATA).findRetainedFromMs()
            : Long.MIN_VALUE;
    message.respond(
        new BinaryWriter()
            .writeList(copies, ListedCopy::writeTo)
            .writeLong(retainedFromMs)
            .toByteArray());
  }

  private void handleRead(PeerMessage message, SegmentId id) {
    logs.apply(id.kind())
        .read(
            id,
            copy ->
                copy.ifPresentOrElse(
                    content -> message.respond(SUCCESS, content), () -> message.respond(FAILURE)));
  }

  private static FetchResult decodeCopy(SegmentId id, PeerMessage response) {
    byte[] frame = response.frame();
    if (response.getLength() == 0 || frame[response.offset()] != SUCCESS[0]) {
      return new FetchResult.Expired();
    }
    byte[] content = Arrays.copyOfRange(frame, response.offset() + 1, frame.length);
    return id.isIntact(content) ? new FetchResult.Found(content) : new FetchResult.Unavailable();
  }

  private static BinaryWriter createHeader(int type) {
    return new BinaryWriter().writeByte(VERSION).writeByte(type);
  }
}
