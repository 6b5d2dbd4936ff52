package io.waveline.fabric.tracing;

import io.waveline.fabric.Device;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.Ecmp;
import io.waveline.fabric.forwarding.FlatTables;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.Forwarding;
import io.waveline.fabric.forwarding.GroupTimeline;
import io.waveline.fabric.forwarding.HashInput;
import io.waveline.fabric.forwarding.MemberPredictor;
import io.waveline.fabric.forwarding.RoutingView;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes the probability of each link for one flow with the forward-backward algorithm. A state
 * is a switch together with the number of reported links on the way to it; only paths that collect
 * all of them have weight.
 */
final class SingleFlowTracer {
  private final RoutingView view;
  private final Topology topology;
  private final Forwarding forwarding;
  private final FlatTables trustedTables;
  private final FlowKey key;
  private final long fromMs;
  private final long toMs;
  private final IntSet reportedLinks;
  private final int destinationClass;
  private final int source;
  private final int destination;

  private final List<List<Transition>> layers = new ArrayList<>();
  private TraceStatus failure = TraceStatus.UNTRACEABLE;

  private record StateKey(int device, int reportedCount) {}

  private static final class State {
    double forward;
    double backward;

    /** 0 if several transitions lead to the state. */
    int ingressIfindex;

    /** Whether the state's switch is opaque and its group changed within the span. */
    boolean isChanged;
  }

  private record Transition(State source, int link, double probability, State target) {}

  private SingleFlowTracer(
      RoutingView view,
      FlatTables trustedTables,
      FlowKey key,
      long fromMs,
      long toMs,
      int[] reportedLinks) {
    this.view = view;
    this.trustedTables = trustedTables;
    this.topology = view.getTopology();
    this.forwarding = view.getForwarding();
    this.key = key;
    this.fromMs = fromMs;
    this.toMs = toMs;
    source = topology.findHost(key.source());
    destination = topology.findHost(key.destination());
    this.reportedLinks = new IntOpenHashSet();
    for (int link : reportedLinks) {
      if (link != Topology.NONE
          && (!topology.isHostLink(link >> 1)
              || topology.getSourceDevice(link) == source
              || topology.getTargetDevice(link) == destination)) {
        this.reportedLinks.add(link);
      }
    }
    long location = forwarding.classes().getLocation(key.destination());
    destinationClass = (int) (location >>> 32);
  }

  static TracedPath traceFlow(
      RoutingView view,
      FlatTables trustedTables,
      FlowKey key,
      long fromMs,
      long toMs,
      int[] reportedLinks) {
    Topology topology = view.getTopology();
    int source = topology.findHost(key.source());
    int destination = topology.findHost(key.destination());
    if (source == Topology.NONE || destination == Topology.NONE) {
      return new TracedPath(TraceStatus.UNTRACEABLE, List.of());
    }
    List<LinkBundle> hops = new ArrayList<>();

    TraceStatus status = TraceStatus.UNTRACEABLE;
    if (view.coversSpan(fromMs, toMs)) {
      status =
          new SingleFlowTracer(view, trustedTables, key, fromMs, toMs, reportedLinks)
              .appendHops(hops);
    }
    if (hops.isEmpty()) {
      hops.add(toBundle(listHostLinks(topology, source, 0)));
      hops.add(toBundle(listHostLinks(topology, destination, 1)));
    }
    return new TracedPath(status, List.copyOf(hops));
  }

  private static Distribution listHostLinks(Topology topology, int host, int direction) {
    return CableSelector.listHostLinks(
        topology, host, direction, Distribution.ofUniform(topology.listAttachedSwitches(host)));
  }

  private TraceStatus appendHops(List<LinkBundle> hops) {
    State start = new State();
    start.forward = 1;

    Map<StateKey, State> states = new LinkedHashMap<>();
    layers.add(new ArrayList<>());
    addTransitions(new StateKey(source, 0), start, listHostLinks(topology, source, 0), states);
    List<Map.Entry<StateKey, State>> lastSwitches = new ArrayList<>();
    while (!states.isEmpty()) {
      Map<StateKey, State> nextStates = new LinkedHashMap<>();
      layers.add(new ArrayList<>());
      for (Map.Entry<StateKey, State> entry : states.entrySet()) {
        if (forwarding.classes().isAttached(destinationClass, entry.getKey().device())) {
          lastSwitches.add(entry);
        } else if (layers.size() == PathColumns.MAX_HOP_COUNT
            || !expandState(entry.getKey(), entry.getValue(), nextStates)) {
          return failure;
        }
      }
      states = nextStates;
    }
    // No switch forwarded in the last layer, so it takes the downlinks of paths of any length.
    Map<StateKey, State> arrivals = new LinkedHashMap<>();
    for (Map.Entry<StateKey, State> last : lastSwitches) {
      addTransitions(
          last.getKey(),
          last.getValue(),
          selectMembers(
              last.getKey().device(),
              last.getValue(),
              Distribution.of(topology.findUplink(destination, last.getKey().device()) ^ 1)),
          arrivals);
    }
    StateKey complete = new StateKey(destination, reportedLinks.size());
    arrivals.forEach(
        (arrival, state) ->
            state.backward = arrival.equals(complete) || !arrivals.containsKey(complete) ? 1 : 0);
    for (List<Transition> layer : layers.reversed()) {
      layer.forEach(step -> step.source().backward += step.probability() * step.target().backward);
    }
    return appendPosteriors(start.backward, hops);
  }

  /** Adds the transitions of a state to the last layer, or sets the failure and returns false. */
  private boolean expandState(StateKey stateKey, State state, Map<StateKey, State> nextStates) {

    GroupTimeline timeline = forwarding.tables()[stateKey.device()].getTimeline(destinationClass);
    Distribution links;
    int selectedLink = selectLink(stateKey.device(), timeline, state.ingressIfindex);
    if (selectedLink == MemberPredictor.UNPREDICTED) {
      Distribution.Builder builder = new Distribution.Builder();
      timeline.spreadProbability(1, fromMs, toMs, builder::add);
      links = builder.build();
      state.isChanged = timeline.changesWithin(fromMs, toMs);
    } else {
      links = Distribution.of(selectedLink);
    }
    if (links.keys()[0] < 0) {
      if (state.isChanged || links.keys()[0] == GroupTimeline.AMBIGUOUS) {
        failure = TraceStatus.AMBIGUOUS;
      }
      return false;
    }
    addTransitions(stateKey, state, selectMembers(stateKey.device(), state, links), nextStates);
    return true;
  }

  /** Replaces the leader of each LAG by the predicted member, or else by all members. */
  private Distribution selectMembers(int device, State state, Distribution leaders) {
    if (trustedTables.isDistrusted(device) || !view.getPredictor().hasModel(device)) {
      return CableSelector.expandLeaders(topology, leaders);
    }
    Distribution.Builder members = new Distribution.Builder();
    for (int index = 0; index < leaders.size(); index++) {
      int[] cables = topology.getBundles().expandLink(leaders.keys()[index]);
      int member = view.predictMember(cables[0], HashInput.of(key, state.ingressIfindex));
      boolean isPredicted =
          member != MemberPredictor.UNPREDICTED
              && Arrays.stream(cables).noneMatch(reportedLinks::contains);
      members.addEvenly(isPredicted ? new int[] {member} : cables, leaders.probabilities()[index]);
    }
    return members.build();
  }

  private void addTransitions(
      StateKey stateKey, State state, Distribution links, Map<StateKey, State> nextStates) {
    for (int index = 0; index < links.size(); index++) {
      int link = links.keys()[index];
      double probability = links.probabilities()[index];
      int reportedCount = stateKey.reportedCount() + (reportedLinks.contains(link) ? 1 : 0);
      State target =
          nextStates.computeIfAbsent(
              new StateKey(topology.getTargetDevice(link), reportedCount), _ -> new State());
      target.ingressIfindex = target.forward == 0 ? topology.getTargetIfindex(link) : 0;
      target.forward += state.forward * probability;
      layers.getLast().add(new Transition(state, link, probability, target));
    }
  }

  private int selectLink(int device, GroupTimeline timeline, int ingressIfindex) {
    HashInput input = HashInput.of(key, ingressIfindex);
    if (trustedTables.isOpaque(device)) {
      return trustedTables.isLearnable(device)
          ? view.predictLink(device, timeline, input, fromMs, toMs)
          : MemberPredictor.UNPREDICTED;
    }
    Device stated = topology.getDevice(device);
    int hash = Ecmp.computeHash(stated.ecmpHash(), stated.ecmpSeed(), input);
    return trustedTables.isLinux(device)
        ? timeline.selectLinuxLink(hash, fromMs, toMs)
        : timeline.selectLink(hash, fromMs, toMs);
  }

  private TraceStatus appendPosteriors(double totalWeight, List<LinkBundle> hops) {
    boolean isCertain = true;
    boolean isChanged = false;
    for (List<Transition> layer : layers) {
      Distribution.Builder builder = new Distribution.Builder();
      for (Transition step : layer) {
        double weight = step.source().forward * step.probability() * step.target().backward;
        if (weight > 0) {
          builder.add(step.link(), weight / totalWeight);
          isChanged |= step.source().isChanged;
        }
      }
      Distribution links = builder.build();
      if (links.size() > 0) {
        isCertain &= links.size() == 1;
        hops.add(toBundle(links));
      }
    }
    if (isChanged) {
      return TraceStatus.OPAQUE_CHANGED;
    }
    return isCertain ? TraceStatus.EXACT : TraceStatus.OPAQUE;
  }

  private static LinkBundle toBundle(Distribution links) {
    return new LinkBundle(links.keys(), links.probabilities());
  }
}
