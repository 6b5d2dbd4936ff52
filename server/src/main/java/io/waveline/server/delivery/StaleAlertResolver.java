package io.waveline.server.delivery;

import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.common.Json;
import io.waveline.server.NodeAccess;
import io.waveline.server.views.RestoreEvent;
import java.io.IOException;
import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;

/**
 * Resolves the alerts with certain names that fire in Alertmanager although they have ended in the
 * cluster state, as after a delayed request, a clock offset or a restore.
 *
 * <p>It reads before it writes, because posting a resolved alert that does not fire starts the
 * {@code group_interval} of its aggregation group, which delays the group's next page.
 */
final class StaleAlertResolver {
  private static final Logger LOG = LoggerFactory.getLogger(StaleAlertResolver.class);
  private static final TypeReference<Map<String, String>> STRING_MAP = new TypeReference<>() {};

  private final NodeAccess node;
  private final Receiver receiver;
  private final String clusterId;
  private final List<String> alertNames;
  private final Function<ClusterState, List<Map<String, String>>> listOpenLabels;

  /** Tests whether a restore has lost the event with an offset. */
  private final BiPredicate<ClusterState, Long> isEventLost;

  private boolean hasReportedFailure;

  StaleAlertResolver(
      NodeAccess node,
      Receiver receiver,
      String clusterId,
      List<String> alertNames,
      Function<ClusterState, List<Map<String, String>>> listOpenLabels,
      BiPredicate<ClusterState, Long> isEventLost) {
    this.node = node;
    this.receiver = receiver;
    this.clusterId = clusterId;
    this.alertNames = alertNames;
    this.listOpenLabels = listOpenLabels;
    this.isEventLost = isEventLost;
  }

  void resolveStaleAlerts(HttpClient client) throws IOException, InterruptedException {
    List<Alert> resolutions = new ArrayList<>();
    for (String alertName : alertNames) {
      resolutions.addAll(excludeOpenAlerts(fetchResolutions(client, alertName)));
    }
    if (resolutions.isEmpty()) {
      return;
    }
    // This command has no effect. It is a read barrier, without which a deposed leader would
    // resolve its successor's alerts.
    node.commit(new Command.SetDeliveryCursor(receiver.getName(), 0));
    resolutions = excludeOpenAlerts(resolutions);
    if (!resolutions.isEmpty()) {
      receiver.post(client, resolutions.stream().map(this::addRestoreReason).toList());
    }
  }

  /** Returns a resolution for each firing alert. A failed read must not delay deliveries. */
  private List<Alert> fetchResolutions(HttpClient client, String alertName)
      throws InterruptedException {
    try {
      List<Alert> resolutions =
          receiver
              .fetchFiringAlerts(client, alertName)
              .valueStream()
              .filter(alert -> alert.at("/labels/cluster").asString("").equals(clusterId))
              .filter(alert -> alert.at("/labels/alertname").asString("").equals(alertName))
              .map(StaleAlertResolver::createResolution)
              .toList();
      hasReportedFailure = false;
      return resolutions;
    } catch (IOException | JacksonException failure) {
      if (!hasReportedFailure) {
        LOG.warn(
            "cannot list the alerts of receiver {}, so stale alerts are not resolved: {}",
            receiver.getName(),
            failure.toString());
      }
      hasReportedFailure = true;
      return List.of();
    }
  }

  /** {@code updatedAt} is from Alertmanager's clock, so it is in its past at any clock offset. */
  private static Alert createResolution(JsonNode alert) {
    return new Alert(
        Json.MAPPER.treeToValue(alert.path("labels"), STRING_MAP),
        Json.MAPPER.treeToValue(alert.path("annotations"), STRING_MAP),
        null,
        alert.path("updatedAt").asString(),
        alert.path("generatorURL").asString(""));
  }

  private Alert addRestoreReason(Alert resolution) {
    long offset = resolution.readEventOffset();
    return node.query(analyzer -> isEventLost.test(analyzer.getState(), offset))
        ? resolution.withAnnotation("reason", RestoreEvent.REASON)
        : resolution;
  }

  private List<Alert> excludeOpenAlerts(List<Alert> alerts) {
    List<Map<String, String>> openLabels =
        node.query(analyzer -> listOpenLabels.apply(analyzer.getState()));
    return alerts.stream()
        .filter(alert -> openLabels.stream().noneMatch(alert::hasLabels))
        .toList();
  }
}
