package io.waveline.detector.partition;

/**
 * The rounds between the localizer and the partitions, in order. Each is one round trip. A window
 * without usable records ends after {@link #COVERAGE}.
 */
public enum Stage {
  /** Before the freeze: partitions learn the previous window and return their part of the model. */
  PREPARE,
  /**
   * Workers count their records, and each partition receives its part of their summaries. If the
   * first count is only a sample, it is repeated after {@link #COVERAGE}.
   */
  COUNT,
  /** The fabric's coverage statistics go down, and the coverage of each switch comes up. */
  COVERAGE,
  /** The fabric's rates go down, and the candidate links and the tables by switch come up. */
  FILTER,
  /**
   * Workers return the candidates' flows, and partitions the rows that inference will read. No
   * later request changes a partition's state, so it can be stored during inference.
   */
  EVIDENCE,
  /** Fetches rows that inference has missed. It is rare, and can be repeated. */
  FETCH
}
