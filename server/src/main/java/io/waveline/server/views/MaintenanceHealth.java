package io.waveline.server.views;

import io.waveline.fabric.Topology;
import io.waveline.window.Maintenance;
import io.waveline.window.MaintenanceTarget;
import io.waveline.window.MaintenanceTarget.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The state of the links and devices that are in maintenance. */
final class MaintenanceHealth {
  private final Topology topology;
  private final Map<MaintenanceTarget, Maintenance> periodByTarget = new HashMap<>();

  MaintenanceHealth(Topology topology, List<Maintenance> periods) {
    this.topology = topology;
    periods.forEach(
        period -> periodByTarget.merge(period.getTarget(), period, MaintenanceHealth::selectLater));
  }

  Optional<Health> findLinkHealth(int link) {
    return findHealth(
        Stream.concat(
            Stream.of(new MaintenanceTarget(Scope.LINK, topology.getLinkId(link))),
            Stream.of(2 * link, 2 * link + 1)
                .map(topology::getSourceDevice)
                .flatMap(this::listTargets)));
  }

  Optional<Health> findDeviceHealth(int device) {
    return findHealth(listTargets(device));
  }

  private Stream<MaintenanceTarget> listTargets(int device) {
    return Stream.of(
        new MaintenanceTarget(Scope.DEVICE, topology.getDeviceName(device)),
        new MaintenanceTarget(Scope.REGION, topology.getRegionName(device)));
  }

  private Optional<Health> findHealth(Stream<MaintenanceTarget> targets) {
    return periodByTarget.isEmpty()
        ? Optional.empty()
        : targets
            .flatMap(target -> Stream.ofNullable(periodByTarget.get(target)))
            .reduce(MaintenanceHealth::selectLater)
            .map(
                period ->
                    new Health(Health.State.MAINTENANCE, "Maintenance " + period.formatSummary()));
  }

  private static Maintenance selectLater(Maintenance first, Maintenance second) {
    return second.endMs() > first.endMs() ? second : first;
  }
}
