package io.waveline.protocol.client;

import static io.waveline.protocol.Frame.NO_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.common.Windows;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.WriterStatus;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.LeaseToken;
import io.waveline.flow.MessageId;
import io.waveline.protocol.Frame;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.protocol.FrameCodec;
import io.waveline.protocol.Placement;
import io.waveline.runtime.Connection;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Network;
import io.waveline.runtime.Permission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * The protocol's server side with consensus replaced by shared memory. It trusts heartbeats, so a
 * sender that claims too much loses messages as late. Senders never expire.
 */
public final class ModelCluster {
  public static final long ROUTE_MARGIN_MS = 1_250;
  public static final IpAddress LISTED_EXPORTER = IpAddress.parse("127.0.0.1");
  public static final IpAddress LISTED_AGENT = IpAddress.parse("192.0.2.7");

  private static final int WINDOWS_AHEAD = 4;

  private record HeldBatch(Connection connection, Frame.Batch batch) {}

  public final Map<MessageId, Integer> recordCountByMessage = new HashMap<>();
  public final List<RouteUpdate> routeUpdates = new ArrayList<>();
  public List<IpAddress> exporters = List.of(LISTED_EXPORTER, LISTED_AGENT);
  public String clusterId = "model";
  public long historyId = 1;
  public long wallClockMs;
  public long routeWatermarkMs;
  public long committedMs = NO_TIME;
  public long receivedBatchCount;
  public long heartbeatCount;
  public long maxTokenMs;
  public int maxMessageVersion = FlowMessage.LATEST_VERSION;
  public final Set<Integer> receivedVersions = new HashSet<>();
  public long acceptedAheadMs = WINDOWS_AHEAD * Windows.LENGTH_MS;

  public boolean isLookupFailing;
  public volatile boolean hasExporterList;
  public BooleanSupplier retryCondition = () -> false;

  private final Map<Connection, Endpoint> nodeByConnection = new LinkedHashMap<>();
  private final Set<Connection> silentConnections = new HashSet<>();
  private final Set<Endpoint> isolatedNodes = new LinkedHashSet<>();
  private final List<HeldBatch> heldBatches = new ArrayList<>();
  private final Map<Long, Frame.Heartbeat> heartbeats = new LinkedHashMap<>();
  private Placement placement;
  private Frame.Status isolatedStatus;
  private boolean hasRouteWriter;

  public ModelCluster(long routeWatermarkMs) {
    this.routeWatermarkMs = routeWatermarkMs;
  }

  public void discardRoutes() {
    routeUpdates.clear();
    routeWatermarkMs = 0;
    hasRouteWriter = false;
  }

  public Endpoint startNode(Network network, Endpoint endpoint) throws IOException {
    return network
        .listen(
            endpoint,
            Permission.WRITE,
            connection -> {
              nodeByConnection.put(connection, endpoint);
              return new Handler();
            })
        .getEndpoint();
  }

  /** Gives shard {@code i} to {@code owners[i]}; the first node is the localizer. */
  public void startAttempt(List<Endpoint> nodes, List<Endpoint> owners, Set<Endpoint> restarted) {
    long attempt = placement == null ? 1 : placement.getAttempt() + 1;
    List<Placement.Shard> shards = new ArrayList<>();
    for (Endpoint owner : owners) {
      Placement.Shard previous =
          placement == null || placement.getShards().size() != owners.size()
              ? null
              : placement.getShards().get(shards.size());
      boolean isUnchanged =
          previous != null
              && placement.getNodes().get(previous.ownerIndex()).equals(owner)
              && !restarted.contains(owner);
      shards.add(
          new Placement.Shard(
              nodes.indexOf(owner),
              isUnchanged ? previous.sinceAttempt() : attempt,
              shards.isEmpty() ? exporters : List.of()));
    }
    placement = new Placement(attempt, 0, nodes, shards);
    heldBatches.removeIf(held -> !isCurrent(held.batch()));
    publishStatus();
  }

  /** Makes {@code nodes} a minority that still answers senders, with its present status. */
  public void isolateNodes(List<Endpoint> nodes) {
    isolatedStatus = getStatus();
    isolatedNodes.addAll(nodes);
  }

  /** Makes the open connections silent, as in TCP's backoff after a cut. New ones work. */
  public void silenceConnections() {
    silentConnections.addAll(nodeByConnection.keySet());
    forgetConnections();
  }

  /** Makes the connections that have carried batches silent, as behind a long queue. */
  public void silenceBatchConnections() {
    heldBatches.forEach(held -> silentConnections.add(held.connection()));
  }

  /** Returns whether there are silent connections, and none of them has been closed. */
  public boolean areSilentConnectionsOpen() {
    return !silentConnections.isEmpty() && nodeByConnection.keySet().containsAll(silentConnections);
  }

  public List<Frame.Heartbeat> listHeartbeats() {
    return List.copyOf(heartbeats.values());
  }

  public void forgetSenders() {
    heartbeats.clear();
  }

  public void forgetConnections() {
    nodeByConnection.clear();
  }

  private boolean isCurrent(Frame.Batch batch) {
    return batch.shardIndex() < placement.getShards().size()
        && placement.getShards().get(batch.shardIndex()).sinceAttempt() <= batch.attempt();
  }

  private Frame.Status getStatus() {
    return new Frame.Status(
        placement == null ? 0 : placement.getAttempt(),
        committedMs,
        committedMs == NO_TIME ? Long.MAX_VALUE : committedMs + acceptedAheadMs,
        ROUTE_MARGIN_MS,
        List.of(),
        maxMessageVersion);
  }

  private void publishStatus() {
    nodeByConnection.forEach(
        (connection, node) -> {
          if (!isolatedNodes.contains(node)) {
            FrameCodec.send(connection, getStatus());
          }
        });
  }

  private Frame acceptBatch(Connection connection, Frame.Batch batch) {
    receivedBatchCount++;
    FlowMessage.forEach(
        batch.messages(),
        message -> receivedVersions.add((int) message.getData()[message.getOffset()]));
    FlowMessage.forEach(
        batch.messages(),
        message ->
            maxTokenMs = Math.max(maxTokenMs, LeaseToken.getCommittedMs(message.getLeaseToken())));
    if (batch.windowStartMs() < committedMs) {
      return lookUpBatch(batch);
    }
    if (!isCurrent(batch) || retryCondition.getAsBoolean()) {
      return new Frame.Retry(batch.requestId());
    }
    FlowMessage.forEach(
        batch.messages(),
        message -> {
          assertThat(Windows.getStartMs(message.getExportTimeMs()))
              .isEqualTo(batch.windowStartMs());
          assertThat(placement.getShardIndex(message.getExporterHigh(), message.getExporterLow()))
              .isEqualTo(batch.shardIndex());
        });
    heldBatches.add(new HeldBatch(connection, batch));
    return new Frame.Receipt(batch.requestId());
  }

  private Frame lookUpBatch(Frame.Batch batch) {
    BinaryWriter outcomes = new BinaryWriter();
    FlowMessage.forEach(
        batch.messages(),
        message -> {
          Outcome outcome =
              recordCountByMessage.containsKey(message.getId()) ? Outcome.ACKED : Outcome.LATE;
          outcomes.writeByte(
              (isLookupFailing || retryCondition.getAsBoolean() ? Outcome.RETRY : outcome)
                  .getCode());
        });
    return new Frame.Acknowledgement(batch.requestId(), outcomes.toByteArray());
  }

  private void commitWindows() {
    long limitMs = routeWatermarkMs - ROUTE_MARGIN_MS;
    long highestWatermarkMs = NO_TIME;
    long firstWindowMs = Long.MAX_VALUE;
    for (Frame.Heartbeat heartbeat : heartbeats.values()) {
      long watermarkMs =
          heartbeat.attempt() == placement.getAttempt() ? heartbeat.watermarkMs() : NO_TIME;
      highestWatermarkMs = Math.max(highestWatermarkMs, watermarkMs);
      if (heartbeat.state() == Frame.SenderState.ACTIVE) {
        limitMs = Math.min(limitMs, watermarkMs);
      }
      if (heartbeat.firstWindowMs() != NO_TIME) {
        firstWindowMs = Math.min(firstWindowMs, heartbeat.firstWindowMs());
      }
    }
    long startMs = committedMs == NO_TIME ? firstWindowMs : committedMs;
    limitMs = Math.min(limitMs, highestWatermarkMs);
    if (limitMs <= startMs || Windows.getStartMs(limitMs) == startMs) {
      return;
    }
    committedMs = Windows.getStartMs(limitMs);
    publishStatus();
    List<HeldBatch> committed =
        heldBatches.stream().filter(held -> held.batch().windowStartMs() < committedMs).toList();
    heldBatches.removeIf(held -> held.batch().windowStartMs() < committedMs);
    for (HeldBatch held : committed) {
      FlowMessage.forEach(
          held.batch().messages(),
          message -> recordCountByMessage.put(message.getId(), message.getRecordCount()));
      FrameCodec.send(held.connection(), Frame.Acknowledgement.ofAll(held.batch().requestId()));
    }
  }

  private Frame appendRoutes(Frame.Routes routes) {
    if (retryCondition.getAsBoolean()) {
      return new Frame.Retry(routes.requestId());
    }
    hasRouteWriter |= routes.stamp().isTakeover();
    if (!hasRouteWriter || routes.stamp().isStatusRequest()) {
      return new Frame.Standby(routes.requestId(), new WriterStatus(0, 0, routeWatermarkMs));
    }
    RouteBatch batch = routes.decodeBatch(_ -> {});
    batch.getUpdates().stream()
        .filter(update -> update.kind() == RouteUpdate.Kind.ROUTE)
        .filter(update -> update.statedTimeMs() > routeWatermarkMs)
        .forEach(routeUpdates::add);
    routeWatermarkMs = Math.max(routeWatermarkMs, batch.getWatermarkMs());
    return Frame.Acknowledgement.ofAll(routes.requestId());
  }

  private final class Handler implements Connection.Handler {
    @Override
    public void onFrame(Connection connection, byte[] data) {
      Frame frame = FrameCodec.decode(data);
      if (silentConnections.contains(connection)) {
        return;
      }
      if (frame instanceof Frame.MembersRequest) {
        FrameCodec.send(
            connection,
            new Frame.Members(historyId, clusterId, List.of(new Endpoint("127.0.0.1", 7400))));
        return;
      }
      if (frame instanceof Frame.Identify(long senderId)) {
        heldBatches.stream()
            .filter(held -> held.batch().senderId() == senderId)
            .map(held -> new HeldBatch(connection, held.batch()))
            .distinct()
            .toList()
            .forEach(heldBatches::add);
        FrameCodec.send(connection, new Frame.Identity(historyId, wallClockMs, true, clusterId));
        return;
      }
      if (isolatedNodes.contains(nodeByConnection.get(connection))) {
        FrameCodec.send(
            connection,
            frame instanceof Frame.Batch batch
                ? new Frame.Receipt(batch.requestId())
                : isolatedStatus);
        return;
      }
      if (frame instanceof Frame.Heartbeat heartbeat) {
        heartbeats.put(heartbeat.senderId(), heartbeat);
        heartbeatCount++;
      }
      FrameCodec.send(
          connection,
          switch (frame) {
            case Frame.PlacementRequest _ -> new Frame.PlacementReply(placement);
            case Frame.Batch batch -> acceptBatch(connection, batch);
            case Frame.Routes routes -> appendRoutes(routes);
            case Frame.ExportersRequest _ when hasExporterList -> new Frame.Exporters(1, Map.of());
            default -> getStatus();
          });
      commitWindows();
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      nodeByConnection.remove(connection);
    }
  }
}
