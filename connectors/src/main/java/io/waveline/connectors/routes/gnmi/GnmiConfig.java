package io.waveline.connectors.routes.gnmi;

import static java.util.Objects.requireNonNullElse;

import io.waveline.common.IpAddress;
import io.waveline.runtime.Endpoint;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The key {@code gnmi} of a route connector's file, which docs/connect-routes.md describes. Paths
 * are relative to that file.
 */
public record GnmiConfig(
    @Nullable String endpoint,
    @Nullable String target,
    @Nullable String username,
    @Nullable String passwordFile,
    @Nullable String caFile,
    @Nullable String certificateFile,
    @Nullable String keyFile,
    @Nullable String serverName,
    @Nullable Boolean plaintext,
    @Nullable ValueEncoding encoding,
    @Nullable String origin,
    @Nullable String networkInstance,
    @Nullable String heartbeatPath,
    @Nullable Integer heartbeatIntervalS,
    @Nullable Boolean readIfindexes) {
  private static final String ADDRESS_VARIABLE = "{address}";

  /** A subscription ends after twice this time without a response. */
  private static final int MAX_HEARTBEAT_INTERVAL_S = 30;

  public enum ValueEncoding {
    PROTO,
    JSON_IETF,
    JSON
  }

  public GnmiConfig {
    if ((username == null) != (passwordFile == null)) {
      throw new IllegalArgumentException("username and password_file must be given together");
    }
    if ((certificateFile == null) != (keyFile == null)) {
      throw new IllegalArgumentException("certificate_file and key_file must be given together");
    }
    if (Boolean.TRUE.equals(plaintext) && (caFile != null || keyFile != null)) {
      throw new IllegalArgumentException(
          "plaintext excludes ca_file, certificate_file and key_file");
    }
    if (endpoint != null) {
      var _ = Endpoint.parse(expandName(endpoint, "switch").replace(ADDRESS_VARIABLE, "switch"));
    }
    if (heartbeatPath != null && !heartbeatPath.matches("(/[\\w:.-]+)*")) {
      throw new IllegalArgumentException(
          "heartbeat_path is '%s'; expected a path without keys, such as /system/state/hostname"
              .formatted(heartbeatPath));
    }
    if (heartbeatIntervalS != null
        && (heartbeatIntervalS < 1 || heartbeatIntervalS > MAX_HEARTBEAT_INTERVAL_S)) {
      throw new IllegalArgumentException(
          "heartbeat_interval_s is %d; expected 1 to %d"
              .formatted(heartbeatIntervalS, MAX_HEARTBEAT_INTERVAL_S));
    }
  }

  /** Returns nothing if it needs an address that the switch lacks. */
  Optional<Endpoint> findEndpoint(String switchName, @Nullable IpAddress address) {
    String template = requireNonNullElse(endpoint, ADDRESS_VARIABLE + ":9339");
    if (address != null) {
      template =
          template.replace(
              ADDRESS_VARIABLE, address.isIpv4() ? address.toString() : "[" + address + "]");
    }
    return template.contains(ADDRESS_VARIABLE)
        ? Optional.empty()
        : Optional.of(Endpoint.parse(expandName(template, switchName)));
  }

  /** Returns an empty string if certificates must name the endpoint's host. */
  String formatServerName(String switchName) {
    return expandName(serverName, switchName);
  }

  String getNetworkInstance() {
    return requireNonNullElse(networkInstance, "default");
  }

  boolean hasHeartbeat() {
    return !"".equals(heartbeatPath);
  }

  String getHeartbeatPath() {
    return requireNonNullElse(heartbeatPath, "/system/state/hostname");
  }

  /** Returns by how much the heartbeat's interval exceeds its default for {@code timeoutS}. */
  long getHeartbeatSlackMs(int timeoutS) {
    return 1_000L * Math.max(0, getHeartbeatIntervalS(timeoutS) - getDefaultIntervalS(timeoutS));
  }

  private int getHeartbeatIntervalS(int timeoutS) {
    return requireNonNullElse(heartbeatIntervalS, getDefaultIntervalS(timeoutS));
  }

  private static int getDefaultIntervalS(int timeoutS) {
    return Math.max(1, timeoutS / 3);
  }

  Gnmi.SubscribeRequest createRequest(String switchName, int timeoutS) {
    Gnmi.SubscriptionList.Builder list =
        Gnmi.SubscriptionList.newBuilder()
            .setEncoding(
                Gnmi.Encoding.valueOf(requireNonNullElse(encoding, ValueEncoding.PROTO).name()));
    if (target != null) {
      list.getPrefixBuilder().setTarget(expandName(target, switchName));
    }
    addSubscription(list, "/network-instances/network-instance/afts")
        .setMode(Gnmi.SubscriptionMode.ON_CHANGE)
        .getPathBuilder()
        .getElemBuilder(1)
        .putKey("name", getNetworkInstance());
    if (!Boolean.FALSE.equals(readIfindexes)) {
      addSubscription(list, "/interfaces/interface/state/ifindex")
          .getPathBuilder()
          .getElemBuilder(1)
          .putKey("name", "*");
    }
    if (hasHeartbeat()) {
      addSubscription(list, getHeartbeatPath())
          .setMode(Gnmi.SubscriptionMode.SAMPLE)
          .setSampleInterval(TimeUnit.SECONDS.toNanos(getHeartbeatIntervalS(timeoutS)));
    }
    return Gnmi.SubscribeRequest.newBuilder().setSubscribe(list).build();
  }

  private Gnmi.Subscription.Builder addSubscription(
      Gnmi.SubscriptionList.Builder list, String path) {
    Gnmi.Path.Builder builder = Gnmi.Path.newBuilder().setOrigin(requireNonNullElse(origin, ""));
    for (String name : path.substring(1).split("/", -1)) {
      builder.addElemBuilder().setName(name);
    }
    return list.addSubscriptionBuilder().setPath(builder);
  }

  private static String expandName(@Nullable String template, String switchName) {
    return template == null ? "" : template.replace("{switch}", switchName);
  }
}
