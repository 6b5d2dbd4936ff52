package io.waveline.fabric.forwarding;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.fabric.Prefix;
import io.waveline.fabric.PrefixSet;
import io.waveline.fabric.routes.NextHops;
import io.waveline.fabric.routes.RouteColumns;
import io.waveline.fabric.routes.RouteUpdate;
import io.waveline.fabric.routes.RouteUpdate.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** A route with this many prefixes lets the device's stated times be merged. */
  private static final int MIN_MERGING_PREFIX_COUNT = 256;

  /**
   * A route or a withdrawal.
   *
   * @param tieWatermarkMs if it replaced an entry with the same stated time, the watermark of its
   *     batch. A feed's watermarks never decrease, so they order such updates
   * @param conflict present if a late line has made a merged entry unknown
   */
  record Entry(
      long statedTimeMs, NextHops nextHops, long tieWatermarkMs, @Nullable Conflict conflict) {
    /** Stands for no entry: a withdrawal that any update replaces. */
    static final Entry ABSENT = new Entry(NO_TIME, NextHops.WITHDRAWN);

    Entry(long statedTimeMs, NextHops nextHops) {
      this(statedTimeMs, nextHops, NO_TIME);
    }

    Entry(long statedTimeMs, NextHops nextHops, long tieWatermarkMs) {
      this(statedTimeMs, nextHops, tieWatermarkMs, null);
    }

    boolean isWithdrawal() {
      return nextHops.ifindexes.length == 0;
    }

    boolean hasTie() {
      return tieWatermarkMs != NO_TIME;
    }
  }

  /** The next hops of a merged entry, and the stated time of the latest line that differs. */
  record Conflict(NextHops mergedHops, long lineTimeMs) {}

  final StatedEntries entries;

  private long snapshotTimeMs = NO_TIME;

  /** The stated time of a {@link Kind#UNKNOWN} mark that no snapshot has followed. */
  private long unknownTimeMs = NO_TIME;

  /** Whether no route has been stated since a {@link Kind#RESET}. */
  private boolean isReset;

  /** Whether the latest snapshot has a {@link Kind#ORDER_VERIFIED} mark. */
  private boolean isOrderVerified;

  /** Every discarded withdrawal was stated before this time. */
  private long discardedBeforeMs = NO_TIME;

  /** See {@link #mergeTimes}. It depends on the batches alone, and no released one sets it. */
  private boolean mayMergeTimes;

  /** The stated times after the snapshot and up to this one are only upper bounds. */
  private long mergedThroughMs = NO_TIME;

  StatedTable(StatedEntries entries) {
    this.entries = entries;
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
        applyRoutes(
            columns.prefixes.get(row),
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
      case MERGED_TIMES -> mergedThroughMs = Math.max(mergedThroughMs, statedTimeMs);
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
    StatedTable copy = new StatedTable(entries.createCopy());
    copy.snapshotTimeMs = snapshotTimeMs;
    copy.unknownTimeMs = unknownTimeMs;
    copy.isReset = isReset;
    copy.isOrderVerified = isOrderVerified;
    copy.discardedBeforeMs = discardedBeforeMs;
    copy.mayMergeTimes = mayMergeTimes;
    copy.mergedThroughMs = mergedThroughMs;
    return copy;
  }

  /** Keeps known only what holds whether this table or {@code alternative} is the right one. */
  void markDifferencesUnknown(StatedTable alternative, long timeMs, DeviceChanges changes) {
    PrefixSet prefixes = selectPrefixes(_ -> true).unite(alternative.selectPrefixes(_ -> true));
    for (Map.Entry<Entry, PrefixSet> otherPart : alternative.entries.selectEntries(prefixes)) {
      Entry other = otherPart.getKey();
      for (Map.Entry<Entry, PrefixSet> part : entries.selectEntries(otherPart.getValue())) {
        Entry current = part.getKey();
        if (!current.nextHops().equals(other.nextHops())) {
          NextHops members = current.nextHops().toUnknownWith(other.nextHops());
          if (!members.equals(current.nextHops())) {
            changes.addRoutes(part.getValue(), timeMs, members);
            long statedTimeMs = Math.max(current.statedTimeMs(), other.statedTimeMs());
            entries.putEntries(
                part.getValue(), new Entry(statedTimeMs, members, current.tieWatermarkMs()));
          }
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
    for (Map.Entry<Entry, PrefixSet> part : entries.listEntries()) {
      Entry entry = part.getKey();
      output.accept(
          new RouteUpdate(
              timeMs,
              deviceName,
              part.getValue(),
              entry.nextHops().ifindexes,
              entry.statedTimeMs()));
    }
    if (mergedThroughMs > snapshotTimeMs) {
      output.accept(
          RouteUpdate.createMark(Kind.MERGED_TIMES, mergedThroughMs, deviceName)
              .withTimeMs(timeMs));
    }
    if (unknownTimeMs != NO_TIME) {
      output.accept(
          RouteUpdate.createMark(Kind.UNKNOWN, unknownTimeMs, deviceName).withTimeMs(timeMs));
    }
  }

  /** Lets any update replace what was stated after {@code timeMs}. */
  void forgetTimesAfter(long timeMs) {
    entries.replaceEntries(
        entry ->
            new Entry(
                entry.statedTimeMs() > timeMs ? OLDEST_TIME_MS : entry.statedTimeMs(),
                entry.nextHops(),
                entry.tieWatermarkMs() > timeMs ? NO_TIME : entry.tieWatermarkMs()));
    snapshotTimeMs = snapshotTimeMs > timeMs ? OLDEST_TIME_MS : snapshotTimeMs;
    unknownTimeMs = unknownTimeMs > timeMs ? OLDEST_TIME_MS : unknownTimeMs;
    discardedBeforeMs = Math.min(discardedBeforeMs, timeMs + 1);
    mergedThroughMs = Math.min(mergedThroughMs, timeMs);
  }

  /**
   * Gives the changes that were stated up to {@code throughMs} the time of the latest one, so that
   * those with equal next hops become one set again. Otherwise a large table would get an entry for
   * each prefix, as one link after the other fails. See {@link #applyToMergedEntry} for older
   * lines.
   */
  void mergeTimes(long throughMs) {
    if (!mayMergeTimes) {
      return;
    }
    long exactThroughMs = Math.max(snapshotTimeMs, OLDEST_TIME_MS);
    PrefixMap.Builder<NextHops> merged = new PrefixMap.Builder<>();
    long latestMs = NO_TIME;
    for (Map.Entry<Entry, PrefixSet> part : entries.listEntries()) {
      Entry entry = part.getKey();
      long statedTimeMs = entry.statedTimeMs();
      if (exactThroughMs < statedTimeMs && statedTimeMs <= throughMs && entry.conflict() == null) {
        merged.put(part.getValue(), entry.nextHops());
        latestMs = Math.max(latestMs, statedTimeMs);
      }
    }
    if (latestMs > mergedThroughMs) {
      mergedThroughMs = latestMs;
      merged
          .build()
          .forEachGroup(
              (nextHops, prefixes) ->
                  entries.putEntries(prefixes, new Entry(mergedThroughMs, nextHops)));
    }
  }

  /** Returns the sorted prefixes that have had no update since a restore or a reset. */
  List<Prefix> listStalePrefixes() {
    return selectPrefixes(entry -> entry.statedTimeMs() == STALE_TIME_MS).toList();
  }

  /** Ends a reset, and leaves the entries known but not stated since. */
  void cancelReset() {
    isReset = false;
  }

  void confirmStaleEntries() {
    entries.replaceEntries(
        entry ->
            entry.statedTimeMs() == STALE_TIME_MS
                ? new Entry(OLDEST_TIME_MS, entry.nextHops())
                : entry);
  }

  long countWithdrawals() {
    return selectPrefixes(Entry::isWithdrawal).size();
  }

  void discardWithdrawals(long beforeMs) {
    Predicate<Entry> isDiscarded = entry -> entry.isWithdrawal() && entry.statedTimeMs() < beforeMs;
    entries.forEachEntry(
        (entry, _) -> {
          if (isDiscarded.test(entry)) {
            recordDiscardedBefore(entry.statedTimeMs() + 1);
          }
        });
    entries.removeEntries(isDiscarded);
  }

  void recordDiscardedBefore(long timeMs) {
    discardedBeforeMs = Math.max(discardedBeforeMs, timeMs);
  }

  /** Returns whether a route would add neither an entry nor a change. */
  boolean isRepeat(PrefixSet prefixes, long statedTimeMs, NextHops nextHops) {
    return entries.selectEntries(prefixes).stream()
        .map(Map.Entry::getKey)
        .allMatch(
            entry ->
                entry.equals(Entry.ABSENT)
                    ? statedTimeMs < snapshotTimeMs
                    : statedTimeMs < entry.statedTimeMs() || nextHops.equals(entry.nextHops()));
  }

  /** Returns {@link Entry#ABSENT} if {@code prefix} has no entry. */
  Entry getEntry(Prefix prefix) {
    return entries.getEntry(prefix);
  }

  boolean hasOnlyRoutesOf(PrefixSet prefixes) {
    return selectPrefixes(entry -> !entry.isWithdrawal()).subtract(prefixes).isEmpty();
  }

  boolean hasEntries() {
    return !entries.isEmpty();
  }

  void putEntry(Prefix prefix, Entry entry) {
    entries.putEntries(PrefixSet.of(prefix), entry);
  }

  /** Writes everything but the entries and {@link #writeMergeState}. */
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

  void writeMergeState(BinaryWriter writer) {
    writer.writeBoolean(mayMergeTimes).writeLong(mergedThroughMs);
  }

  void readMergeState(BinaryReader reader) {
    mayMergeTimes = reader.readBoolean();
    mergedThroughMs = reader.readLong();
  }

  boolean isUnknown() {
    return isReset || unknownTimeMs != NO_TIME;
  }

  private PrefixSet selectPrefixes(Predicate<Entry> isSelected) {
    PrefixMap.Builder<Boolean> selected = new PrefixMap.Builder<>();
    entries.forEachEntry(
        (entry, prefixes) -> {
          if (isSelected.test(entry)) {
            selected.put(prefixes, true);
          }
        });
    return selected.build().getPrefixes();
  }

  /** {@code update} has the watermark of its batch as its tie watermark. */
  private void applyRoutes(PrefixSet prefixes, Entry update, long timeMs, DeviceChanges changes) {
    if (prefixes.size() == 1) {
      Entry entry = applyRoute(prefixes, getEntry(prefixes.getFirst()), update, timeMs, changes);
      if (entry != null) {
        entries.putEntries(prefixes, entry);
      }
      return;
    }
    mayMergeTimes |= prefixes.size() >= MIN_MERGING_PREFIX_COUNT;
    PrefixMap.Builder<Entry> newEntries = new PrefixMap.Builder<>();
    for (Map.Entry<Entry, PrefixSet> part : entries.selectEntries(prefixes)) {
      Entry entry = applyRoute(part.getValue(), part.getKey(), update, timeMs, changes);
      if (entry != null) {
        newEntries.put(part.getValue(), entry);
      }
    }
    newEntries.build().forEachGroup((entry, changed) -> entries.putEntries(changed, entry));
  }

  /** Returns the entry that replaces {@code current}, which all {@code prefixes} have, if any. */
  private @Nullable Entry applyRoute(
      PrefixSet prefixes, Entry current, Entry update, long timeMs, DeviceChanges changes) {
    long statedTimeMs = update.statedTimeMs();
    boolean isTie = statedTimeMs == current.statedTimeMs();
    if (Math.max(snapshotTimeMs, OLDEST_TIME_MS) < statedTimeMs
        && statedTimeMs <= current.statedTimeMs()
        && current.statedTimeMs() <= mergedThroughMs) {
      return applyToMergedEntry(prefixes, current, update, timeMs, changes);
    }
    if (statedTimeMs < Math.max(snapshotTimeMs, current.statedTimeMs())
        || (isTie
            && statedTimeMs != OLDEST_TIME_MS
            && update.tieWatermarkMs() < current.tieWatermarkMs())) {
      return null;
    }
    NextHops nextHops = update.nextHops();
    if (statedTimeMs < discardedBeforeMs
        && !update.isWithdrawal()
        && (current.isWithdrawal() || current.nextHops().isUnknown())) {
      // The route is either very late, or a repeat of one whose withdrawal has been discarded.
      nextHops = nextHops.toUnknown();
    }
    if (!nextHops.equals(current.nextHops())) {
      changes.addRoutes(prefixes, timeMs, nextHops);
      return new Entry(statedTimeMs, nextHops, isTie ? update.tieWatermarkMs() : NO_TIME);
    }
    return isTie ? null : new Entry(statedTimeMs, current.nextHops());
  }

  /**
   * It is no longer known whether the entry or {@code update} was stated later. The route is known
   * only while the latest such update agrees with the entry, as it does after a repeated input.
   */
  private static @Nullable Entry applyToMergedEntry(
      PrefixSet prefixes, Entry current, Entry update, long timeMs, DeviceChanges changes) {
    Conflict conflict = current.conflict();
    NextHops mergedHops = conflict == null ? current.nextHops() : conflict.mergedHops();
    boolean agrees = update.nextHops().equals(mergedHops);
    if (conflict == null ? agrees : update.statedTimeMs() < conflict.lineTimeMs()) {
      return null;
    }
    NextHops nextHops = agrees ? mergedHops : mergedHops.toUnknownWith(update.nextHops());
    changes.addRoutes(prefixes, timeMs, nextHops);
    return new Entry(
        current.statedTimeMs(),
        nextHops,
        NO_TIME,
        agrees ? null : new Conflict(mergedHops, update.statedTimeMs()));
  }

  private void markUnknown(long statedTimeMs) {
    if (statedTimeMs >= snapshotTimeMs) {
      unknownTimeMs = Math.max(unknownTimeMs, statedTimeMs);
    }
  }

  private void applySnapshot(long statedTimeMs, long timeMs, DeviceChanges changes) {
    if (statedTimeMs >= snapshotTimeMs) {
      // It is not known which of the merged entries a new snapshot before their time replaces.
      boolean precedesMergedTimes = snapshotTimeMs < statedTimeMs && statedTimeMs < mergedThroughMs;
      snapshotTimeMs = statedTimeMs;
      isOrderVerified = false;
      isReset = false;
      unknownTimeMs = unknownTimeMs <= statedTimeMs ? NO_TIME : unknownTimeMs;
      if (precedesMergedTimes) {
        markUnknown(mergedThroughMs);
      }
      removeEntries(entry -> entry.statedTimeMs() <= statedTimeMs, timeMs, changes);
    }
  }

  /** The whole device is unknown now, so its routes need no further version. */
  private void resetEntries() {
    snapshotTimeMs = NO_TIME;
    unknownTimeMs = NO_TIME;
    discardedBeforeMs = NO_TIME;
    mergedThroughMs = NO_TIME;
    entries.removeEntries(Entry::isWithdrawal);
    isReset = true;
    isOrderVerified = false;
    Map<NextHops, Entry> staleEntries = new HashMap<>();
    entries.replaceEntries(
        entry ->
            staleEntries.computeIfAbsent(
                entry.nextHops(), nextHops -> new Entry(STALE_TIME_MS, nextHops)));
  }

  /** Ends a reset. An entry that is stated again at the same time leaves no change. */
  private void markEntriesUnknown(long timeMs, DeviceChanges changes) {
    isReset = false;
    Map<Entry, Entry> unknownEntries = new HashMap<>();
    entries.replaceEntries(
        entry ->
            unknownEntries.computeIfAbsent(
                entry, _ -> new Entry(entry.statedTimeMs(), entry.nextHops().toUnknown())));
    entries.forEachEntry(
        (entry, prefixes) -> changes.addRoutes(prefixes, timeMs, entry.nextHops()));
  }

  private void removeEntries(Predicate<Entry> isRemoved, long timeMs, DeviceChanges changes) {
    entries.forEachEntry(
        (entry, prefixes) -> {
          if (isRemoved.test(entry) && !entry.isWithdrawal()) {
            changes.addRoutes(prefixes, timeMs, NextHops.WITHDRAWN);
          }
        });
    entries.removeEntries(isRemoved);
  }
}
