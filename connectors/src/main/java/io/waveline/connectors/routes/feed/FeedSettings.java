package io.waveline.connectors.routes.feed;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Device;
import io.waveline.fabric.Prefix;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Which switches and routes a connector sends.
 *
 * @param routeFeeds the names of its route feeds in the inventory; empty for the whole fabric
 * @param addresses replaces the inventory's address of some switches
 * @param prefixes only routes that overlap one of these are sent; empty for all routes
 * @param isOrderVerified whether snapshots have the mark {@code order_verified}
 */
public record FeedSettings(
    List<String> routeFeeds,
    Map<String, IpAddress> addresses,
    List<Prefix> prefixes,
    boolean isOrderVerified) {
  /** Link-local and multicast destinations, which no traced flow has. */
  private static final List<Prefix> IGNORED_PREFIXES =
      Stream.of("fe80::/10", "ff00::/8", "224.0.0.0/4").map(Prefix::parse).toList();

  boolean coversSwitch(Device device) {
    return routeFeeds.isEmpty() || routeFeeds.contains(device.routeFeed());
  }

  boolean coversPrefix(Prefix prefix) {
    for (Prefix ignored : IGNORED_PREFIXES) {
      if (prefix.length() >= ignored.length() && ignored.contains(prefix.address())) {
        return false;
      }
    }
    return prefixes.isEmpty()
        || prefixes.stream()
            .anyMatch(
                other -> other.contains(prefix.address()) || prefix.contains(other.address()));
  }
}
