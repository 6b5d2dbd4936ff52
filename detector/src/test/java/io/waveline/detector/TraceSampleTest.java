package io.waveline.detector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.IpAddress;
import io.waveline.detector.deficit.DeficitMonitor;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.rounds.CountQuery;
import io.waveline.detector.rounds.CountSummary;
import io.waveline.detector.rounds.ExporterCorrection;
import io.waveline.detector.rounds.HashQuery;
import io.waveline.detector.rounds.LinkCounts;
import io.waveline.detector.rounds.RangeIndex;
import io.waveline.detector.rounds.Round;
import io.waveline.detector.rounds.TraceSample;
import io.waveline.detector.scoring.GroupHistograms;
import io.waveline.detector.scoring.PeerModel;
import io.waveline.detector.scoring.Severity;
import io.waveline.detector.shard.CountScan;
import io.waveline.detector.shard.CounterPool;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.derivation.ShortestPathRoutes;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.hashing.LearnedHashes;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TraceSampleTest {
  /** A message then has about 1,600 records, more than a chunk. */
  private static final int FLOW_COUNT = 48_000;

  private static final TraceSample SAMPLE = new TraceSample(8, 1, 4e6f);
  private static final TraceSample SURGE_SAMPLE = new TraceSample(16, 4, 4e7f);

  private final TestFabric fabric = new TestFabric();
  private final PeerModel peers = new PeerModel();
  private GroupHistograms histograms;
  private WindowContext context = fabric.createContext();
  private Topology topology = context.topology();
  private final List<TestFabric.Flow> flows =
      fabric.createFlows(FLOW_COUNT, flow -> flow.isStalled = flow.key.sourcePort() % 50 == 0);
  private List<List<byte[]>> messagesByRack = exportFlows(flows);

  @Test
  void countsHostLinksAndOutliersExactly() {
    LinkCounts counts = countLinks(SAMPLE, 1);
    for (int host = 0; host < topology.getHostCount(); host++) {
      int source = host;
      assertThat(counts.getExposure(topology.findLink("host" + host), 0, Severity.STALLED))
          .isEqualTo((float) flows.stream().filter(flow -> flow.source == source).count());
    }
    LinkCounts expected = countLinks(TraceSample.ALL_RECORDS, 1);
    for (int link = 0; link < topology.getLinkCount(); link++) {
      for (int channel = 0; channel < (topology.isHostLink(link) ? 2 : 4); channel++) {
        assertThat(counts.getOutlierCount(link, channel, Severity.STALLED))
            .isPositive()
            .isEqualTo(expected.getOutlierCount(link, channel, Severity.STALLED));
      }
    }
  }

  @Test
  void countsTheMultiplicityOfUnreportedHops() {
    fabric.statedHash = EcmpHash.OPAQUE;
    context = fabric.createContext();
    countLinks(TraceSample.ALL_RECORDS, 1);
    peers.learnWindow(histograms, 0);
    LinkCounts counts = countLinks(TraceSample.ALL_RECORDS, 2);
    int link = topology.findLink(TestFabric.getUplinkId(2, 1));
    assertThat(counts.getMultiplicity(link, 0)).isEqualTo(1);
    assertThat(counts.getMultiplicity(link, 2)).isEqualTo(TestFabric.SPINE_COUNT);
  }

  @Test
  void estimatesTheRecordsAndLoadOfCoreLinksWithoutBias() {
    LinkCounts counts = countLinks(SAMPLE, 1);
    LinkCounts expected = countLinks(TraceSample.ALL_RECORDS, 1);
    double errorSum = 0;
    double exposureSum = 0;
    for (int link = topology.getHostCount(); link < topology.getLinkCount(); link++) {
      for (int channel = 0; channel < LinkCounts.CHANNEL_COUNT; channel++) {
        float exposure = expected.getExposure(link, channel, Severity.STALLED);
        double error = counts.getExposure(link, channel, Severity.STALLED) - exposure;
        assertThat(error).isCloseTo(0, within(4 * Math.sqrt(SAMPLE.stride() * exposure)));
        errorSum += error;
        exposureSum += exposure;
      }
      assertThat(counts.getLoadBytes(2 * link))
          .isCloseTo(expected.getLoadBytes(2 * link), withinPercentage(25));
    }
    assertThat(Math.abs(errorSum) / exposureSum).isPositive().isLessThan(0.04);
  }

  @Test
  void estimatesTheExposureOfHostsWithoutBiasDuringARouteChange() {
    countLinks(TraceSample.ALL_RECORDS, 1);
    peers.learnWindow(histograms, 1);
    double unchangedExposure = sumHostExposures(countLinks(SAMPLE, 1));
    TestFabric rerouted = new TestFabric();
    rerouted.avoidSpine(0);
    context = rerouted.createContext();

    double expected = sumHostExposures(countLinks(TraceSample.ALL_RECORDS, 1));
    assertThat(expected).isPositive().isLessThan(0.8 * unchangedExposure);
    assertThat(sumHostExposures(countLinks(SAMPLE, 4))).isCloseTo(expected, withinPercentage(5));
  }

  @Test
  void countsMildOutliersExactlyOnHostLinksAndWithoutBiasOnCoreLinks() {
    // The usual durations vary too little for an eighth of them to be mild outliers.
    Random random = new Random(1);
    messagesByRack =
        exportFlows(
            fabric.createFlows(
                FLOW_COUNT, flow -> flow.durationMs *= Math.exp(random.nextGaussian())));
    countLinks(TraceSample.ALL_RECORDS, 1);
    peers.learnWindow(histograms, 1);
    LinkCounts expected = countLinks(TraceSample.ALL_RECORDS, 1);
    LinkCounts counts = countLinks(SURGE_SAMPLE, 4);

    double errorSum = 0;
    double expectedSum = 0;
    for (int link = 0; link < topology.getLinkCount(); link++) {
      for (int channel = 0; channel < (topology.isHostLink(link) ? 2 : 4); channel++) {
        assertThat(counts.getOutlierCount(link, channel, Severity.MEDIUM))
            .isEqualTo(expected.getOutlierCount(link, channel, Severity.MEDIUM));
        double count = expected.getOutlierCount(link, channel, Severity.MILD);
        double error = counts.getOutlierCount(link, channel, Severity.MILD) - count;
        double variance = topology.isHostLink(link) ? 0 : SURGE_SAMPLE.mildStride() * count;
        assertThat(error).isCloseTo(0, within(4 * Math.sqrt(variance)));
        errorSum += error;
        expectedSum += topology.isHostLink(link) ? 0 : count;
      }
    }
    assertThat(Math.abs(errorSum) / expectedSum).isPositive().isLessThan(0.08);
    assertThat(counts).usingRecursiveComparison().isEqualTo(countLinks(SURGE_SAMPLE, 1));
  }

  /** Half of the records are ACKs, and uplinks fail while the flows last. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void countsEachCableOfAMultihomedHostExactly(int leavesPerRack) {
    Random random = new Random(leavesPerRack);
    topology = new RedundantFabric(leavesPerRack).createTopology();
    long startMs = context.startMs();
    ShortestPathRoutes routes = new ShortestPathRoutes(topology);
    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.of(routes.deriveUpdates(0), 0));
    routes.setLinkState(topology.findLink("t0-s0-0"), false);
    routes.setLinkState(topology.findLink("t0-s0-1"), false);
    history.apply(
        RouteBatch.of(
            routes.deriveUpdates(startMs), AnalysisSettings.DEFAULT.getRoutingToMs(startMs)));
    context = WindowContext.create(startMs, topology, topology, history, AnalysisSettings.DEFAULT);
    messagesByRack =
        Stream.generate(() -> List.of(exportRandomRecords(random))).limit(200).toList();

    LinkCounts expected = countLinks(TraceSample.ALL_RECORDS, 1);
    LinkCounts counts = countLinks(SAMPLE, 3);
    for (int link = 0; link < 2 * topology.getHostLinkCount(); link++) {
      assertThat(counts.getExposure(link >> 1, link & 1, Severity.STALLED))
          .isPositive()
          .isEqualTo(expected.getExposure(link >> 1, link & 1, Severity.STALLED));
      assertThat(counts.getLoadBytes(link)).isEqualTo(expected.getLoadBytes(link));
    }
    assertThat(counts).usingRecursiveComparison().isNotEqualTo(expected);
  }

  /** Returns a message with the flows that one host sends on one of its cables. */
  private byte[] exportRandomRecords(Random random) {
    int cable = 2 * random.nextInt(topology.getHostLinkCount());
    long exportTimeMs = context.startMs() + 1000L * random.nextInt(5);
    IpAddress exporter = topology.getDevice(topology.getTargetDevice(cable)).address();
    FlowMessageWriter writer = new FlowMessageWriter().start(exporter, 0, 0, exportTimeMs);
    for (int count = 0; count < 30; count++) {
      int destination = topology.getSwitchCount() + random.nextInt(topology.getHostCount());
      FlowKey key =
          new FlowKey(
              topology.getHostAddress(topology.getSourceDevice(cable)),
              topology.getHostAddress(destination),
              1024 + random.nextInt(30_000),
              TestFabric.SERVICE_PORTS[0],
              6);
      FlowRecord record =
          TestFabric.createRecord(key, false, 100_000, 10, exportTimeMs - random.nextInt(1000));
      record.octets = random.nextBoolean() ? record.octets : 52 * record.packets;
      record.ingressIfindex = random.nextBoolean() ? topology.getTargetIfindex(cable) : 0;
      writer.addRecord(record);
    }
    return writer.finish().toByteArray();
  }

  private List<List<byte[]>> exportFlows(List<TestFabric.Flow> exported) {
    return IntStream.range(0, TestFabric.RACK_COUNT)
        .mapToObj(rack -> fabric.exportFlows(rack, exported))
        .toList();
  }

  private double sumHostExposures(LinkCounts counts) {
    return IntStream.range(0, 2 * topology.getHostCount())
        .mapToDouble(counts::estimateHostExposure)
        .sum();
  }

  @Test
  void selectsTheSameRecordsOnAnyNumberOfWorkers() {
    assertThat(countLinks(SAMPLE, 4)).usingRecursiveComparison().isEqualTo(countLinks(SAMPLE, 1));
  }

  @Test
  void thinsOnlyLargeWindowsAndSparesLargeRecords() {
    assertThat(TraceSample.select(topology, 2_000_000, 1e5).stride()).isEqualTo(1);
    TraceSample sample = TraceSample.select(topology, 1_000_000_000, 1e5);
    assertThat(TraceSample.select(topology, 20_000_000, 1e5).mildStride()).isEqualTo(1);
    assertThat(sample.mildStride()).isEqualTo(4);
    assertThat(sample.computeWeight(0)).isEqualTo(16);
    assertThat(sample.computeWeight(1e5f)).isEqualTo(16);
    assertThat(sample.computeWeight(1e7f)).isEqualTo(1);
  }

  @Test
  void aSecondSwitchInEachRackKeepsTheStride() {
    assertThat(TraceSample.select(createRack(1), 6_000_000, 1e5).stride()).isEqualTo(4);
    assertThat(TraceSample.select(createRack(2), 6_000_000, 1e5).stride()).isEqualTo(4);
  }

  /** Returns one rack whose switches have 40,000 uplinks each. */
  private static Topology createRack(int switchCount) {
    TopologyBuilder builder = new TopologyBuilder();
    builder.addDevice(Device.ofHost("host", "", IpAddress.ofIpv4(1)));
    for (int index = 0; index <= switchCount; index++) {
      builder.addDevice(
          new Device("s" + index, "tor", "", null, EcmpHash.OPAQUE, 0, SamplingMode.NONE, 0));
    }
    for (int index = 1; index <= switchCount; index++) {
      builder.addLink(new Link("H" + index, "host", index, "s" + index, 1, 10));
      for (int ifindex = 40_000 * index; ifindex < 40_000 * (index + 1); ifindex++) {
        builder.addLink(new Link("U" + ifindex, "s" + index, ifindex, "s0", ifindex, 10));
      }
    }
    return builder.build();
  }

  private LinkCounts countLinks(TraceSample sample, int workerCount) {
    CountQuery query =
        new CountQuery(
            1,
            false,
            new byte[2 * topology.getHostLinkCount()],
            ExporterCorrection.createMap(),
            TestFabric.SERVICE_PORTS,
            peers.createThresholds(),
            new BitSet(),
            new BitSet(),
            new BitSet(),
            false,
            false,
            false,
            0,
            sample,
            new DeficitMonitor().getQuery(),
            new HashQuery(LearnedHashes.EMPTY, 1));

    List<BinaryReader> summaries = new ArrayList<>();
    for (int worker = 0; worker < workerCount; worker++) {
      CountScan scan = new CountScan(context, query, new CounterPool());
      for (int rack = worker; rack < messagesByRack.size(); rack += workerCount) {
        for (byte[] message : messagesByRack.get(rack)) {
          FlowMessage wrapped = new FlowMessage().wrap(message, 0);
          scan.addMessage(wrapped, topology.findSwitch(wrapped.getExporter()));
        }
      }
      summaries.add(new BinaryReader(scan.createSummary().encode()));
    }
    Round.readFrom(summaries);
    CountSummary.readStatistics(summaries);
    List<byte[]> parts = new ArrayList<>();
    List<BinaryReader> localizerParts = new ArrayList<>();
    for (BinaryReader summary : summaries) {
      BinaryWriter localizerPart = new BinaryWriter();
      parts.addAll(CountSummary.splitRows(summary, PartitionLayout.of(topology), localizerPart));
      localizerParts.add(new BinaryReader(localizerPart.toByteArray()));
    }
    histograms = CountSummary.readHistograms(localizerParts);
    return LinkCounts.sumParts(
        RangeIndex.of(topology), parts, sample.stride(), sample.mildStride());
  }
}
