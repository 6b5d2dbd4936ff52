package io.waveline.fabric;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.tracing.FixedBundles;
import io.waveline.fabric.tracing.FlowBatch;
import io.waveline.fabric.tracing.LinkBundle;
import io.waveline.fabric.tracing.PathColumns;
import io.waveline.fabric.tracing.TraceStatus;
import io.waveline.fabric.tracing.TracedPath;
import io.waveline.fabric.tracing.Tracer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compares the columnar walks with the general tracer of single flows. The seeded fabrics have
 * route changes, loops, LAGs, and hosts with one to four cables to any switches.
 */
final class RandomCablingTest {
  private static final int SEED_COUNT = 80;
  private static final int FLOW_COUNT = 100;

  /** The flows end before the last route changes, which a later view has. */
  private static final long EARLY_END_MS = RandomFabric.END_MS / 2;

  private record Flow(FlowKey key, long fromMs, long toMs, int ingressCable) {}

  private static final class CabledFabric {
    final RandomFabric base;
    final Topology topology;
    final RoutingHistory history = new RoutingHistory();
    final List<Flow> flows = new ArrayList<>();

    CabledFabric(int seed, EcmpHash... hashes) {
      base = new RandomFabric(seed, hashes);
      List<Link> links = new ArrayList<>();
      for (Link link : base.links) {
        boolean isHostLink = link.aDevice().startsWith("h");
        links.add(isHostLink || seed % 2 == 0 ? link : addToLag(link));
        int extraCount = isHostLink ? base.random.nextInt(2 + seed % 3) : 0;
        for (int count = 0; count < extraCount; count++) {
          String device = "s" + base.random.nextInt(base.topology.getSwitchCount());
          int ifindex = 5000 + links.size();
          links.add(new Link("x" + ifindex, link.aDevice(), 2 + count, device, ifindex, 10));
        }
      }
      topology = RandomFabric.buildTopology(base.devices, links);
      history.apply(RouteBatch.of(base.updates, RandomFabric.END_MS));
      while (flows.size() < FLOW_COUNT) {
        FlowKey key = base.createKey();
        int host = topology.findHost(key.source());
        long toMs = base.random.nextLong(EARLY_END_MS + 1);
        int cable = topology.getEgressLink(host, base.random.nextInt(topology.getPortCount(host)));
        flows.add(new Flow(key, Math.max(0, toMs - base.random.nextInt(4)), toMs, cable));
      }
    }

    private Link addToLag(Link link) {
      return link.withBundles(
          1000 + base.topology.findDevice(link.bDevice()),
          1000 + base.topology.findDevice(link.aDevice()));
    }

    Tracer createTracer(long toMs) {
      return new Tracer(history.getView(topology, 0, toMs));
    }

    FlowBatch createBatch() {
      FlowBatch batch = new FlowBatch();
      for (Flow flow : flows) {
        batch.reportCables(
            batch.add(flow.key, flow.fromMs, flow.toMs),
            topology.getTargetDevice(flow.ingressCable),
            flow.ingressCable,
            Topology.NONE);
      }
      return batch;
    }

    List<LinkBundle> listHops(Tracer tracer, PathColumns paths, int flow) {
      return IntStream.range(0, paths.getHopCount(flow))
          .map(index -> paths.getHop(flow, index))
          .mapToObj(
              hop ->
                  hop < topology.getDirectedLinkCount()
                      ? new LinkBundle(new int[] {hop}, new float[] {1})
                      : tracer.getBundle(hop))
          .toList();
    }

    int countSwitches(FlowKey key) {
      return Math.max(
          topology.listAttachedSwitches(topology.findHost(key.source())).length,
          topology.listAttachedSwitches(topology.findHost(key.destination())).length);
    }
  }

  @Test
  void roundTripsEqualThePathsOfSingleFlows() {
    int comparedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      CabledFabric fabric = new CabledFabric(seed, EcmpHash.MURMUR3, EcmpHash.CRC32);
      Tracer tracer = fabric.createTracer(RandomFabric.END_MS);
      FlowBatch batch = fabric.createBatch();
      tracer.traceRoundTrips(batch);
      for (int index = 0; index < FLOW_COUNT; index++) {
        Flow flow = fabric.flows.get(index);
        TracedPath data = tracer.traceFlow(flow.key, flow.fromMs, flow.toMs, flow.ingressCable);
        TracedPath acks = tracer.traceFlow(flow.key.reverse(), flow.fromMs, flow.toMs);
        if (isAbandoned(data.status())) {
          continue;
        }
        assertEqualLinks(fabric.listHops(tracer, batch.getDataPaths(), index), data.hops());
        assertThat(batch.getDataPaths().getStatus(index)).isEqualTo(data.status());
        // From three switches on, a batch spreads the ACKs without applying the hashes.
        if (fabric.countSwitches(flow.key) <= 2) {
          assertThat(isAbandoned(batch.getAckPaths().getStatus(index)))
              .isEqualTo(isAbandoned(acks.status()));
          assertEqualLinks(fabric.listHops(tracer, batch.getAckPaths(), index), acks.hops());
          comparedCount++;
        }
      }
    }
    assertThat(comparedCount).isGreaterThan(SEED_COUNT * FLOW_COUNT / 3);
  }

  @Test
  void hostHopsEqualThoseOfARoundTripInALaterView() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      CabledFabric fabric = new CabledFabric(seed, EcmpHash.MURMUR3, EcmpHash.OPAQUE);
      Tracer later = fabric.createTracer(RandomFabric.END_MS);
      FlowBatch roundTrips = fabric.createBatch();
      later.traceRoundTrips(roundTrips);
      Tracer earlier = fabric.createTracer(EARLY_END_MS);
      for (boolean isAck : new boolean[] {false, true}) {
        PathColumns paths = earlier.traceHostHops(fabric.createBatch(), isAck);
        PathColumns expected = isAck ? roundTrips.getAckPaths() : roundTrips.getDataPaths();
        for (int flow = 0; flow < FLOW_COUNT; flow++) {
          if (!isAck || roundTrips.getDataPaths().getStatus(flow) != TraceStatus.UNTRACEABLE) {
            List<LinkBundle> hops = fabric.listHops(earlier, paths, flow);
            List<LinkBundle> expectedHops = fabric.listHops(later, expected, flow);
            assertEqualLinks(
                List.of(hops.getFirst(), hops.getLast()),
                List.of(expectedHops.getFirst(), expectedHops.getLast()));
          }
        }
      }
    }
  }

  @Test
  void listsEachFixedBundleUnderItsLinks() {
    int[] hops = new int[FixedBundles.MAX_COUNT_PER_LINK];
    float[] probabilities = new float[hops.length];
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      CabledFabric fabric = new CabledFabric(seed, EcmpHash.MURMUR3);
      Tracer tracer = fabric.createTracer(RandomFabric.END_MS);
      FixedBundles fixed = tracer.getFixedBundles();
      Map<Integer, Map<Integer, Double>> linksByHop = new TreeMap<>();
      for (int link = 0; link < fabric.topology.getDirectedLinkCount(); link++) {
        for (int index = fixed.listBundles(link, hops, probabilities) - 1; index >= 0; index--) {
          linksByHop
              .computeIfAbsent(hops[index], _ -> new TreeMap<>())
              .put(link, (double) probabilities[index]);
        }
      }
      FlowBatch batch = fabric.createBatch();
      tracer.traceRoundTrips(batch);
      for (PathColumns paths : List.of(batch.getDataPaths(), batch.getAckPaths())) {
        for (int flow = 0; flow < FLOW_COUNT; flow++) {
          for (int index = 0; index < paths.getHopCount(flow); index++) {
            int hop = paths.getHop(flow, index);
            if (hop >= fabric.topology.getDirectedLinkCount() && hop < fixed.getEndHop()) {
              assertThat(linksByHop.get(hop)).isEqualTo(sumByLink(List.of(tracer.getBundle(hop))));
            }
          }
        }
      }
    }
  }

  private static boolean isAbandoned(TraceStatus status) {
    return status == TraceStatus.AMBIGUOUS || status == TraceStatus.UNTRACEABLE;
  }

  private static void assertEqualLinks(List<LinkBundle> hops, List<LinkBundle> expectedHops) {
    Map<Integer, Double> actual = sumByLink(hops);
    Map<Integer, Double> expected = sumByLink(expectedHops);
    assertThat(actual.keySet()).isEqualTo(expected.keySet());
    expected.forEach((link, share) -> assertThat(actual.get(link)).isCloseTo(share, within(1e-5)));
  }

  private static Map<Integer, Double> sumByLink(List<LinkBundle> hops) {
    Map<Integer, Double> sums = new TreeMap<>();
    for (LinkBundle hop : hops) {
      for (int member = 0; member < hop.directedLinks().length; member++) {
        sums.merge(hop.directedLinks()[member], (double) hop.probabilities()[member], Double::sum);
      }
    }
    return sums;
  }
}
