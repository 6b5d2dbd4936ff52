package io.waveline.connectors.routes.gnmi;

import static java.util.Objects.requireNonNullElse;

import io.waveline.common.IpAddress;
import io.waveline.runtime.Endpoint;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The key {@code gnmi} of a route connector's file, which docs/connect-routes.md describes. Paths
 * are relative to that file.
 */
public record GnmiConfig(
    @Nullable Schema schema,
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

  /** Where a switch has its routes. */
  public enum Schema {
    OPENCONFIG,
    SONIC
  }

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
    if (heartbeatPath != null && !GnmiPaths.isValidPath(heartbeatPath)) {
      throw new IllegalArgumentException(
          "heartbeat_path is '%s'; expected a path such as /system/state/hostname"
              .formatted(heartbeatPath));
    }
    if (schema == Schema.SONIC
        && Stream.of(target, origin, encoding, heartbeatPath, readIfindexes)
            .anyMatch(Objects::nonNull)) {
      throw new IllegalArgumentException(
          "schema sonic excludes target, origin, encoding, heartbeat_path and read_ifindexes");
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

  Gnmi.Path getHeartbeatPath() {
    return GnmiPaths.parsePath(requireNonNullElse(heartbeatPath, "/system/state/hostname"));
  }

  /**
   * Returns whether the subscription that follows {@code refusalCount} refused ones asks for
   * samples of {@link AftTree#SYNC_FLAG_PATH}. Another path may have been refused, so attempts
   * alternate.
   */
  boolean samplesSyncFlag(int refusalCount) {
    return schema != Schema.SONIC && heartbeatPath == null && refusalCount % 2 == 0;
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

  Gnmi.SubscribeRequest createRequest(String switchName, int timeoutS, int refusalCount) {
    Gnmi.SubscriptionList.Builder list = createList(switchName);
    if (schema == Schema.SONIC) {
      for (String table : SonicMirror.listTables(refusalCount)) {
        addSubscription(list, SonicTable.createPath(table))
            .setMode(Gnmi.SubscriptionMode.ON_CHANGE);
      }
      addSample(list, SonicMirror.HEARTBEAT_PATH, timeoutS);
    } else {
      addSubscription(list, addInstanceKey(AftTree.AFT_PATH))
          .setMode(Gnmi.SubscriptionMode.ON_CHANGE);
      if (!Boolean.FALSE.equals(readIfindexes)) {
        addSubscription(list, GnmiPaths.parsePath("/interfaces/interface[name=*]/state/ifindex"));
      }
      if (samplesSyncFlag(refusalCount)) {
        addSample(list, addInstanceKey(AftTree.SYNC_FLAG_PATH), timeoutS);
      }
      if (hasHeartbeat()) {
        addSample(list, getHeartbeatPath(), timeoutS);
      }
    }
    return Gnmi.SubscribeRequest.newBuilder().setSubscribe(list).build();
  }

  /** Returns a request for the changes of {@code path} alone. */
  Gnmi.SubscribeRequest createPathRequest(String switchName, Gnmi.Path path) {
    Gnmi.SubscriptionList.Builder list = createList(switchName);
    addSubscription(list, path).setMode(Gnmi.SubscriptionMode.ON_CHANGE);
    return Gnmi.SubscribeRequest.newBuilder().setSubscribe(list).build();
  }

  private Gnmi.SubscriptionList.Builder createList(String switchName) {
    Gnmi.SubscriptionList.Builder list = Gnmi.SubscriptionList.newBuilder();
    if (schema == Schema.SONIC) {
      list.getPrefixBuilder().setTarget(SonicMirror.TARGET);
      return list.setEncoding(Gnmi.Encoding.JSON_IETF);
    }
    if (target != null) {
      list.getPrefixBuilder().setTarget(expandName(target, switchName));
    }
    return list.setEncoding(
        Gnmi.Encoding.valueOf(requireNonNullElse(encoding, ValueEncoding.PROTO).name()));
  }

  private Gnmi.Path addInstanceKey(Gnmi.Path aftPath) {
    Gnmi.Path.Builder path = aftPath.toBuilder();
    path.getElemBuilder(1).putKey("name", getNetworkInstance());
    return path.build();
  }

  private void addSample(Gnmi.SubscriptionList.Builder list, Gnmi.Path path, int timeoutS) {
    addSubscription(list, path)
        .setMode(Gnmi.SubscriptionMode.SAMPLE)
        .setSampleInterval(TimeUnit.SECONDS.toNanos(getHeartbeatIntervalS(timeoutS)));
  }

  private Gnmi.Subscription.Builder addSubscription(
      Gnmi.SubscriptionList.Builder list, Gnmi.Path path) {
    return list.addSubscriptionBuilder()
        .setPath(path.toBuilder().setOrigin(requireNonNullElse(origin, "")));
  }

  private static String expandName(@Nullable String template, String switchName) {
    return template == null ? "" : template.replace("{switch}", switchName);
  }
}
