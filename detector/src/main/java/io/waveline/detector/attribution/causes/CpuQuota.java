package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.sample.LinkFlow;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * A host whose processes have used up a CPU quota, and run only at the start of each period. Every
 * turn of the application then waits as it would for a delay of the link. But a link keeps the
 * phase in which a flow began, whereas a quota makes all flows end in one phase of its period.
 */
public final class CpuQuota implements Cause {
  /** The default of Linux's cpu.max and of Kubernetes. */
  private static final int PERIOD_MS = 100;

  /** The distances, in periods, of the flows that are compared. One pause spans fewer. */
  private static final int MIN_LAG = 2;

  private static final int MAX_LAG = 4;

  /** The least mean cosine of the differences in phase, and its least evidence in nats. */
  private static final double MIN_COHERENCE = 0.1;

  private static final double MIN_EVIDENCE = 8;

  /** The sum of the unit vectors of one period's phases. */
  private record Phasor(double real, double imaginary, int count) {
    Phasor addPhasor(Phasor other) {
      return new Phasor(real + other.real, imaginary + other.imaginary, count + other.count);
    }
  }

  private record Coherence(double meanCosine, double pairCount) {}

  @Override
  public String getName() {
    return "a CPU quota of the host";
  }

  @Override
  public double getWeeklyCount() {
    return 10_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    if (!input.isHostLink()) {
      return Optional.empty();
    }
    List<LinkFlow> slowFlows =
        fault.flows().listFlows().stream()
            .filter(flow -> flow.hasTrait(LinkFlow.OUTLIER) && flow.resolutionMs() < PERIOD_MS)
            .filter(
                flow -> !flow.hasTrait(LinkFlow.UNANSWERED | LinkFlow.CENSORED | LinkFlow.SLICE))
            .toList();
    Coherence ends = measureCoherence(slowFlows.stream().mapToLong(LinkFlow::getEndMs));
    Coherence starts = measureCoherence(slowFlows.stream().mapToLong(LinkFlow::startMs));
    double coherence = ends.meanCosine - Math.max(0, starts.meanCosine);
    // The cosine of independent phases has mean 0 and variance 1/2.
    double evidence = coherence * coherence * ends.pairCount;
    return coherence < MIN_COHERENCE || evidence < MIN_EVIDENCE
        ? Optional.empty()
        : Optional.of(
            new Comparison(
                -evidence,
                Category.HOST,
                "the slow flows end together every %d ms".formatted(PERIOD_MS)));
  }

  private static Coherence measureCoherence(LongStream timesMs) {
    TreeMap<Long, Phasor> phasorsByPeriod = new TreeMap<>();
    timesMs.forEach(
        timeMs -> {
          double phase = 2 * Math.PI * Math.floorMod(timeMs, PERIOD_MS) / PERIOD_MS;
          phasorsByPeriod.merge(
              timeMs / PERIOD_MS,
              new Phasor(StrictMath.cos(phase), StrictMath.sin(phase), 1),
              Phasor::addPhasor);
        });
    double cosineSum = 0;
    double pairCount = 0;
    for (Map.Entry<Long, Phasor> entry : phasorsByPeriod.entrySet()) {
      long period = entry.getKey();
      Phasor first = entry.getValue();
      for (Phasor second :
          phasorsByPeriod.subMap(period + MIN_LAG, period + MAX_LAG + 1).values()) {
        cosineSum += first.real * second.real + first.imaginary * second.imaginary;
        pairCount += first.count * second.count;
      }
    }
    return new Coherence(cosineSum / Math.max(1, pairCount), pairCount);
  }
}
