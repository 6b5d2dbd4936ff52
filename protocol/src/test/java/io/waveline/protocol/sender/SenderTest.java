package io.waveline.protocol.sender;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.common.IpAddress;
import io.waveline.common.Windows;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.flow.FlowMessage;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.flow.MessageId;
import io.waveline.protocol.Frame.Outcome;
import io.waveline.protocol.client.ModelCluster;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.Environment;
import io.waveline.runtime.simulation.SimulatedMachine;
import io.waveline.runtime.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SenderTest {
  private static final long START_MS = Simulation.START_WALL_CLOCK_MS;
  private static final int SECOND_COUNT = 40;
  private static final int EXPORTER_COUNT = 12;
  private static final int MESSAGE_COUNT = SECOND_COUNT * EXPORTER_COUNT;

  /** A model cluster whose first attempt has one shard on each of its first two nodes. */
  private static final class Scenario {
    final Simulation simulation;
    final ModelCluster cluster = new ModelCluster(0);
    final List<Endpoint> nodes;

    Scenario(long seed, int nodeCount) {
      simulation = new Simulation(seed);
      nodes =
          IntStream.range(0, nodeCount).mapToObj(index -> new Endpoint("node" + index, 1)).toList();
      nodes.forEach(this::startNode);
      cluster.startAttempt(nodes, nodes.subList(0, 2), Set.of());
    }

    void startNode(Endpoint node) {
      try {
        cluster.startNode(simulation.getMachine(node.host()).start().network(), node);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    void injectRandomFault() {
      RandomGenerator random = simulation.getRandom();
      Endpoint node = nodes.get(random.nextInt(nodes.size()));
      SimulatedMachine machine = simulation.getMachine(node.host());
      switch (random.nextInt(7)) {
        case 0 -> simulation.getNetwork().resetConnections(node.host());
        case 1 -> simulation.getNetwork().block(List.of(node.host()), List.of("sender"));
        case 2 -> simulation.getNetwork().isolate(List.of(node.host()));
        case 3 -> machine.pause();
        case 4 -> repairFaults();
        case 5 -> {
          machine.cutPower();
          startNode(node);
          startRandomAttempt(Set.of(node));
        }
        default -> startRandomAttempt(Set.of());
      }
    }

    void startRandomAttempt(Set<Endpoint> restarted) {
      RandomGenerator random = simulation.getRandom();
      cluster.startAttempt(
          nodes,
          random.ints(random.nextInt(2, 4), 0, nodes.size()).mapToObj(nodes::get).toList(),
          restarted);
    }

    void repairFaults() {
      simulation.getNetwork().heal();
      simulation.getMachines().forEach(SimulatedMachine::resume);
    }
  }

  /** Supplies one second of messages and routes at a time, whenever the sender has capacity. */
  private static final class Producer implements SenderListener {
    final Map<MessageId, Outcome> outcomes = new HashMap<>();
    final Scenario scenario;
    final Environment environment;
    final Sender sender;
    final long intervalMs;
    final int exporterCount;
    long peakBufferedBytes;
    boolean finished;

    Producer(Scenario scenario, String host, long bufferBytes, long intervalMs, int exporterCount) {
      this.scenario = scenario;
      this.intervalMs = intervalMs;
      this.exporterCount = exporterCount;
      environment = scenario.simulation.getMachine(host).start();
      sender =
          new Sender(
              environment.loop(),
              environment.network(),
              scenario.nodes.subList(0, 1),
              bufferBytes,
              this);
      produceSecond(0);
    }

    void produceSecond(int second) {
      long timeMs = START_MS + second * 1000L;
      for (int exporter = 0; exporter < exporterCount; exporter++) {
        sender.add(
            new FlowMessageWriter()
                .start(IpAddress.ofIpv4(exporter), 0, second, timeMs)
                .addRecord(new FlowRecord())
                .finish());
      }
      RouteUpdate update =
          new RouteUpdate(timeMs + 3000, "switch", Prefix.parse("10.0.0.0/8"), new int[] {second});
      sender.addRoutes(RouteBatch.of(List.of(update), timeMs + 3000));
      sender.advanceWatermark(timeMs + 1000);
      peakBufferedBytes = Math.max(peakBufferedBytes, sender.getBufferedBytes());
      if (second + 1 == SECOND_COUNT) {
        sender.finish(() -> finished = true);
      } else {
        sender.runWhenReady(
            () -> environment.loop().schedule(intervalMs, () -> produceSecond(second + 1)));
      }
    }

    void assertAllAcknowledged() {
      assertThat(scenario.simulation.runUntil(() -> finished, 120_000)).isTrue();
      assertThat(outcomes.values()).hasSize(MESSAGE_COUNT).containsOnly(Outcome.ACKED);
      assertThat(scenario.cluster.recordCountByMessage.keySet()).isEqualTo(outcomes.keySet());
      assertThat(scenario.cluster.committedMs).isEqualTo(START_MS + SECOND_COUNT * 1000L);
      assertThat(scenario.cluster.routeUpdates).hasSize(SECOND_COUNT);
    }

    @Override
    public void onOutcome(MessageBatch batch, Outcome outcome, long latencyMs) {
      FlowMessage.forEach(
          batch.messages(), message -> assertThat(outcomes.put(message.getId(), outcome)).isNull());
    }

    @Override
    public void onBatchRefused(MessageBatch batch, String reason) {
      throw new AssertionError(reason);
    }

    @Override
    public void onRoutesRefused(String reason) {
      throw new AssertionError(reason);
    }
  }

  @Property(seed = "1", tries = 150, shrinking = ShrinkingMode.OFF)
  void acknowledgesEveryMessageOnceUnderRandomFaults(@ForAll long seed) {
    Scenario scenario = new Scenario(seed, 4);
    scenario.cluster.retryCondition = () -> scenario.simulation.getRandom().nextInt(8) == 0;
    Producer producer = new Producer(scenario, "sender", 5_000, 700, EXPORTER_COUNT);
    for (int step = 0; step < 30; step++) {
      scenario.simulation.runFor(scenario.simulation.getRandom().nextLong(2_000));
      scenario.injectRandomFault();
    }
    scenario.repairFaults();
    producer.assertAllAcknowledged();
  }

  @Test
  void windowLargerThanTheBufferNeitherDeadlocksNorWaitsForATimer() {
    Scenario scenario = new Scenario(1, 3);
    Producer producer = new Producer(scenario, "sender", 1, 0, EXPORTER_COUNT);
    producer.assertAllAcknowledged();
    assertThat(scenario.simulation.getNowMs()).isLessThan(NodeSession.TICK_MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {FlowMessage.COMPATIBLE_VERSION, FlowMessage.LATEST_VERSION})
  void sendsDualStackMessagesInTheVersionThatTheNodeStates(int maxVersion) {
    Scenario scenario = new Scenario(1, 3);
    scenario.cluster.maxMessageVersion = maxVersion;
    Producer producer = new Producer(scenario, "sender", 1 << 20, 0, EXPORTER_COUNT);
    IpAddress ipv4 = IpAddress.parse("10.0.0.1");
    IpAddress ipv6 = IpAddress.parse("fd02::1");
    FlowMessage message =
        new FlowMessageWriter()
            .start(ipv4, 0, 0, START_MS + 1000)
            .addRecord(new FlowRecord().setAddresses(ipv4, ipv4))
            .addRecord(new FlowRecord().setAddresses(ipv6, ipv6))
            .finish();
    producer.sender.add(message);

    assertThat(scenario.simulation.runUntil(() -> producer.finished, 120_000)).isTrue();
    assertThat(producer.outcomes).containsEntry(message.getId(), Outcome.ACKED);
    assertThat(scenario.cluster.receivedVersions).containsOnly(3, maxVersion);
  }

  @Test
  void bufferStaysBoundedWhileTheClusterIsUnreachable() {
    Scenario scenario = new Scenario(1, 3);
    Producer producer = new Producer(scenario, "sender", 1, 1000, EXPORTER_COUNT);
    scenario.simulation.runFor(7_000);
    long windowBytes = producer.peakBufferedBytes;
    scenario.simulation.getNetwork().isolate(List.of("sender"));
    scenario.simulation.runFor(60_000);
    assertThat(producer.sender.getBufferedBytes()).isEqualTo(windowBytes);
    scenario.repairFaults();
    producer.assertAllAcknowledged();
  }

  @Test
  void findsTheMajorityWhenAllItsNodesAreInTheMinority() {
    Scenario scenario = new Scenario(1, 101);
    Producer producer = new Producer(scenario, "sender", 1 << 20, 1000, EXPORTER_COUNT);
    scenario.simulation.runFor(12_000);
    List<Endpoint> minority = new ArrayList<>(scenario.nodes);
    minority.removeIf(
        node -> scenario.simulation.getNetwork().getConnectionCount(node.host()) == 0);
    assertThat(minority).hasSize(10);
    List<Endpoint> majority =
        scenario.nodes.stream().filter(node -> !minority.contains(node)).toList();
    scenario.cluster.isolateNodes(minority);
    scenario.cluster.startAttempt(majority, majority.subList(0, 2), Set.of());
    producer.assertAllAcknowledged();
  }

  @Test
  void newAttemptResendsOnlyTheShardThatMoved() {
    Scenario scenario = new Scenario(1, 3);
    Producer producer = new Producer(scenario, "sender", 1 << 20, 1000, EXPORTER_COUNT);
    scenario.simulation.runFor(Windows.LENGTH_MS / 2);
    assertThat(scenario.cluster.receivedBatchCount).isPositive();
    long sentCount = scenario.cluster.receivedBatchCount;
    scenario.cluster.startAttempt(
        scenario.nodes, List.of(scenario.nodes.get(0), scenario.nodes.get(2)), Set.of());
    scenario.simulation.runFor(100);
    assertThat(scenario.cluster.receivedBatchCount - sentCount).isEqualTo(sentCount / 2);
    producer.assertAllAcknowledged();
  }

  @Test
  void secondRunIsAcknowledgedAgainAndItsNewMessagesAreLate() {
    Scenario scenario = new Scenario(1, 3);
    Producer first = new Producer(scenario, "first", 1 << 20, 0, EXPORTER_COUNT);
    first.assertAllAcknowledged();
    Producer second = new Producer(scenario, "second", 1 << 20, 0, EXPORTER_COUNT + 1);
    assertThat(scenario.simulation.runUntil(() -> second.finished, 10_000)).isTrue();
    assertThat(second.outcomes).containsAllEntriesOf(first.outcomes);
    assertThat(second.outcomes.values()).filteredOn(Outcome.LATE::equals).hasSize(SECOND_COUNT);
    first.assertAllAcknowledged();
  }

  @Test
  void unansweredLookupsDoNotBlockOpenWindows() {
    Scenario scenario = new Scenario(1, 3);
    scenario.cluster.committedMs = START_MS + 30_000;
    scenario.cluster.isLookupFailing = true;

    Producer producer = new Producer(scenario, "sender", 5_000, 0, EXPORTER_COUNT);
    scenario.simulation.runFor(12_000);

    assertThat(scenario.cluster.recordCountByMessage).hasSize(10 * EXPORTER_COUNT);
    assertThat(producer.outcomes.values())
        .containsOnly(Outcome.EXPIRED, Outcome.ACKED)
        .filteredOn(Outcome.ACKED::equals)
        .hasSize(10 * EXPORTER_COUNT);
  }

  @Test
  void replacesSilentConnectionsAsSoonAsNewOnesAreAnswered() {
    Scenario scenario = new Scenario(1, 3);
    Producer producer = new Producer(scenario, "sender", 1 << 20, 1000, EXPORTER_COUNT);
    scenario.simulation.runFor(2_000);
    scenario.simulation.getNetwork().isolate(List.of("sender"));
    scenario.cluster.silenceConnections();
    scenario.simulation.runFor(7_000);
    scenario.repairFaults();
    long batchCount = scenario.cluster.receivedBatchCount;

    scenario.simulation.runFor(2_000);

    assertThat(scenario.cluster.receivedBatchCount).isGreaterThan(batchCount);
    producer.assertAllAcknowledged();
  }

  @Test
  void sendsHeartbeatsAndBatchesBesideASlowConnection() {
    Scenario scenario = new Scenario(1, 2);
    Producer producer = new Producer(scenario, "sender", 1 << 20, 1000, EXPORTER_COUNT);
    scenario.simulation.runFor(2_500);
    scenario.cluster.silenceBatchConnections();
    long batchCount = scenario.cluster.receivedBatchCount;
    scenario.cluster.heartbeatCount = 0;

    scenario.simulation.runFor(8_000);

    assertThat(scenario.cluster.heartbeatCount).isGreaterThanOrEqualTo(15);
    assertThat(scenario.cluster.receivedBatchCount).isGreaterThan(batchCount);
    assertThat(scenario.cluster.areSilentConnectionsOpen()).isTrue();
    producer.assertAllAcknowledged();
  }

  @Test
  void routeFeedSendsItsTablesAgainWhenItsClusterIsReplaced() {
    Scenario scenario = new Scenario(1, 3);
    var _ = new Producer(scenario, "sender", 1 << 20, 1000, EXPORTER_COUNT);
    scenario.simulation.runFor(2_500);
    scenario.cluster.historyId = 2;
    scenario.simulation.getNetwork().resetConnections("sender");
    long routeWatermarkMs = scenario.cluster.routeWatermarkMs;
    List<RouteUpdate> lostUpdates = List.copyOf(scenario.cluster.routeUpdates);
    scenario.cluster.discardRoutes();

    scenario.simulation.runFor(30_000);

    assertThat(scenario.cluster.routeWatermarkMs).isGreaterThan(routeWatermarkMs);
    assertThat(lostUpdates).isNotEmpty().isSubsetOf(scenario.cluster.routeUpdates);
  }

  @Test
  void sendsNothingToAnotherClusterAtItsNodesAddresses() {
    Scenario scenario = new Scenario(1, 3);
    Producer producer = new Producer(scenario, "sender", 1 << 20, 1000, EXPORTER_COUNT);
    scenario.simulation.runFor(2_500);
    scenario.cluster.clusterId = "other";
    scenario.cluster.historyId = 2;
    scenario.simulation.getNetwork().resetConnections("sender");
    long batchCount = scenario.cluster.receivedBatchCount;
    long routeWatermarkMs = scenario.cluster.routeWatermarkMs;

    scenario.simulation.runFor(30_000);

    assertThat(scenario.cluster.receivedBatchCount).isEqualTo(batchCount);
    assertThat(scenario.cluster.routeWatermarkMs).isEqualTo(routeWatermarkMs);
    scenario.cluster.clusterId = "model";
    scenario.cluster.historyId = 1;
    producer.assertAllAcknowledged();
  }
}
