package io.waveline.detector.shard;

import static io.waveline.fabric.tracing.FlowBatch.CAPACITY;

import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.PathColumns;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Finds the traced flows of a chunk that cross a masked link. Such a flow says nothing about its
 * other links whether it is slow or not, so it counts there as a record without a score.
 */
final class MaskedFlows {
  private final long[] maskedBits;
  private final int linkCount;
  private final boolean hasMaskedCoreLink;

  private final RecordScorer scorer;
  private final TracedRecords traced;
  private final boolean[] isMasked = new boolean[CAPACITY];

  MaskedFlows(Topology topology, BitSet maskedLinks, RecordScorer scorer, TracedRecords traced) {

    linkCount = topology.getLinkCount();
    maskedBits = Arrays.copyOf(maskedLinks.toLongArray(), linkCount / Long.SIZE + 1);

    this.scorer = scorer;
    this.traced = traced;
    hasMaskedCoreLink = maskedLinks.length() > topology.getHostLinkCount();
  }

  /**
   * Returns the masked host links, and the host links of the switches of masked links. A host whose
   * slow flows were masked but whose other flows on the same paths were not would learn to be fast.
   */
  static BitSet findNearbyHostLinks(Topology topology, BitSet maskedLinks) {
    BitSet links = maskedLinks.get(0, topology.getHostLinkCount());
    for (int link = maskedLinks.nextSetBit(topology.getHostLinkCount());
        link >= 0;
        link = maskedLinks.nextSetBit(link + 1)) {
      for (int direction = 0; direction < 2; direction++) {
        int device = topology.getSourceDevice(2 * link + direction);
        for (int port = 0; port < topology.getPortCount(device); port++) {
          int neighborLink = topology.getEgressLink(device, port) >> 1;
          if (topology.isHostLink(neighborLink)) {
            links.set(neighborLink);
          }
        }
      }
    }
    return links;
  }

  void findMaskedFlows() {
    int flowCount = traced.batch.size();
    for (int flow = 0; flow < flowCount; flow++) {
      int row = traced.rows[flow];
      isMasked[flow] = (testHop(traced.senderHops[row]) | testHop(traced.receiverHops[row])) != 0;
    }
    if (hasMaskedCoreLink) {
      markCoreHops(traced.batch.getDataPaths());
      markCoreHops(traced.batch.getAckPaths());
    }
  }

  /** Takes the masked flows out of the histograms and the scored counts. */
  void maskFlows(HopCounters counters) {
    for (int flow = 0; flow < traced.batch.size(); flow++) {
      if (isMasked[flow] && scorer.scoredCounts[traced.rows[flow]] == 1) {
        unscoreFlow(flow, counters);
      }
    }
  }

  boolean isMaskedFlow(int flow) {
    return isMasked[flow];
  }

  /** The link index of a bundle is above that of every link, so a bundle is never masked. */
  boolean isMaskedHop(int hop) {
    return testHop(hop) != 0;
  }

  private long testHop(int hop) {
    int link = Math.min(hop >> 1, linkCount);
    return maskedBits[link >>> 6] >>> link & 1;
  }

  private void markCoreHops(PathColumns paths) {
    for (int step = 0, stepCount = paths.getStepCount(); step < stepCount; step++) {
      if (isMaskedHop(paths.getStepHops()[step])) {
        isMasked[paths.getStepFlows()[step]] = true;
      }
    }
  }

  /** Histograms and host links count the records that are not traced too, and those stay scored. */
  private void unscoreFlow(int flow, HopCounters counters) {
    int row = traced.rows[flow];
    int weight = traced.weights[flow];
    scorer.removeFromHistograms(row);
    unscoreHop(traced.senderHops[row], 0, 1, counters);
    unscoreHop(traced.receiverHops[row], 0, 1, counters);
    for (int role = 0; role < 2; role++) {
      PathColumns paths = traced.getPaths(flow, role);
      for (int index = 1; index < paths.getHopCount(flow) - 1; index++) {
        unscoreHop(paths.getHop(flow, index), role, weight, counters);
      }
    }
  }

  private void unscoreHop(int hop, int role, int count, HopCounters counters) {
    if (!isMaskedHop(hop)) {
      counters.addCounts(hop, role, HopIncrements.UNSCORED.packValue(count));
    }
  }
}
