package io.waveline.detector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.ports.LinkPorts;
import io.waveline.detector.ports.PortCollector;
import io.waveline.detector.ports.PortMonitor;
import io.waveline.detector.ports.PortSummary;
import io.waveline.detector.ports.PortTraffic;
import io.waveline.detector.ports.RecordedLoads;
import io.waveline.fabric.Topology;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.InterfaceCounters;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The switch port of a 10 Gbit/s host link, whose 32-bit counters are about to wrap. */
class PortCountersTest {
  private static final int LINK = 3;

  private static final RecordedLoads RECORDED_LOADS =
      new RecordedLoads() {
        @Override
        public double getBaselineUtilization(int directedLink) {
          return 0.004;
        }

        @Override
        public double getWindowUtilization(int directedLink) {
          return 0.004;
        }

        @Override
        public boolean isActive(int link) {
          return true;
        }
      };

  private final Topology topology = new TestFabric().createContext().topology();
  private PortMonitor monitor = new PortMonitor();
  private boolean isCandidate;
  private long timeMs;
  private int sequence = 100;
  private long speedBps = 10_000_000_000L;
  private int status = InterfaceCounters.UP;
  private long octets;
  private int packets = -1_500_000;
  private int errors;
  private int discards = -5;

  /** Sends the sample after 20 s in which each direction had a million packets, at 4% load. */
  private LinkPorts pollPort() {
    timeMs += 20_000;
    octets += 1_000_000_000;
    packets += 1_000_000;
    PortCollector collector = new PortCollector(topology);
    addSample(collector, topology, 2 * LINK + 1);
    BinaryWriter writer = new BinaryWriter();
    collector.createSummary(isCandidate ? new int[] {LINK} : new int[0]).writeTo(writer);
    monitor.writeTo(writer);
    BinaryReader reader = new BinaryReader(writer.toByteArray());
    PortSummary summary = new PortSummary();
    summary.addFrom(reader);
    monitor = PortMonitor.readFrom(reader, 8);
    monitor.advanceWindow(summary, topology, _ -> isCandidate, RECORDED_LOADS, _ -> false, timeMs);
    return monitor.describeLink(LINK, topology, 0);
  }

  private void addSample(PortCollector collector, Topology inventory, int port) {
    int exporter = inventory.getSourceDevice(port);
    FlowMessageWriter message =
        new FlowMessageWriter().start(TestFabric.getExporterAddress(exporter), 0, 0, timeMs);
    message.addCounters(
        new InterfaceCounters(
            inventory.getSourceIfindex(port),
            ++sequence,
            speedBps,
            status,
            octets,
            packets,
            0,
            errors,
            octets,
            packets,
            discards,
            InterfaceCounters.UNAVAILABLE));
    collector.addMessage(message.finish(), exporter);
  }

  @Test
  void errorsLastOnceTheyGrowInTwoIntervals() {
    assertThat(pollPort()).isEqualTo(LinkPorts.UNKNOWN);
    errors += 10_000;
    assertThat(pollPort().lastingErrors()).isEmpty();
    errors += 10_000;
    assertThat(pollPort().lastingErrors().orElseThrow().computeErrorRate())
        .isCloseTo(0.01, withinPercentage(2));
    assertThat(pollPort().lastingErrors()).isEmpty();
  }

  @Test
  void membersOfABundleDoNotExplainEachOthersErrors() {
    Topology bundles = new RedundantFabric(1).createTopology();
    List<Integer> members = List.of(bundles.findLink("t0-s0-0"), bundles.findLink("t0-s0-1"));
    for (int poll = 1; poll <= 4; poll++) {
      timeMs += 20_000;
      octets += 1_000_000_000;
      packets += 1_000_000;
      PortCollector collector = new PortCollector(bundles);
      for (int port = 0; port < bundles.getDirectedLinkCount(); port++) {
        errors = members.contains(port >> 1) ? 10_000 * (poll - 1) : 0;
        speedBps = (long) (1e9 * bundles.getSpeedGbps(port >> 1));
        if (!bundles.isHost(bundles.getSourceDevice(port))) {
          addSample(collector, bundles, port);
        }
      }
      monitor.advanceWindow(
          collector.createSummary(new int[0]),
          bundles,
          _ -> false,
          RECORDED_LOADS,
          _ -> false,
          timeMs);
    }
    assertThat(members)
        .allMatch(link -> monitor.describeLink(link, bundles, 0).lastingErrors().isPresent());
  }

  @Test
  void oldErrorsAndOneBurstDoNotLast() {
    isCandidate = true;
    errors = 5_000_000;
    pollPort();
    assertThat(pollPort().lastingErrors()).isEmpty();
    errors += 10_000;
    assertThat(pollPort().lastingErrors()).isEmpty();
    assertThat(pollPort().lastingErrors()).isEmpty();
  }

  @Test
  void measuresTrafficAcrossAWrapButNotAcrossAReset() {
    isCandidate = true;
    pollPort();
    discards += 1000;
    PortTraffic downlink = pollPort().traffic().get(1).getFirst();
    assertThat(downlink.computeUtilization(10)).isCloseTo(0.04, withinPercentage(1));
    assertThat(downlink.computeDiscardRate().orElseThrow()).isCloseTo(0.001, withinPercentage(1));
    sequence = 0;
    discards = 0;
    assertThat(pollPort().traffic().get(1)).isEmpty();
  }

  @Test
  void countsDiscardsOnlyBetweenTwoWholeSamplesOfTheSendingPort() {
    pollPort();
    isCandidate = true;
    discards += 1000;
    assertThat(pollPort().traffic().get(1).getFirst().discardCount()).isEmpty();
    discards += 1000;
    LinkPorts ports = pollPort();
    assertThat(ports.traffic().get(1).getFirst().discardCount()).hasValue(1000);
    assertThat(ports.traffic().get(0).getFirst().discardCount()).isEmpty();
    discards = InterfaceCounters.UNAVAILABLE;
    pollPort();
    assertThat(pollPort().traffic().get(1).getFirst().discardCount()).isEmpty();
  }

  @Test
  void speedIsReducedOnlyOnAnActivePortThatHadTheInventorySpeed() {
    isCandidate = true;
    speedBps /= 10;
    assertThat(pollPort().reducedSpeed()).isEmpty();
    speedBps *= 10;
    pollPort();
    speedBps /= 10;
    assertThat(pollPort().reducedSpeed()).contains(new LinkPorts.ReducedSpeed(1, timeMs));
    status = InterfaceCounters.ADMIN_UP;
    assertThat(pollPort()).matches(ports -> ports.isDown() && ports.reducedSpeed().isEmpty());
  }

  @Test
  void forgetsAPortThatIsNoLongerReported() {
    isCandidate = true;
    status = 0;
    pollPort();
    monitor.advanceWindow(
        new PortSummary(), topology, _ -> true, RECORDED_LOADS, _ -> false, timeMs + 70_000);
    assertThat(monitor.describeLink(LINK, topology, 0)).isEqualTo(LinkPorts.UNKNOWN);
  }

  @Test
  void knowsTheLoadAtTheFirstSampleOfACandidate() {
    octets = 319_000_000_000L - 500_000_000;
    timeMs = 100_000;
    pollPort();
    isCandidate = true;
    octets += 12_000_000_000L;
    PortTraffic uplink = pollPort().traffic().getFirst().getFirst();
    assertThat(uplink.estimateUtilizationSince(timeMs - 10_000, 0.04, 10))
        .isCloseTo(1, withinPercentage(1));
  }
}
