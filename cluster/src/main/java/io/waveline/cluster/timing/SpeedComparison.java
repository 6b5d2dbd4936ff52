package io.waveline.cluster.timing;

import io.waveline.cluster.timing.Timing.SpeedProbe;
import io.waveline.cluster.timing.Timing.SpeedProbes;
import java.util.List;

/**
 * The times of several participants for the same computation. How long a participant takes for its
 * part of a window says nothing about its machine, because the parts differ. So a participant that
 * is computing loses its role only if this shows it to be slow. See
 * journal/decisions/slow-work-or-slow-node.md.
 */
public record SpeedComparison(List<SpeedProbe> probes) {
  /**
   * About 0.2 s. That spans several periods of a CPU quota, so a machine with a share of a core is
   * seen as slow.
   */
  public static final int PROBE_REPEAT_COUNT = 2_000;

  /** From this slowdown on, another node repeats more than half of the work sooner. */
  private static final double MIN_SLOWDOWN = 2;

  /** Healthy virtual machines of one type differ by less. */
  public static final double SEVERE_SLOWDOWN = 3.5;

  /** Shorter durations are mostly scheduling delay. */
  private static final long MIN_SLOW_DURATION_MS = 20;

  /** Decodes and joins answers that are each encoded {@link SpeedProbes}. */
  public static SpeedComparison decode(List<byte[]> answers) {
    return new SpeedComparison(
        answers.stream()
            .flatMap(
                answer ->
                    Timings.parseMessage(SpeedProbes.parser(), answer).getProbesList().stream())
            .toList());
  }

  public SpeedProbe getProbe(int memberId) {
    return probes.stream()
        .filter(probe -> probe.getMemberId() == memberId)
        .findFirst()
        .orElseThrow();
  }

  /** Allows for the probe's sharing the cores with the compute pool. */
  public boolean isSlow(SpeedProbe probe) {
    double contention = Math.max(1, (probe.getBusyThreadCount() + 1) / probe.getThreadCount());
    return computeSlowdown(probe) >= Math.min(SEVERE_SLOWDOWN, MIN_SLOWDOWN * contention);
  }

  public boolean isSeverelySlow(SpeedProbe probe) {
    return computeSlowdown(probe) >= SEVERE_SLOWDOWN;
  }

  /** Returns whether the participant is late only because of the amount of its work. */
  public boolean isBusy(SpeedProbe probe) {
    return probe.getIsWorking() && !isSlow(probe);
  }

  /** Returns the probe's duration over the median of the others, or 1 if there is no evidence. */
  private double computeSlowdown(SpeedProbe probe) {
    if (probes.size() < 2 || probe.getDurationMs() < MIN_SLOW_DURATION_MS) {
      return 1;
    }
    long[] othersMs =
        probes.stream()
            .filter(other -> other.getMemberId() != probe.getMemberId())
            .mapToLong(SpeedProbe::getDurationMs)
            .sorted()
            .toArray();
    return (double) probe.getDurationMs() / (double) Math.max(1, othersMs[othersMs.length / 2]);
  }
}
