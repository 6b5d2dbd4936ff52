package io.waveline.cluster.state;

import io.waveline.common.IpAddress;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The true cabling and traffic of a random fabric: one with two tiers, one with three, or two
 * regions that are meshed at their spines. It routes over all shortest paths that cross no rack.
 */
final class RandomFabric {
  private static final int HOSTS_PER_RACK = 3;
  private static final int LAG_IFINDEX_OFFSET = 1000;

  /** A switch or a host. */
  static final class Node {
    final String name;
    final int index;
    final int tier;
    final List<Trunk> trunks = new ArrayList<>();
    int portCount;

    private Node(String name, int index, int tier) {
      this.name = name;
      this.index = index;
      this.tier = tier;
    }

    IpAddress getAddress() {
      return IpAddress.ofIpv4(((tier == 0 ? 10 : 11) << 24) + index + 1);
    }
  }

  /** The cables between two nodes, which are a bundle if there are several. */
  static final class Trunk {
    final Node lower;
    final Node upper;
    final List<Cable> cables = new ArrayList<>();
    double speedGbps;

    private Trunk(Node lower, Node upper) {
      this.lower = lower;
      this.upper = upper;
    }

    Node getPeer(Node node) {
      return node.equals(lower) ? upper : lower;
    }

    int getIfindex(Node node) {
      return cables.getFirst().getIfindex(node) + (cables.size() > 1 ? LAG_IFINDEX_OFFSET : 0);
    }

    List<Cable> listWorkingCables(Set<Cable> downCables) {
      return cables.stream().filter(cable -> !downCables.contains(cable)).toList();
    }
  }

  record Cable(String id, Trunk trunk, int lowerIfindex, int upperIfindex) {
    int getIfindex(Node node) {
      return node.equals(trunk.lower) ? lowerIfindex : upperIfindex;
    }
  }

  record Demand(Node source, Node destination, double gbps) {}

  /** One direction of a cable. */
  record Channel(Cable cable, Node sender) {}

  /** The utilization of each channel, and the demands that have no path. */
  record Loads(Map<Channel, Double> utilizations, List<Demand> lostDemands) {}

  final List<Node> switches = new ArrayList<>();
  final List<Node> racks = new ArrayList<>();
  final List<Node> hosts = new ArrayList<>();
  final List<Cable> cables = new ArrayList<>();
  final List<Demand> demands = new ArrayList<>();

  /** The switches outside the exporting tier that have a sampling mode in the inventory. */
  final List<Node> additionalExporters = new ArrayList<>();

  /** The switches to which the inventory gives no sampling mode. */
  final List<Node> removedExporters = new ArrayList<>();

  private final Random random;
  private final double bundleShare;
  private final Cabling cabling;

  /**
   * @param hasBundlePairs gives a dual-homed host two cables to each of its switches
   * @param hasStandbys makes such a host send only to the first switch that it has a link to
   * @param isFullyDualHomed applies to every host without a bundle, except in a pod's first rack
   */
  record Cabling(
      int bundleSize, boolean hasBundlePairs, boolean hasStandbys, boolean isFullyDualHomed) {
    Cabling(int bundleSize, boolean hasBundlePairs) {
      this(bundleSize, hasBundlePairs, false, false);
    }
  }

  RandomFabric(Random random, double maxUtilization) {
    this(random, maxUtilization, new Cabling(2, false));
  }

  /** No cable starts above {@code maxUtilization}. */
  RandomFabric(Random random, double maxUtilization, Cabling cabling) {
    this.random = random;
    this.cabling = cabling;
    bundleShare = random.nextInt(3) / 2.0;
    int kind = random.nextInt(3);
    int planeCount = 3 + random.nextInt(3);
    List<List<Node>> pods = new ArrayList<>();
    for (int pod = 0; pod < (kind == 0 ? 1 : 2); pod++) {
      pods.add(addPod(planeCount, (kind == 0 ? 3 : 2) + random.nextInt(3)));
    }
    for (int plane = 0; kind > 0 && plane < planeCount; plane++) {
      if (kind == 1) {
        addTrunk(pods.getFirst().get(plane), pods.getLast().get(plane));
      }
      for (int count = 0; kind == 2 && count < 3; count++) {
        Node spine = addNode(switches, "spine", 3);
        for (List<Node> pod : pods) {
          addTrunk(pod.get(plane), spine);
        }
      }
    }
    addDemands();
    selectSpeeds(maxUtilization);
  }

  private List<Node> addPod(int planeCount, int rackCount) {
    List<Node> uppers =
        IntStream.range(0, planeCount).mapToObj(_ -> addNode(switches, "agg", 2)).toList();
    for (int count = 0; count < rackCount; count++) {
      Node rack = addNode(switches, "rack", 1);
      uppers.forEach(upper -> addTrunk(rack, upper));
      for (int index = 0; index < HOSTS_PER_RACK; index++) {
        Node host = addNode(hosts, "host", 0);
        if (addTrunk(host, rack).cables.size() == 1
            && count > 0
            && (cabling.isFullyDualHomed || random.nextInt(3) == 0)) {
          addCable(connectNodes(host, racks.getLast()));
          if (cabling.hasBundlePairs) {
            host.trunks.forEach(this::addCable);
          }
        }
      }
      racks.add(rack);
    }
    return uppers;
  }

  private static Node addNode(List<Node> nodes, String role, int tier) {
    nodes.add(new Node(role + nodes.size(), nodes.size(), tier));
    return nodes.getLast();
  }

  private Trunk addTrunk(Node lower, Node upper) {
    Trunk trunk = connectNodes(lower, upper);
    addCable(trunk);
    if (random.nextDouble() < bundleShare) {
      IntStream.range(1, cabling.bundleSize).forEach(_ -> addCable(trunk));
    }
    return trunk;
  }

  private static Trunk connectNodes(Node lower, Node upper) {
    Trunk trunk = new Trunk(lower, upper);
    lower.trunks.add(trunk);
    upper.trunks.add(trunk);
    return trunk;
  }

  private void addCable(Trunk trunk) {
    cables.add(
        new Cable("L" + cables.size(), trunk, ++trunk.lower.portCount, ++trunk.upper.portCount));
    trunk.cables.add(cables.getLast());
  }

  /** Some hosts send most of their traffic to one other, and some are far busier than the rest. */
  private void addDemands() {
    for (Node source : hosts) {
      double scale = Math.exp(0.7 * random.nextGaussian()) / hosts.size();
      Node favorite = random.nextBoolean() ? hosts.get(random.nextInt(hosts.size())) : source;
      for (Node destination : hosts) {
        if (!destination.equals(source)) {
          demands.add(
              new Demand(source, destination, scale * (destination.equals(favorite) ? 40 : 1)));
        }
      }
    }
  }

  /** Most uplinks of a node have one speed, which suits the busiest of them. */
  private void selectSpeeds(double maxUtilization) {
    cables.forEach(cable -> cable.trunk.speedGbps = 1);
    Map<Trunk, Double> gbpsByTrunk = new HashMap<>();
    Map<Node, Double> gbpsByNode = new HashMap<>();
    computeLoads(Set.of())
        .utilizations
        .forEach(
            (channel, gbps) -> {
              gbpsByTrunk.merge(channel.cable.trunk, gbps, Math::max);
              gbpsByNode.merge(channel.cable.trunk.lower, gbps, Math::max);
            });
    Map<Node, Double> utilizationByNode = new HashMap<>();
    for (Cable cable : cables) {
      Trunk trunk = cable.trunk;
      double utilization =
          utilizationByNode.computeIfAbsent(
              trunk.lower, _ -> maxUtilization * random.nextDouble(0.6, 1));
      trunk.speedGbps =
          random.nextInt(10) == 0
              ? gbpsByTrunk.get(trunk) / maxUtilization
              : gbpsByNode.get(trunk.lower) / utilization;
    }
  }

  /** Returns by switch the trunks over which it forwards to {@code host}, farthest first. */
  Map<Node, List<Trunk>> computeRoutes(Node host, Set<Cable> downCables) {
    Map<Node, Integer> distances = new HashMap<>(Map.of(host, 0));
    LinkedHashMap<Node, List<Trunk>> routes = new LinkedHashMap<>();
    Deque<Node> queue = new ArrayDeque<>(List.of(host));
    for (Node node = queue.poll(); node != null; node = queue.poll()) {
      for (Trunk trunk : node.trunks) {
        Node peer = trunk.getPeer(node);
        if (peer.tier == 0 || trunk.listWorkingCables(downCables).isEmpty()) {
          continue;
        }
        int distance = distances.get(node) + 1;
        if (distances.putIfAbsent(peer, distance) == null && (peer.tier > 1 || distance == 1)) {
          queue.add(peer);
        }
        if (distances.get(peer) == distance) {
          routes.computeIfAbsent(peer, _ -> new ArrayList<>()).add(trunk);
        }
      }
    }
    return routes.reversed();
  }

  Loads computeLoads(Set<Cable> downCables) {
    Loads loads = new Loads(new LinkedHashMap<>(), new ArrayList<>());
    Map<Node, List<Demand>> demandsByDestination =
        demands.stream().collect(Collectors.groupingBy(Demand::destination));
    for (Node destination : hosts) {
      Map<Node, List<Trunk>> routes = computeRoutes(destination, downCables);
      Map<Node, Double> gbpsByNode = new HashMap<>();
      for (Demand demand : demandsByDestination.getOrDefault(destination, List.of())) {
        List<Trunk> trunks = listSendingTrunks(demand.source, downCables);
        if (trunks.isEmpty()
            || !trunks.stream().allMatch(trunk -> routes.containsKey(trunk.upper))) {
          loads.lostDemands.add(demand);
        } else {
          divideTraffic(demand.source, demand.gbps, trunks, downCables, gbpsByNode, loads);
        }
      }
      routes.forEach(
          (node, trunks) ->
              divideTraffic(
                  node, gbpsByNode.getOrDefault(node, 0.0), trunks, downCables, gbpsByNode, loads));
    }
    return loads;
  }

  List<Trunk> listSendingTrunks(Node host, Set<Cable> downCables) {
    return host.trunks.stream()
        .filter(trunk -> !trunk.listWorkingCables(downCables).isEmpty())
        .limit(cabling.hasStandbys ? 1 : host.trunks.size())
        .toList();
  }

  private static void divideTraffic(
      Node node,
      double gbps,
      List<Trunk> trunks,
      Set<Cable> downCables,
      Map<Node, Double> gbpsByNode,
      Loads loads) {
    for (Trunk trunk : trunks) {
      gbpsByNode.merge(trunk.getPeer(node), gbps / trunks.size(), Double::sum);
      List<Cable> working = trunk.listWorkingCables(downCables);
      for (Cable cable : working) {
        loads.utilizations.merge(
            new Channel(cable, node),
            gbps / trunks.size() / working.size() / trunk.speedGbps,
            Double::sum);
      }
    }
  }

  /**
   * The switches of {@code exportTier} export, and the name of every host ends with {@code
   * nameSuffix}.
   */
  Topology createTopology(
      SamplingMode mode, int samplingInterval, int exportTier, String nameSuffix) {
    TopologyBuilder builder = new TopologyBuilder();
    for (Node node : switches) {
      boolean isExporting =
          (node.tier == exportTier || additionalExporters.contains(node))
              && !removedExporters.contains(node);
      builder.addDevice(
          new Device(
              node.name,
              "switch",
              "",
              node.getAddress(),
              EcmpHash.MURMUR3,
              node.index,
              isExporting ? mode : SamplingMode.NONE,
              isExporting ? samplingInterval : 0,
              true,
              true,
              true));
    }
    hosts.forEach(
        host -> builder.addDevice(Device.ofHost(host.name + nameSuffix, "", host.getAddress())));
    for (Cable cable : cables) {
      Trunk trunk = cable.trunk;
      Link link =
          new Link(
              cable.id,
              trunk.lower.name + (trunk.lower.tier == 0 ? nameSuffix : ""),
              cable.lowerIfindex,
              trunk.upper.name,
              cable.upperIfindex,
              trunk.speedGbps);
      builder.addLink(
          trunk.cables.size() == 1
              ? link
              : link.withBundles(trunk.getIfindex(trunk.lower), trunk.getIfindex(trunk.upper)));
    }
    return builder.build();
  }
}
