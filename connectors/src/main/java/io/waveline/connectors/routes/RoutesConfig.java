package io.waveline.connectors.routes;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.waveline.common.IpAddress;
import io.waveline.connectors.ClusterSettings;
import io.waveline.connectors.routes.feed.FeedSettings;
import io.waveline.connectors.routes.feed.RouteSource;
import io.waveline.connectors.routes.feed.SourceLoop;
import io.waveline.connectors.routes.fpm.FpmConfig;
import io.waveline.connectors.routes.fpm.FpmSource;
import io.waveline.connectors.routes.gnmi.GnmiConfig;
import io.waveline.connectors.routes.gnmi.GnmiSource;
import io.waveline.fabric.Prefix;
import io.waveline.runtime.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A route connector's YAML file, which docs/connect-routes.md describes. */
public record RoutesConfig(
    @Nullable String cluster,
    @Nullable String credentials,
    @Nullable Endpoint httpListen,
    @Nullable List<String> routeFeeds,
    @Nullable Map<String, String> addresses,
    @Nullable List<String> prefixes,
    @Nullable Boolean orderVerified,
    @Nullable Integer timeoutS,
    @Nullable FpmConfig fpm,
    @Nullable GnmiConfig gnmi)
    implements ClusterSettings {
  private static final int MIN_TIMEOUT_S = 2;
  private static final int DEFAULT_TIMEOUT_S = 3;

  /** The cluster does not wait again for an expired feed that is over 30 s behind. */
  private static final int MAX_TIMEOUT_S = 20;

  public RoutesConfig {
    if ((fpm == null) == (gnmi == null)) {
      throw new IllegalArgumentException("expected exactly one of the keys fpm and gnmi");
    }
    if (timeoutS != null && (timeoutS < MIN_TIMEOUT_S || timeoutS > MAX_TIMEOUT_S)) {
      throw new IllegalArgumentException(
          "timeout_s is %d; expected %d to %d".formatted(timeoutS, MIN_TIMEOUT_S, MAX_TIMEOUT_S));
    }
    var _ = parseValues("route_feeds", routeFeeds, name -> name);
    var _ =
        parseValues("addresses", addresses == null ? null : addresses.values(), IpAddress::parse);
    var _ = parseValues("prefixes", prefixes, Prefix::parse);
  }

  int getTimeoutS() {
    return requireNonNullElse(timeoutS, DEFAULT_TIMEOUT_S);
  }

  FeedSettings createFeedSettings() {
    Map<String, IpAddress> parsedAddresses = new HashMap<>();
    if (addresses != null) {
      addresses.forEach((name, text) -> parsedAddresses.put(name, IpAddress.parse(text)));
    }
    return new FeedSettings(
        requireNonNullElse(routeFeeds, List.of()),
        parsedAddresses,
        parseValues("prefixes", prefixes, Prefix::parse),
        Boolean.TRUE.equals(orderVerified));
  }

  /** {@code file} is the one from which this was read. */
  RouteSource openSource(Path file, SourceLoop loop) throws IOException {
    return fpm != null
        ? new FpmSource(fpm, loop)
        : new GnmiSource(requireNonNull(gnmi), file, loop);
  }

  private static <T> List<T> parseValues(
      String key, @Nullable Collection<String> values, Function<String, T> parser) {
    List<T> parsed = new ArrayList<>();
    for (String value : values == null ? List.<String>of() : values) {
      if (value == null) {
        throw new IllegalArgumentException(key + " has an entry without a value");
      }
      try {
        parsed.add(parser.apply(value));
      } catch (IllegalArgumentException failure) {
        throw new IllegalArgumentException(key + ": " + failure.getMessage(), failure);
      }
    }
    return parsed;
  }
}
