package io.waveline.cluster.pipeline.ingest;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.node.PipelineCounters;
import io.waveline.cluster.pipeline.protocol.Attempt;
import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.RouteAdmission;
import io.waveline.cluster.state.RouteSubmission;
import io.waveline.common.InvalidInputException;
import io.waveline.common.Windows;
import io.waveline.consensus.Member;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.flow.FlowMessage;
import io.waveline.protocol.Frame;
import io.waveline.protocol.FrameCodec;
import io.waveline.protocol.Placement;
import io.waveline.runtime.Connection;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Network;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The node's side of the acknowledged protocol ({@code docs/internals/protocol.md}). */
public final class IngestServer implements Connection.Handler {
  /** Bounds a segment, which ends with a whole batch. */
  private static final int MAX_BATCH_BYTES = 16 << 20;

  /** A sender that does not read its answers, or whose host vanished, is disconnected. */
  private static final long MAX_QUEUED_ANSWER_BYTES = 16 << 20;

  private static final long IDLE_TIMEOUT_MS = 120_000;
  private static final int MAX_ANNOUNCED_SPAN_COUNT = 16;
  private static final int MAX_OPEN_ROUTE_REQUESTS = 8;
  private static final int MIN_LOG_VERSION_WITH_SECOND_BASE = 17;

  private final Network network;
  private final NodeServices services;
  private final ClusterState state;
  private final ShardOwner owner;
  private final CommitLookup lookup;
  private final ExporterCatalog exporterCatalog;
  private final PipelineCounters counters;
  private final BiConsumer<Frame.Heartbeat, byte[]> onHeartbeat;

  /** The time since each connection's last frame. */
  private final Map<Connection, Long> idleTimesMs = new LinkedHashMap<>();

  private final Map<Connection, TunnelHandler> tunnels = new HashMap<>();

  private @Nullable Attempt attempt;

  /** Whether the attempt's shards belong to an earlier process, so that no batch is accepted. */
  private boolean hasLostShards;

  private Frame.@Nullable Status pushedStatus;
  private int openRouteRequestCount;

  /** {@code onHeartbeat} gets each heartbeat with its encoding. */
  public IngestServer(
      Network network,
      NodeServices services,
      ShardOwner owner,
      CommitLookup lookup,
      PipelineCounters counters,
      BiConsumer<Frame.Heartbeat, byte[]> onHeartbeat) {
    this.network = network;
    this.services = services;
    this.state = services.state();
    this.owner = owner;
    this.lookup = lookup;
    this.exporterCatalog = new ExporterCatalog(services);
    this.counters = counters;
    this.onHeartbeat = onHeartbeat;
  }

  public Connection.Handler acceptConnection(Connection connection) {
    idleTimesMs.put(connection, 0L);
    return this;
  }

  public int getConnectionCount() {
    return idleTimesMs.size();
  }

  /** Null while this node is loading the newest attempt. */
  public void setAttempt(@Nullable Attempt newAttempt) {
    attempt = newAttempt;
    hasLostShards =
        newAttempt != null
            && newAttempt.localIndex() < 0
            && newAttempt.assignment().listParticipants().stream()
                .anyMatch(node -> node.id() == services.localId());
  }

  public void pushStatusIfChanged() {
    Frame.Status status = createStatus();
    if (!status.equals(pushedStatus)) {
      pushedStatus = status;
      idleTimesMs.keySet().stream()
          .filter(connection -> !tunnels.containsKey(connection))
          .forEach(connection -> FrameCodec.send(connection, status));
    }
  }

  public void closeDeadConnections() {
    idleTimesMs.replaceAll((_, idleMs) -> idleMs + NodeServices.TICK_MS);
    for (Map.Entry<Connection, Long> entry : List.copyOf(idleTimesMs.entrySet())) {
      Connection connection = entry.getKey();
      if (entry.getValue() > IDLE_TIMEOUT_MS
          || connection.getQueuedBytes() > MAX_QUEUED_ANSWER_BYTES) {
        connection.close();
        onClosed(connection, "the sender is idle or reads no answers");
      }
    }
  }

  @Override
  public byte[][] allocateFrame(int frameSize) {
    return FrameCodec.allocateParts(frameSize);
  }

  @Override
  public void onFrame(Connection connection, byte[] data) {
    onFrameParts(connection, new byte[][] {data});
  }

  @Override
  public void onFrameParts(Connection connection, byte[][] parts) {
    idleTimesMs.put(connection, 0L);
    TunnelHandler tunnel = tunnels.get(connection);
    if (tunnel != null) {
      tunnel.onFrameParts(connection, parts);
      return;
    }
    switch (FrameCodec.decodeParts(parts)) {
      case Frame.Tunnel request -> openTunnel(connection, request.ingestAddress());
      case Frame.Batch batch -> handleBatch(connection, batch);
      case Frame.Routes routes -> handleRoutes(connection, routes);
      case Frame.Identify(long senderId) -> {
        if (senderId != 0) {
          owner.addConnection(senderId, connection);
        }
        FrameCodec.send(connection, createIdentity());
      }
      case Frame.MembersRequest _ -> FrameCodec.send(connection, createMembers());
      case Frame.ExportersRequest request ->
          sendChangedExporters(connection, request.knownVersion());
      case Frame.Ping _ -> FrameCodec.send(connection, createStatus());
      case Frame.TimedPing ping -> FrameCodec.send(connection, new Frame.Pong(ping.token()));
      case Frame.PlacementRequest _ ->
          FrameCodec.send(
              connection,
              attempt == null ? createStatus() : new Frame.PlacementReply(attempt.placement()));
      case Frame.Heartbeat heartbeat -> {
        onHeartbeat.accept(heartbeat, Connection.joinParts(parts));
        FrameCodec.send(connection, createStatus());
      }
      case Frame other ->
          throw new InvalidInputException(
              "a sender sent a " + other.getClass().getSimpleName() + " frame");
    }
    if (connection.getQueuedBytes() > MAX_QUEUED_ANSWER_BYTES) {
      connection.setReading(false);
    }
  }

  @Override
  public void onWritable(Connection connection) {
    TunnelHandler tunnel = tunnels.get(connection);
    if (tunnel == null) {
      connection.setReading(true);
    } else {
      tunnel.onWritable(connection);
    }
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    idleTimesMs.remove(connection);
    TunnelHandler tunnel = tunnels.remove(connection);
    if (tunnel != null) {
      tunnel.onClosed(connection, reason);
    }
  }

  private void openTunnel(Connection connection, String ingestAddress) {
    Endpoint target =
        services.membership().getMembers().stream()
            .map(Member::ingestAddress)
            .filter(address -> address.toString().equals(ingestAddress))
            .findFirst()
            .orElseThrow(
                () ->
                    new InvalidInputException(
                        "the target of a tunnel is no member's ingest address"));
    tunnels.put(
        connection,
        new TunnelHandler(
            network, connection, target, () -> onClosed(connection, "the tunnel has ended")));
  }

  private Frame createIdentity() {
    return new Frame.Identity(
        services.membership().getHistoryId(),
        services.loop().getWallClockMs(),
        services.membership().isReady(),
        services.messenger().getClusterId());
  }

  private Frame createMembers() {
    return new Frame.Members(
        services.membership().getHistoryId(),
        services.messenger().getClusterId(),
        services.membership().getMembers().stream().map(Member::httpAddress).toList());
  }

  private void sendChangedExporters(Connection connection, long knownVersion) {
    Frame.Exporters exporters =
        services.membership().isReady() && state.hasTopology()
            ? exporterCatalog.findExporters()
            : null;
    if (exporters != null && exporters.version() != knownVersion) {
      FrameCodec.send(connection, exporters);
    }
  }

  private long getAcceptBeforeMs() {
    return hasLostShards ? state.getNextWindowStartMs() : owner.getAcceptBeforeMs();
  }

  private Frame.Status createStatus() {
    return new Frame.Status(
        attempt == null ? 0 : attempt.getNumber(),
        state.getNextWindowStartMs(),
        getAcceptBeforeMs(),
        state.hasTopology() ? state.computeMaxRouteMarginMs() : 0,
        state.getSkippedWindows().listLatestSpans(MAX_ANNOUNCED_SPAN_COUNT),
        state.getLogVersion() >= MIN_LOG_VERSION_WITH_SECOND_BASE
            ? FlowMessage.LATEST_VERSION
            : FlowMessage.COMPATIBLE_VERSION);
  }

  private void handleBatch(Connection connection, Frame.Batch batch) {
    boolean committed = batch.windowStartMs() < state.getNextWindowStartMs();
    Placement placement =
        !committed && attempt != null && attempt.ownsShard(batch.shardIndex(), batch.attempt())
            ? attempt.placement()
            : null;
    int messageCount;
    try {
      messageCount = validateBatch(batch, placement);
    } catch (InvalidInputException failure) {
      refuseRequest(connection, batch.requestId(), String.valueOf(failure.getMessage()));
      return;
    }
    if ((committed || placement != null) && owner.acceptRepeat(connection, batch)) {
      return;
    }
    if (placement != null && messageCount > 0) {
      owner.acceptBatch(connection, batch, messageCount);
      if (pushedStatus == null || pushedStatus.acceptBeforeMs() != getAcceptBeforeMs()) {
        pushStatusIfChanged();
      }
      return;
    }
    HeldBatch held = new HeldBatch(connection, batch, batch.messages(), messageCount);
    if (messageCount == 0) {
      held.sendOutcomes(new byte[0], counters);
    } else if (committed && services.membership().isReady() && lookup.submitBatch(held)) {
      // A node without a majority may hold windows that a restore discards.
      held.sendReceipt();
    } else {
      held.sendRetry();
    }
  }

  /** Returns the number of messages. Their shard is checked if there is a {@code placement}. */
  private static int validateBatch(Frame.Batch batch, @Nullable Placement placement) {
    byte[] messages = batch.messages();
    if (messages.length > MAX_BATCH_BYTES) {
      throw new InvalidInputException(
          "the batch has %d bytes; the limit is %d".formatted(messages.length, MAX_BATCH_BYTES));
    }
    FlowMessage.validate(messages, 0, messages.length);
    int[] messageCount = {0};
    FlowMessage.forEach(
        messages,
        message -> {
          if (Windows.getStartMs(message.getExportTimeMs()) != batch.windowStartMs()) {
            throw new InvalidInputException(
                "export time %d ms is not in the batch's window at %d ms"
                    .formatted(message.getExportTimeMs(), batch.windowStartMs()));
          }
          if (placement != null
              && placement.getShardIndex(message.getExporterHigh(), message.getExporterLow())
                  != batch.shardIndex()) {
            throw new InvalidInputException(
                "exporter %s is not in the batch's shard %d"
                    .formatted(message.getExporter(), batch.shardIndex()));
          }
          messageCount[0]++;
        });
    return messageCount[0];
  }

  private void handleRoutes(Connection connection, Frame.Routes routes) {
    long requestId = routes.requestId();
    // A state without a topology may yet be replaced by a backup.
    if (openRouteRequestCount >= MAX_OPEN_ROUTE_REQUESTS
        || !services.membership().isReady()
        || !state.hasTopology()) {
      FrameCodec.send(connection, new Frame.Retry(requestId));
      return;
    }
    openRouteRequestCount++;
    services
        .stateLog()
        .createRouteAdmission(services.routing())
        .appendRoutes(
            new RouteSubmission(
                routes::decodeBatch,
                RouteBatch.hasGroupedEncoding(routes.content())
                    ? Long.MAX_VALUE
                    : routes.content().length,
                routes.regions(),
                switch (routes.encoding()) {
                  case COMPACT -> RouteSubmission.Source.STREAM;
                  case COMPACT_FUTURE -> RouteSubmission.Source.FUTURE_DATASET;
                  case JSON_LINES, COMPACT_FILE -> RouteSubmission.Source.REQUEST;
                },
                routes.stamp()),
            outcome -> answerRoutes(connection, routes, outcome));
  }

  private void answerRoutes(
      Connection connection, Frame.Routes routes, RouteAdmission.Outcome outcome) {
    openRouteRequestCount--;
    if (routes.encoding() != Frame.RouteEncoding.JSON_LINES
        && !outcome.unknownDevices().isEmpty()) {
      FrameCodec.send(connection, new Frame.UnknownDevices(outcome.unknownDevices()));
    }
    if (outcome.writerStatus() != null) {
      FrameCodec.send(connection, new Frame.Standby(routes.requestId(), outcome.writerStatus()));
      return;
    }
    switch (outcome.result()) {
      case ACCEPTED -> FrameCodec.send(connection, Frame.Acknowledgement.ofAll(routes.requestId()));
      case UNKNOWN -> FrameCodec.send(connection, new Frame.Retry(routes.requestId()));
      case REFUSED -> refuseRequest(connection, routes.requestId(), outcome.refusal());
    }
  }

  private void refuseRequest(Connection connection, long requestId, String reason) {
    counters.refusedBatchCount++;
    FrameCodec.send(connection, new Frame.Refusal(requestId, reason));
  }
}
