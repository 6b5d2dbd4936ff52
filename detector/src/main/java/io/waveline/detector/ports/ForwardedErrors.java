package io.waveline.detector.ports;

import io.waveline.fabric.Topology;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Tells the frames that a link has damaged from those that entered it damaged. A cut-through switch
 * sends a frame before it has read the checksum, so every later port of the path counts an error.
 * Damaged frames are conserved: a switch forwards no more of them than its own ports received.
 */
final class ForwardedErrors {
  /** The intervals of two ports overlap only in part, and the traffic differs between them. */
  private static final double INTERVAL_TOLERANCE = 2;

  /** Forwarded errors reach a switch's links in proportions that differ by up to this factor. */
  private static final double MAX_SPREAD = 10;

  /** The longest supported polling interval, and one window. */
  private static final long SAMPLE_TIMEOUT_MS = 35_000;

  /** The counter samples of the ports, each identified by the directed link that leaves by it. */
  interface Samples {
    /** Returns the input of the latest interval; it may be absent if it has no new errors. */
    Optional<PortTraffic> findInput(int port);

    /** Returns the age at {@code nowMs} of the latest sample; empty if the port is not polled. */
    Optional<Long> findSampleAgeMs(int port, long nowMs);
  }

  private final Topology topology;
  private final Samples samples;
  private final RecentErrors recentErrors;
  private final long nowMs;

  ForwardedErrors(Topology topology, Samples samples, RecentErrors recentErrors, long nowMs) {
    this.topology = topology;
    this.samples = samples;
    this.recentErrors = recentErrors;
    this.nowMs = nowMs;
  }

  /**
   * Returns whether another link may have damaged the frames that {@code errors} counts.
   *
   * @param sinceMs a time at which these errors had begun
   */
  boolean mayBeForwarded(PortTraffic errors, long sinceMs) {
    double errorsPerMs = 0;
    double maxErrorRate = 0;
    boolean hasUnobservedInput = false;
    for (int port : listUpstreamPorts(errors.directedLink())) {
      double portErrorsPerMs = 0;
      for (RecentErrors.Level level : recentErrors.listLevels(port, errors.fromMs())) {
        portErrorsPerMs = Math.max(portErrorsPerMs, level.errorsPerMs());
        maxErrorRate = Math.max(maxErrorRate, level.errorRate());
      }
      Optional<PortTraffic> input = samples.findInput(port);
      Optional<Long> sampleMs =
          input
              .map(PortTraffic::toMs)
              .or(() -> samples.findSampleAgeMs(port, nowMs).map(ageMs -> nowMs - ageMs));
      if (sampleMs.isEmpty() || sampleMs.get() <= sinceMs) {
        if (sampleMs.isPresent() && nowMs - sinceMs <= SAMPLE_TIMEOUT_MS) {
          return true;
        }
        hasUnobservedInput = true;
      } else if (input.isPresent()) {
        // All errors of the interval may be in its part after the onset.
        double coveredShare = input.get().computeShareSince(sinceMs);
        portErrorsPerMs =
            Math.max(portErrorsPerMs, input.get().computeErrorsPerMs() / coveredShare);
        maxErrorRate = Math.max(maxErrorRate, input.get().computeErrorRate() / coveredShare);
      }
      errorsPerMs += portErrorsPerMs;
    }
    return (errors.computeErrorsPerMs() <= INTERVAL_TOLERANCE * errorsPerMs
            && errors.computeErrorRate() <= INTERVAL_TOLERANCE * maxErrorRate)
        || (hasUnobservedInput && hasLikeErrorsOnOtherOutput(errors));
  }

  /** Without a switch's own counters, the links that leave it are the control group. */
  private boolean hasLikeErrorsOnOtherOutput(PortTraffic errors) {
    return listOtherPorts(errors.directedLink())
        .mapToObj(port -> recentErrors.listLevels(port ^ 1, errors.fromMs()))
        .flatMap(List::stream)
        .anyMatch(other -> MAX_SPREAD * other.errorRate() >= errors.computeErrorRate());
  }

  /** A switch does not return a frame to the device that sent it, as over a bundle's member. */
  private int[] listUpstreamPorts(int directedLink) {
    return listOtherPorts(directedLink)
        .filter(port -> topology.getTargetDevice(port) != topology.getTargetDevice(directedLink))
        .toArray();
  }

  /**
   * Returns the other ports of the device that sends over {@code directedLink}; a host has none.
   */
  private IntStream listOtherPorts(int directedLink) {
    int device = topology.getSourceDevice(directedLink);
    return IntStream.range(0, topology.isHost(device) ? 0 : topology.getPortCount(device))
        .map(index -> topology.getEgressLink(device, index))
        .filter(port -> port != directedLink);
  }
}
