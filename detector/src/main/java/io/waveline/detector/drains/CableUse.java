package io.waveline.detector.drains;

import io.waveline.detector.observation.Observation;
import io.waveline.detector.rounds.CounterMap;
import io.waveline.detector.rounds.Statistic;
import io.waveline.drain.LinkStates.Proof;
import io.waveline.drain.state.DrainObservation.Service;
import io.waveline.fabric.Topology;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * What one window shows of the cables of bundles and of multihomed hosts, whose state no route has.
 * Only a record that names a cable shows its use: a traced path may end at a dead one.
 */
public final class CableUse {
  /** An idle cable has less than this share of the records of its busiest sibling. */
  private static final double MAX_IDLE_SHARE = 0.05;

  /** The records of that sibling from which the lack of any is no chance. */
  private static final double MIN_ACTIVE_COUNT = 8;

  private final Topology topology;
  private final BitSet upLinks;

  /** By directed link; empty if no link is redundant. */
  private final long[] recordCounts;

  /** {@code upLinks} are those whose port counters of this window show a working port. */
  public CableUse(Observation observation, CounterMap statistics, BitSet upLinks) {
    this.upLinks = upLinks;
    topology = observation.getTopology();
    recordCounts = new long[topology.hasCableChoices() ? topology.getDirectedLinkCount() : 0];
    statistics.forEachCounter(Statistic.NAMED_CABLE, (link, count) -> recordCounts[link] = count);
  }

  /** Requires a redundant {@code link}, which is out of service if either direction is idle. */
  private Service observeService(int link) {
    int[] cables = topology.listRedundantLinks(link);
    boolean isUsed = false;
    for (int direction = 0; direction < 2; direction++) {
      long maxCount = findMaxCount(cables, direction);
      if ((double) recordCounts[2 * link + direction] > MAX_IDLE_SHARE * (double) maxCount) {
        isUsed = true;
      } else if (maxCount >= MIN_ACTIVE_COUNT) {
        return Service.OUT_OF_SERVICE;
      }
    }
    return isUsed ? Service.IN_SERVICE : Service.UNKNOWN;
  }

  /** Returns whether a redundant {@code link} is unused, and not a host's standby that is up. */
  boolean isIdle(int link) {
    return observeService(link) == Service.OUT_OF_SERVICE
        && !(topology.isHostLink(link) && upLinks.get(link));
  }

  /** Requires a redundant {@code link}. {@code hasLoad} selects the cables with traced load. */
  Proof findProof(int link, IntPredicate hasLoad) {
    if (upLinks.get(link) || observeService(link) == Service.IN_SERVICE) {
      return Proof.CABLE;
    }
    int[] cables = topology.listRedundantLinks(link);
    return findMaxCount(cables, 0) + findMaxCount(cables, 1) == 0 && isUsedBundle(link, hasLoad)
        ? Proof.BUNDLE
        : Proof.NONE;
  }

  private boolean isUsedBundle(int link, IntPredicate hasLoad) {
    return isBundleMember(link)
        && Arrays.stream(topology.listRedundantLinks(link)).anyMatch(hasLoad);
  }

  private boolean isBundleMember(int link) {
    int upperSwitch = topology.getTargetDevice(2 * link);
    return Arrays.stream(topology.listRedundantLinks(link))
        .allMatch(cable -> topology.getTargetDevice(2 * cable) == upperSwitch);
  }

  private long findMaxCount(int[] cables, int direction) {
    long maxCount = 0;
    for (int cable : cables) {
      maxCount = Math.max(maxCount, recordCounts[2 * cable + direction]);
    }
    return maxCount;
  }
}
