package io.waveline.drain;

import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * What one window shows of the links. A link counts as spare capacity only if it is shown to work,
 * and as gone only if it is shown to be out of service. Any other link may do either.
 *
 * @param impairedLinks those with an alarm or an advisory
 * @param unobservedLinks those whose faults cannot show, because of maintenance or unknown routes
 * @param isOutOfService selects the redundant cables that are shown to carry nothing, although
 *     routes include them
 * @param findProof gives, for a redundant cable, what shows that it works
 */
public record LinkStates(
    BitSet impairedLinks,
    BitSet unobservedLinks,
    IntPredicate isOutOfService,
    IntFunction<Proof> findProof) {

  /** What shows that a redundant cable works. */
  public enum Proof {
    CABLE,
    /** Its bundle carries traffic, but nothing shows which members do. */
    BUNDLE,
    NONE
  }

  boolean mayBeFaulty(int link) {
    return impairedLinks.get(link) || unobservedLinks.get(link);
  }
}
