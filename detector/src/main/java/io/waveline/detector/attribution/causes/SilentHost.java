package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.sample.Interruption;
import java.util.Optional;

/**
 * A host that has crashed, is powered off or is paused. It sends nothing and every flow to it
 * stalls, exactly as behind a blackhole on its link.
 */
public final class SilentHost implements Cause {
  /** A host that was drained first has less than this share of its usual flows left to stall. */
  private static final double MAX_DRAINED_SHARE = 0.06;

  @Override
  public String getName() {
    return "a host that is down";
  }

  @Override
  public double getWeeklyCount() {
    return 50_000;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    if (!input.isHostLink()) {
      return Optional.empty();
    }
    boolean isDrained = input.counts().stalledShare() < MAX_DRAINED_SHARE;
    return Interruption.findLongest(fault.flows().listFlows())
        .filter(Interruption::isOngoing)
        .map(
            interruption ->
                new Comparison(
                    0,
                    isDrained ? Category.HOST : Category.SILENT_HOST,
                    "the host has sent nothing for %d s or more, %s"
                        .formatted(
                            (input.nowMs() - interruption.fromMs()) / 1000,
                            isDrained
                                ? "and few peers still try to reach it"
                                : "while its peers keep trying to reach it")));
  }
}
