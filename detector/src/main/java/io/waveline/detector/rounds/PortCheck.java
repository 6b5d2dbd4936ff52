package io.waveline.detector.rounds;

/** A comparison of an interface that a switch reports with the inventory. */
public enum PortCheck {
  /** A flow from one of the switch's hosts enters by that host's port. */
  HOST_INGRESS,
  /** A flow from another switch enters by the link that its exact trace gives. */
  CORE_INGRESS,
  /** A flow to another switch leaves by a core link. */
  CORE_EGRESS;

  /** The counters of one switch: for each check, the records that pass and that fail it. */
  public static final int COUNTER_COUNT = 2 * values().length;

  /** Returns the index of a counter of {@link Statistic#PORT_CHECK}. */
  @SuppressWarnings("EnumOrdinal")
  public int getIndex(int device, boolean isPassed) {
    return device * COUNTER_COUNT + 2 * ordinal() + (isPassed ? 0 : 1);
  }

  /** Returns whether a result of {@link #getIndex} is that of failed checks. */
  public static boolean isFailureIndex(int index) {
    return index % 2 == 1;
  }
}
