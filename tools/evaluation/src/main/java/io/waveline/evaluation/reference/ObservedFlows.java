package io.waveline.evaluation.reference;

import io.waveline.flow.FlowRecord;
import io.waveline.simulator.RecordObserver;
import io.waveline.simulator.Simulation;
import io.waveline.simulator.network.ClosNetwork;
import io.waveline.simulator.network.Forwarding;
import io.waveline.simulator.network.Route;
import io.waveline.simulator.traffic.Flow;
import io.waveline.simulator.traffic.Slice;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.Consumer;

/**
 * Turns delivered records into measurements: a peer group and a throughput, both from exported
 * values only, and on request the true paths. A flow that several switches export is measured once.
 * The sink receives this object, which describes one record at a time.
 */
final class ObservedFlows implements RecordObserver {
  static final int SIZE_CLASS_COUNT = 32;
  static final int PATH_CLASS_COUNT = 4;
  static final int GROUPS_PER_SERVICE = 2 * PATH_CLASS_COUNT * SIZE_CLASS_COUNT;
  static final int BINS_PER_OCTAVE = 8;
  static final int BIN_COUNT = 48 * BINS_PER_OCTAVE;

  private static final int MIN_RATE_EXPONENT = -24;
  private static final long SAMPLE_MEMORY_US = 10_000_000;

  final Route dataRoute = new Route();
  final Route ackRoute = new Route();
  final boolean isSflow;
  int group;

  /** The logarithm of the throughput, in steps of an eighth of an octave. */
  int bin;

  long exportTimeMs;
  Flow flow = new Flow();
  Slice slice = new Slice();

  private final Simulation simulation;
  private final ClosNetwork network;
  private final Consumer<ObservedFlows> sink;
  private final boolean isPerPacket;
  private final Route laterRoute = new Route();
  private boolean isTraced;
  private boolean isSliceOnOnePath;
  private boolean isFlowOnOnePath;
  private long lastSliceKey;
  private Long2LongMap sampleTimesUs = new Long2LongOpenHashMap();
  private Long2LongMap olderSampleTimesUs = new Long2LongOpenHashMap();
  private long nextRotationUs;

  ObservedFlows(Simulation simulation, Consumer<ObservedFlows> sink) {
    this.simulation = simulation;
    this.sink = sink;
    network = simulation.getNetwork();
    isPerPacket = simulation.getTraffic().getSampling().isPerPacket();
    isSflow = simulation.getScenario().export().exportsEachSample();
  }

  @Override
  public void observeRecord(
      Flow flow, Slice slice, FlowRecord record, long exportTimeUs, boolean isDelivered) {
    long sliceKey = slice.serialNumber;
    if (!isDelivered || sliceKey == lastSliceKey) {
      return;
    }
    lastSliceKey = sliceKey;
    long resolutionUs = record.timeResolutionUs;
    long durationUs = (record.endUs / resolutionUs - record.startUs / resolutionUs) * resolutionUs;
    if (isSflow) {
      durationUs = getSampleGapUs(flow.id, slice.endUs);
    }
    if (isSflow ? durationUs < 0 : isPerPacket && record.packets < 2) {
      return;
    }
    this.flow = flow;
    this.slice = slice;
    exportTimeMs = exportTimeUs / 1000;
    // Sampled packets measure the rate by the gaps between them.
    double octets =
        isPerPacket && !isSflow
            ? record.octets * (1 - 1.0 / record.packets)
            : (double) record.octets;
    double rate = octets / Math.max((double) durationUs, resolutionUs / 2.0);
    bin =
        Math.clamp(
            (long) (BINS_PER_OCTAVE * (Math.log(rate) / Math.log(2) - MIN_RATE_EXPONENT)),
            0,
            BIN_COUNT - 1);
    // The size of a slice of a paced connection is its rate, so size cannot define its peers.
    int sizeClass =
        flow.isPersistent
            ? 0
            : Math.min(Long.SIZE - Long.numberOfLeadingZeros(record.octets), SIZE_CLASS_COUNT - 1);
    group =
        flow.service * GROUPS_PER_SERVICE
            + (2 * getPathClass() + (flow.isAckOnly ? 1 : 0)) * SIZE_CLASS_COUNT
            + sizeClass;
    isTraced = false;
    sink.accept(this);
  }

  /**
   * Returns whether the record's routes lasted; one that took several paths says nothing certain
   * about any of them. A flow that stalled on an earlier path is still backing off on the next, so
   * the budgeted oracle looks back to the flow's start.
   */
  boolean hasOnePath(OracleKind kind) {
    traceRoutes();
    return kind == OracleKind.INFORMED ? isSliceOnOnePath : isFlowOnOnePath;
  }

  /** Fills both routes as they were at the record's start. */
  void traceRoutes() {
    if (isTraced) {
      return;
    }
    isTraced = true;
    isFlowOnOnePath = flow.startUs == slice.startUs || traceRoutes(flow.startUs);
    isSliceOnOnePath = traceRoutes(slice.startUs);
    isFlowOnOnePath &= isSliceOnOnePath;
  }

  private boolean traceRoutes(long fromUs) {
    boolean isDataRouteStable = traceRoute(dataRoute, true, fromUs);
    return traceRoute(ackRoute, false, fromUs) && isDataRouteStable;
  }

  private boolean traceRoute(Route route, boolean isData, long fromUs) {
    Forwarding forwarding = simulation.getForwarding();
    forwarding.traceRoute(flow.orientRoute(route, isData), fromUs);
    for (long timeUs = route.getValidUntilUs();
        timeUs <= slice.endUs;
        timeUs = laterRoute.getValidUntilUs()) {
      forwarding.traceRoute(flow.orientRoute(laterRoute, isData), timeUs);
      if (!laterRoute.hasSameLinks(route)) {
        return false;
      }
    }
    return true;
  }

  private int getPathClass() {
    int sourceRack = network.getRack(flow.source);
    int destinationRack = network.getRack(flow.destination);
    int regionDistance =
        Math.abs(sourceRack / network.racksPerRegion - destinationRack / network.racksPerRegion);
    if (regionDistance > 0) {
      return Math.min(1 + regionDistance, PATH_CLASS_COUNT - 1);
    }
    return sourceRack / network.spec.racksPerPod() == destinationRack / network.spec.racksPerPod()
        ? 0
        : 1;
  }

  /** Returns the true time since the flow's previous sample, or -1. sFlow itself states no time. */
  private long getSampleGapUs(long flowId, long timeUs) {
    if (timeUs >= nextRotationUs) {
      olderSampleTimesUs = sampleTimesUs;
      sampleTimesUs = new Long2LongOpenHashMap();
      nextRotationUs = timeUs + SAMPLE_MEMORY_US;
    }
    long previousUs = Math.max(sampleTimesUs.put(flowId, timeUs), olderSampleTimesUs.get(flowId));
    return previousUs == 0 ? -1 : timeUs - previousUs;
  }
}
