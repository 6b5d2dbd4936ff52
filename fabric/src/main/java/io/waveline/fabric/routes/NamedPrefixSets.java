package io.waveline.fabric.routes;

import io.waveline.fabric.PrefixSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BiConsumer;

/** The sets that a writer of route lines has defined, by which it abbreviates similar ones. */
final class NamedPrefixSets {
  private static final int MAX_NAME_COUNT = 4_096;
  private static final int MAX_COMPARED_SET_COUNT = 8;

  /** The prefixes of the set {@code name}, with {@code added} and without {@code excluded}. */
  record Reference(String name, PrefixSet added, PrefixSet excluded) {}

  /** The least recently used set is first. */
  private final SequencedMap<PrefixSet, String> nameBySet = new LinkedHashMap<>();

  /** Passes a name and its set to {@code onDefinition} if no known set is similar. */
  Reference createReference(PrefixSet prefixes, BiConsumer<String, PrefixSet> onDefinition) {
    int maxDifference = prefixes.size() / 16;
    PrefixSet base =
        nameBySet.containsKey(prefixes)
            ? prefixes
            : nameBySet.reversed().keySet().stream()
                .filter(known -> Math.abs(known.size() - prefixes.size()) <= maxDifference)
                .limit(MAX_COMPARED_SET_COUNT)
                .filter(
                    known ->
                        known.subtract(prefixes).size() + prefixes.subtract(known).size()
                            <= maxDifference)
                .findFirst()
                .orElse(prefixes);
    String name = nameBySet.get(base);
    if (name == null) {
      name =
          nameBySet.size() == MAX_NAME_COUNT
              ? nameBySet.pollFirstEntry().getValue()
              : "set" + nameBySet.size();
      onDefinition.accept(name, base);
    }
    nameBySet.putLast(base, name);
    return new Reference(name, prefixes.subtract(base), base.subtract(prefixes));
  }
}
