package io.waveline.detector.volume;

import io.waveline.common.BinaryWriter;
import io.waveline.common.Windows;
import io.waveline.fabric.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * The sampled flows of one window at the ports of one switch, by the interfaces that it reports. An
 * <em>attempt</em> is a flow that needs no reply to be sent: a SYN, or one without TCP.
 */
public final class PortFlows {
  public static final int SECOND_COUNT = (int) (Windows.LENGTH_MS / 1000);

  public static final int LOAD_UNIT_BYTES = 1024;

  /** The columns are the flows of each second, and then the attempts. */
  static final int COLUMN_COUNT = SECOND_COUNT + 1;

  // By ifindex: the columns, and the loads that were sampled at ingress and at egress.
  private final Int2ObjectMap<long[]> inputCounts = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<long[]> outputCounts = new Int2ObjectOpenHashMap<>();

  /**
   * Adds one flow in {@code second} of the window. An attempt that arrives has crossed its link.
   *
   * @param load in units of {@link #LOAD_UNIT_BYTES}
   * @param isEgress whether it was sampled at its egress; a switch may sample each packet twice
   */
  public void addFlow(
      int ingressIfindex,
      int egressIfindex,
      int second,
      boolean isAttempt,
      long load,
      boolean isEgress) {
    long[] input = getCounts(inputCounts, ingressIfindex);
    long[] output = getCounts(outputCounts, egressIfindex);
    input[second]++;
    output[isAttempt ? SECOND_COUNT : second]++;
    input[COLUMN_COUNT + (isEgress ? 1 : 0)] += load;
    output[COLUMN_COUNT + (isEgress ? 1 : 0)] += load;
  }

  private static long[] getCounts(Int2ObjectMap<long[]> countsByIfindex, int ifindex) {
    return countsByIfindex.computeIfAbsent(ifindex, (int _) -> new long[COLUMN_COUNT + 2]);
  }

  /** Returns the counts by directed link of switch {@code device}, for {@link LinkFlows}. */
  public byte[] encodeCounts(int device, Topology topology) {
    BinaryWriter writer = new BinaryWriter();
    for (int reversal = 0; reversal < 2; reversal++) {
      Int2ObjectMap<long[]> countsByIfindex = reversal == 0 ? outputCounts : inputCounts;
      for (int ifindex : countsByIfindex.keySet().intStream().sorted().toArray()) {
        int link = topology.getBundles().findReportedCable(device, ifindex);
        if (link != Topology.NONE) {
          writer.writeVarLong(link ^ reversal);
          long[] counts = countsByIfindex.get(ifindex);
          for (int column = 0; column < COLUMN_COUNT; column++) {
            writer.writeVarLong(counts[column]);
          }
          writer.writeVarLong(
              Math.clamp(
                  Math.max(counts[COLUMN_COUNT], counts[COLUMN_COUNT + 1]), 0, Integer.MAX_VALUE));
        }
      }
    }
    return writer.toByteArray();
  }
}
