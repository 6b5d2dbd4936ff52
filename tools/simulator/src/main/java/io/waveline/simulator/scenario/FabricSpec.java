package io.waveline.simulator.scenario;

import static io.waveline.simulator.scenario.Ranges.requireFraction;
import static io.waveline.simulator.scenario.Ranges.requireRange;

import io.waveline.fabric.EcmpHash;
import java.util.List;

/** The shape and the hardware of a multi-region Clos fabric. */
public record FabricSpec(
    int regions,
    int podsPerRegion,
    int racksPerPod,
    int hostsPerRack,
    int planes,
    int spinesPerPlane,
    int parallelCables,
    CablingSpec cabling,
    boolean podPrefixes,
    boolean vxlan,
    boolean borderSwitches,
    boolean ipv6,
    boolean loopbackExporters,
    double hostGbps,
    double maxLinkUtilization,
    double bufferBytes,
    double regionLatencyMs,
    EcmpHash ecmpHash,
    double opaqueFraction,
    List<VendorHashSpec> vendorHashes) {
  public FabricSpec {
    requireRange("regions", regions, 1, 16);
    requireRange("pods_per_region", podsPerRegion, 2, 256);
    requireRange("racks_per_pod", racksPerPod, 2, 256);
    requireRange("hosts_per_rack", hostsPerRack, 2, 126);
    requireRange("planes", planes, 1, 16);
    requireRange("spines_per_plane", spinesPerPlane, 1, 64);
    requireRange("parallel_cables", parallelCables, 1, 8);
    requireRange("host_gbps", hostGbps, 1, 800);
    requireRange("max_link_utilization", maxLinkUtilization, 0.05, 0.8);
    requireRange("buffer_bytes", bufferBytes, 1e4, 1e9);
    requireRange("region_latency_ms", regionLatencyMs, 0, 200);
    requireFraction("opaque_fraction", opaqueFraction);
    requireRange(
        "the host count", (double) regions * podsPerRegion * racksPerPod * hostsPerRack, 8, 1e6);
  }
}
