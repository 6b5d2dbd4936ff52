package io.waveline.detector.attribution.model;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * What a cause does to flows: one value of each {@link Parameter}, in a scope.
 *
 * @param lowBits with {@code highBits}, the packed indexes of the parameters' values
 */
@SuppressWarnings("EnumOrdinal") // Ordinals are never stored.
public record Impairment(Scope scope, long lowBits, long highBits) {
  public static final Impairment NONE = new Impairment(Scope.BOTH_DIRECTIONS, 0, 0);

  /** By parameter: the position of its index in the 128 bits. No index spans both words. */
  private static final int[] BIT_OFFSETS = computeBitOffsets();

  private static final UnaryOperator<Impairment> DELAY_DETAILS =
      createProjection(
          Parameter.ROUNDS_PER_MEGABYTE,
          Parameter.HANDSHAKE_ROUNDS,
          Parameter.REQUEST_ROUNDS,
          Parameter.FIRST_ROUND_PACKETS,
          Parameter.REUSED_SHARE,
          Parameter.VARYING_DELAY,
          Parameter.EXACT_DELAY);
  private static final UnaryOperator<Impairment> CEILING_DETAILS =
      createProjection(
          Parameter.VARYING_CEILING,
          Parameter.EXACT_CEILING,
          Parameter.RACK_ROUND_TRIP,
          Parameter.REMOTE_ROUND_TRIP);
  private static final UnaryOperator<Impairment> TIMEOUT_DETAILS =
      createProjection(Parameter.TIMEOUT_GROWTH, Parameter.TIMEOUT_MS, Parameter.SINGLE_TIMEOUT);

  private static int[] computeBitOffsets() {
    int[] offsets = new int[Parameter.values().length];
    int offset = 0;
    for (Parameter parameter : Parameter.values()) {
      int bitCount = Long.bitCount(parameter.getIndexMask());
      if (offset < Long.SIZE && offset + bitCount > Long.SIZE) {
        offset = Long.SIZE;
      }
      offsets[parameter.ordinal()] = offset;
      offset += bitCount;
    }
    if (offset > 2 * Long.SIZE) {
      throw new IllegalStateException("the parameters need " + offset + " bits; the limit is 128");
    }
    return offsets;
  }

  public double getValue(Parameter parameter) {
    return parameter.getValue(getIndex(parameter));
  }

  /** Returns the factor by which the ceiling is lower on the longest paths than on the shortest. */
  public double getDistanceFactor() {
    return getValue(Parameter.REMOTE_ROUND_TRIP) / getValue(Parameter.RACK_ROUND_TRIP);
  }

  public double getWaitMs() {
    return getValue(Parameter.WAIT_MS) * getValue(Parameter.WAIT_CORRECTION);
  }

  public boolean hasTimeoutCeiling() {
    return getIndex(Parameter.TIMEOUT_CEILING) > 0;
  }

  public boolean isIntermittent() {
    return getIndex(Parameter.SWITCHES_PER_SECOND) > 0;
  }

  /** Returns the time that a megabyte takes because of the delay and the sockets' window. */
  double getWindowMsPerMegabyte() {
    return getValue(Parameter.DELAY_MS) * getValue(Parameter.ROUNDS_PER_MEGABYTE);
  }

  /** Returns the least time that a megabyte takes in the impairment's scope. */
  public double getCeilingMsPerMegabyte() {
    return Math.max(getWindowMsPerMegabyte(), getValue(Parameter.MS_PER_MEGABYTE));
  }

  int getIndex(Parameter parameter) {
    int offset = BIT_OFFSETS[parameter.ordinal()];
    return (int)
        (((offset < Long.SIZE ? lowBits : highBits) >>> offset) & parameter.getIndexMask());
  }

  Impairment withIndex(Parameter parameter, int index) {
    int offset = BIT_OFFSETS[parameter.ordinal()];
    long changedBits = (long) (index ^ getIndex(parameter)) << offset;
    return offset < Long.SIZE
        ? new Impairment(scope, lowBits ^ changedBits, highBits)
        : new Impairment(scope, lowBits, highBits ^ changedBits);
  }

  /**
   * Returns this impairment with the value of {@code parameter} that is nearest to {@code value}.
   */
  public Impairment withValue(Parameter parameter, double value) {
    return withIndex(
        parameter, parameter.findNearestIndex(parameter.findIndexes(0, Double.MAX_VALUE), value));
  }

  Impairment withScope(Scope newScope) {
    return new Impairment(newScope, lowBits, highBits);
  }

  /** Returns an equivalent impairment without the values that qualify an effect which it lacks. */
  Impairment clearUnusedParameters() {
    Impairment impairment = this;
    if (getIndex(Parameter.DELAY_MS) == 0) {
      impairment = impairment.clearValues(DELAY_DETAILS);
    }
    if (getCeilingMsPerMegabyte() == 0) {
      impairment = impairment.clearValues(CEILING_DETAILS);
    }
    if (getIndex(Parameter.TIMEOUT_RATE) == 0 && !hasTimeoutCeiling()) {
      impairment = impairment.clearValues(TIMEOUT_DETAILS);
    }
    return impairment;
  }

  private Impairment clearValues(UnaryOperator<Impairment> projection) {
    Impairment cleared = projection.apply(this);
    return new Impairment(scope, lowBits ^ cleared.lowBits, highBits ^ cleared.highBits);
  }

  /**
   * Returns a function that keeps only an impairment's values of {@code parameters}, in every
   * scope.
   */
  static UnaryOperator<Impairment> createProjection(Parameter... parameters) {
    Impairment mask = NONE;
    for (Parameter parameter : parameters) {
      mask = mask.withIndex(parameter, parameter.getIndexMask());
    }
    long lowMask = mask.lowBits;
    long highMask = mask.highBits;
    return impairment ->
        new Impairment(NONE.scope, impairment.lowBits & lowMask, impairment.highBits & highMask);
  }

  @Override
  public int hashCode() {
    return (int) HashCommon.mix(HashCommon.mix(lowBits) + 8 * highBits + scope.ordinal());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Impairment impairment
        && lowBits == impairment.lowBits
        && highBits == impairment.highBits
        && scope == impairment.scope;
  }

  /** Writes names and values, so that parameters and their grids can change. */
  public void writeTo(BinaryWriter writer) {
    writer
        .writeString(scope.name())
        .writeList(
            Arrays.stream(Parameter.values()).filter(parameter -> getIndex(parameter) > 0).toList(),
            (parameter, _) ->
                writer.writeString(parameter.name()).writeFloat((float) getValue(parameter)));
  }

  public static Impairment readFrom(BinaryReader reader) {
    Impairment impairment = NONE.withScope(Scope.valueOf(reader.readString()));
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      Parameter parameter = Parameter.valueOf(reader.readString());
      impairment = impairment.withValue(parameter, reader.readFloat());
    }
    return impairment;
  }

  @Override
  public String toString() {
    return Arrays.stream(Parameter.values())
        .filter(parameter -> getIndex(parameter) > 0)
        .map(parameter -> " " + parameter + "=" + (float) getValue(parameter))
        .collect(Collectors.joining("", scope.name(), ""));
  }
}
