package io.waveline.detector.volume;

import io.waveline.common.IpAddress;
import io.waveline.detector.observation.Observation;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.tracing.LinkBundle;
import io.waveline.fabric.tracing.TraceStatus;
import io.waveline.fabric.tracing.TracedPath;
import io.waveline.fabric.tracing.Tracer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Random flows between hosts that could use a directed link, which measure how much the routes send
 * over it. A topology without hosts has no probes, so every count is 0.
 */
final class RouteProbes {
  private static final int PROBE_COUNT = 2048;
  private static final int TCP_PROTOCOL = 6;

  private final Topology topology;
  private final int directedLink;
  private final Tracer tracer;

  /** Its sequence is specified, and so is the same on every node. */
  private final Random random = new Random(1);

  private final Random addressRandom = new Random(2);

  private final Map<Integer, int[]> lowerDevicesBySwitch = new HashMap<>();
  private final List<FlowKey> probes;

  RouteProbes(Observation observation, int directedLink) {
    this.directedLink = directedLink;
    topology = observation.getTopology();
    tracer = observation.createTracer();
    int source = topology.getSourceDevice(directedLink);
    int target = topology.getTargetDevice(directedLink);
    probes =
        Stream.generate(
                () ->
                    new FlowKey(
                        drawAddress(source, target),
                        drawAddress(target, source),
                        random.nextInt(1 << 16),
                        random.nextInt(1 << 16),
                        TCP_PROTOCOL))
            .limit(topology.getHostCount() == 0 ? 0 : PROBE_COUNT)
            .toList();
  }

  /** Returns the expected number of probes that cross the link at each of {@code timesMs}. */
  DoubleStream countCrossings(LongStream timesMs) {
    return Arrays.stream(countCrossings(new int[] {directedLink}, timesMs.toArray(), PROBE_COUNT))
        .mapToDouble(counts -> counts[0]);
  }

  /**
   * Returns the link's share of the probes that cross it or {@code otherLinks} at {@code timeMs}.
   */
  double computeShare(int[] otherLinks, long timeMs) {
    double[] counts =
        countCrossings(
            IntStream.concat(IntStream.of(directedLink), IntStream.of(otherLinks)).toArray(),
            new long[] {timeMs},
            PROBE_COUNT / 4)[0];
    return counts[0] == 0 ? 0 : counts[0] / Arrays.stream(counts).reduce(0, Double::sum);
  }

  /** Returns the counts by time and link. A path that holds for all times is traced once. */
  private double[][] countCrossings(int[] links, long[] timesMs, int probeCount) {
    double[][] counts = new double[timesMs.length][links.length];
    LongSummaryStatistics span = Arrays.stream(timesMs).summaryStatistics();
    for (FlowKey probe : probes.subList(0, Math.min(probeCount, probes.size()))) {
      TracedPath path = tracer.traceFlow(probe, span.getMin(), span.getMax());
      boolean isConstant =
          timesMs.length == 1
              || path.status() == TraceStatus.EXACT
              || path.status() == TraceStatus.OPAQUE;
      for (int index = 0; index < timesMs.length; index++) {
        addCrossings(
            isConstant ? path : tracer.traceFlow(probe, timesMs[index], timesMs[index]),
            links,
            counts[index]);
      }
    }
    return counts;
  }

  private static void addCrossings(TracedPath path, int[] links, double[] counts) {
    for (LinkBundle hop : path.hops()) {
      for (int position = 0; position < links.length; position++) {
        int index = Arrays.binarySearch(hop.directedLinks(), links[position]);
        counts[position] += index < 0 ? 0 : hop.probabilities()[index];
      }
    }
  }

  /** Draws a host below {@code end}, or any host if that is the upper end of the link. */
  private IpAddress drawAddress(int end, int otherEnd) {
    int host = topology.getTier(end) > topology.getTier(otherEnd) ? drawHost() : drawHostBelow(end);
    return topology.selectHostAddress(host, addressRandom.nextLong());
  }

  private int drawHost() {
    return topology.getSwitchCount() + random.nextInt(topology.getHostCount());
  }

  private int drawHostBelow(int device) {
    if (topology.isHost(device)) {
      return device;
    }
    int[] lowerDevices = lowerDevicesBySwitch.computeIfAbsent(device, this::listLowerDevices);
    return lowerDevices.length == 0
        ? drawHost()
        : drawHostBelow(lowerDevices[random.nextInt(lowerDevices.length)]);
  }

  private int[] listLowerDevices(int device) {
    return IntStream.range(0, topology.getPortCount(device))
        .map(port -> topology.getTargetDevice(topology.getEgressLink(device, port)))
        .filter(neighbor -> topology.getTier(neighbor) < topology.getTier(device))
        .toArray();
  }
}
