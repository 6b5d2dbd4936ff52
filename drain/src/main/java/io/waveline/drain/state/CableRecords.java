package io.waveline.drain.state;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The records of a window that name a cable of a bundle or of a multihomed host, and those that
 * name its siblings. No route shows the drain of such a cable.
 *
 * @param windowCount the windows of which the counts are the mean
 */
public record CableRecords(List<Direction> directions, int windowCount) {
  /** Of a link without siblings, or of a window that may lack some of those records. */
  public static final CableRecords NONE = new CableRecords(List.of());

  /** The share of a cable's records that its siblings must gain. A blackhole gives them none. */
  private static final double MIN_MOVED_SHARE = 0.6;

  /** A smaller gain can be chance, or an ordinary change of the load. */
  private static final double MIN_GAIN_COUNT = 8;

  private static final double MIN_GAIN_SHARE = 0.25;
  private static final double MIN_GAIN_DEVIATIONS = 2.5;

  /** Over more windows, the mean becomes a moving average. */
  private static final int MAX_WINDOW_COUNT = 8;

  public CableRecords(List<Direction> directions) {
    this(directions, 1);
  }

  public record Direction(double ownCount, double siblingCount) {
    private boolean hasGainOver(Direction baseline) {
      double minGain =
          Math.max(
              Math.max(MIN_GAIN_COUNT, MIN_GAIN_SHARE * baseline.siblingCount),
              MIN_GAIN_DEVIATIONS * Math.sqrt(baseline.siblingCount));
      return baseline.ownCount >= minGain
          && siblingCount - baseline.siblingCount
              >= Math.max(minGain, MIN_MOVED_SHARE * baseline.ownCount);
    }
  }

  /** Returns whether any record names the cable. */
  public boolean showsTraffic() {
    return directions.stream().anyMatch(direction -> direction.ownCount > 0);
  }

  /**
   * Returns whether the siblings are seen to carry the traffic that the cable had in {@code
   * baseline}.
   */
  boolean showsMovedTraffic(CableRecords baseline) {
    return directions.size() == baseline.directions.size()
        && IntStream.range(0, directions.size())
            .anyMatch(index -> directions.get(index).hasGainOver(baseline.directions.get(index)));
  }

  /** Returns this mean after {@code window}. */
  CableRecords learnWindow(CableRecords window) {
    if (directions.size() != window.directions.size()) {
      return window;
    }
    int count = Math.min(windowCount + 1, MAX_WINDOW_COUNT);
    return new CableRecords(
        IntStream.range(0, directions.size())
            .mapToObj(
                index -> {
                  Direction mean = directions.get(index);
                  Direction latest = window.directions.get(index);
                  return new Direction(
                      mean.ownCount + (latest.ownCount - mean.ownCount) / count,
                      mean.siblingCount + (latest.siblingCount - mean.siblingCount) / count);
                })
            .toList(),
        count);
  }
}
