package io.waveline.fabric.tracing;

import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.DestinationClasses;
import io.waveline.fabric.forwarding.DeviceTable;
import io.waveline.fabric.forwarding.FlatTables;
import io.waveline.fabric.forwarding.FlatTablesBuilder;
import io.waveline.fabric.forwarding.Forwarding;
import io.waveline.fabric.forwarding.GroupTimeline;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.forwarding.SortedArrays;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The possible paths behind opaque hashes, as a lazily built automaton.
 *
 * <p>A frontier is a probability distribution of the switch at which a flow is after some hops. One
 * step towards a destination gives a bundle of links and the next frontier. Both are interned, so a
 * Clos fabric needs a few per rack and pod, not one for each pair of racks. Within a frontier every
 * switch spreads traffic evenly, even one whose hash is known.
 *
 * <p>Frontiers are added to a private copy of the flat tables, as nodes after the switches, with
 * one member for each range of destinations. The tracer's inner loop therefore needs no second
 * form. The frontier of one opaque switch takes over that switch's node.
 */
public final class Frontiers {
  /** Routing loops and irregular graphs can produce any number of frontiers. */
  private static final long MAX_SIZE_BYTES = 64 << 20;

  private static final int ESTIMATED_OBJECT_BYTES = 200;

  private final Topology topology;
  private final DestinationClasses classes;
  private final BundleTable bundles;
  private final FlatTablesBuilder flatBuilder;
  private final Int2ObjectMap<Frontier> frontierByNode = new Int2ObjectOpenHashMap<>();
  private final Object2IntMap<Distribution> nodeByDistribution = new Object2IntOpenHashMap<>();

  /** By member index, for the ranges that change within the view or have no route. */
  private final Int2ObjectMap<SpanSteps> spanStepsByMember = new Int2ObjectOpenHashMap<>();

  /** For each member that was added here, the start of the earliest span for which it holds. */
  private final LongArrayList validFromTimesMs = new LongArrayList();

  /**
   * Like {@link #validFromTimesMs}: the members of frontiers. The others are of changed switches.
   */
  private final BitSet ownedMembers = new BitSet();

  /** By class: the node of the switches of its hosts, or NONE until it is needed. */
  private final int[] sourceNodes;

  /** By node: the lowest switch of a frontier whose switches all have hosts, and otherwise NONE. */
  private final IntArrayList edgeSwitches = new IntArrayList();

  private final int firstMemberIndex;
  private final long latestFirstRouteMs;
  private DeviceTable[] tables;

  /** One hop: a link or a bundle, or NONE or AMBIGUOUS if a possible path has no route. */
  record Step(int hop, int nextNode, boolean isChanged) {}

  /** The switches forward all destinations alike from one of rangeStarts to the next. */
  private record Frontier(Distribution switches, int[] rangeStarts, int memberOffset) {}

  /** The steps of one range by the numbers of changes before the start and the end of a span. */
  private record SpanSteps(long[] changeTimesMs, Long2ObjectMap<Step> stepBySpan) {}

  Frontiers(RoutingView view, FlatTables flatTables, BundleTable bundles) {
    this.bundles = bundles;
    topology = view.getTopology();
    classes = view.getForwarding().classes();
    tables = view.getForwarding().tables();
    flatBuilder = new FlatTablesBuilder(topology, classes.size(), flatTables);
    sourceNodes = new int[classes.size()];
    Arrays.fill(sourceNodes, Topology.NONE);
    firstMemberIndex = flatTables.members().length;
    latestFirstRouteMs = view.getForwarding().latestFirstRouteMs();
  }

  /**
   * Forgets the steps from the switches whose tables differ in {@code view}, which has the same
   * topology. Returns false if this cache must be discarded instead.
   */
  boolean changeView(RoutingView view) {
    Forwarding forwarding = view.getForwarding();
    if (!forwarding.classes().equals(classes)
        || forwarding.latestFirstRouteMs() != latestFirstRouteMs) {
      return false;
    }
    BitSet changedSwitches = new BitSet();
    for (int device = 0; device < tables.length; device++) {
      DeviceTable table = forwarding.tables()[device];
      changedSwitches.set(device, !tables[device].equals(table));
      // A switch whose hash has been learned takes its node back.
      if (changedSwitches.get(device)
          || (view.getPredictor().hasModel(device)
              && getFlatTables().isLearnable(device)
              && frontierByNode.containsKey(device))) {
        flatBuilder.setTable(device, table);
        frontierByNode.remove(device);
      }
    }
    tables = forwarding.tables();
    if (!changedSwitches.isEmpty()) {
      // Other frontiers' members refer to a frontier's node, which therefore stays.
      nodeByDistribution.forEach(
          (switches, node) -> {
            if (Arrays.stream(switches.keys()).anyMatch(changedSwitches::get)) {
              addFrontier(node, switches, mergeRangeStarts(switches.keys()));
            }
          });
    }
    return true;
  }

  /** Returns tables that are current until the next call of {@link #getStep}. */
  FlatTables getFlatTables() {
    return flatBuilder.getTables();
  }

  /** Returns whether to discard this cache, which is possible whenever no node is in use. */
  boolean isFull() {
    long objectCount = (long) frontierByNode.size() + spanStepsByMember.size();
    return 2 * flatBuilder.getSizeBytes() + ESTIMATED_OBJECT_BYTES * objectCount > MAX_SIZE_BYTES;
  }

  /**
   * Returns the node at which a flow of {@code host}, of {@code hostClass}, starts if its switch is
   * unknown.
   */
  int getSourceNode(int host, int hostClass) {
    if (sourceNodes[hostClass] == Topology.NONE) {
      sourceNodes[hostClass] =
          internNode(Distribution.ofUniform(topology.listAttachedSwitches(host)));
    }
    return sourceNodes[hostClass];
  }

  /**
   * Returns whether all switches of the frontier {@code node} deliver to {@code destinationClass}.
   */
  boolean hasArrived(int node, int destinationClass) {
    int lowestSwitch = edgeSwitches.getInt(node);
    if (!classes.isAttached(destinationClass, lowestSwitch)) {
      return false;
    }
    if (node == sourceNodes[destinationClass]) {
      return true;
    }
    for (int device : getSwitches(node).keys()) {
      if (!classes.isAttached(destinationClass, device)) {
        return false;
      }
    }
    return true;
  }

  Distribution getSwitches(int node) {
    return frontierByNode.get(node).switches();
  }

  boolean ownsMember(int memberIndex) {
    return memberIndex >= firstMemberIndex && ownedMembers.get(memberIndex - firstMemberIndex);
  }

  /** Returns whether a member of a frontier holds for a span that starts at {@code fromMs}. */
  boolean isMemberValid(int memberIndex, long fromMs) {
    return fromMs >= validFromTimesMs.getLong(memberIndex - firstMemberIndex);
  }

  /** Takes the step of a flow that a learned hash does not predict. The switch keeps its node. */
  Step getUnpredictedStep(int device, int destinationClass, long fromMs, long toMs) {
    return getStep(internFrontier(Distribution.of(device)), destinationClass, fromMs, toMs);
  }

  Step getStep(int node, int destinationClass, long fromMs, long toMs) {
    Frontier frontier = frontierByNode.get(node);
    if (frontier == null) {
      frontier = addFrontier(node, Distribution.of(node), tables[node].runStarts);
    }
    int memberIndex =
        frontier.memberOffset()
            + SortedArrays.findFloorIndex(frontier.rangeStarts(), destinationClass);
    if (isMemberValid(memberIndex, fromMs)) {
      long member = flatBuilder.getMember(memberIndex);
      return new Step(FlatTables.getHop(member), FlatTables.getNextNode(member), false);
    }
    Distribution switches = frontier.switches();
    SpanSteps known = spanStepsByMember.get(memberIndex);
    long[] timesMs =
        known == null ? collectChangeTimes(switches, destinationClass) : known.changeTimesMs();
    int fromChangeCount = SortedArrays.countAtMost(timesMs, fromMs);
    long span = (long) fromChangeCount << 32 | SortedArrays.countAtMost(timesMs, toMs);
    Step step = known == null ? null : known.stepBySpan().get(span);
    if (step != null) {
      return step;
    }
    step = computeStep(switches, destinationClass, fromMs, toMs);
    if (fromChangeCount == timesMs.length && step.hop() >= 0) {
      long member = FlatTables.packMember(step.hop(), step.nextNode());
      long validFromMs = timesMs.length > 0 ? timesMs[timesMs.length - 1] : Long.MIN_VALUE;
      flatBuilder.setMember(
          memberIndex,
          validFromMs > latestFirstRouteMs ? member | FlatTables.PROVISIONAL_FLAG : member);
      validFromTimesMs.set(memberIndex - firstMemberIndex, validFromMs);
    } else {
      spanStepsByMember
          .computeIfAbsent(
              memberIndex, _ -> new SpanSteps(timesMs, new Long2ObjectOpenHashMap<>(2)))
          .stepBySpan()
          .put(span, step);
    }
    return step;
  }

  private long[] collectChangeTimes(Distribution switches, int destinationClass) {
    LongArrayList timesMs = new LongArrayList();
    for (int device : switches.keys()) {
      if (tables[device].lastChangeMs != Long.MIN_VALUE) {
        timesMs.addElements(
            timesMs.size(), tables[device].getTimeline(destinationClass).changeTimesMs);
      }
    }
    return SortedArrays.sortDistinct(timesMs.toLongArray(), Long.MIN_VALUE);
  }

  private Step computeStep(Distribution switches, int destinationClass, long fromMs, long toMs) {
    Distribution.Builder links = new Distribution.Builder();
    Distribution.Builder nextSwitches = new Distribution.Builder();
    boolean isChanged = false;
    for (int index = 0; index < switches.size(); index++) {
      int device = switches.keys()[index];
      double probability = switches.probabilities()[index];
      if (classes.isAttached(destinationClass, device)) {
        // Paths of unequal length: this one has arrived and waits for the others.
        nextSwitches.add(device, probability);
      } else {
        GroupTimeline timeline = tables[device].getTimeline(destinationClass);
        isChanged |= timeline.changesWithin(fromMs, toMs);
        timeline.spreadProbability(probability, fromMs, toMs, links::add);
      }
    }
    Distribution bundle = links.build();
    if (bundle.keys()[0] < 0) {
      return new Step(
          isChanged ? GroupTimeline.AMBIGUOUS : bundle.keys()[0], Topology.NONE, isChanged);
    }
    for (int index = 0; index < bundle.size(); index++) {
      nextSwitches.add(
          topology.getTargetDevice(bundle.keys()[index]), bundle.probabilities()[index]);
    }
    boolean isCertain = bundle.size() == 1 && switches.size() == 1;
    return new Step(
        isCertain
            ? bundle.keys()[0]
            : bundles.internBundle(CableSelector.expandLeaders(topology, bundle)),
        internNode(nextSwitches.build()),
        isChanged && !isCertain);
  }

  private int internNode(Distribution switches) {
    return switches.size() == 1 ? switches.keys()[0] : internFrontier(switches);
  }

  private int internFrontier(Distribution switches) {
    return nodeByDistribution.computeIfAbsent(
        switches,
        _ -> {
          int node = flatBuilder.addNode();
          addFrontier(node, switches, mergeRangeStarts(switches.keys()));
          return node;
        });
  }

  private Frontier addFrontier(int node, Distribution switches, int[] rangeStarts) {
    Frontier frontier =
        new Frontier(switches, rangeStarts, flatBuilder.setRanges(node, rangeStarts));
    int start = frontier.memberOffset() - firstMemberIndex;
    ownedMembers.set(start, start + rangeStarts.length);
    while (validFromTimesMs.size() < start + rangeStarts.length) {
      validFromTimesMs.add(Long.MAX_VALUE);
    }
    frontierByNode.put(node, frontier);
    while (edgeSwitches.size() <= node) {
      edgeSwitches.add(Topology.NONE);
    }
    if (Arrays.stream(switches.keys()).allMatch(device -> topology.getTier(device) == 1)) {
      edgeSwitches.set(node, switches.keys()[0]);
    }
    return frontier;
  }

  private int[] mergeRangeStarts(int[] devices) {
    BitSet starts = new BitSet();
    for (int device : devices) {
      for (int start : tables[device].runStarts) {
        starts.set(start);
      }
      for (int attachedClass : classes.getAttachedClasses(device)) {
        starts.set(attachedClass, attachedClass + 2);
      }
    }
    return starts.stream().toArray();
  }
}
