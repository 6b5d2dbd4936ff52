package io.waveline.connectors.routes.gnmi;

import com.google.common.base.Throwables;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.waveline.common.InvalidInputException;
import io.waveline.connectors.routes.feed.SourceLoop;
import io.waveline.connectors.routes.feed.SwitchFeed;
import io.waveline.connectors.routes.feed.SwitchState;
import io.waveline.runtime.Endpoint;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Subscribes to one switch, and does so again after any failure. Its routes are known from the
 * {@code sync_response} on, while the timestamps of its notifications stay ahead of the watermark.
 * A sampled leaf serves as a heartbeat, so a stalled agent and a backlog are both noticed. After a
 * gap in the stream or a late route change, only the table of a new subscription is trusted.
 */
final class GnmiSubscription {
  private static final long MIN_RETRY_DELAY_MS = 500;
  private static final long MAX_RETRY_DELAY_MS = 30_000;
  private static final long MAX_IDLE_MS = 60_000;
  private static final String INTERRUPTION_REASON =
      "its stream was interrupted, so deletions may be missing";

  private final SwitchFeed feed;
  private final GnmiConfig config;
  private final GnmiChannels channels;
  private final Endpoint endpoint;
  private final StartQueue starts;
  private final SourceLoop loop;
  private @Nullable ActiveCall activeCall;
  private long retryDelayMs = MIN_RETRY_DELAY_MS;
  private boolean isClosed;

  GnmiSubscription(
      SwitchFeed feed,
      Endpoint endpoint,
      GnmiConfig config,
      GnmiChannels channels,
      StartQueue starts,
      SourceLoop loop) {
    this.feed = feed;
    this.config = config;
    this.channels = channels;
    this.loop = loop;
    this.endpoint = endpoint;
    this.starts = starts;
  }

  void queueCall() {
    starts.addStart(this::startCall);
  }

  void checkProgress(long watermarkMs) {
    if (activeCall != null) {
      activeCall.checkProgress(watermarkMs);
    }
  }

  void close() {
    isClosed = true;
    cancelCall();
  }

  private void startCall(Runnable releasePermit) {
    if (isClosed) {
      releasePermit.run();
      return;
    }
    Metadata headers;
    GnmiChannels.SharedChannel channel;
    try {
      headers = channels.createHeaders();
      channel = channels.acquireChannel(endpoint, config.formatServerName(feed.getName()));
    } catch (IOException | InvalidInputException | IllegalArgumentException failure) {
      releasePermit.run();
      retryCall("invalid password_file, endpoint or server_name: " + failure.getMessage());
      return;
    }
    var call = channel.getChannel().newCall(GnmiMethods.SUBSCRIBE, CallOptions.DEFAULT);
    activeCall = new ActiveCall(call, channel, releasePermit);
    call.start(activeCall, headers);
    call.sendMessage(config.createRequest(feed.getName(), loop.getTimeoutS()));
    call.request(1);
  }

  private void cancelCall() {
    ActiveCall cancelled = activeCall;
    activeCall = null;
    if (cancelled != null) {
      cancelled.call.cancel("the subscription has ended", null);
      cancelled.channel.releaseChannel();
      cancelled.releasePermit.run();
    }
  }

  private void retryCall(String reason) {
    cancelCall();
    feed.reportLoss(SwitchState.DISCONNECTED, reason);
    long delayMs = ThreadLocalRandom.current().nextLong(retryDelayMs / 2, retryDelayMs);
    var _ = loop.getEventLoop().schedule(this::queueCall, delayMs, TimeUnit.MILLISECONDS);
    retryDelayMs = Math.min(MAX_RETRY_DELAY_MS, 2 * retryDelayMs);
  }

  private final class ActiveCall extends ClientCall.Listener<Gnmi.SubscribeResponse> {
    final ClientCall<Gnmi.SubscribeRequest, Gnmi.SubscribeResponse> call;
    final GnmiChannels.SharedChannel channel;
    final Runnable releasePermit;
    private final long startMs = System.currentTimeMillis();
    private final long slackMs = config.getHeartbeatSlackMs(loop.getTimeoutS());

    /** Null until the first response. */
    private @Nullable AftTree tree;

    private boolean hasSyncResponse;
    private long receivedMs = startMs;
    private long latestTimestampMs = Long.MIN_VALUE;
    private long heartbeatTimestampNs = Long.MIN_VALUE;
    private boolean hasBeenKnown;

    ActiveCall(
        ClientCall<Gnmi.SubscribeRequest, Gnmi.SubscribeResponse> call,
        GnmiChannels.SharedChannel channel,
        Runnable releasePermit) {
      this.call = call;
      this.channel = channel;
      this.releasePermit = releasePermit;
    }

    @Override
    public void onMessage(Gnmi.SubscribeResponse response) {
      if (!equals(activeCall)) {
        return;
      }
      // A gateway that has lost the switch sends its next table without the deletions in between.
      if (hasSyncResponse
          && ((config.hasHeartbeat() && receivedMs + slackMs < loop.getConfirmedMs())
              || (response.getSyncResponse() && hasBeenKnown && config.target() != null))) {
        retryCall(INTERRUPTION_REASON);
        return;
      }
      receivedMs = System.currentTimeMillis();
      if (tree == null) {
        tree = new AftTree(feed.openTable(), config.getNetworkInstance());
      }
      if (response.getSyncResponse()) {
        hasSyncResponse = true;
        releasePermit.run();
      }
      call.request(1);
      if (response.hasError()) {
        retryCall(
            "error " + response.getError().getCode() + ": " + response.getError().getMessage());
      } else if (response.hasUpdate()) {
        applyNotification(response.getUpdate(), tree);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (equals(activeCall)) {
        Throwable cause = status.getCause();
        retryCall(
            Stream.of(
                    "the subscription ended with status " + status.getCode(),
                    status.getDescription(),
                    cause == null ? null : Throwables.getRootCause(cause).getMessage())
                .filter(Objects::nonNull)
                .flatMap(text -> text.lines().limit(1))
                .collect(Collectors.joining(": ")));
      }
    }

    void checkProgress(long watermarkMs) {
      if ((config.hasHeartbeat() || !hasSyncResponse)
          && loop.getPolledMs() - receivedMs > MAX_IDLE_MS) {
        retryCall("no response for " + MAX_IDLE_MS + " ms");
      } else if (tree != null && hasSyncResponse) {
        updateState(tree, watermarkMs);
      }
    }

    private void updateState(AftTree aft, long watermarkMs) {
      if (config.hasHeartbeat() && latestTimestampMs < watermarkMs - slackMs) {
        reportLossOnce(
            SwitchState.SILENT,
            "its latest notification is older than timeout_s; check its clock, and that it samples heartbeat_path with the time of sending");
      } else if (!aft.isSynchronized()) {
        reportLossOnce(SwitchState.SYNCHRONIZING, "a leaf of afts/state-synced is false");
      } else {
        feed.markKnown(receivedMs);
        hasBeenKnown = true;
        // A switch that fails soon after each table keeps its longer delay.
        retryDelayMs = receivedMs - startMs > retryDelayMs ? MIN_RETRY_DELAY_MS : retryDelayMs;
      }
    }

    private void reportLossOnce(SwitchState state, String reason) {
      if (feed.getState() != state || !feed.findLossReason().equals(Optional.of(reason))) {
        feed.reportLoss(state, reason);
      }
    }

    private void applyNotification(Gnmi.Notification notification, AftTree aft) {
      try {
        NotificationReader.applyNotification(notification, aft);
      } catch (IllegalArgumentException | JacksonException failure) {
        retryCall("invalid notification: " + failure.getMessage());
        return;
      }
      long timeMs =
          Math.min(receivedMs, TimeUnit.NANOSECONDS.toMillis(notification.getTimestamp()));
      long aliveMs = recordHeartbeat(notification) ? receivedMs : timeMs;
      boolean hasGap =
          config.hasHeartbeat()
              && hasBeenKnown
              && aliveMs - latestTimestampMs > 1_000L * loop.getTimeoutS() + slackMs;
      latestTimestampMs = Math.max(latestTimestampMs, aliveMs);
      if (hasGap) {
        retryCall(INTERRUPTION_REASON);
      } else if (feed.commitChanges(timeMs) && timeMs <= loop.getConfirmedMs()) {
        // Each path may have a queue of its own, so the heartbeat does not show this backlog.
        retryCall(
            "a route change arrived %d ms after its timestamp, which exceeds timeout_s"
                .formatted(receivedMs - timeMs));
      }
    }

    /**
     * Returns whether the notification is a heartbeat whose timestamp is that of its value's last
     * change. Only a switch proves by that to be alive: a gateway may be sampling its cache.
     */
    private boolean recordHeartbeat(Gnmi.Notification notification) {
      if (!config.hasHeartbeat()
          || config.target() != null
          || !NotificationReader.updatesPath(notification, config.getHeartbeatPath())) {
        return false;
      }
      boolean isRepeated = notification.getTimestamp() == heartbeatTimestampNs;
      heartbeatTimestampNs = notification.getTimestamp();
      return isRepeated;
    }
  }
}
