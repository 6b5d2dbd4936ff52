package io.waveline.detector.scoring;

import io.waveline.common.Windows;
import io.waveline.fabric.Device;
import io.waveline.fabric.SamplingMode;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.IntStream;

/** Flat tables derived from a topology, for the classification of records. Immutable. */
public final class FabricLayout {
  private static final Map<Topology, FabricLayout> CACHE =
      Collections.synchronizedMap(new WeakHashMap<>());

  // Flags below the interval in an element of samplings.
  private static final int PACKET_SAMPLING = 1;
  private static final int EXPORTING = 2;
  private static final int HAS_INTERVAL = 4;
  private static final int VERIFIED = 8;
  private static final int COUNTERS_VERIFIED = 16;
  private static final int INTERVAL_SHIFT = 5;

  /** A load below this share of a link's capacity does not decide whether the link is full. */
  private static final double MIN_SIGNIFICANT_UTILIZATION = 0.1;

  /** By host link, without an offset. */
  private final long[] hostProfiles;

  private final int[] pods;
  private final int[] switchesByTier;
  private final int[] upperSwitches;
  private final int[][] lowerSwitches;
  private final int[] linksWithOtherUnit;
  private final boolean hasUpperExporters;
  private final boolean isAllSamplingVerified;
  private final double[] outboundSpeedsGbps;
  private final double maxRackSpeedGbps;

  /** By switch index plus one, so that {@link Topology#NONE} has an element. */
  private final long[] samplings;

  /** Indexed like {@link #samplings}: the speed of the slowest link. */
  private final double[] minSpeedsGbps;

  private FabricLayout(Topology topology) {
    pods = new int[topology.getSwitchCount()];
    samplings = new long[pods.length + 1];
    samplings[0] = 1 << INTERVAL_SHIFT | HAS_INTERVAL;
    minSpeedsGbps = new double[samplings.length];
    for (int device = 0; device < pods.length; device++) {
      pods[device] = findPod(topology, device);
      SamplingMode mode = topology.getDevice(device).samplingMode();
      samplings[device + 1] =
          (long) Math.max(1, topology.getDevice(device).samplingInterval()) << INTERVAL_SHIFT
              | (mode == SamplingMode.NONE ? 0 : EXPORTING)
              | (mode == SamplingMode.PACKET ? PACKET_SAMPLING : 0)
              | (topology.getDevice(device).samplingInterval() > 0 ? HAS_INTERVAL : 0)
              | (topology.getDevice(device).isSamplingVerified() ? VERIFIED : 0)
              | (topology.getDevice(device).isCountersVerified() ? COUNTERS_VERIFIED : 0);
      minSpeedsGbps[device + 1] = findMinSpeedGbps(topology, device);
    }
    switchesByTier =
        IntStream.range(0, pods.length)
            .boxed()
            .sorted(Comparator.comparingInt(topology::getTier))
            .mapToInt(Integer::intValue)
            .toArray();
    upperSwitches = listSwitchesByTier().filter(device -> topology.getTier(device) > 1).toArray();
    lowerSwitches = new int[pods.length][0];
    for (int device : upperSwitches) {
      lowerSwitches[device] =
          topology
              .listEgressLinks(device)
              .map(topology::getTargetDevice)
              .filter(
                  neighbor ->
                      !topology.isHost(neighbor)
                          && topology.getTier(neighbor) < topology.getTier(device))
              .toArray();
    }
    hasUpperExporters = Arrays.stream(upperSwitches).anyMatch(this::isExporting);
    isAllSamplingVerified =
        IntStream.range(0, pods.length)
            .filter(this::isExporting)
            .allMatch(this::isSamplingVerified);
    outboundSpeedsGbps = new double[pods.length];
    Arrays.setAll(outboundSpeedsGbps, device -> computeOutboundSpeedGbps(topology, device));

    double[] speeds =
        IntStream.range(0, topology.getHostLinkCount())
            .mapToDouble(link -> LinkSpeeds.getSpeedGbps(topology, link))
            .distinct()
            .sorted()
            .toArray();
    maxRackSpeedGbps =
        IntStream.range(0, topology.getLinkCount())
            .filter(link -> topology.getTier(topology.getSourceDevice(2 * link)) <= 1)
            .mapToDouble(link -> LinkSpeeds.getSpeedGbps(topology, link))
            .max()
            .orElse(0);
    linksWithOtherUnit =
        IntStream.range(0, topology.getLinkCount())
            .filter(link -> LinkSpeeds.hasOtherUnit(topology, link))
            .toArray();
    hostProfiles = new long[topology.getHostLinkCount()];
    for (int link = 0; link < hostProfiles.length; link++) {
      int device = topology.getTargetDevice(2 * link);
      int speedClass = Arrays.binarySearch(speeds, LinkSpeeds.getSpeedGbps(topology, link));
      hostProfiles[link] =
          HostProfile.encode(
              topology.getRegionIndex(device),
              pods[device],
              device,
              Math.min(HostProfile.MAX_SPEED_CLASS, speedClass));
    }
  }

  /** Returns the layout of {@code topology}, which is computed once for each instance. */
  public static FabricLayout of(Topology topology) {
    return CACHE.computeIfAbsent(topology, FabricLayout::new);
  }

  /** Returns the {@link HostProfile} of a host link, without an offset. */
  public long getHostProfile(int link) {
    return hostProfiles[link];
  }

  /**
   * Returns the switch at each port of {@code device} that leads down. Callers do not modify it.
   */
  public int[] getLowerSwitches(int device) {
    return lowerSwitches[device];
  }

  /** Returns an identifier that switches with the same first upper neighbor share. */
  public int getPod(int device) {
    return pods[device];
  }

  /** Returns whether the inventory gives the switch a sampling mode. */
  public boolean isExporting(int device) {
    return (samplings[device + 1] & EXPORTING) != 0;
  }

  /** Returns 1 if the switch samples packets, and otherwise 0, also for {@link Topology#NONE}. */
  public int testPacketSampling(int device) {
    return (int) samplings[device + 1] & PACKET_SAMPLING;
  }

  /** Returns the inventory's interval, or 1 if it or the switch is unknown. */
  public int getSamplingInterval(int device) {
    return (int) (samplings[device + 1] >> INTERVAL_SHIFT);
  }

  /** Returns whether the inventory states the switch's interval; true for {@link Topology#NONE}. */
  public boolean hasSamplingInterval(int device) {
    return (samplings[device + 1] & HAS_INTERVAL) != 0;
  }

  /** See {@link Device#isCountersVerified}. */
  public boolean isCountersVerified(int device) {
    return (samplings[device + 1] & COUNTERS_VERIFIED) != 0;
  }

  /** See {@link Device#isSamplingVerified}. */
  public boolean isSamplingVerified(int device) {
    return (samplings[device + 1] & VERIFIED) != 0;
  }

  /**
   * Returns whether {@code windowBytes} are a notable part of the capacity of a link of the switch.
   */
  public boolean isSignificantLoad(int device, double windowBytes) {
    return windowBytes
        > MIN_SIGNIFICANT_UTILIZATION * minSpeedsGbps[device + 1] * 1e6 / 8 * Windows.LENGTH_MS;
  }

  /** Returns {@code statedInterval}, or the inventory's interval if it is 0. */
  public int resolveSamplingInterval(int device, int statedInterval) {
    return statedInterval != 0 ? statedInterval : getSamplingInterval(device);
  }

  /** Returns all switches, lowest tier first. */
  public IntStream listSwitchesByTier() {
    return Arrays.stream(switchesByTier);
  }

  /** Returns the switches without hosts, lowest tier first. Callers do not modify the array. */
  public int[] getUpperSwitches() {
    return upperSwitches;
  }

  /** See {@link LinkSpeeds#hasOtherUnit}. Callers do not modify the array. */
  public int[] getLinksWithOtherUnit() {
    return linksWithOtherUnit;
  }

  public boolean isAllSamplingVerified() {
    return isAllSamplingVerified;
  }

  public boolean hasUpperExporters() {
    return hasUpperExporters;
  }

  /** Returns the highest rate from a switch's hosts to other switches; 0 if it has no hosts. */
  public double getOutboundSpeedGbps(int device) {
    return outboundSpeedsGbps[device];
  }

  /** Returns the speed of the fastest host link or rack uplink. */
  public double getMaxRackSpeedGbps() {
    return maxRackSpeedGbps;
  }

  private static double computeOutboundSpeedGbps(Topology topology, int device) {
    double[] sums = new double[2];
    for (int port = 0; port < topology.getPortCount(device); port++) {
      int link = topology.getEgressLink(device, port) >> 1;
      sums[topology.isHostLink(link) ? 0 : 1] += LinkSpeeds.getSpeedGbps(topology, link);
    }
    return Math.min(sums[0], sums[1]);
  }

  private static double findMinSpeedGbps(Topology topology, int device) {
    return IntStream.range(0, topology.getPortCount(device))
        .mapToDouble(
            port -> LinkSpeeds.getSpeedGbps(topology, topology.getEgressLink(device, port) >> 1))
        .min()
        .orElse(0);
  }

  private static int findPod(Topology topology, int device) {
    return IntStream.range(0, topology.getPortCount(device))
        .map(port -> topology.getTargetDevice(topology.getEgressLink(device, port)))
        .filter(neighbor -> topology.getTier(neighbor) > topology.getTier(device))
        .min()
        .orElse(device);
  }
}
