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
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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

  /** The statuses with which switches refuse a path that they lack. */
  private static final Set<Status.Code> REFUSAL_CODES =
      Set.of(Status.Code.UNIMPLEMENTED, Status.Code.INVALID_ARGUMENT, Status.Code.NOT_FOUND);

  private final SwitchFeed feed;
  private final GnmiConfig config;
  private final GnmiChannels channels;
  private final Endpoint endpoint;
  private final StartQueue starts;
  private final SourceLoop loop;
  private @Nullable ActiveCall activeCall;
  private long retryDelayMs = MIN_RETRY_DELAY_MS;
  private boolean isClosed;

  /** Selects the paths of the next attempt. It is reset when a subscription has worked. */
  private int refusalCount;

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

  private void startCall(StartQueue.Permit permit) {
    if (isClosed) {
      permit.release();
      return;
    }
    Metadata headers;
    GnmiChannels.SharedChannel channel;
    try {
      headers = channels.createHeaders();
      channel = channels.acquireChannel(endpoint, config.formatServerName(feed.getName()));
    } catch (IOException | InvalidInputException | IllegalArgumentException failure) {
      permit.release();
      retryCall("invalid password_file, endpoint or server_name: " + failure.getMessage());
      return;
    }
    var call = channel.getChannel().newCall(GnmiMethods.SUBSCRIBE, CallOptions.DEFAULT);
    activeCall = new ActiveCall(call, channel, headers, permit);
    call.start(activeCall, copyHeaders(headers));
    call.sendMessage(config.createRequest(feed.getName(), loop.getTimeoutS(), refusalCount));
    call.request(1);
  }

  private void cancelCall() {
    ActiveCall cancelled = activeCall;
    activeCall = null;
    if (cancelled != null) {
      cancelled.call.cancel("the subscription has ended", null);
      if (cancelled.mirror != null) {
        cancelled.mirror.close();
      }
      cancelled.channel.releaseChannel();
      cancelled.permit.release();
    }
  }

  private void retryCall(String reason) {
    cancelCall();
    feed.reportLoss(SwitchState.DISCONNECTED, reason);
    long delayMs = ThreadLocalRandom.current().nextLong(retryDelayMs / 2, retryDelayMs);
    var _ = loop.getEventLoop().schedule(this::queueCall, delayMs, TimeUnit.MILLISECONDS);
    retryDelayMs = Math.min(MAX_RETRY_DELAY_MS, 2 * retryDelayMs);
  }

  /** A call takes over the headers that it is given. */
  private static Metadata copyHeaders(Metadata headers) {
    Metadata copy = new Metadata();
    copy.merge(headers);
    return copy;
  }

  private final class ActiveCall extends ClientCall.Listener<Gnmi.SubscribeResponse> {
    final ClientCall<Gnmi.SubscribeRequest, Gnmi.SubscribeResponse> call;
    final GnmiChannels.SharedChannel channel;
    final StartQueue.Permit permit;
    private final Metadata headers;
    private final long startMs = System.currentTimeMillis();
    private final long slackMs = config.getHeartbeatSlackMs(loop.getTimeoutS());

    /** Null until the first response. */
    private @Nullable RouteMirror mirror;

    private boolean hasSyncResponse;
    private long receivedMs = startMs;
    private long latestTimestampMs = Long.MIN_VALUE;
    private long heartbeatTimestampNs = Long.MIN_VALUE;
    private boolean hasBeenKnown;

    ActiveCall(
        ClientCall<Gnmi.SubscribeRequest, Gnmi.SubscribeResponse> call,
        GnmiChannels.SharedChannel channel,
        Metadata headers,
        StartQueue.Permit permit) {
      this.call = call;
      this.channel = channel;
      this.headers = headers;
      this.permit = permit;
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
      if (mirror == null) {
        mirror =
            config.schema() == GnmiConfig.Schema.SONIC
                ? new SonicMirror(feed.openTable(), config.getNetworkInstance(), this::openPathCall)
                : new AftTree(feed.openTable(), config, config.samplesSyncFlag(refusalCount));
      }
      if (response.getSyncResponse()) {
        hasSyncResponse = true;
        refusalCount = 0;
        permit.release();
      }
      call.request(1);
      if (response.hasError()) {
        recordStatus(Status.fromCodeValue(response.getError().getCode()));
        retryCall(
            "error " + response.getError().getCode() + ": " + response.getError().getMessage());
      } else if (response.hasUpdate()) {
        applyNotification(response.getUpdate(), mirror);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (equals(activeCall)) {
        recordStatus(status);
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
      } else if (mirror != null && hasSyncResponse) {
        updateState(mirror.checkTable(), watermarkMs);
      }
    }

    private void recordStatus(Status status) {
      if (!hasSyncResponse && REFUSAL_CODES.contains(status.getCode())) {
        refusalCount++;
      }
    }

    private Runnable openPathCall(
        Gnmi.Path path, Consumer<Gnmi.Notification> onNotification, Runnable onEnd) {
      PathCall pathCall =
          new PathCall(
              channel.getChannel().newCall(GnmiMethods.SUBSCRIBE, CallOptions.DEFAULT),
              () -> feed.prepareChanges(System.currentTimeMillis()),
              onNotification,
              onEnd);
      pathCall.start(copyHeaders(headers), config.createPathRequest(feed.getName(), path));
      return pathCall::cancel;
    }

    private void updateState(Optional<String> problem, long watermarkMs) {
      if (config.hasHeartbeat() && latestTimestampMs < watermarkMs - slackMs) {
        reportLossOnce(
            SwitchState.SILENT,
            "its latest notification is older than timeout_s; check its clock, and that it samples heartbeat_path, or by default afts/state-synced if it has that, with the time of sending");
      } else if (problem.isPresent()) {
        reportLossOnce(SwitchState.SYNCHRONIZING, problem.get());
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

    private void applyNotification(Gnmi.Notification notification, RouteMirror target) {
      long timeMs =
          Math.min(receivedMs, TimeUnit.NANOSECONDS.toMillis(notification.getTimestamp()));
      feed.prepareChanges(timeMs);
      RouteMirror.Progress progress;
      try {
        progress = target.applyNotification(notification);
      } catch (IllegalArgumentException | JacksonException failure) {
        retryCall("invalid notification: " + failure.getMessage());
        return;
      }
      if (progress == RouteMirror.Progress.TIMESTAMP) {
        permit.recordProgress();
      }
      long aliveMs =
          switch (progress) {
            case NONE -> latestTimestampMs;
            case TIMESTAMP -> timeMs;
            case HEARTBEAT -> recordHeartbeat(notification) ? receivedMs : timeMs;
          };
      boolean hasGap =
          config.hasHeartbeat()
              && hasBeenKnown
              && aliveMs - latestTimestampMs > 1_000L * loop.getTimeoutS() + slackMs;
      latestTimestampMs = Math.max(latestTimestampMs, aliveMs);
      if (hasGap) {
        retryCall(INTERRUPTION_REASON);
      } else if (timeMs <= loop.getConfirmedMs() && feed.commitChanges(timeMs)) {
        // Each path may have a queue of its own, so a heartbeat may not show this backlog.
        retryCall(
            "a route change arrived %d ms after its timestamp, which exceeds timeout_s"
                .formatted(receivedMs - timeMs));
      }
    }

    /**
     * Returns whether the heartbeat's timestamp is that of its value's last change. Only a switch
     * proves by that to be alive: a gateway may be sampling its cache.
     */
    private boolean recordHeartbeat(Gnmi.Notification notification) {
      if (config.target() != null) {
        return false;
      }
      boolean isRepeated = notification.getTimestamp() == heartbeatTimestampNs;
      heartbeatTimestampNs = notification.getTimestamp();
      return isRepeated;
    }
  }
}
