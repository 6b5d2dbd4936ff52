package io.waveline.benchmarks.fabric;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.routes.RouteUpdate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * A Clos fabric of three regions with variations that the simulator does not produce: one hash
 * everywhere, and tables that are not aggregated. A pod has 24 racks of 9 hosts and 4 aggregation
 * switches; each of the 4 planes has 8 spines and 2 border switches.
 */
final class BenchmarkFabric {
  static final int REGION_COUNT = 3;
  static final int RACKS_PER_POD = 24;
  static final int HOSTS_PER_RACK = 9;

  private static final int PLANE_COUNT = 4;
  private static final int SPINES_PER_PLANE = 8;
  private static final int BORDERS_PER_PLANE = 2;

  private final TopologyBuilder builder = new TopologyBuilder();
  private final Map<String, Integer> lastIfindexes = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final EcmpHash hash;
  private final boolean isIpv6;
  private int linkCount;

  private BenchmarkFabric(EcmpHash hash, boolean isIpv6) {
    this.hash = hash;
    this.isIpv6 = isIpv6;
  }

  static Topology createTopology(int podsPerRegion, EcmpHash hash, boolean isIpv6) {
    BenchmarkFabric fabric = new BenchmarkFabric(hash, isIpv6);
    for (int region = 0; region < REGION_COUNT; region++) {
      for (int plane = 0; plane < PLANE_COUNT; plane++) {
        fabric.addPlane(region, plane);
      }
      for (int pod = 0; pod < podsPerRegion; pod++) {
        fabric.addPod(region, pod);
      }
    }
    return fabric.builder.build();
  }

  /**
   * Adds to each table {@code extraCount} redundant entries for racks or for single hosts, with the
   * next hops that the table already gives them.
   */
  static List<RouteUpdate> addSpecificRoutes(
      Topology topology, List<RouteUpdate> tables, int extraCount, boolean isPerHost) {
    List<RouteUpdate> updates = new ArrayList<>();
    for (int start = 0, end = 0; start < tables.size(); start = end) {
      String name = tables.get(start).deviceName();
      while (end < tables.size() && tables.get(end).deviceName().equals(name)) {
        end++;
      }
      List<RouteUpdate> table = tables.subList(start, end);
      updates.addAll(table);
      for (int index = 0; index < extraCount; index++) {
        int host = (int) ((long) index * topology.getHostCount() / extraCount);
        IpAddress address = getHostAddress(topology, host);
        Prefix prefix =
            Prefix.containing(address, (address.isIpv4() ? 27 : 123) + (isPerHost ? 5 : 0));
        table.stream()
            .filter(route -> route.prefix().contains(address))
            .max(Comparator.comparingInt(route -> route.prefix().length()))
            .ifPresent(route -> updates.add(new RouteUpdate(0, name, prefix, route.nextHops())));
      }
    }
    return updates;
  }

  static IpAddress getHostAddress(Topology topology, int hostIndex) {
    return Objects.requireNonNull(
        topology.getDevice(topology.getSwitchCount() + hostIndex).address());
  }

  private void addPlane(int region, int plane) {
    for (int border = 0; border < BORDERS_PER_PLANE; border++) {
      addSwitch(getName("border", region, plane, border), region);
      for (int other = 0; other < region; other++) {
        addLink(getName("border", region, plane, border), getName("border", other, plane, border));
      }
    }
    for (int spine = 0; spine < SPINES_PER_PLANE; spine++) {
      addSwitch(getName("spine", region, plane, spine), region);
      for (int border = 0; border < BORDERS_PER_PLANE; border++) {
        addLink(getName("spine", region, plane, spine), getName("border", region, plane, border));
      }
    }
  }

  private void addPod(int region, int pod) {
    for (int plane = 0; plane < PLANE_COUNT; plane++) {
      addSwitch(getName("agg", region, pod, plane), region);
      for (int spine = 0; spine < SPINES_PER_PLANE; spine++) {
        addLink(getName("agg", region, pod, plane), getName("spine", region, plane, spine));
      }
    }
    for (int rack = 0; rack < RACKS_PER_POD; rack++) {
      String rackName = getName("tor", region, pod, rack);
      addSwitch(rackName, region);
      for (int host = 1; host <= HOSTS_PER_RACK; host++) {
        int bits = 10 << 24 | region << 22 | pod << 10 | rack << 5 | host;
        IpAddress address = isIpv6 ? new IpAddress(0xfdL << 56, bits) : IpAddress.ofIpv4(bits);
        builder.addDevice(Device.ofHost(rackName + "-" + host, "region" + region, address));
        addLink(rackName + "-" + host, rackName);
      }
      for (int plane = 0; plane < PLANE_COUNT; plane++) {
        addLink(rackName, getName("agg", region, pod, plane));
      }
    }
  }

  private void addSwitch(String name, int region) {
    builder.addDevice(
        new Device(
            name, "switch", "region" + region, null, hash, random.nextInt(), SamplingMode.NONE, 0));
  }

  private void addLink(String a, String b) {
    int aIfindex = lastIfindexes.merge(a, 1, Integer::sum);
    int bIfindex = lastIfindexes.merge(b, 1, Integer::sum);
    builder.addLink(new Link("L" + linkCount++, a, aIfindex, b, bIfindex, 100));
  }

  private static String getName(String role, int region, int group, int index) {
    return role + "-" + region + "-" + group + "-" + index;
  }
}
