package io.waveline.detector.ports;

import java.util.List;
import java.util.Optional;

/**
 * What the recent counter samples of a link's ports show.
 *
 * @param reducedSpeed the speed of a port that once had the inventory's and now has less
 * @param reducedSpeedInputs what each port received between two samples with a reduced speed
 * @param traffic for each direction of the link: the latest interval of the sending port, then that
 *     of the receiving port, as far as they are known
 * @param usualUtilizations for each direction: the ports' long-term mean, or 0 if unknown
 * @param lastingErrors the latest interval of a port that received too many damaged frames in it
 *     and in the one before, unless the sending switch may have forwarded them
 * @param faults a bit mask: for each port, one bit for a reduced speed and one for errors in the
 *     latest interval
 * @param refutedFaults the bits of {@code faults} that the latest samples rule out
 */
public record LinkPorts(
    long latestSampleMs,
    boolean isDown,
    Optional<ReducedSpeed> reducedSpeed,
    List<PortTraffic> reducedSpeedInputs,
    List<List<PortTraffic>> traffic,
    List<Double> usualUtilizations,
    Optional<PortTraffic> lastingErrors,
    int faults,
    int refutedFaults) {
  public static final LinkPorts UNKNOWN =
      new LinkPorts(
          0,
          false,
          Optional.empty(),
          List.of(),
          List.of(List.of(), List.of()),
          List.of(0.0, 0.0),
          Optional.empty(),
          0,
          0);

  /** The bits of the port of direction 0. Those of the other port are shifted left by 1. */
  static final int SPEED_FAULT = 1;

  static final int ERROR_FAULT = 4;

  public static final int SPEED_FAULTS = SPEED_FAULT | SPEED_FAULT << 1;

  /** The port has had {@code speedGbps} since {@code sinceMs} or earlier. */
  public record ReducedSpeed(double speedGbps, long sinceMs) {}
}
