package io.waveline.fabric.forwarding;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A map from prefixes to values, as one {@link PrefixSet} for each distinct value. Its own memory,
 * a copy and a search are linear in the number of values, and independent of that of the prefixes.
 */
final class PrefixMap<V> {
  /** The sets are disjoint and not empty. */
  private final Object2ObjectOpenHashMap<V, PrefixSet> setsByValue;

  private PrefixSet prefixes;

  PrefixMap() {
    this(new Object2ObjectOpenHashMap<>(0), PrefixSet.EMPTY);
  }

  private PrefixMap(Object2ObjectOpenHashMap<V, PrefixSet> setsByValue, PrefixSet prefixes) {
    this.setsByValue = setsByValue;
    this.prefixes = prefixes;
  }

  PrefixMap<V> createCopy() {
    return new PrefixMap<>(setsByValue.clone(), prefixes);
  }

  PrefixSet getPrefixes() {
    return prefixes;
  }

  PrefixSet getPrefixes(V value) {
    return setsByValue.getOrDefault(value, PrefixSet.EMPTY);
  }

  Set<V> getValues() {
    return setsByValue.keySet();
  }

  int getValueCount() {
    return setsByValue.size();
  }

  @Nullable V findValue(Prefix prefix) {
    if (prefixes.contains(prefix)) {
      for (Map.Entry<V, PrefixSet> group : setsByValue.object2ObjectEntrySet()) {
        if (group.getValue().contains(prefix)) {
          return group.getKey();
        }
      }
    }
    return null;
  }

  /** Visits each value with its prefixes, in no particular order. */
  void forEachGroup(BiConsumer<V, PrefixSet> consumer) {
    setsByValue.forEach(consumer);
  }

  /** Returns each value with its prefixes, in the order of their first prefixes. */
  List<Map.Entry<V, PrefixSet>> listGroups() {
    List<Map.Entry<V, PrefixSet>> groups = new ArrayList<>(setsByValue.size());
    forEachGroup((value, set) -> groups.add(Map.entry(value, set)));
    groups.sort(Comparator.comparing(group -> group.getValue().getFirst()));
    return groups;
  }

  /** Returns each value that some of {@code selected} have, with those prefixes. */
  List<Map.Entry<V, PrefixSet>> selectGroups(PrefixSet selected) {
    PrefixSet present = prefixes.intersect(selected);
    if (present.isEmpty()) {
      return List.of();
    }
    List<Map.Entry<V, PrefixSet>> groups = new ArrayList<>(1);
    int remainingCount = present.size();
    for (Map.Entry<V, PrefixSet> group : setsByValue.object2ObjectEntrySet()) {
      PrefixSet part = group.getValue().intersect(present);
      if (!part.isEmpty()) {
        groups.add(Map.entry(group.getKey(), part));
        remainingCount -= part.size();
        if (remainingCount == 0) {
          break;
        }
      }
    }
    return groups;
  }

  /** {@code added} must not be empty. */
  void put(PrefixSet added, V value) {
    removeFromGroups(added);
    addToGroup(value, added);
    prefixes = prefixes.unite(added);
  }

  void putAll(PrefixMap<V> other) {
    removeFromGroups(other.prefixes);
    other.forEachGroup(this::addToGroup);
    prefixes = prefixes.unite(other.prefixes);
  }

  void remove(PrefixSet removed) {
    removeFromGroups(removed);
    prefixes = prefixes.subtract(removed);
  }

  void removeValue(V value) {
    PrefixSet removed = setsByValue.remove(value);
    if (removed != null) {
      prefixes = prefixes.subtract(removed);
    }
  }

  boolean hasSameEntries(PrefixMap<V> other) {
    return setsByValue.equals(other.setsByValue);
  }

  private void addToGroup(V value, PrefixSet added) {
    setsByValue.put(value, getPrefixes(value).unite(added));
  }

  private void removeFromGroups(PrefixSet removed) {
    for (Map.Entry<V, PrefixSet> part : selectGroups(removed)) {
      PrefixSet remaining = getPrefixes(part.getKey()).subtract(part.getValue());
      if (remaining.isEmpty()) {
        setsByValue.remove(part.getKey());
      } else {
        setsByValue.put(part.getKey(), remaining);
      }
    }
  }

  /**
   * Builds a map in which the last value of each prefix holds. It joins single prefixes into sets
   * all at once, which creates no intermediate tries.
   */
  static final class Builder<V> {
    private final PrefixMap<V> map = new PrefixMap<>();
    private final Map<Prefix, V> singleValues = new HashMap<>();

    Builder<V> put(PrefixSet prefixes, V value) {
      if (prefixes.size() == 1) {
        singleValues.put(prefixes.getFirst(), value);
      } else if (!prefixes.isEmpty()) {
        build().put(prefixes, value);
      }
      return this;
    }

    PrefixMap<V> build() {
      if (singleValues.size() == 1) {
        singleValues.forEach((prefix, value) -> map.put(PrefixSet.of(prefix), value));
      } else if (!singleValues.isEmpty()) {
        List<Prefix> sorted = new ArrayList<>(singleValues.keySet());
        sorted.sort(null);
        Map<V, List<Prefix>> listsByValue = new HashMap<>();
        for (Prefix prefix : sorted) {
          listsByValue
              .computeIfAbsent(singleValues.get(prefix), _ -> new ArrayList<>())
              .add(prefix);
        }
        PrefixMap<V> singles = new PrefixMap<>();
        singles.prefixes = PrefixSet.of(sorted);
        listsByValue.forEach(
            (value, list) ->
                singles.addToGroup(
                    value, listsByValue.size() == 1 ? singles.prefixes : PrefixSet.of(list)));
        map.putAll(singles);
      }
      singleValues.clear();
      return map;
    }
  }
}
