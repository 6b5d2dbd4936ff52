package io.waveline.fabric.hashfitting;

import io.waveline.fabric.hashing.GroupModel;
import org.jspecify.annotations.Nullable;

/**
 * A model that agrees with a training set.
 *
 * @param gainBits the log likelihood ratio against a random selection, less the description length
 *     of the fitted parameters
 * @param missCount the labels that the model contradicts, or for which it has no slot
 */
record ModelFit(GroupModel model, double gainBits, int missCount) {
  /** Returns the fit with the higher gain, and {@code first} in a tie. */
  static @Nullable ModelFit selectBetter(@Nullable ModelFit first, @Nullable ModelFit second) {
    return first == null || (second != null && second.gainBits > first.gainBits) ? second : first;
  }

  static boolean isPerfect(@Nullable ModelFit fit) {
    return fit != null && fit.missCount == 0;
  }
}
