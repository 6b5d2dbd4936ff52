package io.waveline.fabric;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.ReferenceTracer.Result;
import io.waveline.fabric.forwarding.FlowKey;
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
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the tracer with {@link ReferenceTracer} on seeded random fabrics. */
final class TracerTest {
  @Test
  void matchesReferenceWithKnownHashes() {
    Set<TraceStatus> statuses = EnumSet.noneOf(TraceStatus.class);
    for (int seed = 0; seed < 150; seed++) {
      RandomFabric fabric = new RandomFabric(seed, EcmpHash.MURMUR3, EcmpHash.CRC32);
      ReferenceTracer reference = new ReferenceTracer(fabric.topology, fabric.updates);
      RoutingHistory history = new RoutingHistory();
      history.apply(RouteBatch.of(fabric.updates, RandomFabric.END_MS));
      FlowBatch batch = new FlowBatch();
      // All views are compiled first: a later one must not disturb an earlier one.
      List<RoutingView> views = new ArrayList<>();
      for (long fromMs : new long[] {-2, 11, 24, 6}) {
        views.add(history.getView(fabric.topology, fromMs, fromMs + 16));
      }
      for (RoutingView view : views) {
        List<FlowKey> keys = new ArrayList<>();
        List<long[]> spansMs = new ArrayList<>();
        batch.clear();
        while (batch.size() < 20) {
          long fromMs = view.getFromMs() + fabric.random.nextInt(12);
          keys.add(fabric.createKey());
          spansMs.add(new long[] {fromMs, fromMs + fabric.random.nextInt(6)});
          batch.add(keys.getLast(), fromMs, spansMs.getLast()[1]);
        }
        Tracer tracer = new Tracer(view);
        tracer.trace(batch);
        for (int flow = 0; flow < batch.size(); flow++) {
          FlowKey key = keys.get(flow);
          long fromMs = spansMs.get(flow)[0];
          long toMs = spansMs.get(flow)[1];
          Result expected = reference.traceFlow(key, fromMs, toMs);
          assertThat(getResult(batch.getDataPaths(), flow)).as("seed %d", seed).isEqualTo(expected);
          assertThat(getResult(batch.getAckPaths(), flow))
              .as("seed %d", seed)
              .isEqualTo(reference.traceFlow(key.reverse(), fromMs, toMs));
          assertThat(getResult(tracer.traceFlow(key, fromMs, toMs))).isEqualTo(expected);
          statuses.add(expected.status());
        }
      }
    }
    assertThat(statuses)
        .containsExactly(TraceStatus.EXACT, TraceStatus.AMBIGUOUS, TraceStatus.UNTRACEABLE);
  }

  @Test
  void bundlesGiveEachLinksProbabilityWhenAllSwitchesAreOpaque() {
    int opaqueCount = 0;
    for (int seed = 0; seed < 100; seed++) {
      RandomFabric fabric = new RandomFabric(seed, EcmpHash.OPAQUE);
      ReferenceTracer reference = new ReferenceTracer(fabric.topology, fabric.updates);
      Tracer tracer = new Tracer(fabric.createView(0, RandomFabric.END_MS));
      FlowBatch batch = new FlowBatch();
      for (int flow = 0; flow < 30; flow++) {
        FlowKey key = fabric.createKey();
        long timeMs = fabric.random.nextLong(RandomFabric.END_MS);
        batch.add(key, timeMs, timeMs);
        tracer.trace(batch);
        TracedPath path = getPath(tracer, fabric.topology, batch.getDataPaths(), flow);
        assertProbabilities(path, reference.enumeratePaths(key, timeMs, false));
        opaqueCount += path.status() == TraceStatus.OPAQUE ? 1 : 0;
      }
    }
    assertThat(opaqueCount).isGreaterThan(500);
  }

  @Test
  void singleFlowUsesKnownHashesAndReportedLinks() {
    for (int seed = 0; seed < 100; seed++) {
      RandomFabric fabric = new RandomFabric(seed, EcmpHash.OPAQUE, EcmpHash.MURMUR3);
      ReferenceTracer reference = new ReferenceTracer(fabric.topology, fabric.updates);
      Tracer tracer = new Tracer(fabric.createView(0, RandomFabric.END_MS));
      for (int flow = 0; flow < 20; flow++) {
        FlowKey key = fabric.createKey();
        Map<List<Integer>, Double> paths = reference.enumeratePaths(key, 9, true);
        TracedPath path = tracer.traceFlow(key, 9, 9);
        assertProbabilities(path, paths);
        if (path.status() == TraceStatus.OPAQUE) {
          int reportedLink = paths.keySet().iterator().next().getLast();
          paths.keySet().removeIf(links -> !links.contains(reportedLink));
          assertProbabilities(tracer.traceFlow(key, 9, 9, reportedLink), paths);
        }
      }
    }
  }

  @Test
  void opaquePathsDoNotDependOnWhatTheTracerSawBefore() {
    for (int seed = 0; seed < 60; seed++) {
      RandomFabric fabric = new RandomFabric(seed, EcmpHash.OPAQUE, EcmpHash.CRC32);
      RoutingView view = fabric.createView(0, RandomFabric.END_MS);
      Tracer shared = new Tracer(view);
      FlowBatch batch = new FlowBatch();
      for (int flow = 0; flow < 60; flow++) {
        long fromMs = fabric.random.nextLong(30);
        batch.clear();
        batch.add(fabric.createKey(), fromMs, fromMs + fabric.random.nextInt(10));
        shared.trace(batch);
        TracedPath actual = getPath(shared, fabric.topology, batch.getAckPaths(), 0);
        Tracer fresh = new Tracer(view);
        fresh.trace(batch);
        TracedPath expected = getPath(fresh, fabric.topology, batch.getAckPaths(), 0);
        assertThat(actual.status()).isEqualTo(expected.status());
        assertThat(sumProbabilities(actual)).isEqualTo(sumProbabilities(expected));
      }
    }
  }

  private static void assertProbabilities(TracedPath actual, Map<List<Integer>, Double> paths) {
    if (paths.keySet().stream().anyMatch(links -> links.contains(Topology.NONE))) {
      assertThat(actual.status()).isEqualTo(TraceStatus.UNTRACEABLE);
      return;
    }
    assertThat(actual.status())
        .isEqualTo(paths.size() == 1 ? TraceStatus.EXACT : TraceStatus.OPAQUE);
    double total = paths.values().stream().mapToDouble(Double::doubleValue).sum();
    Map<Integer, Double> expected = new TreeMap<>();
    paths.forEach(
        (links, weight) ->
            links.forEach(link -> expected.merge(link, weight / total, Double::sum)));
    Map<Integer, Double> sums = sumProbabilities(actual);
    assertThat(sums.keySet()).isEqualTo(expected.keySet());
    sums.forEach((link, sum) -> assertThat(Math.abs(sum - expected.get(link))).isLessThan(1e-5));
  }

  private static Map<Integer, Double> sumProbabilities(TracedPath path) {
    Map<Integer, Double> sums = new TreeMap<>();
    for (LinkBundle bundle : path.hops().subList(1, path.hops().size() - 1)) {
      for (int index = 0; index < bundle.directedLinks().length; index++) {
        sums.merge(
            bundle.directedLinks()[index], (double) bundle.probabilities()[index], Double::sum);
      }
    }
    return sums;
  }

  private static TracedPath getPath(Tracer tracer, Topology topology, PathColumns paths, int flow) {
    return new TracedPath(
        paths.getStatus(flow),
        IntStream.range(0, paths.getHopCount(flow))
            .map(hopIndex -> paths.getHop(flow, hopIndex))
            .mapToObj(
                hop ->
                    hop < topology.getDirectedLinkCount()
                        ? new LinkBundle(new int[] {hop}, new float[] {1})
                        : tracer.getBundle(hop))
            .toList());
  }

  private static Result getResult(PathColumns paths, int flow) {
    return new Result(
        paths.getStatus(flow),
        IntStream.range(1, paths.getHopCount(flow) - 1)
            .mapToObj(hopIndex -> paths.getHop(flow, hopIndex))
            .toList());
  }

  static Result getResult(TracedPath path) {
    return new Result(
        path.status(),
        path.hops().subList(1, path.hops().size() - 1).stream()
            .map(bundle -> bundle.directedLinks()[0])
            .toList());
  }
}
