package io.waveline.drain.state;

import io.waveline.window.verdict.Evidence;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The flow records of some links and windows.
 *
 * @param tails for each severity band, the records of that band and of the more severe ones
 */
public record FlowCounts(double recordCount, List<Tail> tails) {
  public static final FlowCounts ZERO = new FlowCounts(0, List.of());

  /** {@code variance} is that of {@code slowCount}. */
  public record Tail(double slowCount, double expectedCount, double variance) {
    public static final Tail ZERO = new Tail(0, 0, 0);

    public Tail addCounts(Tail other) {
      return new Tail(
          slowCount + other.slowCount,
          expectedCount + other.expectedCount,
          variance + other.variance);
    }
  }

  public FlowCounts addCounts(FlowCounts other) {
    return new FlowCounts(
        recordCount + other.recordCount,
        IntStream.range(0, Math.max(tails.size(), other.tails.size()))
            .mapToObj(band -> getTail(band).addCounts(other.getTail(band)))
            .toList());
  }

  double getSlowRate(int band) {
    return getTail(band).slowCount / Math.max(1, recordCount);
  }

  double getExpectedRate(int band) {
    return getTail(band).expectedCount / Math.max(1, recordCount);
  }

  /** Returns the standard error of {@link #getSlowRate}. It is positive without slow flows too. */
  double getRateError(int band) {
    return Math.sqrt(Math.max(0, getTail(band).variance) + 1) / Math.max(1, recordCount);
  }

  Evidence toEvidence(int band) {
    return new Evidence(
        Math.round(recordCount),
        Math.round(getTail(band).slowCount),
        Math.rint(10 * getTail(band).expectedCount) / 10);
  }

  private Tail getTail(int band) {
    return band < tails.size() ? tails.get(band) : Tail.ZERO;
  }
}
