package io.waveline.cluster.simulation;

import io.waveline.cluster.Analyzer;
import io.waveline.cluster.pipeline.FailingSteps;
import io.waveline.cluster.simulation.Partitions.Direction;
import io.waveline.cluster.simulation.Partitions.Partition;
import io.waveline.cluster.state.Command;
import io.waveline.common.Windows;
import io.waveline.detector.partition.Stage;
import io.waveline.runtime.simulation.SimulatedMachine;
import io.waveline.window.AnalysisSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;

/** Starts faults on random hosts, preferring the leader and the localizer. */
final class FaultInjector {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final ActiveFaults active;
  private final DiskFaults diskFaults;
  private final MembershipChanges membership;
  private final InputChanges inputChanges;

  /** Whether faults that overlap always leave a majority, which makes P4 apply throughout. */
  private final boolean keepsMajority;

  private boolean ended;

  /** No other fault starts before this time. */
  private long exclusiveUntilMs;

  FaultInjector(SimulatedCluster cluster, boolean keepsMajority) {
    this.cluster = cluster;
    this.random = cluster.simulation.getRandom();
    this.keepsMajority = keepsMajority;
    this.active = new ActiveFaults(cluster);
    this.diskFaults = new DiskFaults(cluster, active);
    this.membership = new MembershipChanges(cluster, diskFaults);
    this.inputChanges = new InputChanges(cluster, () -> ended);
    cluster.onFatalStep =
        host ->
            stopHosts(
                "FATAL_STEP",
                host.reserved ? List.of() : List.of(host),
                1_000,
                _ -> host.machine.kill());
  }

  void takeBackups() {
    diskFaults.takeBackups();
  }

  void endAllFaults() {
    ended = true;
    active.endAll();
  }

  /** Returns false if the fault is not possible now. */
  boolean startFault(FaultKind kind, long durationMs) {
    if (cluster.getTimeMs() < exclusiveUntilMs) {
      return false;
    }
    String name = kind.name();
    int size = cluster.analyzers.size();
    int count = random.nextInt(3) == 0 ? random.nextInt(1, size / 2 + 2) : 1;
    List<AnalyzerHost> hosts = selectAnalyzers(count);
    return switch (kind) {
      case KILL -> stopHosts(name, hosts, durationMs, host -> host.machine.kill());
      case POWER_LOSS -> stopHosts(name, hosts, durationMs, host -> host.machine.cutPower());
      case POWER_LOSS_DURING_WRITE -> cutPowerDuringWrite(name, hosts, durationMs);
      case PAUSE -> pauseHosts(name, hosts, durationMs) != null;
      case PAUSE_UNTIL_NEXT_ATTEMPT -> pauseLocalizer(name, hosts, durationMs);
      case DELAYED_COMMIT -> delayNextCommit(name, durationMs);
      case REDUCER_FAILURE -> failNextReducer(name, durationMs);
      case FAILURE_DURING_STORAGE -> failDuringStorage(name, durationMs);
      case PARTITION -> cutOff(name, addSenders(hosts), Direction.BOTH, durationMs);
      case ONE_WAY_PARTITION ->
          cutOff(
              name,
              addSenders(hosts),
              random.nextBoolean() ? Direction.INBOUND : Direction.OUTBOUND,
              durationMs);
      case PARTIAL_PARTITION -> separatePair(name, selectAnalyzers(2), durationMs);
      case LARGEST_MINORITY_LOSS ->
          cutOff(name, selectLeaderFirst((size - 1) / 2), Direction.BOTH, durationMs);
      case ZONE_LOSS -> loseHosts(name, selectZone(), durationMs);
      case SITE_LINK_CUT -> cutSiteLink(name, durationMs);
      case MAJORITY_LOSS ->
          !keepsMajority && loseHosts(name, selectAnalyzers((size + 1) / 2), durationMs);
      case CLUSTER_RESTART ->
          !keepsMajority
              && stopHosts(
                  name, selectAnalyzers(size), durationMs / 4, host -> host.machine.cutPower());
      case EMPTY_DISK, OLD_DISK, CORRUPT_FILES -> diskFaults.damageDisks(kind, hosts, durationMs);
      case DISK_LOSS_IN_BARE_MAJORITY -> !keepsMajority && loseDiskInBareMajority(name, durationMs);
      case FULL_DISK -> diskFaults.fillDisks(hosts, durationMs);
      case SLOW_DISK -> diskFaults.slowDisks(hosts, durationMs);
      case SLOW_CPU -> slowProcessors(name, hosts, durationMs);
      case CLOCK_JUMP ->
          disturbHost(
              name, host -> host.machine.jumpWallClock(random.nextLong(-3_600_000, 3_600_000)));
      case CONNECTION_RESET ->
          disturbHost(
              name, host -> cluster.simulation.getNetwork().resetConnections(host.toString()));
      case SENDER_DEATH -> stopHosts(name, selectSender(), durationMs, this::stopAbruptly);
      case SENDER_STALL -> stallSender(name, selectSender(), durationMs);
      case REGION_OUTAGE -> loseRegion(name, Availability.MAX_DELAY_MS + 10_000);
      case FUTURE_ROUTE_WATERMARK ->
          RouteFeedHost.sendFutureWatermarks(cluster, active, name, durationMs);
      case STALE_ROUTE_WRITER ->
          !hosts.isEmpty() && new StaleRouteWriter(cluster, hosts.getFirst()).takeOver(durationMs);
      case SLOW_SENDER -> slowRelay(name, durationMs);
      case FAILING_STEP -> failSteps(name);
      case ADD_MEMBER -> membership.addMember();
      case REMOVE_MEMBER -> !hosts.isEmpty() && membership.removeMember(hosts.getFirst());
      case REPLACE_MEMBER -> !hosts.isEmpty() && membership.replaceMember(hosts.getFirst());
      case RECONFIGURATION -> !hosts.isEmpty() && reconfigure(hosts.getFirst());
      case ROLLING_UPGRADE -> upgradeAnalyzers(name, hosts, 2 * size);
      case PARTIAL_UPGRADE -> upgradeBareMajority(name);
      case MAINTENANCE ->
          !hosts.isEmpty() && cluster.maintenance.startMaintenance(hosts.getFirst(), durationMs);
      case INPUT_CHANGES -> inputChanges.start();
      case DRAIN_REQUESTS -> cluster.drains.requestDrains();
      case OPERATOR_SUPERSEDE -> !hosts.isEmpty() && supersedeAlarm(hosts.getFirst());
    };
  }

  private <H extends SimulatedHost> boolean stopHosts(
      String name, List<H> hosts, long durationMs, Consumer<H> stop) {
    // Each host returns on its own, so that a cluster restarts in any order.
    long spreadMs = random.nextBoolean() ? 1 : 5_000;
    for (H host : hosts) {
      long downMs = durationMs + random.nextLong(spreadMs);
      active.addExclusive(name, List.of(host), downMs, stop, SimulatedHost::startProcess);
    }
    return !hosts.isEmpty();
  }

  private boolean upgradeAnalyzers(String name, List<AnalyzerHost> hosts, int remainingCount) {
    int version = AnalysisSettings.ANALYSIS_VERSION + (random.nextInt(5) == 0 ? 0 : 1);
    cluster.simulation.schedule(
        random.nextLong(500, 6_000),
        () -> {
          if (remainingCount > 0 && canStartFault()) {
            upgradeAnalyzers(
                name, selectAnalyzers(1 + cluster.analyzers.size() / 4), remainingCount - 1);
          }
        });
    return restartOnVersion(name, hosts, version);
  }

  private boolean upgradeBareMajority(String name) {
    int version = AnalysisSettings.ANALYSIS_VERSION + 1;
    List<AnalyzerHost> olderHosts =
        shuffle(cluster.analyzers).stream().filter(host -> host.analysisVersion < version).toList();
    int remainingCount = olderHosts.size() - (cluster.analyzers.size() - 1) / 2;
    if (remainingCount <= 0 || !canStartFault()) {
      return false;
    }
    cluster.simulation.schedule(random.nextLong(500, 6_000), () -> upgradeBareMajority(name));
    return restartOnVersion(name, limitAnalyzers(olderHosts, remainingCount), version);
  }

  private boolean canStartFault() {
    return !ended && cluster.getTimeMs() >= exclusiveUntilMs;
  }

  private boolean restartOnVersion(String name, List<AnalyzerHost> hosts, int version) {
    return stopHosts(
        name,
        hosts.stream().filter(host -> host.analysisVersion != version).toList(),
        500,
        host -> {
          host.machine.kill();
          host.analysisVersion = version;
        });
  }

  private void stopAbruptly(SimulatedHost host) {
    if (random.nextBoolean()) {
      host.machine.kill();
    } else {
      host.machine.cutPower();
    }
  }

  private boolean loseHosts(String name, List<AnalyzerHost> hosts, long durationMs) {
    return random.nextBoolean()
        ? cutOff(name, hosts, Direction.BOTH, durationMs)
        : stopHosts(name, hosts, durationMs, this::stopAbruptly);
  }

  private boolean cutPowerDuringWrite(String name, List<AnalyzerHost> hosts, long durationMs) {
    active.addExclusive(
        name,
        hosts,
        durationMs + 3_000,
        host -> host.machine.cutPowerAfterDiskOperations(random.nextInt(20)),
        host -> {
          host.machine.cutPower();
          host.startProcess();
        });
    return !hosts.isEmpty();
  }

  private <H extends SimulatedHost> Runnable pauseHosts(
      String name, List<H> hosts, long durationMs) {
    return hosts.isEmpty()
        ? null
        : active.addExclusive(
            name, hosts, durationMs, host -> host.machine.pause(), host -> host.machine.resume());
  }

  private boolean pauseLocalizer(String name, List<AnalyzerHost> candidates, long durationMs) {
    AnalyzerHost localizer = cluster.findLocalizer().orElse(null);
    if (localizer == null || localizer.reserved || candidates.isEmpty()) {
      return false;
    }
    Analyzer leader = cluster.findLeader().orElseThrow().getAnalyzer();
    long attempt = leader.getState().getAttempt();
    active.endWhen(
        pauseHosts(name, List.of(localizer), durationMs + 10_000),
        () -> leader.getState().getAttempt() > attempt);
    return true;
  }

  private boolean delayNextCommit(String name, long durationMs) {
    cluster.proposals.runBeforeNextProposal(() -> cutOffLocalizer(name, durationMs + 10_000));
    return true;
  }

  /** The delay after the evidence round also reaches the export and the storage of the state. */
  private boolean failNextReducer(String name, long durationMs) {
    Stage failedStage =
        shuffle(List.of(Stage.PREPARE, Stage.COUNT, Stage.COVERAGE, Stage.FILTER, Stage.EVIDENCE))
            .getFirst();
    long delayMs = random.nextBoolean() ? 0 : random.nextLong(20);
    cluster.failingSteps.setRoundListener(
        (machine, stage) -> {
          if (stage == failedStage && random.nextBoolean()) {
            cluster.failingSteps.setRoundListener((_, _) -> {});
            cluster.simulation.schedule(
                delayMs, () -> failReducer(name + " in " + stage, machine, durationMs));
          }
        });
    return true;
  }

  private boolean failDuringStorage(String name, long durationMs) {
    FaultKind kind =
        shuffle(
                List.of(
                    FaultKind.POWER_LOSS,
                    FaultKind.CLUSTER_RESTART,
                    FaultKind.LARGEST_MINORITY_LOSS,
                    FaultKind.ZONE_LOSS,
                    FaultKind.EMPTY_DISK,
                    FaultKind.OLD_DISK,
                    FaultKind.CORRUPT_FILES,
                    FaultKind.FULL_DISK,
                    FaultKind.REMOVE_MEMBER))
            .getFirst();
    // Each node gets a file from every reducer, and three from the localizer.
    int maxFileCount = cluster.analyzers.size() * random.nextInt(4, 9);
    int fileCount = random.nextInt(maxFileCount);
    new StorageProgress(cluster)
        .runAfterFiles(
            fileCount,
            () -> {
              if (canStartFault() && startFault(kind, durationMs)) {
                cluster.trace("FAULT %s is %s after %d files".formatted(name, kind, fileCount));
              }
            });
    return true;
  }

  private void failReducer(String name, SimulatedMachine machine, long durationMs) {
    List<AnalyzerHost> hosts =
        limitAnalyzers(
            cluster.analyzers.stream().filter(host -> host.machine.equals(machine)).toList(), 1);
    if (hosts.isEmpty() || !canStartFault()) {
      return;
    }

    switch (random.nextInt(4)) {
      case 0 -> stopHosts(name, hosts, durationMs, this::stopAbruptly);
      case 1 -> pauseHosts(name, hosts, durationMs);
      case 2 -> cutOff(name, hosts, Direction.BOTH, durationMs);
      default -> {
        cluster.trace("FAULT " + name + " resets " + hosts);
        cluster.simulation.getNetwork().resetConnections(machine.getHost());
      }
    }
  }

  /** The partition ends when the next attempt starts, or after {@code timeoutMs}. */
  private void cutOffLocalizer(String name, long timeoutMs) {
    List<AnalyzerHost> hosts = limitAnalyzers(cluster.findLocalizer().stream().toList(), 1);
    if (hosts.isEmpty() || !canStartFault()) {
      return;
    }
    long attempt = cluster.proposals.getLatestAttempt();
    Partition partition = new Partition(getNames(hosts), List.of(), Direction.BOTH);
    cluster.network.add(partition);
    active.endWhen(
        active.add(name, hosts, timeoutMs, () -> cluster.network.remove(partition)),
        () -> cluster.proposals.getLatestAttempt() > attempt);
  }

  private boolean cutOff(
      String name, List<? extends SimulatedHost> hosts, Direction direction, long durationMs) {
    List<SimulatedHost> minoritySide = new ArrayList<>(hosts);
    if (hosts.stream().filter(cluster.analyzers::contains).count() > cluster.analyzers.size() / 2) {
      minoritySide = new ArrayList<>(cluster.analyzers);
      minoritySide.addAll(cluster.getSenders());
      minoritySide.removeAll(hosts);
      if (cluster.getSenders().stream().noneMatch(hosts::contains)) {
        // Relays that are all cut off together must lose nothing, so they do not count as impaired.
        minoritySide.removeAll(cluster.relays);
      }
    }
    return !hosts.isEmpty()
        && addPartition(
            name + " " + direction,
            minoritySide,
            new Partition(getNames(hosts), List.of(), direction),
            durationMs);
  }

  private boolean separatePair(String name, List<AnalyzerHost> hosts, long durationMs) {
    if (hosts.isEmpty()) {
      return false;
    }
    List<AnalyzerHost> first = hosts.subList(0, 1);
    List<AnalyzerHost> others = new ArrayList<>(cluster.analyzers);
    others.removeAll(first);
    List<AnalyzerHost> second =
        List.of(hosts.size() > 1 ? hosts.get(1) : others.get(random.nextInt(others.size())));
    Partition partition = new Partition(getNames(first), getNames(second), Direction.BOTH);
    return addPartition(name + " from " + second, first, partition, durationMs);
  }

  /**
   * As the only fault, a cut must cost no sender a message. Among others, both sites are impaired.
   */
  private boolean cutSiteLink(String name, long durationMs) {
    List<Integer> sites = shuffle(List.of(0, 1, 2));
    List<SimulatedHost> first = cluster.listSiteHosts(sites.get(0));
    List<SimulatedHost> second = cluster.listSiteHosts(sites.get(1));
    List<SimulatedHost> impaired = new ArrayList<>(first);
    int size = cluster.analyzers.size();
    boolean isOnlyFault =
        cluster.availability.countSpareAnalyzers() == (size - 1) / 2
            && sites.stream()
                .map(
                    site ->
                        cluster.listSiteHosts(site).stream()
                            .filter(cluster.analyzers::contains)
                            .count())
                .allMatch(count -> count > 0 && count <= (size - 1) / 2);
    if (isOnlyFault && (keepsMajority || random.nextBoolean())) {
      impaired.retainAll(cluster.analyzers);
      exclusiveUntilMs = cluster.getTimeMs() + durationMs;
    } else if (keepsMajority) {
      return false;
    } else {
      impaired.addAll(second);
    }
    return !first.isEmpty()
        && !second.isEmpty()
        && addPartition(
            name + " from " + second,
            impaired,
            new Partition(getNames(first), getNames(second), Direction.BOTH),
            durationMs);
  }

  private boolean loseRegion(String name, long durationMs) {
    int minoritySize = (cluster.analyzers.size() - 1) / 2;
    if (cluster.availability.countSpareAnalyzers() < minoritySize
        || cluster.getSenders().stream().anyMatch(SimulatedHost::isImpaired)) {
      return false;
    }
    List<SimulatedHost> hosts = new ArrayList<>(RouteFeedHost.selectFeedsOfRegion(cluster));
    hosts.addAll(limitAnalyzers(selectZone(), minoritySize));
    cluster.relays.stream().skip(1).limit(1).forEach(hosts::add);
    exclusiveUntilMs = cluster.getTimeMs() + durationMs;
    cluster.availability.expectFeedTimeoutUntil(exclusiveUntilMs);
    return stopHosts(name, hosts, durationMs, this::stopAbruptly);
  }

  private boolean slowRelay(String name, long durationMs) {
    List<RelayHost> hosts =
        shuffle(cluster.relays).stream().filter(host -> !host.reserved).limit(1).toList();
    double speed = random.nextDouble(0.1, 0.9);
    long startMs = cluster.getTimeMs();
    active.addExclusive(
        name,
        hosts,
        2 * durationMs,
        host -> host.inputClock = timeMs -> startMs + (long) (speed * (double) (timeMs - startMs)),
        host -> host.inputClock = LongUnaryOperator.identity());
    return !hosts.isEmpty();
  }

  private boolean failSteps(String name) {
    FailingSteps.Mode mode =
        keepsMajority || random.nextBoolean()
            ? FailingSteps.Mode.WORKER_THROWS
            : FailingSteps.Mode.WORKER_ENDS_PROCESS;
    for (int index = random.nextInt(3); index >= 0; index--) {
      long startMs = Windows.getStartMs(cluster.getTimeMs()) + index * Windows.LENGTH_MS;
      cluster.trace(
          "FAULT " + name + " " + mode + " in window " + SimulatedCluster.toRunTimeMs(startMs));
      cluster.failingSteps.failWindow(startMs, mode);
    }
    return true;
  }

  private boolean addPartition(
      String name, List<? extends SimulatedHost> hosts, Partition partition, long durationMs) {
    if (hosts.isEmpty()) {
      return false;
    }
    cluster.network.add(partition);
    active.add(name, hosts, durationMs, () -> cluster.network.remove(partition));
    return true;
  }

  private boolean loseDiskInBareMajority(String name, long durationMs) {
    List<AnalyzerHost> hosts = shuffle(cluster.analyzers);
    int minoritySize = (hosts.size() - 1) / 2;
    AnalyzerHost victim = hosts.get(minoritySize);
    long lagMs = random.nextLong(6_000, 16_000);
    FaultKind[] kinds = {FaultKind.EMPTY_DISK, FaultKind.OLD_DISK, FaultKind.CORRUPT_FILES};
    cluster.simulation.schedule(
        lagMs,
        () -> {
          if (!ended && !victim.reserved) {
            diskFaults.damageDisks(kinds[random.nextInt(kinds.length)], List.of(victim), 0);
            List<AnalyzerHost> holders = hosts.subList(minoritySize + 1, hosts.size());
            cutOff(name, holders, Direction.BOTH, durationMs + 10_000);
          }
        });
    return cutOff(name, hosts.subList(0, minoritySize), Direction.BOTH, lagMs);
  }

  private boolean slowProcessors(String name, List<AnalyzerHost> hosts, long durationMs) {
    double latencyMs = random.nextDouble(50, 3_000);
    active.addExclusive(
        name,
        hosts,
        durationMs,
        host -> host.machine.setComputeLatencyMs(latencyMs / 10, latencyMs),
        host -> host.machine.setComputeLatencyMs(0.05, 5));
    return !hosts.isEmpty();
  }

  private boolean disturbHost(String name, Consumer<SimulatedHost> disturbance) {
    List<SimulatedHost> hosts = new ArrayList<>(cluster.analyzers);
    hosts.addAll(cluster.getSenders());
    cluster.findLeader().ifPresent(hosts::add);
    cluster.findLocalizer().ifPresent(hosts::add);
    SimulatedHost host = hosts.get(random.nextInt(hosts.size()));
    cluster.trace("FAULT " + name + " " + host);
    disturbance.accept(host);
    return true;
  }

  private boolean stallSender(String name, List<SenderHost> hosts, long durationMs) {
    if (random.nextBoolean()) {
      return pauseHosts(name + " paused", hosts, durationMs) != null;
    }
    active.addExclusive(
        name, hosts, durationMs, host -> host.stalled = true, host -> host.stalled = false);
    return !hosts.isEmpty();
  }

  private boolean reconfigure(AnalyzerHost host) {
    if (!host.isReady()) {
      return false;
    }
    long fromMs = cluster.getTimeMs() + random.nextLong(-10_000, 15_000);
    cluster.trace(
        "operator reconfigures from " + SimulatedCluster.toRunTimeMs(fromMs) + " on " + host);
    if (random.nextBoolean()) {
      host.getAnalyzer()
          .setTopology(
              shuffle(cluster.topologies).getFirst(),
              fromMs,
              host.getAnalyzer().getState().getRevision(),
              _ -> {});
    } else {
      AnalysisSettings settings =
          AnalysisSettings.withDefaults(random.nextLong(500, 1_500), null, null, null, null);
      host.getAnalyzer().getStateLog().propose(new Command.SetSettings(settings, fromMs), _ -> {});
    }
    return true;
  }

  private boolean supersedeAlarm(AnalyzerHost host) {
    Analyzer analyzer = host.getAnalyzer();
    if (!host.isReady() || analyzer.getState().getOpenAlarms().isEmpty()) {
      return false;
    }
    var alarm = analyzer.getState().getOpenAlarms().getFirst();
    cluster.trace("operator supersedes " + alarm.link() + " on " + host);
    analyzer
        .getStateLog()
        .propose(
            new Command.SupersedeAlarm(
                alarm.link(), alarm.sequence(), "", cluster.getTimeMs(), 3_600_000, 0),
            _ -> {});
    return true;
  }

  private List<AnalyzerHost> selectAnalyzers(int count) {
    List<AnalyzerHost> hosts = shuffle(cluster.analyzers);
    if (random.nextInt(3) == 0) {
      cluster.findLocalizer().ifPresent(hosts::addFirst);
    }
    if (random.nextInt(3) == 0) {
      cluster.findLeader().ifPresent(hosts::addFirst);
    }
    return limitAnalyzers(hosts, count);
  }

  private List<AnalyzerHost> selectLeaderFirst(int count) {
    List<AnalyzerHost> hosts = shuffle(cluster.analyzers);
    cluster.findLocalizer().ifPresent(hosts::addFirst);
    cluster.findLeader().ifPresent(hosts::addFirst);
    return limitAnalyzers(hosts, count);
  }

  private List<AnalyzerHost> selectZone() {
    String zone = shuffle(cluster.analyzers).getFirst().member.zone();
    return limitAnalyzers(
        cluster.analyzers.stream().filter(host -> host.member.zone().equals(zone)).toList(),
        Integer.MAX_VALUE);
  }

  private List<AnalyzerHost> limitAnalyzers(List<AnalyzerHost> hosts, int count) {
    int limit = keepsMajority ? Math.min(count, cluster.availability.countSpareAnalyzers()) : count;
    return hosts.stream()
        .filter(host -> !host.reserved)
        .distinct()
        .limit(Math.max(0, limit))
        .toList();
  }

  private List<SenderHost> selectSender() {
    return shuffle(cluster.getSenders()).stream()
        .filter(host -> !host.reserved && !host.isFinished())
        .limit(1)
        .toList();
  }

  /** Sometimes puts a sender on the side of {@code hosts}. */
  private List<SimulatedHost> addSenders(List<AnalyzerHost> hosts) {
    List<SimulatedHost> side = new ArrayList<>(hosts);
    if (random.nextInt(3) == 0) {
      side.addAll(selectSender());
    }
    return side;
  }

  private <T> List<T> shuffle(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  private static List<String> getNames(List<? extends SimulatedHost> hosts) {
    return hosts.stream().map(host -> host.machine.getHost()).toList();
  }
}
