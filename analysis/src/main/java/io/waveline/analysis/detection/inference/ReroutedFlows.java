package io.waveline.analysis.detection.inference;

import io.waveline.analysis.detection.inference.WindowEvidence.Member;
import io.waveline.analysis.detection.rounds.OutlierFlow;
import io.waveline.analysis.detection.scoring.Severity;
import io.waveline.common.IpAddress;
import io.waveline.fabric.FlowKey;
import io.waveline.fabric.LinkBundle;
import io.waveline.fabric.RoutingView;
import io.waveline.fabric.Topology;
import io.waveline.fabric.TraceStatus;
import io.waveline.fabric.Tracer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the slow flows that a route change has moved off a faulty link. They back off for up to a
 * minute, and so are slow on their new links in records that began after the change.
 */
final class ReroutedFlows {
  /** The times before a record's start at which its earlier paths are traced. */
  private static final long[] LOOKBACKS_MS = {
    2_000, 5_000, 10_000, 17_000, 26_000, 38_000, 52_000, 66_000
  };

  /**
   * A link with this priority has explained many slow flows recently, even if it is drained now.
   */
  private static final double MIN_FAULT_PRIORITY = 50;

  private static final int MAX_TRACED_FLOW_COUNT = 2048;
  private static final int TCP_PROTOCOL = 6;

  private final Observation observation;
  private final RoutingView routing;
  private final Tracer tracer;
  private final BitSet faultyLinks;

  private ReroutedFlows(Observation observation, BitSet faultyLinks) {
    this.observation = observation;
    this.faultyLinks = faultyLinks;
    routing = observation.context().routing();
    tracer = new Tracer(routing);
  }

  /**
   * Marks such flows of the selected {@code causes} as explained, within a bound on their number.
   */
  static void explainFlows(
      List<WindowEvidence> causes, List<Candidate> candidates, Observation observation) {
    BitSet faultyLinks = new BitSet();
    for (Candidate candidate : candidates) {
      if (!observation.getTopology().isHostLink(candidate.link)
          && (candidate.alarm != null || candidate.priority >= MIN_FAULT_PRIORITY)) {
        faultyLinks.set(candidate.link);
      }
    }
    if (faultyLinks.isEmpty()) {
      return;
    }
    ReroutedFlows flows = new ReroutedFlows(observation, faultyLinks);
    int tracedCount = 0;
    for (WindowEvidence cause : causes) {
      Candidate candidate = cause.candidate;
      if (candidate.alarm != null || candidate.isCongested() || cause.isOpaque()) {
        continue;
      }
      for (Member member : cause.members) {
        OutlierFlow record = member.flow.record;
        if (record.getBand() != Severity.MILD
            && tracedCount++ < MAX_TRACED_FLOW_COUNT
            && flows.hasLeftFaultyLink(record)) {
          member.flow.baselineRate = 1;
        }
      }
    }
  }

  private boolean hasLeftFaultyLink(OutlierFlow record) {
    Topology topology = observation.getTopology();
    IpAddress source = topology.getDevice(record.sourceHost()).address();
    IpAddress destination = topology.getDevice(record.destinationHost()).address();
    if (source == null || destination == null) {
      return false;
    }
    FlowKey key =
        new FlowKey(
            source,
            destination,
            record.ports() >>> Short.SIZE,
            record.ports() & 0xffff,
            TCP_PROTOCOL);
    long startMs =
        observation.context().startMs() + record.endOffsetMs() - (long) record.durationMs();
    return hasLeftFaultyLink(key, startMs, record)
        || hasLeftFaultyLink(key.reverse(), startMs, record);
  }

  private boolean hasLeftFaultyLink(FlowKey key, long startMs, OutlierFlow record) {
    long fromMs = Math.max(routing.getFromMs(), startMs - LOOKBACKS_MS[LOOKBACKS_MS.length - 1]);
    if (tracer.traceFlow(key, fromMs, startMs).status() != TraceStatus.AMBIGUOUS) {
      return false;
    }
    for (long lookbackMs : LOOKBACKS_MS) {
      long timeMs = Math.max(fromMs, startMs - lookbackMs);
      for (LinkBundle hop : tracer.traceFlow(key, timeMs, timeMs).hops()) {
        int link = hop.directedLinks()[0] >> 1;
        if (hop.directedLinks().length == 1
            && faultyLinks.get(link)
            && Arrays.stream(record.hops()).noneMatch(current -> current >> 2 == link)) {
          return true;
        }
      }
    }
    return false;
  }
}
