package io.waveline.fabric.forwarding;

import io.waveline.common.ContentHash;
import io.waveline.common.IpAddress;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The routes of one topology over an inclusive span of time. Immutable and thread-safe. */
public final class RoutingView {
  private final Topology topology;
  private final long fromMs;
  private final long toMs;
  private final ContentHash digest;
  private final Forwarding forwarding;
  private final BitSet verifiedSwitches;
  private final MemberPredictor predictor;
  private final UsedLinks usedLinks;

  RoutingView(
      Topology topology,
      long fromMs,
      long toMs,
      ContentHash digest,
      Forwarding forwarding,
      BitSet verifiedSwitches,
      MemberPredictor predictor,
      UsedLinks usedLinks) {
    this.usedLinks = usedLinks;
    this.predictor = predictor;
    this.verifiedSwitches = verifiedSwitches;
    this.topology = topology;
    this.fromMs = fromMs;
    this.toMs = toMs;
    this.digest = digest;
    this.forwarding = forwarding;
  }

  /** Returns a view of the same routes in which {@code newPredictor} resolves opaque switches. */
  public RoutingView withPredictor(MemberPredictor newPredictor) {
    return new RoutingView(
        topology, fromMs, toMs, digest, forwarding, verifiedSwitches, newPredictor, usedLinks);
  }

  /**
   * Returns the group from which switch {@code device} selects toward the host with {@code
   * destination} throughout the span, or null; see {@link GroupTimeline#findMemberSet}.
   */
  public @Nullable MemberSet findMemberSet(
      int device, IpAddress destination, long spanFromMs, long spanToMs) {
    if (!coversSpan(spanFromMs, spanToMs) || topology.findHost(destination) == Topology.NONE) {
      return null;
    }
    int destinationClass = (int) (forwarding.classes().getLocation(destination) >>> 32);
    return forwarding.classes().isAttached(destinationClass, device)
        ? null
        : forwarding
            .tables()[device]
            .getTimeline(destinationClass)
            .findMemberSet(topology, spanFromMs, spanToMs);
  }

  /**
   * Returns the member that the source of the LAG with {@code leader} selects, or {@link
   * MemberPredictor#UNPREDICTED}.
   */
  public int predictMember(int leader, HashInput input) {
    int device = topology.getSourceDevice(leader);
    int lag = topology.getBundles().findBundle(leader);
    return lag != Topology.NONE && predictor.hasModel(device)
        ? predictor.predictLink(device, getLagMembers(lag), input)
        : MemberPredictor.UNPREDICTED;
  }

  /** {@code lag} is an index of the topology's bundles. */
  public MemberSet getLagMembers(int lag) {
    return forwarding.lagMembers()[lag];
  }

  public MemberPredictor getPredictor() {
    return predictor;
  }

  /**
   * Returns the link that the opaque switch {@code device} selects from {@code timeline} throughout
   * the span, NONE, AMBIGUOUS or {@link MemberPredictor#UNPREDICTED}.
   */
  public int predictLink(
      int device, GroupTimeline timeline, HashInput input, long spanFromMs, long spanToMs) {
    return predictor.hasModel(device)
        ? timeline.predictLink(
            topology,
            members -> predictor.predictLink(device, members, input),
            spanFromMs,
            spanToMs)
        : MemberPredictor.UNPREDICTED;
  }

  public Topology getTopology() {
    return topology;
  }

  public long getFromMs() {
    return fromMs;
  }

  public long getToMs() {
    return toMs;
  }

  /**
   * Returns a hash of every switch's routes at fromMs and of their changes up to toMs. It does not
   * cover the topology itself.
   */
  public ContentHash getDigest() {
    return digest;
  }

  /**
   * Returns whether a route in force at toMs forwards traffic for some host over {@code
   * directedLink}. A host link is always routed.
   */
  public boolean isRouted(int directedLink) {
    return topology.isHostLink(directedLink >> 1)
        || usedLinks.getRoutedLinks().get(topology.getBundles().getLeader(directedLink));
  }

  /**
   * Returns whether {@link #isRouted} is the same in {@code other}, a view of the same topology.
   */
  public boolean hasSameRoutedLinks(RoutingView other) {
    return usedLinks.getRoutedLinks().equals(other.usedLinks.getRoutedLinks());
  }

  /** Returns the links that are not {@link #isRouted} in some direction. */
  public BitSet findUnroutedLinks() {
    return (BitSet) usedLinks.getUnroutedLinks().clone();
  }

  /** Returns whether a path between two hosts includes the switch {@code device} at toMs. */
  public boolean isOnAnyPath(int device) {
    return forwarding.classes().getAttachedClasses(device).length > 0
        || topology.listEgressLinks(device).anyMatch(link -> isLinkOnAnyPath(link ^ 1));
  }

  /** Like {@link #isOnAnyPath}, for one direction of a link between switches. */
  public boolean isLinkOnAnyPath(int directedLink) {
    return usedLinks.getCarryingLinks().get(topology.getBundles().getLeader(directedLink));
  }

  /**
   * Returns whether known routes keep all traffic off {@code link}. A drain often withdraws one
   * end's routes only, and the other end keeps a route that no traffic reaches.
   */
  public boolean isDrained(int link) {
    if ((isRouted(2 * link) && isRouted(2 * link + 1))
        || hasUnknownRoute(topology.getSourceDevice(2 * link))
        || hasUnknownRoute(topology.getTargetDevice(2 * link))) {
      return false;
    }
    return isRoutedEitherWay(link)
        ? !isLinkOnAnyPath(2 * link + (isRouted(2 * link) ? 0 : 1))
        : !hasAnyRoute(link);
  }

  /**
   * Returns whether the ends of {@code link} stay connected without it, over links that are routed
   * in some direction and available.
   */
  public boolean isConnectedWithout(int link, IntPredicate isLinkUnavailable) {
    int target = topology.getTargetDevice(2 * link);
    IntArrayList queue = IntArrayList.of(topology.getSourceDevice(2 * link));
    BitSet visited = new BitSet();
    visited.set(queue.getInt(0));
    for (int head = 0; head < queue.size() && !visited.get(target); head++) {
      int device = queue.getInt(head);
      for (int port = 0; port < topology.getPortCount(device); port++) {
        int egressLink = topology.getEgressLink(device, port);
        int neighbor = topology.getTargetDevice(egressLink);
        int cable = egressLink >> 1;
        if (cable != link
            && !topology.isHost(neighbor)
            && !visited.get(neighbor)
            && isRoutedEitherWay(cable)
            && !isLinkUnavailable.test(cable)) {
          visited.set(neighbor);
          queue.add(neighbor);
        }
      }
    }
    return visited.get(target);
  }

  /**
   * Returns the distinct ECMP groups in force at toMs that contain {@code directedLink}, as
   * directed links. A member is repeated by its weight, and a bundle is represented by its leader.
   */
  public List<int[]> listGroups(int directedLink) {
    if (topology.isHostLink(directedLink >> 1)) {
      return List.of();
    }
    int leader = topology.getBundles().getLeader(directedLink);
    Set<IntList> groups = new LinkedHashSet<>();
    for (GroupTimeline timeline :
        forwarding.tables()[topology.getSourceDevice(directedLink)].timelines) {
      IntList group = IntArrayList.wrap(timeline.getLatestGroup());
      if (group.contains(leader)) {
        groups.add(group);
      }
    }
    return groups.stream()
        .map(group -> group.intStream().filter(member -> member >= 0).toArray())
        .toList();
  }

  /** Returns whether a route of the switch at toMs lists only its possible members. */
  public boolean hasUnknownRoute(int device) {
    return !topology.isHost(device) && usedLinks.hasUnknownRoute(device);
  }

  /**
   * Returns the exclusive end of the latest span of this view in which all routes of {@code device}
   * are unknown: {@link Long#MAX_VALUE} if they are at toMs, and {@link Long#MIN_VALUE} without
   * such a span. The other methods then describe its last known routes.
   */
  public long getUnknownUntilMs(int device) {
    return topology.isHost(device) ? Long.MIN_VALUE : forwarding.tables()[device].unknownUntilMs;
  }

  /**
   * Returns whether the snapshot in force at toMs states that its order of next hops is the
   * switch's.
   */
  public boolean isOrderVerified(int device) {
    return verifiedSwitches.get(device);
  }

  /** Returns the routed directed links from {@code device} to the devices of {@code targetTier}. */
  public int[] listRoutedLinks(int device, int targetTier) {
    IntArrayList links = new IntArrayList();
    for (int port = 0; port < topology.getPortCount(device); port++) {
      int link = topology.getEgressLink(device, port);
      if (topology.getTier(topology.getTargetDevice(link)) == targetTier && isRouted(link)) {
        links.add(link);
      }
    }
    return links.toIntArray();
  }

  /** Returns whether a route uses {@code link}, be it only for addresses outside the inventory. */
  public boolean hasAnyRoute(int link) {
    return isRoutedEitherWay(link)
        || !listNetworkGroups(2 * link).isEmpty()
        || !listNetworkGroups(2 * link + 1).isEmpty();
  }

  /** Like {@link #listGroups}, for all routes to networks, even those outside the inventory. */
  public List<int[]> listNetworkGroups(int directedLink) {
    return topology.isHostLink(directedLink >> 1)
        ? List.of()
        : forwarding.tables()[topology.getSourceDevice(directedLink)].listNetworkGroups(
            topology.getBundles().getLeader(directedLink));
  }

  public Forwarding getForwarding() {
    return forwarding;
  }

  public boolean coversSpan(long spanFromMs, long spanToMs) {
    return fromMs <= spanFromMs && spanFromMs <= spanToMs && spanToMs <= toMs;
  }

  public boolean isRoutedEitherWay(int link) {
    return isRouted(2 * link) || isRouted(2 * link + 1);
  }
}
