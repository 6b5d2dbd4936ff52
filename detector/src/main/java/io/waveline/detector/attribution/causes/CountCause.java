package io.waveline.detector.attribution.causes;

import io.waveline.detector.attribution.causes.AttributionInput.SiblingGroup;
import io.waveline.detector.attribution.causes.Cause.Category;
import io.waveline.detector.attribution.causes.Cause.Comparison;
import io.waveline.fabric.Topology;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** The causes that the counts of outliers decide, without the durations of single flows. */
public enum CountCause implements Cause {
  /** Every window of a week is a trial. */
  CHANCE("chance", 120_960) {
    @Override
    Optional<Comparison> compareCounts(AttributionInput input) {
      return describeEvidence(
          input.counts().chanceEvidence(),
          "far more flows are slow than on a healthy link",
          "a healthy link can have this many slow flows");
    }
  },

  SWITCH("a whole switch", 20) {
    @Override
    Optional<Comparison> compareCounts(AttributionInput input) {
      return compareSiblings(input, group -> group.device() != Topology.NONE, Category.SWITCH);
    }
  },

  /** A cause in the traffic slows all links over which ECMP spreads that traffic. */
  SHARED_TRAFFIC("the traffic that all parallel links carry", 20) {
    @Override
    Optional<Comparison> compareCounts(AttributionInput input) {
      return compareSiblings(input, group -> group.device() == Topology.NONE, Category.UNSPECIFIC);
    }
  },

  /** A wrong hash seed or a missed route update traces some flows of a full link over another. */
  NEARBY_CONGESTION("congestion on another link", 200) {
    @Override
    Optional<Comparison> compareCounts(AttributionInput input) {
      return input
          .nearbyQueue()
          .map(
              queue ->
                  new Comparison(
                      queue.flowCount() * (MIN_MISTRACED_SHARE - queue.share()),
                      Category.UNSPECIFIC,
                      "%s of the slow flows could have met a queue on link %s"
                          .formatted(
                              NumberFormatter.formatPercent(queue.share()), queue.linkId())));
    }
  },

  HOST_PAIR("one pair of hosts", 100_000) {
    @Override
    Optional<Comparison> compareCounts(AttributionInput input) {
      return describeEvidence(
          input.counts().spreadEvidence(),
          "the slow flows are between many hosts",
          "most slow flows are between the same hosts");
    }
  },

  CHRONIC_SLOWNESS("a path that has always been slow", 300_000) {
    @Override
    Optional<Comparison> compareCounts(AttributionInput input) {
      return describeEvidence(
          input.counts().changeEvidence(),
          "the link had far fewer slow flows before",
          "the link has had about as many slow flows before");
    }
  },

  VARIATION("normal variation", 200) {
    @Override
    Optional<Comparison> compareCounts(AttributionInput input) {
      return describeEvidence(
          input.counts().excessEvidence(),
          "healthy links differ by less",
          "healthy links differ by as much");
    }
  },

  /** Such as a microburst or the convergence of a route. Few last for seconds. */
  TRANSIENT("a brief disturbance", 100_000) {
    @Override
    Optional<Comparison> compareCounts(AttributionInput input) {
      long impairedMs = input.counts().impairedMs();
      return Optional.of(
          new Comparison(
              impairedMs / MEAN_TRANSIENT_MS,
              Category.UNSPECIFIC,
              "flows have been slow for %s s or more"
                  .formatted(NumberFormatter.formatNumber(impairedMs / 1e3))));
    }
  };

  private static final double MEAN_TRANSIENT_MS = 320;

  /** The share of a link's slow flows that mistraced congestion accounts for at least. */
  private static final double MIN_MISTRACED_SHARE = 0.9;

  private final String name;
  private final double weeklyCount;

  CountCause(String name, double weeklyCount) {
    this.name = name;
    this.weeklyCount = weeklyCount;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public double getWeeklyCount() {
    return weeklyCount;
  }

  @Override
  public Optional<Comparison> compareWithFault(AttributionInput input, LinkFault fault) {
    return compareCounts(input);
  }

  /** Returns those that the counts of {@code suspect} do not rule out. */
  public static Set<CountCause> findPossibleCauses(AttributionInput input) {
    Set<CountCause> causes = EnumSet.allOf(CountCause.class);
    causes.removeIf(
        cause ->
            cause
                .compareCounts(input)
                .map(comparison -> cause.isRuledOut(comparison.evidence()))
                .orElse(true));
    return causes;
  }

  abstract Optional<Comparison> compareCounts(AttributionInput input);

  Optional<Comparison> describeEvidence(double evidence, String ruledOut, String possible) {
    return Optional.of(
        new Comparison(evidence, Category.UNSPECIFIC, isRuledOut(evidence) ? ruledOut : possible));
  }

  private static Optional<Comparison> compareSiblings(
      AttributionInput input, Predicate<SiblingGroup> isInScope, Category category) {
    return input.siblings().stream()
        .filter(isInScope)
        .min(Comparator.comparingDouble(SiblingGroup::evidence))
        .map(
            group ->
                new Comparison(
                    group.evidence(),
                    group.slowCount() > 0 ? category : Category.UNSPECIFIC,
                    "%d of the %d %s are slow too"
                        .formatted(group.slowCount(), group.linkCount(), group.description()),
                    group.device()));
  }
}
