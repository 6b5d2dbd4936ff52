package io.waveline.detector;

import io.waveline.common.BinaryWriter;
import io.waveline.detector.baseline.ExportProfile;
import io.waveline.detector.baseline.FabricRates;
import io.waveline.detector.baseline.HostOffsets;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.baseline.RecentTraffic;
import io.waveline.detector.baseline.ReferenceBaselines;
import io.waveline.detector.baseline.RemovedBaselines;
import io.waveline.detector.candidate.HostAudits;
import io.waveline.detector.candidate.SlowHosts;
import io.waveline.detector.candidate.Watchlist;
import io.waveline.detector.lifecycle.Advisories;
import io.waveline.detector.localization.HostAttachments;
import io.waveline.detector.localization.MaintenanceTies;
import io.waveline.detector.measurement.SwitchEvidence;
import io.waveline.detector.scoring.PeerModel;
import io.waveline.detector.scoring.ServicePorts;
import io.waveline.detector.sensitivity.LinkRotation;
import io.waveline.detector.topology.StaleIfindexes;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.OpenAlarms;
import io.waveline.window.checkpoint.Section;
import java.util.BitSet;
import java.util.Map;

/** The detector's part of the checkpoint. Its components are mutable. */
record DetectorState(
    RecentTraffic traffic,
    ServicePorts ports,
    PeerModel peers,
    FabricRates rates,
    ExportProfile exports,
    Watchlist watchlist,
    HostOffsets hosts,
    LinkBaselines baselines,
    ReferenceBaselines references,
    RemovedBaselines removed,
    StoppedLinks stopped,
    IdleCables idleCables,
    HostAttachments attachments,
    LinkRotation rotation) {

  private static final Section PORTS = new Section("service_ports", 1);
  private static final Section TRAFFIC = new Section("recent_traffic", 1);
  private static final Section PEERS = new Section("peer_groups", 2);
  private static final Section FIRST_PEERS = new Section("peer_groups", 1);
  private static final Section RATES = new Section("fabric_rates", 1);
  private static final Section WATCHLIST = new Section("watchlist", 13);

  private static final Section HOSTS = new Section("host_offsets", 1);
  private static final Section REFERENCES = new Section("reference_baselines", 2);
  private static final Section SLOW_HOSTS = new Section("slow_hosts", 1);
  private static final Section ATTACHMENTS = new Section("host_attachments", 1);
  private static final Section IFINDEXES = new Section("stale_ifindexes", 1);
  private static final Section AUDITS = new Section("host_audits", 1);
  private static final Section MAINTENANCE = new Section("maintenance_ties", 1);
  private static final Section REMOVED = new Section("removed_baselines", 1);
  private static final Section ROTATION = new Section("link_rotation", 1);
  private static final Section STOPPED = new Section("stopped_links", 3);
  private static final Section IDLE_CABLES = new Section("idle_cables", 1);

  /** A new version must migrate it, or the open advisories would never be superseded. */
  private static final Section ADVISORIES = new Section("advisories", 3);

  /** A new version must migrate it, or a fault that is under way would be learned as normal. */
  private static final Section BASELINES = new Section("link_baselines", 1);

  /** Decodes the state for the context's topology. A component without its section starts anew. */
  static DetectorState readFrom(
      Checkpoint checkpoint, WindowContext context, Parallelism parallelism) {
    Topology topology = context.topology();
    Topology previous = context.previousTopology();
    HostOffsets hosts =
        checkpoint
            .readSection(HOSTS, HostOffsets::readFrom)
            .orElseGet(() -> new HostOffsets(previous.getHostLinkCount()));
    Map.Entry<LinkBaselines, ExportProfile> tables =
        parallelism.combineResults(
            () ->
                checkpoint
                    .readSection(BASELINES, LinkBaselines::readFrom)
                    .orElseGet(() -> new LinkBaselines(previous.getLinkCount())),
            () -> ExportProfile.readFrom(checkpoint),
            Map::entry);
    DetectorState state =
        new DetectorState(
            checkpoint.readSection(TRAFFIC, RecentTraffic::readFrom).orElseGet(RecentTraffic::new),
            checkpoint.readSection(PORTS, ServicePorts::readFrom).orElseGet(ServicePorts::new),
            checkpoint
                .readSection(PEERS, PeerModel::readFrom)
                .or(() -> checkpoint.readSection(FIRST_PEERS, PeerModel::readFirstVersion))
                .orElseGet(PeerModel::new),
            checkpoint.readSection(RATES, FabricRates::readFrom).orElseGet(FabricRates::new),
            tables.getValue(),
            checkpoint
                .readAnyVersion(WATCHLIST, Watchlist::readFrom)
                .or(
                    () ->
                        checkpoint
                            .readSection(OpenAlarms.SECTION, OpenAlarms::readFrom)
                            .map(Watchlist::restoreAlarms))
                .orElseGet(Watchlist::new),
            hosts,
            tables.getKey(),
            checkpoint
                .readAnyVersion(REFERENCES, ReferenceBaselines::readFrom)
                .orElseGet(() -> ReferenceBaselines.create(hosts)),
            checkpoint
                .readSection(REMOVED, RemovedBaselines::readFrom)
                .orElseGet(RemovedBaselines::new),
            checkpoint
                .readAnyVersion(STOPPED, StoppedLinks::readFrom)
                .orElseGet(() -> new StoppedLinks(new BitSet(), new BitSet())),
            checkpoint.readSection(IDLE_CABLES, IdleCables::readFrom).orElseGet(IdleCables::new),
            checkpoint
                .readSection(ATTACHMENTS, HostAttachments::readFrom)
                .orElseGet(HostAttachments::new),
            checkpoint
                .readSection(ROTATION, LinkRotation::readFrom)
                .orElseGet(() -> new LinkRotation(previous.getLinkCount())));
    state.removed.removeExpired(context.startMs());
    state.watchlist.switches = SwitchEvidence.readFrom(checkpoint);
    state.watchlist.ports.staleIfindexes =
        checkpoint.readSection(IFINDEXES, StaleIfindexes::readFrom).orElseGet(StaleIfindexes::new);
    state.watchlist.slowHosts =
        checkpoint.readSection(SLOW_HOSTS, SlowHosts::readFrom).orElseGet(SlowHosts::new);
    state.watchlist.audits =
        checkpoint.readSection(AUDITS, HostAudits::readFrom).orElseGet(HostAudits::new);
    state.watchlist.maintenanceTies =
        checkpoint
            .readSection(MAINTENANCE, MaintenanceTies::readFrom)
            .orElseGet(MaintenanceTies::new);
    state.watchlist.advisories =
        checkpoint.readAnyVersion(ADVISORIES, Advisories::readFrom).orElseGet(Advisories::new);
    return previous.getContentHash().equals(topology.getContentHash())
        ? state
        : state.changeTopology(previous, topology, context.startMs());
  }

  void writeTo(Checkpoint checkpoint, Parallelism parallelism) {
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
    checkpoint.writeSection(REMOVED, removed::writeTo);
    checkpoint.writeSection(STOPPED, stopped::writeTo);
    checkpoint.writeSection(IDLE_CABLES, idleCables::writeTo);
    checkpoint.writeSection(ROTATION, rotation::writeTo);
    checkpoint.writeSection(ATTACHMENTS, attachments::writeTo);
    checkpoint.writeSection(HOSTS, hosts::writeTo);
    checkpoint.writeSection(REFERENCES, references::writeTo);
    parallelism.runTasks(
        () -> exports.writeTo(checkpoint),
        () -> checkpoint.writeSection(WATCHLIST, watchlist::writeTo),
        () ->
            checkpoint.writeSection(
                BASELINES, new BinaryWriter(baselines.getEncodedSize()), baselines::writeTo));
  }

  private DetectorState changeTopology(Topology previous, Topology current, long timeMs) {
    RemovedBaselines.Tables moved =
        removed.changeTopology(
            new RemovedBaselines.Tables(baselines, hosts), previous, current, timeMs);
    TopologyChange change = new TopologyChange(previous, current);
    exports.renumberSwitches(change::mapSwitch);
    watchlist.changeTopology(change);
    attachments.changeTopology(change);
    return new DetectorState(
        traffic,
        ports,
        peers,
        rates,
        exports,
        watchlist,
        moved.hosts(),
        moved.baselines(),
        references.changeTopology(previous, current, moved.hosts()),
        removed,
        stopped.changeTopology(previous, current),
        idleCables.changeTopology(change),
        attachments,
        new LinkRotation(current.getLinkCount()));
  }
}
