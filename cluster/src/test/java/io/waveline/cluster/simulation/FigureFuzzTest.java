package io.waveline.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.ClusterStateMachine;
import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.common.ContentHash;
import io.waveline.common.Json;
import io.waveline.common.Windows;
import io.waveline.detector.offline.WindowAnalyzer;
import io.waveline.detector.step.WindowResult;
import io.waveline.fabric.Link;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.InterfaceCounters;
import io.waveline.runtime.simulation.Simulation;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import io.waveline.window.verdict.Verdict;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Analyzes a faulty link with extreme speeds, counters and durations, and commits each verdict. No
 * step or state machine throws, and every published figure is finite.
 */
@Tag("integration")
class FigureFuzzTest {
  private static final int RACK_COUNT = 4;
  private static final int FLOW_COUNT = 150;
  private static final int WINDOW_COUNT = 18;
  private static final int ONSET_WINDOW = 10;
  private static final double[] SPEEDS_GBPS = {
    Double.MIN_VALUE, 1e-300, 1e-9, 0.001, 1e9, 1e300, Double.MAX_VALUE
  };
  private static final long[] COUNTS = {
    0, 1, 0xffff_ffffL, Integer.MAX_VALUE, 1L << 50, Long.MAX_VALUE, -1
  };

  private final LeafSpineFabric fabric = new LeafSpineFabric(RACK_COUNT);
  private SplittableRandom random = new SplittableRandom(0);
  private double extremeShare;
  private long faultDelayUs;
  private boolean isHostFault;

  @Test
  void extremeValuesFailNoStepAndNoCommit() {
    int seedCount = Integer.getInteger("fuzz.seeds", 24);
    assertThat(IntStream.range(0, seedCount).filter(seed -> countEvents(seed) > 0))
        .as("seeds with an alarm or advisory")
        .isNotEmpty();
  }

  private long countEvents(int seed) {
    random = new SplittableRandom(seed);
    extremeShare = new double[] {0, 0.001, 0.02, 0.3}[random.nextInt(4)];
    faultDelayUs = new long[] {200_000, 2_000_000, 170_000_000}[random.nextInt(3)];
    isHostFault = random.nextBoolean();
    Topology topology = createTopology();
    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.of(fabric.createInitialRoutes(0), 2 * Simulation.START_WALL_CLOCK_MS));
    ClusterState state = new ClusterState();
    ClusterStateMachine machine =
        new ClusterStateMachine(new Simulation(seed).getMachine("node").start().loop(), state);
    ContentHash hash = ContentHash.of(new byte[0]);
    byte[] checkpoint = {};
    boolean hasCounters = random.nextBoolean();
    for (int window : IntStream.range(0, WINDOW_COUNT).toArray()) {
      long startMs = Simulation.START_WALL_CLOCK_MS + window * Windows.LENGTH_MS;
      List<byte[]> messages =
          IntStream.range(0, RACK_COUNT)
              .mapToObj(rack -> createMessage(rack, window, startMs + 4_000, hasCounters))
              .toList();
      WindowResult result =
          WindowAnalyzer.analyze(
              WindowContext.create(startMs, topology, topology, history, AnalysisSettings.DEFAULT),
              checkpoint,
              messages);
      checkpoint = result.checkpoint();
      Verdict verdict = result.verdict();
      assertThat(Json.MAPPER.writeValueAsString(verdict))
          .as("seed %d", seed)
          .doesNotContain("NaN", "Infinity");
      Command commit =
          new Command.CommitWindow(
              0,
              verdict.window(),
              verdict.alarmChanges(),
              verdict.advisoryChanges(),
              hash,
              hash,
              hash,
              startMs);
      assertThat(machine.apply(commit.encode())).isEqualTo(CommandResult.ACCEPTED);
      machine.restoreSnapshot(machine.takeSnapshot());
    }
    return state.getLastAlarmOffset() + state.getLastAdvisoryOffset();
  }

  private long distortCount(long count) {
    return random.nextDouble() < extremeShare ? COUNTS[random.nextInt(COUNTS.length)] : count;
  }

  private Topology createTopology() {
    Topology plain = fabric.createTopology(0);
    TopologyBuilder builder = new TopologyBuilder();
    IntStream.range(0, plain.getDeviceCount())
        .mapToObj(plain::getDevice)
        .forEach(builder::addDevice);
    double share = new double[] {0, 0.1, 0.5, 1}[random.nextInt(4)];
    for (int index = 0; index < plain.getLinkCount(); index++) {
      Link link = plain.getLink(index);
      double speedGbps =
          random.nextDouble() < share
              ? SPEEDS_GBPS[random.nextInt(SPEEDS_GBPS.length)]
              : link.speedGbps();
      builder.addLink(
          new Link(
              link.id(),
              link.aDevice(),
              link.aIfindex(),
              link.bDevice(),
              link.bIfindex(),
              speedGbps));
    }
    return builder.build();
  }

  private byte[] createMessage(int rack, int window, long exportTimeMs, boolean hasCounters) {
    FlowMessageWriter writer =
        new FlowMessageWriter()
            .start(
                LeafSpineFabric.getExporterAddress(rack),
                0,
                (long) window * FLOW_COUNT,
                exportTimeMs);
    for (int flow = 0; flow < FLOW_COUNT; flow++) {
      int host = random.nextInt(LeafSpineFabric.HOSTS_PER_RACK);
      FlowKey key =
          new FlowKey(
              LeafSpineFabric.getHostAddress(rack, host),
              LeafSpineFabric.getHostAddress(
                  random.nextInt(RACK_COUNT), random.nextInt(LeafSpineFabric.HOSTS_PER_RACK)),
              random.nextInt(65_536),
              random.nextInt(440, 444),
              6);
      boolean isSlow =
          window >= ONSET_WINDOW
              && rack == 0
              && (isHostFault ? host : fabric.selectSpine(rack, key)) == 0;
      FlowRecord record = new FlowRecord().setAddresses(key.source(), key.destination());
      record.sourcePort = key.sourcePort();
      record.destinationPort = key.destinationPort();
      record.protocol = key.protocol();
      record.packets = distortCount(random.nextInt(10, 1_000));
      record.octets = distortCount(1_400 * record.packets);
      record.samplingInterval = (int) distortCount(0);
      record.endUs = 1_000 * exportTimeMs - distortCount(random.nextInt(4_000_000));
      record.startUs =
          record.endUs - distortCount(random.nextInt(10_000, 20_000) + (isSlow ? faultDelayUs : 0));
      writer.addRecord(record);
    }
    for (int ifindex : hasCounters ? List.of(1, 101) : List.<Integer>of()) {
      long octets = distortCount(window * 100_000_000L);
      int packets = (int) distortCount(window * 100_000L);
      int errors = (int) distortCount(0);
      writer.addCounters(
          new InterfaceCounters(
              ifindex,
              window,
              distortCount(25_000_000_000L),
              InterfaceCounters.UP,
              octets,
              packets,
              errors,
              errors,
              octets,
              packets,
              errors,
              errors));
    }
    return writer.finish().toByteArray();
  }
}
