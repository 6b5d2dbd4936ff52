package io.waveline.simulator.network;

import io.waveline.simulator.scenario.Event.Tier;
import io.waveline.simulator.scenario.SeededRandom;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** How hosts and bundles spread flows over their cables, by hashes that no inventory states. */
final class CableChoice {
  private final ClosNetwork network;
  private final long seed;

  /** By logical link, in time order. */
  private final Int2ObjectMap<List<RouteChange.MemberState>> statesByLink =
      new Int2ObjectOpenHashMap<>();

  CableChoice(ClosNetwork network, long seed) {
    this.network = network;
    this.seed = SeededRandom.deriveSeed(seed, "member hashes");
  }

  void addState(RouteChange.MemberState state) {
    statesByLink
        .computeIfAbsent(network.getLogicalLink(state.link()), _ -> new ArrayList<>())
        .add(state);
  }

  int selectUplink(Route route, long timeUs) {
    if (!network.hasRedundantCables()) {
      return 2 * route.source;
    }
    int cableCount = network.spec.cabling().countCables(Tier.HOST);
    int activeMember = network.findActiveMember(route.source);
    double draw =
        activeMember < 0 ? hashFlow(2 * route.source, route) : (activeMember + 0.5) / cableCount;
    return selectCable(2 * route.source, 0, cableCount, draw, route, timeUs);
  }

  int selectDownlink(Switch tor, Route route, long timeUs) {
    int link = 2 * route.destination + 1;
    int size = network.spec.cabling().hostBundle();
    return network.hasRedundantCables()
        ? selectCable(
            link, tor.index / network.rackCount * size, size, hashFlow(link, route), route, timeUs)
        : link;
  }

  /** Returns the member of the directed logical {@code link} between switches. */
  int selectMember(int link, Route route, long timeUs) {
    return network.hasRedundantCables()
        ? selectCable(
            link, 0, network.getBundleSize(link / 2), hashFlow(link, route), route, timeUs)
        : link;
  }

  private double hashFlow(int directedLink, Route route) {
    long hosts = (long) route.source << 32 | route.destination;
    long ports = (long) directedLink << 32 | (long) route.sourcePort << 16 | route.destinationPort;
    return SeededRandom.deriveFraction(SeededRandom.deriveSeed(seed, hosts), ports);
  }

  /** A bundle whose members are all down keeps forwarding on its first. */
  private int selectCable(
      int link, int firstMember, int memberCount, double draw, Route route, long timeUs) {
    List<RouteChange.MemberState> states = statesByLink.getOrDefault(link / 2, List.of());
    if (states.isEmpty()) {
      return 2
              * network.getCable(
                  link / 2, firstMember + selectIndex(link, firstMember, memberCount, draw, route))
          + link % 2;
    }
    for (RouteChange.MemberState state : states) {
      if (1000 * state.timeMs() > timeUs) {
        route.validUntilUs = Math.min(route.validUntilUs, 1000 * state.timeMs());
      } else {
        route.validFromUs = Math.max(route.validFromUs, 1000 * state.timeMs());
      }
    }
    int[] cables =
        IntStream.range(firstMember, firstMember + memberCount)
            .map(member -> network.getCable(link / 2, member))
            .filter(cable -> isUp(cable, states, timeUs))
            .toArray();
    return 2
            * (cables.length == 0
                ? network.getCable(link / 2, firstMember)
                : cables[selectIndex(link, firstMember, cables.length, draw, route)])
        + link % 2;
  }

  private int selectIndex(int link, int firstMember, int cableCount, double draw, Route route) {
    int source = network.getSourceSwitch(2 * network.getCable(link / 2, firstMember) + link % 2);
    VendorHash hash = source == ClosNetwork.HOST ? null : network.getSwitch(source).bundleHash;
    return hash == null || cableCount == 1
        ? (int) (draw * cableCount)
        : hash.selectMember(
            route.createKey(network, network.getSwitch(source)),
            route.getIngressIfindex(network),
            cableCount);
  }

  private static boolean isUp(int cable, List<RouteChange.MemberState> states, long timeUs) {
    return states.stream()
            .filter(state -> state.link() == cable && 1000 * state.timeMs() <= timeUs)
            .mapToInt(state -> state.isDown() ? 1 : -1)
            .sum()
        == 0;
  }
}
