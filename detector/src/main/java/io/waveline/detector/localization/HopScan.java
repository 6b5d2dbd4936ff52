package io.waveline.detector.localization;

import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.window.Parallelism;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Finds the hops of many flows on some links, on all threads. */
public final class HopScan {
  /** Every task reads all hops, so more tasks than this gain nothing. */
  private static final int MAX_TASK_COUNT = 8;

  /** Receives a hop on a selected link. */
  public interface HopVisitor {
    void visitHop(int flowIndex, int hopIndex, int link);
  }

  private HopScan() {}

  /** One thread visits all hops on a link, in the order of {@code flows} and of their hops. */
  public static void forEachHop(
      List<OutlierFlow> flows, IntSet links, Parallelism parallelism, HopVisitor visitor) {
    List<BitSet> shares =
        Stream.generate(BitSet::new)
            .limit(Math.min(MAX_TASK_COUNT, parallelism.threadCount()))
            .toList();
    int linkIndex = 0;
    for (int link : links.toIntArray()) {
      shares.get(linkIndex++ % shares.size()).set(link);
    }
    parallelism.forEachElement(shares, share -> scanFlows(flows, share, visitor));
  }

  private static void scanFlows(List<OutlierFlow> flows, BitSet links, HopVisitor visitor) {
    for (int flowIndex = 0; flowIndex < flows.size() && !links.isEmpty(); flowIndex++) {
      int[] hops = flows.get(flowIndex).hops();
      for (int hopIndex = 0; hopIndex < hops.length; hopIndex++) {
        if (links.get(hops[hopIndex] >> 2)) {
          visitor.visitHop(flowIndex, hopIndex, hops[hopIndex] >> 2);
        }
      }
    }
  }
}
