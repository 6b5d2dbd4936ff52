package io.waveline.connectors.routes.gnmi;

import io.waveline.common.InvalidInputException;
import io.waveline.connectors.routes.feed.RouteSource;
import io.waveline.connectors.routes.feed.SourceLoop;
import io.waveline.connectors.routes.feed.SwitchFeed;
import io.waveline.connectors.routes.feed.SwitchState;
import io.waveline.runtime.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Keeps one gNMI subscription to each switch. */
public final class GnmiSource implements RouteSource {
  /** Spreads the TLS handshakes and tables of many switches, which share one thread. */
  private static final long START_INTERVAL_MS = 1;

  private final GnmiConfig config;
  private final SourceLoop loop;
  private final GnmiChannels channels;
  private final Map<SwitchFeed, GnmiSubscription> subscriptions = new HashMap<>();
  private long nextStartMs;

  /** {@code configFile} is the file from which {@code config} was read. */
  public GnmiSource(GnmiConfig config, Path configFile, SourceLoop loop) throws IOException {
    this.config = config;
    this.loop = loop;
    channels = new GnmiChannels(config, configFile, loop);
  }

  @Override
  public void addSwitch(SwitchFeed feed) {
    try {
      config
          .findEndpoint(feed.getName(), feed.getAddress())
          .ifPresentOrElse(
              endpoint -> startSubscription(feed, endpoint), feed::reportMissingAddress);
    } catch (IllegalArgumentException | InvalidInputException failure) {
      feed.reportLoss(
          SwitchState.DISCONNECTED, "invalid endpoint or server_name: " + failure.getMessage());
    }
  }

  @Override
  public void removeSwitch(SwitchFeed feed) {
    GnmiSubscription subscription = subscriptions.remove(feed);
    if (subscription != null) {
      subscription.close();
    }
  }

  @Override
  public void checkSwitches(long watermarkMs) {
    subscriptions.values().forEach(subscription -> subscription.checkProgress(watermarkMs));
  }

  @Override
  public void close() {
    subscriptions.values().forEach(GnmiSubscription::close);
  }

  private void startSubscription(SwitchFeed feed, Endpoint endpoint) {
    GnmiSubscription subscription = new GnmiSubscription(feed, endpoint, config, channels, loop);
    subscriptions.put(feed, subscription);
    long nowMs = System.currentTimeMillis();
    nextStartMs = Math.max(nowMs, nextStartMs + START_INTERVAL_MS);
    subscription.scheduleCall(nextStartMs - nowMs);
  }
}
