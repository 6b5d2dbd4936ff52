package io.waveline.server.delivery;

import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.drain.state.Drain;
import io.waveline.fabric.Topology;
import io.waveline.server.NodeAccess;
import io.waveline.server.views.DrainView;
import java.io.IOException;
import java.net.http.HttpClient;
import java.util.List;

/**
 * Sends the present state of each changed drain to a webhook, at least once. States that a drain
 * has left are not sent, so a receiver that returns from an outage acts on no obsolete grant.
 */
public final class DrainDelivery implements Delivery {
  private static final int MAX_DRAINS_PER_REQUEST = 100;

  private final NodeAccess node;
  private final Receiver receiver;
  private final String clusterId;
  private final String cursorKey;
  private final DeliveryLoop loop;

  private record WebhookBody(
      String clusterId, List<?> events, List<?> advisories, List<DrainView> drains) {}

  private DrainDelivery(NodeAccess node, Receiver receiver, String clusterId) {
    this.node = node;
    this.receiver = receiver;
    this.clusterId = clusterId;
    cursorKey = receiver.getName() + "/drains";
    loop = new DeliveryLoop(node, receiver, this::deliverNext);
  }

  public static DrainDelivery start(NodeAccess node, Receiver receiver, String clusterId) {
    DrainDelivery delivery = new DrainDelivery(node, receiver, clusterId);
    delivery.loop.startWithStateListener();
    return delivery;
  }

  @Override
  public String getReceiverName() {
    return receiver.getName();
  }

  @Override
  public long countPendingEvents(ClusterState state) {
    return state.getDrains().listDrains(state.getDeliveryCursor(cursorKey)).size();
  }

  @Override
  public long getFailureCount() {
    return loop.getFailureCount();
  }

  @Override
  public void close() {
    loop.close();
  }

  private boolean deliverNext(HttpClient client) throws IOException, InterruptedException {
    List<Drain> drains =
        node.query(
            analyzer ->
                loop.isLocalNodeSelected(analyzer) ? listChanges(analyzer.getState()) : List.of());
    if (drains.isEmpty()) {
      return false;
    }
    long timeMs = node.query(_ -> node.getPublication().getClusterTimeMs());
    Topology topology = node.loadTopology();
    List<DrainView> views =
        drains.stream()
            .filter(drain -> !drain.hasExpiredGrant(timeMs))
            .map(drain -> DrainView.of(drain, topology))
            .toList();
    receiver.post(client, new WebhookBody(clusterId, List.of(), List.of(), views));
    node.commit(new Command.SetDeliveryCursor(cursorKey, drains.getLast().offset()));
    return true;
  }

  private List<Drain> listChanges(ClusterState state) {
    return state.getDrains().listDrains(state.getDeliveryCursor(cursorKey)).stream()
        .limit(MAX_DRAINS_PER_REQUEST)
        .toList();
  }
}
