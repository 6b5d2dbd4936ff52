package io.waveline.simulator;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of truth.json.
 *
 * @param events those that are not faults
 * @param recordCount the records that were exported, lost ones included
 */
public record Truth(
    List<Entry> faults, List<Entry> events, long recordCount, long lostRecordCount) {
  /**
   * A fault or another event.
   *
   * @param hurtFlows the distinct exported flows that a fault hurt in its first 60 s
   */
  public record Entry(
      String link,
      long startMs,
      long endMs,
      String kind,
      @Nullable Integer hurtFlows,
      String tier,
      Object parameters) {}
}
