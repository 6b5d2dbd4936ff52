package io.waveline.detector.attribution.model;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * What a cause does to flows: one value of each {@link Parameter}, in a scope.
 *
 * @param indexes the index of each parameter's value
 */
@SuppressWarnings("EnumOrdinal") // Ordinals are never stored.
public record Impairment(Scope scope, IntList indexes) {
  public static final Impairment NONE =
      new Impairment(Scope.BOTH_DIRECTIONS, IntList.of(new int[Parameter.values().length]));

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

  /** Returns the least time that a megabyte takes in the harm's scope. */
  public double getCeilingMsPerMegabyte() {
    return Math.max(getWindowMsPerMegabyte(), getValue(Parameter.MS_PER_MEGABYTE));
  }

  int getIndex(Parameter parameter) {
    return indexes.getInt(parameter.ordinal());
  }

  Impairment withIndex(Parameter parameter, int index) {
    int[] changed = indexes.toIntArray();
    changed[parameter.ordinal()] = index;
    return new Impairment(scope, IntList.of(changed));
  }

  /** Returns this harm with the value of {@code parameter} that is nearest to {@code value}. */
  public Impairment withValue(Parameter parameter, double value) {
    return withIndex(
        parameter, parameter.findNearestIndex(parameter.findIndexes(0, Double.MAX_VALUE), value));
  }

  Impairment withScope(Scope newScope) {
    return new Impairment(newScope, indexes);
  }

  /** Returns the harm that has only this one's values of {@code parameters}, in every scope. */
  Impairment selectParameters(Parameter... parameters) {
    int[] selected = new int[indexes.size()];
    for (Parameter parameter : parameters) {
      selected[parameter.ordinal()] = indexes.getInt(parameter.ordinal());
    }
    return new Impairment(NONE.scope, IntList.of(selected));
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
    Impairment harm = NONE.withScope(Scope.valueOf(reader.readString()));
    for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
      Parameter parameter = Parameter.valueOf(reader.readString());
      harm = harm.withValue(parameter, reader.readFloat());
    }
    return harm;
  }

  @Override
  public String toString() {
    return Arrays.stream(Parameter.values())
        .filter(parameter -> getIndex(parameter) > 0)
        .map(parameter -> " " + parameter + "=" + (float) getValue(parameter))
        .collect(Collectors.joining("", scope.name(), ""));
  }
}
