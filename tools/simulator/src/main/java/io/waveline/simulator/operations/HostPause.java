package io.waveline.simulator.operations;

import static io.waveline.simulator.scenario.Ranges.requireRange;

/** A host freezes for {@code pauseS}, runs for {@code gapS}, and so on. Its connections survive. */
public record HostPause(double pauseS, double gapS) implements Operation {
  public HostPause {
    requireRange("pause_s", pauseS, 0.001, 1e5);
    requireRange("gap_s", gapS, 0.001, 1e5);
  }

  @Override
  public void applyTo(Site site) {
    site.silenceHost(
        site.getHost(),
        site.interval().withDutyCycle(pauseS + gapS, pauseS / (pauseS + gapS)),
        false);
  }
}
