package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a feed has stated about one device so far: the latest route of each prefix, its latest
 * snapshot, and whether its routes are unknown. Of two statements the later stated time wins,
 * whatever the order of their arrival.
 */
final class StatedTable {
  private static final long NO_TIME = Long.MIN_VALUE;

  /** The stated time of an entry that has had no update since a {@link Kind#RESET}. */
  private static final long STALE_TIME_MS = Long.MIN_VALUE;

  /** The stated time of a valid entry that any update replaces. */
  static final long OLDEST_TIME_MS = Long.MIN_VALUE + 1;

  /** The time of the unknown span of a {@link Kind#AWAIT_TABLE}. Any other mark is later. */
  private static final long AWAITED_TIME_MS = Long.MIN_VALUE + 2;

  /**
   * A route or a withdrawal.
   *
   * @param tieWatermarkMs if it replaced an entry with the same stated time, the watermark of its
   *     batch. A feed's watermarks never decrease, so they order such updates
   */
  record Entry(long statedTimeMs, NextHops nextHops, long tieWatermarkMs) {
    Entry(long statedTimeMs, NextHops nextHops) {
      this(statedTimeMs, nextHops, NO_TIME);
    }

    boolean isWithdrawal() {
      return nextHops.ifindexes.length == 0;
    }

    boolean hasTie() {
      return tieWatermarkMs != NO_TIME;
    }
  }

  private final Object2ObjectOpenHashMap<Prefix, Entry> entries = new Object2ObjectOpenHashMap<>(0);

  /** Recent entries by hash. Many prefixes and devices have equal ones, and then share them. */
  private final @Nullable Entry[] entryCache;

  private long snapshotTimeMs = NO_TIME;

  /** The stated time of a {@link Kind#UNKNOWN} mark that no snapshot has followed. */
  private long unknownTimeMs = NO_TIME;

  /** Whether no route has been stated since a {@link Kind#RESET}. */
  private boolean isReset;

  /** Whether the latest snapshot has a {@link Kind#ORDER_VERIFIED} mark. */
  private boolean isOrderVerified;

  /** Every discarded withdrawal was stated before this time. */
  private long discardedBeforeMs = NO_TIME;

  StatedTable(@Nullable Entry[] entryCache) {
    this.entryCache = entryCache;
  }

  /** Applies one update, which takes effect at {@code timeMs}. */
  void applyRow(
      RouteColumns columns, int row, long timeMs, long batchWatermarkMs, DeviceChanges changes) {
    boolean wasUnknown = isUnknown();
    boolean wasOrderVerified = isOrderVerified;
    long statedTimeMs = columns.getStatedTimeMs(row);
    switch (columns.getKind(row)) {
      case ROUTE -> {
        if (isReset) {
          markEntriesUnknown(timeMs, changes);
        }
        applyRoute(
            columns.prefixes.get(row).getFirst(),
            new Entry(statedTimeMs, columns.nextHops.get(row), batchWatermarkMs),
            timeMs,
            changes);
      }
      case SNAPSHOT -> applySnapshot(statedTimeMs, timeMs, changes);
      case UNKNOWN -> markUnknown(statedTimeMs);
      case PARTIAL_SNAPSHOT -> markUnknown(statedTimeMs - 1);
      case ORDER_VERIFIED -> isOrderVerified |= statedTimeMs == snapshotTimeMs;
      case RESET -> resetEntries();
      case AWAIT_TABLE -> {
        if (isReset || !(hasEntries() || hasSnapshot())) {
          markUnknown(AWAITED_TIME_MS);
        }
      }
      case FIRST_ROUTES -> {}
      case SWEEP -> {
        unknownTimeMs = unknownTimeMs == AWAITED_TIME_MS ? NO_TIME : unknownTimeMs;
        removeEntries(entry -> entry.statedTimeMs() == STALE_TIME_MS, timeMs, changes);
      }
      case UNKNOWN_REGION, RESET_REGION, RESET_FEED, AWAIT_FEED, RESET_UNNAMED ->
          throw new IllegalArgumentException("a region has no table");
    }
    if (isUnknown() != wasUnknown || isOrderVerified != wasOrderVerified) {
      changes.setFlags(timeMs, isUnknown(), isOrderVerified);
    }
  }

  StatedTable createCopy() {
    StatedTable copy = new StatedTable(entryCache);
    copy.entries.putAll(entries);
    BinaryWriter marks = new BinaryWriter();
    writeMarks(marks);
    copy.readMarks(new BinaryReader(marks.toByteArray()));
    return copy;
  }

  /** Keeps known only what holds whether this table or {@code alternative} is the right one. */
  void markDifferencesUnknown(StatedTable alternative, long timeMs, DeviceChanges changes) {
    Set<Prefix> prefixes = new TreeSet<>(entries.keySet());
    prefixes.addAll(alternative.entries.keySet());
    for (Prefix prefix : prefixes) {
      Entry current = getEntry(prefix);
      Entry other = alternative.getEntry(prefix);
      if (!current.nextHops().equals(other.nextHops())) {
        NextHops members = current.nextHops().toUnknownWith(other.nextHops());
        if (!members.equals(current.nextHops())) {
          changes.addRoute(prefix, timeMs, members);
          long statedTimeMs = Math.max(current.statedTimeMs(), other.statedTimeMs());
          putEntry(prefix, new Entry(statedTimeMs, members, current.tieWatermarkMs()));
        }
      }
    }
    if (alternative.unknownTimeMs > unknownTimeMs
        || (isOrderVerified && !alternative.isOrderVerified)) {
      unknownTimeMs = Math.max(unknownTimeMs, alternative.unknownTimeMs);
      isOrderVerified &= alternative.isOrderVerified;
      changes.setFlags(timeMs, isUnknown(), isOrderVerified);
    }
  }

  boolean hasSnapshot() {
    return snapshotTimeMs != NO_TIME;
  }

  /** Emits the updates that give another table this one's statements at {@code timeMs}. */
  void restateTable(String deviceName, long timeMs, Consumer<RouteUpdate> output) {
    if (hasSnapshot()) {
      output.accept(
          RouteUpdate.createMark(Kind.SNAPSHOT, snapshotTimeMs, deviceName).withTimeMs(timeMs));
    }
    if (isOrderVerified) {
      output.accept(
          RouteUpdate.createMark(Kind.ORDER_VERIFIED, snapshotTimeMs, deviceName)
              .withTimeMs(timeMs));
    }
    forEachEntry(
        (prefix, entry) ->
            output.accept(
                new RouteUpdate(
                    timeMs, deviceName, prefix, entry.nextHops().ifindexes, entry.statedTimeMs())));
    if (unknownTimeMs != NO_TIME) {
      output.accept(
          RouteUpdate.createMark(Kind.UNKNOWN, unknownTimeMs, deviceName).withTimeMs(timeMs));
    }
  }

  /** Lets any update replace what was stated after {@code timeMs}. */
  void forgetTimesAfter(long timeMs) {
    entries.replaceAll(
        (_, entry) ->
            new Entry(
                entry.statedTimeMs() > timeMs ? OLDEST_TIME_MS : entry.statedTimeMs(),
                entry.nextHops(),
                entry.tieWatermarkMs() > timeMs ? NO_TIME : entry.tieWatermarkMs()));
    snapshotTimeMs = snapshotTimeMs > timeMs ? OLDEST_TIME_MS : snapshotTimeMs;
    unknownTimeMs = unknownTimeMs > timeMs ? OLDEST_TIME_MS : unknownTimeMs;
    discardedBeforeMs = Math.min(discardedBeforeMs, timeMs + 1);
  }

  /** Returns the sorted prefixes that have had no update since a restore or a reset. */
  List<Prefix> listStalePrefixes() {
    return entries.keySet().stream()
        .filter(prefix -> getEntry(prefix).statedTimeMs() == STALE_TIME_MS)
        .sorted()
        .toList();
  }

  /** Ends a reset, and leaves the entries known but not stated since. */
  void cancelReset() {
    isReset = false;
  }

  void confirmStaleEntries() {
    listStalePrefixes()
        .forEach(
            prefix -> putEntry(prefix, new Entry(OLDEST_TIME_MS, getEntry(prefix).nextHops())));
  }

  long countWithdrawals() {
    return entries.values().stream().filter(Entry::isWithdrawal).count();
  }

  void discardWithdrawals(long beforeMs) {
    Predicate<Entry> isDiscarded = entry -> entry.isWithdrawal() && entry.statedTimeMs() < beforeMs;
    entries.values().stream()
        .filter(isDiscarded)
        .forEach(entry -> recordDiscardedBefore(entry.statedTimeMs() + 1));
    entries.values().removeIf(isDiscarded);
    entries.trim();
  }

  void recordDiscardedBefore(long timeMs) {
    discardedBeforeMs = Math.max(discardedBeforeMs, timeMs);
  }

  /** Returns whether a route would add neither an entry nor a change. */
  boolean isRepeat(Prefix prefix, long statedTimeMs, NextHops nextHops) {
    Entry entry = entries.get(prefix);
    return entry == null
        ? statedTimeMs < snapshotTimeMs
        : statedTimeMs < entry.statedTimeMs() || nextHops.equals(entry.nextHops());
  }

  /** Returns a withdrawal that any update replaces if {@code prefix} has no entry. */
  Entry getEntry(Prefix prefix) {
    Entry entry = entries.get(prefix);
    return entry == null ? new Entry(NO_TIME, NextHops.WITHDRAWN) : entry;
  }

  boolean hasOnlyRoutesOf(Set<Prefix> prefixes) {
    return entries.keySet().stream()
        .allMatch(prefix -> prefixes.contains(prefix) || getEntry(prefix).isWithdrawal());
  }

  boolean hasEntries() {
    return !entries.isEmpty();
  }

  boolean hasEntry(Prefix prefix) {
    return entries.containsKey(prefix);
  }

  void putEntry(Prefix prefix, Entry entry) {
    int index = Math.floorMod(entry.hashCode(), entryCache.length);
    Entry cached = entryCache[index];
    Entry shared = cached != null && cached.equals(entry) ? cached : entry;
    entryCache[index] = shared;
    entries.put(prefix, shared);
  }

  /** Visits the entries in order of prefix. */
  void forEachEntry(BiConsumer<Prefix, Entry> consumer) {
    entries.keySet().stream().sorted().forEach(prefix -> consumer.accept(prefix, getEntry(prefix)));
  }

  void addTo(HeapEstimate estimate) {
    entries.keySet().forEach(estimate::addEntry);
  }

  /** Writes everything but the entries. */
  void writeMarks(BinaryWriter writer) {
    writer.writeLong(snapshotTimeMs).writeLong(unknownTimeMs).writeLong(discardedBeforeMs);
    writer.writeBoolean(isReset).writeBoolean(isOrderVerified);
  }

  void readMarks(BinaryReader reader) {
    snapshotTimeMs = reader.readLong();
    unknownTimeMs = reader.readLong();
    discardedBeforeMs = reader.readLong();
    isReset = reader.readBoolean();
    isOrderVerified = reader.readBoolean();
  }

  boolean isUnknown() {
    return isReset || unknownTimeMs != NO_TIME;
  }

  /** {@code update} has the watermark of its batch as its tie watermark. */
  private void applyRoute(Prefix prefix, Entry update, long timeMs, DeviceChanges changes) {
    Entry current = getEntry(prefix);
    long statedTimeMs = update.statedTimeMs();
    boolean isTie = statedTimeMs == current.statedTimeMs();
    if (statedTimeMs < Math.max(snapshotTimeMs, current.statedTimeMs())
        || (isTie
            && statedTimeMs != OLDEST_TIME_MS
            && update.tieWatermarkMs() < current.tieWatermarkMs())) {
      return;
    }
    NextHops nextHops = update.nextHops();
    if (statedTimeMs < discardedBeforeMs
        && !update.isWithdrawal()
        && (current.isWithdrawal() || current.nextHops().isUnknown())) {
      // The route is either very late, or a repeat of one whose withdrawal has been discarded.
      nextHops = nextHops.toUnknown();
    }
    if (!nextHops.equals(current.nextHops())) {
      changes.addRoute(prefix, timeMs, nextHops);
      putEntry(
          prefix, new Entry(statedTimeMs, nextHops, isTie ? update.tieWatermarkMs() : NO_TIME));
    } else if (!isTie) {
      putEntry(prefix, new Entry(statedTimeMs, current.nextHops()));
    }
  }

  private void markUnknown(long statedTimeMs) {
    if (statedTimeMs >= snapshotTimeMs) {
      unknownTimeMs = Math.max(unknownTimeMs, statedTimeMs);
    }
  }

  private void applySnapshot(long statedTimeMs, long timeMs, DeviceChanges changes) {
    if (statedTimeMs >= snapshotTimeMs) {
      snapshotTimeMs = statedTimeMs;
      isOrderVerified = false;
      isReset = false;
      unknownTimeMs = unknownTimeMs <= statedTimeMs ? NO_TIME : unknownTimeMs;
      removeEntries(entry -> entry.statedTimeMs() <= statedTimeMs, timeMs, changes);
    }
  }

  /** The whole device is unknown now, so its routes need no further version. */
  private void resetEntries() {
    snapshotTimeMs = NO_TIME;
    unknownTimeMs = NO_TIME;
    discardedBeforeMs = NO_TIME;
    entries.values().removeIf(Entry::isWithdrawal);
    isReset = true;
    isOrderVerified = false;
    Map<NextHops, Entry> staleEntries = new HashMap<>();
    entries.replaceAll(
        (_, entry) ->
            staleEntries.computeIfAbsent(
                entry.nextHops(), nextHops -> new Entry(STALE_TIME_MS, nextHops)));
  }

  /** Ends a reset. An entry that is stated again at the same time leaves no change. */
  private void markEntriesUnknown(long timeMs, DeviceChanges changes) {
    isReset = false;
    Map<Entry, Entry> unknownEntries = new HashMap<>();
    entries.replaceAll(
        (prefix, entry) -> {
          Entry unknown =
              unknownEntries.computeIfAbsent(
                  entry, _ -> new Entry(entry.statedTimeMs(), entry.nextHops().toUnknown()));
          changes.addRoute(prefix, timeMs, unknown.nextHops());
          return unknown;
        });
  }

  private void removeEntries(Predicate<Entry> isRemoved, long timeMs, DeviceChanges changes) {
    entries.forEach(
        (prefix, entry) -> {
          if (isRemoved.test(entry) && !entry.isWithdrawal()) {
            changes.addRoute(prefix, timeMs, NextHops.WITHDRAWN);
          }
        });
    entries.values().removeIf(isRemoved);
  }
}
