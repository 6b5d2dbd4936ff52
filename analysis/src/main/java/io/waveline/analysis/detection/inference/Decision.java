package io.waveline.analysis.detection.inference;

import java.util.List;

/**
 * The comparison of a link fault with one competing cause.
 *
 * @param isRejected whether the link fault is the better explanation by the required margin
 * @param subjects the switch, port, host or links of the cause, as indexes
 * @param detail the figures behind the decision
 */
record Decision(Cause cause, boolean isRejected, List<Integer> subjects, String detail) {
  /** The competing causes, in the order in which they are reported. */
  enum Cause {
    SWITCH("a whole switch"),
    PARALLEL_LINKS("the traffic of all parallel links"),
    SERVICE("one slow service"),
    OTHER_CONGESTION("congestion on another link"),
    OTHER_LINK("another link"),
    LOAD_RISE("bursts of load"),
    SURGE("a surge in the whole fabric"),
    PEER("one or two pairs of hosts"),
    CHRONIC("slow from the start"),
    VARIATION("normal variation"),
    MISSING_RECORDS("missing records"),
    BURST("a short burst"),
    UNSEEN_LOAD("load not yet exported"),
    EARLIER_CAUSE("an earlier cause");

    final String description;

    Cause(String description) {
      this.description = description;
    }
  }
}
