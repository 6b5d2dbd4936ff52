package io.waveline.detector.conclusion;

import java.util.Optional;
import java.util.stream.IntStream;

/**
 * An input that locates faults without the durations of flows. The alarm policy recognizes it by
 * {@link Measurement#source}.
 */
public interface FaultSource {
  /** Returns the links that must be candidates, from the state that the previous window left. */
  IntStream listSuspectedLinks();

  /** Returns the conclusion about {@code link} in the present window. */
  Optional<Conclusion> findConclusion(int link);

  /** Returns whether the present window keeps an alarm or advisory of {@code link} open. */
  default boolean showsImpairment(int link) {
    return findConclusion(link).isPresent();
  }

  /** Returns whether a conclusion also replaces a fault that slow flows prove. */
  default boolean overridesDurations() {
    return false;
  }
}
