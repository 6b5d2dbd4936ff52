package io.waveline.cluster.simulation;

import io.waveline.consensus.ControlLog;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** An operator who changes one member at a time, and repeats the request until it is done. */
final class MembershipChanges {
  private static final int MIN_MEMBER_COUNT = 3;
  private static final long RETRY_PERIOD_MS = 1_000;

  private final SimulatedCluster cluster;
  private final DiskFaults diskFaults;

  MembershipChanges(SimulatedCluster cluster, DiskFaults diskFaults) {
    this.cluster = cluster;
    this.diskFaults = diskFaults;
  }

  boolean addMember() {
    if (!startChange()) {
      return false;
    }
    AnalyzerHost host = cluster.createAnalyzer(cluster.getUnusedId());
    cluster.trace("ADD_MEMBER " + host);
    cluster.network.reapply();
    host.startProcess();
    repeatRequest(
        log -> log.addMember(host.member, () -> {}, _ -> {}),
        log -> log.isVoter(host.member.id()),
        () -> {
          host.markDiskLost(false);
          cluster.analyzers.add(host);
        });
    return true;
  }

  boolean removeMember(AnalyzerHost host) {
    if (cluster.analyzers.size() <= MIN_MEMBER_COUNT
        || isLastKnownAddress(host)
        || !startChange()) {
      return false;
    }
    cluster.trace("REMOVE_MEMBER " + host);
    cluster.storageDamaged = true;
    host.reserved = true;
    repeatRequest(
        log -> log.removeMember(host.member.id(), () -> {}, _ -> {}),
        log -> !log.isVoter(host.member.id()),
        () -> {
          cluster.analyzers.remove(host);
          if (cluster.simulation.getRandom().nextBoolean()) {
            host.machine.cutPower();
          }
        });
    return true;
  }

  /** Gives a member's id to a new machine with an empty disk. */
  boolean replaceMember(AnalyzerHost host) {
    if (isLastKnownAddress(host) || !startChange()) {
      return false;
    }
    AnalyzerHost replacement = cluster.createAnalyzer(host.member.id());
    cluster.trace("REPLACE_MEMBER " + host + " by " + replacement);
    cluster.storageDamaged = true;
    host.machine.cutPower();
    cluster.analyzers.set(cluster.analyzers.indexOf(host), replacement);
    cluster.network.reapply();
    replacement.markDiskLost(false);
    replacement.startProcess();
    repeatRequest(
        log -> log.addMember(replacement.member, () -> {}, _ -> {}),
        log -> log.getMembers().contains(replacement.member),
        () -> {});
    return true;
  }

  /** Returns whether a sender would be left without a working address, which it needs. */
  private boolean isLastKnownAddress(AnalyzerHost host) {
    return cluster.getSenders().stream()
        .filter(sender -> sender.machine.isRunning())
        .anyMatch(
            sender ->
                cluster.analyzers.stream()
                    .noneMatch(
                        other ->
                            !other.equals(host)
                                && sender.knowsAddress(other.member.ingestAddress())));
  }

  private boolean startChange() {
    if (cluster.membershipChanging
        || cluster.availability.countSpareAnalyzers() < 1
        || cluster.analyzers.stream().anyMatch(AnalyzerHost::isDiskLost)) {
      return false;
    }
    cluster.membershipChanging = true;
    diskFaults.discardBackups();
    return true;
  }

  private void repeatRequest(
      Consumer<ControlLog<?>> request, Predicate<ControlLog<?>> isDone, Runnable onDone) {
    List<? extends ControlLog<?>> logs =
        cluster.analyzers.stream()
            .filter(host -> host.isReady() && !host.machine.isPaused())
            .map(host -> host.getAnalyzer().getControlLog())
            .toList();
    if (logs.stream().anyMatch(isDone)) {
      cluster.trace("membership change is complete");
      onDone.run();
      cluster.membershipChanging = false;
      return;
    }
    if (!logs.isEmpty()) {
      request.accept(logs.get(cluster.simulation.getRandom().nextInt(logs.size())));
    }
    cluster.simulation.schedule(RETRY_PERIOD_MS, () -> repeatRequest(request, isDone, onDone));
  }
}
