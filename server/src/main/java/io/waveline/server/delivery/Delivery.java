package io.waveline.server.delivery;

import io.waveline.cluster.state.ClusterState;
import io.waveline.server.NodeAccess;
import io.waveline.server.views.Feed;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.List;

/** Sends one kind of notification to one receiver. */
public interface Delivery extends Closeable {
  /** Starts every delivery that {@code receiver} is configured for. */
  static List<Delivery> startAll(NodeAccess node, Receiver receiver, String clusterId) {
    List<Delivery> deliveries = new ArrayList<>();
    if (receiver.isMonitoringEnabled()) {
      deliveries.add(MonitoringDelivery.start(node, receiver, clusterId));
    }
    if (receiver.areDrainsEnabled()) {
      deliveries.add(DrainDelivery.start(node, receiver, clusterId));
    }
    for (Feed feed : receiver.listFeeds()) {
      deliveries.add(FeedDelivery.start(node, receiver, feed, clusterId));
    }
    if (receiver.isAlertmanager()
        && !(receiver.isMonitoringEnabled() && receiver.listFeeds().contains(Feed.ADVISORIES))) {
      deliveries.add(DisabledAlertDelivery.start(node, receiver, clusterId));
    }
    return deliveries;
  }

  String getReceiverName();

  /** Counts the notifications that the receiver has not confirmed. */
  long countPendingEvents(ClusterState state);

  long getFailureCount();
}
