package io.waveline.analysis.detection.policy;

/** A class of faults that the same events can imitate, and that therefore has one alarm rule. */
public enum Signature {
  SWITCH_COUNTS,
  CORE_BLOCKING,
  CORE_BOTH_DIRECTIONS,
  CORE_ONE_DIRECTION,
  HOST_BLOCKING,
  HOST_LOSS,
  HOST_SLOWDOWN
}
