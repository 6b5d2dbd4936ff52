package io.waveline.fabric.routes;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Collects routes that arrive one by one into disjoint sets, one for each group of type {@code G}.
 * The last assignment of a prefix counts.
 */
public final class PrefixAssignments<G> {
  private final Map<G, PrefixSet> prefixesByGroup = new LinkedHashMap<>();
  private PrefixSet allPrefixes = PrefixSet.EMPTY;

  /** The assignments that are not in the sets yet, or null. */
  private @Nullable IdBuffer<G> buffer;

  /** Runs of ids in order of arrival. */
  private record IdBuffer<G>(
      PrefixIndex index, IntArrayList ids, IntArrayList runStarts, List<G> runGroups) {}

  public void assignPrefix(PrefixIndex index, Prefix prefix, G group) {
    assignIds(index, new int[] {index.getId(prefix)}, 0, 1, group);
  }

  void assignIds(PrefixIndex index, int[] ids, int start, int end, G group) {
    if (buffer != null && !buffer.index().equals(index)) {
      flushIds();
    }
    boolean isFirst = buffer == null;
    if (buffer == null) {
      buffer = new IdBuffer<>(index, new IntArrayList(), new IntArrayList(), new ArrayList<>());
    }
    if (isFirst || !buffer.runGroups().getLast().equals(group)) {
      buffer.runStarts().add(buffer.ids().size());
      buffer.runGroups().add(group);
    }
    buffer.ids().addElements(buffer.ids().size(), ids, start, end - start);
    index.recordBufferedIds(this, end - start, isFirst);
  }

  public void assignSet(PrefixSet prefixes, G group) {
    flushIds();
    if (!prefixes.isEmpty()) {
      releasePrefixes(prefixes);
      prefixesByGroup.merge(group, prefixes, PrefixSet::unite);
    }
  }

  /** Leaves the prefixes of {@code group} without an assignment. */
  public void removeGroup(G group) {
    PrefixSet removed = getSets().remove(group);
    if (removed != null) {
      allPrefixes = allPrefixes.subtract(removed);
    }
  }

  /** Returns the sets, none of which is empty. The map must not be modified. */
  public Map<G, PrefixSet> getSets() {
    flushIds();
    return prefixesByGroup;
  }

  public PrefixSet getAllPrefixes() {
    flushIds();
    return allPrefixes;
  }

  void flushIds() {
    IdBuffer<G> flushed = buffer;
    if (flushed == null) {
      return;
    }
    buffer = null;
    flushed.index().recordFlush(this, flushed.ids().size());
    IntArrayList distinctIds = new IntArrayList(flushed.ids().size());
    Map<G, IntArrayList> idsByGroup = groupIds(flushed, distinctIds);
    PrefixSet added = flushed.index().createSet(distinctIds);
    releasePrefixes(added);
    idsByGroup.forEach(
        (group, ids) -> {
          if (!ids.isEmpty()) {
            PrefixSet prefixes =
                ids.size() == added.size() ? added : flushed.index().createSet(ids);
            prefixesByGroup.merge(group, prefixes, PrefixSet::unite);
          }
        });
  }

  /** Reads the runs from the last to the first, and skips each id that a later run has. */
  private static <G> Map<G, IntArrayList> groupIds(IdBuffer<G> buffer, IntArrayList distinctIds) {
    Map<G, IntArrayList> idsByGroup = new LinkedHashMap<>();
    buffer.runGroups().forEach(group -> idsByGroup.computeIfAbsent(group, _ -> new IntArrayList()));
    int[] ids = buffer.ids().elements();
    int end = buffer.ids().size();
    int prefixCount = buffer.index().getPrefixCount();
    // A change of a few routes must not cost an array of all prefixes.
    IntSet sparseIds = end < prefixCount / 256 ? new IntOpenHashSet() : null;
    boolean[] isSeen = new boolean[sparseIds == null ? prefixCount : 0];
    for (int run = buffer.runStarts().size() - 1; run >= 0; run--) {
      int start = buffer.runStarts().getInt(run);
      int keptEnd = start;
      for (int index = start; index < end; index++) {
        int id = ids[index];
        if (sparseIds != null ? sparseIds.add(id) : !isSeen[id]) {
          ids[keptEnd++] = id;
        }
        if (sparseIds == null) {
          isSeen[id] = true;
        }
      }
      IntArrayList groupIds =
          idsByGroup.computeIfAbsent(buffer.runGroups().get(run), _ -> new IntArrayList());
      groupIds.addElements(groupIds.size(), ids, start, keptEnd - start);
      distinctIds.addElements(distinctIds.size(), ids, start, keptEnd - start);
      end = start;
    }
    return idsByGroup;
  }

  /** Removes {@code prefixes} from their groups, before they are assigned anew. */
  private void releasePrefixes(PrefixSet prefixes) {
    PrefixSet reassigned = allPrefixes.intersect(prefixes);
    if (!reassigned.isEmpty()) {
      prefixesByGroup.replaceAll((_, assigned) -> assigned.subtract(reassigned));
      prefixesByGroup.values().removeIf(PrefixSet::isEmpty);
    }
    allPrefixes = allPrefixes.unite(prefixes);
  }
}
