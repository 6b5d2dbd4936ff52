package io.waveline.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.budget.WorkBudget;
import io.waveline.detector.deficit.DeficitMonitor;
import io.waveline.detector.deficit.DeficitQuery;
import io.waveline.detector.deficit.DeficitSample;
import io.waveline.detector.deficit.DeficitSampler;
import io.waveline.detector.deficit.PacketLoss;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.LinkBundle;
import io.waveline.fabric.tracing.Tracer;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.RecordColumns;
import io.waveline.window.WindowContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacketDeficitTest {
  private static final int PACKET_COUNT = 40;
  private static final int PACKET_OCTETS = 1500;

  private final TestFabric fabric = new TestFabric();
  private final WindowContext trueContext = fabric.createContext();
  private final Topology topology = trueContext.topology();
  private final int lossyLink = 2 * topology.findLink(TestFabric.getUplinkId(1, 2));
  private final Random random = new Random(1);
  private DeficitMonitor monitor = new DeficitMonitor();
  private boolean spinesExport = true;

  /** The record of the switch that a flow reaches over {@code crossedLinks}. */
  private record Export(FlowRecord record, int exporter, List<Integer> crossedLinks, long hash) {
    void removePackets(int packetCount, int packetOctets) {
      record.packets -= packetCount;
      record.octets -= (long) packetCount * packetOctets;
    }
  }

  private static Consumer<Export> dropPackets(Predicate<Export> isBehindLoss) {
    return export ->
        export.removePackets(
            isBehindLoss.test(export) && export.hash % 2 == 0 ? 1 : 0, PACKET_OCTETS);
  }

  private Consumer<Export> dropOnLink(int directedLink) {
    return dropPackets(export -> export.crossedLinks.contains(directedLink));
  }

  private List<Export> exportFlows() {
    Tracer tracer = new Tracer(trueContext.routing());
    List<Export> exports = new ArrayList<>();
    for (TestFabric.Flow flow : fabric.createFlows(600, TestFabric.HEALTHY)) {
      long hash = random.nextLong();
      List<Integer> links = new ArrayList<>();
      for (LinkBundle hop : tracer.traceFlow(flow.key, flow.endMs, flow.endMs).hops()) {
        links.add(hop.directedLinks()[0]);
        int device = topology.getTargetDevice(links.getLast());
        if (topology.getTier(device) == 1 || (spinesExport && !topology.isHost(device))) {
          FlowRecord record =
              new FlowRecord().setAddresses(flow.key.source(), flow.key.destination());
          record.sourcePort = flow.key.sourcePort();
          record.destinationPort = flow.key.destinationPort();
          record.protocol = flow.key.protocol();
          record.packets = PACKET_COUNT;
          record.octets = PACKET_COUNT * PACKET_OCTETS;
          record.endUs = 1000 * (flow.endMs + random.nextInt(-250, 250));
          record.startUs = record.endUs - 5000;
          exports.add(new Export(record, device, List.copyOf(links), hash));
        }
      }
    }
    return exports;
  }

  private byte[] sampleRecords(List<Export> exports, DeficitQuery query) {
    DeficitSampler sampler = new DeficitSampler(topology, query);
    FlowMessageWriter writer =
        new FlowMessageWriter().start(topology.getDevice(0).address(), 0, 0, trueContext.startMs());
    exports.forEach(export -> writer.addRecord(export.record));
    RecordColumns columns = new RecordColumns();
    writer.finish().appendRecords(columns);
    sampler.addRecords(
        columns,
        exports.stream().mapToInt(Export::exporter).toArray(),
        exports.stream().mapToLong(Export::hash).toArray());
    return encode(sampler.getSample()::writeTo);
  }

  private static byte[] encode(Consumer<BinaryWriter> encoder) {
    BinaryWriter writer = new BinaryWriter();
    encoder.accept(writer);
    return writer.toByteArray();
  }

  /** Of the records, a tenth is lost and three tenths come a window later. */
  private List<PacketLoss> findLosses(Consumer<Export> impairment) {
    WindowContext context = fabric.createContext();
    List<PacketLoss> losses = List.of();
    List<Export> delayed = new ArrayList<>();
    for (int window = 0; window < 10; window++) {
      List<Export> delivered = delayed;
      delayed = new ArrayList<>();
      for (Export export : exportFlows()) {
        if (window >= 5) {
          impairment.accept(export);
        }
        int draw = random.nextInt(10);
        if (draw > 0) {
          (draw <= 3 ? delayed : delivered).add(export);
        }
      }
      DeficitSample sample = new DeficitSample();
      sample.addFrom(new BinaryReader(sampleRecords(delivered, monitor.getQuery())));
      losses =
          monitor.advanceWindow(sample, context, new BitSet(), new WorkBudget(context.startMs()));
      monitor = DeficitMonitor.readFrom(new BinaryReader(encode(monitor::writeTo)));
    }
    return losses;
  }

  @ParameterizedTest
  @CsvSource({"MURMUR3, 0, true", "MURMUR3, 0, false", "OPAQUE, 0, true", "MURMUR3, 1, true"})
  void locatesLossUnlessOnlyRacksExportBehindAnUnknownHash(
      EcmpHash statedHash, int seedOffset, boolean hasSpineRecords) {
    fabric.statedHash = statedHash;
    fabric.statedSeedOffset = seedOffset;
    spinesExport = hasSpineRecords;
    List<PacketLoss> losses = findLosses(dropOnLink(lossyLink));
    assertThat(losses).map(PacketLoss::directedLink).containsExactly(lossyLink);
    assertThat(losses.getFirst().alternativeLinks()).isEmpty();
    assertThat(losses.getFirst().lossRate()).isBetween(0.3 / PACKET_COUNT, 0.7 / PACKET_COUNT);
  }

  @Test
  void locatesTwoLossesOnCommonPaths() {
    spinesExport = false;
    int otherLink = 2 * topology.findLink(TestFabric.getUplinkId(4, 2)) + 1;
    assertThat(findLosses(dropOnLink(lossyLink).andThen(dropOnLink(otherLink))))
        .map(PacketLoss::directedLink)
        .containsExactlyInAnyOrder(lossyLink, otherLink);
  }

  @Test
  void singlesOutNoLinkOfAnUnknownPath() {
    spinesExport = false;
    fabric.statedHash = EcmpHash.OPAQUE;
    assertThat(findLosses(dropOnLink(lossyLink)))
        .noneMatch(loss -> loss.alternativeLinks().isEmpty());
  }

  @Test
  void coalescedSegmentsAreNoLoss() {
    assertThat(
            findLosses(
                export ->
                    export.removePackets(export.crossedLinks.contains(lossyLink) ? 30 : 0, 52)))
        .isEmpty();
  }

  @Test
  void slicesThatEndAtOtherPacketsAreNoLoss() {
    assertThat(
            findLosses(
                export ->
                    export.removePackets(
                        export.crossedLinks.contains(lossyLink) ? (int) (export.hash % 4) : 0,
                        PACKET_OCTETS)))
        .isEmpty();
  }

  @Test
  void packetsThatALaterSwitchCountsAreNoLoss() {
    assertThat(findLosses(dropPackets(export -> export.crossedLinks.getLast() == lossyLink)))
        .isEmpty();
  }

  @Test
  void meterThatMissesPacketsOfAllLinksIsNoLossyLink() {
    int rack = topology.findDevice("rack3");
    assertThat(findLosses(dropPackets(export -> export.exporter == rack))).isEmpty();
  }

  @Test
  void lossOfOneHostsPacketsIsNoLossyLink() {
    assertThat(
            findLosses(
                dropPackets(
                    export ->
                        export.crossedLinks.size() > 1 && export.crossedLinks.getFirst() == 0)))
        .isEmpty();
  }

  @Test
  void burstsTowardOneHostThatOverflowOneLinkAreNoLossyLink() {
    var receiver = topology.getDevice(topology.findDevice("host6")).address();
    assertThat(
            findLosses(
                export ->
                    export.removePackets(
                        export.crossedLinks.contains(lossyLink ^ 1)
                                && export.record.getDestinationAddress().equals(receiver)
                            ? 3
                            : 0,
                        PACKET_OCTETS)))
        .isEmpty();
  }

  @Test
  void onlyProbesWhileNoRecordsMatch() {
    findLosses(export -> export.record.sourcePort = random.nextInt(65_536));
    assertThat(encode(monitor::writeTo)).hasSizeLessThan(12_000);
  }

  @Test
  void truncatedSampleDependsNeitherOnOrderNorOnWorkers() {
    List<Export> exports = exportFlows();
    DeficitSample merged = new DeficitSample();
    for (List<Export> part :
        List.of(exports.subList(700, exports.size()), exports.subList(0, 700).reversed())) {
      merged.addFrom(new BinaryReader(sampleRecords(part, monitor.getQuery())));
    }
    assertThat(encode(merged::writeTo)).isEqualTo(sampleRecords(exports, monitor.getQuery()));
  }
}
