package io.waveline.detector.localization;

import io.waveline.fabric.Topology;
import java.util.List;

/**
 * The smallest set of links that contains the cause of a candidate's slow flows.
 *
 * @param links the candidate's link, then the links that the records do not tell from it
 * @param margin the evidence for the candidate against the best other link, in nats
 * @param description one lowercase sentence for the operator
 */
public record Location(List<Integer> links, double margin, String description) {
  public boolean isSingleLink() {
    return links.size() == 1;
  }

  /** Returns whether all links are cables of one host. */
  public boolean isAtOneHost(Topology topology) {
    int device = topology.getSourceDevice(2 * links.getFirst());
    return topology.isHost(device)
        && links.stream().allMatch(link -> topology.getSourceDevice(2 * link) == device);
  }

  /** Returns {@code links} without the candidate's. */
  public List<Integer> getOtherLinks() {
    return links.subList(1, links.size());
  }
}
