package io.waveline.detector.attribution.model;

import io.waveline.detector.scoring.FastLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** A family of impairments with a prior over them: what one kind of cause can do. Immutable. */
public final class Mechanism {
  final List<Scope> scopes;

  /** In the order in which they are fitted, so the parameter with the main effect comes first. */
  final List<Range> ranges;

  private final ToDoubleFunction<Impairment> logWeight;
  private final double logSize;

  /** The indexes of the values that a parameter may have. */
  record Range(Parameter parameter, int[] indexes) {
    boolean containsIndex(int index) {
      return Arrays.binarySearch(indexes, index) >= 0;
    }
  }

  private Mechanism(
      List<Scope> scopes, List<Range> ranges, ToDoubleFunction<Impairment> logWeight) {
    this.scopes = scopes;
    this.ranges = ranges;
    this.logWeight = logWeight;
    logSize =
        FastLog.log(
            ranges.stream()
                .mapToDouble(range -> range.indexes.length)
                .reduce(scopes.size(), (first, second) -> first * second));
  }

  /** Returns the mechanism without any effect, in one of {@code scopes}. */
  public static Mechanism create(Scope... scopes) {
    return new Mechanism(List.of(scopes), List.of(), _ -> 0);
  }

  public Mechanism withScope(Scope scope) {
    return new Mechanism(List.of(scope), ranges, logWeight);
  }

  /** Lets {@code parameter} have any value from {@code minimum} to {@code maximum}. */
  public Mechanism withRange(Parameter parameter, double minimum, double maximum) {
    List<Range> extended = new ArrayList<>(ranges);
    extended.removeIf(range -> range.parameter == parameter);
    extended.add(new Range(parameter, parameter.findIndexes(minimum, maximum)));
    return new Mechanism(scopes, List.copyOf(extended), logWeight);
  }

  /** Lets {@code parameter} have any value, the one without an effect included. */
  public Mechanism withOptional(Parameter parameter) {
    return withRange(parameter, 0, Double.MAX_VALUE);
  }

  /** Lets {@code parameter} have any value above the one without an effect. */
  public Mechanism withRequired(Parameter parameter) {
    return withRange(parameter, parameter.getValue(1), Double.MAX_VALUE);
  }

  /** Adds {@code extraLogWeight}, which is at most 0, to the log prior of each impairment. */
  public Mechanism withPrior(ToDoubleFunction<Impairment> extraLogWeight) {
    return new Mechanism(
        scopes,
        ranges,
        impairment ->
            logWeight.applyAsDouble(impairment) + extraLogWeight.applyAsDouble(impairment));
  }

  boolean containsIndex(Parameter parameter, int index) {
    for (Range range : ranges) {
      if (range.parameter == parameter) {
        return range.containsIndex(index);
      }
    }
    return false;
  }

  /**
   * Returns whether each of the mechanism's parameters has a permitted value in {@code impairment}.
   */
  public boolean containsImpairment(Impairment impairment) {
    return ranges.stream()
        .allMatch(range -> range.containsIndex(impairment.getIndex(range.parameter)));
  }

  /**
   * Returns the log prior of the impairments that fit about as well as {@code impairment}. The
   * grids are finer than a sample resolves, so those are taken to be the square root of their
   * number.
   */
  double computeLogPrior(Impairment impairment) {
    return logWeight.applyAsDouble(impairment) - logSize / 2;
  }
}
