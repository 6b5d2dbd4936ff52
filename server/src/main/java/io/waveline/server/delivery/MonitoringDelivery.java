package io.waveline.server.delivery;

import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.server.NodeAccess;
import io.waveline.server.monitoring.ClusterMonitoring;
import io.waveline.server.monitoring.Monitoring;
import io.waveline.server.monitoring.StatusFilter;
import io.waveline.server.views.Feed;
import io.waveline.server.views.RestoreEvent;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Tells one receiver of each lasting change of the monitoring status. The leader detects the
 * changes, and the node that the {@link Delegation} selects sends them.
 *
 * <p>A change is committed to the target cursor before it is sent, and to the confirmed cursor
 * afterwards, so every leader knows whether the receiver may have processed an unconfirmed request.
 * A cursor is the change count times the number of statuses, plus the index of the status.
 */
public final class MonitoringDelivery implements Delivery {
  private static final List<Monitoring.Status> STATUSES =
      List.of(Monitoring.Status.OK, Monitoring.Status.DEGRADED, Monitoring.Status.NONE);

  private final NodeAccess node;
  private final Receiver receiver;
  private final String clusterId;
  private final String cursorKey;
  private final String targetCursorKey;
  private final String restoreCursorKey;
  private final StaleAlertResolver resolver;
  private final RestartDetector restartDetector;
  private final StatusFilter filter = new StatusFilter();
  private final DeliveryLoop loop;
  private long nextRefreshNs = System.nanoTime();

  private record WebhookBody(
      String clusterId, List<?> events, List<?> advisories, Monitoring monitoring) {}

  MonitoringDelivery(NodeAccess node, Receiver receiver, String clusterId) {
    this.node = node;
    this.receiver = receiver;
    this.clusterId = clusterId;
    cursorKey = receiver.getName() + "/monitoring";
    targetCursorKey = cursorKey + "/target";
    restoreCursorKey = cursorKey + "/restore";
    restartDetector = new RestartDetector(node, receiver, cursorKey);
    resolver =
        new StaleAlertResolver(
            node,
            receiver,
            clusterId,
            List.of(Alert.MONITORING_NAME),
            this::listOpenLabels,
            (_, _) -> false);
    loop = new DeliveryLoop(node, receiver, this::deliverStatus);
  }

  public static MonitoringDelivery start(NodeAccess node, Receiver receiver, String clusterId) {
    MonitoringDelivery delivery = new MonitoringDelivery(node, receiver, clusterId);
    delivery.loop.start();
    return delivery;
  }

  @Override
  public String getReceiverName() {
    return receiver.getName();
  }

  @Override
  public long countPendingEvents(ClusterState state) {
    return state.getDeliveryCursor(cursorKey) < getTargetCursor(state) ? 1 : 0;
  }

  @Override
  public long getFailureCount() {
    return loop.getFailureCount();
  }

  @Override
  public void close() {
    loop.close();
  }

  /** Takes one sample. The loop calls it every 5 s. */
  boolean deliverStatus(HttpClient client) throws IOException, InterruptedException {
    boolean isLeader = node.query(analyzer -> analyzer.getControlLog().isLeader());
    boolean isSelected = node.query(loop::isLocalNodeSelected);
    if (!isLeader) {
      filter.clear();
      if (!isSelected) {
        return false;
      }
    }
    long confirmed = node.query(analyzer -> analyzer.getState().getDeliveryCursor(cursorKey));
    long target = node.query(analyzer -> getTargetCursor(analyzer.getState()));
    Monitoring monitoring = ClusterMonitoring.assess(node);
    Monitoring.Status status =
        isLeader ? filter.addSample(monitoring.status(), getStatus(target)) : getStatus(target);
    if (status != getStatus(target)) {
      target = (getChangeCount(target) + 1) * STATUSES.size() + STATUSES.indexOf(status);
      node.commit(new Command.SetDeliveryCursor(targetCursorKey, target));
    }
    if (!isSelected || monitoring.status() != status) {
      return false;
    }
    long restoreOffset = node.query(analyzer -> findUnreportedRestore(analyzer.getState()));
    if (confirmed < target || restoreOffset > 0) {
      boolean hasSkippedChange =
          restoreOffset > 0 || getChangeCount(target) - getChangeCount(confirmed) > 1;
      sendStatus(
          client, monitoring, hasSkippedChange ? STATUSES : List.of(getStatus(confirmed), status));
      node.commit(new Command.SetDeliveryCursor(cursorKey, target));
      if (restoreOffset > 0) {
        node.commit(new Command.SetDeliveryCursor(restoreCursorKey, restoreOffset));
      }
    } else if (receiver.isAlertmanager() && System.nanoTime() - nextRefreshNs >= 0) {
      sendStatus(client, monitoring, List.of(status));
    }
    return false;
  }

  /**
   * Returns the offset of the latest restore if no status was sent since, and otherwise 0. The
   * backup's cursors do not tell which status the receiver saw last.
   */
  private long findUnreportedRestore(ClusterState state) {
    return Feed.ALARMS.listRestores(state).stream()
        .mapToLong(RestoreEvent::offset)
        .filter(offset -> offset > state.getDeliveryCursor(restoreCursorKey))
        .max()
        .orElse(0);
  }

  /** Alertmanager gets the alerts of {@code alertStatuses} only. */
  private void sendStatus(
      HttpClient client, Monitoring monitoring, List<Monitoring.Status> alertStatuses)
      throws IOException, InterruptedException {
    if (!receiver.isAlertmanager()) {
      receiver.post(client, new WebhookBody(clusterId, List.of(), List.of(), monitoring));
      return;
    }
    postAlerts(client, monitoring, alertStatuses);
    if (node.query(analyzer -> getTargetCursor(analyzer.getState()) > 0)) {
      restartDetector.checkRestart(client, () -> postAlerts(client, monitoring, STATUSES));
    }
    resolver.resolveStaleAlerts(client);
    nextRefreshNs = System.nanoTime() + DeliveryLoop.REFRESH_PERIOD.toNanos();
  }

  private void postAlerts(
      HttpClient client, Monitoring monitoring, List<Monitoring.Status> alertStatuses)
      throws IOException, InterruptedException {
    Instant now = Instant.now();
    List<Alert> alerts =
        selectGapStatuses(alertStatuses)
            .map(
                status ->
                    Alert.ofMonitoring(
                        status, monitoring, receiver.getConsoleUrl(), clusterId, now))
            .toList();
    if (!alerts.isEmpty()) {
      receiver.post(client, alerts);
    }
  }

  private List<Map<String, String>> listOpenLabels(ClusterState state) {
    return selectGapStatuses(List.of(getStatus(getTargetCursor(state))))
        .map(status -> Alert.createLabels(status, clusterId))
        .toList();
  }

  /** The state of an earlier release has only the confirmed cursor. */
  private long getTargetCursor(ClusterState state) {
    return Math.max(state.getDeliveryCursor(targetCursorKey), state.getDeliveryCursor(cursorKey));
  }

  private static Stream<Monitoring.Status> selectGapStatuses(List<Monitoring.Status> statuses) {
    return statuses.stream().distinct().filter(status -> status != Monitoring.Status.OK);
  }

  private static Monitoring.Status getStatus(long cursor) {
    return STATUSES.get(Math.floorMod(cursor, STATUSES.size()));
  }

  private static long getChangeCount(long cursor) {
    return cursor / STATUSES.size();
  }
}
