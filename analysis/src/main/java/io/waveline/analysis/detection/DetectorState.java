package io.waveline.analysis.detection;

import io.waveline.analysis.WindowContext;
import io.waveline.analysis.detection.baseline.ExportProfile;
import io.waveline.analysis.detection.baseline.FabricRates;
import io.waveline.analysis.detection.baseline.HostOffsets;
import io.waveline.analysis.detection.baseline.LinkBaselines;
import io.waveline.analysis.detection.inference.Watchlist;
import io.waveline.analysis.detection.scoring.PeerModel;
import io.waveline.analysis.detection.scoring.ServicePorts;
import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Topology;
import java.util.List;

/** The detector's part of the checkpoint. Its components are mutable. */
record DetectorState(
    ServicePorts ports,
    PeerModel peers,
    FabricRates rates,
    ExportProfile exports,
    Watchlist watchlist,
    HostOffsets hosts,
    LinkBaselines baselines) {

  /**
   * Decodes the rest of {@code reader}, nothing before the first window, for the context's
   * topology.
   */
  static DetectorState readFrom(BinaryReader reader, WindowContext context) {
    Topology topology = context.topology();
    if (reader.getRemaining() == 0) {
      return new DetectorState(
          new ServicePorts(),
          new PeerModel(),
          new FabricRates(),
          new ExportProfile(),
          new Watchlist(),
          new HostOffsets(topology.getHostCount()),
          new LinkBaselines(topology.getLinkCount()));
    }

    DetectorState state =
        new DetectorState(
            ServicePorts.readFrom(reader),
            PeerModel.readFrom(reader),
            FabricRates.readFrom(reader),
            ExportProfile.readFrom(reader),
            Watchlist.readFrom(reader),
            HostOffsets.readFrom(reader),
            LinkBaselines.readFrom(reader));
    Topology previous = context.previousTopology();
    return previous.getContentHash().equals(topology.getContentHash())
        ? state
        : state.changeTopology(previous, topology);
  }

  /** Returns the bytes of {@code writer} followed by the state. */
  byte[] encode(BinaryWriter writer) {
    ports.writeTo(writer);
    peers.writeTo(writer);
    rates.writeTo(writer);
    exports.writeTo(writer);
    watchlist.writeTo(writer);
    hosts.writeTo(writer);
    // The baselines are most of the bytes, so they go straight into an array of the final size.
    BinaryWriter whole =
        new BinaryWriter(writer.size() + baselines.getEncodedSize())
            .writeRaw(writer.getBuffer(), 0, writer.size());
    baselines.writeTo(whole);
    return whole.getBuffer();
  }

  /** A link keeps its baseline if it has the same id and connects the same devices. */
  private DetectorState changeTopology(Topology previous, Topology current) {
    HostOffsets movedHosts = new HostOffsets(current.getHostCount());
    LinkBaselines moved = new LinkBaselines(current.getLinkCount());
    for (int link = 0; link < current.getLinkCount(); link++) {
      int previousLink = previous.findLink(current.getLinkId(link));
      for (int direction = 0; direction < 2 && previousLink != Topology.NONE; direction++) {
        if (describeEnds(current, 2 * link)
            .equals(describeEnds(previous, 2 * previousLink + direction))) {
          moved.copyLink(baselines, previousLink, link, direction == 1);
          if (current.isHostLink(link) && previous.isHostLink(previousLink)) {
            movedHosts.copyLink(hosts, previousLink, link);
          }
        }
      }
    }
    exports.renumberSwitches(
        device -> {
          int index = current.findDevice(previous.getDeviceName(device));
          return index < current.getSwitchCount() ? index : Topology.NONE;
        });
    watchlist.changeTopology(previous, current);
    return new DetectorState(ports, peers, rates, exports, watchlist, movedHosts, moved);
  }

  private static List<String> describeEnds(Topology topology, int directedLink) {
    return List.of(
        topology.getDeviceName(topology.getSourceDevice(directedLink)),
        topology.getDeviceName(topology.getTargetDevice(directedLink)));
  }
}
