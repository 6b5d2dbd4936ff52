package io.waveline.detector.attribution.causes;

import io.waveline.detector.scoring.FastLog;
import java.util.Optional;

/** Something other than a link fault that makes the flows of one link slow. */
public interface Cause {
  /**
   * The one threshold: the odds of a link fault that rule a cause out. A week's faults would come
   * with less than one false alarm even if all of them only just reached it.
   */
  int MIN_ODDS = 400;

  /** What is concluded if the cause is the most probable one. */
  enum Category {
    CONGESTION,
    SERVICE,
    HOST,
    SWITCH,

    SILENT_HOST,
    PAUSED_HOST,
    HOST_CEILING,
    UNIFORM_SLOWDOWN,
    UNSPECIFIC;

    /** Returns whether flow records cannot tell the cause from a fault of the host's link. */
    public boolean isAmbiguous() {
      return this == SILENT_HOST
          || this == PAUSED_HOST
          || this == HOST_CEILING
          || this == UNIFORM_SLOWDOWN;
    }
  }

  /**
   * The likelihood of a link fault against that of the cause.
   *
   * @param evidence the log-likelihood ratio in nats; positive favors the link fault
   * @param detail what was observed, as a lowercase sentence for the operator
   * @param subject the service port or the switch that the cause concerns, if it has one
   */
  record Comparison(double evidence, Category category, String detail, int subject) {
    public Comparison(double evidence, Category category, String detail) {
      this(evidence, category, detail, 0);
    }
  }

  /** Returns the cause as a noun phrase. */
  String getName();

  /**
   * Returns the prior: an estimate of how often the cause gives a link slow flows in a week, in a
   * fabric of 200,000 hosts. Only its order of magnitude matters.
   */
  double getWeeklyCount();

  /** Compares the cause with {@code fault}. It is empty if the suspect is outside its scope. */
  Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault);

  /** Returns the log of the posterior odds of a link fault, given the evidence of a comparison. */
  default double computeLogOdds(double evidence) {
    return evidence + FastLog.log(LinkFault.WEEKLY_COUNT / getWeeklyCount());
  }

  default boolean isRuledOut(double evidence) {
    return computeLogOdds(evidence) >= FastLog.log(MIN_ODDS);
  }
}
