package io.waveline.detector.baseline;

import io.waveline.fabric.Topology;
import java.util.stream.IntStream;

/**
 * Evenly spaced links of one class, from which the localizer estimates the fabric's statistics.
 *
 * @param endLink exclusive
 */
public record SampledLinks(int firstLink, int endLink, int step) {
  private static final int MAX_LINK_COUNT = 20_000;

  public static SampledLinks ofHostLinks(Topology topology) {
    return ofRange(0, topology.getHostLinkCount());
  }

  public static SampledLinks ofCoreLinks(Topology topology) {
    return ofRange(topology.getHostLinkCount(), topology.getLinkCount());
  }

  /** Returns the links of both samples, whose rows arrive in the count round. */
  public static IntStream listAllLinks(Topology topology) {
    return IntStream.concat(ofHostLinks(topology).listLinks(), ofCoreLinks(topology).listLinks());
  }

  /** Returns about {@code maxLinkCount} of these links, so that it needs no further rows. */
  public SampledLinks thinTo(int maxLinkCount) {
    return new SampledLinks(firstLink, endLink, step * (1 + getLinkCount() / maxLinkCount));
  }

  public int getLinkCount() {
    return Math.ceilDiv(endLink - firstLink, step);
  }

  public IntStream listLinks() {
    return IntStream.iterate(firstLink, link -> link < endLink, link -> link + step);
  }

  private static SampledLinks ofRange(int firstLink, int endLink) {
    return new SampledLinks(firstLink, endLink, 1 + (endLink - firstLink) / MAX_LINK_COUNT);
  }
}
