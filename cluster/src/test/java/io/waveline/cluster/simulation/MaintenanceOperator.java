package io.waveline.cluster.simulation;

import io.waveline.cluster.state.Command;
import io.waveline.cluster.state.CommandResult;
import io.waveline.window.Maintenance;
import io.waveline.window.verdict.AlarmEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Starts and ends maintenance through random analyzers, and checks its effect. */
final class MaintenanceOperator {
  private final SimulatedCluster cluster;
  private final List<String> confirmedIds = new ArrayList<>();
  private int requestCount;

  MaintenanceOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Half of the periods are ended early. Requested times may be those of published windows. */
  boolean startMaintenance(AnalyzerHost host, long durationMs) {
    if (!host.isReady()) {
      return false;
    }
    RandomGenerator random = cluster.simulation.getRandom();
    long startMs = cluster.getTimeMs() + random.nextLong(-20_000, 10_000);
    Maintenance period =
        drawPeriod("M" + ++requestCount, random).withSpan(startMs, startMs + 20_000 + durationMs);
    cluster.trace("operator starts " + period + " on " + host);
    host.getAnalyzer()
        .getStateLog()
        .propose(
            new Command.StartMaintenance(period),
            result -> {
              if (result == CommandResult.ACCEPTED) {
                confirmedIds.add(period.id());
              }
            });
    if (random.nextBoolean()) {
      cluster.simulation.schedule(
          random.nextLong(durationMs),
          () -> {
            if (host.isReady()) {
              cluster.trace("operator ends " + period.id() + " on " + host);
              long endMs = cluster.getTimeMs() - random.nextLong(20_000);
              host.getAnalyzer()
                  .getStateLog()
                  .propose(new Command.EndMaintenance(period.id(), endMs), _ -> {});
            }
          });
    }
    return true;
  }

  /** Requires that the cluster has converged, like the methods below. */
  List<Maintenance> listPeriods() {
    return cluster.analyzers.getFirst().getAnalyzer().getState().getMaintenance().listPeriods();
  }

  boolean isRackInMaintenance(int rack, long windowStartMs) {
    return listPeriods().stream()
        .anyMatch(
            period ->
                ("rack" + rack).equals(period.device()) && period.appliesToWindow(windowStartMs));
  }

  /** The ids of this fabric's uplinks consist of the names of their ends. */
  boolean isUplinkInMaintenance(String linkId, long windowStartMs) {
    return listPeriods().stream()
        .filter(period -> period.appliesToWindow(windowStartMs))
        .anyMatch(
            period ->
                period.region() != null
                    || linkId.equals(period.link())
                    || linkId.startsWith(period.device() + "-")
                    || linkId.endsWith("-" + period.device()));
  }

  void checkPublications() {
    Invariant.MAINTENANCE_IS_DURABLE.require(
        listPeriods().stream().map(Maintenance::id).toList().containsAll(confirmedIds),
        "%s were confirmed, but the cluster has %s",
        confirmedIds,
        listPeriods());
    for (AlarmEvent event : cluster.publications.alarms) {
      Invariant.MAINTENANCE_RAISES_NOTHING.require(
          event.type() != AlarmEvent.Type.RAISED
              || !isUplinkInMaintenance(event.link(), event.window().startMs()),
          "%s was raised during one of %s",
          event,
          listPeriods());
    }
  }

  private Maintenance drawPeriod(String id, RandomGenerator random) {
    int rack = random.nextInt(12);
    int spine = random.nextInt(LeafSpineFabric.SPINE_COUNT);
    return switch (random.nextInt(5)) {
      case 0 -> new Maintenance(id, cluster.workload.faultyLink, null, null, "repair", 0, 0);
      case 1 ->
          new Maintenance(id, LeafSpineFabric.getUplinkId(rack, spine), null, null, "repair", 0, 0);
      case 2 -> new Maintenance(id, null, "rack" + rack, null, "upgrade", 0, 0);
      case 3 -> new Maintenance(id, null, "spine" + spine, null, "upgrade", 0, 0);
      default -> new Maintenance(id, null, null, LeafSpineFabric.SPINE_REGION, "outage", 0, 0);
    };
  }
}
