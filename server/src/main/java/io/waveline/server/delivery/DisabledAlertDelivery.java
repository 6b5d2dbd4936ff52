package io.waveline.server.delivery;

import io.waveline.cluster.state.ClusterState;
import io.waveline.server.NodeAccess;
import io.waveline.server.monitoring.ClusterMonitoring;
import io.waveline.server.monitoring.Monitoring;
import io.waveline.server.views.Feed;
import java.io.IOException;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Resolves the ended alerts of the kinds that are switched off for an Alertmanager. They may have
 * been sent before the configuration changed.
 */
final class DisabledAlertDelivery implements Delivery {
  private final NodeAccess node;
  private final Receiver receiver;
  private final String clusterId;
  private final DeliveryLoop loop;
  private final StaleAlertResolver advisories;
  private final StaleAlertResolver monitoring;
  private Monitoring.Status status = Monitoring.Status.OK;
  private long nextCheckNs = System.nanoTime();

  private DisabledAlertDelivery(NodeAccess node, Receiver receiver, String clusterId) {
    this.node = node;
    this.receiver = receiver;
    this.clusterId = clusterId;
    loop = new DeliveryLoop(node, receiver, this::resolveAlerts);
    advisories =
        createResolver(
            Alert.ADVISORY_NAMES,
            state ->
                Feed.ADVISORIES.getOpenEvents(state).stream()
                    .map(event -> Alert.createLabels(event, clusterId))
                    .toList());
    monitoring =
        createResolver(
            List.of(Alert.MONITORING_NAME),
            _ ->
                status == Monitoring.Status.OK
                    ? List.of()
                    : List.of(Alert.createLabels(status, clusterId)));
  }

  static Delivery start(NodeAccess node, Receiver receiver, String clusterId) {
    DisabledAlertDelivery delivery = new DisabledAlertDelivery(node, receiver, clusterId);
    delivery.loop.startWithStateListener();
    return delivery;
  }

  @Override
  public String getReceiverName() {
    return receiver.getName();
  }

  @Override
  public long countPendingEvents(ClusterState state) {
    return 0;
  }

  @Override
  public long getFailureCount() {
    return loop.getFailureCount();
  }

  @Override
  public void close() {
    loop.close();
  }

  private StaleAlertResolver createResolver(
      List<String> alertNames, Function<ClusterState, List<Map<String, String>>> listOpenLabels) {
    return new StaleAlertResolver(
        node, receiver, clusterId, alertNames, listOpenLabels, (_, _) -> false);
  }

  private boolean resolveAlerts(HttpClient client) throws IOException, InterruptedException {
    if (System.nanoTime() - nextCheckNs < 0 || !node.query(loop::isLocalNodeSelected)) {
      return false;
    }
    if (!receiver.listFeeds().contains(Feed.ADVISORIES)) {
      advisories.resolveStaleAlerts(client);
    }
    if (!receiver.isMonitoringEnabled()) {
      status = ClusterMonitoring.assess(node).status();
      monitoring.resolveStaleAlerts(client);
    }
    nextCheckNs = System.nanoTime() + DeliveryLoop.REFRESH_PERIOD.toNanos();
    return false;
  }
}
