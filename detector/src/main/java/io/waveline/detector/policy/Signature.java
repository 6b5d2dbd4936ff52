package io.waveline.detector.policy;

/** A class of faults that the same events can imitate, and that therefore has one alarm rule. */
public enum Signature {
  /** Port errors, a reduced port speed, missing sampled packets, or deficits without slow flows. */
  SWITCH_COUNTS,
  /** Slow flows that have fewer packets at a later switch. */
  PACKET_DEFICIT,
  /** SACK blocks in sampled headers. */
  SAMPLED_LOSS,
  /** A blackhole or flapping between switches. */
  CORE_BLOCKING,
  CORE_BOTH_DIRECTIONS,
  CORE_HEAVY_LOSS,
  /** Mild loss, a delay or a ceiling in one direction between switches. */
  CORE_ONE_DIRECTION,
  HOST_BLACKHOLE,
  HOST_FLAPPING,
  HOST_LOSS,
  /** A delay or a ceiling on a host link. */
  HOST_SLOWDOWN
}
