package io.waveline.cluster.pipeline.ingest;

import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.common.IpAddress;
import io.waveline.protocol.Frame;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Lists the switches of the present and the scheduled topologies, loading them on demand. */
final class ExporterCatalog {
  private final NodeServices services;
  private long requestedVersion;
  private Frame.@Nullable Exporters exporters;

  ExporterCatalog(NodeServices services) {
    this.services = services;
  }

  /** Returns null while the list is being loaded. */
  Frame.@Nullable Exporters findExporters() {
    NavigableMap<Long, ContentHash> topologies = services.state().getUpcomingTopologies();
    BinaryWriter schedule = new BinaryWriter();
    topologies.values().forEach(hash -> hash.writeTo(schedule));
    // The first start can advance with each commit.
    topologies.keySet().stream().skip(1).forEach(schedule::writeLong);
    long version = ContentHash.of(schedule.toByteArray()).low();
    if (version != requestedVersion) {
      requestedVersion = version;
      exporters = null;
      loadTopologies(
          new TreeMap<>(topologies), new Frame.Exporters(version, new LinkedHashMap<>()));
    }
    return exporters;
  }

  private void loadTopologies(NavigableMap<Long, ContentHash> remaining, Frame.Exporters result) {
    if (result.version() != requestedVersion) {
      return;
    }
    Map.Entry<Long, ContentHash> next = remaining.pollFirstEntry();
    if (next == null) {
      exporters = result;
      return;
    }
    services
        .routing()
        .loadTopology(
            next.getValue(),
            topology -> {
              for (int device = 0; device < topology.getSwitchCount(); device++) {
                IpAddress address = topology.getDevice(device).address();
                if (address != null) {
                  result.fromMsByExporter().putIfAbsent(address, next.getKey());
                }
              }
              loadTopologies(remaining, result);
            });
  }
}
