package io.waveline.fabric;

import io.waveline.common.ContentHash;
import io.waveline.common.FileChecks;
import io.waveline.common.IpAddress;
import io.waveline.common.PartialFile;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The immutable inventory and cabling. Indexes do not depend on row order.
 *
 * <p>Switches are devices 0 to switchCount - 1, in locality order. Hosts follow, grouped by switch.
 * Link h is the first cable of device switchCount + h. The further cables of multihomed hosts
 * follow, and then the links between switches. A directed link is 2 * link + direction; direction 0
 * leads from the link's a end, which is the host or the lower tier. Lookups that find nothing
 * return {@link #NONE}.
 */
public final class Topology {
  public static final int NONE = -1;
  public static final String DEVICES_FILE_NAME = "devices.csv";
  public static final String LINKS_FILE_NAME = "links.csv";

  // Hosts and links are kept in columns: as objects they were most of each garbage collector's
  // marking.
  private final Device[] switches;
  private final PackedStrings hostNames;
  private final HostPrefixes hostPrefixes;
  private final PackedStrings linkIds;
  private final @Nullable PackedStrings sourceInterfaces;
  private final String[] regions;
  private final List<String> routeFeeds;
  private final boolean hasNamedRouteFeeds;
  private final int switchCount;

  private final int[] tiers;
  private final int[] regionIndexes;
  private final double[] speedsGbps;
  private final BitSet verifiedSpeeds = new BitSet();
  private final int[] sourceDevices;
  private final int[] sourceIfindexes;

  /** Empty if no link is in a LAG. */
  private final int[] sourceBundleIfindexes;

  private final int hostLinkCount;
  private final Bundles bundles;

  private final HostSwitches hostSwitches;

  /** The directed links that leave each device, in ascending order of ifindex. */
  private final IndexGroups ports;

  private final int[] portIfindexes;
  private final AddressIndex hostIndex;

  /** By host whose {@link Device#address} is in a longer prefix of another host. */
  private final Map<Integer, IpAddress> substituteAddresses = new HashMap<>();

  private final AddressIndex switchIndex;
  private final Map<String, Integer> switchByName;
  private volatile @Nullable Map<String, Integer> hostByName;
  private volatile @Nullable Map<String, Integer> linkById;
  private volatile @Nullable ContentHash contentHash;

  Topology(CanonicalOrder order) {
    Device[] devices = order.devices;
    Link[] links = order.links;
    tiers = order.tiers;
    sourceDevices = order.linkEnds;
    switchCount = (int) Arrays.stream(tiers).filter(tier -> tier != 0).count();
    switches = Arrays.copyOf(devices, switchCount);
    hostNames = new PackedStrings(getHostCount(), host -> devices[switches.length + host].name());
    hostPrefixes = new HostPrefixes(Arrays.asList(devices).subList(switchCount, devices.length));
    hostLinkCount = (int) Arrays.stream(sourceDevices).filter(this::isHost).count();
    linkIds = new PackedStrings(links.length, link -> links[link].id());
    sourceInterfaces =
        Arrays.stream(links)
                .allMatch(link -> link.aInterface().isEmpty() && link.bInterface().isEmpty())
            ? null
            : new PackedStrings(
                2 * links.length,
                end -> end % 2 == 0 ? links[end / 2].aInterface() : links[end / 2].bInterface());
    regions = Arrays.stream(devices).map(Device::region).distinct().sorted().toArray(String[]::new);
    routeFeeds = Arrays.stream(switches).map(Device::routeFeed).distinct().sorted().toList();
    hasNamedRouteFeeds = Arrays.stream(switches).anyMatch(Device::hasNamedRouteFeed);
    Map<String, Integer> regionByName = indexByName(0, regions.length, index -> regions[index]);
    regionIndexes =
        Arrays.stream(devices)
            .mapToInt(device -> regionByName.getOrDefault(device.region(), NONE))
            .toArray();
    speedsGbps = Arrays.stream(links).mapToDouble(Link::speedGbps).toArray();
    int[] ifindexes = new int[sourceDevices.length];
    int[] bundleIfindexes = new int[sourceDevices.length];
    for (int link = 0; link < links.length; link++) {
      ifindexes[2 * link] = links[link].aIfindex();
      ifindexes[2 * link + 1] = links[link].bIfindex();
      bundleIfindexes[2 * link] = links[link].aBundle();
      bundleIfindexes[2 * link + 1] = links[link].bBundle();
      verifiedSpeeds.set(link, links[link].isSpeedVerified());
    }
    sourceIfindexes = ifindexes;
    sourceBundleIfindexes =
        Arrays.stream(bundleIfindexes).allMatch(ifindex -> ifindex == Link.NO_BUNDLE)
            ? IntArrays.EMPTY_ARRAY
            : bundleIfindexes;
    ports = new IndexGroups(devices.length, sourceDevices);
    IntComparator byIfindex = (a, b) -> Integer.compareUnsigned(ifindexes[a], ifindexes[b]);
    for (int device = 0; device < devices.length; device++) {
      IntArrays.quickSort(
          ports.indexes, ports.offsets[device], ports.offsets[device + 1], byIfindex);
    }
    // Flipping the sign bit makes the signed order of the binary search the unsigned order.
    portIfindexes =
        Arrays.stream(ports.indexes).map(link -> ifindexes[link] ^ Integer.MIN_VALUE).toArray();
    bundles = new Bundles(this);
    hostSwitches = new HostSwitches(this);
    if (hasHostPrefixes()) {
      List<HostRange> ranges = HostRange.listRanges(this);
      hostIndex = new RangeAddressIndex(ranges);
      for (HostRange range : ranges) {
        if (findHost(Objects.requireNonNull(devices[range.host()].address())) != range.host()) {
          substituteAddresses.putIfAbsent(range.host(), range.first());
        }
      }
    } else {
      hostIndex =
          new BlockAddressIndex(devices, switchCount, devices.length, this::getAttachmentGroup);
    }
    switchIndex = new BlockAddressIndex(devices, 0, switchCount, _ -> 0);
    switchByName = indexByName(0, switchCount, this::getDeviceName);
  }

  public static Topology load(Path devicesCsv, Path linksCsv) throws IOException {
    try (InputStream devices = Files.newInputStream(devicesCsv);
        InputStream links = Files.newInputStream(linksCsv)) {
      return InventoryCsv.readTopology(devicesCsv.toString(), devices, linksCsv.toString(), links);
    }
  }

  /** Loads devices.csv and links.csv from {@code directory}. */
  public static Topology load(Path directory) throws IOException {
    if (FileChecks.isRegularFile(directory)) {
      throw new NotDirectoryException(directory.toString());
    }
    return load(directory.resolve(DEVICES_FILE_NAME), directory.resolve(LINKS_FILE_NAME));
  }

  public static Topology parse(byte[] devicesCsv, byte[] linksCsv) {
    try {
      return InventoryCsv.readTopology(
          DEVICES_FILE_NAME,
          new ByteArrayInputStream(devicesCsv),
          LINKS_FILE_NAME,
          new ByteArrayInputStream(linksCsv));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  public static Topology decode(byte[] encoded) {
    Topology topology = TopologyCodec.decodeTopology(encoded);
    topology.contentHash = ContentHash.of(encoded);
    return topology;
  }

  /** Returns the canonical, uncompressed encoding. */
  public byte[] encode() {
    byte[] encoded = TopologyCodec.encodeTopology(this);
    contentHash = ContentHash.of(encoded);
    return encoded;
  }

  /** Returns the hash of {@link #encode}, which is computed once. */
  public ContentHash getContentHash() {
    ContentHash hash = contentHash;
    return hash != null ? hash : ContentHash.of(encode());
  }

  /** Replaces devices.csv and links.csv in {@code directory}, once both are completely written. */
  public void writeCsv(Path directory) throws IOException {
    try (PartialFile devices = new PartialFile(directory.resolve(DEVICES_FILE_NAME));
        PartialFile links = new PartialFile(directory.resolve(LINKS_FILE_NAME))) {
      InventoryCsv.writeDevices(
          devices.getPath(),
          IntStream.range(0, getDeviceCount()).mapToObj(this::getDevice).toList());
      InventoryCsv.writeLinks(
          links.getPath(),
          IntStream.range(0, getLinkCount()).mapToObj(this::getLink).toList(),
          hasInterfaceNames());
      PartialFile.replaceTargets(devices, links);
    }
  }

  public int getDeviceCount() {
    return tiers.length;
  }

  public int getSwitchCount() {
    return switchCount;
  }

  public int getHostCount() {
    return tiers.length - switchCount;
  }

  public int getLinkCount() {
    return speedsGbps.length;
  }

  public int getDirectedLinkCount() {
    return sourceDevices.length;
  }

  /** Allocates for a host. */
  public Device getDevice(int device) {
    if (!isHost(device)) {
      return switches[device];
    }

    return Device.ofHost(
        getDeviceName(device), regions[regionIndexes[device]], listPrefixes(device));
  }

  /** Returns the addresses and prefixes of device {@code host}, sorted. */
  public List<Prefix> listPrefixes(int host) {
    return hostPrefixes.listPrefixes(host - switchCount);
  }

  /**
   * Returns an address for which {@link #findHost} gives device {@code host}, unless the longer
   * prefixes of other hosts contain all of its addresses.
   */
  public IpAddress getHostAddress(int host) {
    return substituteAddresses.getOrDefault(
        host, Objects.requireNonNull(getDevice(host).address()));
  }

  /** Returns {@link #getHostAddress}, or null if that belongs to another host. */
  public @Nullable IpAddress findOwnAddress(int host) {
    IpAddress address = getHostAddress(host);
    return findHost(address) == host ? address : null;
  }

  /**
   * Returns the address of device {@code host} that {@code randomBits} select. Each of its prefixes
   * is equally likely, because their routes may differ and any of them may carry the traffic.
   */
  public IpAddress selectHostAddress(int host, long randomBits) {
    List<Prefix> prefixes = listPrefixes(host);
    Prefix prefix = prefixes.get((int) ((randomBits >>> Integer.SIZE) % prefixes.size()));
    IpAddress first = prefix.address();
    IpAddress last = prefix.getLastAddress();
    IpAddress address =
        new IpAddress(
            first.high() | (last.high() & randomBits), first.low() | (last.low() & randomBits));
    return findHost(address) == host ? address : getHostAddress(host);
  }

  /** Returns whether a switch has a {@link Device#getVtepAddress VTEP address}. */
  public boolean hasVteps() {
    return Arrays.stream(switches).anyMatch(device -> device.getVtepAddress() != null);
  }

  /** Returns whether a host has several addresses or a prefix. */
  public boolean hasHostPrefixes() {
    return !hostPrefixes.hasOneAddressPerHost();
  }

  public Link getLink(int link) {
    return new Link(
        getLinkId(link),
        getDeviceName(getSourceDevice(2 * link)),
        getSourceIfindex(2 * link),
        getDeviceName(getTargetDevice(2 * link)),
        getTargetIfindex(2 * link),
        speedsGbps[link],
        getSourceInterface(2 * link),
        getSourceInterface(2 * link + 1),
        isSpeedVerified(link),
        getSourceBundleIfindex(2 * link),
        getSourceBundleIfindex(2 * link + 1));
  }

  public String getDeviceName(int device) {
    return isHost(device) ? hostNames.get(device - switchCount) : switches[device].name();
  }

  public String getLinkId(int link) {
    return linkIds.get(link);
  }

  public double getSpeedGbps(int link) {
    return speedsGbps[link];
  }

  /** See {@link Link#isSpeedVerified}. */
  public boolean isSpeedVerified(int link) {
    return verifiedSpeeds.get(link);
  }

  /** See {@link Device#isEcmpVerified}; false for a host. */
  public boolean isEcmpVerified(int device) {
    return !isHost(device) && switches[device].isEcmpVerified();
  }

  boolean hasVerifiedValues() {
    return !verifiedSpeeds.isEmpty() || Arrays.stream(switches).anyMatch(Device::hasVerifiedValues);
  }

  public boolean isHost(int device) {
    return device >= switchCount;
  }

  public boolean isHostLink(int link) {
    return link < hostLinkCount;
  }

  /** Returns the number of links with a host, which is the index of the first other link. */
  public int getHostLinkCount() {
    return hostLinkCount;
  }

  /** Returns whether a host has several links, to one switch or to several. */
  public boolean hasMultihomedHosts() {
    return hostLinkCount > getHostCount();
  }

  /** Returns whether {@code link} is one of several links of a host. */
  public boolean isMultihomedLink(int link) {
    return hasMultihomedHosts() && hostSwitches.isMultihomedLink(link);
  }

  /** Returns whether a host or a LAG selects among cables, which no route states. */
  public boolean hasCableChoices() {
    return hasMultihomedHosts() || !bundles.isEmpty();
  }

  /**
   * Returns the links among which one hash selects, in ascending order: all links of the host of
   * {@code link}, or the members of its bundle. The result contains {@code link}.
   */
  public int[] listRedundantLinks(int link) {
    if (isMultihomedLink(link)) {
      int host = getSourceDevice(2 * link);
      int[] links = new int[getPortCount(host)];
      Arrays.setAll(links, port -> getEgressLink(host, port) >> 1);
      Arrays.sort(links);
      return links;
    }
    int[] forward = bundles.expandLink(2 * link);
    int[] backward = bundles.expandLink(2 * link + 1);
    int[] links = new int[forward.length + backward.length];
    for (int index = 0; index < links.length; index++) {
      links[index] =
          (index < forward.length ? forward[index] : backward[index - forward.length]) >> 1;
    }
    Arrays.sort(links);
    int count = 1;
    for (int other : links) {
      if (other != links[count - 1]) {
        links[count++] = other;
      }
    }
    return Arrays.copyOf(links, count);
  }

  /** Returns whether {@link #listRedundantLinks} has other links than {@code link}. */
  public boolean isRedundantLink(int link) {
    return isMultihomedLink(link)
        || bundles.findBundle(2 * link) != NONE
        || bundles.findBundle(2 * link + 1) != NONE;
  }

  public HostSwitches getHostSwitches() {
    return hostSwitches;
  }

  public Bundles getBundles() {
    return bundles;
  }

  boolean hasBundleIfindexes() {
    return sourceBundleIfindexes.length > 0;
  }

  /** Returns the ifindex of the LAG that the link leaves by, or {@link Link#NO_BUNDLE}. */
  public int getSourceBundleIfindex(int directedLink) {
    return hasBundleIfindexes() ? sourceBundleIfindexes[directedLink] : Link.NO_BUNDLE;
  }

  /**
   * Returns the hop count to the nearest host: 0 for a host, 1 for its switch, and {@link
   * Integer#MAX_VALUE} for a switch that no host can reach.
   */
  public int getTier(int device) {
    return tiers[device];
  }

  /** Returns the names of the route feeds that have a switch, sorted. */
  public List<String> getRouteFeeds() {
    return routeFeeds;
  }

  /** Returns whether any switch has another route feed than that of its region. */
  public boolean hasNamedRouteFeeds() {
    return hasNamedRouteFeeds;
  }

  public int getRegionCount() {
    return regions.length;
  }

  /** Returns the position of the device's region among all regions in lexical order. */
  public int getRegionIndex(int device) {
    return regionIndexes[device];
  }

  public String getRegionName(int device) {
    return regions[regionIndexes[device]];
  }

  /** Returns the links with an end at {@code device}. */
  public IntStream listLinks(int device) {
    return listEgressLinks(device).map(directedLink -> directedLink >> 1);
  }

  /** Returns the directed links that leave {@code device}, in ascending order of ifindex. */
  public IntStream listEgressLinks(int device) {
    return Arrays.stream(ports.indexes, ports.offsets[device], ports.offsets[device + 1]);
  }

  /** Returns the distinct switches that {@code host} has a link to, in ascending order. */
  public int[] listAttachedSwitches(int host) {
    return getPortCount(host) == 1
        ? new int[] {getAttachedSwitch(host)}
        : listEgressLinks(host).map(this::getTargetDevice).sorted().distinct().toArray();
  }

  /**
   * Returns a number that is equal for the hosts with the same attached switches: the switch itself
   * if there is one, and otherwise a number from the switch count on.
   */
  public int getAttachmentGroup(int host) {
    return hasMultihomedHosts() ? hostSwitches.getGroup(host) : getAttachedSwitch(host);
  }

  /** Returns, by switch, the lowest switch that multihomed hosts connect it with. */
  public int[] findRackLeaders() {
    int[] parents = IntStream.range(0, switchCount).toArray();
    for (int link = getHostCount(); link < hostLinkCount; link++) {
      CanonicalOrder.joinSets(
          parents, getAttachedSwitch(getSourceDevice(2 * link)), getTargetDevice(2 * link));
    }
    return IntStream.range(0, switchCount)
        .map(device -> CanonicalOrder.findRoot(parents, device))
        .toArray();
  }

  /** Returns the lowest directed link from {@code host} to switch {@code device}. */
  public int findUplink(int host, int device) {
    if (hasMultihomedHosts()) {
      return hostSwitches.findUplink(host, device);
    }
    return getAttachedSwitch(host) == device ? getUplink(host) : NONE;
  }

  /** Returns whether {@code host} has a link to switch {@code device}. */
  public boolean isAttached(int host, int device) {
    return findUplink(host, device) != NONE;
  }

  /** Returns the lowest switch that {@code host} has a link to, which stands for its rack. */
  public int getAttachedSwitch(int host) {
    return getTargetDevice(getUplink(host));
  }

  /** Returns the first directed link from {@code host} to a switch; xor 1 gives the downlink. */
  public int getUplink(int host) {
    return 2 * (host - switchCount);
  }

  public int getSourceDevice(int directedLink) {
    return sourceDevices[directedLink];
  }

  public int getTargetDevice(int directedLink) {
    return sourceDevices[directedLink ^ 1];
  }

  public int getSourceIfindex(int directedLink) {
    return sourceIfindexes[directedLink];
  }

  /** Returns the name of the port that the link leaves by, or an empty string. */
  public String getSourceInterface(int directedLink) {
    return sourceInterfaces == null ? "" : sourceInterfaces.get(directedLink);
  }

  public boolean hasInterfaceNames() {
    return sourceInterfaces != null;
  }

  public int getTargetIfindex(int directedLink) {
    return sourceIfindexes[directedLink ^ 1];
  }

  public int getPortCount(int device) {
    return ports.offsets[device + 1] - ports.offsets[device];
  }

  /** Returns the directed link that leaves by a port; ports are in ascending order of ifindex. */
  public int getEgressLink(int device, int portIndex) {
    return ports.indexes[ports.offsets[device] + portIndex];
  }

  public int findDevice(String name) {
    Integer switchDevice = switchByName.get(name);
    if (switchDevice != null) {
      return switchDevice;
    }
    Map<String, Integer> indexes = hostByName;
    if (indexes == null) {
      indexes = indexByName(switchCount, getDeviceCount(), this::getDeviceName);
      hostByName = indexes;
    }
    return indexes.getOrDefault(name, NONE);
  }

  public int findLink(String id) {
    Map<String, Integer> indexes = linkById;
    if (indexes == null) {
      indexes = indexByName(0, getLinkCount(), this::getLinkId);
      linkById = indexes;
    }
    return indexes.getOrDefault(id, NONE);
  }

  public int findHost(long addressHigh, long addressLow) {
    return hostIndex.findDevice(addressHigh, addressLow);
  }

  public int findHost(IpAddress address) {
    return findHost(address.high(), address.low());
  }

  public int findSwitch(long addressHigh, long addressLow) {
    return switchIndex.findDevice(addressHigh, addressLow);
  }

  public int findSwitch(IpAddress address) {
    return findSwitch(address.high(), address.low());
  }

  /** Returns the directed link that leaves {@code device} by {@code ifindex}. */
  public int findEgressLink(int device, int ifindex) {
    int start = ports.offsets[device];
    int end = ports.offsets[device + 1];
    if (start == end) {
      return NONE;
    }
    // Most switches number their first and their last ports consecutively, which avoids the search.
    int key = ifindex ^ Integer.MIN_VALUE;
    int port = start + key - portIfindexes[start];
    if (port < start || port >= end || portIfindexes[port] != key) {
      port = end - 1 + key - portIfindexes[end - 1];
    }
    if (port < start || port >= end || portIfindexes[port] != key) {
      port = Arrays.binarySearch(portIfindexes, start, end, key);
    }
    return port < 0 ? NONE : ports.indexes[port];
  }

  /** Returns the directed link that enters {@code device} by {@code ifindex}. */
  public int findIngressLink(int device, int ifindex) {
    int egressLink = findEgressLink(device, ifindex);
    return egressLink == NONE ? NONE : egressLink ^ 1;
  }

  public AddressIndex getHostIndex() {
    return hostIndex;
  }

  private static Map<String, Integer> indexByName(int start, int end, IntFunction<String> getName) {
    Map<String, Integer> indexes = HashMap.newHashMap(end - start);
    for (int index = start; index < end; index++) {
      indexes.put(getName.apply(index), index);
    }
    return indexes;
  }
}
