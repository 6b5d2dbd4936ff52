package io.waveline.protocol.sender;

import io.waveline.protocol.Frame.Outcome;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;

/** Counts messages and their records by final status. Thread-safe. */
public final class OutcomeCounts {
  public static final String ACKED = "acked";
  public static final String REFUSED = "refused";

  /** The totals of one status. */
  public record Count(long messageCount, long recordCount) {
    public static final Count ZERO = new Count(0, 0);

    public Count add(Count other) {
      return new Count(messageCount + other.messageCount, recordCount + other.recordCount);
    }
  }

  private final SortedMap<String, Count> countByStatus = new TreeMap<>();

  public static String getStatus(Outcome outcome) {
    return outcome.name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether {@code counts} has a refused message and no acknowledged record. */
  public static boolean isEveryRecordRefused(SortedMap<String, Count> counts) {
    return counts.getOrDefault(ACKED, Count.ZERO).recordCount() == 0
        && counts.keySet().stream().anyMatch(status -> !status.equals(ACKED));
  }

  public synchronized void add(String status, long messageCount, long recordCount) {
    countByStatus.merge(status, new Count(messageCount, recordCount), Count::add);
  }

  public synchronized SortedMap<String, Count> getSnapshot() {
    return new TreeMap<>(countByStatus);
  }
}
