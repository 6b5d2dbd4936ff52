package io.waveline.detector.policy;

import io.waveline.common.Windows;
import io.waveline.detector.policy.FaultEvidence.End;
import io.waveline.detector.policy.FaultEvidence.Extent;
import io.waveline.detector.policy.FaultEvidence.Flows;
import io.waveline.detector.policy.FaultEvidence.Source;
import io.waveline.detector.policy.FaultEvidence.StartInterval;
import java.util.List;
import java.util.OptionalInt;

/**
 * Tests that the impairment lasts: the earliest flows show it, and flows that start later show it
 * again by themselves. The time in which other links shared it does not count, because the ports of
 * a switch recover one by one. The stalls of one brief event go on long after it, so only starts
 * count.
 */
final class Persistence {
  /** In nats, from the earliest flows and again from the later ones. */
  private static final double MIN_EVIDENCE = 10;

  /** Routes converge and devices restart within this time, and block flows meanwhile. */
  private static final long MIN_BLOCKING_SPAN_MS = 30_000;

  /** Few do so for this long on one link between healthy switches. */
  private static final long MIN_CONFIRMED_BLOCKING_SPAN_MS = 20_000;

  /** One active timeout, after which the records show the flows that could fill the link. */
  private static final long MIN_SPAN_MS = 10_000;

  /** Evidence after a longer time without any is that of another event. */
  private static final long MAX_GAP_MS = 45_000;

  /** A restart can impair a link twice. An impairment that returns a second time is lasting. */
  private static final int MIN_EVENT_COUNT = 3;

  /** In nats a second. Evidence that accrues more slowly does not join two events into one. */
  private static final double MIN_EVIDENCE_RATE = 0.2;

  private Persistence() {}

  /** Returns the span of {@code previous}, extended or replaced by that of {@code evidence}. */
  static PolicyState extendSpan(PolicyState previous, FaultEvidence evidence) {
    if (evidence.source() != Source.FLOW_DURATIONS) {
      return mergeSpan(previous, findMeasuredSpan(evidence));
    }
    // The sample can still hold an earlier event, whose evidence can exceed that of the latest.
    PolicyState state =
        mergeSpan(previous, findSpanAfter(evidence.timeline(), previous.firstMs() - MAX_GAP_MS));
    return mergeSpan(state, findSpanAfter(evidence.timeline(), state.latestMs() + MAX_GAP_MS));
  }

  private static PolicyState mergeSpan(PolicyState previous, PolicyState span) {
    if (span.equals(PolicyState.INITIAL)) {
      return previous;
    }
    return span.firstMs() - previous.latestMs() > MAX_GAP_MS
        ? previous.addEvent(span.firstMs(), span.latestMs())
        : previous.withSpan(
            Math.min(previous.firstMs(), span.firstMs()),
            Math.max(previous.latestMs(), span.latestMs()));
  }

  static Outcome testSpan(PolicyState span, FaultEvidence evidence) {
    if (evidence.source() == Source.SAMPLED_SHARE) {
      return Outcome.fail("the missing flows may have moved to other links");
    }
    boolean isGroup = evidence.extent() == Extent.SWITCH || evidence.extent() == Extent.LINK_SET;
    long fromMs = Math.max(span.firstMs(), isGroup ? 0 : span.sharedUntilMs());
    long spanMs = Math.max(0, span.latestMs() - fromMs);
    long minSpanMs = mayBeConvergence(evidence) ? MIN_BLOCKING_SPAN_MS : MIN_SPAN_MS;
    boolean hasEnded =
        evidence.windowEndMs() - span.latestMs() > MAX_GAP_MS + evidence.load().sliceLatencyMs();
    if (spanMs < minSpanMs && span.eventCount() < MIN_EVENT_COUNT) {
      String detail =
          "new flows have shown it for %d of %d s".formatted(spanMs / 1000, minSpanMs / 1000);
      return spanMs >= MIN_CONFIRMED_BLOCKING_SPAN_MS && !hasEnded && isIsolatedCoreLink(evidence)
          ? Outcome.leaveAmbiguous(detail)
          : Outcome.fail(detail);
    }
    return hasEnded
        ? Outcome.fail("new flows no longer show it")
        : Outcome.pass(
            spanMs < minSpanMs
                ? "new flows show it in %d separate events".formatted(span.eventCount())
                : "new flows show it again after %d s".formatted(spanMs / 1000));
  }

  /**
   * A restart blocks all flows, and a missing route all flows to a destination, which {@link
   * Blindness} finds. Neither lets a random share of a link's flows pass.
   */
  private static boolean mayBeConvergence(FaultEvidence evidence) {
    Flows flows = evidence.flows();
    return evidence.hasBlockingSymptom()
        && !(flows != null
            && flows.passesFlowsMeanwhile()
            && evidence.source() == Source.FLOW_DURATIONS
            && isIsolatedCoreLink(evidence)
            && evidence.controls().ends().stream().noneMatch(Persistence::hasImpairedLink));
  }

  /** The ports of a switch that drops by destination show one by one. */
  private static boolean hasImpairedLink(End end) {
    return end.hasSuspectedPeer()
        || end.peerLinks().impairedCount() + end.otherLinks().impairedCount() > 0;
  }

  private static boolean isIsolatedCoreLink(FaultEvidence evidence) {
    return evidence.extent() == Extent.LINK
        && !evidence.isHostLink()
        && Contrast.testEvidence(evidence).status() == Outcome.Status.PASSED;
  }

  private static PolicyState findMeasuredSpan(FaultEvidence evidence) {
    return new PolicyState(
        evidence.hasBlockingSymptom() || evidence.source() == Source.PACKET_DEFICIT
            ? evidence.onsetMs()
            : evidence.windowEndMs() - Windows.LENGTH_MS,
        evidence.windowEndMs());
  }

  private static PolicyState findSpanAfter(List<StartInterval> timeline, long afterMs) {
    List<StartInterval> intervals =
        selectImpairedIntervals(
            timeline.stream().filter(interval -> interval.startMs() > afterMs).toList());
    OptionalInt first = findEvidentIndex(intervals);
    OptionalInt latest = findEvidentIndex(intervals.reversed());
    return first.isPresent() && latest.isPresent()
        ? new PolicyState(
            intervals.get(first.getAsInt()).startMs(),
            intervals.reversed().get(latest.getAsInt()).startMs())
        : PolicyState.INITIAL;
  }

  /**
   * Returns the run of {@code timeline} with most evidence above {@link #MIN_EVIDENCE_RATE}. A run
   * ends when its sum has not risen for {@link #MAX_GAP_MS}.
   */
  private static List<StartInterval> selectImpairedIntervals(List<StartInterval> timeline) {
    List<StartInterval> best = List.of();
    double bestSum = 0;
    double sum = 0;
    double peakSum = 0;
    long peakMs = 0;
    int fromIndex = 0;
    for (int index = 0; index < timeline.size(); index++) {
      long startMs = timeline.get(index).startMs();
      sum -= MIN_EVIDENCE_RATE * (startMs - timeline.get(Math.max(0, index - 1)).startMs()) / 1000;
      if (sum <= 0 || startMs - peakMs > MAX_GAP_MS) {
        sum = 0;
        peakSum = 0;
        fromIndex = index;
      }
      sum += timeline.get(index).evidence();
      if (sum > peakSum) {
        peakSum = sum;
        peakMs = startMs;
      }
      if (sum > bestSum) {
        bestSum = sum;
        best = timeline.subList(fromIndex, index + 1);
      }
    }
    return best;
  }

  /** Returns the index at which the sum of {@code intervals} reaches {@link #MIN_EVIDENCE}. */
  private static OptionalInt findEvidentIndex(List<StartInterval> intervals) {
    double sum = 0;
    for (int index = 0; index < intervals.size(); index++) {
      sum += intervals.get(index).evidence();
      if (sum >= MIN_EVIDENCE) {
        return OptionalInt.of(index);
      }
    }
    return OptionalInt.empty();
  }
}
