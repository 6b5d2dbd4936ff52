package io.waveline.fabric.routes;

import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Numbers prefixes, so that a route that arrives costs 4 bytes until {@link PrefixAssignments}
 * turns it into a member of a set. Any thread may request ids. The other methods belong to one.
 */
public final class PrefixIndex {
  /** A feed may name ever new prefixes, so it replaces an index with this many. */
  private static final int MAX_PREFIX_COUNT = 1 << 19;

  /** With more ids in all assignments together, they are converted to sets. */
  private static final int MAX_BUFFERED_ID_COUNT = 1 << 23;

  private static final int RECENT_SET_COUNT = 32;

  private record RecentSet(long[] words, PrefixSet prefixes) {}

  private final Object2IntMap<Prefix> idByPrefix = new Object2IntOpenHashMap<>();
  private final List<Prefix> prefixes = new ArrayList<>();
  private final Deque<RecentSet> recentSets = new ArrayDeque<>();
  private final Set<PrefixAssignments<?>> bufferingAssignments = new HashSet<>();
  private long bufferedIdCount;

  public synchronized int getId(Prefix prefix) {
    int id = idByPrefix.getOrDefault(prefix, prefixes.size());
    if (id == prefixes.size()) {
      idByPrefix.put(prefix, id);
      prefixes.add(prefix);
    }
    return id;
  }

  public boolean isFull() {
    return getPrefixCount() >= MAX_PREFIX_COUNT;
  }

  synchronized int getPrefixCount() {
    return prefixes.size();
  }

  synchronized Prefix getPrefix(int id) {
    return prefixes.get(id);
  }

  void recordBufferedIds(PrefixAssignments<?> assignments, int addedCount, boolean isFirst) {
    if (isFirst) {
      bufferingAssignments.add(assignments);
    }
    bufferedIdCount += addedCount;
    if (bufferedIdCount > MAX_BUFFERED_ID_COUNT) {
      List.copyOf(bufferingAssignments).forEach(PrefixAssignments::flushIds);
    }
  }

  void recordFlush(PrefixAssignments<?> assignments, int idCount) {
    bufferingAssignments.remove(assignments);
    bufferedIdCount -= idCount;
  }

  /**
   * Returns the set of the distinct {@code ids}. The tables of a fabric differ in few prefixes, so
   * a large set is derived from the most similar recent one.
   */
  PrefixSet createSet(IntArrayList ids) {
    if (ids.size() < Long.SIZE || ids.size() < getPrefixCount() / Long.SIZE) {
      return PrefixSet.of(ids.intStream().mapToObj(this::getPrefix).toList());
    }
    long[] words = new long[Math.ceilDiv(getPrefixCount(), Long.SIZE)];
    int[] elements = ids.elements();
    for (int index = 0; index < ids.size(); index++) {
      words[elements[index] >>> 6] |= 1L << elements[index];
    }
    RecentSet base = new RecentSet(new long[0], PrefixSet.EMPTY);
    int minDistance = ids.size() / 2;
    for (RecentSet recent : recentSets) {
      if (Math.abs(recent.prefixes().size() - ids.size()) < minDistance) {
        int distance = countDifferences(recent.words(), words);
        base = distance < minDistance ? recent : base;
        minDistance = Math.min(minDistance, distance);
      }
    }
    PrefixSet result =
        base.prefixes()
            .subtract(createDifference(base.words(), words))
            .unite(createDifference(words, base.words()));
    if (!recentSets.remove(base) && recentSets.size() == RECENT_SET_COUNT) {
      recentSets.removeLast();
    }
    recentSets.addFirst(new RecentSet(words, result));
    return result;
  }

  private PrefixSet createDifference(long[] words, long[] excludedWords) {
    BitSet ids = BitSet.valueOf(words);
    ids.andNot(BitSet.valueOf(excludedWords));
    return PrefixSet.of(ids.stream().mapToObj(this::getPrefix).toList());
  }

  private static int countDifferences(long[] olderWords, long[] words) {
    long[] paddedWords =
        olderWords.length == words.length ? olderWords : Arrays.copyOf(olderWords, words.length);
    int count = 0;
    for (int index = 0; index < words.length; index++) {
      count += Long.bitCount(paddedWords[index] ^ words[index]);
    }
    return count;
  }
}
