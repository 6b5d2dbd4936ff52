package io.waveline.protocol.sender;

import java.util.List;

/**
 * Describes the routes that a sender is given.
 *
 * @param regions the regions for which the watermarks hold; empty for the whole fabric
 * @param replacesTables whether the first routes of each device count as a snapshot
 * @param isDataset whether the input is a dataset, which begins with whole tables by definition
 */
public record RouteFeedOptions(
    List<String> regions, Timing timing, boolean replacesTables, boolean isDataset) {
  public static final RouteFeedOptions DEFAULT = new RouteFeedOptions(List.of(), Timing.LIVE);

  public RouteFeedOptions(List<String> regions, Timing timing) {
    this(regions, timing, /* replacesTables= */ false);
  }

  public RouteFeedOptions(List<String> regions, Timing timing, boolean replacesTables) {
    this(regions, timing, replacesTables, /* isDataset= */ false);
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
