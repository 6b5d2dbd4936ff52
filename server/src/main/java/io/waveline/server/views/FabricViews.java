package io.waveline.server.views;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.waveline.fabric.Device;
import io.waveline.fabric.Link;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The JSON forms of devices and links. */
public final class FabricViews {
  private FabricViews() {}

  /**
   * One end of a link. {@code tier} is the number of hops to the nearest host, and {@code bundle}
   * the ifindex of its LAG.
   */
  public record LinkEnd(
      String device,
      long ifindex,
      @JsonProperty("interface") @Nullable String interfaceName,
      @Nullable Long bundle,
      String role,
      String region,
      int tier) {
    public String formatPort() {
      return device + " " + Objects.requireNonNullElse(interfaceName, "ifindex " + ifindex);
    }
  }

  /**
   * {@code health} is absent where the view describes the link of an event. {@code siblings} are
   * the other cables of its bundle or its host, if it has any.
   */
  public record LinkView(
      String id,
      double speedGbps,
      LinkEnd a,
      LinkEnd b,
      @Nullable List<String> siblings,
      @Nullable Health health) {
    /** Returns both ports and their regions. */
    public String formatLocation() {
      String regions = a.region.equals(b.region) ? a.region : a.region + " to " + b.region;
      return a.formatPort() + " to " + b.formatPort() + (regions.isEmpty() ? "" : ", " + regions);
    }
  }

  /**
   * {@code links} is absent in search results, and {@code addresses} unless a host has more than
   * {@code address}.
   */
  public record DeviceView(
      String name,
      String role,
      String region,
      int tier,
      @Nullable String address,
      @Nullable List<String> addresses,
      Health health,
      @Nullable List<LinkView> links) {}

  public static LinkView describeLink(Topology topology, int link, @Nullable Health health) {
    return new LinkView(
        topology.getLinkId(link),
        topology.getSpeedGbps(link),
        describeEnd(topology, 2 * link),
        describeEnd(topology, 2 * link + 1),
        topology.isRedundantLink(link)
            ? Arrays.stream(topology.listRedundantLinks(link))
                .filter(sibling -> sibling != link)
                .mapToObj(topology::getLinkId)
                .toList()
            : null,
        health);
  }

  public static DeviceView describeDevice(
      Topology topology, int deviceIndex, Health health, @Nullable List<LinkView> links) {
    Device device = topology.getDevice(deviceIndex);
    return new DeviceView(
        device.name(),
        device.role(),
        device.region(),
        topology.getTier(deviceIndex),
        device.address() == null ? null : device.address().toString(),
        device.prefixes().size() <= 1
                && device.prefixes().stream().allMatch(Prefix::isSingleAddress)
            ? null
            : device.prefixes().stream().map(Prefix::formatCompactly).toList(),
        health,
        links);
  }

  static LinkEnd describeEnd(Topology topology, int directedLink) {
    int deviceIndex = topology.getSourceDevice(directedLink);
    Device device = topology.getDevice(deviceIndex);
    String interfaceName = topology.getSourceInterface(directedLink);
    int bundleIfindex = topology.getSourceBundleIfindex(directedLink);
    return new LinkEnd(
        device.name(),
        Integer.toUnsignedLong(topology.getSourceIfindex(directedLink)),
        interfaceName.isEmpty() ? null : interfaceName,
        bundleIfindex == Link.NO_BUNDLE ? null : Integer.toUnsignedLong(bundleIfindex),
        device.role(),
        device.region(),
        topology.getTier(deviceIndex));
  }
}
