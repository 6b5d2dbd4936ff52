package io.waveline.detector.deficit;

import io.waveline.detector.deficit.PathSegment.Crossing;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.tracing.LinkBundle;
import io.waveline.fabric.tracing.TraceStatus;
import io.waveline.fabric.tracing.TracedPath;
import io.waveline.fabric.tracing.Tracer;
import io.waveline.window.MaintainedLinks;
import io.waveline.window.WindowContext;
import it.unimi.dsi.fastutil.ints.Int2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Orders the matched records of a flow along its path, and compares each with the next. */
final class PathSegmentTracer {
  private final WindowContext context;
  private final Topology topology;
  private final BitSet distrustedSwitches;
  private final Tracer tracer;
  private @Nullable Tracer opaqueTracer;

  PathSegmentTracer(WindowContext context, BitSet distrustedSwitches) {
    this.context = context;
    this.distrustedSwitches = distrustedSwitches;
    topology = context.topology();
    tracer = new Tracer(context.routing(), distrustedSwitches);
  }

  /** Returns nothing if a route changed during the flow, or no path has all of its exporters. */
  List<PathSegment> tracePassages(List<MeteredFlow> records) {
    IntArrayList reportedLinks = new IntArrayList();
    for (MeteredFlow record : records) {
      if (!distrustedSwitches.get(record.exporter())) {
        reportedLinks.add(record.ingressLink());
        reportedLinks.add(record.egressLink());
      }
    }
    TracedPath path = tracePath(tracer, records.getFirst(), reportedLinks.toIntArray());
    NavigableMap<Integer, MeteredFlow> recordsByHop = orderRecords(records, path);
    if (isStable(path) && recordsByHop.size() < records.size()) {
      // The exporters show the true path where a hash or an ifindex of the inventory is wrong.
      path = tracePath(getOpaqueTracer(), records.getFirst());
      recordsByHop = orderRecords(records, path);
    }
    return isStable(path) && recordsByHop.size() == records.size()
        ? compareRecords(recordsByHop, path)
        : List.of();
  }

  private Tracer getOpaqueTracer() {
    if (opaqueTracer == null) {
      BitSet switches = new BitSet();
      switches.set(0, topology.getSwitchCount());
      opaqueTracer = new Tracer(context.routing(), switches);
    }
    return opaqueTracer;
  }

  private TracedPath tracePath(Tracer pathTracer, MeteredFlow record, int... reportedLinks) {
    long marginMs = context.settings().computeRouteUncertaintyMs();
    long toMs = Math.min(record.getEndMs() + marginMs, context.routing().getToMs());
    return pathTracer.traceFlow(record.key(), record.startMs() - marginMs, toMs, reportedLinks);
  }

  private static boolean isStable(TracedPath path) {
    return path.status() == TraceStatus.EXACT || path.status() == TraceStatus.OPAQUE;
  }

  /** Returns the records by the index of the hop that leads to their exporter. */
  private NavigableMap<Integer, MeteredFlow> orderRecords(
      List<MeteredFlow> records, TracedPath path) {
    NavigableMap<Integer, MeteredFlow> recordsByHop = new TreeMap<>();
    for (MeteredFlow record : records) {
      int hop = findHop(path, record.exporter());
      if (hop >= 0) {
        recordsByHop.put(hop, record);
      }
    }
    return recordsByHop;
  }

  private int findHop(TracedPath path, int device) {
    for (int hop = 0; hop < path.hops().size(); hop++) {
      for (int link : path.hops().get(hop).directedLinks()) {
        if (topology.getTargetDevice(link) == device) {
          return hop;
        }
      }
    }
    return -1;
  }

  private List<PathSegment> compareRecords(
      NavigableMap<Integer, MeteredFlow> recordsByHop, TracedPath path) {
    List<PathSegment> passages = new ArrayList<>();
    Map.Entry<Integer, MeteredFlow> later = recordsByHop.pollLastEntry();
    // A packet that any later switch counted was not lost, even if the next one missed it.
    MeteredFlow received = later.getValue();
    for (Map.Entry<Integer, MeteredFlow> earlier : recordsByHop.descendingMap().entrySet()) {
      MeteredFlow sent = earlier.getValue();
      List<LinkBundle> hops = path.hops().subList(earlier.getKey() + 1, later.getKey() + 1);
      Int2DoubleLinkedOpenHashMap sites =
          findSites(hops, sent.exporter(), later.getValue().exporter());
      if (!sites.isEmpty() && !mayCrossMaintenance(sites.keySet(), sent.startMs())) {
        passages.add(createPassage(sent, received, sites));
      }
      received = sent.packets() > received.packets() ? sent : received;
      later = earlier;
    }
    return passages;
  }

  private boolean mayCrossMaintenance(IntSet sites, long startMs) {
    MaintainedLinks maintained = context.getMaintainedLinks();
    return !maintained.isEmpty()
        && sites
            .intStream()
            .filter(Site::isLink)
            .anyMatch(site -> startMs < maintained.getEndMs(Site.getIndex(site) >> 1));
  }

  private PathSegment createPassage(
      MeteredFlow sent, MeteredFlow received, Int2DoubleLinkedOpenHashMap sites) {
    FlowKey key = sent.key();
    int sender = topology.findHost(key.source());
    int receiver = topology.findHost(key.destination());
    sites.put(Site.SENDER.encode(sender), 1);
    sites.put(Site.RECEIVER.encode(receiver), 1);
    sites.put(Site.SERVICE.encode(Math.min(key.sourcePort(), key.destinationPort())), 1);
    sites.put(Site.FABRIC.encode(0), 1);
    List<Crossing> crossings = new ArrayList<>(sites.size());
    sites
        .int2DoubleEntrySet()
        .fastForEach(
            site ->
                crossings.add(
                    new Crossing(site.getIntKey(), Math.min(1, (float) site.getDoubleValue()))));
    return new PathSegment(
        sender,
        receiver,
        HealthyRates.classifyRecord(sent),
        sent.startMs(),
        sent.getEndMs(),
        sent.packets(),
        countMissingPackets(sent, received),
        crossings);
  }

  /**
   * Only a difference in payload counts. Segmentation and receive offloads change the number of
   * headers, and so does a last ACK that only one switch puts into the record.
   */
  private static long countMissingPackets(MeteredFlow sent, MeteredFlow received) {
    long packets = sent.packets() - received.packets();
    long octets = sent.octets() - received.octets();
    return packets != 0 && octets / packets > MeteredFlow.MAX_HEADER_OCTETS ? packets : 0;
  }

  /**
   * Returns the probabilities of the links of {@code hops} between two switches, and their ends.
   */
  private Int2DoubleLinkedOpenHashMap findSites(
      List<LinkBundle> hops, int firstSwitch, int lastSwitch) {
    List<IntSet> reachable = new ArrayList<>(List.of(IntSet.of(firstSwitch)));
    for (LinkBundle hop : hops) {
      IntSet targets = new IntArraySet();
      for (int link : hop.directedLinks()) {
        if (reachable.getLast().contains(topology.getSourceDevice(link))) {
          targets.add(topology.getTargetDevice(link));
        }
      }
      reachable.add(targets);
    }
    Int2DoubleLinkedOpenHashMap sites = new Int2DoubleLinkedOpenHashMap();
    IntSet targets = IntSet.of(lastSwitch);
    for (int hop = hops.size() - 1; hop >= 0; hop--) {
      targets = addHopSites(hops.get(hop), reachable.get(hop), targets, sites);
    }
    return sites;
  }

  /**
   * Adds the links from {@code sources} to {@code targets}, and returns the sources that have one.
   */
  private IntSet addHopSites(
      LinkBundle hop, IntSet sources, IntSet targets, Int2DoubleLinkedOpenHashMap sites) {
    int[] links = hop.directedLinks();
    float[] weights = new float[links.length];
    float totalWeight = 0;
    for (int index = 0; index < links.length; index++) {
      if (sources.contains(topology.getSourceDevice(links[index]))
          && targets.contains(topology.getTargetDevice(links[index]))) {
        weights[index] = hop.probabilities()[index];
        totalWeight += weights[index];
      }
    }
    IntSet usedSources = new IntArraySet();
    for (int index = 0; index < links.length; index++) {
      if (weights[index] > 0) {
        float probability = weights[index] / totalWeight;
        int source = topology.getSourceDevice(links[index]);
        usedSources.add(source);
        sites.addTo(Site.LINK.encode(links[index]), probability);
        sites.addTo(Site.SWITCH_OUTPUT.encode(source), probability);
        sites.addTo(Site.SWITCH_INPUT.encode(topology.getTargetDevice(links[index])), probability);
      }
    }
    return usedSources;
  }
}
