package io.waveline.detector.rounds;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntLongBiConsumer;

/**
 * Finds the ports whose records all have one sender. Summaries are merged by addition, so each port
 * has the count, the sum and the sum of squares of its senders' link indexes. Their variance is 0
 * exactly if all are equal.
 */
public final class PortSenders {
  private static final int COUNT = 0;
  private static final int SUM = 1;
  private static final int SQUARES = 2;
  private static final int COLUMN_BITS = 2;

  private PortSenders() {}

  /** Ports whose hashes collide appear as one port with several senders. */
  public static void addRecord(CounterMap statistics, int device, int ifindex, int senderLink) {
    long port = (long) device << Integer.SIZE | Integer.toUnsignedLong(ifindex);
    int index = (int) HashCommon.mix(port) << COLUMN_BITS;
    statistics.add(Statistic.PORT_SENDERS.getKey(index + COUNT), 1);
    statistics.add(Statistic.PORT_SENDERS.getKey(index + SUM), senderLink);
    statistics.add(Statistic.PORT_SENDERS.getKey(index + SQUARES), (long) senderLink * senderLink);
  }

  /** Visits the sender's link and the record count of each port with a single sender. */
  public static void forEachSoleSender(CounterMap statistics, IntLongBiConsumer visitor) {
    statistics.forEachCounter(
        Statistic.PORT_SENDERS,
        (index, count) -> {
          if ((index & ((1 << COLUMN_BITS) - 1)) != COUNT) {
            return;
          }
          long sum = statistics.get(Statistic.PORT_SENDERS.getKey(index + SUM));
          long link = sum / count;
          if (sum == link * count
              && statistics.get(Statistic.PORT_SENDERS.getKey(index + SQUARES)) == link * sum) {
            visitor.accept((int) link, count);
          }
        });
  }
}
