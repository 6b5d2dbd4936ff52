package io.waveline.detector.drains;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.detector.baseline.FabricRates;
import io.waveline.detector.observation.LocalCoverage;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.partition.LinkRange;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;

/**
 * The load history of a pod or of a whole topology: the traffic of racks and busy hosts in each
 * window of the last two minutes, and the mean traffic of the links between switches. A switch that
 * exports in bursts shows little load in most windows. The baselines discount its bursts as surges,
 * and learn nothing from packet samples, so the links also have a long-term mean that keeps their
 * load from before a fault.
 *
 * <p>Each switch and link counts the windows in which it was observed. What a new cluster, a lost
 * section or a topology change adds starts without any, and is not taken for idle.
 */
public final class RecentLoads {
  static final int MAX_WINDOW_COUNT = 24;

  private static final Section SECTION = new Section("recent_loads", 3);
  private static final int FIRST_VERSION_WITH_LONG_TERM_MEANS = 2;
  private static final int FIRST_VERSION_WITH_OBSERVED_COUNTS = 3;
  private static final int MIN_SPAN_WINDOW_COUNT = MAX_WINDOW_COUNT / 2;

  /** A window with more of a switch's records shows a part of any burst, and restarts no wait. */
  private static final double MAX_LOST_BURST_COVERAGE = 0.25;

  /** The age of a link until its first complete window without a fault nearby. */
  private static final short UNOBSERVED_AGE = -1;

  private final IndexRange switches;
  private final IndexRange switchLinks;

  /** By device: Gbit/s as float16, at twice the age of the window, plus 1 if it receives them. */
  private final NavigableMap<Integer, short[]> ratesByDevice = new TreeMap<>();

  /** By directed link of {@link #switchLinks}: Gbit/s as float16. */
  private final short[] linkMeans;

  /** Like {@link #linkMeans}, but with the memory of a baseline. */
  private final short[] longTermMeans;

  /** The windows in each of {@link #longTermMeans}, up to that memory. */
  private final short[] longTermAges;

  /** By switch: the windows that have covered it, until they reach the history's length. */
  private final short[] observedCounts;

  private int windowCount;

  private RecentLoads(IndexRange switches, IndexRange switchLinks) {
    this.switches = switches;
    this.switchLinks = switchLinks;
    linkMeans = new short[2 * switchLinks.size()];
    longTermMeans = new short[linkMeans.length];
    longTermAges = new short[linkMeans.length];
    Arrays.fill(longTermAges, UNOBSERVED_AGE);
    observedCounts = new short[switches.size()];
  }

  private static RecentLoads createEmpty(Topology topology) {
    return new RecentLoads(
        new IndexRange(0, topology.getSwitchCount()),
        new IndexRange(topology.getHostLinkCount(), topology.getLinkCount()));
  }

  static RecentLoads readPod(Checkpoint checkpoint, LinkRange pod) {
    RecentLoads loads = new RecentLoads(pod.switches(), pod.switchLinks());
    return checkpoint.readAnyVersion(SECTION, loads::readColumns).orElse(loads);
  }

  /** Removes the history from a checkpoint without partitions, and returns it. */
  public static RecentLoads extractFrom(Checkpoint whole, Topology topology) {
    RecentLoads loads = createEmpty(topology);
    whole.readAnyVersion(SECTION, loads::readColumns);
    for (int version = 1; version <= SECTION.version(); version++) {
      whole.removeSection(new Section(SECTION.name(), version));
    }
    return loads;
  }

  public static RecentLoads joinPods(List<Checkpoint> checkpoints, Topology topology) {
    RecentLoads loads = createEmpty(topology);
    List<LinkRange> pods = PartitionLayout.of(topology).getPods();
    for (int index = 0; index < pods.size(); index++) {
      loads.copyPod(readPod(checkpoints.get(index), pods.get(index)), pods.get(index), topology);
    }
    return loads;
  }

  /** Writes this history of all of {@code topology} to the {@code checkpoints} of its pods. */
  public void writePods(List<Checkpoint> checkpoints, Topology topology) {
    List<LinkRange> pods = PartitionLayout.of(topology).getPods();
    for (int index = 0; index < pods.size(); index++) {
      LinkRange pod = pods.get(index);
      RecentLoads loads = new RecentLoads(pod.switches(), pod.switchLinks());
      loads.copyPod(this, pod, topology);
      loads.writeTo(checkpoints.get(index));
    }
  }

  private void copyPod(RecentLoads source, LinkRange pod, Topology topology) {
    windowCount = Math.max(windowCount, source.windowCount);
    int from = source.getIndex(2 * pod.switchLinks().start());
    int to = getIndex(2 * pod.switchLinks().start());
    int length = 2 * pod.switchLinks().size();
    System.arraycopy(source.linkMeans, from, linkMeans, to, length);
    System.arraycopy(source.longTermMeans, from, longTermMeans, to, length);
    System.arraycopy(source.longTermAges, from, longTermAges, to, length);
    System.arraycopy(
        source.observedCounts,
        pod.switches().start() - source.switches.start(),
        observedCounts,
        pod.switches().start() - switches.start(),
        pod.switches().size());
    ratesByDevice.putAll(source.ratesByDevice.subMap(pod.switches().start(), pod.switches().end()));
    if (pod.hostLinks().size() > 0) {
      int firstHost = topology.getSourceDevice(2 * pod.hostLinks().start());
      ratesByDevice.putAll(
          source.ratesByDevice.subMap(firstHost, firstHost + pod.hostLinks().size()));
    }
  }

  /** Requires the history of a whole topology, and returns that of the new one. */
  public RecentLoads changeTopology(TopologyChange change) {
    RecentLoads moved = createEmpty(change.current());
    moved.windowCount = windowCount;
    moved.ratesByDevice.putAll(TopologyChange.mapKeys(ratesByDevice, change::mapDevice));
    for (int index = 0; index < linkMeans.length; index++) {
      int target = moved.getIndex(change.mapDirectedLink(2 * switchLinks.start() + index));
      if (target >= 0) {
        moved.linkMeans[target] = linkMeans[index];
        moved.longTermMeans[target] = longTermMeans[index];
        moved.longTermAges[target] = longTermAges[index];
      }
    }
    for (int device = 0; device < observedCounts.length; device++) {
      if (change.mapSwitch(device) >= 0) {
        moved.observedCounts[change.mapSwitch(device)] = observedCounts[device];
      }
    }
    return moved;
  }

  private int getIndex(int directedLink) {
    return directedLink - 2 * switchLinks.start();
  }

  private RecentLoads readColumns(BinaryReader reader, int version) {
    windowCount = reader.readVarInt();
    if (version >= FIRST_VERSION_WITH_OBSERVED_COUNTS) {
      Codecs.readShorts(reader, observedCounts);
    } else {
      // Earlier versions stored here the windows that the whole history had to wait for.
      reader.readVarInt();
      Arrays.fill(observedCounts, (short) windowCount);
    }
    Codecs.readShorts(reader, linkMeans);
    if (version >= FIRST_VERSION_WITH_LONG_TERM_MEANS) {
      Codecs.readShorts(reader, longTermMeans);
      Codecs.readShorts(reader, longTermAges);
    }
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      Codecs.readShorts(reader, getRates(reader.readVarInt()));
    }
    return this;
  }

  public void writeTo(Checkpoint checkpoint) {
    checkpoint.writeSection(SECTION, this::writeColumns);
  }

  private void writeColumns(BinaryWriter writer) {
    Codecs.writeShorts(writer.writeVarLong(windowCount), observedCounts);
    Codecs.writeShorts(writer, linkMeans);
    Codecs.writeShorts(writer, longTermMeans);
    Codecs.writeShorts(writer, longTermAges);
    writer.writeList(
        ratesByDevice.entrySet(),
        (entry, _) -> Codecs.writeShorts(writer.writeVarLong(entry.getKey()), entry.getValue()));
  }

  /**
   * Adds a window, in which every device has no traffic until {@link #raiseLatestGbps}. An
   * incomplete one may lack a burst, so there each device has its highest recent rate.
   *
   * @param suppressedLinks the links whose traffic a fault may suppress. Their long-term means stay
   */
  void startWindow(boolean isComplete, BitSet suppressedLinks, IntToDoubleFunction getLinkGbps) {
    windowCount = Math.min(MAX_WINDOW_COUNT, windowCount + 1);
    for (int index = 0; index < linkMeans.length; index++) {
      int directedLink = 2 * switchLinks.start() + index;
      double mean = Float.float16ToFloat(linkMeans[index]);
      double gbps = getLinkGbps.applyAsDouble(directedLink);
      double changeGbps = isComplete ? gbps - mean : Math.max(0, gbps - mean);
      linkMeans[index] =
          encodeRate(mean + changeGbps / Math.min(windowCount, MIN_SPAN_WINDOW_COUNT));
      if (isComplete && !suppressedLinks.get(directedLink >> 1)) {
        updateLongTermMean(index, gbps);
      }
    }
    short[] idleRates = new short[2 * MAX_WINDOW_COUNT];
    for (short[] rates : ratesByDevice.values()) {
      System.arraycopy(rates, 0, rates, 2, rates.length - 2);
      Arrays.fill(rates, 0, 2, (short) 0);
      // Non-negative float16 values have the order of their bits.
      for (int index = 2; !isComplete && index < rates.length; index++) {
        rates[index % 2] = (short) Math.max(rates[index % 2], rates[index]);
      }
    }
    ratesByDevice.values().removeIf(rates -> Arrays.equals(rates, idleRates));
  }

  /** The mean begins with the link's first traffic. */
  private void updateLongTermMean(int index, double gbps) {
    longTermAges[index] = (short) Math.max(0, longTermAges[index]);
    if (longTermAges[index] > 0 || gbps > 0) {
      longTermAges[index] = (short) Math.min(FabricRates.MEMORY_WINDOWS, longTermAges[index] + 1);
      double mean = Float.float16ToFloat(longTermMeans[index]);
      longTermMeans[index] = encodeRate(mean + (gbps - mean) / longTermAges[index]);
    }
  }

  /**
   * Counts the latest window if it covers the switch {@code device}, and returns its count. An
   * incomplete window that lacks most of its records may have lost the only burst so far, so it
   * restarts a count that is not full.
   */
  int countObservedWindow(int device, double coverage, boolean isComplete) {
    int index = device - switches.start();
    if (observedCounts[index] < MAX_WINDOW_COUNT) {
      if (coverage >= LocalCoverage.MIN_LINK_COVERAGE) {
        observedCounts[index]++;
      } else if (!isComplete && coverage < MAX_LOST_BURST_COVERAGE) {
        observedCounts[index] = 0;
      }
    }
    return observedCounts[index];
  }

  /** {@code direction} is 0 for what {@code device} sends, and 1 for what it receives. */
  void raiseLatestGbps(int device, int direction, double gbps) {
    short[] rates = getRates(device);
    rates[direction] = (short) Math.max(rates[direction], encodeRate(gbps));
  }

  /** Sets {@code gbps} as the rate of {@code host} in each window that has recorded none. */
  void fillUnrecordedWindows(int host, int direction, double gbps) {
    short[] rates = getRates(host);
    for (int index = direction; index < rates.length; index += 2) {
      if (rates[index] == 0) {
        rates[index] = encodeRate(gbps);
      }
    }
  }

  private static short encodeRate(double gbps) {
    return Float.floatToFloat16((float) Math.clamp(gbps, 0, 65_000));
  }

  /** Returns the higher of the two means of a link between switches. */
  double getLinkMeanGbps(int directedLink) {
    int index = getIndex(directedLink);
    return Math.max(
        Float.float16ToFloat(linkMeans[index]), Float.float16ToFloat(longTermMeans[index]));
  }

  /** Returns whether a link between switches has had a window in which no fault suppressed it. */
  boolean isObserved(int link) {
    return longTermAges[getIndex(2 * link)] != UNOBSERVED_AGE;
  }

  /**
   * Returns the highest mean of a span of one to two minutes that ends with the latest window. One
   * of these spans is a whole number of export periods, whatever the period.
   */
  double estimateMeanGbps(int device, int direction) {
    short[] rates = ratesByDevice.get(device);
    double sum = 0;
    double maxMean = 0;
    for (int count = 1; rates != null && count <= windowCount; count++) {
      sum += Float.float16ToFloat(rates[2 * (count - 1) + direction]);
      if (count >= Math.min(windowCount, MIN_SPAN_WINDOW_COUNT)) {
        maxMean = Math.max(maxMean, sum / count);
      }
    }
    return maxMean;
  }

  private short[] getRates(int device) {
    return ratesByDevice.computeIfAbsent(device, _ -> new short[2 * MAX_WINDOW_COUNT]);
  }
}
