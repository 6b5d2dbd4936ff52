package io.waveline.fabric;

import java.util.function.IntFunction;

/**
 * An immutable sequence of strings in two arrays, which the garbage collector need not traverse.
 */
final class PackedStrings {
  private final String text;
  private final int[] offsets;

  PackedStrings(int count, IntFunction<String> getString) {
    StringBuilder builder = new StringBuilder();
    offsets = new int[count + 1];
    for (int index = 0; index < count; index++) {
      offsets[index + 1] = builder.append(getString.apply(index)).length();
    }
    text = builder.toString();
  }

  String get(int index) {
    return text.substring(offsets[index], offsets[index + 1]);
  }
}
