package io.waveline.consensus.peer;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.runtime.Connection;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Environment;
import io.waveline.runtime.EventLoop;
import io.waveline.runtime.Permission;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages to analyzers by id, the local one included.
 *
 * <p>Messages to one peer on one channel arrive in order and at most once; any of them may be lost.
 * A message is the concatenation of its parts, which must not be modified afterwards. Callbacks
 * never run inside the call that registered them.
 */
public final class PeerMessenger {

  private static final long TIMEOUT_CHECK_PERIOD_MS = 1_000;
  private static final long SUSPICION_MS = 10_000;
  private static final long PROBE_TIMEOUT_MS = 10_000;
  private static final long INBOUND_IDLE_TIMEOUT_MS = 90_000;

  private static final int MEMBERS_PER_TIMEOUT_FACTOR = 300;

  private record LinkKey(int peerId, Channel channel) {}

  private final Environment environment;
  private final EventLoop loop;
  private final String clusterId;
  private final int localId;
  private final Endpoint localAddress;
  private final BlockPool blockPool = new BlockPool();
  private final HistoryFilter historyFilter = new HistoryFilter();
  private final Map<Channel, Consumer<PeerMessage>> handlers = new EnumMap<>(Channel.class);
  private final Map<Channel, IntConsumer> failureListeners = new EnumMap<>(Channel.class);
  private final Map<Integer, Endpoint> addresses = new HashMap<>();
  private final Map<Integer, Long> lastFailureMs = new HashMap<>();
  private final Map<Integer, Long> lastAnswerMs = new HashMap<>();
  private final Set<LinkKey> failedLinks = new HashSet<>();
  private final Set<Integer> reversedPeerIds = new HashSet<>();
  private final Map<LinkKey, OutboundLink> outboundLinks = new LinkedHashMap<>();
  private final Set<InboundLink> inboundLinks = new LinkedHashSet<>();
  private final Map<LinkKey, InboundLink> currentInboundLinks = new HashMap<>();
  private final Map<Integer, InboundLink> latestInboundLinks = new HashMap<>();
  private final Map<Channel, Long> sentBytes = new EnumMap<>(Channel.class);
  private final Map<Channel, Long> receivedBytes = new EnumMap<>(Channel.class);
  private final Map<Channel, Long> extraTimeoutsMs = new EnumMap<>(Channel.class);
  private long nextJumboAdvanceMs = Long.MIN_VALUE;

  /** Starts listening on {@code listenAddress}; peers connect to {@code localAddress}. */
  public PeerMessenger(
      Environment environment,
      String clusterId,
      int localId,
      Endpoint localAddress,
      Endpoint listenAddress)
      throws IOException {
    this.environment = environment;
    this.loop = environment.loop();
    this.clusterId = clusterId;
    this.localId = localId;
    this.localAddress = localAddress;
    handlers.put(Channel.PROBE, PeerMessage::respond);
    environment.network().listen(listenAddress, Permission.NODE, this::acceptConnection);
    loop.scheduleRepeating(TIMEOUT_CHECK_PERIOD_MS, this::checkTimeouts);
  }

  public String getClusterId() {
    return clusterId;
  }

  public int getLocalId() {
    return localId;
  }

  public HistoryFilter getHistoryFilter() {
    return historyFilter;
  }

  /**
   * Multiplies a timeout by one for each 300 members, rounded up. A leader or a candidate talks to
   * all of them from one thread, and among many nodes the slowest is slower.
   */
  public long scaleTimeout(long timeoutMs) {
    return getTimeoutFactor() * timeoutMs;
  }

  /** Sets the receiver of a channel's messages and requests. */
  public void setHandler(Channel channel, Consumer<PeerMessage> handler) {
    handlers.put(channel, handler);
  }

  /** Sets who is told a peer's id when a connection to it failed, and messages may be lost. */
  public void setFailureListener(Channel channel, IntConsumer listener) {
    failureListeners.put(channel, listener);
  }

  /** Sets how much longer a connection of {@code channel} may leave a ping unanswered. */
  public void setExtraTimeoutMs(Channel channel, long timeoutMs) {
    extraTimeoutsMs.put(channel, timeoutMs);
  }

  /** Sets the address for new connections to a peer. A connection from the peer also does. */
  public void setAddress(int peerId, Endpoint address) {
    addresses.put(peerId, address);
  }

  /** Returns false if the message was dropped at once: unknown peer, or too large a backlog. */
  public boolean send(int peerId, Channel channel, byte[]... parts) {
    if (peerId == localId) {
      deliverLocally(channel, parts, _ -> {});
      return true;
    }
    OutboundLink link = openLink(peerId, channel, parts);
    return link != null && link.send(0, parts);
  }

  /**
   * Sends a message on the connection that the peer opened, and drops it if there is none. It is
   * not ordered with those of {@link #send}.
   */
  public void sendReply(int peerId, Channel channel, byte[]... parts) {
    InboundLink link = currentInboundLinks.get(new LinkKey(peerId, channel));
    if (link != null) {
      link.sendFrame(channel, Frames.MESSAGE, 0, parts);
    }
  }

  /**
   * Sends a message that the peer answers with {@link PeerMessage#respond}. Exactly one callback
   * runs; {@code onFailure} does so on timeout, or as soon as the connection fails.
   */
  public void sendRequest(
      int peerId,
      Channel channel,
      long timeoutMs,
      Consumer<PeerMessage> onResponse,
      Runnable onFailure,
      byte[]... parts) {
    if (peerId == localId) {
      requestLocally(channel, timeoutMs, onResponse, onFailure, parts);
      return;
    }
    OutboundLink link = openLink(peerId, channel, parts);
    if (link == null) {
      loop.execute(onFailure);
    } else {
      link.sendRequest(timeoutMs, onResponse, onFailure, parts);
    }
  }

  /** Returns whether a connection to the peer failed recently, with no sign of life since. */
  public boolean isSuspected(int peerId) {
    Long failureMs = lastFailureMs.get(peerId);
    return failureMs != null && loop.getMonotonicMs() - failureMs < SUSPICION_MS;
  }

  /**
   * Returns whether a connection to the peer failed, with no answer on its channel or to a probe
   * since.
   */
  public boolean hasFailedConnection(int peerId) {
    return !failedLinks.isEmpty()
        && Arrays.stream(Channel.values())
            .anyMatch(channel -> failedLinks.contains(new LinkKey(peerId, channel)));
  }

  /** Returns whether the peer has answered on any channel within the last {@code periodMs}. */
  public boolean hasAnsweredWithin(int peerId, long periodMs) {
    Long answerMs = lastAnswerMs.get(peerId);
    return answerMs != null && loop.getMonotonicMs() - answerMs < periodMs;
  }

  /** Returns whether the peer had to open the latest connection to it, and none failed since. */
  public boolean usesReversedConnections(int peerId) {
    return reversedPeerIds.contains(peerId);
  }

  /** Passes whether the peer answers on a new direct connection to {@code onResult}. */
  public void probeConnection(int peerId, Consumer<Boolean> onResult) {
    sendRequest(
        peerId,
        Channel.PROBE,
        scaleTimeout(PROBE_TIMEOUT_MS),
        _ -> {
          failedLinks.removeIf(key -> key.peerId() == peerId);
          OutboundLink link = outboundLinks.get(new LinkKey(peerId, Channel.PROBE));
          if (link != null) {
            link.close(false);
          }
          onResult.accept(true);
        },
        () -> onResult.accept(false));
  }

  /**
   * Reuses the {@link PeerMessage#tail} of {@code message}. Call it at most once, after any use.
   */
  public void recycleTail(PeerMessage message) {
    message.tail().forEach(blockPool::recyclePart);
  }

  public long getQueuedBytes(int peerId, Channel channel) {
    OutboundLink link = outboundLinks.get(new LinkKey(peerId, channel));
    return link == null ? 0 : link.getQueuedBytes();
  }

  /** Returns the number of open connections in both directions. */
  public int getConnectionCount() {
    return outboundLinks.size() + inboundLinks.size();
  }

  public long getSentBytes(Channel channel) {
    return sentBytes.getOrDefault(channel, 0L);
  }

  public long getReceivedBytes(Channel channel) {
    return receivedBytes.getOrDefault(channel, 0L);
  }

  private int getTimeoutFactor() {
    return Math.max(1, Math.ceilDiv(addresses.size(), MEMBERS_PER_TIMEOUT_FACTOR));
  }

  private @Nullable OutboundLink openLink(int peerId, Channel channel, byte[][] parts) {
    Endpoint address = findAddress(peerId);
    if (address == null) {
      return null;
    }
    sentBytes.merge(channel, Frames.getLength(parts), Long::sum);
    return outboundLinks.computeIfAbsent(
        new LinkKey(peerId, channel),
        key ->
            new OutboundLink(
                environment,
                address,
                createHandshake(key, false),
                historyFilter,
                getTimeoutFactor(),
                isReversible(key) ? () -> requestReversal(key) : null,
                createObserver(key, address)));
  }

  private Handshake createHandshake(LinkKey key, boolean reversed) {
    return new Handshake(
        clusterId,
        historyFilter.getLocalId(),
        localId,
        localAddress,
        key.peerId(),
        key.channel(),
        reversed);
  }

  private boolean isReversible(LinkKey key) {
    return key.channel() != Channel.PROBE
        && (usesReversedConnections(key.peerId()) || hasFailedConnection(key.peerId()));
  }

  /** Returns false if the peer has no connection to this node that could carry the request. */
  private boolean requestReversal(LinkKey key) {
    Optional<InboundLink> link = findOpenInboundLink(key.peerId());
    byte[][] content = {new BinaryWriter().writeString(key.channel().name()).toByteArray()};
    link.ifPresent(open -> open.sendFrame(key.channel(), Frames.REVERSAL_REQUEST, 0, content));
    return link.isPresent();
  }

  private Optional<InboundLink> findOpenInboundLink(int peerId) {
    return Arrays.stream(Channel.values())
        .map(channel -> currentInboundLinks.get(new LinkKey(peerId, channel)))
        .filter(link -> link != null && inboundLinks.contains(link))
        .max(Comparator.comparingLong(link -> link.lastFrameMs));
  }

  private void abandonReversals(int peerId) {
    for (Channel channel : Channel.values()) {
      OutboundLink link = outboundLinks.get(new LinkKey(peerId, channel));
      if (link != null) {
        link.abandonReversal();
      }
    }
  }

  private void openReversedConnection(LinkKey key, Endpoint address) {
    InboundLink link =
        new InboundLink(
            handler ->
                environment
                    .network()
                    .connect(address, getTimeoutFactor() * Connection.CONNECT_TIMEOUT_MS, handler));
    link.connection.send(createHandshake(key, true).encode());
    inboundLinks.add(link);
  }

  /** What a live peer says about its own address outranks what the control log said. */
  private @Nullable Endpoint findAddress(int peerId) {
    InboundLink link = latestInboundLinks.get(peerId);
    return link != null
            && link.handshake != null
            && loop.getMonotonicMs() - link.lastFrameMs < SUSPICION_MS
        ? link.handshake.senderAddress()
        : addresses.get(peerId);
  }

  private OutboundLink.Observer createObserver(LinkKey key, Endpoint address) {
    return new OutboundLink.Observer() {
      @Override
      public void onAnswer() {
        lastAnswerMs.put(key.peerId(), loop.getMonotonicMs());
        lastFailureMs.remove(key.peerId());
        failedLinks.remove(key);
      }

      @Override
      public void onReply(PeerMessage reply) {
        receivedBytes.merge(key.channel(), (long) reply.getLength(), Long::sum);
        dispatch(key.channel(), reply);
      }

      @Override
      public void onReversalRequest(Channel channel) {
        openReversedConnection(new LinkKey(key.peerId(), channel), address);
      }

      @Override
      public void onConnected(boolean reversed) {
        if (reversed) {
          reversedPeerIds.add(key.peerId());
        } else {
          reversedPeerIds.remove(key.peerId());
        }
      }

      @Override
      public void onClosed(boolean failed) {
        outboundLinks.remove(key);
        if (failed
            && !key.channel().isRedundant()
            && (key.channel() != Channel.PROBE || !usesReversedConnections(key.peerId()))) {
          reversedPeerIds.remove(key.peerId());
          lastFailureMs.put(key.peerId(), loop.getMonotonicMs());
          failedLinks.add(key);
          failureListeners.getOrDefault(key.channel(), _ -> {}).accept(key.peerId());
        }
      }
    };
  }

  /** A wrong MTU of this node may have stalled a connection, and would then stall all of them. */
  private void advanceJumboPings() {
    outboundLinks.forEach(
        (key, link) -> {
          if (key.channel() == Channel.CONTROL) {
            link.advanceJumboPing();
          }
        });
  }

  private void requestLocally(
      Channel channel,
      long timeoutMs,
      Consumer<PeerMessage> onResponse,
      Runnable onFailure,
      byte[][] parts) {
    AtomicBoolean finished = new AtomicBoolean();
    EventLoop.Timer timeout =
        loop.schedule(
            timeoutMs,
            () -> {
              finished.set(true);
              onFailure.run();
            });
    deliverLocally(
        channel,
        parts,
        response -> {
          if (!finished.getAndSet(true)) {
            timeout.cancel();
            byte[] frame = Frames.concatenate(response);
            loop.execute(() -> onResponse.accept(new PeerMessage(localId, frame, 0, _ -> {})));
          }
        });
  }

  private void deliverLocally(Channel channel, byte[][] parts, Consumer<byte[][]> responder) {
    byte[] frame = parts.length == 1 ? parts[0] : Frames.concatenate(parts);
    loop.execute(() -> dispatch(channel, new PeerMessage(localId, frame, 0, responder)));
  }

  private void dispatch(Channel channel, PeerMessage message) {
    handlers.getOrDefault(channel, _ -> {}).accept(message);
  }

  private Connection.Handler acceptConnection(Connection connection) {
    InboundLink link = new InboundLink(_ -> connection);
    inboundLinks.add(link);
    return link;
  }

  private void checkTimeouts() {
    long nowMs = loop.getMonotonicMs();
    new LinkedHashMap<>(outboundLinks)
        .forEach(
            (key, link) ->
                link.checkHealth(
                    nowMs,
                    findAddress(key.peerId()),
                    extraTimeoutsMs.getOrDefault(key.channel(), 0L)));
    inboundLinks.removeIf(link -> link.closeIfIdle(nowMs));
    if (nowMs >= nextJumboAdvanceMs
        && outboundLinks.values().stream().anyMatch(link -> link.isPongLate(nowMs))) {
      nextJumboAdvanceMs = nowMs + scaleTimeout(SUSPICION_MS);
      advanceJumboPings();
    }
  }

  private final class InboundLink implements Connection.Handler {
    private final Connection connection;
    private final FrameSplitter splitter;
    private @Nullable Handshake handshake;
    private long lastFrameMs = loop.getMonotonicMs();

    /** Gets all events once the connection has turned out to be a reversed one. */
    private Connection.@Nullable Handler outboundHandler;

    InboundLink(Function<Connection.Handler, Connection> connectionFactory) {
      this.connection = connectionFactory.apply(this);
      this.splitter = new FrameSplitter(connection);
    }

    @Override
    public void onFrame(Connection source, byte[] received) {
      if (outboundHandler != null) {
        outboundHandler.onFrame(source, received);
        return;
      }
      lastFrameMs = loop.getMonotonicMs();
      if (handshake == null) {
        acceptHandshake(Handshake.decode(received));
        return;
      }
      byte[] frame = splitter.joinFrame(received);
      if (frame != null) {
        handleFrame(handshake, frame, List.of());
      }
    }

    @Override
    public byte[][] allocateFrame(int frameSize) {
      return handshake != null && handshake.channel() == Channel.SEGMENT
          ? blockPool.allocateParts(frameSize)
          : Connection.Handler.super.allocateFrame(frameSize);
    }

    @Override
    public void onFrameParts(Connection source, byte[][] parts) {
      if (handshake != null
          && parts[0].length == BlockPool.BLOCK_BYTES
          && parts[0][0] == Frames.MESSAGE) {
        lastFrameMs = loop.getMonotonicMs();
        handleFrame(handshake, parts[0], List.of(parts).subList(1, parts.length));
      } else {
        onFrame(source, Connection.joinParts(parts));
      }
    }

    private void handleFrame(Handshake handshake, byte[] frame, List<byte[]> tail) {
      Channel channel = handshake.channel();
      BinaryReader reader = new BinaryReader(frame);
      int type = reader.readByte();
      long requestId = reader.readVarLong();
      historyFilter.requireCompatible(
          handshake.senderId(), handshake.senderAddress(), reader.readLong());
      latestInboundLinks.put(handshake.senderId(), this);
      if (type == Frames.PING) {
        sendPaddedFrame(Frames.PONG, new byte[reader.getRemaining()]);
        return;
      }
      PeerMessage message =
          new PeerMessage(
              handshake.senderId(),
              frame,
              reader.getPosition(),
              tail,
              response -> {
                if (requestId != 0) {
                  sendFrame(channel, Frames.RESPONSE, requestId, response);
                }
              });
      receivedBytes.merge(channel, (long) message.getLength(), Long::sum);
      dispatch(channel, message);
    }

    @Override
    public void onClosed(Connection source, String reason) {
      inboundLinks.remove(this);
      if (outboundHandler != null) {
        outboundHandler.onClosed(source, reason);
      } else if (handshake != null && findOpenInboundLink(handshake.senderId()).isEmpty()) {
        abandonReversals(handshake.senderId());
      }
    }

    /** Closes a connection whose peer vanished; a live peer closes its idle connections sooner. */
    boolean closeIfIdle(long nowMs) {
      boolean idle = nowMs - lastFrameMs >= INBOUND_IDLE_TIMEOUT_MS;
      if (idle) {
        connection.close();
      }
      return idle;
    }

    private void acceptHandshake(Handshake received) {
      received.requireReceiver(clusterId, localId);
      historyFilter.requireCompatible(
          received.senderId(), received.senderAddress(), received.historyId());
      if (received.reversed()) {
        acceptReversal(received);
        return;
      }
      // What is still in transit on an abandoned connection must not overtake newer messages.
      InboundLink replaced =
          currentInboundLinks.put(new LinkKey(received.senderId(), received.channel()), this);
      if (replaced != null) {
        replaced.connection.close();
        inboundLinks.remove(replaced);
      }
      handshake = received;
      addresses.put(received.senderId(), received.senderAddress());
      lastFailureMs.remove(received.senderId());
      if (received.channel() == Channel.CONTROL) {
        sendPaddedFrame(Frames.PADDING, Frames.createPadding(Channel.CONTROL));
      }
    }

    private void sendPaddedFrame(int type, byte[] padding) {
      connection.send(Frames.encode(type, 0, historyFilter.getLocalId(), padding));
    }

    private void acceptReversal(Handshake received) {
      inboundLinks.remove(this);
      OutboundLink link = outboundLinks.get(new LinkKey(received.senderId(), received.channel()));
      outboundHandler =
          link == null ? null : link.acceptReversal(connection, received.senderAddress());
      if (outboundHandler == null) {
        connection.close();
      }
    }

    void sendFrame(Channel channel, int type, long requestId, byte[][] parts) {
      if (connection.getQueuedBytes() < channel.getMaxQueuedBytes()) {
        sentBytes.merge(channel, Frames.getLength(parts), Long::sum);
        splitter.sendFrame(Frames.encode(type, requestId, historyFilter.getLocalId(), parts));
      }
    }
  }
}
