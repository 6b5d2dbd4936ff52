package io.waveline.detector.drains;

import static io.waveline.detector.drains.PodLoads.BASELINE;
import static io.waveline.detector.drains.PodLoads.COLUMN_COUNT;
import static io.waveline.detector.drains.PodLoads.LATEST;

import io.waveline.detector.drains.LoadRequest.SwitchInputs;
import io.waveline.detector.observation.LinkView;
import io.waveline.detector.observation.PathlessLoad;
import io.waveline.detector.partition.LinkRange;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Adds one window to the history of a pod, and selects the loads that the localizer receives. The
 * load of a link is that of its traced records, and its share of the {@link PathlessLoad} of
 * outside addresses, of flows that could not be traced, and of recent traffic that the links' means
 * lack.
 */
final class PodScan {
  /** The racks of a pod with the least spare capacity are always sent. */
  static final int BUSY_RACK_COUNT = 16;

  /** So is a rack with this share of the pod's traffic, which can be a drain's far end. */
  private static final double MIN_LARGE_RACK_SHARE = 0.025;

  /** Two means of one load differ by chance, and pathless load counts fully on every tier. */
  private static final double MEAN_TOLERANCE = 1.1;

  private final LoadRequest request;
  private final LinkRange pod;
  private final RecentLoads history;
  private final RoutingView routing;
  private final Topology topology;
  private final TracedLoads traced;
  private final List<Rack> racks = new ArrayList<>();
  private final Map<Integer, float[]> upperBytes = new TreeMap<>();

  /**
   * Each array has the columns of {@link PodLoads}.
   *
   * @param uplinkCount the cables to the tier above
   * @param sums the sums of their utilizations, including the pathless load
   * @param maxima the highest of those
   * @param fullness the highest baseline utilization if a cable were alone in its bundle, or
   *     infinity if the routes lack an uplink
   */
  private record Rack(
      int device,
      float[] pathlessBytes,
      double[] totalBytes,
      int uplinkCount,
      double[] sums,
      double[] maxima,
      double fullness) {}

  PodScan(LoadRequest request, LinkView view, LinkRange pod, RecentLoads history) {
    this.request = request;
    this.pod = pod;
    this.history = history;
    routing = view.context().routing();
    topology = routing.getTopology();
    traced = new TracedLoads(request, view, pod, history);
  }

  PodLoads scanPod() {
    traced.learnWindow();
    Map<Integer, Integer> observedCounts = new TreeMap<>();
    for (int device = pod.switches().start(); device < pod.switches().end(); device++) {
      int count =
          history.countObservedWindow(
              device, request.getInputs(device).coverage(), request.isComplete());
      if (count < RecentLoads.MAX_WINDOW_COUNT) {
        observedCounts.put(device, count);
      }
      scanSwitch(device);
    }
    BitSet detailedRacks = findLargeRacks();
    detailedRacks.or(request.listedRacks());
    BitSet sentRacks = findFullRacks();
    sentRacks.or(detailedRacks);
    Map<Integer, float[]> rackBytes = new TreeMap<>();
    float[] means = new float[COLUMN_COUNT];
    float[] maxima = new float[COLUMN_COUNT];
    int otherLinkCount =
        racks.stream()
            .filter(rack -> !sentRacks.get(rack.device))
            .mapToInt(Rack::uplinkCount)
            .sum();
    for (Rack rack : racks) {
      if (sentRacks.get(rack.device) || request.requestedRacks().get(rack.device)) {
        rackBytes.put(rack.device, rack.pathlessBytes);
      }
      for (int column = 0; !sentRacks.get(rack.device) && column < COLUMN_COUNT; column++) {
        means[column] += (float) (rack.sums[column] / Math.max(1, otherLinkCount));
        maxima[column] = Math.max(maxima[column], (float) rack.maxima[column]);
      }
    }
    BitSet links = findLinks(sentRacks, detailedRacks);
    pod.switchLinks().stream()
        .filter(link -> topology.getTier(topology.getSourceDevice(2 * link)) > 1)
        .forEach(links::set);
    BitSet requestedLinks = findLinks(request.requestedRacks(), request.requestedRacks());
    requestedLinks.andNot(links);
    return new PodLoads(
        observedCounts,
        traced.listRacksWithoutBaseline(),
        links.stream().mapToObj(traced::createRow).toList(),
        requestedLinks.stream().mapToObj(traced::createRow).toList(),
        rackBytes,
        upperBytes,
        means,
        maxima);
  }

  private void scanSwitch(int device) {
    SwitchInputs inputs = request.getInputs(device);
    boolean isRack = topology.getTier(device) == 1;
    float[] pathlessBytes = new float[COLUMN_COUNT];
    double[] totalBytes = new double[COLUMN_COUNT];
    for (int direction = 0; direction < 2; direction++) {
      double withdrawnBytes = 0;
      for (int port = 0; port < topology.getPortCount(device); port++) {
        int egress = topology.getEgressLink(device, port);
        if (pod.switchLinks().contains(egress >> 1)
            && topology.getTier(topology.getTargetDevice(egress)) >= topology.getTier(device)) {
          double bytes = traced.getLatestBytes(egress ^ direction);
          totalBytes[LATEST + direction] += bytes;
          if (DrainLoads.hasTraffic(routing, egress ^ direction)) {
            totalBytes[BASELINE + direction] += traced.getBaselineBytes(egress ^ direction);
          } else {
            withdrawnBytes += bytes;
          }
        }
      }
      double untracedBytes = inputs.untracedBytes()[direction];
      double baselineBytes = inputs.meanOutsideBytes()[direction];
      pathlessBytes[LATEST + direction] = (float) (baselineBytes + withdrawnBytes + untracedBytes);
      if (isRack) {
        history.raiseLatestGbps(
            device,
            direction,
            (totalBytes[LATEST + direction] + untracedBytes + inputs.outsideBytes()[direction])
                / TracedLoads.BYTES_PER_GBPS);
        baselineBytes =
            Math.max(
                baselineBytes,
                history.estimateMeanGbps(device, direction) * TracedLoads.BYTES_PER_GBPS
                    - MEAN_TOLERANCE * totalBytes[BASELINE + direction]);
      }
      pathlessBytes[BASELINE + direction] = (float) baselineBytes;
    }
    if (isRack) {
      racks.add(describeRack(device, pathlessBytes, totalBytes));
    } else {
      addUpperBytes(device, pathlessBytes, 1);
    }
  }

  private Rack describeRack(int device, float[] pathlessBytes, double[] totalBytes) {
    int[] uplinks = PathlessLoad.listUplinks(routing, device);
    double[] shares = PathlessLoad.computeShares(routing, uplinks);
    double[] sums = new double[COLUMN_COUNT];
    double[] maxima = new double[COLUMN_COUNT];
    double fullness = 0;
    for (int index = 0; index < uplinks.length; index++) {
      int uplink = uplinks[index];
      addUpperBytes(topology.getTargetDevice(uplink), pathlessBytes, shares[index]);
      for (int column = 0; column < COLUMN_COUNT; column++) {
        double utilization =
            (traced.getBytes(uplink >> 1, column) + pathlessBytes[column] * shares[index])
                / traced.getCapacityBytes(uplink >> 1);
        sums[column] += utilization;
        maxima[column] = Math.max(maxima[column], utilization);
      }
      fullness =
          Math.max(
              fullness,
              Math.max(maxima[BASELINE], maxima[BASELINE + 1])
                  * topology.getBundles().expandLink(uplink).length);
    }
    for (int port = 0; port < topology.getPortCount(device); port++) {
      int egress = topology.getEgressLink(device, port);
      if (!routing.isRouted(egress) || !routing.isRouted(egress ^ 1)) {
        fullness = Double.POSITIVE_INFINITY;
      }
    }
    Arrays.setAll(totalBytes, column -> totalBytes[column] + pathlessBytes[column]);
    return new Rack(device, pathlessBytes, totalBytes, uplinks.length, sums, maxima, fullness);
  }

  private void addUpperBytes(int device, float[] bytes, double share) {
    for (int column = 0; column < COLUMN_COUNT; column++) {
      if (bytes[column] > 0) {
        upperBytes.computeIfAbsent(device, _ -> new float[COLUMN_COUNT])[column] +=
            (float) (share * bytes[column]);
      }
    }
  }

  /** Returns the fullest racks, and those that have lost an uplink. */
  private BitSet findFullRacks() {
    BitSet selected = new BitSet();
    int finiteCount = 0;
    for (Rack rack :
        racks.stream().sorted(Comparator.comparingDouble(rack -> -rack.fullness)).toList()) {
      if (Double.isInfinite(rack.fullness) || finiteCount++ < BUSY_RACK_COUNT) {
        selected.set(rack.device);
      }
    }
    return selected;
  }

  private BitSet findLargeRacks() {
    BitSet selected = new BitSet();
    for (int column = 0; column < COLUMN_COUNT; column++) {
      double podBytes = 0;
      for (Rack rack : racks) {
        podBytes += rack.totalBytes[column];
      }
      for (Rack rack : racks) {
        if (rack.totalBytes[column] > MIN_LARGE_RACK_SHARE * podBytes) {
          selected.set(rack.device);
        }
      }
    }
    return selected;
  }

  /** Returns the pod's links from {@code uplinkRacks}, and all cables of the hosts of others. */
  private BitSet findLinks(BitSet uplinkRacks, BitSet hostRacks) {
    BitSet links = new BitSet();
    pod.switchLinks().stream()
        .filter(link -> uplinkRacks.get(topology.getSourceDevice(2 * link)))
        .forEach(links::set);
    if (topology.hasMultihomedHosts() && !hostRacks.isEmpty()) {
      IntStream.concat(pod.hostLinks().stream(), pod.furtherHostLinks().stream())
          .filter(link -> hostRacks.get(topology.getTargetDevice(2 * link)))
          .flatMap(link -> topology.listLinks(topology.getSourceDevice(2 * link)))
          .forEach(links::set);
    }
    return links;
  }
}
