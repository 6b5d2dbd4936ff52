package io.waveline.fabric;

import java.util.List;

/** The columns of the inventory files that have a meaning, optional ones included. */
public final class InventoryColumns {
  public static final List<String> DEVICES =
      List.of(
          "name",
          "role",
          "region",
          "address",
          "ecmp_hash",
          "ecmp_seed",
          "sampling_mode",
          "sampling_interval",
          "ecmp_verified",
          "sampling_verified",
          "counters_verified",
          "route_feed");
  public static final List<String> LINKS =
      List.of(
          "id",
          "a_device",
          "a_ifindex",
          "b_device",
          "b_ifindex",
          "speed_gbps",
          "a_interface",
          "b_interface",
          "speed_verified",
          "a_bundle",
          "b_bundle");

  private InventoryColumns() {}
}
