package io.waveline.detector;

import io.waveline.detector.baseline.ExportProfile;
import io.waveline.detector.baseline.FabricRates;
import io.waveline.detector.baseline.RecentTraffic;
import io.waveline.detector.baseline.RemovedBaselines;
import io.waveline.detector.candidate.HostAudits;
import io.waveline.detector.candidate.SlowHosts;
import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.diagnostics.LinkDiagnostics;
import io.waveline.detector.drains.OutsideLoad;
import io.waveline.detector.hashing.HashLearner;
import io.waveline.detector.lifecycle.Advisories;
import io.waveline.detector.links.LearnCommand;
import io.waveline.detector.links.LearnResult;
import io.waveline.detector.links.LinkCheckpoints;
import io.waveline.detector.localization.HostAttachments;
import io.waveline.detector.localization.MaintenanceTies;
import io.waveline.detector.measurement.SwitchEvidence;
import io.waveline.detector.scoring.PeerModel;
import io.waveline.detector.scoring.ServicePorts;
import io.waveline.detector.topology.StaleIfindexes;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.OpenAlarms;
import io.waveline.window.checkpoint.Section;

/**
 * The detector's state on the localizer. Its components are mutable. The link partitions hold the
 * rest.
 */
record DetectorState(
    RecentTraffic traffic,
    ServicePorts ports,
    PeerModel peers,
    FabricRates rates,
    ExportProfile exports,
    Watchlist watchlist,
    HashLearner hashes,
    OutsideLoad outsideLoad,
    RemovedBaselines removed,
    LinkDiagnostics diagnostics,
    HostAttachments attachments) {

  /** No alarm is raised before this many windows with scored records have been learned. */
  private static final int WARM_UP_WINDOWS = 5;

  private static final Section PORTS = new Section("service_ports", 1);
  private static final Section TRAFFIC = new Section("recent_traffic", 1);
  private static final Section PEERS = new Section("peer_groups", 2);
  private static final Section FIRST_PEERS = new Section("peer_groups", 1);
  private static final Section RATES = new Section("fabric_rates", 1);
  private static final Section WATCHLIST = new Section("watchlist", 13);

  private static final Section SLOW_HOSTS = new Section("slow_hosts", 1);
  private static final Section ATTACHMENTS = new Section("host_attachments", 1);
  private static final Section IFINDEXES = new Section("stale_ifindexes", 1);
  private static final Section AUDITS = new Section("host_audits", 2);
  private static final Section MAINTENANCE = new Section("maintenance_ties", 1);

  /** A new version must migrate it, or the open advisories would never be superseded. */
  private static final Section ADVISORIES = new Section("advisories", 3);

  /** Decodes the state for the context's topology. A component without its section starts anew. */
  static DetectorState readFrom(Checkpoint checkpoint, WindowContext context) {
    DetectorState state =
        new DetectorState(
            checkpoint.readSection(TRAFFIC, RecentTraffic::readFrom).orElseGet(RecentTraffic::new),
            checkpoint.readSection(PORTS, ServicePorts::readFrom).orElseGet(ServicePorts::new),
            checkpoint
                .readSection(PEERS, PeerModel::readFrom)
                .or(() -> checkpoint.readSection(FIRST_PEERS, PeerModel::readFirstVersion))
                .orElseGet(PeerModel::new),
            checkpoint.readSection(RATES, FabricRates::readFrom).orElseGet(FabricRates::new),
            ExportProfile.readFrom(checkpoint),
            checkpoint
                .readAnyVersion(WATCHLIST, Watchlist::readFrom)
                .or(
                    () ->
                        checkpoint
                            .readSection(OpenAlarms.SECTION, OpenAlarms::readFrom)
                            .map(Watchlist::restoreAlarms))
                .orElseGet(Watchlist::new),
            HashLearner.readFrom(checkpoint, context),
            OutsideLoad.readFrom(checkpoint),
            LinkCheckpoints.readRemovedBaselines(checkpoint, context.startMs()),
            new LinkDiagnostics(checkpoint, context),
            checkpoint
                .readSection(ATTACHMENTS, HostAttachments::readFrom)
                .orElseGet(HostAttachments::new));

    state.watchlist.switches = SwitchEvidence.readFrom(checkpoint);
    state.watchlist.ports.staleIfindexes =
        checkpoint.readSection(IFINDEXES, StaleIfindexes::readFrom).orElseGet(StaleIfindexes::new);
    state.watchlist.slowHosts =
        checkpoint.readSection(SLOW_HOSTS, SlowHosts::readFrom).orElseGet(SlowHosts::new);
    state.watchlist.audits =
        checkpoint.readAnyVersion(AUDITS, HostAudits::readFrom).orElseGet(HostAudits::new);
    state.watchlist.maintenanceTies =
        checkpoint
            .readSection(MAINTENANCE, MaintenanceTies::readFrom)
            .orElseGet(MaintenanceTies::new);
    state.watchlist.advisories =
        checkpoint.readAnyVersion(ADVISORIES, Advisories::readFrom).orElseGet(Advisories::new);
    LearnResult.readCheckpoint(checkpoint)
        .ifPresent(
            result -> result.applyTo(state.watchlist, LearnCommand.readCheckpoint(checkpoint)));
    if (context.hasNewTopology()) {
      state.changeTopology(new TopologyChange(context.previousTopology(), context.topology()));
    }
    return state;
  }

  boolean isWarmingUp() {
    return rates.getAge() < WARM_UP_WINDOWS;
  }

  void writeTo(Checkpoint checkpoint) {
    checkpoint.writeSection(TRAFFIC, traffic::writeTo);
    checkpoint.writeSection(PORTS, ports::writeTo);
    checkpoint.writeSection(PEERS, peers::writeTo);
    checkpoint.writeSection(RATES, rates::writeTo);

    checkpoint.writeSection(OpenAlarms.SECTION, watchlist.listOpenAlarms()::writeTo);
    checkpoint.writeSection(ADVISORIES, watchlist.advisories::writeTo);
    checkpoint.writeSection(SLOW_HOSTS, watchlist.slowHosts::writeTo);
    checkpoint.writeSection(AUDITS, watchlist.audits::writeTo);
    checkpoint.writeSection(MAINTENANCE, watchlist.maintenanceTies::writeTo);
    checkpoint.writeSection(IFINDEXES, watchlist.ports.staleIfindexes::writeTo);
    watchlist.switches.writeTo(checkpoint);
    checkpoint.writeSection(LinkCheckpoints.REMOVED, removed::writeTo);
    diagnostics.writeTo(checkpoint);
    checkpoint.writeSection(ATTACHMENTS, attachments::writeTo);
    checkpoint.writeSection(WATCHLIST, watchlist::writeTo);
    exports.writeTo(checkpoint);
    hashes.writeTo(checkpoint);
    outsideLoad.writeTo(checkpoint);
  }

  private void changeTopology(TopologyChange change) {
    exports.renumberSwitches(change::mapSwitch);
    watchlist.changeTopology(change);
    attachments.changeTopology(change);
  }
}
