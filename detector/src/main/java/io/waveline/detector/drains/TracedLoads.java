package io.waveline.detector.drains;

import static io.waveline.detector.drains.PodLoads.BASELINE;
import static io.waveline.detector.drains.PodLoads.COLUMN_COUNT;

import io.waveline.common.Windows;
import io.waveline.detector.baseline.LinkBaselines;
import io.waveline.detector.observation.LinkView;
import io.waveline.detector.observation.LocalCoverage;
import io.waveline.detector.partition.LinkRange;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToDoubleFunction;

/** The bytes of a window on each link of a pod, without the pathless load of switches. */
final class TracedLoads {
  static final double BYTES_PER_GBPS = 1e9 / 8 * Windows.LENGTH_MS / 1000;

  /** A burst that hides much of a host's load exceeds this utilization in its window. */
  private static final double MIN_BURST_UTILIZATION = 0.5;

  /** A host's outside traffic is remembered above this utilization, half of a drain's headroom. */
  private static final double MIN_OUTSIDE_UTILIZATION = 0.1;

  private final LoadRequest request;
  private final LinkView view;
  private final LinkRange pod;
  private final RecentLoads history;
  private final Topology topology;

  /** By link of the pod between switches, and column of {@link PodLoads}. */
  private final double[] switchLinkBytes;

  private final BitSet linksWithoutBaseline = new BitSet();

  TracedLoads(LoadRequest request, LinkView view, LinkRange pod, RecentLoads history) {
    this.request = request;
    this.view = view;
    this.pod = pod;
    this.history = history;
    topology = view.getTopology();
    switchLinkBytes = new double[COLUMN_COUNT * pod.switchLinks().size()];
  }

  /** Adds the window to the history. It precedes all other methods. */
  void learnWindow() {
    int firstLink = 2 * pod.switchLinks().start();
    int endLink = 2 * pod.switchLinks().end();
    for (int link = firstLink; link < endLink; link++) {
      switchLinkBytes[getIndex(link >> 1, link & 1)] = extrapolateBytes(link);
    }
    history.startWindow(
        request.isComplete(),
        request.suppressedLinks(),
        link -> getLatestBytes(link) / BYTES_PER_GBPS);
    for (int link = firstLink; link < endLink; link++) {
      switchLinkBytes[getIndex(link >> 1, BASELINE + (link & 1))] =
          Math.max(getMeanBytes(link), history.getLinkMeanGbps(link) * BYTES_PER_GBPS);
    }
    pod.switchLinks().stream()
        .filter(link -> !history.isObserved(link))
        .forEach(this::inheritBaseline);
    if (topology.hasMultihomedHosts()) {
      pod.hostLinks().stream().filter(topology::isMultihomedLink).forEach(this::learnHost);
    }
  }

  private int getIndex(int link, int column) {
    return COLUMN_COUNT * (link - pod.switchLinks().start()) + column;
  }

  /**
   * A link that was only seen during a fault has at least the baseline of its parallel links, since
   * a hash gives each next hop an equal share. Without any observed one, its load is unknown.
   */
  private void inheritBaseline(int link) {
    int tier = topology.getTier(topology.getTargetDevice(2 * link));
    int[] observedLinks =
        topology
            .listEgressLinks(topology.getSourceDevice(2 * link))
            .filter(egress -> topology.getTier(topology.getTargetDevice(egress)) == tier)
            .filter(egress -> pod.switchLinks().contains(egress >> 1))
            .filter(egress -> history.isObserved(egress >> 1))
            .toArray();
    linksWithoutBaseline.set(link, observedLinks.length == 0);
    for (int egress : observedLinks) {
      for (int direction = 0; direction < 2; direction++) {
        int index = getIndex(link, BASELINE + direction);
        switchLinkBytes[index] =
            Math.max(
                switchLinkBytes[index],
                getBaselineBytes(egress ^ direction)
                    * countMembers(egress)
                    / countMembers(2 * link));
      }
    }
  }

  /** Returns the racks whose uplinks were only observed while a fault may have suppressed them. */
  int[] listRacksWithoutBaseline() {
    return linksWithoutBaseline.stream()
        .filter(request.suppressedLinks()::get)
        .map(link -> topology.getSourceDevice(2 * link))
        .filter(device -> topology.getTier(device) == 1)
        .distinct()
        .toArray();
  }

  private int countMembers(int directedLink) {
    return topology.getBundles().expandLink(directedLink).length;
  }

  /** Remembers the traffic of a multihomed host whose links' means lack much of it. */
  private void learnHost(int firstLink) {
    for (int cable : topology.listRedundantLinks(firstLink)) {
      for (int link = 2 * cable; link < 2 * cable + 2; link++) {
        double outsideBytes = getOutsideBytes(firstLink, link & 1);
        if (extrapolateBytes(link) > MIN_BURST_UTILIZATION * getCapacityBytes(cable)
            || outsideBytes > MIN_OUTSIDE_UTILIZATION * getCapacityBytes(cable)) {
          history.raiseLatestGbps(
              topology.getSourceDevice(2 * cable),
              link & 1,
              (sumHostBytes(link, this::extrapolateBytes) + outsideBytes) / BYTES_PER_GBPS);
        }
        if (outsideBytes > MIN_OUTSIDE_UTILIZATION * getCapacityBytes(cable)) {
          history.fillUnrecordedWindows(
              topology.getSourceDevice(2 * cable),
              link & 1,
              sumHostBytes(link, this::getMeanBytes) / BYTES_PER_GBPS);
        }
      }
    }
  }

  private double getOutsideBytes(int firstLink, int direction) {
    float[] bytes = request.outsideBytesByLink().get(firstLink);
    return bytes == null ? 0 : bytes[direction];
  }

  /** Requires a link between switches, like the next two methods. */
  double getBytes(int link, int column) {
    return switchLinkBytes[getIndex(link, column)];
  }

  double getLatestBytes(int directedLink) {
    return getBytes(directedLink >> 1, directedLink & 1);
  }

  double getBaselineBytes(int directedLink) {
    return getBytes(directedLink >> 1, BASELINE + (directedLink & 1));
  }

  double getCapacityBytes(int link) {
    return LinkBaselines.getWindowCapacityBytes(topology, link);
  }

  PodLoads.Row createRow(int link) {
    float[] utilizations = new float[COLUMN_COUNT];
    for (int column = 0; column < COLUMN_COUNT; column++) {
      double bytes =
          topology.isHostLink(link) ? computeHostBytes(link, column) : getBytes(link, column);
      utilizations[column] = (float) (bytes / getCapacityBytes(link));
    }
    return new PodLoads.Row(
        link,
        !linksWithoutBaseline.get(link) && view.capacities().isLoadTrusted(link),
        utilizations);
  }

  /** What no cable of a multihomed host has counted is divided evenly among them. */
  private double computeHostBytes(int link, int column) {
    int direction = column & 1;
    int directedLink = 2 * link + direction;
    double bytes = column < BASELINE ? extrapolateBytes(directedLink) : getMeanBytes(directedLink);
    if (!topology.isMultihomedLink(link)) {
      return bytes;
    }
    int host = topology.getSourceDevice(2 * link);
    double uncountedBytes =
        column < BASELINE
            ? getOutsideBytes(topology.listLinks(host).min().orElseThrow(), direction)
            : history.estimateMeanGbps(host, direction) * BYTES_PER_GBPS
                - sumHostBytes(directedLink, this::getMeanBytes);
    return bytes + Math.max(0, uncountedBytes) / topology.getPortCount(host);
  }

  /** The counted load is extrapolated to the records that were lost below the link. */
  private double extrapolateBytes(int directedLink) {
    int link = directedLink >> 1;
    double coverage =
        request.inputsBySwitch().isEmpty()
            ? 1
            : request
                .getInputs(topology.getSourceDevice(2 * link + (topology.isHostLink(link) ? 1 : 0)))
                .coverage();
    return view.counts().getLoadBytes(directedLink)
        / (coverage >= LocalCoverage.MIN_LINK_COVERAGE ? coverage : 1);
  }

  private double getMeanBytes(int directedLink) {
    return view.baselines().getMeanUtilization(directedLink) * getCapacityBytes(directedLink >> 1);
  }

  private double sumHostBytes(int directedLink, IntToDoubleFunction getBytes) {
    return Arrays.stream(topology.listRedundantLinks(directedLink >> 1))
        .mapToDouble(cable -> getBytes.applyAsDouble(2 * cable + (directedLink & 1)))
        .reduce(0, Double::sum);
  }
}
