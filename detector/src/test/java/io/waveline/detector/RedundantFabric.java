package io.waveline.detector;

import io.waveline.common.IpAddress;
import io.waveline.common.Windows;
import io.waveline.detector.offline.WindowAnalyzer;
import io.waveline.detector.step.WindowResult;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.derivation.ShortestPathRoutes;
import io.waveline.fabric.forwarding.Ecmp;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.InterfaceCounters;
import io.waveline.flow.SampleDetails;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Maintenance;
import io.waveline.window.WindowContext;
import io.waveline.window.WindowMaintenance;
import io.waveline.window.verdict.Verdict;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A leaf-spine fabric in which each host has two cables and each uplink two members. Its cables are
 * named {@code hHOST-CABLE} and {@code tLEAF-sSPINE-MEMBER}.
 */
final class RedundantFabric {
  static final Consumer<Flow> HEALTHY = _ -> {};

  private static final int RACK_COUNT = 3;
  private static final int HOSTS_PER_RACK = 6;
  private static final int HOST_COUNT = RACK_COUNT * HOSTS_PER_RACK;
  private static final int SPINE_COUNT = 2;
  private static final int FIRST_UPLINK_IFINDEX = 100;
  private static final int FIRST_LAG_IFINDEX = 1000;
  private static final int UNLISTED_IFINDEX_OFFSET = 5000;
  private static final long START_MS = 1_800_000_000_000L;

  /** Whether records have the ifindex of the member, and not of its LAG. */
  boolean reportsMembers = true;

  /** A spine for whose uplinks records have the ifindex of the LAG in any case, or -1. */
  int unreportedSpine = -1;

  /**
   * How the inventory describes the leaves' hashes. An opaque hash has a seed too large to learn.
   */
  EcmpHash statedHash = EcmpHash.MURMUR3;

  /** Whether the inventory's ifindexes are logical ones, and records also have physical ports. */
  boolean reportsUnlistedPorts;

  /** The cable on which all hosts send, or -1 for both. */
  int activeCable = -1;

  /** A leaf that exports nothing, as the inventory states, or -1. */
  int unexportedLeaf = -1;

  int workerCount = 1;
  int flowsPerWindow = 700;

  /** Whether the first and the last leaf sample one segment and one ACK of each flow. */
  boolean isPacketSampled;

  /** Whether those samples have TCP headers, or are flow records of one packet. */
  boolean hasHeaders = true;

  /** Cables that no hash selects. */
  final Set<String> downLinks = new HashSet<>();

  /** Whether the leaves send counter samples with their ports' status in every second window. */
  boolean sendsPortStatus;

  /** Tests whether the messages of a leaf arrive. */
  IntPredicate isDelivered = _ -> true;

  /** Cables that the inventory lacks. */
  final Set<String> unlistedLinks = new HashSet<>();

  final List<Maintenance> maintenance = new ArrayList<>();
  final List<Verdict> verdicts = new ArrayList<>();

  private final int leavesPerRack;
  private final Random random = new Random(11);
  final StreamedWindows streamedWindows = new StreamedWindows();
  private final RoutingHistory history = new RoutingHistory();
  private final long[] sequences = new long[2 * RACK_COUNT];
  byte[] checkpoint = {};
  private Topology previousTopology;

  /** One direction of a flow. Its links are cable ids followed by " up" or " down". */
  record Path(List<Hop> hops, List<String> links) {}

  /** The passage of a {@link Path} through a leaf. */
  record Hop(int leaf, int ingressIfindex, int egressIfindex) {}

  /** A flow that a test can change before it is exported. */
  final class Flow {
    final int source = random.nextInt(HOST_COUNT);
    final int destination = (source + 1 + random.nextInt(HOST_COUNT - 1)) % HOST_COUNT;
    final FlowKey key = createKey(source, destination);
    final Path data = tracePath(source, destination, key);
    final Path acks = tracePath(/* sender= */ destination, /* receiver= */ source, key.reverse());
    final long octets = (long) (200_000 * Math.exp(random.nextGaussian()));
    long endMs = getWindowStartMs() + random.nextInt(5000) - 1000;
    double durationMs = (0.2 + (double) octets / 125_000) * Math.exp(0.3 * random.nextGaussian());
    boolean isStalled;
    boolean isExported = true;
    boolean hasSack;

    /** Whether the only sampled packet is a SYN at the first leaf. */
    boolean isAttempt;

    /**
     * Returns whether the data or the ACKs take a directed link that starts with {@code prefix}.
     */
    boolean crossesLink(String prefix) {
      return data.links.stream().anyMatch(link -> link.startsWith(prefix))
          || acks.links.stream().anyMatch(link -> link.startsWith(prefix));
    }
  }

  /** With one leaf in a rack, the cables of a host are a bundle. */
  RedundantFabric(int leavesPerRack) {
    this.leavesPerRack = leavesPerRack;
    previousTopology = createTopology();
    history.apply(RouteBatch.of(new ShortestPathRoutes(previousTopology).deriveUpdates(0), 0));
  }

  /** Adds 20 ms to each round trip over the directed links that start with {@code prefix}. */
  static Consumer<Flow> delayLink(String prefix) {
    return flow ->
        flow.durationMs +=
            flow.crossesLink(prefix)
                ? 20 * (2 + Math.getExponent(1 + (double) flow.octets / 14_500))
                : 0;
  }

  static Consumer<Flow> blockLink(String prefix) {
    return flow -> {
      flow.isStalled = flow.crossesLink(prefix);
      flow.isExported = !flow.data.links.getFirst().startsWith(prefix);
    };
  }

  /** Routes around the cables that match {@code pattern} in the feed, but not in the fabric. */
  void withdrawRoutes(String pattern) {
    IntStream.range(0, previousTopology.getLinkCount())
        .mapToObj(previousTopology::getLinkId)
        .filter(id -> id.matches(pattern))
        .forEach(unlistedLinks::add);
    long timeMs =
        AnalysisSettings.DEFAULT.getRoutingToMs(getWindowStartMs() - Windows.LENGTH_MS) + 1;
    history.apply(
        RouteBatch.of(new ShortestPathRoutes(createTopology()).deriveUpdates(timeMs), timeMs));
    unlistedLinks.removeIf(id -> id.matches(pattern));
  }

  long getWindowStartMs() {
    return START_MS + verdicts.size() * Windows.LENGTH_MS;
  }

  /** Returns each alarm change so far, as the link followed by "raised" or the reason. */
  List<String> listAlarmChanges() {
    return verdicts.stream()
        .flatMap(verdict -> verdict.alarmChanges().stream())
        .map(change -> change.link() + " " + (change.reason() == null ? "raised" : change.reason()))
        .toList();
  }

  /** Returns each raised advisory, as its cause followed by its sorted links. */
  List<String> listAdvisories() {
    return verdicts.stream()
        .flatMap(verdict -> verdict.advisoryChanges().stream())
        .filter(change -> change.reason() == null)
        .map(change -> change.cause() + " " + change.links().stream().sorted().toList())
        .toList();
  }

  RedundantFabric runWindows(int windowCount, Consumer<Flow> impairment) {
    for (int window = 0; window < windowCount; window++) {
      List<Flow> flows = IntStream.range(0, flowsPerWindow).mapToObj(_ -> new Flow()).toList();
      flows.forEach(impairment);
      analyzeWindow(flows);
    }
    return this;
  }

  /** Runs up to two minutes, until two windows after the next alarm change. */
  RedundantFabric runUntilAlarmChange(Consumer<Flow> impairment) {
    int changeCount = listAlarmChanges().size();
    for (int window = 0; window < 22 && listAlarmChanges().size() == changeCount; window++) {
      runWindows(1, impairment);
    }
    return runWindows(2, impairment);
  }

  private void analyzeWindow(List<Flow> flows) {
    List<List<byte[]>> batches =
        IntStream.range(0, workerCount).<List<byte[]>>mapToObj(_ -> new ArrayList<>()).toList();
    for (int leaf = 0; leaf < leavesPerRack * RACK_COUNT; leaf++) {
      List<byte[]> messages =
          isDelivered.test(leaf) ? batches.get(leaf % workerCount) : new ArrayList<>();
      for (int second = 0; leaf != unexportedLeaf && second < 5; second++) {
        exportSecond(leaf, getWindowStartMs() + 1000L * second, flows, messages);
      }
      if (sendsPortStatus && verdicts.size() % 2 == 0) {
        messages.add(exportPortStatus(leaf));
      }
    }
    AnalysisSettings settings = AnalysisSettings.DEFAULT;
    history.apply(RouteBatch.of(List.of(), settings.getRoutingToMs(getWindowStartMs())));
    // The detector caches its tables for each instance.
    Topology stated = createTopology();
    Topology topology =
        stated.getContentHash().equals(previousTopology.getContentHash())
            ? previousTopology
            : stated;
    WindowContext context =
        WindowContext.create(
                getWindowStartMs(),
                topology,
                verdicts.isEmpty() ? topology : previousTopology,
                history,
                settings)
            .withMaintenance(
                WindowMaintenance.selectPeriods(maintenance, getWindowStartMs(), settings));
    WindowResult result =
        workerCount == 1
            ? WindowAnalyzer.analyze(context, checkpoint, batches.getFirst())
            : streamedWindows.analyzeWindow(context, history, checkpoint, batches);
    previousTopology = context.topology();
    checkpoint = result.checkpoint();
    verdicts.add(result.verdict());
  }

  /** The octet counters stand still, so the samples say nothing about the load. */
  private byte[] exportPortStatus(int leaf) {
    IpAddress agent = TestFabric.getExporterAddress(leaf);
    int sequence = verdicts.size() / 2;
    FlowMessageWriter writer =
        new FlowMessageWriter()
            .start(
                ExportProtocol.SFLOW5,
                agent.high(),
                agent.low(),
                0,
                1,
                sequence,
                getWindowStartMs());
    Topology topology = previousTopology;
    topology
        .listEgressLinks(topology.findDevice("t" + leaf))
        .forEach(
            port -> {
              int status =
                  downLinks.contains(topology.getLinkId(port >> 1)) ? 0 : InterfaceCounters.UP;
              long speedBps = (long) (1e9 * topology.getSpeedGbps(port >> 1));
              writer.addCounters(
                  new InterfaceCounters(
                      topology.getSourceIfindex(port),
                      sequence,
                      speedBps,
                      status,
                      0,
                      0,
                      0,
                      0,
                      0,
                      0,
                      0,
                      0));
            });
    return writer.finish().toByteArray();
  }

  private void exportSecond(int leaf, long exportTimeMs, List<Flow> flows, List<byte[]> messages) {
    FlowMessageWriter writer = new FlowMessageWriter();
    writer.start(TestFabric.getExporterAddress(leaf), 0, sequences[leaf], exportTimeMs);
    for (Flow flow : flows) {
      if (!flow.isExported || flow.endMs / 1000 + 1 != exportTimeMs / 1000) {
        continue;
      }
      Hop hop = flow.data.hops.getFirst();
      if (isPacketSampled) {
        exportSamples(leaf, flow, writer);
      } else if (hop.leaf == leaf) {
        FlowRecord record =
            TestFabric.createRecord(
                flow.key, flow.isStalled, flow.octets, flow.durationMs, flow.endMs);
        record.ingressIfindex = hop.ingressIfindex;
        record.egressIfindex = hop.egressIfindex;
        if (reportsUnlistedPorts) {
          record.tcpSequence = record.egressIfindex;
          record.ingressIfindex += UNLISTED_IFINDEX_OFFSET;
          record.egressIfindex += UNLISTED_IFINDEX_OFFSET;
        }
        writer.addRecord(record);
      }
    }
    sequences[leaf] += writer.getRecordCount();
    if (writer.getRecordCount() > 0) {
      messages.add(writer.finish().toByteArray());
    }
  }

  private void exportSamples(int leaf, Flow flow, FlowMessageWriter writer) {
    int established = SampleDetails.TCP | SampleDetails.ESTABLISHED;
    for (Hop hop : flow.isAttempt ? flow.data.hops.subList(0, 1) : flow.data.hops) {
      if (hop.leaf == leaf) {
        writer.addRecord(
            flow.isAttempt
                ? createSample(flow, flow.key, hop, 60, SampleDetails.TCP | SampleDetails.SYN)
                : createSample(flow, flow.key, hop, 1500, established | SampleDetails.HAS_PAYLOAD));
      }
    }
    for (Hop hop : flow.acks.hops) {
      if (hop.leaf == leaf && !flow.isAttempt) {
        int ackBytes = (flow.key.source().isIpv4() ? 52 : 72) + (flow.hasSack ? 12 : 0);
        int details = established | (flow.hasSack ? SampleDetails.SACK : 0);
        writer.addRecord(createSample(flow, flow.key.reverse(), hop, ackBytes, details));
      }
    }
  }

  private FlowRecord createSample(Flow flow, FlowKey key, Hop hop, int octets, int details) {
    FlowRecord record = TestFabric.createRecord(key, flow.isAttempt, 0, 0, flow.endMs);
    record.packets = 1;
    record.octets = octets;
    record.startUs = record.endUs;
    record.tcpFlags = flow.isAttempt ? record.tcpFlags : FlowRecord.TCP_ACK;
    record.sampleDetails = hasHeaders ? details : 0;
    record.ingressIfindex = hop.ingressIfindex;
    record.egressIfindex = hop.egressIfindex;
    return record;
  }

  private FlowKey createKey(int source, int destination) {
    IntFunction<IpAddress> getAddress =
        random.nextBoolean()
            ? TestFabric::getHostAddress
            : host -> getPodAddress(host, random.nextInt(100));
    return new FlowKey(
        getAddress.apply(source),
        getAddress.apply(destination),
        1024 + random.nextInt(30_000),
        TestFabric.SERVICE_PORTS[random.nextInt(TestFabric.SERVICE_PORTS.length)],
        6);
  }

  private Path tracePath(int sender, int receiver, FlowKey key) {
    int cable = selectCable("h" + sender, activeCable < 0 ? random.nextInt(2) : activeCable);
    int leaf = getLeaf(sender, cable);
    List<String> links = new ArrayList<>(List.of("h%d-%d up".formatted(sender, cable)));
    int lastLeaf = leaf;
    List<Hop> hops = new ArrayList<>();
    int ingressIfindex = reportIfindex(getHostIfindex(sender, cable));
    if (sender / HOSTS_PER_RACK != receiver / HOSTS_PER_RACK) {
      int seed = statedHash == EcmpHash.OPAQUE ? ~(SPINE_COUNT + leaf) : leaf;
      int spine = Ecmp.selectMember(Ecmp.computeHash(EcmpHash.MURMUR3, seed, key), SPINE_COUNT);
      lastLeaf =
          getLeaf(receiver, Ecmp.selectMember(Ecmp.computeHash(EcmpHash.MURMUR3, ~spine, key), 2));
      String uplink = "t%d-s%d".formatted(leaf, spine);
      String downlink = "t%d-s%d".formatted(lastLeaf, spine);
      int member = selectCable(uplink, random.nextInt(2));
      links.add(uplink + "-" + member + " up");
      int lastMember = selectCable(downlink, random.nextInt(2));
      links.add(downlink + "-" + lastMember + " down");
      hops.add(
          new Hop(leaf, ingressIfindex, reportIfindex(FIRST_UPLINK_IFINDEX + 2 * spine + member)));
      ingressIfindex = reportIfindex(FIRST_UPLINK_IFINDEX + 2 * spine + lastMember);
    }
    int lastCable =
        leavesPerRack == 2 ? lastLeaf % 2 : selectCable("h" + receiver, random.nextInt(2));
    links.add("h%d-%d down".formatted(receiver, lastCable));
    hops.add(new Hop(lastLeaf, ingressIfindex, reportIfindex(getHostIfindex(receiver, lastCable))));
    return new Path(hops, links);
  }

  private int selectCable(String name, int preferred) {
    return downLinks.contains(name + "-" + preferred) ? 1 - preferred : preferred;
  }

  private int reportIfindex(int ifindex) {
    boolean isUnreported =
        ifindex >= FIRST_UPLINK_IFINDEX && (ifindex - FIRST_UPLINK_IFINDEX) / 2 == unreportedSpine;
    return (reportsMembers && !isUnreported) ? ifindex : getLagIfindex(ifindex);
  }

  private int getLeaf(int host, int cable) {
    return host / HOSTS_PER_RACK * leavesPerRack + cable % leavesPerRack;
  }

  Topology createTopology() {
    TopologyBuilder builder = new TopologyBuilder();
    for (int spine = 0; spine < SPINE_COUNT; spine++) {
      builder.addDevice(
          new Device(
              "s" + spine, "spine", "", null, EcmpHash.MURMUR3, ~spine, SamplingMode.NONE, 0));
    }
    SamplingMode mode = isPacketSampled ? SamplingMode.PACKET : SamplingMode.FLOW;
    int samplingInterval = isPacketSampled ? 1024 : 1;
    for (int leaf = 0; leaf < leavesPerRack * RACK_COUNT; leaf++) {
      builder.addDevice(
          new Device(
              "t" + leaf,
              "tor",
              "",
              TestFabric.getExporterAddress(leaf),
              statedHash,
              leaf,
              leaf == unexportedLeaf ? SamplingMode.NONE : mode,
              leaf == unexportedLeaf ? 0 : samplingInterval,
              false,
              isPacketSampled,
              isPacketSampled));
      for (int port = 0; port < 2 * SPINE_COUNT; port++) {
        addLink(
            builder,
            new Link(
                "t%d-s%d-%d".formatted(leaf, port / 2, port % 2),
                "t" + leaf,
                FIRST_UPLINK_IFINDEX + port,
                "s" + port / 2,
                2 + 2 * leaf + port % 2,
                40));
      }
    }
    for (int host = 0; host < HOST_COUNT; host++) {
      builder.addDevice(
          Device.ofHost(
              "h" + host,
              "",
              List.of(
                  Prefix.ofAddress(TestFabric.getHostAddress(host)),
                  new Prefix(getPodAddress(host, 0), 64))));
      for (int cable = 0; cable < 2; cable++) {
        addLink(
            builder,
            new Link(
                "h%d-%d".formatted(host, cable),
                "h" + host,
                1,
                "t" + getLeaf(host, cable),
                getHostIfindex(host, cable),
                10));
      }
    }
    return builder.build();
  }

  private void addLink(TopologyBuilder builder, Link link) {
    if (!unlistedLinks.contains(link.id())) {
      builder.addLink(
          link.withBundles(getLagIfindex(link.aIfindex()), getLagIfindex(link.bIfindex())));
    }
  }

  private static int getHostIfindex(int host, int cable) {
    return 2 + 2 * (host % HOSTS_PER_RACK) + cable;
  }

  private static int getLagIfindex(int ifindex) {
    return FIRST_LAG_IFINDEX + ifindex / 2;
  }

  private static IpAddress getPodAddress(int host, int pod) {
    return new IpAddress(0xfd00L << 48 | host, pod);
  }
}
