package io.waveline.server.views;

import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.server.monitoring.GapCause;
import io.waveline.server.monitoring.Monitoring;
import io.waveline.server.views.Health.State;
import io.waveline.window.verdict.AdvisoryEvent;
import io.waveline.window.verdict.AlarmEvent;
import io.waveline.window.verdict.DetectableLosses;
import io.waveline.window.verdict.Diagnostics;
import io.waveline.window.verdict.ExporterReport;
import io.waveline.window.verdict.Findings;
import io.waveline.window.verdict.LinkExplanation;
import io.waveline.window.verdict.LinkSet;
import io.waveline.window.verdict.Verdict;
import io.waveline.window.verdict.WindowLine;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the state of any link or device from published results. */
public final class FabricHealth {
  private static final String MUTED_REASON =
      "An operator closed its alarm, and it has not recovered.";

  /** A switch that exports in bursts can pause for this long. */
  private static final long ACTIVE_TIMEOUT_MS = 10_000;

  private static final Health UNMONITORED =
      new Health(State.UNKNOWN, "The link cannot raise an alarm; 'waveline doctor' says why.");

  private final Topology topology;
  private final @Nullable RoutingView routing;
  private final Health defaultHealth;
  private final MaintenanceHealth maintenance;
  private final Map<String, Health> healthByLink = new HashMap<>();
  private final Map<String, Health> healthByDevice = new HashMap<>();

  private final Set<String> mutedLinks = new HashSet<>();
  private final Map<String, Double> peakByLink = new HashMap<>();

  /** What a device's own problem implies for each of its links. */
  private final Map<String, Health> linkHealthByDevice = new HashMap<>();

  /** By index in the topology of {@link #routing}; null if no link is monitored. */
  private @Nullable BitSet unmonitoredLinks;

  public FabricHealth(Topology topology, FabricSnapshot snapshot) {
    this.topology = topology;
    routing = snapshot.staleCause() == null ? snapshot.routing() : null;
    defaultHealth = createDefaultHealth(topology, snapshot);
    maintenance = new MaintenanceHealth(topology, snapshot.maintenance());
    for (AlarmEvent alarm : snapshot.openAlarms()) {
      markLink(alarm.link(), State.ALARM, "Alarm for " + EventViews.formatImpairment(alarm) + ".");
    }
    snapshot.openAdvisories().forEach(this::addAdvisory);
    addMutedLinks(snapshot);
    if (snapshot.staleCause() != null) {
      return;
    }
    if (routing != null) {
      addUnknownRoutes(routing);
    }
    listFindings(snapshot).forEach(this::addFindings);
    addCongestion(snapshot);
    if (snapshot.verdict() != null) {
      addExporters(snapshot.verdict().exporters(), snapshot);
      addDiagnostics(snapshot.verdict().details().diagnostics());
      listNames(
              snapshot.verdict().details().slowHostLinks(),
              (source, link) -> source.getDeviceName(source.getSourceDevice(2 * link)))
          .forEach(this::markSlowHost);
    }
  }

  public static String formatStaleReason(GapCause cause) {
    return "No recent window is published: " + cause.getSummary() + ".";
  }

  public Health getLinkHealth(int link) {
    String id = topology.getLinkId(link);
    Health health = healthByLink.getOrDefault(id, defaultHealth);
    if (unmonitoredLinks != null && !isMonitored(link)) {
      health = Health.selectWorse(UNMONITORED, health);
    }
    for (int direction = 0; direction < 2; direction++) {
      String device = topology.getDeviceName(topology.getSourceDevice(2 * link + direction));
      health = Health.selectWorse(linkHealthByDevice.getOrDefault(device, health), health);
    }
    Health period = maintenance.findLinkHealth(link).orElse(null);
    if (period != null) {
      health =
          health.state().compareTo(period.state()) < 0
              ? new Health(health.state(), health.reason() + " " + period.reason())
              : period;
    }
    return isDrained(id)
        ? Health.selectWorse(
            health, new Health(State.DRAINED, "The routes lead no traffic over this link."))
        : health;
  }

  /** Returns whether a fault of {@code link} could have raised an alarm in the latest window. */
  public boolean isMonitored(int link) {
    if (unmonitoredLinks == null || routing == null) {
      return false;
    }
    Topology analyzed = routing.getTopology();
    int index = analyzed.equals(topology) ? link : analyzed.findLink(topology.getLinkId(link));
    return index != Topology.NONE && !unmonitoredLinks.get(index);
  }

  /**
   * Returns whether {@code lossRate} on {@code link} could be named, given that the link's usual
   * records would show it. A link that shows only heavy loss does not count as monitored.
   */
  public boolean canNameLoss(int link, double lossRate) {
    return !isDrained(topology.getLinkId(link))
        && maintenance.findLinkHealth(link).isEmpty()
        && (isMonitored(link)
            || lossRate > DetectableLosses.RATES.get(DetectableLosses.MAX_MONITORED_STEP));
  }

  /** A host shares the state of its link; a switch shares only its links' problems. */
  public Health getDeviceHealth(int device) {
    Health own = healthByDevice.getOrDefault(topology.getDeviceName(device), defaultHealth);
    own = Health.selectWorse(own, maintenance.findDeviceHealth(device).orElse(own));
    // Of several congested links, the fullest gives the reason.
    List<Health> links =
        topology
            .listLinks(device)
            .boxed()
            .sorted(
                Comparator.comparingDouble(
                    link -> -peakByLink.getOrDefault(topology.getLinkId(link), 0.0)))
            .map(this::getLinkHealth)
            .toList();
    // The maintenance of some links is no problem of their switch.
    Health worst =
        links.stream()
            .filter(link -> link.state() != State.MAINTENANCE)
            .reduce(Health::selectWorse)
            .or(() -> links.stream().findFirst())
            .orElse(own);
    if (topology.isHost(device)) {
      return Health.selectWorse(own, worst);
    }
    long count = links.stream().filter(link -> link.state() == worst.state()).count();
    if (worst.state().compareTo(State.SUSPECT) > 0 && count < links.size()) {
      return own;
    }
    return Health.selectWorse(
        own,
        new Health(
            worst.state(),
            "On " + count + " of its " + links.size() + " links. " + worst.reason()));
  }

  /** Returns whether an open or muted alarm, an advisory or a maintenance names the link. */
  public boolean isImpaired(String linkId) {
    int link = topology.findLink(linkId);
    return mutedLinks.contains(linkId)
        || (link != Topology.NONE && maintenance.findLinkHealth(link).isPresent())
        || healthByLink.getOrDefault(linkId, defaultHealth).state().compareTo(State.ADVISORY) <= 0;
  }

  public boolean isDrained(String linkId) {
    if (routing == null) {
      return false;
    }
    int link = routing.getTopology().findLink(linkId);
    return link != Topology.NONE && routing.isDrained(link);
  }

  private static Health createDefaultHealth(Topology topology, FabricSnapshot snapshot) {
    Verdict verdict = snapshot.verdict();
    if (verdict == null) {
      return new Health(State.UNKNOWN, "No window is published yet.");
    }
    WindowLine latest = snapshot.recentWindows().getFirst();
    if (snapshot.staleCause() != null) {
      return new Health(State.UNKNOWN, formatStaleReason(snapshot.staleCause()));
    }
    if (latest.discardsMessages()) {
      return new Health(
          State.UNKNOWN,
          latest.skipped() != null
              ? "The cluster skipped the latest window, because it could not analyze it in time."
              : "The analysis of the latest window's records failed.");
    }
    if (latest.status() == WindowLine.Status.INCOMPLETE || latest.recordCount() == 0) {
      return new Health(State.UNKNOWN, "Too many flow records of the latest window are missing.");
    }
    if (verdict.details().diagnostics().warmingUp()) {
      return new Health(State.UNKNOWN, "The detector is still learning its baseline.");
    }
    Monitoring monitoring = Monitoring.ofVerdict(verdict, topology.getLinkCount());
    OptionalLong observedMs = snapshot.findTimeSinceDiscardMs();
    String period =
        observedMs.isPresent() ? "last " + observedMs.getAsLong() / 1000 + " s" : "last minute";
    if (monitoring.status() != Monitoring.Status.OK) {
      return new Health(
          State.UNKNOWN,
          "No finding in the " + period + ", but " + monitoring.formatSummary() + ".");
    }
    ExporterReport exporters = verdict.exporters();
    if (exporters.silentCount()
        > exporters.lossy().stream().filter(exporter -> exporter.silentMs() > 0).count()) {
      return new Health(
          State.UNKNOWN,
          "No finding in the "
              + period
              + ", but the verdict does not list all of the "
              + exporters.silentCount()
              + " silent switches.");
    }
    Findings findings = verdict.details().findings();
    if (findings == null
        ? latest.findings().hasFullList(Findings.MAX_LINE_COUNT)
        : findings.hasFullList(Findings.MAX_DETAIL_COUNT)) {
      return new Health(
          State.UNKNOWN,
          "No open alarm or advisory, but the latest window has too many findings to list them all.");
    }
    boolean isTruncated =
        snapshot.recentWindows().stream()
                .skip(1)
                .filter(window -> window.findings().hasFullList(Findings.MAX_LINE_COUNT))
                .count()
            > snapshot.earlierFindings().stream()
                .filter(earlier -> !earlier.hasFullList(Findings.MAX_DETAIL_COUNT))
                .count();
    return new Health(
        State.HEALTHY,
        "No open alarm or advisory, and no finding in the %s."
            .formatted(isTruncated ? "latest window" : period));
  }

  private static List<Findings> listFindings(FabricSnapshot snapshot) {
    Verdict verdict = snapshot.verdict();
    return Stream.of(
            Stream.ofNullable(verdict == null ? null : verdict.details().findings()),
            snapshot.recentWindows().stream().map(WindowLine::findings),
            snapshot.earlierFindings().stream())
        .flatMap(findings -> findings)
        .toList();
  }

  /**
   * Resolves {@code links} in the latest window's topology, which may precede {@link #topology}.
   */
  private List<String> listNames(
      @Nullable LinkSet links, BiFunction<Topology, Integer, String> getName) {
    if (links == null || routing == null) {
      return List.of();
    }
    Topology source = routing.getTopology();
    return links.decodeLinks().stream().mapToObj(link -> getName.apply(source, link)).toList();
  }

  private void addMutedLinks(FabricSnapshot snapshot) {
    mutedLinks.addAll(snapshot.listMutedLinks());
    mutedLinks.forEach(link -> markLink(link, State.SUSPECT, MUTED_REASON));
  }

  private void addAdvisory(AdvisoryEvent advisory) {
    String reason =
        "Advisory %s for %s: %s."
            .formatted(
                advisory.id(),
                EventViews.formatImpairment(advisory),
                EventViews.formatCause(advisory));
    advisory.links().forEach(link -> markLink(link, State.ADVISORY, reason));
    if (advisory.device() != null) {
      markDevice(advisory.device(), State.ADVISORY, reason);
    }
  }

  private void addFindings(Findings findings) {
    for (Findings.Suspect suspect : findings.suspects()) {
      suspect
          .links()
          .forEach(link -> markLink(link, State.SUSPECT, "No alarm; " + suspect.reason() + "."));
    }
    for (Findings.SlowSwitch slowSwitch : findings.switches()) {
      String reason =
          "Flows are slow on "
              + slowSwitch.linkCount()
              + " links of "
              + slowSwitch.device()
              + ": the switch may be failing.";
      markDevice(slowSwitch.device(), State.SUSPECT, reason);
      linkHealthByDevice.merge(
          slowSwitch.device(), new Health(State.SUSPECT, reason), Health::selectWorse);
    }
    for (Findings.SlowService service : findings.services()) {
      markDevice(
          service.host(),
          State.SUSPECT,
          "Flows of port "
              + service.port()
              + " are slow, without the signs of a link fault: check that service and the host.");
    }
  }

  private void addCongestion(FabricSnapshot snapshot) {
    for (Findings findings : listFindings(snapshot)) {
      findings
          .congestion()
          .forEach(finding -> peakByLink.merge(finding.link(), finding.utilization(), Math::max));
    }
    if (snapshot.verdict() != null) {
      snapshot.verdict().details().links().stream()
          .filter(link -> link.status() == LinkExplanation.Status.CONGESTED)
          .forEach(link -> peakByLink.merge(link.link(), link.utilization(), Math::max));
    }
    peakByLink.forEach(
        (link, peak) ->
            markLink(
                link,
                State.CONGESTED,
                "Load or an incast slows the flows, which can hide a fault. Peak load in the last minute: "
                    + Math.round(100 * peak)
                    + "%."
                    + (mutedLinks.contains(link) ? " " + MUTED_REASON : "")));
  }

  private void addUnknownRoutes(RoutingView view) {
    for (int device = 0; device < view.getTopology().getSwitchCount(); device++) {
      if (view.getUnknownUntilMs(device) == Long.MAX_VALUE) {
        String name = view.getTopology().getDeviceName(device);
        Health health = new Health(State.UNKNOWN, "The routes of switch " + name + " are unknown.");
        healthByDevice.merge(name, health, Health::selectWorse);
        linkHealthByDevice.merge(name, health, Health::selectWorse);
      }
    }
  }

  private void addExporters(ExporterReport report, FabricSnapshot snapshot) {
    long observedMs = snapshot.findTimeSinceDiscardMs().orElse(Long.MAX_VALUE);
    if (observedMs == 0) {
      return;
    }
    for (ExporterReport.Exporter exporter : report.lossy()) {
      if (exporter.device() == null || exporter.silentMs() == 0) {
        continue;
      }
      if (exporter.silentMs() < observedMs) {
        markSilent(
            exporter.device(), "has sent no flow records for " + exporter.silentMs() / 1000 + " s");
      } else {
        markExporter(
            exporter.device(),
            observedMs > ACTIVE_TIMEOUT_MS ? State.SILENT : State.UNKNOWN,
            "has sent no flow records in the %d s since the last window that was not analyzed"
                .formatted(observedMs / 1000));
      }
    }
    report.neverSeen().forEach(device -> markSilent(device, "has never sent flow records"));
    if (report.neverSeenCount() > report.neverSeen().size()) {
      String reason =
          "It may be among the "
              + report.neverSeenCount()
              + " switches that have never sent flow records.";
      IntStream.range(0, topology.getSwitchCount())
          .filter(device -> topology.getDevice(device).samplingMode() != SamplingMode.NONE)
          .forEach(device -> markDevice(topology.getDeviceName(device), State.UNKNOWN, reason));
    }
  }

  private void addDiagnostics(Diagnostics diagnostics) {
    if (diagnostics.unmonitored() != null
        && diagnostics.unmonitored().links() != null
        && routing != null) {
      unmonitoredLinks = diagnostics.unmonitored().links().decodeLinks();
    }
    diagnostics.slowHosts().forEach(this::markSlowHost);
    diagnostics
        .uncoveredLinks()
        .forEach(
            link ->
                markLink(
                    link.link(),
                    State.UNKNOWN,
                    "Too few flow records cross this link to notice a fault."));
  }

  private void markSlowHost(String host) {
    markDevice(host, State.SUSPECT, "Its flows have been slow since it was first seen.");
  }

  private void markSilent(String device, String predicate) {
    markExporter(device, State.SILENT, predicate);
  }

  private void markExporter(String device, State state, String predicate) {
    String reason = "Switch " + device + " " + predicate + ".";
    markDevice(device, state, reason);
    linkHealthByDevice.merge(device, new Health(State.UNKNOWN, reason), Health::selectWorse);
  }

  private void markLink(String link, State state, String reason) {
    healthByLink.merge(link, new Health(state, reason), Health::selectWorse);
  }

  private void markDevice(String device, State state, String reason) {
    healthByDevice.merge(device, new Health(state, reason), Health::selectWorse);
  }
}
