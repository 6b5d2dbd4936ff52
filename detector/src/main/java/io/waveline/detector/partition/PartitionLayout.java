package io.waveline.detector.partition;

import io.waveline.fabric.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The partitions of a topology: link partitions of consecutive pods of one region, and one exporter
 * partition for each region. Every link is in exactly one pod. Pods are the units of checkpoints
 * and digests, and do not depend on the size of the link partitions. Immutable.
 */
public final class PartitionLayout {
  public static final int DEFAULT_MAX_LINK_COUNT = 32_768;

  /** An exporter's coverage, models and checkpoint take about the CPU time of this many links. */
  private static final int LINKS_PER_EXPORTER_COST = 6;

  private static final Map<Topology, Map<Integer, PartitionLayout>> CACHE =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final List<LinkRange> pods;
  private final List<IndexRange> podsByPartition = new ArrayList<>();
  private final List<LinkRange> linkPartitions = new ArrayList<>();
  private final List<IndexRange> switchesByRegion = new ArrayList<>();

  private final Map<Integer, BitSet> endDevices = new ConcurrentHashMap<>();

  /** The first link of each link partition in each of the three ranges, in ascending order. */
  private final int[] rangeStarts;

  private PartitionLayout(Topology topology, int maxLinkCount) {
    pods = PodFinder.findPods(topology);
    for (int start = 0, end = 1; start < pods.size(); start = end++) {
      LinkRange first = pods.get(start);
      while (end < pods.size()
          && pods.get(end).region() == first.region()
          && first.extendTo(pods.get(end)).getLinkCount() <= maxLinkCount) {
        end++;
      }
      podsByPartition.add(new IndexRange(start, end));
      linkPartitions.add(first.extendTo(pods.get(end - 1)));
    }
    int partitionCount = linkPartitions.size();
    rangeStarts = new int[3 * partitionCount];
    for (int index = 0; index < partitionCount; index++) {
      LinkRange links = linkPartitions.get(index);
      rangeStarts[index] = links.hostLinks().start();
      rangeStarts[partitionCount + index] = links.furtherHostLinks().start();
      rangeStarts[2 * partitionCount + index] = links.switchLinks().start();
    }
    for (int region = 0, end = 0; region <= topology.getRegionCount(); region++) {
      int start = end;
      while (end < topology.getSwitchCount() && topology.getRegionIndex(end) == region) {
        end++;
      }
      switchesByRegion.add(new IndexRange(start, end));
    }
  }

  public static PartitionLayout of(Topology topology) {
    return of(topology, DEFAULT_MAX_LINK_COUNT);
  }

  /**
   * Returns the layout whose link partitions have at most {@code maxLinkCount} links or a single
   * pod. It is computed once for each instance of {@code topology}.
   */
  public static PartitionLayout of(Topology topology, int maxLinkCount) {
    return CACHE
        .computeIfAbsent(topology, _ -> new ConcurrentHashMap<>())
        .computeIfAbsent(maxLinkCount, _ -> new PartitionLayout(topology, maxLinkCount));
  }

  /** A partition index counts the exporter partitions first, and then the link partitions. */
  public int getPartitionCount() {
    return getExporterPartitionCount() + getLinkPartitionCount();
  }

  public boolean isExporterPartition(int partition) {
    return partition < getExporterPartitionCount();
  }

  /** Returns the topology's region count for the partition of the unknown exporters. */
  public int getPartitionRegion(int partition) {
    return isExporterPartition(partition)
        ? partition
        : getLinks(partition - getExporterPartitionCount()).region();
  }

  /** Returns the relative CPU time of {@code partition} in a window, in units of one link's. */
  public int estimateCost(int partition) {
    return isExporterPartition(partition)
        ? LINKS_PER_EXPORTER_COST * getSwitches(partition).size()
        : getLinks(partition - getExporterPartitionCount()).getLinkCount();
  }

  public List<LinkRange> getPods() {
    return pods;
  }

  public int getLinkPartitionCount() {
    return linkPartitions.size();
  }

  public LinkRange getLinks(int linkPartition) {
    return linkPartitions.get(linkPartition);
  }

  /** Returns the indexes in {@link #getPods} of the pods of {@code linkPartition}. */
  public IndexRange getPodIndexes(int linkPartition) {
    return podsByPartition.get(linkPartition);
  }

  /** Returns the devices at the ends of the partition's links. Callers do not modify the set. */
  public BitSet getEndDevices(int linkPartition, Topology topology) {
    return endDevices.computeIfAbsent(
        linkPartition,
        _ -> {
          BitSet devices = new BitSet();
          getLinks(linkPartition)
              .listLinks()
              .forEach(
                  link -> {
                    devices.set(topology.getSourceDevice(2 * link));
                    devices.set(topology.getTargetDevice(2 * link));
                  });
          return devices;
        });
  }

  public int findLinkPartition(int link) {
    int index = Arrays.binarySearch(rangeStarts, link);
    index = index < 0 ? -index - 2 : index;
    // An empty range has the start of its successor.
    while (index + 1 < rangeStarts.length && rangeStarts[index + 1] == link) {
      index++;
    }
    return index % linkPartitions.size();
  }

  /**
   * The index of an exporter partition is that of its region in the topology. The last partition
   * has the exporters that are not in the inventory.
   */
  public int getExporterPartitionCount() {
    return switchesByRegion.size();
  }

  public IndexRange getSwitches(int exporterPartition) {
    return switchesByRegion.get(exporterPartition);
  }

  /** {@code device} is a switch, or {@link Topology#NONE} for an unknown exporter. */
  public int findExporterPartition(int device) {
    int partition = 0;
    while (partition + 1 < switchesByRegion.size()
        && !switchesByRegion.get(partition).contains(device)) {
      partition++;
    }
    return partition;
  }
}
