package io.waveline.detector.drains;

import static io.waveline.detector.drains.PodLoads.BASELINE;
import static io.waveline.detector.drains.PodLoads.COLUMN_COUNT;
import static io.waveline.detector.drains.PodLoads.LATEST;

import io.waveline.common.BinaryReader;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.drains.PodLoads.Row;
import io.waveline.detector.observation.Observation;
import io.waveline.detector.observation.PathlessLoad;
import io.waveline.detector.partition.IndexRange;
import io.waveline.detector.partition.LinkRange;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.scoring.LinkSpeeds;
import io.waveline.drain.FabricLoads;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The loads that the partitions have sent. A rack uplink without a row has the mean of its pod's
 * other such links, their maximum as its bound, and an unknown load.
 */
final class DrainLoads implements FabricLoads {
  private final RoutingView routing;
  private final Topology topology;
  private final BitSet congestedLinks = new BitSet();
  private final UnobservedLoad unobserved;
  private final PodLoads[] podBySwitch;

  /** By link: 1 plus its index in {@link #rows}, or 0. */
  private final int[] rowNumbers;

  /** With the pathless load, and 0 for a direction that the routes have left. */
  private final List<Row> rows = new ArrayList<>();

  /** {@code replies} are those of the {@link LoadPass}, in partition order. */
  DrainLoads(Observation observation, List<byte[]> replies, boolean includesRequestedRows) {
    routing = observation.context().routing();
    topology = routing.getTopology();
    List<PodLoads> pods = new ArrayList<>();
    for (byte[] reply : replies) {
      for (BinaryReader reader = new BinaryReader(reply); reader.getRemaining() > 0; ) {
        pods.add(PodLoads.readFrom(reader));
      }
    }
    unobserved = new UnobservedLoad(observation, pods);
    podBySwitch = new PodLoads[topology.getSwitchCount()];
    rowNumbers = new int[topology.getLinkCount()];
    List<LinkRange> ranges = PartitionLayout.of(topology).getPods();
    PathlessLoad[] rackLoads = createPathlessLoads(pods, PodLoads::rackBytes);
    PathlessLoad[] upperLoads = createPathlessLoads(pods, PodLoads::upperBytes);
    for (int index = 0; index < pods.size(); index++) {
      PodLoads pod = pods.get(index);
      IndexRange switches = ranges.get(index).switches();
      Arrays.fill(podBySwitch, switches.start(), switches.end(), pod);
      pod.rows().forEach(row -> addRow(row, rackLoads, upperLoads));
      if (includesRequestedRows) {
        pod.requestedRows().forEach(row -> addRow(row, rackLoads, upperLoads));
      }
    }
  }

  /** Inference finds these links while the loads are decoded. */
  void addCongestedLinks(BitSet links) {
    congestedLinks.or(links);
  }

  /** Returns the load of the latest window, and then the baseline. */
  private PathlessLoad[] createPathlessLoads(
      List<PodLoads> pods, Function<PodLoads, Map<Integer, float[]>> getBytes) {
    double[][] columns = new double[COLUMN_COUNT][topology.getSwitchCount()];
    for (PodLoads pod : pods) {
      getBytes
          .apply(pod)
          .forEach(
              (device, bytes) -> {
                for (int column = 0; column < COLUMN_COUNT; column++) {
                  columns[column][device] += bytes[column];
                }
              });
    }
    return new PathlessLoad[] {
      new PathlessLoad(routing, columns[LATEST], columns[LATEST + 1]),
      new PathlessLoad(routing, columns[BASELINE], columns[BASELINE + 1])
    };
  }

  private void addRow(Row row, PathlessLoad[] rackLoads, PathlessLoad[] upperLoads) {
    int link = row.link();
    int tier = topology.getTier(topology.getSourceDevice(2 * link));
    float[] utilizations = row.utilizations();
    for (int column = 0; tier > 0 && column < COLUMN_COUNT; column++) {
      int directedLink = 2 * link + (column & 1);
      double bytes = (tier == 1 ? rackLoads : upperLoads)[column / 2].estimateShare(directedLink);
      utilizations[column] =
          hasTraffic(routing, directedLink)
              ? utilizations[column]
                  + (float) (bytes / LinkBaselines.getWindowCapacityBytes(topology, link))
              : 0;
    }
    rows.add(row);
    rowNumbers[link] = rows.size();
  }

  /** A drained link keeps its baseline, and one of its ends may keep a route. */
  static boolean hasTraffic(RoutingView routing, int directedLink) {
    return routing.isRouted(directedLink) && !routing.isDrained(directedLink >> 1);
  }

  private double getUtilization(int directedLink, int firstColumn, boolean isBound) {
    int link = directedLink >> 1;
    int column = firstColumn + (directedLink & 1);
    if (rowNumbers[link] > 0) {
      return rows.get(rowNumbers[link] - 1).utilizations()[column];
    }
    if (topology.isHostLink(link)) {
      return 0;
    }
    PodLoads pod = podBySwitch[topology.getSourceDevice(2 * link)];
    return (isBound ? pod.maxUtilizations() : pod.meanUtilizations())[column];
  }

  @Override
  public double getSpeedGbps(int link) {
    return LinkSpeeds.getSpeedGbps(topology, link);
  }

  @Override
  public double getLatestUtilization(int directedLink) {
    return getUtilization(directedLink, LATEST, false);
  }

  @Override
  public double getBaselineUtilization(int directedLink) {
    return getUtilization(directedLink, BASELINE, false);
  }

  @Override
  public double boundBaselineUtilization(int directedLink) {
    return getUtilization(directedLink, BASELINE, true);
  }

  @Override
  public IntStream listLoadedLinks(Topology fabric, double limit) {
    BitSet links = new BitSet();
    for (LinkRange range : PartitionLayout.of(fabric).getPods()) {
      float[] maxima = podBySwitch[range.switches().start()].maxUtilizations();
      if (Math.max(maxima[BASELINE], maxima[BASELINE + 1]) > limit) {
        links.set(2 * range.switchLinks().start(), 2 * range.switchLinks().end());
      }
    }
    for (Row row : rows) {
      for (int direction = 0; direction < 2 && !fabric.isHostLink(row.link()); direction++) {
        links.set(2 * row.link() + direction, row.utilizations()[BASELINE + direction] > limit);
      }
    }
    return links.stream();
  }

  @Override
  public boolean isCongested(int link) {
    return congestedLinks.get(link);
  }

  @Override
  public boolean isKnown(int link) {
    return rowNumbers[link] > 0
        && rows.get(rowNumbers[link] - 1).isKnown()
        && !unobserved.hidesLoad(link);
  }

  @Override
  public boolean isAwaitingExport(int link) {
    return unobserved.isAwaitingExport(link);
  }
}
