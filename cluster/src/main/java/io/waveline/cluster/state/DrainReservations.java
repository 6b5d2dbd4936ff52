package io.waveline.cluster.state;

import io.waveline.fabric.Topology;
import io.waveline.window.WindowMaintenance;
import io.waveline.window.drain.DrainObservation;
import io.waveline.window.drain.DrainTarget;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The granted drains and the scheduled maintenance, which a verdict's advice does not count.
 *
 * @param objections the {@link DrainObservation#objections} of the latest window, or null unless it
 *     counted all {@code targets}
 */
public record DrainReservations(
    List<DrainTarget> targets,
    WindowMaintenance maintenance,
    @Nullable Map<String, String> objections) {
  public boolean isEmpty() {
    return targets.isEmpty() && maintenance.isEmpty();
  }

  public BitSet findScheduledLinks(Topology topology) {
    BitSet links = new BitSet();
    maintenance.resolveLinks(topology).listLinks().forEach(links::set);
    return links;
  }

  public BitSet findLinks(Topology topology) {
    BitSet links = new BitSet();
    targets.stream()
        .mapToInt(target -> target.findLink(topology))
        .filter(link -> link != Topology.NONE)
        .forEach(links::set);
    return links;
  }
}
