package io.waveline.protocol.sender;

import static io.waveline.protocol.Frame.NO_TIME;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Windows;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.flow.FlowMessage;
import io.waveline.protocol.Frame;
import io.waveline.protocol.Frame.SenderState;
import io.waveline.protocol.Placement;
import io.waveline.protocol.SenderNames;
import io.waveline.protocol.client.ClusterSeeds;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.EventLoop;
import io.waveline.runtime.Network;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers flow messages and routes to a cluster, and keeps each until it has an outcome, through
 * any number of failovers. All methods are called on the event loop.
 *
 * <p>A sender that never advances its watermark, such as a route feed, sends no heartbeats and
 * holds no window back.
 */
public final class Sender {
  private static final Logger LOGGER = LoggerFactory.getLogger(Sender.class);
  private static final int HEARTBEAT_TICKS = 2;
  private static final int ROUND_TRIP_TICKS = 4;
  private static final int LOOKUP_RETRY_TICKS = 4;
  private static final int PLACEMENT_TIMEOUT_TICKS = 4;
  private static final int STALL_TICKS = 24;
  private static final int HISTORY_TIMEOUT_TICKS = 40;
  private static final int STALL_WARNING_TICKS = 80;
  private static final int LEAVE_TIMEOUT_TICKS = 8;
  private static final int PREDECESSOR_HEARTBEAT_COUNT = 8;

  private final EventLoop loop;
  private final long bufferBytes;
  private final SenderListener listener;
  private final long senderId;
  private final Backlog backlog = new Backlog();
  private final BatchBuilder builder = new BatchBuilder(null, this::submit);
  private final SiteLocator siteLocator;
  private final ClusterBinding binding = new ClusterBinding();
  private final SessionPool sessions;
  private final Dispatcher dispatcher;
  private final RouteQueue routes;
  private final EventLoop.Timer ticker;
  private LookupWatchdog lookupWatchdog = new LookupWatchdog();
  private Frame.@Nullable ExportersRequest exportersRequest;
  private @Nullable Placement placement;
  private Frame.@Nullable Heartbeat lastHeartbeat;
  private @Nullable Runnable capacityCallback;
  private @Nullable Runnable finishCallback;
  private @Nullable LongSupplier liveWatermarkSource;
  private long watermarkMs = NO_TIME;
  private long firstWindowMs = NO_TIME;
  private long committedMs = NO_TIME;
  private long routeMarginMs;
  private long tickCount;
  private long progressTick;
  private long idleTick;
  private long nextPlacementRequestTick;
  private long leaveDeadlineTick = Long.MAX_VALUE;
  private long predecessorId;
  private int remainingPredecessorHeartbeatCount;
  private boolean hasFlowInput;
  private boolean isInputIdle;
  private boolean isInputOptional;
  private boolean hasExtendedTimeouts;
  private String name = SenderNames.NONE;
  private boolean closed;

  /**
   * Starts connecting.
   *
   * @param seeds the ingest endpoints of any nodes; the others are learned from them
   * @param bufferBytes the size of unacknowledged messages at which {@link #hasCapacity} is false
   */
  public Sender(
      EventLoop loop,
      Network network,
      List<Endpoint> seeds,
      long bufferBytes,
      SenderListener listener) {
    this.loop = loop;
    this.bufferBytes = bufferBytes;
    this.listener = listener;
    senderId = loop.getRandom().nextLong();
    siteLocator = new SiteLocator(network);
    SessionEvents events = new SessionEvents();
    sessions =
        new SessionPool(
            seeds,
            loop.getRandom(),
            endpoint -> new NodeSession(network, endpoint, new OwnerQueue(backlog), events));
    dispatcher = new Dispatcher(loop, senderId, backlog, sessions, listener);
    routes = new RouteQueue(loop, backlog, sessions, listener::onRoutesRefused);
    ticker = loop.scheduleRepeating(NodeSession.TICK_MS, this::tick);
    sessions.maintainSpareSessions(false);
  }

  /**
   * Copies {@code message}. It is sent when its batch fills or the watermark reaches another
   * second.
   */
  public void add(FlowMessage message) {
    hasFlowInput = true;
    builder.add(message);
  }

  /** Asserts that no message with an export time before {@code timeMs} will follow. */
  public void advanceWatermark(long timeMs) {
    hasFlowInput = true;
    builder.flushBefore(timeMs);
    if (timeMs > watermarkMs) {
      watermarkMs = Windows.getStartMs(timeMs);
    }
    advanceState();
  }

  /** Replaces the seeds, and from now on delivers only to the cluster that they name. */
  public void setCluster(ClusterSeeds seeds) {
    sessions.setSeeds(seeds.endpoints());
    bindHistory(
        seeds.clusterId(),
        binding.isOtherCluster(seeds.clusterId()) ? Frame.NO_HISTORY : getHistoryId());
    if (!closed) {
      sessions.maintainSpareSessions(false);
    }
  }

  /**
   * Unless a cluster is known, delivers to those of {@code nodes} that still have {@code
   * historyId}.
   */
  public void resumeHistory(ClusterSeeds nodes, long historyId) {
    if (!binding.hasClusterId()) {
      bindHistory(nodes.clusterId(), historyId);
      sessions.addEndpoints(nodes.endpoints());
    }
  }

  /** Returns {@link Frame#NO_HISTORY} until a node has been accepted. */
  public long getHistoryId() {
    return binding.getHistoryId();
  }

  /** Returns the time by a node's clock; known once there is a placement. */
  long getClusterTimeMs() {
    return binding.getClusterTimeMs(loop.getMonotonicMs());
  }

  public void subscribeToExporters() {
    exportersRequest = new Frame.ExportersRequest(Frame.Exporters.NONE.version());
  }

  /** Suppresses all heartbeats, so that no window ever waits for this sender's messages. */
  public void setInputOptional() {
    isInputOptional = true;
  }

  /** Asks the cluster to wait longer for this sender, whose input is a queue that can lag. */
  public void extendTimeouts() {
    hasExtendedTimeouts = true;
  }

  /** Sets the name by which an operator can declare this sender. */
  public void setName(String name) {
    this.name = name;
  }

  /** Sends the added messages without waiting for the watermark. */
  public void flushMessages() {
    builder.flushAll();
  }

  /** While the input is idle and delivered, no window waits for this sender. */
  public void setInputIdle(boolean isIdle) {
    isInputIdle = isIdle;
    advanceState();
  }

  /**
   * Tells the cluster not to wait for {@code stoppedSenderId}, whose unacknowledged messages this
   * sender resends. The request follows this sender's own heartbeats on the localizer's connection,
   * so that one of the two is waited for at all times.
   */
  public void replaceSender(long stoppedSenderId) {
    predecessorId = stoppedSenderId;
    remainingPredecessorHeartbeatCount = PREDECESSOR_HEARTBEAT_COUNT;
  }

  public long getSenderId() {
    return senderId;
  }

  /**
   * States that the input is live, which lets the cluster skip windows that it cannot analyze in
   * time. Their messages get {@link Frame.Outcome#SKIPPED}.
   *
   * @param source returns the time up to which the input exists, including the part that waits for
   *     this sender's capacity, or {@link Frame#NO_TIME} while the input is not known to be live.
   *     It is called on the event loop
   */
  public void setLiveWatermarkSource(LongSupplier source) {
    liveWatermarkSource = source;
  }

  /** Call it before {@link #addRoutes}. */
  public void setRouteOptions(RouteFeedOptions options) {
    routes.setOptions(options);
  }

  /** Queues the next batch of the route feed. */
  public void addRoutes(RouteBatch batch) {
    routes.add(batch);
  }

  /**
   * Returns whether the caller should supply more input. A window is acknowledged only after the
   * watermark has passed it, so the buffer grows beyond its size for as long as the oldest window
   * is open: memory is bounded by the buffer, or by one window and the allowed lateness if that is
   * more.
   */
  public boolean hasCapacity() {
    return !routes.isFull()
        && (backlog.getByteCount() < bufferBytes
            || backlog.getOldestUnresolvedWindowMs() >= watermarkMs);
  }

  /**
   * Runs {@code callback} once, as soon as {@link #hasCapacity} holds and any flow input has a
   * placement.
   */
  public void runWhenReady(Runnable callback) {
    capacityCallback = callback;
    advanceState();
  }

  /**
   * Ends the input. {@code callback} runs, and the sender closes, when every message has an
   * outcome, all routes are committed and every window before the watermark is published.
   */
  public void finish(Runnable callback) {
    builder.flushAll();
    finishCallback = callback;
    routes.finishInput();
    advanceState();
  }

  /** Stops at once. The cluster waits a grace period for a sender that has not finished. */
  public void close() {
    closed = true;
    ticker.cancel();
    sessions.forEachSession(NodeSession::close);
  }

  /** Returns the end of the last window known to be published, or {@link Frame#NO_TIME}. */
  public long getCommittedMs() {
    return committedMs;
  }

  /** Returns the time before which every message has an outcome, or {@link Frame#NO_TIME}. */
  public long getResolvedMs() {
    return Math.min(watermarkMs, backlog.getOldestUnresolvedWindowMs());
  }

  boolean isDelivered() {
    return backlog.getOldestUndeliveredWindowMs(committedMs) == Long.MAX_VALUE;
  }

  public long getBufferedBytes() {
    return backlog.getByteCount();
  }

  /** Returns how far routes must pass a window's end; known once there is a placement. */
  public long getRouteMarginMs() {
    return routeMarginMs;
  }

  public @Nullable Placement getPlacement() {
    return placement;
  }

  void submit(MessageBatch batch) {
    hasFlowInput = true;
    if (batch.recordCount() > 0
        && (firstWindowMs == NO_TIME || batch.windowStartMs() < firstWindowMs)) {
      firstWindowMs = batch.windowStartMs();
    }
    dispatcher.submit(batch, loop.getMonotonicMs());
  }

  private void tick() {
    tickCount++;
    sessions.forEachSession(NodeSession::tick);
    for (NodeSession session : sessions.getSessions()) {
      if (hasFlowInput && tickCount % ROUND_TRIP_TICKS == 0 && session.isResponsive()) {
        session.send(new Frame.TimedPing(loop.getMonotonicMs()));
        // The answer updates the cluster's time.
        session.send(new Frame.Identify());
      }
      session.getQueue().releaseHold();
      if (tickCount % LOOKUP_RETRY_TICKS == 0) {
        session.getQueue().deferOverdue(session.getStatus().committedMs());
        session.getQueue().releaseDeferred();
      }
      dispatcher.sendBatches(session);
    }
    routes.tick();
    lookupWatchdog.recordTick(
        isBlockedByLookups(), backlog.getOldestUnresolvedWindowMs(), committedMs);
    if (tickCount % HEARTBEAT_TICKS == 0) {
      lastHeartbeat = null;
      NodeSession localizer = getLocalizer();
      sessions.maintainSpareSessions(
          localizer == null || !localizer.isResponsive() || tickCount - progressTick > STALL_TICKS);
      NodeSession source = exportersRequest == null ? null : sessions.selectResponsive();
      if (source != null && exportersRequest != null) {
        source.send(exportersRequest);
      }
    }
    if (placement != null && routes.isIdle() && getResolvedMs() == watermarkMs && isPublished()) {
      idleTick = tickCount;
    }
    long stalledTicks = tickCount - Math.max(progressTick, idleTick);
    if (stalledTicks > 0 && stalledTicks % STALL_WARNING_TICKS == 0) {
      LOGGER.warn(
          "no progress for {} s, still retrying ({})",
          stalledTicks * NodeSession.TICK_MS / 1000,
          sessions.describeSessions());
    }
    advanceState();
  }

  /** Runs after every event: reports any change to the localizer and runs the due callbacks. */
  private void advanceState() {
    Placement current = placement;
    if (closed || (current == null && hasFlowInput)) {
      return;
    }
    if (backlog.getByteCount() >= bufferBytes) {
      dispatcher.abandonLookups(lookupWatchdog.getExpiredBeforeMs(), bufferBytes / 2);
    }
    boolean isComplete =
        finishCallback != null && backlog.getByteCount() == 0 && routes.isIdle() && isPublished();
    if (hasFlowInput && current != null && !isInputOptional) {
      sendHeartbeat(current, isComplete);
    }
    if (isComplete && leaveDeadlineTick == Long.MAX_VALUE) {
      leaveDeadlineTick = tickCount + LEAVE_TIMEOUT_TICKS;
    }
    if (finishCallback != null
        && isComplete
        && (isPublishedEverywhere() || tickCount >= leaveDeadlineTick)) {
      close();
      loop.execute(finishCallback);
    } else if (capacityCallback != null && hasCapacity()) {
      loop.execute(capacityCallback);
      capacityCallback = null;
    }
  }

  /** No answer for a committed window changes a verdict, whereas the input that waits can. */
  private boolean isBlockedByLookups() {
    return backlog.getByteCount() >= bufferBytes
        && backlog.getOldestUnresolvedWindowMs() < committedMs
        && !backlog.hasUnresolvedWindow(committedMs, watermarkMs)
        && sessions.getSessions().stream().anyMatch(NodeSession::isResponsive);
  }

  private boolean isPublished() {
    return firstWindowMs == NO_TIME || committedMs >= watermarkMs;
  }

  /** Lets a caller query any reachable node right after finishing. */
  private boolean isPublishedEverywhere() {
    return firstWindowMs == NO_TIME
        || sessions.getSessions().stream()
            .allMatch(
                session ->
                    !session.isResponsive() || session.getStatus().committedMs() >= watermarkMs);
  }

  private void sendHeartbeat(Placement current, boolean isComplete) {
    long undeliveredMs = backlog.getOldestUndeliveredWindowMs(committedMs);
    long deliveredMs = Math.min(watermarkMs, undeliveredMs);
    boolean isDrained = (finishCallback != null || isInputIdle) && undeliveredMs == Long.MAX_VALUE;
    SenderState state =
        isComplete ? SenderState.LEAVING : isDrained ? SenderState.DRAINED : SenderState.ACTIVE;
    if (lastHeartbeat != null
        && lastHeartbeat.watermarkMs() == deliveredMs
        && lastHeartbeat.state() == state) {
      return;
    }
    Endpoint localizer = current.getNodes().get(current.getLocalizerIndex());
    NodeSession target = sessions.acquireHeartbeatSession(localizer);
    if (!target.isResponsive() || target.getStatus().attempt() < current.getAttempt()) {
      target = sessions.selectResponsive();
    }
    if (target != null) {
      lastHeartbeat =
          new Frame.Heartbeat(
              senderId,
              current.getAttempt(),
              firstWindowMs,
              deliveredMs,
              state,
              findUnreachableOwners(current),
              siteLocator.findNearestIndex(current.getNodes()),
              liveWatermarkSource == null ? NO_TIME : liveWatermarkSource.getAsLong(),
              hasExtendedTimeouts,
              name);
      target.send(lastHeartbeat);
      if (remainingPredecessorHeartbeatCount > 0 && target.getEndpoint().equals(localizer)) {
        remainingPredecessorHeartbeatCount--;
        target.send(
            new Frame.Heartbeat(
                predecessorId,
                current.getAttempt(),
                NO_TIME,
                NO_TIME,
                SenderState.LEAVING,
                List.of()));
      }
    }
  }

  private List<Integer> findUnreachableOwners(Placement current) {
    if (sessions.getSessions().stream().noneMatch(NodeSession::isUnreachable)) {
      return List.of();
    }
    return IntStream.range(0, current.getNodes().size())
        .filter(
            index -> {
              NodeSession session = sessions.findSession(current.getNodes().get(index));
              return session != null && session.isUnreachable() && !session.getQueue().isEmpty();
            })
        .boxed()
        .toList();
  }

  private @Nullable NodeSession getLocalizer() {
    return placement == null
        ? null
        : sessions.acquire(placement.getNodes().get(placement.getLocalizerIndex()));
  }

  RouteProgress getRouteProgress() {
    return routes.getProgress();
  }

  private long getAttempt() {
    return placement == null ? 0 : placement.getAttempt();
  }

  private void bindHistory(String clusterId, long historyId) {
    long previousId = getHistoryId();
    binding.bindHistory(clusterId, historyId);
    if (historyId != previousId && historyId != Frame.NO_HISTORY) {
      listener.onHistory(historyId);
    }
    if (previousId == historyId || previousId == Frame.NO_HISTORY) {
      return;
    }
    LOGGER.warn(
        "cluster {} was restored or replaced; sending all that is unacknowledged again", clusterId);
    placement = null;
    committedMs = NO_TIME;
    firstWindowMs = backlog.getByteCount() == 0 ? NO_TIME : backlog.getOldestUnresolvedWindowMs();
    progressTick = tickCount;
    lookupWatchdog = new LookupWatchdog();
    dispatcher.clearPlacement();
    builder.setPlacement(null);
    sessions.forEachSession(NodeSession::revokeIdentity);
  }

  private void recordStatus(NodeSession session, Frame.Status status) {
    if (status.attempt() > getAttempt() && tickCount >= nextPlacementRequestTick) {
      nextPlacementRequestTick = tickCount + PLACEMENT_TIMEOUT_TICKS;
      session.send(new Frame.PlacementRequest());
    }
    if (status.attempt() > 0) {
      routeMarginMs = Math.max(routeMarginMs, status.routeMarginMs());
      listener.onMessageVersion(status.maxMessageVersion());
    }
    if (liveWatermarkSource != null) {
      status.skippedSpans().forEach(dispatcher::skipSpan);
    }
    if (status.committedMs() > committedMs) {
      committedMs = status.committedMs();
      progressTick = tickCount;
      listener.onCommitted(committedMs);
    }
    session.getQueue().releaseHold();
    routes.sendRequest();
  }

  private void recordPlacement(Placement newPlacement) {
    if (newPlacement.getAttempt() > getAttempt()) {
      placement = newPlacement;
      nextPlacementRequestTick = 0;
      lastHeartbeat = null;
      sessions.startAttempt(newPlacement);
      dispatcher.setPlacement(newPlacement, committedMs);
      builder.setPlacement(newPlacement);
      listener.onPlacement(newPlacement);
    }
  }

  private final class SessionEvents implements NodeSession.Listener {
    @Override
    public boolean acceptIdentity(NodeSession session, Frame.Identity identity) {
      boolean isProgressing =
          sessions.hasResponsiveSeed() && tickCount - progressTick < HISTORY_TIMEOUT_TICKS;
      if (sessions.isSeed(session) && binding.isReplacedBy(identity, isProgressing)) {
        bindHistory(identity.clusterId(), identity.historyId());
      }
      return binding.acceptIdentity(session.getEndpoint(), identity, loop.getMonotonicMs());
    }

    @Override
    public void onFrame(NodeSession session, Frame frame) {
      switch (frame) {
        case Frame.Status status -> recordStatus(session, status);
        case Frame.Pong pong ->
            siteLocator.recordRoundTrip(
                session.getEndpoint(), loop.getMonotonicMs() - pong.token());
        case Frame.PlacementReply reply -> recordPlacement(reply.placement());
        case Frame.Exporters exporters -> {
          exportersRequest = new Frame.ExportersRequest(exporters.version());
          listener.onExporters(exporters);
        }
        case Frame.Receipt receipt -> session.getQueue().recordReceipt(receipt.requestId());
        case Frame.Retry retry when routes.isAwaiting(retry.requestId()) -> routes.recordRetry();
        case Frame.Retry retry ->
            session.getQueue().recordRetry(retry.requestId(), session.getStatus().committedMs());
        case Frame.Refusal refusal when routes.isAwaiting(refusal.requestId()) ->
            routes.recordRefusal(session, refusal.reason());
        case Frame.Standby standby -> routes.recordStandby(standby);
        case Frame.UnknownDevices devices -> routes.reportUnknownDevices(devices.names());
        case Frame.Refusal refusal -> dispatcher.recordRefusal(session, refusal);
        case Frame.Acknowledgement answer when routes.isAwaiting(answer.requestId()) ->
            routes.recordAcknowledgement();
        case Frame.Acknowledgement answer -> {
          progressTick = tickCount;
          dispatcher.recordAcknowledgement(session, answer);
        }
        default ->
            throw new InvalidInputException(
                "unexpected " + frame.getClass().getSimpleName() + " frame from a node");
      }
      dispatcher.sendBatches(session);
      advanceState();
    }

    @Override
    public void onWritable(NodeSession session) {
      dispatcher.sendBatches(session);
    }

    @Override
    public @Nullable NodeSession selectTunnelNode(Set<Endpoint> excludedNodes) {
      return sessions.selectSession(
          session ->
              session.isResponsive()
                  && !session.isTunneled()
                  && !excludedNodes.contains(session.getEndpoint()));
    }

    @Override
    public long getSenderId() {
      return senderId;
    }
  }
}
