package io.waveline.detector.localization;

import io.waveline.detector.localization.WindowEvidence.SlowFlow;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.forwarding.FlowKey;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.fabric.tracing.LinkBundle;
import io.waveline.fabric.tracing.TraceStatus;
import io.waveline.fabric.tracing.Tracer;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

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

  private static final double MIN_BLOCKED_RATE = 0.05;

  /** The least retransmission timeout of Linux. */
  private static final double MIN_BACKOFF_MS = 200;

  private final Observation observation;
  private final RoutingView routing;
  private final Tracer tracer;
  private final BitSet faultyLinks;
  private final List<PathCheck> checks = new ArrayList<>();

  /** {@code hasLeftFault} traces the earlier paths of {@code flow}. Any thread may call it. */
  private record PathCheck(SlowFlow flow, BooleanSupplier hasLeftFault) {}

  private ReroutedFlows(Observation observation, BitSet faultyLinks) {
    this.observation = observation;
    this.faultyLinks = faultyLinks;
    routing = observation.context().routing();
    tracer = observation.createTracer();
  }

  /**
   * Marks such flows of the selected {@code causes} as explained, within a bound on their number.
   */
  static void explainFlows(
      List<WindowEvidence> causes,
      List<CandidateView> candidates,
      CauseRates rates,
      Observation observation) {
    BitSet faultyLinks = new BitSet();
    for (CandidateView candidate : candidates) {
      if (!observation.getTopology().isHostLink(candidate.getLink())
          && (candidate.hasAlarm() || candidate.getPriority() >= MIN_FAULT_PRIORITY)) {
        faultyLinks.set(candidate.getLink());
      }
    }
    ReroutedFlows flows = new ReroutedFlows(observation, faultyLinks);
    BitSet blackholes = new BitSet();
    for (WindowEvidence cause : causes) {
      CandidateView candidate = cause.candidate;
      if (observation.getTopology().isHostLink(cause.link)) {
        continue;
      }
      if (!candidate.hasAlarm()
          && !candidate.isCongested()
          && flows.checks.size() < MAX_TRACED_FLOW_COUNT) {
        if (cause.isOpaque()) {
          flows.addOpaqueChecks(cause, (BitSet) blackholes.clone());
        } else {
          flows.addChecks(cause);
        }
      }
      blackholes.set(cause.link, sumBlockedRates(cause) >= MIN_BLOCKED_RATE);
    }
    observation
        .parallelism()
        .mapElements(
            flows.checks,
            check -> Optional.of(check.flow).filter(_ -> check.hasLeftFault.getAsBoolean()))
        .forEach(result -> result.ifPresent(flow -> rates.setBaselineRate(flow.index, 1)));
  }

  /**
   * Behind an opaque hash the earlier path is unknown, and a link that routes now avoid is left
   * with only its longest flows. A flow whose routes changed may have left any stronger cause that
   * blocks flows between its hosts. {@code blackholes} are the links of those causes.
   */
  private void addOpaqueChecks(WindowEvidence cause, BitSet blackholes) {
    if (blackholes.isEmpty()) {
      return;
    }
    listFlows(cause, record -> record.durationMs() >= MIN_BACKOFF_MS)
        .forEach(
            flow -> {
              FlowKey key = PossiblePaths.createKey(flow.record, observation.getTopology());
              checks.add(
                  new PathCheck(
                      flow,
                      () ->
                          mayHaveLeft(key, flow.record, blackholes)
                              || mayHaveLeft(key.reverse(), flow.record, blackholes)));
            });
  }

  /** Returns as many of the cause's flows that pass {@code isTested} as may still be traced. */
  private List<SlowFlow> listFlows(WindowEvidence cause, Predicate<OutlierFlow> isTested) {
    return cause.members.stream()
        .map(member -> member.flow)
        .filter(flow -> isTested.test(flow.record))
        .distinct()
        .limit(MAX_TRACED_FLOW_COUNT - checks.size())
        .toList();
  }

  private static double sumBlockedRates(WindowEvidence cause) {
    return IntStream.range(0, 2)
        .mapToDouble(
            direction ->
                cause.rates[Cells.getCell(direction, Severity.SEVERE)]
                    + cause.rates[Cells.getCell(direction, Severity.STALLED)])
        .reduce(0, Double::sum);
  }

  private boolean mayHaveLeft(FlowKey key, OutlierFlow record, BitSet links) {
    long endMs =
        Math.min(routing.getToMs(), observation.context().startMs() + record.endOffsetMs());
    long fromMs =
        Math.max(
            routing.getFromMs(),
            endMs
                - (long) record.durationMs()
                - (record.getBand() == Severity.STALLED
                    ? 0
                    : LOOKBACKS_MS[LOOKBACKS_MS.length - 1]));
    TraceStatus status = tracer.traceFlow(key, fromMs, endMs).status();
    return (status == TraceStatus.AMBIGUOUS || status == TraceStatus.OPAQUE_CHANGED)
        && tracer.traceFlow(key, fromMs, fromMs).hops().stream()
            .flatMapToInt(hop -> Arrays.stream(hop.directedLinks()))
            .anyMatch(directedLink -> links.get(directedLink >> 1));
  }

  private void addChecks(WindowEvidence cause) {
    if (faultyLinks.isEmpty()) {
      return;
    }
    for (SlowFlow flow : listFlows(cause, record -> record.getBand() != Severity.MILD)) {
      checks.add(
          new PathCheck(
              flow, () -> findLeftLinks(flow.record).intStream().anyMatch(faultyLinks::get)));
    }
  }

  /** Returns the links that the flow's data or ACKs would have crossed earlier, and now avoid. */
  private IntSet findLeftLinks(OutlierFlow record) {
    IntSet links = new IntOpenHashSet(0);
    FlowKey key = PossiblePaths.createKey(record, observation.getTopology());
    long startMs =
        observation.context().startMs() + record.endOffsetMs() - (long) record.durationMs();
    addEarlierLinks(key, startMs, links);
    addEarlierLinks(key.reverse(), startMs, links);
    Arrays.stream(record.hops()).forEach(hop -> links.remove(hop >> 2));
    return links;
  }

  private void addEarlierLinks(FlowKey key, long startMs, IntSet links) {
    long fromMs = Math.max(routing.getFromMs(), startMs - LOOKBACKS_MS[LOOKBACKS_MS.length - 1]);
    if (tracer.traceFlow(key, fromMs, startMs).status() != TraceStatus.AMBIGUOUS) {
      return;
    }
    for (long lookbackMs : LOOKBACKS_MS) {
      long timeMs = Math.max(fromMs, startMs - lookbackMs);
      for (LinkBundle hop : tracer.traceFlow(key, timeMs, timeMs).hops()) {
        if (hop.directedLinks().length == 1) {
          links.add(hop.directedLinks()[0] >> 1);
        }
      }
    }
  }
}
