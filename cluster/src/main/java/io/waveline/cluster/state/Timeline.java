package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The versions of a value, each in effect from the start of a window until the next version. */
final class Timeline<T> {
  private final NavigableMap<Long, T> valueByFromMs = new TreeMap<>();

  boolean isEmpty() {
    return valueByFromMs.isEmpty();
  }

  /** Returns the version in effect at {@code timeMs}. The timeline must not be empty. */
  T getValue(long timeMs) {
    return Objects.requireNonNull(valueByFromMs.get(getFromMs(timeMs)));
  }

  /** Returns the start of the first version after {@code timeMs}, or the greatest long. */
  long findNextChangeMs(long timeMs) {
    return Objects.requireNonNullElse(valueByFromMs.higherKey(timeMs), Long.MAX_VALUE);
  }

  /** Returns the versions in effect at or after {@code timeMs}. */
  NavigableMap<Long, T> getVersionsFrom(long timeMs) {
    return Collections.unmodifiableNavigableMap(
        isEmpty() ? valueByFromMs : valueByFromMs.tailMap(getFromMs(timeMs), true));
  }

  /** Returns whether {@code value} is the only version from {@code fromMs} on. */
  boolean hasOnlyValue(long fromMs, T value) {
    return !isEmpty() && getVersionsFrom(fromMs).values().stream().allMatch(value::equals);
  }

  /**
   * Makes {@code value} the only version from {@code fromMs} on, and returns whether that changed
   * anything. The first version is in effect for all time.
   */
  boolean setValue(long fromMs, T value) {
    if (hasOnlyValue(fromMs, value)) {
      return false;
    }
    valueByFromMs.tailMap(fromMs, true).clear();
    valueByFromMs.put(isEmpty() ? Long.MIN_VALUE : fromMs, value);
    return true;
  }

  /** Forgets the versions that ended at or before {@code timeMs}. */
  void discardBefore(long timeMs) {
    if (!isEmpty()) {
      valueByFromMs.headMap(getFromMs(timeMs), false).clear();
    }
  }

  void writeTo(BinaryWriter writer, BiConsumer<T, BinaryWriter> encoder) {
    writer.writeList(
        valueByFromMs.entrySet(),
        (entry, output) -> encoder.accept(entry.getValue(), output.writeLong(entry.getKey())));
  }

  void restoreFrom(BinaryReader reader, Function<BinaryReader, T> decoder) {
    valueByFromMs.clear();
    reader
        .readList(input -> Map.entry(input.readLong(), decoder.apply(input)))
        .forEach(entry -> valueByFromMs.put(entry.getKey(), entry.getValue()));
  }

  private long getFromMs(long timeMs) {
    return Objects.requireNonNullElseGet(valueByFromMs.floorKey(timeMs), valueByFromMs::firstKey);
  }
}
