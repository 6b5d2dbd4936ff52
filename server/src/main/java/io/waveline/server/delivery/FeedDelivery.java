package io.waveline.server.delivery;

import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.FeedOffsets;
import io.waveline.server.NodeAccess;
import io.waveline.server.views.EventViews;
import io.waveline.server.views.Feed;
import io.waveline.server.views.RestoreEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.FeedEvent;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends one feed to one receiver while its {@link Delegation} selects this node.
 *
 * <p>Events go out in feed order, one request at a time, and the receiver's cursor in the control
 * log advances only after it has confirmed them. Another node resumes at the cursor, so an event
 * may be repeated but is never skipped.
 */
public final class FeedDelivery implements Delivery {
  private static final int MAX_EVENTS_PER_REQUEST = 100;

  private final NodeAccess node;
  private final Receiver receiver;
  private final Feed feed;
  private final String clusterId;
  private final DeliveryLoop loop;
  private final StaleAlertResolver resolver;
  private final RestartDetector restartDetector;
  private boolean hasUnverifiedEvents;
  private long nextRefreshNs = System.nanoTime();

  private record Progress(
      boolean isSelected,
      long cursor,
      long lastOffset,
      List<FeedEvent> openEvents,
      List<RestoreEvent> pendingRestores) {}

  private FeedDelivery(NodeAccess node, Receiver receiver, Feed feed, String clusterId) {
    this.node = node;
    this.receiver = receiver;
    this.feed = feed;
    this.clusterId = clusterId;
    loop = new DeliveryLoop(node, receiver, this::deliverNext);
    restartDetector = new RestartDetector(node, receiver, getCursorKey());
    resolver =
        new StaleAlertResolver(
            node,
            receiver,
            clusterId,
            feed == Feed.ALARMS ? List.of(Alert.ALARM_NAME) : Alert.ADVISORY_NAMES,
            this::listOpenLabels,
            (state, offset) -> feed.findRestore(state, offset).isPresent());
  }

  public static FeedDelivery start(
      NodeAccess node, Receiver receiver, Feed feed, String clusterId) {
    FeedDelivery delivery = new FeedDelivery(node, receiver, feed, clusterId);
    delivery.loop.startWithStateListener();
    return delivery;
  }

  @Override
  public String getReceiverName() {
    return receiver.getName();
  }

  @Override
  public long countPendingEvents(ClusterState state) {
    FeedOffsets offsets = feed.getOffsets(state);
    return offsets.getEventCount()
        - offsets.findIndexAfter(state.getDeliveryCursor(getCursorKey()))
        + listPendingRestores(state).size();
  }

  @Override
  public long getFailureCount() {
    return loop.getFailureCount();
  }

  @Override
  public void close() {
    loop.close();
  }

  private String getCursorKey() {
    return feed.getCursorKey(receiver.getName());
  }

  private List<RestoreEvent> listPendingRestores(ClusterState state) {
    long cursor = state.getDeliveryCursor(getCursorKey());
    return feed.listRestores(state).stream().filter(restore -> restore.offset() > cursor).toList();
  }

  private boolean deliverNext(HttpClient client) throws IOException, InterruptedException {
    Progress progress =
        node.query(
            analyzer -> {
              ClusterState state = analyzer.getState();
              FeedOffsets offsets = feed.getOffsets(state);
              return new Progress(
                  loop.isLocalNodeSelected(analyzer),
                  state.getDeliveryCursor(getCursorKey()),
                  offsets.getLastOffset(),
                  feed.getOpenEvents(state),
                  listPendingRestores(state));
            });
    if (!progress.isSelected()) {
      return false;
    }
    if (progress.cursor() < progress.lastOffset() || !progress.pendingRestores().isEmpty()) {
      long sentOffset = sendPendingEvents(client, progress);
      hasUnverifiedEvents = true;
      node.commit(new Command.SetDeliveryCursor(getCursorKey(), sentOffset));
      return true;
    }
    if (receiver.isAlertmanager()) {
      refreshAlerts(client, progress.openEvents());
    }
    return false;
  }

  /**
   * Sends the events before the next restore, or else that restore. Returns the last offset sent.
   */
  private long sendPendingEvents(HttpClient client, Progress progress)
      throws IOException, InterruptedException {
    List<RestoreEvent> restores = progress.pendingRestores();
    long endOffset = restores.isEmpty() ? Long.MAX_VALUE : restores.getFirst().offset();
    List<FeedEvent> events =
        feed.loadEvents(node, progress.cursor(), MAX_EVENTS_PER_REQUEST).stream()
            .filter(event -> Objects.requireNonNull(event.offset()) < endOffset)
            .toList();
    if (!events.isEmpty()) {
      sendEvents(client, events);
      return Objects.requireNonNull(events.getLast().offset());
    }
    // In Alertmanager, the resolver ends the alerts of lost events.
    if (!receiver.isAlertmanager()) {
      for (List<FeedEvent> restoredEvents :
          restores.getFirst().stillOpen().stream()
              .gather(Gatherers.windowFixed(MAX_EVENTS_PER_REQUEST))
              .toList()) {
        sendEvents(client, restoredEvents);
      }
      receiver.post(client, new WebhookBody(clusterId, List.of(), List.of(), restores.getFirst()));
    }
    return endOffset;
  }

  private void refreshAlerts(HttpClient client, List<FeedEvent> openEvents)
      throws IOException, InterruptedException {
    boolean isRefreshDue = System.nanoTime() - nextRefreshNs >= 0;
    if (isRefreshDue) {
      sendEvents(client, openEvents);
      nextRefreshNs = System.nanoTime() + DeliveryLoop.REFRESH_PERIOD.toNanos();
    }
    if (isRefreshDue || hasUnverifiedEvents) {
      restartDetector.checkRestart(client, () -> repeatRecentEvents(client, openEvents));
      resolver.resolveStaleAlerts(client);
      hasUnverifiedEvents = false;
    }
  }

  /** Without {@code openEvents}, Alertmanager would report their group as resolved. */
  private void repeatRecentEvents(HttpClient client, List<FeedEvent> openEvents)
      throws IOException, InterruptedException {
    long afterOffset =
        node.query(
            analyzer -> {
              FeedOffsets offsets = feed.getOffsets(analyzer.getState());
              return offsets.getOffset(offsets.getEventCount() - MAX_EVENTS_PER_REQUEST - 1);
            });
    List<FeedEvent> supersessions =
        feed.loadEvents(node, afterOffset, MAX_EVENTS_PER_REQUEST).stream()
            .filter(event -> event.type() == AlarmEvent.Type.SUPERSEDED)
            .toList();
    if (!supersessions.isEmpty()) {
      sendEvents(client, Stream.concat(openEvents.stream(), supersessions.stream()).toList());
    }
  }

  private List<Map<String, String>> listOpenLabels(ClusterState state) {
    if (countPendingEvents(state) > 0) {
      // An empty label set matches every alert, so a pending supersession is not sent twice.
      return List.of(Map.of());
    }
    return feed.getOpenEvents(state).stream()
        .map(event -> Alert.createLabels(event, clusterId))
        .toList();
  }

  private void sendEvents(HttpClient client, List<FeedEvent> feedEvents)
      throws IOException, InterruptedException {
    List<FeedEvent> events = feedEvents.stream().filter(receiver::acceptsEvent).toList();
    if (events.isEmpty()) {
      return;
    }
    EventViews views = new EventViews(node, node.loadTopology(), receiver.getConsoleUrl());
    if (receiver.isAlertmanager()) {
      Set<Long> openOffsets =
          node.query(analyzer -> feed.getOpenEvents(analyzer.getState())).stream()
              .map(event -> Objects.requireNonNull(event.offset()))
              .collect(Collectors.toSet());
      Instant now = Instant.now();
      receiver.post(
          client,
          events.stream()
              .map(
                  event ->
                      Alert.of(
                          event,
                          openOffsets.contains(event.offset()),
                          views.describeEvent(event),
                          clusterId,
                          now))
              .toList());
    } else {
      List<?> described = events.stream().map(views::toDescribedJson).toList();
      receiver.post(
          client,
          feed == Feed.ALARMS
              ? new WebhookBody(clusterId, described, List.of(), null)
              : new WebhookBody(clusterId, List.of(), described, null));
    }
  }

  /**
   * Advisories and restores have their own keys, so a program that drains the links in events never
   * sees one.
   */
  private record WebhookBody(
      String clusterId, List<?> events, List<?> advisories, @Nullable RestoreEvent restore) {}
}
