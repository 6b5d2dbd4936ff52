package io.waveline.fabric;

import io.waveline.common.IpAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One row of devices.csv.
 *
 * @param address null for a switch that does not export. Of a host with several, the lowest single
 *     address, or else the start of its lowest prefix.
 * @param ecmpSeed unsigned; 0 for hosts and opaque switches
 * @param samplingInterval 0 when the inventory does not state it
 * @param isEcmpVerified whether the operator has verified the hash and the order of next hops
 * @param isSamplingVerified whether the operator has verified the sampling interval. A {@code
 *     samplingInterval} above 0 then overrides that of records and options.
 * @param isCountersVerified whether the operator has verified that no vendor-specific element of
 *     the switch's records counts traffic that the standard counters omit
 * @param prefixes all addresses and prefixes of a host, sorted; of a switch, its VTEP address if it
 *     has one
 * @param routeFeed the name of the feed that sends a switch's routes; by default its region
 */
public record Device(
    String name,
    String role,
    String region,
    @Nullable IpAddress address,
    EcmpHash ecmpHash,
    int ecmpSeed,
    SamplingMode samplingMode,
    int samplingInterval,
    boolean isEcmpVerified,
    boolean isSamplingVerified,
    boolean isCountersVerified,
    List<Prefix> prefixes,
    String routeFeed) {
  public static final String HOST_ROLE = "host";

  public Device {
    ecmpSeed = ecmpHash == EcmpHash.OPAQUE ? 0 : ecmpSeed;
  }

  public Device(
      String name,
      String role,
      String region,
      @Nullable IpAddress address,
      EcmpHash ecmpHash,
      int ecmpSeed,
      SamplingMode samplingMode,
      int samplingInterval,
      boolean isEcmpVerified,
      boolean isSamplingVerified,
      boolean isCountersVerified) {
    this(
        name,
        role,
        region,
        address,
        ecmpHash,
        ecmpSeed,
        samplingMode,
        samplingInterval,
        isEcmpVerified,
        isSamplingVerified,
        isCountersVerified,
        address != null && role.equals(HOST_ROLE) ? List.of(Prefix.ofAddress(address)) : List.of(),
        region);
  }

  public Device(
      String name,
      String role,
      String region,
      @Nullable IpAddress address,
      EcmpHash ecmpHash,
      int ecmpSeed,
      SamplingMode samplingMode,
      int samplingInterval) {
    this(
        name,
        role,
        region,
        address,
        ecmpHash,
        ecmpSeed,
        samplingMode,
        samplingInterval,
        false,
        false,
        false);
  }

  public static Device ofHost(String name, String region, IpAddress address) {
    return new Device(name, HOST_ROLE, region, address, EcmpHash.OPAQUE, 0, SamplingMode.NONE, 0);
  }

  /** Returns a host with one or more {@code prefixes}, in any order. */
  public static Device ofHost(String name, String region, List<Prefix> prefixes) {
    List<Prefix> sorted =
        prefixes.size() == 1
            ? List.copyOf(prefixes)
            : prefixes.stream().distinct().sorted().toList();
    Prefix primary = sorted.getFirst();
    for (Prefix prefix : sorted.reversed()) {
      primary = prefix.isSingleAddress() ? prefix : primary;
    }
    return new Device(
        name,
        HOST_ROLE,
        region,
        primary.address(),
        EcmpHash.OPAQUE,
        0,
        SamplingMode.NONE,
        0,
        false,
        false,
        false,
        sorted,
        region);
  }

  /** Returns this switch in another route feed. An empty name stands for its region. */
  public Device withRouteFeed(String feedName) {
    return copySwitch(prefixes, feedName.isEmpty() ? region : feedName);
  }

  /** Returns this switch as the VXLAN tunnel endpoint (VTEP) of its hosts; null for none. */
  public Device withVtepAddress(@Nullable IpAddress vtepAddress) {
    return copySwitch(
        vtepAddress == null ? List.of() : List.of(Prefix.ofAddress(vtepAddress)), routeFeed);
  }

  public @Nullable IpAddress getVtepAddress() {
    return isHost() || prefixes.isEmpty() ? null : prefixes.getFirst().address();
  }

  private Device copySwitch(List<Prefix> newPrefixes, String newRouteFeed) {
    return new Device(
        name,
        role,
        region,
        address,
        ecmpHash,
        ecmpSeed,
        samplingMode,
        samplingInterval,
        isEcmpVerified,
        isSamplingVerified,
        isCountersVerified,
        newPrefixes,
        newRouteFeed);
  }

  boolean hasNamedRouteFeed() {
    return !routeFeed.equals(region);
  }

  boolean hasVerifiedValues() {
    return isEcmpVerified || isSamplingVerified || isCountersVerified;
  }

  public boolean isHost() {
    return role.equals(HOST_ROLE);
  }
}
