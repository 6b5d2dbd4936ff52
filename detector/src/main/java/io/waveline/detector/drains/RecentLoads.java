package io.waveline.detector.drains;

import io.waveline.common.BinaryReader;
import io.waveline.detector.baseline.FabricRates;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.topology.TopologyChange;
import io.waveline.fabric.Topology;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;

/**
 * The traffic of racks and busy hosts in each window of the last two minutes, and the mean traffic
 * of the links between switches. A switch that exports in bursts shows little load in most windows.
 * The baselines discount its bursts as surges, and learn nothing from packet samples, so the links
 * also have a long-term mean that keeps their load from before a fault.
 */
public final class RecentLoads {
  private static final Section SECTION = new Section("recent_loads", 2);
  private static final int FIRST_VERSION_WITH_LONG_TERM_MEANS = 2;
  private static final int MAX_WINDOW_COUNT = 24;
  private static final int MIN_SPAN_WINDOW_COUNT = MAX_WINDOW_COUNT / 2;

  /** The load is unknown until this many windows have been added, as in the detector's warm-up. */
  private static final int MIN_WINDOW_COUNT = 5;

  /** The age of a link that a topology change added, until its first window without a fault. */
  private static final short ADDED_LINK_AGE = -1;

  /** By device: Gbit/s as float16, at twice the age of the window, plus 1 if it receives them. */
  private final Map<Integer, short[]> ratesByDevice = new TreeMap<>();

  /** By directed link, from the first between switches on: Gbit/s as float16. */
  private short[] linkMeans;

  /** Like {@link #linkMeans}, but with the memory of a baseline. */
  private short[] longTermMeans;

  /** The windows in each of {@link #longTermMeans}, up to that memory. */
  private short[] longTermAges;

  private int windowCount;

  /** A history that began without this section must see a whole export period first. */
  private int minWindowCount = MIN_WINDOW_COUNT;

  private RecentLoads(Topology topology) {
    linkMeans = new short[topology.getDirectedLinkCount() - getFirstLink(topology)];
    longTermMeans = new short[linkMeans.length];
    longTermAges = new short[linkMeans.length];
  }

  private static int getFirstLink(Topology topology) {
    return 2 * topology.getHostLinkCount();
  }

  public static RecentLoads readFrom(Checkpoint checkpoint, WindowContext context) {
    RecentLoads loads = new RecentLoads(context.previousTopology());
    if (checkpoint.readAnyVersion(SECTION, loads::readRates).isEmpty()
        && checkpoint.hasSections()) {
      loads.minWindowCount = MAX_WINDOW_COUNT;
    }
    if (context.hasNewTopology()) {
      loads.changeTopology(new TopologyChange(context.previousTopology(), context.topology()));
    }
    return loads;
  }

  private void changeTopology(TopologyChange change) {
    TopologyChange.replaceKeys(ratesByDevice, change::mapDevice);
    linkMeans = mapLinkValues(linkMeans, change, (short) 0);
    longTermMeans = mapLinkValues(longTermMeans, change, (short) 0);
    longTermAges = mapLinkValues(longTermAges, change, ADDED_LINK_AGE);
  }

  private static short[] mapLinkValues(
      short[] values, TopologyChange change, short addedLinkValue) {
    short[] mappedValues = new RecentLoads(change.current()).linkMeans;
    Arrays.fill(mappedValues, addedLinkValue);
    for (int index = 0; index < values.length; index++) {
      int target = change.mapDirectedLink(getFirstLink(change.previous()) + index);
      if (target >= getFirstLink(change.current())) {
        mappedValues[target - getFirstLink(change.current())] = values[index];
      }
    }
    return mappedValues;
  }

  private RecentLoads readRates(BinaryReader reader, int version) {
    windowCount = reader.readVarInt();
    minWindowCount = reader.readVarInt();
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
    checkpoint.writeSection(
        SECTION,
        writer -> {
          Codecs.writeShorts(
              writer.writeVarLong(windowCount).writeVarLong(minWindowCount), linkMeans);
          Codecs.writeShorts(writer, longTermMeans);
          Codecs.writeShorts(writer, longTermAges);
          writer.writeList(
              ratesByDevice.entrySet(),
              (entry, _) ->
                  Codecs.writeShorts(writer.writeVarLong(entry.getKey()), entry.getValue()));
        });
  }

  /**
   * Adds a window, in which every device has no traffic until {@link #raiseLatestGbps}. An
   * incomplete one may lack a burst, so there each device has its highest recent rate.
   *
   * @param suppressedLinks the links whose traffic a fault may suppress. Their long-term means stay
   */
  void startWindow(
      Topology topology,
      boolean isComplete,
      BitSet suppressedLinks,
      IntToDoubleFunction getLinkGbps) {
    windowCount = Math.min(MAX_WINDOW_COUNT, windowCount + 1);
    for (int index = 0; index < linkMeans.length; index++) {
      double mean = Float.float16ToFloat(linkMeans[index]);
      double gbps = getLinkGbps.applyAsDouble(getFirstLink(topology) + index);
      double changeGbps = isComplete ? gbps - mean : Math.max(0, gbps - mean);
      linkMeans[index] =
          encodeRate(mean + changeGbps / Math.min(windowCount, MIN_SPAN_WINDOW_COUNT));
      if (isComplete && !suppressedLinks.get((getFirstLink(topology) + index) >> 1)) {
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

  /** {@code direction} is 0 for what {@code device} sends, and 1 for what it receives. */
  void raiseLatestGbps(int device, int direction, double gbps) {
    short[] rates = getRates(device);
    rates[direction] = (short) Math.max(rates[direction], encodeRate(gbps));
  }

  private static short encodeRate(double gbps) {
    return Float.floatToFloat16((float) Math.clamp(gbps, 0, 65_000));
  }

  /** Returns the higher of the link's two means, or 0 for a host's link. */
  double getLinkMeanGbps(Topology topology, int directedLink) {
    int index = directedLink - getFirstLink(topology);
    return index < 0
        ? 0
        : Math.max(
            Float.float16ToFloat(linkMeans[index]), Float.float16ToFloat(longTermMeans[index]));
  }

  /** Returns whether a fault may have suppressed the link's traffic ever since it was added. */
  boolean isAddedDuringFault(Topology topology, int link) {
    int index = 2 * link - getFirstLink(topology);
    return index >= 0 && longTermAges[index] == ADDED_LINK_AGE;
  }

  boolean isKnown() {
    return windowCount >= minWindowCount;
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
