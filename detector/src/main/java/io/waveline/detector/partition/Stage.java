package io.waveline.detector.partition;

/** The rounds between the localizer and the partitions, in order. Each is one round trip. */
public enum Stage {
  /** Before the freeze: partitions learn the previous window and return their part of the model. */
  PREPARE,
  /**
   * Workers count their records, and each partition receives its part of their summaries. If the
   * first count is only a sample, it is repeated after {@link #COVERAGE}.
   */
  COUNT,
  /**
   * The fabric's coverage statistics go down, and the coverage of each switch comes up. Unless the
   * count was a sample, this is also the {@link #FILTER} round of a complete window.
   */
  COVERAGE,
  /**
   * The fabric's rates go down, and the candidate links and the tables by switch come up. It is a
   * round of its own only if the coverage was not complete, or the count was repeated. The
   * partitions then first undo what they did on the assumption of a complete window.
   */
  FILTER,
  /**
   * Workers return the candidates' flows, and partitions the rows that inference will read. No
   * later request changes a partition's state, so it can be stored during inference.
   */
  EVIDENCE,
  /** Fetches rows that inference has missed. It is rare, and can be repeated. */
  FETCH
}
