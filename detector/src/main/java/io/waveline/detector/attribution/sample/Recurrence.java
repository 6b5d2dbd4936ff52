package io.waveline.detector.attribution.sample;

import io.waveline.detector.scoring.FastLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The evidence, in nats, that a link's traffic stops again and again. The likelihood of the flows'
 * outcomes lacks it, because it lies in the flows that are missing.
 *
 * @param stallEvidence from the gaps in which flows stalled and none succeeded
 * @param silenceEvidence from the gaps in which the host also started and answered nothing, as it
 *     would if only a process or a listener had stopped
 */
public record Recurrence(double stallEvidence, double silenceEvidence) {
  /** A host may be idle, so a gap counts this much at most for each flow that stalled in it. */
  private static final double MAX_FLOW_EVIDENCE = 3;

  /** The log odds against a second, unrelated interruption of one host within the sample's time. */
  private static final double MAX_GAP_EVIDENCE = 20;

  /** This many records with inexact times can split one gap. */
  private static final int STRAY_FLOW_COUNT = 2;

  /** The gaps of one series differ in duration by at most this factor. */
  private static final int MAX_GAP_RATIO = 2;

  public static Recurrence measureGaps(List<LinkFlow> flows) {
    double silenceEvidence = sumEvidence(findGaps(flows, Stalls::isStartedWithHost));
    return new Recurrence(
        Math.max(silenceEvidence, sumEvidence(findGaps(flows, Stalls::hasSucceeded))),
        silenceEvidence);
  }

  /**
   * Returns whether {@code timeMs} is in a gap between successful {@code flows} that is about as
   * long as another gap. A much longer gap is a separate event, such as a power cycle.
   */
  public static boolean isInRecurringGap(List<LinkFlow> flows, long timeMs) {
    long[] startsMs = listSuccessfulStartsMs(flows);
    long gapMs = Long.MAX_VALUE;
    long maxOtherGapMs = 0;
    for (int index = 1; index < startsMs.length; index++) {
      long durationMs = startsMs[index] - startsMs[index - 1];
      if (startsMs[index - 1] <= timeMs && timeMs < startsMs[index]) {
        gapMs = durationMs;
      } else {
        maxOtherGapMs = Math.max(maxOtherGapMs, durationMs);
      }
    }
    return gapMs <= MAX_GAP_RATIO * maxOtherGapMs;
  }

  /** Returns whether several successful {@code flows} began between two of {@code timesMs}. */
  public static boolean areInSeparateGaps(List<LinkFlow> flows, LongStream timesMs) {
    LongSummaryStatistics span = timesMs.summaryStatistics();
    return Arrays.stream(listSuccessfulStartsMs(flows))
            .filter(startMs -> span.getMin() < startMs && startMs < span.getMax())
            .count()
        > STRAY_FLOW_COUNT;
  }

  private static long[] listSuccessfulStartsMs(List<LinkFlow> flows) {
    return flows.stream()
        .filter(flow -> !Stalls.isContinued(flow) && !Stalls.isStalled(flow))
        .filter(flow -> Stalls.isStartedWithHost(flow) || Stalls.isAcknowledged(flow))
        .mapToLong(LinkFlow::startMs)
        .sorted()
        .toArray();
  }

  /** Returns the evidence that a cause shares which stalls flows while the host keeps answering. */
  public double getSharedEvidence() {
    return stallEvidence - silenceEvidence;
  }

  /**
   * Tests each gap between the first and the last with stalls against the others. The sampling
   * varies between windows, so a gap must stand out both in its time and in its flows.
   *
   * <p>A host can pause once, so one gap is left out: the longest, unless the sample begins with
   * stalls, which are exported late and may so lack the flows that ended their gap.
   */
  private static double sumEvidence(List<Gap> allGaps) {
    List<Gap> gaps = new ArrayList<>(allGaps.stream().dropWhile(gap -> !gap.hasStalls()).toList());
    if (gaps.isEmpty()) {
      return 0;
    }
    while (!gaps.getLast().hasStalls()) {
      gaps.removeLast();
    }
    int skipped =
        allGaps.getFirst().hasStalls()
            ? 0
            : gaps.indexOf(Collections.max(gaps, Comparator.comparingInt(Gap::stalledCount)));
    gaps.subList(
            Math.max(0, skipped - STRAY_FLOW_COUNT),
            Math.min(gaps.size(), skipped + STRAY_FLOW_COUNT + 1))
        .clear();
    double totalMs = 1.0 + gaps.stream().mapToLong(Gap::durationMs).sum();
    double totalWeight = gaps.stream().mapToDouble(Gap::weight).reduce(1, Double::sum);
    double sum = 0;
    for (Gap gap : gaps) {
      double share = Math.min(gap.durationMs / totalMs, gap.weight / totalWeight);
      double evidence =
          Math.min(
              (1 - gaps.size()) * FastLog.log(1 - share), MAX_FLOW_EVIDENCE * gap.stalledCount);
      sum += Math.clamp(evidence - FastLog.log(gaps.size()), 0, MAX_GAP_EVIDENCE);
    }
    return sum;
  }

  /** The sample lacks the short flows that began before its first one. */
  private static List<Gap> findGaps(List<LinkFlow> flows, Predicate<LinkFlow> endsGap) {
    List<Gap> gaps = new ArrayList<>();
    long startMs = 0;
    float normalShare = 1;
    int stalledCount = 0;
    List<LinkFlow> started = flows.stream().filter(flow -> !Stalls.isContinued(flow)).toList();
    for (int index = 0; index < started.size(); index++) {
      LinkFlow flow = started.get(index);
      if (index == started.size() - 1
          || (endsGap.test(flow) && (!gaps.isEmpty() || Stalls.isShort(flow)))) {
        double weight = Math.max(0, stalledCount) * Math.min(normalShare, flow.normalShare());
        gaps.add(new Gap(flow.startMs() - startMs, weight, stalledCount));
        startMs = flow.startMs();
        normalShare = flow.normalShare();
        stalledCount = 0;
      } else if (!Stalls.isStalled(flow)) {
        stalledCount--;
      } else if (Stalls.isBlocked(flow)) {
        stalledCount++;
      }
    }
    return gaps;
  }

  /**
   * @param weight the stalled flows that the gap would have if they were sampled like the others
   * @param stalledCount the excess of the stalled flows in the gap over the others
   */
  private record Gap(long durationMs, double weight, int stalledCount) {
    boolean hasStalls() {
      return stalledCount > 1;
    }
  }
}
