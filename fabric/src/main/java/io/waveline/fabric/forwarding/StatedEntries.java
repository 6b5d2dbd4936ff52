package io.waveline.fabric.forwarding;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.forwarding.StatedTable.Entry;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a {@link StatedTable}. Prefixes that were stated together stay one set. The others
 * are in a hash map, since each has its own time, and a {@link PrefixMap} is searched by value.
 */
final class StatedEntries {
  private static final int MIN_GROUP_SIZE = 16;
  private static final int MIN_REGROUPED_SINGLE_COUNT = 256;

  // No prefix is in both.
  private final Object2ObjectOpenHashMap<Prefix, Entry> singles;
  private PrefixMap<Entry> groups;

  /** Recent entries by hash. Many prefixes and devices have equal ones, and then share them. */
  private final @Nullable Entry[] entryCache;

  /** The number of singles at which those with equal entries are joined. */
  private int regroupedSingleCount = MIN_REGROUPED_SINGLE_COUNT;

  StatedEntries(@Nullable Entry[] entryCache) {
    this(new Object2ObjectOpenHashMap<>(0), new PrefixMap<>(), entryCache);
  }

  private StatedEntries(
      Object2ObjectOpenHashMap<Prefix, Entry> singles,
      PrefixMap<Entry> groups,
      @Nullable Entry[] entryCache) {
    this.singles = singles;
    this.groups = groups;
    this.entryCache = entryCache;
  }

  StatedEntries createCopy() {
    return new StatedEntries(singles.clone(), groups.createCopy(), entryCache);
  }

  boolean isEmpty() {
    return singles.isEmpty() && groups.getPrefixes().isEmpty();
  }

  /** Returns {@link Entry#ABSENT} if {@code prefix} has no entry. */
  Entry getEntry(Prefix prefix) {
    Entry entry = singles.get(prefix);
    entry = entry == null ? groups.findValue(prefix) : entry;
    return entry == null ? Entry.ABSENT : entry;
  }

  /** Returns each entry of {@code prefixes} with those that have it; see {@link #getEntry}. */
  List<Map.Entry<Entry, PrefixSet>> selectEntries(PrefixSet prefixes) {
    if (prefixes.size() == 1) {
      return List.of(Map.entry(getEntry(prefixes.getFirst()), prefixes));
    }
    List<Map.Entry<Entry, PrefixSet>> parts = new ArrayList<>(groups.selectGroups(prefixes));
    List<Prefix> selectedSingles = selectSingles(prefixes);
    selectedSingles.forEach(prefix -> parts.add(Map.entry(getEntry(prefix), PrefixSet.of(prefix))));
    PrefixSet absent =
        prefixes.subtract(groups.getPrefixes()).subtract(PrefixSet.of(selectedSingles));
    if (!absent.isEmpty()) {
      parts.add(Map.entry(Entry.ABSENT, absent));
    }
    return parts;
  }

  void putEntries(PrefixSet prefixes, Entry entry) {
    if (prefixes.size() >= MIN_GROUP_SIZE) {
      selectSingles(prefixes).forEach(singles::remove);
      singles.trim(singles.size());
      groups.put(prefixes, entry);
      return;
    }
    groups.remove(prefixes);
    int index = Math.floorMod(entry.hashCode(), entryCache.length);
    Entry cached = entryCache[index];
    Entry shared = cached != null && cached.equals(entry) ? cached : entry;
    entryCache[index] = shared;
    prefixes.forEach(prefix -> singles.put(prefix, shared));
    if (singles.size() >= regroupedSingleCount) {
      regroupSingles();
    }
  }

  /** Visits the entries in no particular order. An entry may be visited with several sets. */
  void forEachEntry(BiConsumer<Entry, PrefixSet> consumer) {
    groups.forEachGroup(consumer);
    singles.forEach((prefix, entry) -> consumer.accept(entry, PrefixSet.of(prefix)));
  }

  /** Like {@link #forEachEntry}, in the order of the first prefixes. */
  List<Map.Entry<Entry, PrefixSet>> listEntries() {
    List<Map.Entry<Entry, PrefixSet>> entries = new ArrayList<>();
    forEachEntry((entry, prefixes) -> entries.add(Map.entry(entry, prefixes)));
    entries.sort(
        (left, right) -> left.getValue().getFirst().compareTo(right.getValue().getFirst()));
    return entries;
  }

  void replaceEntries(UnaryOperator<Entry> replacement) {
    singles.replaceAll((_, entry) -> replacement.apply(entry));
    PrefixMap<Entry> replaced = new PrefixMap<>();
    groups.forEachGroup((entry, prefixes) -> replaced.put(prefixes, replacement.apply(entry)));
    groups = replaced;
  }

  void removeEntries(Predicate<Entry> isRemoved) {
    singles.values().removeIf(isRemoved);
    singles.trim();
    for (Map.Entry<Entry, PrefixSet> group : groups.listGroups()) {
      if (isRemoved.test(group.getKey())) {
        groups.removeValue(group.getKey());
      }
    }
  }

  void addTo(HeapEstimate estimate) {
    singles.keySet().forEach(estimate::addEntry);
    estimate.addNodes(groups.getPrefixes());
    groups.forEachGroup((entry, prefixes) -> estimate.addRow(prefixes, entry.nextHops()));
  }

  /** Compresses the tables that arrive with a row for each prefix. */
  private void regroupSingles() {
    Map<Entry, List<Prefix>> prefixesByEntry = new HashMap<>();
    singles.forEach(
        (prefix, entry) ->
            prefixesByEntry.computeIfAbsent(entry, _ -> new ArrayList<>(1)).add(prefix));
    prefixesByEntry.forEach(
        (entry, prefixes) -> {
          if (prefixes.size() >= MIN_GROUP_SIZE) {
            prefixes.forEach(singles::remove);
            groups.put(PrefixSet.of(prefixes), entry);
          }
        });
    regroupedSingleCount = Math.max(MIN_REGROUPED_SINGLE_COUNT, 2 * singles.size());
  }

  private List<Prefix> selectSingles(PrefixSet prefixes) {
    return singles.size() < prefixes.size()
        ? singles.keySet().stream().filter(prefixes::contains).toList()
        : prefixes.toList().stream().filter(singles::containsKey).toList();
  }
}
