package io.waveline.detector.attribution.model;

import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * One dimension of a {@link Impairment}, with its grid of values. The first value has no effect.
 */
@SuppressWarnings("ImmutableEnumChecker") // The array is private and never written.
public enum Parameter {
  /** The time that is added to each round trip. */
  DELAY_MS(createGrid(0, 0.03, 500, 1.25)),

  /**
   * The least round trips that a megabyte takes under a delay, in either direction: the inverse of
   * a socket's window.
   */
  ROUNDS_PER_MEGABYTE(createGrid(0, 0.125, 32, 2)),

  /**
   * The round trips of a new connection's record besides those of slow start, and those of a reused
   * one's. They depend on the application, and 0 handshake rounds means that they vary widely.
   */
  HANDSHAKE_ROUNDS(0, 1, 2, 3),

  REQUEST_ROUNDS(0, 1, 2),

  /**
   * The packets of a record that take the first round trip of slow start, after which the rounds
   * grow smoothly. Offloads and jumbo frames change them. 0 stands for TCP's exact rounds.
   */
  FIRST_ROUND_PACKETS(0, 30, 10, 3),

  /** The share of the small records without TCP flags that is of reused connections. */
  REUSED_SHARE(0.5, 0.9),

  /** 1 if the delay varies widely between flows, as in a queue that fills and drains. */
  VARYING_DELAY(0, 1),

  /** 1 if the rounds predict a delay exactly. A ceiling would otherwise be fitted to narrow it. */
  EXACT_DELAY(0, 1),

  /** The factor by which every duration grows. */
  FACTOR(createGrid(1, 1.18, 1000, 1.18)),

  /** 1 if {@link #FACTOR} spares the flows that their application limits anyway. */
  SPARES_PACED(0, 1),

  /**
   * 1 if the flows that {@link #FACTOR} slows vary half as much as their peer groups, which mix
   * many hosts and round their times.
   */
  NARROW_FACTOR(0, 1),

  /** The time that is added once to each flow. */
  WAIT_MS(createGrid(0, 0.3, 10_000, 1.6)),

  /**
   * A factor on {@link #WAIT_MS} that fills the steps of its grid. A constant wait between two
   * steps would otherwise fit {@link #TIMEOUT_MS} better, by an amount that grows with the flows.
   */
  WAIT_CORRECTION(1, 1.17, 1.37),

  /** 1 if {@link #WAIT_MS} is nearly constant, and 0 if it varies over a factor of ten. */
  CONSTANT_WAIT(0, 1),

  /** The least time that a megabyte takes: the inverse of a throughput ceiling. */
  MS_PER_MEGABYTE(createGrid(0, 0.1, 2_000_000, 1.35)),

  /** 1 if the ceiling varies widely between flows, as it does with their round-trip times. */
  VARYING_CEILING(0, 1),

  /** 1 if all flows get nearly the same ceiling, as from fair queuing or pacing. */
  EXACT_CEILING(0, 1),

  /**
   * The factors on {@link #MS_PER_MEGABYTE} within a rack and between regions. Loss limits a flow's
   * window, and so its throughput in inverse proportion to its round-trip time.
   */
  RACK_ROUND_TRIP(1, 0.6, 0.35),

  REMOTE_ROUND_TRIP(createGrid(1, 4, 1000, 2.4)),

  /** The probability that a flow of one packet waits for a retransmission timeout. */
  TIMEOUT_RATE(createGrid(0, 0.0004, 1.5, 2.1)),

  /** The power of a flow's packets with which its timeouts grow. */
  TIMEOUT_GROWTH(0, 0.125, 0.5, 0.75, 1),

  /** The retransmission timeout, from the lowest minimum that data centers set to RFC 6298's. */
  TIMEOUT_MS(createGrid(0, 3.25, 1200, StrictMath.sqrt(2))),

  /** 1 if a flow has one timeout at most, as when only the loss of its last packets causes one. */
  SINGLE_TIMEOUT(0, 1),

  /**
   * 1 if the ceiling itself consists of whole timeouts, as under heavy loss. A flow's timeouts are
   * then Poisson.
   */
  TIMEOUT_CEILING(0, 1),

  /** 1 if connection attempts get no answer, and 2 if established connections stall too. */
  BLOCKING(0, 1, 2),

  /** The share of the blocked connection attempts that succeeds before it is exported. */
  RESUMED_SHARE(0.03, 0.2, 0.5, 0.97),

  /** The share of the flows in the scope that is exposed, as when a hash selects them. */
  SHARE(1, 0.75, 0.5, 0.3, 0.15, 0.07, 0.03, 0.012, 0.005, 0.002, 0.0007),

  /** The share of the flows in the scope that is slowed by an arbitrary factor. */
  ARBITRARY_SHARE(0, 0.003, 0.01, 0.03, 0.1, 0.25, 0.5, 0.9),

  /** The rate at which the impairment starts and stops. */
  SWITCHES_PER_SECOND(0.01, 0.25, 1.5);

  private final double[] grid;
  private final int indexMask;

  Parameter(double... grid) {
    this.grid = grid;
    indexMask = 2 * Integer.highestOneBit(grid.length - 1) - 1;
  }

  /** Returns the bits that an index of the grid can have. */
  int getIndexMask() {
    return indexMask;
  }

  double getValue(int index) {
    return grid[index];
  }

  /**
   * Returns the indexes of the values from {@code minimum} to {@code maximum}, or else that of the
   * nearest value.
   */
  int[] findIndexes(double minimum, double maximum) {
    int[] indexes =
        IntStream.range(0, grid.length)
            .filter(index -> grid[index] >= minimum && grid[index] <= maximum)
            .toArray();
    return indexes.length > 0
        ? indexes
        : new int[] {findNearestIndex(IntStream.range(0, grid.length).toArray(), minimum)};
  }

  /** Returns the first of {@code indexes} whose value is nearest to {@code target}. */
  int findNearestIndex(int[] indexes, double target) {
    int nearest = indexes[0];
    for (int index : indexes) {
      if (Math.abs(grid[index] - target) < Math.abs(grid[nearest] - target)) {
        nearest = index;
      }
    }
    return nearest;
  }

  private static double[] createGrid(double neutral, double first, double limit, double ratio) {
    return DoubleStream.concat(
            DoubleStream.of(neutral),
            DoubleStream.iterate(first, value -> value <= limit, value -> value * ratio))
        .toArray();
  }
}
