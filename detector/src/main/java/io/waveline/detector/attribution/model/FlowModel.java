package io.waveline.detector.attribution.model;

import io.waveline.detector.attribution.sample.LinkFlow;
import io.waveline.detector.scoring.FastLog;
import io.waveline.detector.scoring.ThroughputDistribution;
import io.waveline.window.Parallelism;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * A link's sampled flows with their healthy durations, and the cached likelihoods of selections of
 * them. Thread-safe.
 */
public final class FlowModel {
  private final List<LinkFlow> flows;
  private final LongFunction<ThroughputDistribution> distributions;
  private final HealthyDuration[] durations;
  private final float unansweredRate;
  private final Parallelism parallelism;
  private final Map<IntList, FlowOutcomes> outcomesByIndexes = new ConcurrentHashMap<>();
  private final Map<FlowSelection, ImpairmentLikelihood> likelihoods = new ConcurrentHashMap<>();

  /**
   * @param flows in order of {@link LinkFlow#getExposureMs}
   * @param distributions the healthy distribution of each peer group
   * @param unansweredRate the share of a healthy link's flows that are unanswered
   * @param parallelism runs the independent fits of these flows
   */
  public FlowModel(
      List<LinkFlow> flows,
      LongFunction<ThroughputDistribution> distributions,
      double unansweredRate,
      Parallelism parallelism) {
    this(flows, distributions, unansweredRate, parallelism, _ -> 1);
  }

  private FlowModel(
      List<LinkFlow> flows,
      LongFunction<ThroughputDistribution> distributions,
      double unansweredRate,
      Parallelism parallelism,
      ToDoubleFunction<LinkFlow> factors) {
    this.flows = List.copyOf(flows);
    this.distributions = distributions;
    this.unansweredRate = (float) unansweredRate;
    this.parallelism = parallelism;
    durations =
        flows.stream().map(flow -> createDuration(flow, factors)).toArray(HealthyDuration[]::new);
  }

  private HealthyDuration createDuration(LinkFlow flow, ToDoubleFunction<LinkFlow> factors) {
    return new HealthyDuration(flow, distributions, (float) factors.applyAsDouble(flow));
  }

  /** See {@link FlowSelection#rescoreFlows}. */
  FlowModel rescoreFlows(
      List<LinkFlow> selected, ToIntFunction<LinkFlow> shifts, ToDoubleFunction<LinkFlow> factors) {
    List<LinkFlow> rescored = new ArrayList<>();
    float tailCount = 0.5f;
    for (LinkFlow flow : selected) {
      if (flow.normalShare() < 1 && isInTail(flow, _ -> 1)) {
        tailCount += flow.normalShare();
        if (tailCount < 1) {
          continue;
        }
        tailCount--;
      }
      int correction = flow.correction() + shifts.applyAsInt(flow);
      LinkFlow normal = flow.withScore(correction, flow.traits() & ~LinkFlow.OUTLIER);
      rescored.add(
          isInTail(normal, factors)
              ? flow.withScore(correction, flow.traits() | LinkFlow.OUTLIER)
              : normal);
    }
    return new FlowModel(rescored, distributions, unansweredRate, parallelism, factors);
  }

  private boolean isInTail(LinkFlow flow, ToDoubleFunction<LinkFlow> factors) {
    return flow.hasTrait(LinkFlow.UNANSWERED)
        || flow.durationMs() >= createDuration(flow, factors).findTailMs();
  }

  /** Returns the median factor by which the healthy durations include a slowdown of the host. */
  public double findMedianHostFactor() {
    return Arrays.stream(durations)
        .mapToDouble(duration -> duration.factor)
        .sorted()
        .skip(flows.size() / 2)
        .findFirst()
        .orElse(1);
  }

  /** Returns the log-likelihood of all flows on a healthy link. */
  public double computeHealthyLogLikelihood() {
    double sum = 0;
    for (float inverse : getOutcomes(IntStream.range(0, flows.size()).toArray()).healthyInverses) {
      sum -= FastLog.log(inverse);
    }
    return sum;
  }

  /** Returns the median duration of the peers of a flow. */
  float findHealthyMs(int flow) {
    return durations[flow].findDurationMs(0.5f);
  }

  /** See {@link HealthyDuration#computeDepth}. */
  int computeDepth(int flow) {
    return durations[flow].computeDepth(flows.get(flow).durationMs());
  }

  /**
   * Releases the columns of the impairments that were tried, which take several kilobytes for each
   * flow. A later fit computes them again, with the same values.
   */
  public void clearCache() {
    outcomesByIndexes.clear();
    likelihoods.clear();
  }

  public List<LinkFlow> getFlows() {
    return flows;
  }

  Parallelism getParallelism() {
    return parallelism;
  }

  ImpairmentLikelihood getLikelihood(FlowSelection selection) {
    return likelihoods.computeIfAbsent(
        selection, _ -> new ImpairmentLikelihood(selection, getOutcomes(selection.indexes())));
  }

  /** Each set of flows has its own dense columns, so that the loops over them are vectorized. */
  private FlowOutcomes getOutcomes(int[] indexes) {
    return outcomesByIndexes.computeIfAbsent(
        IntList.of(indexes),
        _ -> {
          LinkFlow[] selectedFlows = new LinkFlow[indexes.length];
          HealthyDuration[] selectedDurations = new HealthyDuration[indexes.length];
          for (int position = 0; position < indexes.length; position++) {
            selectedFlows[position] = flows.get(indexes[position]);
            selectedDurations[position] = durations[indexes[position]];
          }
          return new FlowOutcomes(
              new DurationColumns(selectedFlows, selectedDurations), unansweredRate);
        });
  }
}
