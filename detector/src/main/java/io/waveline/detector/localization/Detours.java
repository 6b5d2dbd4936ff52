package io.waveline.detector.localization;

import io.waveline.detector.localization.WindowEvidence.Member;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.tracing.LinkBundle;
import io.waveline.fabric.tracing.Tracer;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Tests whether a link's slow flows are those that would meet a fault if one switch sent them over
 * another uplink. The later switches still hash as stated, so only some flows could meet it,
 * whereas a fault of the link itself slows the others too.
 */
final class Detours {
  private static final int MAX_FLOW_COUNT = 64;
  private static final int MAX_CONTROL_ATTEMPTS = 7;
  private static final double MIN_EVIDENCE = 3;

  /** The other slow flows have other causes, or ports and protocols that hash differently. */
  private static final double MAX_EXPLAINED_SHARE = 0.85;

  private final RoutingView routing;
  private final Topology topology;
  private final PossiblePaths paths;
  private final IntPredicate isUnconfirmedUplink;

  /** The data or the ACKs of a slow flow. */
  private record PathSegment(FlowKey key, Member member) {}

  Detours(RoutingView routing, PossiblePaths paths, IntPredicate isUnconfirmedUplink) {
    this.paths = paths;
    this.routing = routing;
    this.isUnconfirmedUplink = isUnconfirmedUplink;
    topology = routing.getTopology();
  }

  /** Returns the links that pass {@code isTested}, and that a detour gives the slow flows. */
  IntStream findReachedLinks(WindowEvidence evidence, IntPredicate isTested) {
    IntSet hashes = new IntOpenHashSet();
    List<Member> members =
        evidence.members.stream()
            .filter(member -> member.responsibility > 0)
            .sorted(Comparator.comparingDouble((Member member) -> -member.responsibility))
            .filter(member -> hashes.add(member.flow.record.hash()))
            .limit(MAX_FLOW_COUNT)
            .toList();
    return groupBySwitch(members).entrySet().stream()
        .filter(entry -> 2 * entry.getValue().size() > members.size())
        .flatMapToInt(
            entry ->
                testSwitch(evidence.link, entry.getKey(), entry.getValue(), members, isTested));
  }

  private Map<Integer, List<PathSegment>> groupBySwitch(List<Member> members) {
    Tracer tracer = paths.getHashingTracer();
    Map<Integer, List<PathSegment>> passagesBySwitch = new TreeMap<>();
    for (Member member : members) {
      FlowKey data = PossiblePaths.createKey(member.flow.record, topology);
      for (FlowKey key : List.of(data, data.reverse())) {
        traceLinks(tracer, key)
            .filter(isUnconfirmedUplink)
            .map(topology::getSourceDevice)
            .distinct()
            .forEach(
                device ->
                    passagesBySwitch
                        .computeIfAbsent(device, _ -> new ArrayList<>())
                        .add(new PathSegment(key, member)));
      }
    }
    return passagesBySwitch;
  }

  private IntStream testSwitch(
      int suspectedLink,
      int device,
      List<PathSegment> passages,
      List<Member> members,
      IntPredicate isTested) {
    BitSet distrusted = (BitSet) paths.distrustedSwitches.clone();
    distrusted.set(device);
    Tracer tracer = new Tracer(routing, distrusted);
    List<IntSet> reached =
        passages.stream().map(passage -> findReachableLinks(tracer, passage.key)).toList();
    int[] testedLinks =
        reached.stream()
            .flatMapToInt(IntSet::intStream)
            .filter(isTested)
            .filter(link -> !isAttached(link, device))
            .distinct()
            .sorted()
            .toArray();
    if (testedLinks.length == 0) {
      return IntStream.empty();
    }
    List<IntSet> controls =
        passages.stream()
            .flatMap(
                passage ->
                    IntStream.range(0, MAX_CONTROL_ATTEMPTS)
                        .mapToObj(
                            attempt ->
                                createControlKey(
                                    passage, attempt, isAttached(suspectedLink, device)))
                        .map(key -> findReachableLinks(tracer, key))
                        .filter(
                            links -> links.intStream().anyMatch(link -> isAttached(link, device)))
                        .findFirst()
                        .stream())
            .toList();
    return IntStream.of(testedLinks)
        .filter(
            link -> {
              double chance =
                  (controls.stream().filter(links -> links.contains(link)).count() + 2.0)
                      / (controls.size() + 2);
              List<Member> reaching =
                  IntStream.range(0, passages.size())
                      .filter(index -> reached.get(index).contains(link))
                      .mapToObj(index -> passages.get(index).member)
                      .toList();
              return computeEvidence(members, reaching, chance) >= MIN_EVIDENCE;
            });
  }

  /** {@code chance} is the probability that any flow through the switch can reach the fault. */
  private static double computeEvidence(
      List<Member> members, List<Member> reaching, double chance) {
    double evidence = 0;
    for (Member member : members) {
      double share = MAX_EXPLAINED_SHARE * member.responsibility;
      evidence += StrictMath.log(1 - share + (reaching.contains(member) ? share / chance : 0));
    }
    return evidence;
  }

  private boolean isAttached(int link, int device) {
    return topology.getSourceDevice(2 * link) == device
        || topology.getTargetDevice(2 * link) == device;
  }

  /**
   * Returns a flow from the same host with a pseudorandom port. A link beyond the switch selects
   * its flows by their destinations, so only for another link may those differ too.
   */
  private FlowKey createControlKey(PathSegment passage, int attempt, boolean hasAnyDestination) {
    int hash =
        HashCommon.murmurHash3(passage.member.flow.record.ports() * MAX_CONTROL_ATTEMPTS + attempt);
    int host = topology.getSourceDevice(2 * Math.floorMod(hash, topology.getHostCount()));
    FlowKey key = passage.key;
    return new FlowKey(
        key.source(),
        hasAnyDestination
            ? topology.selectHostAddress(host, HashCommon.murmurHash3((long) hash))
            : key.destination(),
        hash >>> Short.SIZE,
        key.destinationPort(),
        key.protocol());
  }

  private IntSet findReachableLinks(Tracer tracer, FlowKey key) {
    return IntOpenHashSet.toSet(traceLinks(tracer, key).map(link -> link >> 1));
  }

  private IntStream traceLinks(Tracer tracer, FlowKey key) {
    return tracer.traceFlow(key, routing.getToMs(), routing.getToMs()).hops().stream()
        .map(LinkBundle::directedLinks)
        .flatMapToInt(IntStream::of);
  }
}
