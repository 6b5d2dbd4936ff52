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
  private final GnmiConfig config;
  private final SourceLoop loop;
  private final GnmiChannels channels;
  private final Map<SwitchFeed, GnmiSubscription> subscriptions = new HashMap<>();
  private final StartQueue starts;

  /** {@code configFile} is the file from which {@code config} was read. */
  public GnmiSource(GnmiConfig config, Path configFile, SourceLoop loop) throws IOException {
    this.config = config;
    this.loop = loop;
    starts = new StartQueue(loop);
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
      feed.reportLoss(SwitchState.DISCONNECTED, "invalid endpoint: " + failure.getMessage());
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
    GnmiSubscription subscription =
        new GnmiSubscription(feed, endpoint, config, channels, starts, loop);
    subscriptions.put(feed, subscription);
    subscription.queueCall();
  }
}
