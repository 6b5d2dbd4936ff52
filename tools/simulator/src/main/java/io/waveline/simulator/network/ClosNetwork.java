package io.waveline.simulator.network;

import io.waveline.common.InvalidInputException;
import io.waveline.common.IpAddress;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Prefix;
import io.waveline.simulator.scenario.Effect.Scope;
import io.waveline.simulator.scenario.Event.Tier;
import io.waveline.simulator.scenario.FabricSpec;
import io.waveline.simulator.scenario.SeededRandom;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The cabling. Each pod has one aggregation switch for each plane, each region has the plane's
 * spines, and regions are meshed at the top tier: the spines, or one border switch for each plane.
 *
 * <p>Indexes are the simulator's own. Link {@code h} is the cable of host {@code h}, and switch
 * {@code r} is the top-of-rack switch of rack {@code r}. Directed link {@code 2 * link} leads away
 * from the hosts and {@code 2 * link + 1} towards them.
 */
public final class ClosNetwork {
  /** The switch index of a host's end of its cable. */
  public static final int HOST = -1;

  private static final int IPV4_HOST_BASE = 10 << 24;
  private static final int IPV4_SWITCH_BASE = (172 << 24) | (16 << 16);
  private static final int LOOPBACK_SWITCH_BASE = (127 << 24) | (16 << 16);
  private static final long IPV6_HOST_BASE = 0xfd00L << 48;
  private static final long IPV6_SWITCH_BASE = 0xfd01L << 48;

  public final FabricSpec spec;
  public final int hostsPerRack;
  public final int racksPerRegion;
  public final int rackCount;
  public final int hostCount;

  private final List<Switch> switches = new ArrayList<>();
  private final IntArrayList sourceSwitches = new IntArrayList();
  private final IntArrayList sourcePorts = new IntArrayList();
  private final int[] tierStarts = new int[Tier.values().length + 1];
  private final int hostBits;
  private final int podShift;
  private final int regionShift;
  private final int[] rackAddresses;
  private final SeededRandom random;

  public ClosNetwork(FabricSpec spec, long seed) {
    this.spec = spec;
    random = new SeededRandom(seed, "hash seeds");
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
  }

  private void connectTiers() {
    List<Switch> tors = addSwitches("tor", 1, 1);
    for (int host = 0; host < hostCount; host++) {
      sourceSwitches.add(HOST);
      sourcePorts.add(0);
      addDirectedLink(tors.get(getRack(host)));
    }
    tors.forEach(tor -> tor.downPortCount = hostsPerRack);
    int planes = spec.planes();
    int cables = spec.parallelCables();
    List<Switch> aggregates = addSwitches("agg", spec.racksPerPod(), planes);
    connectLayers(Tier.RACK, tors, aggregates, 1, 1);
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
  }

  private List<Switch> addSwitches(String role, int racksPerGroup, int switchesPerGroup) {
    EcmpHash function = spec.ecmpHash() == EcmpHash.OPAQUE ? EcmpHash.MURMUR3 : spec.ecmpHash();
    List<Switch> added = new ArrayList<>();
    for (int first = 0; first < rackCount; first += racksPerGroup) {
      RackRange racks = new RackRange(first, first + racksPerGroup);
      for (int member = 0; member < switchesPerGroup; member++) {
        int index = switches.size() + added.size();
        added.add(new Switch(index, role + added.size(), role, racks, function, random.nextInt()));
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
      if (link < getEndLink(tier)) {
        return tier;
      }
    }
    throw new IndexOutOfBoundsException(link);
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
    return link < hostCount ? getUpperSwitch(link) : getSwitch(getSourceSwitch(2 * link));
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

  /** Returns an address in 198.18.0.0/15 or 2001:db8::/32, which no device has. */
  public IpAddress getOutsideAddress(long key) {
    return spec.ipv6()
        ? new IpAddress(0x20010db8L << 32, key)
        : IpAddress.ofIpv4((198 << 24) | (18 << 16) | (int) (key & 0x1ffff));
  }

  public IpAddress getSwitchAddress(int index) {
    if (spec.loopbackExporters()) {
      return IpAddress.ofIpv4(LOOPBACK_SWITCH_BASE + index + 1);
    }
    return spec.ipv6()
        ? new IpAddress(IPV6_SWITCH_BASE, index + 1L)
        : IpAddress.ofIpv4(IPV4_SWITCH_BASE + index + 1);
  }

  /** Returns the prefix of a rack, a pod or a region; the whole fabric has the default route. */
  Prefix getPrefix(RackRange racks) {
    int size = racks.size();
    int bitCount = size == 1 ? hostBits : size == spec.racksPerPod() ? podShift : regionShift;
    return Prefix.containing(
        getHostAddress(racks.first() * hostsPerRack),
        size == rackCount ? 0 : (spec.ipv6() ? 64 : 32) - bitCount);
  }

  private int getAddressOffset(int host) {
    int rack = getRack(host);
    return rackAddresses[rack] + host - rack * hostsPerRack + 1;
  }

  private static int countBits(int valueCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(valueCount - 1);
  }
}
