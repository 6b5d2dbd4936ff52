package io.waveline.fabric;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.HashInput;
import io.waveline.fabric.forwarding.MemberPredictor;
import io.waveline.fabric.forwarding.MemberSet;
import io.waveline.fabric.forwarding.PredictionBatch;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.fabric.tracing.LinkBundle;
import io.waveline.fabric.tracing.PathColumns;
import io.waveline.fabric.tracing.TraceStatus;
import io.waveline.fabric.tracing.TracedPath;
import io.waveline.fabric.tracing.Tracer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a tracer reuses between spans must not change its paths. The fabrics are seeded. */
final class TracedSpansTest {
  /** The switches of the bits of {@code deviceMask} select their first member. */
  private record FirstMemberPredictor(long deviceMask) implements MemberPredictor {
    @Override
    public boolean hasModel(int device) {
      return (deviceMask >>> device & 1) != 0;
    }

    @Override
    public int predictLink(int device, MemberSet members, HashInput input) {
      return hasModel(device) ? members.getLink(0) : UNPREDICTED;
    }

    @Override
    public void predictRanks(PredictionBatch batch) {
      for (int index = 0; index < batch.size; index++) {
        batch.ranks[index] = hasModel(batch.devices[index]) ? 0 : UNPREDICTED;
      }
    }
  }

  @Test
  void aReusedTracerEqualsANewOne() {
    for (int seed = 0; seed < 60; seed++) {
      RandomFabric fabric = new RandomFabric(seed, EcmpHash.MURMUR3, EcmpHash.OPAQUE);
      RoutingHistory history = new RoutingHistory();
      history.apply(RouteBatch.of(fabric.updates, RandomFabric.END_MS));
      BitSet distrusted = new BitSet();
      distrusted.set(seed % fabric.topology.getSwitchCount(), seed % 2 == 0);
      Tracer reused = new Tracer(history.getView(fabric.topology, 1, 1), distrusted);
      FlowBatch batch = new FlowBatch();
      for (long toMs = 2; toMs <= RandomFabric.END_MS; toMs += 2) {
        RoutingView view =
            history
                .getView(fabric.topology, Math.max(1, toMs / 8 * 8 - 4), toMs)
                .withPredictor(new FirstMemberPredictor(fabric.random.nextLong()));
        reused.changeView(view);
        batch.clear();
        while (batch.size() < 30) {
          batch.add(fabric.createKey(), Math.max(1, toMs - fabric.random.nextInt(4)), toMs);
        }
        assertThat(describePaths(fabric.topology, reused, batch))
            .as("seed %d up to %d ms", seed, toMs)
            .isEqualTo(describePaths(fabric.topology, new Tracer(view, distrusted), batch));
      }
    }
  }

  @Test
  void anUnchangedPathOfASpanHoldsAtEachOfItsTimes() {
    int unchangedCount = 0;
    for (int seed = 0; seed < 60; seed++) {
      RandomFabric fabric = new RandomFabric(seed, EcmpHash.MURMUR3, EcmpHash.OPAQUE);
      Tracer tracer = new Tracer(fabric.createView(0, RandomFabric.END_MS));
      for (int count = 0; count < 20; count++) {
        FlowKey key = fabric.createKey();
        long fromMs = fabric.random.nextLong(RandomFabric.END_MS - 8);
        TracedPath path = tracer.traceFlow(key, fromMs, fromMs + 8);
        if (path.status() == TraceStatus.EXACT || path.status() == TraceStatus.OPAQUE) {
          unchangedCount++;
          for (long timeMs = fromMs; timeMs <= fromMs + 8; timeMs++) {
            assertThat(tracer.traceFlow(key, timeMs, timeMs).hops())
                .map(TracedSpansTest::describeBundle)
                .isEqualTo(path.hops().stream().map(TracedSpansTest::describeBundle).toList());
          }
        }
      }
    }
    assertThat(unchangedCount).isGreaterThan(100);
  }

  private static List<String> describePaths(Topology topology, Tracer tracer, FlowBatch batch) {
    tracer.trace(batch);
    List<String> descriptions = new ArrayList<>();
    for (PathColumns paths : List.of(batch.getDataPaths(), batch.getAckPaths())) {
      for (int flow = 0; flow < batch.size(); flow++) {
        descriptions.add(paths.getStatus(flow).name());
        for (int index = 0; index < paths.getHopCount(flow); index++) {
          int hop = paths.getHop(flow, index);
          descriptions.add(
              hop < topology.getDirectedLinkCount()
                  ? Integer.toString(hop)
                  : describeBundle(tracer.getBundle(hop)));
        }
      }
    }
    return descriptions;
  }

  private static String describeBundle(LinkBundle bundle) {
    return Arrays.toString(bundle.directedLinks()) + Arrays.toString(bundle.probabilities());
  }
}
