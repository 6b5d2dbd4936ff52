package io.waveline.cluster.state;

import io.waveline.drain.state.DrainObservation;
import io.waveline.drain.state.DrainReport;
import io.waveline.drain.state.DrainTarget;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowMaintenance;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The granted drains and the scheduled maintenance, which a verdict's advice does not count.
 *
 * @param objections the {@link DrainObservation#objections} of the latest window, or null unless it
 *     counted all {@code targets}
 * @param safeReasons the {@link DrainReport#safeReasonByLink} of that window, or null if they came
 *     with its commit
 */
public record DrainReservations(
    List<DrainTarget> targets,
    WindowMaintenance maintenance,
    @Nullable Map<String, String> objections,
    @Nullable Map<String, String> safeReasons) {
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
