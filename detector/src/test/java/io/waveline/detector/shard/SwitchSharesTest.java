package io.waveline.detector.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.detector.shard.SwitchShares.Share;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.WindowWorker;
import io.waveline.fabric.Device;
import io.waveline.fabric.EcmpHash;
import io.waveline.fabric.Link;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TopologyBuilder;
import io.waveline.fabric.derivation.ShortestPathRoutes;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.WindowContext;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A host has a cable to each of t0 and t1, which are below four spines. */
class SwitchSharesTest {
  private static final int SPINE_COUNT = 4;
  private static final IpAddress EXPORTER = IpAddress.parse("172.16.0.1");

  private final Topology topology = createTopology();

  @ParameterizedTest
  @CsvSource({
    "t2, 1, 0, 0.5",
    "t2, 1, 3, 0.875",
    "t2, 1, 4, 1",
    "t0, 1, 0, 1",
    "s0, 0, 3, 0.5",
    "s0, 0, 4, 1"
  })
  void dividesLikeTheRoutesWhileUplinksOfTheSecondSwitchAreDrained(
      String exporter, int direction, int drainedCount, double expectedFraction) {
    ShortestPathRoutes routes = new ShortestPathRoutes(topology);
    for (int spine = 0; spine < drainedCount; spine++) {
      routes.setLinkState(topology.findLink("t1-s" + spine), false);
    }
    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.of(routes.deriveUpdates(0), 0));

    List<Share> shares =
        new SwitchShares(history.getView(topology, 0, 0))
            .listShares(topology.findDevice("host"), direction, topology.findDevice(exporter));

    assertThat(shares).contains(new Share(topology.findDevice("t0"), expectedFraction));
    assertThat(shares.stream().mapToDouble(Share::fraction).sum()).isEqualTo(1);
  }

  /** P2: a worker counts before the routes of the window's end are known. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesTheOfflineAnswersIfADrainArrivesAfterTheModel(boolean isRecordCountedEarly) {
    long startMs = 1_799_000_000_000L;
    AnalysisSettings settings = AnalysisSettings.DEFAULT;
    ShortestPathRoutes routes = new ShortestPathRoutes(topology);
    RoutingHistory history = new RoutingHistory();
    history.apply(RouteBatch.of(routes.deriveUpdates(0), startMs + 3_000));
    WindowContext partialContext =
        WindowContext.createPartial(startMs, topology, topology, history, settings);
    for (int spine = 0; spine < SPINE_COUNT - 1; spine++) {
      routes.setLinkState(topology.findLink("t1-s" + spine), false);
    }
    history.apply(
        RouteBatch.of(routes.deriveUpdates(startMs + 4_000), settings.getRoutingToMs(startMs)));
    WindowContext context = WindowContext.create(startMs, topology, topology, history, settings);
    byte[] batch = encodeOutsideRecords(startMs);

    InProcessStep step = new InProcessStep(context, new byte[0]);
    WindowWorker worker = new WindowWorker(partialContext, new CounterPool());
    worker.setModel(step.getModel());
    // A full chunk is counted at once.
    worker.addBatch(isRecordCountedEarly ? batch : new byte[0]);
    worker.setContext(context);
    worker.addBatch(batch);

    WindowWorker offlineWorker = new WindowWorker(context, List.of(batch));
    while (!step.isDone()) {
      byte[] expected = offlineWorker.answer(step.getQuery());
      assertThat(worker.answer(step.getQuery())).isEqualTo(expected);
      step.accept(List.of(expected));
    }
  }

  private static byte[] encodeOutsideRecords(long exportTimeMs) {
    FlowMessageWriter writer = new FlowMessageWriter().start(EXPORTER, 0, 0, exportTimeMs);
    FlowRecord record =
        new FlowRecord().setAddresses(IpAddress.parse("192.0.2.1"), IpAddress.parse("10.0.0.1"));
    record.protocol = 6;
    record.packets = 1_000;
    record.octets = 1_400_000;
    record.endUs = 1_000 * exportTimeMs;
    record.startUs = record.endUs - 1_000_000;
    for (int index = 0; index <= FlowBatch.CAPACITY; index++) {
      record.sourcePort = 10_000 + index;
      writer.addRecord(record);
    }
    return writer.finish().toByteArray();
  }

  private static Topology createTopology() {
    TopologyBuilder builder = new TopologyBuilder();
    for (String name : List.of("t0", "t1", "t2", "s0", "s1", "s2", "s3")) {
      IpAddress address = name.equals("t2") ? EXPORTER : null;
      builder.addDevice(
          new Device(name, "switch", "", address, EcmpHash.MURMUR3, 0, SamplingMode.NONE, 0));
    }
    for (int rack = 0; rack < 3; rack++) {
      for (int spine = 0; spine < SPINE_COUNT; spine++) {
        builder.addLink(
            new Link(
                "t" + rack + "-s" + spine, "t" + rack, 10 + spine, "s" + spine, 1 + rack, 100));
      }
    }
    return builder
        .addDevice(Device.ofHost("host", "", IpAddress.parse("10.0.0.1")))
        .addDevice(Device.ofHost("peer", "", IpAddress.parse("10.0.0.2")))
        .addLink(new Link("host-0", "host", 1, "t0", 1, 25))
        .addLink(new Link("host-1", "host", 2, "t1", 1, 25))
        .addLink(new Link("peer-0", "peer", 1, "t2", 1, 25))
        .build();
  }
}
