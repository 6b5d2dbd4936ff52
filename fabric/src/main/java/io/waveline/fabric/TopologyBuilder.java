package io.waveline.fabric;

import io.waveline.common.IpAddress;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Checks devices and links as they are added, in any order, and numbers them canonically. A
 * violation throws {@link IllegalArgumentException}, after which the builder must be discarded.
 */
public final class TopologyBuilder {
  public static final int MAX_DEVICE_COUNT = 2_000_000;
  public static final int MAX_LINK_COUNT = 4_000_000;
  public static final int MAX_NAME_LENGTH = 255;

  private final List<Device> devices = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();

  /** The a and b device of every link, as indexes of {@link #devices}. */
  private final IntArrayList linkEnds = new IntArrayList();

  // HashMap stores each key's hash, which saves a cache miss for every collision and resize.
  private final Map<String, Integer> deviceByName = new HashMap<>();
  private final Map<Prefix, Device> hostByAddress = new HashMap<>();
  private final Map<Prefix, Device> switchByAddress = new HashMap<>();
  private final Set<String> linkIds = new HashSet<>();
  private final Long2IntOpenHashMap linkByPort = new Long2IntOpenHashMap();

  /** The first end, as an index of {@link #linkEnds}, of each LAG of a switch. */
  private final Long2IntOpenHashMap endByBundle = new Long2IntOpenHashMap();

  private final BitSet uncabledHosts = new BitSet();

  public TopologyBuilder() {
    linkByPort.defaultReturnValue(Topology.NONE);
    endByBundle.defaultReturnValue(Topology.NONE);
  }

  public TopologyBuilder addDevice(Device device) {
    String name = device.name();
    requireName("name", name);
    requireName("role", device.role());
    require(devices.size() < MAX_DEVICE_COUNT, "more than %s devices", MAX_DEVICE_COUNT);
    require(deviceByName.put(name, devices.size()) == null, "duplicate device name '%s'", name);
    require(device.samplingInterval() >= 0, "sampling_interval of '%s' is negative", name);
    IpAddress address = device.address();
    if (address == null) {
      require(!device.isHost(), "host '%s' has no address", name);
      require(
          device.samplingMode() == SamplingMode.NONE, "exporting switch '%s' has no address", name);
    } else {
      (device.isHost() ? device.prefixes() : List.of(Prefix.ofAddress(address)))
          .forEach(prefix -> addPrefix(device, prefix));
    }
    uncabledHosts.set(devices.size(), device.isHost());
    devices.add(device);
    return this;
  }

  /** Adds a link between two devices that have been added. */
  public TopologyBuilder addLink(Link link) {
    requireName("id", link.id());
    requireMaxLength("a_interface", link.aInterface());
    requireMaxLength("b_interface", link.bInterface());
    require(links.size() < MAX_LINK_COUNT, "more than %s links", MAX_LINK_COUNT);
    require(linkIds.add(link.id()), "duplicate link id '%s'", link.id());
    require(
        link.speedGbps() > 0 && Double.isFinite(link.speedGbps()),
        "speed_gbps %s is not a positive number",
        link.speedGbps());
    require(!link.aDevice().equals(link.bDevice()), "both ends are on '%s'", link.aDevice());
    Device aDevice = addEnd(link.aDevice(), link.aIfindex());
    Device bDevice = addEnd(link.bDevice(), link.bIfindex());
    require(!aDevice.isHost() || !bDevice.isHost(), "link '%s' connects two hosts", link.id());
    links.add(link);
    addBundleEnd(linkEnds.size() - 2, link.aBundle());
    addBundleEnd(linkEnds.size() - 1, link.bBundle());
    return this;
  }

  public Topology build() {
    int uncabledHost = findUncabledHost();
    if (uncabledHost >= 0) {
      throw new IllegalArgumentException(
          "host '" + devices.get(uncabledHost).name() + "' has no link; a host has at least one");
    }
    require(!devices.isEmpty(), "the inventory has %s devices", 0);
    Topology topology = new Topology(new CanonicalOrder(devices, links, linkEnds.toIntArray()));
    if (topology.hasVteps()) {
      validateOverlay(topology);
    }
    return topology;
  }

  private static void validateOverlay(Topology topology) {
    for (int index = 0; index < topology.getSwitchCount(); index++) {
      Device device = topology.getDevice(index);
      IpAddress vtep = device.getVtepAddress();
      require(
          vtep != null || device.ecmpHash() == EcmpHash.OPAQUE,
          "ecmp_hash of '%s' must be opaque: between switches with a vtep_address it hashes an outer header that no record states",
          device.name());
      require(
          vtep == null || topology.findHost(vtep) == Topology.NONE,
          "vtep_address of '%s' is an address of a host",
          device.name());
    }
    for (int host = topology.getSwitchCount(); host < topology.getDeviceCount(); host++) {
      require(
          Arrays.stream(topology.listAttachedSwitches(host))
                  .mapToObj(
                      device -> Optional.ofNullable(topology.getDevice(device).getVtepAddress()))
                  .distinct()
                  .count()
              == 1,
          "the switches of host '%s' must have the same vtep_address",
          topology.getDeviceName(host));
    }
  }

  /** Returns the position, in the order of addition, of a host without a link, or -1. */
  int findUncabledHost() {
    return uncabledHosts.nextSetBit(0);
  }

  private void addPrefix(Device device, Prefix prefix) {
    Device owner = (device.isHost() ? hostByAddress : switchByAddress).put(prefix, device);
    if (owner != null) {
      throw new IllegalArgumentException(
          "duplicate address %s: '%s' and '%s' both have it"
              .formatted(prefix.formatCompactly(), owner.name(), device.name()));
    }
  }

  private void addBundleEnd(int end, int bundleIfindex) {
    Device device = devices.get(linkEnds.getInt(end));
    if (bundleIfindex == Link.NO_BUNDLE || device.isHost()) {
      return;
    }
    long bundle = Bundles.packInterface(linkEnds.getInt(end), bundleIfindex);
    if (linkByPort.containsKey(bundle)) {
      throw new IllegalArgumentException(
          "bundle %s of '%s' is the ifindex of link '%s'; a LAG has an ifindex of its own"
              .formatted(
                  Integer.toUnsignedString(bundleIfindex),
                  device.name(),
                  links.get(linkByPort.get(bundle)).id()));
    }
    endByBundle.putIfAbsent(bundle, end);
    Device neighbor = devices.get(linkEnds.getInt(end ^ 1));
    Device firstNeighbor = devices.get(linkEnds.getInt(endByBundle.get(bundle) ^ 1));
    if ((neighbor.isHost() || firstNeighbor.isHost())
        && !neighbor.name().equals(firstNeighbor.name())) {
      throw new IllegalArgumentException(
          "bundle %s of '%s' leads to both '%s' and '%s'; a LAG to a host has no other neighbor"
              .formatted(
                  Integer.toUnsignedString(bundleIfindex),
                  device.name(),
                  firstNeighbor.name(),
                  neighbor.name()));
    }
  }

  private Device addEnd(String deviceName, int ifindex) {
    int index = deviceByName.getOrDefault(deviceName, Topology.NONE);
    require(index >= 0, "unknown device '%s'", deviceName);
    Device device = devices.get(index);
    if (device.isHost()) {

      uncabledHosts.clear(index);
    } else {
      long port = Bundles.packInterface(index, ifindex);
      if (endByBundle.containsKey(port)) {
        throw new IllegalArgumentException(
            "ifindex %s of '%s' is the bundle of link '%s'; a cable needs its physical port's ifindex"
                .formatted(
                    Integer.toUnsignedString(ifindex),
                    deviceName,
                    links.get(endByBundle.get(port) >> 1).id()));
      }
      int other = linkByPort.put(port, links.size());
      if (other >= 0) {
        throw new IllegalArgumentException(
            "ifindex %s of '%s' is already used by link '%s'"
                .formatted(Integer.toUnsignedString(ifindex), deviceName, links.get(other).id()));
      }
    }
    linkEnds.add(index);
    return device;
  }

  private static void requireName(String column, String value) {
    require(!value.isEmpty(), "%s is empty", column);
    requireMaxLength(column, value);
  }

  private static void requireMaxLength(String column, String value) {
    require(
        value.length() <= MAX_NAME_LENGTH,
        "%s is longer than " + MAX_NAME_LENGTH + " characters",
        column);
  }

  private static void require(boolean condition, String messageFormat, Object value) {
    if (!condition) {
      throw new IllegalArgumentException(messageFormat.replace("%s", value.toString()));
    }
  }
}
