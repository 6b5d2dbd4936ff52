package io.waveline.cli;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.waveline.protocol.sender.OutcomeCounts.Count;
import io.waveline.relay.RelayStatus;
import io.waveline.server.http.ClusterStatus;
import io.waveline.server.monitoring.ExpiredRouteFeed;
import io.waveline.server.monitoring.GapCause;
import io.waveline.server.monitoring.Monitoring;
import io.waveline.window.Maintenance;
import io.waveline.window.verdict.Diagnostics;
import io.waveline.window.verdict.ExporterReport;
import io.waveline.window.verdict.InputProblem;
import io.waveline.window.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;

/** Collects the reasons why a fabric would get poor results, each with its remedy. */
final class Diagnosis {
  /**
   * One reason.
   *
   * @param subjects the exporters, switches or links concerned, worst first; may be truncated
   */
  record Problem(String check, String summary, String remedy, List<String> subjects) {
    /** A note states a limit of a correct configuration. */
    @JsonProperty("note")
    boolean isNote() {
      return check.equals(UNVERIFIED_LOAD)
          || check.equals(SLOW_HOSTS)
          || check.equals(HashAdvice.LEARNED_HASHES)
          || check.equals(HashAdvice.UNLEARNED_HASHES)
          || check.equals(InputProblem.Kind.UNCONFIRMED_ECMP_ORDER.getLabel())
          || check.equals(InputProblem.Kind.IRREGULAR_UPLINKS.getLabel())
          || check.equals(InputProblem.Kind.UNCLASSIFIED_ERRORS.getLabel())
          || check.equals(GapCause.ONE_DIRECTION.getLabel())
          || check.equals(GapCause.MUTED_LINKS.getLabel())
          || check.equals(GapCause.MAINTENANCE.getLabel())
          || check.equals(GapCause.LINK_SETS.getLabel());
    }
  }

  private static final long RELAY_STATUS_TIMEOUT_MS = 10_000;
  private static final long RELAY_PROGRESS_TIMEOUT_MS = 60_000;
  private static final String UNVERIFIED_LOAD = "unverified_load";
  private static final String SLOW_HOSTS = "slow_hosts";
  private static final int MAX_LATE_PERCENT = 5;
  private static final long MAX_RELAY_CLOCK_ERROR_MS = 1_000;

  private static final double MAX_UNUSABLE_SHARE = 0.05;
  private static final double MIN_SCORED_SHARE = 0.2;

  private final List<Problem> problems = new ArrayList<>();

  List<Problem> getProblems() {
    return problems;
  }

  /** Returns whether there is nothing but notes. */
  boolean isHealthy() {
    return problems.stream().allMatch(Problem::isNote);
  }

  void checkCluster(ClusterStatus status) {
    List<ClusterStatus.Node> unreachable =
        status.nodes().stream().filter(node -> !node.alive()).toList();
    addCounted(
        "nodes",
        unreachable.size(),
        "nodes are unreachable",
        "Start or replace them; nothing is published without a majority.",
        unreachable,
        node -> node.id() + " at " + node.httpUrl());
    List<ExpiredRouteFeed> feeds =
        status.expiredRouteFeeds().stream().filter(feed -> !feed.inMaintenance()).toList();
    addCounted(
        GapCause.ROUTE_FEED.getLabel(),
        feeds.size(),
        "route feeds have expired, so the routes of their switches are unknown",
        "Restart 'waveline routes send' or its source. If the region is down, put it into maintenance.",
        feeds,
        ExpiredRouteFeed::formatSummary);
    addCounted(
        GapCause.MAINTENANCE.getLabel(),
        status.maintenance().size(),
        "periods of maintenance keep links from raising an alarm",
        GapCause.MAINTENANCE.getRemedy(),
        status.maintenance(),
        Maintenance::formatSummary);
  }

  /** Call it last: a gap that another check has reported in more detail is not repeated. */
  void checkMonitoring(Monitoring monitoring) {
    for (Monitoring.Gap gap : monitoring.gaps()) {
      if (problems.stream().noneMatch(problem -> problem.check().equals(gap.cause()))) {
        problems.add(new Problem(gap.cause(), gap.formatSummary(), gap.remedy(), gap.subjects()));
      }
    }
  }

  /** {@code ageMs} is the time since the relay wrote {@code status}. */
  void checkRelay(RelayStatus status, long ageMs) {
    long silentMs = Objects.requireNonNullElse(status.silentMs(), 0L);
    long unacknowledgedMs = Objects.requireNonNullElse(status.unacknowledgedMs(), 0L);
    if (ageMs > RELAY_STATUS_TIMEOUT_MS) {
      addProblem(
          "relay",
          "the relay has not written its status for %,d s".formatted(ageMs / 1000),
          "Start it. If it is running, check its log and its disk.");
    } else if (status.receivedDatagramCount() == 0 || silentMs > RELAY_PROGRESS_TIMEOUT_MS) {
      addProblem(
          "relay",
          "the relay has received no datagram "
              + (status.receivedDatagramCount() == 0
                  ? "since its start"
                  : "for %,d s".formatted(silentMs / 1000)),
          "Compare its listen addresses with the switches' export target, and check the firewall.");
    }
    if (unacknowledgedMs > RELAY_PROGRESS_TIMEOUT_MS) {
      addProblem(
          "acknowledgements",
          "the cluster has acknowledged no message of the relay for %,d s"
              .formatted(unacknowledgedMs / 1000),
          "Check its connection to the ingest ports, and with 'waveline status' that windows are published.");
    }
    if (Math.abs(status.clockErrorMs()) > MAX_RELAY_CLOCK_ERROR_MS) {
      addProblem(
          "relay_clock",
          "the system clock differs by %,d ms from the clock that stamps datagrams"
              .formatted(status.clockErrorMs()),
          "Synchronize the clocks of the relay's machine and of the switches.");
    }
    if (Objects.requireNonNullElse(status.droppedDatagramCount(), 0L) > 0) {
      addProblem(
          "sockets",
          "the kernel has dropped %,d datagrams at the relay's sockets since its start"
              .formatted(status.droppedDatagramCount()),
          "Give the relay more CPU or fewer switches, or raise net.core.rmem_max.");
    }
    if (status.droppedSpoolBytes() > 0) {
      addProblem(
          "spool",
          "the relay has dropped %,d bytes of messages since its start"
              .formatted(status.droppedSpoolBytes()),
          "Restore its connection to the cluster, or raise max_spool_bytes.");
    }
    long lateCount = status.statuses().getOrDefault("late", Count.ZERO).messageCount();
    long messageCount = status.statuses().values().stream().mapToLong(Count::messageCount).sum();
    if (100 * lateCount > MAX_LATE_PERCENT * messageCount) {
      addProblem(
          "late",
          "%,d of the relay's %,d messages since its start were late"
              .formatted(lateCount, messageCount),
          "Check its log for pauses and for outages of its connection, and the switches' clocks.");
    }
    checkAdmission(status.problems());
  }

  void checkAdmission(List<String> refusals) {
    if (!refusals.isEmpty()) {
      problems.add(
          new Problem(
              "datagrams",
              "datagrams were refused or could not be decoded as sent",
              "Where a line names no remedy: list every exporter in devices.csv, synchronize its clock to within 250 ms, send templates at least once a minute, and keep any proxy from changing the source port of IPFIX.",
              refusals));
    }
  }

  void checkExporters(Verdict verdict) {
    if (verdict.window().discardsMessages()) {
      return;
    }
    ExporterReport report = verdict.exporters();
    report.inputProblems().forEach(problem -> problems.add(InputAdvice.describeProblem(problem)));
    addCounted(
        "unknown_exporters",
        report.unknownCount(),
        "exporters are not in the inventory",
        "Add their source addresses to devices.csv.",
        report.unknown(),
        ExporterReport.Exporter::address);
    addCounted(
        "unseen_exporters",
        report.neverSeenCount(),
        "switches are listed as exporting and have sent nothing",
        "Configure their export, correct their address, or clear their sampling_mode.",
        report.neverSeen(),
        name -> name);
    addCounted(
        "silent_exporters",
        report.silentCount(),
        "exporters have fallen silent",
        "Check their export and its path to the relay.",
        report.lossy().stream().filter(exporter -> exporter.silentMs() > 0).toList(),
        exporter -> "%s for %d s".formatted(getName(exporter), exporter.silentMs() / 1000));
    if (verdict.window().coverage() < 0.98) {
      problems.add(
          new Problem(
              "coverage",
              "coverage is "
                  + AlarmTable.formatPercent(verdict.window().coverage())
                  + "; no alarm is raised below 95%",
              "Look for datagram loss on the way to the relays and in their receive buffers.",
              report.lossy().stream()
                  .map(
                      exporter ->
                          "%s lacks %,d records"
                              .formatted(getName(exporter), exporter.missingRecordCount()))
                  .toList()));
    }
  }

  /** {@code windows} has the diagnostics of the recent complete windows, latest first. */
  void checkRecords(List<Diagnostics> windows) {
    if (windows.isEmpty()) {
      return;
    }
    Diagnostics diagnostics = windows.getFirst();
    Diagnostics.RecordCounts counts = diagnostics.records();
    double total = countRecords(counts);
    addShare(
        "unknown_hosts",
        counts.unknownHost() / total,
        "have an address that is not in the inventory",
        GapCause.UNKNOWN_HOSTS.getRemedy());
    addShare(
        "untraceable",
        counts.untraceable() / total,
        "have no route to their destination, or start before the routing history",
        GapCause.UNTRACEABLE.getRemedy());
    // One route change affects a large share of a small fabric's records, but only briefly.
    addShare(
        "ambiguous",
        windows.stream()
            .map(Diagnostics::records)
            .mapToDouble(records -> records.ambiguous() / countRecords(records))
            .average()
            .orElseThrow(),
        "overlap a route change or unknown routes on their path",
        GapCause.AMBIGUOUS.getRemedy());
    addShare(
        "opaque_hashes",
        counts.opaque() / total,
        "cross a switch whose hash is unknown, so some faults yield only advisories",
        "State ecmp_hash and ecmp_seed, or export interfaces from every tier so that the hashes can be learned.");
    if (diagnostics.hashes() != null) {
      problems.addAll(HashAdvice.listNotes(diagnostics.hashes()));
    }
    addCounted(
        "contradictions",
        diagnostics.contradictionCount(),
        "switches report interfaces that contradict their hash or routes",
        "Check their ecmp_hash, ecmp_seed and the order of their next_hops.",
        diagnostics.contradictions(),
        entry -> entry.device() + " in " + AlarmTable.formatPercent(entry.share()) + " of records");
    addCounted(
        "active_timeouts",
        diagnostics.longTimeoutCount(),
        "exporters have an active timeout above 10 s",
        "Set it to 10 s; a longer one delays alarms by as much.",
        diagnostics.longTimeouts(),
        entry -> entry.device() + " " + entry.longestRecordSeconds() + " s");
    diagnostics
        .inputProblems()
        .forEach(problem -> problems.add(InputAdvice.describeProblem(problem)));
    if (diagnostics.warmingUp()) {
      return;
    }
    addCounted(
        SLOW_HOSTS,
        diagnostics.slowHostCount(),
        "hosts are persistently slower than their peers, which is taken as normal for them",
        "Check the error counters of their links: a mild fault that was present when monitoring began looks the same.",
        diagnostics.slowHosts(),
        name -> name);
    Diagnostics.LinkLoad load = diagnostics.unverifiedLoad();
    if (load != null) {
      problems.add(
          new Problem(
              UNVERIFIED_LOAD,
              "the inventory does not mark all speeds and sampling intervals as verified",
              "If all of them are wrong by one factor, congestion of a link that is usually almost full can raise an alarm. Compare this link's utilization with your monitoring, and then set speed_verified in links.csv and sampling_verified in devices.csv.",
              List.of(
                  String.format(
                      Locale.ROOT,
                      "%s is usually %.3g%% full",
                      load.link(),
                      100 * load.utilization()))));
    }
    if (counts.scored() / total < MIN_SCORED_SHARE) {
      addProblem(
          "scorable_records",
          "only "
              + AlarmTable.formatPercent(counts.scored() / total)
              + " of the records yield a throughput",
          GapCause.SCORABLE_RECORDS.getRemedy());
    }
  }

  private static double countRecords(Diagnostics.RecordCounts counts) {
    return Math.max(1, counts.scored() + counts.unscorable() + counts.unknownHost());
  }

  void addProblem(String check, String summary, String remedy) {
    problems.add(new Problem(check, summary, remedy, List.of()));
  }

  private void addShare(String check, double share, String predicate, String remedy) {
    if (share > MAX_UNUSABLE_SHARE) {
      addProblem(check, AlarmTable.formatPercent(share) + " of the records " + predicate, remedy);
    }
  }

  private <T> void addCounted(
      String check,
      int count,
      String predicate,
      String remedy,
      List<T> subjects,
      Function<T, String> formatSubject) {
    if (count > 0) {
      problems.add(
          new Problem(
              check,
              "%,d %s".formatted(count, predicate),
              remedy,
              subjects.stream().map(formatSubject).toList()));
    }
  }

  private static String getName(ExporterReport.Exporter exporter) {
    return Objects.requireNonNullElse(exporter.device(), exporter.address());
  }
}
