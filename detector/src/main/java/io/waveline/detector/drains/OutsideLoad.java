package io.waveline.detector.drains;

import static io.waveline.detector.rounds.OutsideTraffic.ENTERING;
import static io.waveline.detector.rounds.OutsideTraffic.FROM_HOSTS;
import static io.waveline.detector.rounds.OutsideTraffic.KIND_COUNT;
import static io.waveline.detector.rounds.OutsideTraffic.METERING_POINT_COUNT;
import static io.waveline.detector.rounds.OutsideTraffic.TO_HOSTS;
import static io.waveline.detector.rounds.OutsideTraffic.TRANSIT;

import io.waveline.common.BinaryReader;
import io.waveline.detector.observation.OutsideFlows;
import io.waveline.detector.observation.PathlessLoad;
import io.waveline.detector.rounds.Codecs;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.window.checkpoint.Checkpoint;
import io.waveline.window.checkpoint.Section;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The load of the flows with an address outside the inventory, which no link's counts include. */
public final class OutsideLoad {
  private static final Section SECTION = new Section("outside_load", 1);
  private static final float LEARNING_RATE = 0.05f;

  /** TCP's acknowledgements are at least this share of the bytes of the other direction. */
  private static final double MIN_REVERSE_SHARE = 0.01;

  /** By switch name and {@code OutsideTraffic}: the mean bytes of a window. */
  private final Map<String, float[]> means = new TreeMap<>();

  /** Like {@link #means}, for this window. */
  private final Map<String, float[]> latest = new TreeMap<>();

  public static OutsideLoad readFrom(Checkpoint checkpoint) {
    return checkpoint.readSection(SECTION, OutsideLoad::readMeans).orElseGet(OutsideLoad::new);
  }

  private static OutsideLoad readMeans(BinaryReader reader) {
    OutsideLoad load = new OutsideLoad();
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      Codecs.readFloats(reader, getRow(load.means, reader.readString()));
    }
    return load;
  }

  public void writeTo(Checkpoint checkpoint) {
    if (!means.isEmpty()) {
      checkpoint.writeSection(
          SECTION,
          writer ->
              writer.writeList(
                  means.entrySet(),
                  (entry, _) ->
                      Codecs.writeFloats(writer.writeString(entry.getKey()), entry.getValue())));
    }
  }

  /** Adds the count round's flows with an address outside the inventory, and returns their load. */
  public OutsideFlows addFlows(RoutingView routing, CounterMap statistics, boolean isComplete) {
    Topology topology = routing.getTopology();
    addWindow(statistics, topology, isComplete);
    return new OutsideFlows(
        routing,
        statistics,
        new PathlessLoad(
            routing, estimateBytes(topology, false, false), estimateBytes(topology, true, false)));
  }

  private void addWindow(CounterMap statistics, Topology topology, boolean isComplete) {
    statistics.forEachCounter(
        Statistic.OUTSIDE_LOAD_KIB,
        (index, kibibytes) -> {
          int cell = index / METERING_POINT_COUNT;
          float[] row = getRow(latest, topology.getDeviceName(cell / KIND_COUNT));
          row[cell % KIND_COUNT] = Math.max(row[cell % KIND_COUNT], 0x1p10f * (float) kibibytes);
        });
    means.keySet().removeIf(name -> topology.findDevice(name) == Topology.NONE);
    if (isComplete) {
      latest.forEach((name, row) -> means.putIfAbsent(name, row.clone()));
      means.forEach(
          (name, mean) -> {
            float[] row = getRow(latest, name);
            for (int column = 0; column < KIND_COUNT; column++) {
              mean[column] += LEARNING_RATE * (row[column] - mean[column]);
            }
          });
    }
  }

  /**
   * Returns by switch the bytes of a window that it sends into the fabric, or with {@code
   * isDownward} receives from it. Hosts' flows are assumed to leave where their replies enter. With
   * {@code includesMeans}, the result is at least the usual load.
   */
  double[] estimateBytes(Topology topology, boolean isDownward, boolean includesMeans) {
    Map<Integer, double[]> rows = mergeRows(topology, includesMeans);
    double leavingRatio = computeLeavingRatio(rows);
    double[] bytes = new double[topology.getSwitchCount()];
    rows.forEach(
        (device, row) ->
            bytes[device] =
                row[TRANSIT.getColumn()]
                    + row[(isDownward ? TO_HOSTS : FROM_HOSTS).getColumn()]
                    + row[ENTERING.getColumn()] * (isDownward ? leavingRatio : 1));
    return bytes;
  }

  /** Returns by switch the bytes of a window that go to the outside addresses behind it. */
  Map<Integer, Double> estimateLeavingBytes(Topology topology) {
    Map<Integer, double[]> rows = mergeRows(topology, false);
    double leavingRatio = computeLeavingRatio(rows);
    Map<Integer, Double> bytesBySwitch = new TreeMap<>();
    rows.forEach(
        (device, row) ->
            bytesBySwitch.put(
                device, row[TRANSIT.getColumn()] + row[ENTERING.getColumn()] * leavingRatio));
    return bytesBySwitch;
  }

  private Map<Integer, double[]> mergeRows(Topology topology, boolean includesMeans) {
    Map<Integer, double[]> rows = new TreeMap<>();
    for (Map<String, float[]> source : includesMeans ? List.of(latest, means) : List.of(latest)) {
      source.forEach(
          (name, values) -> {
            double[] row =
                rows.computeIfAbsent(topology.findDevice(name), _ -> new double[KIND_COUNT]);
            Arrays.setAll(row, column -> Math.max(row[column], values[column]));
          });
    }
    rows.keySet().removeIf(topology::isHost);
    return rows;
  }

  private static double computeLeavingRatio(Map<Integer, double[]> rows) {
    double[] totals = new double[KIND_COUNT];
    rows.values().forEach(row -> Arrays.setAll(totals, column -> totals[column] + row[column]));
    return Math.min(
        1 / MIN_REVERSE_SHARE,
        totals[FROM_HOSTS.getColumn()] / Math.max(1, totals[ENTERING.getColumn()]));
  }

  private static float[] getRow(Map<String, float[]> rows, String switchName) {
    return rows.computeIfAbsent(switchName, _ -> new float[KIND_COUNT]);
  }
}
