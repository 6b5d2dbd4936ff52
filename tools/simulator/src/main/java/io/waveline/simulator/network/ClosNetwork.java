package io.waveline.simulator.network;

import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Prefix;
import io.waveline.simulator.scenario.Effect.Scope;
import io.waveline.simulator.scenario.Event.Tier;
import io.waveline.simulator.scenario.FabricSpec;
import io.waveline.simulator.scenario.SeededRandom;
import io.waveline.simulator.scenario.VendorHashSpec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cabling. Each pod has one aggregation switch for each plane, each region has the plane's
 * spines, and regions are meshed at the top tier: the spines, or one border switch for each plane.
 *
 * <p>Indexes are the simulator's own. Link {@code h} is the cable of host {@code h}, and switch
 * {@code r} is the top-of-rack switch of rack {@code r}. Directed link {@code 2 * link} leads away
 * from the hosts and {@code 2 * link + 1} towards them.
 *
 * <p>The links of the tiers are <em>logical</em>: each is the first cable of a host or of a bundle.
 * All further cables follow them.
 */
public final class ClosNetwork {
  /** The switch index of a host's end of its cable. */
  public static final int HOST = -1;

  private static final int IPV4_HOST_BASE = 10 << 24;
  private static final int IPV4_SWITCH_BASE = (172 << 24) | (16 << 16);
  private static final int LOOPBACK_SWITCH_BASE = (127 << 24) | (16 << 16);
  private static final int VTEP_BASE = 100 << 24;
  private static final long IPV6_HOST_BASE = 0xfd00L << 48;
  private static final long IPV6_SWITCH_BASE = 0xfd01L << 48;
  private static final long IPV6_POD_BASE = 0xfd02L << 48;
  private static final int BUNDLE_IFINDEX_BASE = 40_000;

  public final FabricSpec spec;
  public final int hostsPerRack;
  public final int racksPerRegion;
  public final int rackCount;
  public final int hostCount;

  private final List<Switch> switches = new ArrayList<>();
  private final IntArrayList sourceSwitches = new IntArrayList();
  private final IntArrayList sourcePorts = new IntArrayList();
  private final int[] tierStarts = new int[Tier.values().length + 1];

  /** By tier: the second cable of its first logical link. */
  private final int[] memberStarts = new int[Tier.values().length];

  /** The logical link of each further cable. */
  private final IntArrayList logicalLinks = new IntArrayList();

  private final long standbySeed;
  private final int hostBits;
  private final int podShift;
  private final int regionShift;
  private final int[] rackAddresses;
  private final SeededRandom random;
  private final long opaqueSeed;

  public ClosNetwork(FabricSpec spec, long seed) {
    this.spec = spec;
    random = new SeededRandom(seed, "hash seeds");
    standbySeed = SeededRandom.deriveSeed(seed, "standby hosts");
    hostsPerRack = spec.hostsPerRack();
    racksPerRegion = spec.podsPerRegion() * spec.racksPerPod();
    rackCount = spec.regions() * racksPerRegion;
    hostCount = rackCount * hostsPerRack;
    hostBits = countBits(hostsPerRack + 2);
    podShift = hostBits + countBits(spec.racksPerPod());
    regionShift = podShift + countBits(spec.podsPerRegion());
    if (regionShift + countBits(spec.regions()) > 24) {
      throw new InvalidInputException("fabric: the address plan needs more than 24 bits");
    }
    rackAddresses = new int[rackCount];
    for (int rack = 0; rack < rackCount; rack++) {
      rackAddresses[rack] =
          ((rack / racksPerRegion) << regionShift)
              | ((rack % racksPerRegion / spec.racksPerPod()) << podShift)
              | ((rack % spec.racksPerPod()) << hostBits);
    }
    connectTiers();
    opaqueSeed = SeededRandom.deriveSeed(seed, "opaque");
    assignVendorHashes(SeededRandom.deriveSeed(seed, "vendor hashes"));
  }

  /** Returns whether the inventory calls the hash of {@code device} opaque. */
  public boolean isOpaque(Switch device) {
    return (spec.vxlan() && !device.isRackSwitch())
        || SeededRandom.deriveFraction(opaqueSeed, device.index) < spec.opaqueFraction();
  }

  private void assignVendorHashes(long seed) {
    List<VendorHashSpec> models = spec.vendorHashes();
    for (Switch device : switches) {
      if (isOpaque(device) && !models.isEmpty()) {
        int model = (int) (models.size() * SeededRandom.deriveFraction(seed, device.index));
        long modelSeed = SeededRandom.deriveSeed(seed, "model " + model);
        device.vendorHash = new VendorHash(models.get(model), modelSeed, device.hashSeed);
        device.bundleHash = new VendorHash(models.get(model), modelSeed, ~device.hashSeed);
      }
    }
  }

  private void connectTiers() {
    List<Switch> tors = addSwitches("tor", 1, 1);
    for (int host = 0; host < hostCount; host++) {
      sourceSwitches.add(HOST);
      sourcePorts.add(0);
      addDirectedLink(tors.get(getRack(host)));
    }
    for (int copy = 1; copy < spec.cabling().rackSwitches(); copy++) {
      addSwitches("tor", 1, 1).forEach(tor -> tor.egressLinks.size(hostsPerRack));
    }
    List<Switch> rackSwitches =
        IntStream.range(0, rackCount)
            .boxed()
            .flatMap(rack -> listRackSwitches(rack).stream())
            .toList();
    rackSwitches.forEach(tor -> tor.downPortCount = hostsPerRack);
    int planes = spec.planes();
    int cables = spec.parallelCables();
    List<Switch> aggregates = addSwitches("agg", spec.racksPerPod(), planes);
    connectLayers(Tier.RACK, rackSwitches, aggregates, 1, 1);
    List<Switch> top = addSwitches("spine", racksPerRegion, planes * spec.spinesPerPlane());
    connectLayers(Tier.SPINE, aggregates, top, planes, cables);
    tierStarts[Tier.BORDER.level] = getLinkCount();
    if (spec.borderSwitches() && spec.regions() > 1) {
      List<Switch> borders = addSwitches("border", racksPerRegion, planes);
      connectLayers(Tier.BORDER, top, borders, planes, 1);
      top = borders;
    }
    tierStarts[Tier.INTER_REGION.level] = getLinkCount();
    int topPerRegion = top.size() / spec.regions();
    for (int lower = 0; lower < top.size(); lower++) {
      top.get(lower).cablesPerRegion = cables;
      for (int upper = lower + topPerRegion; upper < top.size(); upper += topPerRegion) {
        addCables(top.get(lower), top.get(upper), cables);
      }
    }
    tierStarts[tierStarts.length - 1] = getLinkCount();
    for (Tier tier : Tier.values()) {
      memberStarts[tier.level] = getLinkCount();
      for (int link = getFirstLink(tier); link < getEndLink(tier); link++) {
        for (int member = 1; member < spec.cabling().countCables(tier); member++) {
          addMember(link, member);
        }
      }
    }
  }

  private void addMember(int logicalLink, int member) {
    logicalLinks.add(logicalLink);
    if (logicalLink >= hostCount) {
      addMemberEnd(getLowerSwitch(logicalLink));
      addMemberEnd(getUpperSwitch(logicalLink));
      return;
    }
    sourceSwitches.add(HOST);
    sourcePorts.add(member);
    Switch tor = listRackSwitches(getRack(logicalLink)).get(member / spec.cabling().hostBundle());
    if (member % spec.cabling().hostBundle() == 0) {
      tor.egressLinks.set(logicalLink % hostsPerRack, sourceSwitches.size());
      sourceSwitches.add(tor.index);
      sourcePorts.add(logicalLink % hostsPerRack);
    } else {
      addMemberEnd(tor);
    }
  }

  private void addMemberEnd(Switch source) {
    sourcePorts.add(source.getPortCount() + source.memberLinks.size());
    source.memberLinks.add(sourceSwitches.size());
    sourceSwitches.add(source.index);
  }

  private List<Switch> addSwitches(String role, int racksPerGroup, int switchesPerGroup) {
    EcmpHash function = spec.ecmpHash() == EcmpHash.OPAQUE ? EcmpHash.MURMUR3 : spec.ecmpHash();
    List<Switch> added = new ArrayList<>();
    long firstNumber = switches.stream().filter(device -> device.role.equals(role)).count();
    for (int first = 0; first < rackCount; first += racksPerGroup) {
      RackRange racks = new RackRange(first, first + racksPerGroup);
      for (int member = 0; member < switchesPerGroup; member++) {
        int index = switches.size() + added.size();
        added.add(
            new Switch(
                index,
                role + (firstNumber + added.size()),
                role,
                racks,
                function,
                random.nextInt()));
      }
    }
    switches.addAll(added);
    return added;
  }

  /** Connects each lower switch to the upper switches that cover it and are in its plane. */
  private void connectLayers(
      Tier tier, List<Switch> lowerLayer, List<Switch> upperLayer, int planes, int cables) {
    tierStarts[tier.level] = getLinkCount();
    int upperSpan = upperLayer.getFirst().racks.size();
    int upperPerGroup = upperLayer.size() * upperSpan / rackCount;
    for (int index = 0; index < lowerLayer.size(); index++) {
      Switch lower = lowerLayer.get(index);
      int firstUpper = lower.racks.first() / upperSpan * upperPerGroup;
      for (int member = index % planes; member < upperPerGroup; member += planes) {
        addCables(lower, upperLayer.get(firstUpper + member), cables);
      }
    }
    for (Switch upper : upperLayer) {
      upper.downPortCount = upper.getPortCount();
      upper.racksPerChild = lowerLayer.getFirst().racks.size();
      upper.cablesPerChild = upper.downPortCount * upper.racksPerChild / upperSpan;
    }
  }

  private void addCables(Switch lower, Switch upper, int cableCount) {
    for (int cable = 0; cable < cableCount; cable++) {
      addDirectedLink(lower);
      addDirectedLink(upper);
    }
  }

  private void addDirectedLink(Switch source) {
    sourcePorts.add(source.getPortCount());
    source.egressLinks.add(sourceSwitches.size());
    sourceSwitches.add(source.index);
  }

  public List<Switch> getSwitches() {
    return Collections.unmodifiableList(switches);
  }

  public Switch getSwitch(int index) {
    return switches.get(index);
  }

  public int getLinkCount() {
    return sourceSwitches.size() / 2;
  }

  public int getFirstLink(Tier tier) {
    return tierStarts[tier.level];
  }

  public int getEndLink(Tier tier) {
    return tierStarts[tier.level + 1];
  }

  public Tier getTier(int link) {
    for (Tier tier : Tier.values()) {
      if (getLogicalLink(link) < getEndLink(tier)) {
        return tier;
      }
    }
    throw new IndexOutOfBoundsException(link);
  }

  /**
   * Returns the first cable of the host or the bundle of {@code link}, which for a host is its
   * index.
   */
  public int getLogicalLink(int link) {
    int logicalCount = tierStarts[tierStarts.length - 1];
    return link < logicalCount ? link : logicalLinks.getInt(link - logicalCount);
  }

  public boolean isHostLink(int link) {
    return getLogicalLink(link) < hostCount;
  }

  /** Returns the cable with index {@code member} among those of {@code logicalLink}. */
  public int getCable(int logicalLink, int member) {
    if (member == 0) {
      return logicalLink;
    }
    Tier tier = getTier(logicalLink);
    return memberStarts[tier.level]
        + (logicalLink - getFirstLink(tier)) * (spec.cabling().countCables(tier) - 1)
        + member
        - 1;
  }

  /** Returns all cables of the host or the bundle of {@code directedLink}, in its direction. */
  public IntStream listCables(int directedLink) {
    int logicalLink = getLogicalLink(directedLink / 2);
    return IntStream.range(0, spec.cabling().countCables(getTier(logicalLink)))
        .map(member -> 2 * getCable(logicalLink, member) + directedLink % 2);
  }

  public boolean hasRedundantCables() {
    return !logicalLinks.isEmpty();
  }

  /** Returns the number of cables between the two ends of {@code link} that are bundled with it. */
  public int getBundleSize(int link) {
    return isHostLink(link)
        ? spec.cabling().hostBundle()
        : spec.cabling().countCables(getTier(link));
  }

  /** Returns the index of the only cable on which {@code host} sends, or -1 if it uses all. */
  int findActiveMember(int host) {
    // The hosts of a rack have one configuration, so a switch can be the standby of all of them.
    return SeededRandom.deriveFraction(standbySeed, host) < spec.cabling().standbyFraction()
        ? (int)
            (SeededRandom.deriveFraction(standbySeed, ~getRack(host))
                * spec.cabling().countCables(Tier.HOST))
        : -1;
  }

  /** Returns the part of its logical link's traffic that a directed cable carries. */
  public double getShare(int directedLink) {
    int logicalLink = getLogicalLink(directedLink / 2);
    int activeMember = getSourceSwitch(directedLink) == HOST ? findActiveMember(logicalLink) : -1;
    if (activeMember < 0) {
      return 1.0 / spec.cabling().countCables(getTier(logicalLink));
    }
    return getCable(logicalLink, activeMember) == directedLink / 2 ? 1 : 0;
  }

  /** Returns the ifindex of the LAG of {@code directedLink}, or its own if it is in none. */
  public int getLogicalIfindex(int directedLink) {
    int link = directedLink / 2;
    return hasRedundantCables() && getBundleSize(link) > 1
        ? BUNDLE_IFINDEX_BASE + getSourceIfindex(2 * getLogicalLink(link) + directedLink % 2)
        : getSourceIfindex(directedLink);
  }

  /** Returns the ifindex that flow records have for {@code directedLink}. */
  public int getReportedIfindex(int directedLink) {
    return spec.cabling().reportsMembers()
        ? getSourceIfindex(directedLink)
        : getLogicalIfindex(directedLink);
  }

  public List<Switch> listRackSwitches(int rack) {
    return IntStream.range(0, spec.cabling().rackSwitches())
        .mapToObj(copy -> getSwitch(copy * rackCount + rack))
        .toList();
  }

  public static String getLinkId(int link) {
    return "L" + link;
  }

  /** Returns the index of the link named {@code id}, or -1. */
  public int findLink(String id) {
    int link = id.matches("L\\d{1,9}") ? Integer.parseInt(id.substring(1)) : -1;
    return link < getLinkCount() ? link : -1;
  }

  /** Returns the index of the switch that sends on {@code directedLink}, or {@link #HOST}. */
  public int getSourceSwitch(int directedLink) {
    return sourceSwitches.getInt(directedLink);
  }

  public int getSourceIfindex(int directedLink) {
    return sourcePorts.getInt(directedLink) + 1;
  }

  public Switch getUpperSwitch(int link) {
    return getSwitch(getSourceSwitch(2 * link + 1));
  }

  /** Returns the switch at the lower end of {@code link}, or the only switch of a host link. */
  public Switch getLowerSwitch(int link) {
    return isHostLink(link) ? getUpperSwitch(link) : getSwitch(getSourceSwitch(2 * link));
  }

  public int getRack(int host) {
    return host / hostsPerRack;
  }

  /** Returns the rack, pod, region or fabric that contains {@code rack}. */
  public RackRange getRacks(Scope scope, int rack) {
    int size =
        switch (scope) {
          case HOST, RACK -> 1;
          case POD -> spec.racksPerPod();
          case REGION -> racksPerRegion;
          case FABRIC -> rackCount;
        };
    return new RackRange(rack - rack % size, rack - rack % size + size);
  }

  public long getHostAddressHigh(int host) {
    return spec.ipv6() ? IPV6_HOST_BASE | getAddressOffset(host) : 0;
  }

  public long getHostAddressLow(int host) {
    return spec.ipv6() ? 1 : IpAddress.IPV4_PREFIX | IPV4_HOST_BASE | getAddressOffset(host);
  }

  public IpAddress getHostAddress(int host) {
    return new IpAddress(getHostAddressHigh(host), getHostAddressLow(host));
  }

  /** Returns an address in the /64 prefix of the pods of {@code host}. */
  public IpAddress getPodAddress(int host, int pod) {
    return new IpAddress(IPV6_POD_BASE | getAddressOffset(host), pod);
  }

  public List<Prefix> listHostPrefixes(int host) {
    Prefix own = Prefix.ofAddress(getHostAddress(host));
    return spec.podPrefixes() ? List.of(own, new Prefix(getPodAddress(host, 0), 64)) : List.of(own);
  }

  /** Returns an address in 198.18.0.0/15 or 2001:db8::/32, which no device has. */
  public IpAddress getOutsideAddress(long key) {
    return spec.ipv6()
        ? new IpAddress(0x20010db8L << 32, key)
        : IpAddress.ofIpv4((198 << 24) | (18 << 16) | (int) (key & 0x1ffff));
  }

  /** Returns the address of the tunnel endpoint that the switches of {@code rack} share. */
  public IpAddress getVtepAddress(int rack) {
    return IpAddress.ofIpv4(VTEP_BASE | rackAddresses[rack]);
  }

  public IpAddress getSwitchAddress(int index) {
    if (spec.loopbackExporters()) {
      return IpAddress.ofIpv4(LOOPBACK_SWITCH_BASE + index + 1);
    }
    return spec.ipv6()
        ? new IpAddress(IPV6_SWITCH_BASE, index + 1L)
        : IpAddress.ofIpv4(IPV4_SWITCH_BASE + index + 1);
  }

  /** Returns the prefixes of a rack, a pod or a region; the whole fabric has the default route. */
  Stream<Prefix> listPrefixes(RackRange racks) {
    int size = racks.size();
    int bitCount = size == 1 ? hostBits : size == spec.racksPerPod() ? podShift : regionShift;
    Stream<IpAddress> addresses =
        spec.vxlan()
            ? Stream.of(getVtepAddress(racks.first()))
            : listHostPrefixes(racks.first() * hostsPerRack).stream().map(Prefix::address);
    return addresses
        .map(
            address ->
                Prefix.containing(
                    address, size == rackCount ? 0 : (address.isIpv4() ? 32 : 64) - bitCount))
        .distinct();
  }

  private int getAddressOffset(int host) {
    int rack = getRack(host);
    return rackAddresses[rack] + host - rack * hostsPerRack + 1;
  }

  private static int countBits(int valueCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(valueCount - 1);
  }
}
