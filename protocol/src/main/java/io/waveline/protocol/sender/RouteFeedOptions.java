package io.waveline.protocol.sender;

import io.waveline.fabric.routes.BatchSplitter;
import java.util.List;

/**
 * Describes the routes that a sender is given.
 *
 * @param regions the regions for which the watermarks hold; empty for the whole fabric
 * @param replacesTables whether the first routes of each device count as a snapshot
 * @param isDataset whether the input is a dataset, which begins with whole tables by definition
 * @param maxPartWeight the weight, as {@link BatchSplitter} counts it, at which a request is
 *     divided
 * @param maxHeapBytes the limit for the sender's copy of the routes
 */
public record RouteFeedOptions(
    List<String> regions,
    Timing timing,
    boolean replacesTables,
    boolean isDataset,
    long maxPartWeight,
    long maxHeapBytes) {
  /** The aggregated tables of 26,000 switches fit into one part. */
  private static final long DEFAULT_PART_WEIGHT = 250_000;

  public static final RouteFeedOptions DEFAULT = new RouteFeedOptions(List.of(), Timing.LIVE);

  public RouteFeedOptions(List<String> regions, Timing timing) {
    this(regions, timing, /* replacesTables= */ false);
  }

  public RouteFeedOptions(List<String> regions, Timing timing, boolean replacesTables) {
    this(regions, timing, replacesTables, /* isDataset= */ false);
  }

  private RouteFeedOptions(
      List<String> regions, Timing timing, boolean replacesTables, boolean isDataset) {
    this(
        regions,
        timing,
        replacesTables,
        isDataset,
        DEFAULT_PART_WEIGHT,
        Runtime.getRuntime().maxMemory() / 2);
  }

  public RouteFeedOptions withLimits(long newPartWeight, long newHeapBytes) {
    return new RouteFeedOptions(
        regions, timing, replacesTables, isDataset, newPartWeight, newHeapBytes);
  }

  static RouteFeedOptions createForDataset(Timing timing) {
    return new RouteFeedOptions(
        List.of(), timing, /* replacesTables= */ false, /* isDataset= */ true);
  }

  public enum Timing {
    LIVE,
    /** A file, whose lines wait if they are ahead of the clock. */
    RECORDED,
    /**
     * A dataset that is dated in the future as a whole. A cluster with present routes refuses it.
     */
    FUTURE_DATASET
  }

  boolean isRecorded() {
    return timing == Timing.RECORDED;
  }
}
