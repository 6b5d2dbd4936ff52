package io.waveline.cluster.pipeline.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.StepFailures;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.common.ContentHash;
import io.waveline.common.IpAddress;
import io.waveline.detector.offline.WindowAnalyzer;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.WindowWorker;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.flow.FlowRecord;
import io.waveline.runtime.Endpoint;
import io.waveline.window.StarFabric;
import io.waveline.window.WindowContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubtreeQueriesTest {
  private static final int NODE_COUNT = 30;
  private static final int SHARD_COUNT = 2 * NODE_COUNT;
  private static final int SHARD_SWITCH_COUNT = 25;
  private static final int SWITCH_COUNT = SHARD_COUNT * SHARD_SWITCH_COUNT;

  private final StarFabric fabric = new StarFabric(SWITCH_COUNT - 1);
  private final WindowContext context = fabric.createContext(1);
  private final Assignment assignment =
      new Assignment(
          1,
          new ContentHash(0, 0),
          IntStream.range(0, NODE_COUNT)
              .mapToObj(index -> new Assignment.Node(100 + index, 1, new Endpoint("node", 1)))
              .toList(),
          7,
          IntStream.range(0, SHARD_COUNT)
              .mapToObj(
                  shard ->
                      new Assignment.Shard(
                          (shard + 1) * SHARD_SWITCH_COUNT, shard % NODE_COUNT, 1, 1))
              .toList(),
          List.of(),
          StepFailures.NONE,
          IntStream.range(0, NODE_COUNT).mapToObj(index -> "zone" + index % 3).toList(),
          List.of());
  private final Map<Integer, byte[]> queriesById = new HashMap<>();

  @Test
  void eachOwnerReceivesTheSflowHistoryOfItsShardsAndFewOthers() {
    byte[] query = createQuery();

    forwardQuery(0, query, true);

    assertThat(queriesById).hasSize(NODE_COUNT);
    for (int index = 0; index < NODE_COUNT; index++) {
      int ownerIndex = index;
      List<byte[]> messages =
          createMessages(
              1,
              IntStream.range(0, SWITCH_COUNT)
                  .filter(device -> device / SHARD_SWITCH_COUNT % NODE_COUNT == ownerIndex));
      assertThat(new WindowWorker(context, messages).answer(queriesById.get(100 + index)))
          .isEqualTo(new WindowWorker(context, messages).answer(query));
    }
    assertThat(queriesById.values().stream().mapToLong(received -> received.length).sum())
        .as("bytes that all %d nodes receive", NODE_COUNT)
        .isLessThan(6L * query.length);
  }

  @Test
  void everyOwnerReceivesTheWholeHistoryIfTheTopologiesDiffer() {
    byte[] query = createQuery();

    forwardQuery(0, query, false);

    assertThat(queriesById.values()).hasSize(NODE_COUNT).containsOnly(query);
  }

  private byte[] createQuery() {
    List<byte[]> messages = createMessages(0, IntStream.range(0, SWITCH_COUNT));
    byte[] checkpoint =
        WindowAnalyzer.analyze(fabric.createContext(0), new byte[0], messages).checkpoint();
    return new InProcessStep(context, checkpoint).getQuery();
  }

  private void forwardQuery(int participantIndex, byte[] query, boolean hasSameTopology) {
    List<List<Assignment.Node>> zones = assignment.groupParticipantsByZone();
    List<Assignment.Node> participants = zones.stream().flatMap(List::stream).toList();
    queriesById.put(participants.get(participantIndex).id(), query);
    SubtreeQueries queries = new SubtreeQueries(assignment, _ -> hasSameTopology);
    TreeRequest request = new TreeRequest(TreeRequest.Type.QUERY, 1, context.startMs(), query);
    for (int child :
        TreePosition.locateInZones(participantIndex, zones.stream().map(List::size).toList())
            .childIndexes()) {
      forwardQuery(
          child, queries.selectRequest(request, participants.get(child).id()).query(), false);
    }
  }

  /** Returns the same datagram in every window, so that only the first counts it. */
  private List<byte[]> createMessages(int windowIndex, IntStream switches) {
    return switches
        .mapToObj(device -> context.topology().getDevice(device).address())
        .filter(Objects::nonNull)
        .map(address -> createMessage(address, fabric.createContext(windowIndex).startMs()))
        .toList();
  }

  private static byte[] createMessage(IpAddress address, long captureMs) {
    return new FlowMessageWriter()
        .start(ExportProtocol.SFLOW5, address.high(), address.low(), 0, 0, 1, captureMs)
        .addRecord(new FlowRecord())
        .finish(1, 1, 0)
        .toByteArray();
  }
}
