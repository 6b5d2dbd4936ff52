package io.waveline.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.common.Windows;
import io.waveline.detector.offline.WindowAnalyzer;
import io.waveline.detector.step.WindowResult;
import io.waveline.detector.step.WindowWorker;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.forwarding.Ecmp;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.RegionSet;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Maintenance;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.WindowMaintenance;
import io.waveline.window.verdict.InputProblem;
import io.waveline.window.verdict.Signature;
import io.waveline.window.verdict.Verdict;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToIntBiFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** A leaf-spine fabric with synthetic traffic, analyzed one window at a time. */
final class TestFabric {
  static final int RACK_COUNT = 6;
  static final int HOSTS_PER_RACK = 6;
  static final int SPINE_COUNT = 4;
  static final int FIRST_IDLE_IFINDEX = 200;
  static final int[] SERVICE_PORTS = {61_000, 2049, 80};
  static final Consumer<Flow> HEALTHY = _ -> {};

  /** The windows whose flows start over 10 s apart, and over 30 s, which blocking needs. */
  static final int ALARM_WINDOWS = 3;

  static final int BLOCKING_ALARM_WINDOWS = 7;

  /** The windows after which an impairment that everyday load imitates is confirmed. */
  static final int LONG_LASTING_WINDOWS = 123;

  private static final long START_MS = 1_800_000_000_000L;
  private static final int FLOWS_PER_WINDOW = 1500;
  private static final int FIRST_UPLINK_IFINDEX = 101;

  /** How the inventory describes the racks' hashes; they use {@link #rackHash}. */
  EcmpHash statedHash = EcmpHash.MURMUR3;

  /** Murmur3, seeded by the rack's index. An opaque rack's seed is too large to be learned. */
  ToIntBiFunction<Integer, FlowKey> rackHash =
      (rack, key) ->
          Ecmp.computeHash(EcmpHash.MURMUR3, statedHash == EcmpHash.OPAQUE ? ~rack : rack, key);

  boolean isEcmpVerified;
  int statedSeedOffset;
  String spineRegion = "";
  int[] destinationPorts = SERVICE_PORTS;

  /** Makes each flow a response, from one of {@link #destinationPorts}. */
  boolean hasServiceSourcePorts;

  Predicate<Flow> isGenerated = _ -> true;
  boolean reportsInterfaces = true;
  boolean spinesExport;
  SamplingMode samplingMode = SamplingMode.FLOW;
  int samplingInterval = 1;

  /** What the inventory states of spines that do not export. */
  SamplingMode silentSpineMode = SamplingMode.NONE;

  /** Whether the inventory marks the racks' intervals and the uplinks' speeds as verified. */
  boolean isVerified;

  int workerCount = 1;
  Parallelism parallelism = Parallelism.NONE;
  AnalysisSettings settings = AnalysisSettings.DEFAULT;

  /** Multiplies the speeds in the inventory. */
  double speedFactor = 1;

  /** An uplink whose speed the inventory divides by 900. */
  String understatedLink = "";

  /** How the racks export a record. */
  RecordExport rackExport = (_, record, writer) -> writer.addRecord(record);

  ToIntFunction<Flow> exportingRack = flow -> flow.source / HOSTS_PER_RACK;

  /** The ingress interface that every record of a flow reports, or 0. */
  ToIntFunction<Flow> ingressIfindex = _ -> 0;

  /** Whether any message reaches the analysis. */
  boolean isDelivered = true;

  /** A rack whose records are not delivered, or -1. */
  int silentRack = -1;

  /** A rack that the inventory lists without export, or -1. */
  int unexportedRack = -1;

  /** A rack whose hardware has its next hops in the reverse of the stated order, or -1. */
  int reversedRack = -1;

  /** The number of idle hosts in the first rack, which shifts the indexes of all other links. */
  int idleHostCount;

  /** Whether the inventory has the hosts and their links. */
  boolean listsHosts = true;

  /** A link that is left out of the inventory. */
  String removedLink = "";

  /** The name in the inventory of each rack's port to a spine. */
  IntFunction<String> uplinkName = _ -> "";

  /** The same for the port to a host. */
  IntFunction<String> hostPortName = _ -> "";

  int hostLinkIdOffset;

  /** Whether the inventory also gives each host a lower address, without routes or traffic. */
  boolean hasManagementAddresses;

  /** Follows the id of each uplink in the inventory. */
  String uplinkIdSuffix = "";

  /** By uplink: the id that the inventory has instead, without the suffix. */
  final Map<String, String> idOverrides = new HashMap<>();

  final List<Maintenance> maintenance = new ArrayList<>();
  final List<Verdict> verdicts = new ArrayList<>();
  final List<Flow> extraFlows = new ArrayList<>();

  /** Further messages of the first rack in the next window. */
  final List<byte[]> extraMessages = new ArrayList<>();

  byte[] checkpoint = {};

  final Random random = new Random(7);
  private final Random deliveryRandom = new Random(8);
  final StreamedWindows streamedWindows = new StreamedWindows();
  private final RoutingHistory history = new RoutingHistory();
  private final List<RouteUpdate> pendingRoutes = new ArrayList<>();
  private final int[][] spinesByRack = new int[RACK_COUNT][];
  private final long[] sequences = new long[RACK_COUNT + SPINE_COUNT];
  private Topology previousTopology;

  /** Adds any number of versions of a rack's record to its message. */
  interface RecordExport {
    void exportRecord(int rack, FlowRecord record, FlowMessageWriter writer);
  }

  /** A flow that a test can change before it is exported. */
  final class Flow {
    final int source;
    final int destination;
    final FlowKey key;
    long octets = (long) (200_000 * Math.exp(random.nextGaussian()));
    double durationMs = (0.2 + (double) octets / 125_000) * Math.exp(0.3 * random.nextGaussian());
    long endMs = getWindowStartMs() + random.nextInt(5000) - 1000;
    boolean isStalled;

    /** The packets that the rack counts and the spine does not. */
    long lostPacketCount;

    Flow(int source, int destination) {
      this.source = source;
      this.destination = destination;
      int clientPort = 1024 + random.nextInt(30_000);
      int servicePort = destinationPorts[random.nextInt(destinationPorts.length)];
      key =
          new FlowKey(
              getHostAddress(source),
              getHostAddress(destination),
              hasServiceSourcePorts ? servicePort : clientPort,
              hasServiceSourcePorts ? clientPort : servicePort,
              6);
    }

    boolean hasHost(int host) {
      return source == host || destination == host;
    }

    boolean sendsDataOver(String link) {
      return listLinks(source, destination, key).contains(link);
    }

    /** Returns whether the data or the ACKs cross {@code uplink} toward its rack. */
    boolean crossesDownward(String uplink) {
      return listLinks(source, destination, key).getLast().equals(uplink)
          || listLinks(/* source= */ destination, /* destination= */ source, key.reverse())
              .getLast()
              .equals(uplink);
    }

    boolean crosses(String link) {
      return sendsDataOver(link) || sendsAcksOver(link);
    }

    boolean sendsAcksOver(String link) {
      return listLinks(/* source= */ destination, /* destination= */ source, key.reverse())
          .contains(link);
    }
  }

  TestFabric() {
    for (int rack = 0; rack < RACK_COUNT; rack++) {
      routeRack(rack, -1, START_MS - 600_000);
      for (int spine = 0; spine < SPINE_COUNT; spine++) {
        pendingRoutes.add(
            new RouteUpdate(
                START_MS - 600_000,
                "spine" + spine,
                Prefix.containing(getHostAddress(rack * HOSTS_PER_RACK), 24),
                new int[] {rack + 1}));
      }
    }
  }

  static String getUplinkId(int rack, int spine) {
    return "rack" + rack + "-spine" + spine;
  }

  /** Returns a fault of {@code link}. One factor on all flows of a host gets only an advisory. */
  static Consumer<Flow> slowLink(String link) {
    return link.startsWith("host")
        ? delayFlows(flow -> flow.crosses(link))
        : slowFlows(flow -> flow.crosses(link));
  }

  /** Adds 20 ms to each round trip of the handshake and of slow start. */
  static Consumer<Flow> delayFlows(Predicate<Flow> isDelayed) {
    return delayFlows(20, isDelayed);
  }

  /** Adds {@code delayMs} to each round trip of the handshake and of slow start. */
  static Consumer<Flow> delayFlows(double delayMs, Predicate<Flow> isDelayed) {
    return flow ->
        flow.durationMs +=
            isDelayed.test(flow)
                ? delayMs * (2 + Math.getExponent(1 + (double) flow.octets / 14_500))
                : 0;
  }

  static Consumer<Flow> slowFlows(Predicate<Flow> isSlow) {
    return flow -> flow.durationMs *= isSlow.test(flow) ? 10 : 1;
  }

  /** Replaces the checkpoint by one that a release wrote after the same windows. */
  void loadCheckpoint(String resourceName) throws IOException {
    try (InputStream file = new GZIPInputStream(getClass().getResourceAsStream(resourceName))) {
      checkpoint = file.readAllBytes();
    }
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

  /** Returns the links of each confirmed advisory so far, joined by commas. */
  List<String> listConfirmedLinks() {
    return listConfirmedLinks(verdicts);
  }

  static List<String> listConfirmedLinks(List<Verdict> verdicts) {
    return verdicts.stream()
        .flatMap(verdict -> verdict.advisoryChanges().stream())
        .filter(change -> Boolean.TRUE.equals(change.confirmed()))
        .map(change -> String.join(",", change.links()))
        .toList();
  }

  /** Asserts that {@code link} has the only confirmed advisory, and that no link has an alarm. */
  void assertOnlyConfirmed(String link) {
    assertThat(listConfirmedLinks()).as("confirmed advisories").containsExactly(link);
    assertThat(listAlarmChanges()).as("alarms").isEmpty();
  }

  /** Asserts one alarm for an uplink, or one confirmed advisory for a host's only link. */
  void assertPaged(String link) {
    if (link.startsWith("host")) {
      assertOnlyConfirmed(link);
    } else {
      assertThat(listAlarmChanges()).as("alarms").containsExactly(link + " raised");
    }
  }

  /**
   * Raises an alarm wherever the default policy confirms an advisory. A test of an open alarm can
   * then use any link and fault.
   */
  TestFabric promoteConfirmedFaults() {
    return promoteSignatures(Signature.values());
  }

  TestFabric promoteSignatures(Signature... signatures) {
    settings =
        AnalysisSettings.withDefaults(
            null, null, null, null, settings.modelLagWindows(), List.of(signatures));
    return this;
  }

  /** Asserts an unconfirmed {@code suspected_fault} of {@code link}, and that nothing has paged. */
  void assertOnlySuspected(String link) {
    assertThat(AdvisoryTest.listAdvisoryChanges(this))
        .last()
        .isEqualTo("SUSPECTED_FAULT [" + link + "] raised");
    assertThat(listConfirmedLinks()).as("confirmed advisories").isEmpty();
    assertThat(listAlarmChanges()).as("alarms").isEmpty();
  }

  /** Returns the subjects of the latest window's input problem of {@code kind}. */
  List<String> listProblemSubjects(InputProblem.Kind kind) {
    return verdicts.getLast().details().diagnostics().inputProblems().stream()
        .filter(problem -> problem.kind() == kind)
        .flatMap(problem -> problem.subjects().stream())
        .map(InputProblem.Subject::name)
        .toList();
  }

  /** Routes a rack around one spine, or over all for -1, from the middle of the next window. */
  void drainUplink(int rack, int spine) {
    routeRack(rack, spine, getWindowStartMs() + 2500);
    setSpineRouteStated(spine, rack, false);
  }

  /**
   * Withdraws or restores a rack's routes in both directions in the feed, but not in the fabric.
   */
  void setRackRoutesStated(int rack, boolean isStated) {
    long timeMs = getWindowStartMs() + 2500;
    int[] uplinks =
        IntStream.range(0, isStated ? SPINE_COUNT : 0)
            .map(spine -> FIRST_UPLINK_IFINDEX + spine)
            .toArray();
    pendingRoutes.add(new RouteUpdate(timeMs, "rack" + rack, Prefix.parse("0.0.0.0/0"), uplinks));
    for (int spine = 0; spine < SPINE_COUNT; spine++) {
      setSpineRouteStated(spine, rack, isStated);
    }
  }

  /** Reverses the order of a rack's next hops in the feed, but not in the fabric. */
  void stateReversedUplinks(int rack) {
    int[] uplinks =
        IntStream.rangeClosed(1, SPINE_COUNT)
            .map(position -> FIRST_UPLINK_IFINDEX + SPINE_COUNT - position)
            .toArray();
    pendingRoutes.add(
        new RouteUpdate(
            getWindowStartMs() + 2500, "rack" + rack, Prefix.parse("0.0.0.0/0"), uplinks));
  }

  /** Reverts {@link #drainUplink} from the middle of the next window. */
  void undrainUplink(int rack, int spine) {
    routeRack(rack, -1, getWindowStartMs() + 2500);
    setSpineRouteStated(spine, rack, true);
  }

  /** Withdraws or restores a spine's route to a rack in the feed, but not in the fabric. */
  void setSpineRouteStated(int spine, int rack, boolean isStated) {
    Prefix prefix = Prefix.containing(getHostAddress(rack * HOSTS_PER_RACK), 24);
    pendingRoutes.add(
        new RouteUpdate(
            getWindowStartMs() + 2500,
            "spine" + spine,
            prefix,
            isStated ? new int[] {rack + 1} : new int[0]));
  }

  /** Makes the routes of a region unknown, or known again, from the middle of the next window. */
  void setFeedExpired(String region, boolean isExpired) {
    history.setFeedExpired(RegionSet.ofFeed(List.of(region)), getWindowStartMs() + 2500, isExpired);
  }

  void markRoutesUnknown(String device) {
    pendingRoutes.add(
        RouteUpdate.createMark(RouteUpdate.Kind.UNKNOWN, getWindowStartMs() + 2500, device));
  }

  /** Routes all racks around a spine, which keeps its own routes. */
  void avoidSpine(int spine) {
    for (int rack = 0; rack < RACK_COUNT; rack++) {
      routeRack(rack, spine, getWindowStartMs() + 2500);
    }
  }

  TestFabric runWindows(int windowCount, Consumer<Flow> impairment) {
    for (int window = 0; window < windowCount; window++) {
      analyzeWindow(createFlows(FLOWS_PER_WINDOW, impairment));
    }
    return this;
  }

  List<Flow> createFlows(int flowCount, Consumer<Flow> impairment) {
    List<Flow> flows = new ArrayList<>(extraFlows);
    extraFlows.clear();
    int hostCount = RACK_COUNT * HOSTS_PER_RACK;
    for (int index = 0; index < flowCount; index++) {
      int source = random.nextInt(hostCount);
      flows.add(new Flow(source, (source + 1 + random.nextInt(hostCount - 1)) % hostCount));
    }
    flows.removeIf(isGenerated.negate());
    flows.forEach(impairment);
    return flows;
  }

  private void analyzeWindow(List<Flow> flows) {
    List<List<byte[]>> batches =
        IntStream.range(0, workerCount).<List<byte[]>>mapToObj(_ -> new ArrayList<>()).toList();
    for (int exporter = 0; exporter < sequences.length; exporter++) {
      List<byte[]> messages = exportFlows(exporter, flows);
      messages.addAll(extraMessages);
      extraMessages.clear();
      Collections.shuffle(messages, workerCount == 1 ? new Random(0) : deliveryRandom);
      if (isDelivered && exporter != silentRack) {
        batches.get(deliveryRandom.nextInt(workerCount)).addAll(messages);
      }
    }
    WindowContext context = createContext();
    WindowResult result =
        workerCount == 1
            ? new WindowAnalyzer(parallelism)
                .analyzeWindow(context, checkpoint, batches, WindowWorker::addBatch)
            : streamedWindows.analyzeWindow(context, history, checkpoint, batches);
    previousTopology = context.topology();
    checkpoint = result.checkpoint();
    verdicts.add(result.verdict());
  }

  WindowContext createContext() {
    history.apply(
        RouteBatch.of(List.copyOf(pendingRoutes), settings.getRoutingToMs(getWindowStartMs())));
    pendingRoutes.clear();
    Topology topology = createTopology();
    return WindowContext.create(
            getWindowStartMs(),
            topology,
            previousTopology == null ? topology : previousTopology,
            history,
            settings)
        .withMaintenance(
            WindowMaintenance.selectPeriods(maintenance, getWindowStartMs(), settings));
  }

  /** Exporters are the racks, then the spines. Each sends one message a second. */
  List<byte[]> exportFlows(int exporter, List<Flow> flows) {
    List<byte[]> messages = new ArrayList<>();
    FlowMessageWriter writer = new FlowMessageWriter();
    for (int second = 0; second < 5 && (exporter < RACK_COUNT || spinesExport); second++) {
      long exportTimeMs = getWindowStartMs() + 1000L * second;
      writer.start(getExporterAddress(exporter), 0, sequences[exporter], exportTimeMs);
      for (Flow flow : flows) {
        int rack = flow.source / HOSTS_PER_RACK;
        int targetRack = flow.destination / HOSTS_PER_RACK;
        if (Math.floorDiv(flow.endMs, 1000) + 1 != exportTimeMs / 1000) {
          continue;
        }
        int spine = selectSpine(rack, flow.key);
        if (exporter == exportingRack.applyAsInt(flow)) {
          rackExport.exportRecord(
              rack,
              createRecord(flow, rack == targetRack ? 0 : FIRST_UPLINK_IFINDEX + spine),
              writer);
        } else if (exporter == RACK_COUNT + spine && rack != targetRack) {
          FlowRecord record = createRecord(flow, targetRack + 1);
          record.packets -= flow.lostPacketCount;
          record.octets -= 1450 * flow.lostPacketCount;
          writer.addRecord(record);
        }
      }
      sequences[exporter] += writer.getRecordCount();
      messages.add(writer.finish().toByteArray());
    }
    return messages;
  }

  static FlowRecord createRecord(
      FlowKey key, boolean isStalled, long octets, double durationMs, long endMs) {
    FlowRecord record = new FlowRecord().setAddresses(key.source(), key.destination());
    record.sourcePort = key.sourcePort();
    record.destinationPort = key.destinationPort();
    record.protocol = key.protocol();
    record.tcpFlags = isStalled ? 0x02 : 0x1b;
    record.octets = isStalled ? 180 : octets;
    record.packets = isStalled ? 3 : 2 + octets / 1450;
    record.timeResolutionUs = FlowRecord.MICROSECONDS;
    record.endUs = endMs * 1000;
    record.startUs = record.endUs - (long) (1000 * (isStalled ? 3000 : durationMs));
    return record;
  }

  private FlowRecord createRecord(Flow flow, int egressIfindex) {
    FlowRecord record =
        createRecord(flow.key, flow.isStalled, flow.octets, flow.durationMs, flow.endMs);
    record.ingressIfindex = ingressIfindex.applyAsInt(flow);
    record.egressIfindex = reportsInterfaces ? egressIfindex : 0;
    return record;
  }

  private List<String> listLinks(int source, int destination, FlowKey key) {
    int rack = source / HOSTS_PER_RACK;
    int targetRack = destination / HOSTS_PER_RACK;
    List<String> links = new ArrayList<>(List.of("host" + source, "host" + destination));
    if (rack != targetRack) {
      links.addAll(
          List.of(
              getUplinkId(rack, selectSpine(rack, key)),
              getUplinkId(targetRack, selectSpine(rack, key))));
    }
    return links;
  }

  private int selectSpine(int rack, FlowKey key) {
    int[] spines = spinesByRack[rack];
    int index = Ecmp.selectMember(rackHash.applyAsInt(rack, key), spines.length);
    return spines[rack == reversedRack ? spines.length - 1 - index : index];
  }

  private void routeRack(int rack, int drainedSpine, long timeMs) {
    spinesByRack[rack] =
        IntStream.range(0, SPINE_COUNT).filter(spine -> spine != drainedSpine).toArray();
    pendingRoutes.add(
        new RouteUpdate(
            timeMs,
            "rack" + rack,
            Prefix.parse("0.0.0.0/0"),
            IntStream.of(spinesByRack[rack]).map(spine -> FIRST_UPLINK_IFINDEX + spine).toArray()));
  }

  Topology createTopology() {
    TopologyBuilder builder = new TopologyBuilder();
    for (int spine = 0; spine < SPINE_COUNT; spine++) {
      builder.addDevice(
          new Device(
              "spine" + spine,
              "spine",
              spineRegion,
              getExporterAddress(RACK_COUNT + spine),
              EcmpHash.MURMUR3,
              0,
              spinesExport ? SamplingMode.FLOW : silentSpineMode,
              spinesExport || silentSpineMode != SamplingMode.NONE ? 1 : 0));
    }
    for (int rack = 0; rack < RACK_COUNT; rack++) {
      builder.addDevice(
          new Device(
              "rack" + rack,
              "tor",
              "",
              getExporterAddress(rack),
              statedHash,
              rack + statedSeedOffset,
              rack == unexportedRack ? SamplingMode.NONE : samplingMode,
              rack == unexportedRack ? 0 : samplingInterval,
              isEcmpVerified,
              isVerified,
              isVerified));
      for (int spine = 0; spine < SPINE_COUNT; spine++) {
        if (!getUplinkId(rack, spine).equals(removedLink)) {
          builder.addLink(
              new Link(
                  idOverrides.getOrDefault(
                      getUplinkId(rack, spine), getUplinkId(rack, spine) + uplinkIdSuffix),
                  "rack" + rack,
                  FIRST_UPLINK_IFINDEX + spine,
                  "spine" + spine,
                  rack + 1,
                  40 * speedFactor / (getUplinkId(rack, spine).equals(understatedLink) ? 900 : 1),
                  uplinkName.apply(spine),
                  "",
                  isVerified));
        }
      }
    }
    for (int host = 0; listsHosts && host < RACK_COUNT * HOSTS_PER_RACK; host++) {
      builder.addDevice(
          Device.ofHost(
              "host" + host,
              "",
              Stream.of(getHostAddress(host), IpAddress.ofIpv4((9 << 24) + host))
                  .limit(hasManagementAddresses ? 2 : 1)
                  .map(Prefix::ofAddress)
                  .toList()));
      builder.addLink(
          new Link(
              "host" + (host + hostLinkIdOffset),
              "host" + host,
              1,
              "rack" + host / HOSTS_PER_RACK,
              host % HOSTS_PER_RACK + 1,
              10 * speedFactor,
              "",
              hostPortName.apply(host),
              false));
    }
    for (int index = 0; index < idleHostCount; index++) {
      builder.addDevice(
          Device.ofHost(
              "idle" + index,
              "",
              IpAddress.ofIpv4((10 << 24) + 100 + index % 100 + ((index / 100) << 16))));
      builder.addLink(
          new Link("idle" + index, "idle" + index, 1, "rack0", FIRST_IDLE_IFINDEX + index, 10));
    }
    return builder.build();
  }

  static IpAddress getExporterAddress(int exporter) {
    return IpAddress.ofIpv4((11 << 24) + exporter + 1);
  }

  static IpAddress getHostAddress(int host) {
    return IpAddress.ofIpv4((10 << 24) + host / HOSTS_PER_RACK * 256 + host % HOSTS_PER_RACK + 1);
  }
}
