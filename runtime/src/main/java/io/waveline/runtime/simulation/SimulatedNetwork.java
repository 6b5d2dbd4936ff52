package io.waveline.runtime.simulation;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Delays and partitions between hosts. As with TCP, a partition stalls frames and loses none. */
public final class SimulatedNetwork {
  private static final Latency RETRANSMISSION_DELAY = new Latency(0, 200);

  private record Direction(String sourceHost, String targetHost) {}

  private final Simulation simulation;
  private final Set<Direction> blockedDirections = new HashSet<>();
  private final Set<Direction> blockedConnectDirections = new HashSet<>();
  private final Set<String> inboundBlockedHosts = new HashSet<>();
  private final Set<SimulatedConnection> stalledConnections = new LinkedHashSet<>();
  private final Map<String, Integer> siteByHost = new HashMap<>();
  private final Map<String, Integer> maxFrameBytesByHost = new HashMap<>();
  private final Map<List<Integer>, SiteLink> linksBySitePair = new HashMap<>();
  private SiteLink.@Nullable Limits siteLinkLimits;
  private long siteDelayUs;
  private Latency latency = new Latency(0.1, 2);
  private Latency connectionDelay = new Latency(0, 0);
  private long handshakeUs;

  /** When each machine will have computed the handshakes that it has begun. */
  private final Map<SimulatedMachine, Long> handshakeEndsUs = new HashMap<>();

  SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Sets the one-way delay of every frame. */
  public void setLatencyMs(double minimumMs, double maximumMs) {
    latency = new Latency(minimumMs, maximumMs);
  }

  /**
   * Makes connections expensive: the first packet of each is delayed by up to {@code maxDelayMs},
   * and then both ends compute for {@code handshakeMs}, one handshake after another.
   */
  public void setConnectionCost(double maxDelayMs, long handshakeMs) {
    connectionDelay = new Latency(0, maxDelayMs);
    handshakeUs = 1000 * handshakeMs;
  }

  /** Adds {@code delayMs} to the one-way delay between hosts that are in different sites. */
  public void setSites(List<List<String>> hostsBySite, long delayMs) {
    siteDelayUs = 1000 * delayMs;
    for (int site = 0; site < hostsBySite.size(); site++) {
      for (String host : hostsBySite.get(site)) {
        siteByHost.put(host, site);
      }
    }
  }

  /**
   * Limits the rate from each site to each other one, which drops packets with {@code
   * dropProbability} while it is saturated. Call it once, after {@link #setSites}.
   */
  public void limitSiteLinks(long bytesPerSecond, double dropProbability) {
    siteLinkLimits = new SiteLink.Limits(bytesPerSecond, dropProbability);
  }

  /** Blocks traffic in one direction, in addition to earlier blocks. */
  public void block(Collection<String> sourceHosts, Collection<String> targetHosts) {
    for (String source : sourceHosts) {
      targetHosts.stream()
          .filter(target -> !target.equals(source))
          .forEach(target -> blockedDirections.add(new Direction(source, target)));
    }
  }

  /** Blocks traffic in both directions. Hosts on neither side reach both. */
  public void partition(Collection<String> firstSide, Collection<String> secondSide) {
    block(firstSide, secondSide);
    block(secondSide, firstSide);
  }

  /** Partitions {@code hosts} from all other machines that exist now. */
  public void isolate(Collection<String> hosts) {
    partition(
        hosts,
        simulation.getMachines().stream()
            .map(SimulatedMachine::getHost)
            .filter(host -> !hosts.contains(host))
            .toList());
  }

  /** Makes new connections to {@code host} time out. Those that it opens still work. */
  public void blockInboundConnections(String host) {
    inboundBlockedHosts.add(host);
  }

  /** Makes new connections from {@code sourceHost} to {@code targetHost} time out. */
  public void blockNewConnections(String sourceHost, String targetHost) {
    blockedConnectDirections.add(new Direction(sourceHost, targetHost));
  }

  /** Stalls each connection at the first larger frame from {@code host}, as a wrong MTU does. */
  public void limitFrameSize(String host, int maxBytes) {
    maxFrameBytesByHost.put(host, maxBytes);
  }

  public void heal() {
    maxFrameBytesByHost.clear();
    blockedConnectDirections.clear();
    inboundBlockedHosts.clear();
    blockedDirections.clear();
    retryStalledConnections();
  }

  /** Breaks every connection of {@code host}, losing the frames in flight. */
  public void resetConnections(String host) {
    SimulatedProcess process = simulation.getMachine(host).getProcess();
    if (process != null) {
      List.copyOf(process.getConnections()).forEach(SimulatedConnection::reset);
    }
  }

  public int getConnectionCount(String host) {
    SimulatedProcess process = simulation.getMachine(host).getProcess();
    return process == null ? 0 : process.getConnections().size();
  }

  boolean canConnect(SimulatedMachine client, SimulatedMachine server) {
    return isOpen(client, server)
        && isOpen(server, client)
        && !blockedConnectDirections.contains(new Direction(client.getHost(), server.getHost()))
        && !inboundBlockedHosts.contains(server.getHost());
  }

  boolean isOpen(SimulatedMachine source, SimulatedMachine target) {
    return target.isPowered()
        && (blockedDirections.isEmpty()
            || !blockedDirections.contains(new Direction(source.getHost(), target.getHost())));
  }

  int getMaxFrameBytes(SimulatedMachine source) {
    return maxFrameBytesByHost.getOrDefault(source.getHost(), Integer.MAX_VALUE);
  }

  long drawLatencyUs(SimulatedMachine first, SimulatedMachine second) {
    boolean isLocal =
        Objects.equals(siteByHost.get(first.getHost()), siteByHost.get(second.getHost()));
    return latency.drawUs(simulation.getRandom()) + (isLocal ? 0 : siteDelayUs);
  }

  /** Returns null if the rate from {@code source} to {@code target} is unlimited. */
  @Nullable SiteLink findSiteLink(SimulatedMachine source, SimulatedMachine target) {
    SiteLink.Limits limits = siteLinkLimits;
    if (limits == null) {
      return null;
    }
    int sourceSite = siteByHost.getOrDefault(source.getHost(), -1);
    int targetSite = siteByHost.getOrDefault(target.getHost(), -1);
    return sourceSite == targetSite
        ? null
        : linksBySitePair.computeIfAbsent(
            List.of(sourceSite, targetSite),
            _ -> new SiteLink(simulation, limits, 2 * siteDelayUs));
  }

  long drawConnectionDelayUs() {
    return connectionDelay.drawUs(simulation.getRandom());
  }

  /** Queues a handshake on {@code machine}, and returns the time until it is computed. */
  long queueHandshake(SimulatedMachine machine) {
    long nowUs = simulation.getNowUs();
    long endUs = Math.max(nowUs, handshakeEndsUs.getOrDefault(machine, 0L)) + handshakeUs;
    handshakeEndsUs.put(machine, endUs);
    return endUs - nowUs;
  }

  void recordDelivery(byte[] frame) {
    simulation.addToTrace(frame.length);
  }

  void addStalledConnection(SimulatedConnection connection) {
    stalledConnections.add(connection);
  }

  void retryStalledConnections() {
    for (SimulatedConnection connection : stalledConnections) {
      simulation.scheduleUs(
          RETRANSMISSION_DELAY.drawUs(simulation.getRandom()), connection::transmitFrames);
    }
    stalledConnections.clear();
  }
}
