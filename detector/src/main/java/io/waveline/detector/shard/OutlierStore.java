package io.waveline.detector.shard;

import io.waveline.common.IpAddress;
import io.waveline.detector.rounds.OutlierFlow;
import io.waveline.detector.scoring.Severity;
import io.waveline.fabric.tracing.FlowBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A worker's outliers and the other records that it retains between two rounds, in pages. A page
 * has entries of the fields below, and apart from them their hops, each as 2 * hop + (1 if on the
 * ACK path).
 */
final class OutlierStore {
  static final int HASH = 0;
  static final int SOURCE_HOST = 1;
  static final int DESTINATION_HOST = 2;
  static final int PORTS = 3;

  /** The service port in the high half, then the flags and the level. */
  static final int ATTRIBUTES = 4;

  static final int END_OFFSET_MS = 5;
  static final int DURATION_MS_BITS = 6;
  static final int OCTETS_BITS = 7;
  static final int SIZE_COUNTER = 8;
  static final int LONG_COUNTER = 9;
  static final int SAMPLING_INTERVAL = 10;
  static final int CORRECTION = 11;
  static final int RESOLUTION_US = 12;
  static final int PACKETS = 13;
  static final int LOAD_BYTES_BITS = 14;

  /** The index after the entry's last hop, where the next entry's hops begin. */
  static final int END_HOP = 15;

  static final int ENTRY_LENGTH = 16;

  /** The halves of the source address and of the destination address. */
  static final int ADDRESSES_LENGTH = 4;

  private static final int LEVEL_BITS = 3;

  /** Holds a whole chunk, in less than half of the smallest region of the G1 collector. */
  private static final int PAGE_ENTRY_COUNT = 7 * FlowBatch.CAPACITY / 4;

  private static final int TYPICAL_HOP_COUNT = 10;

  private static final int PAGE_BYTES =
      PAGE_ENTRY_COUNT * (ENTRY_LENGTH + TYPICAL_HOP_COUNT) * Integer.BYTES;

  private static final int PAGE_ADDRESS_BYTES = PAGE_ENTRY_COUNT * ADDRESSES_LENGTH * Long.BYTES;

  /** The arrays are valid up to their ends. */
  static final class Page {
    final int[] entries = new int[PAGE_ENTRY_COUNT * ENTRY_LENGTH];
    int[] hops = new int[PAGE_ENTRY_COUNT * TYPICAL_HOP_COUNT];

    /** By entry; null if each host has one address. */
    long @Nullable [] addresses;

    int entryEnd;
    int hopEnd;
  }

  /** Receives the entry at {@code offset}, whose hops begin at {@code firstHop}. */
  interface Visitor {
    void visitEntry(Page page, int offset, int firstHop);
  }

  /** By level: the entries that are not masked. */
  final long[] unmaskedCounts = new long[Severity.LEVEL_COUNT];

  private final List<Page> pages = new ArrayList<>();

  private final Deque<Page> freePages;

  private final CounterPool pool;
  private final boolean storesAddresses;

  /** Takes each full page, which is then overwritten. Null while the pages are kept. */
  private @Nullable Consumer<Page> pageConsumer;

  OutlierStore(CounterPool pool, boolean storesAddresses) {
    this.storesAddresses = storesAddresses;
    this.pool = pool;
    freePages = pool.borrowPages();
  }

  /** Returns whether entries were discarded because the pool's limit was reached. */
  boolean hasOverflowed() {
    return pageConsumer != null;
  }

  /**
   * Returns the last page, after making room in it for the {@code entryCount} entries of a chunk.
   */
  Page reserveEntries(int entryCount) {
    if (pages.isEmpty()
        || pages.getLast().entryEnd / ENTRY_LENGTH + entryCount > PAGE_ENTRY_COUNT) {
      long pageBytes = (long) PAGE_BYTES + (storesAddresses ? PAGE_ADDRESS_BYTES : 0);
      if (pageConsumer == null && !pool.reserveBytes(this, (pages.size() + 1) * pageBytes)) {
        pageConsumer = _ -> {};
        pages.clear();
        freePages.clear();
      }
      if (pageConsumer != null && !pages.isEmpty()) {
        pageConsumer.accept(pages.getLast());
        freePages.push(pages.removeLast());
      }
      Page page = Objects.requireNonNullElseGet(freePages.poll(), Page::new);
      page.addresses =
          storesAddresses
              ? Objects.requireNonNullElseGet(
                  page.addresses, () -> new long[PAGE_ENTRY_COUNT * ADDRESSES_LENGTH])
              : null;
      page.entryEnd = 0;
      page.hopEnd = 0;
      pages.add(page);
    }
    return pages.getLast();
  }

  /** Empties the store, and returns the pages that it used to the pool. */
  void releasePages() {
    pool.returnPages(this, new ArrayDeque<>(pages));
    pages.clear();
  }

  /**
   * Visits the entries that have a hop whose bit is set in {@code hopBits}.
   *
   * @param rescan adds all entries again; it is run only after an overflow
   */
  void forEachCrossing(long[] hopBits, Visitor visitor, Runnable rescan) {
    Consumer<Page> pageVisitor = page -> visitPage(page, hopBits, visitor);
    if (hasOverflowed()) {
      pages.clear();
      pageConsumer = pageVisitor;
      rescan.run();
    }
    pages.forEach(pageVisitor);
  }

  private static void visitPage(Page page, long[] hopBits, Visitor visitor) {
    int offset = 0;
    for (int index = findHop(page, 0, hopBits);
        index < page.hopEnd;
        index = findHop(page, page.entries[offset + END_HOP], hopBits)) {
      while (page.entries[offset + END_HOP] <= index) {
        offset += ENTRY_LENGTH;
      }
      int firstHop = offset == 0 ? 0 : page.entries[offset - ENTRY_LENGTH + END_HOP];
      visitor.visitEntry(page, offset, firstHop);
    }
  }

  private static int findHop(Page page, int start, long[] hopBits) {
    int[] hops = page.hops;
    int index = start;
    while (index < page.hopEnd && !isSelectedHop(hops[index], hopBits)) {
      index++;
    }
    return index;
  }

  /** Returns whether an element of {@link Page#hops} has its bit set in {@code hopBits}. */
  static boolean isSelectedHop(int element, long[] hopBits) {
    return (hopBits[element >> 7] >>> (element >> 1) & 1) != 0;
  }

  /** {@code flags} are those of {@link OutlierFlow}. */
  static int packAttributes(int servicePort, int flags, int level) {
    return servicePort << 16 | flags << LEVEL_BITS | level;
  }

  static void setMasked(int[] entries, int offset) {
    entries[offset + ATTRIBUTES] |= OutlierFlow.MASKED << LEVEL_BITS;
  }

  static OutlierFlow.@Nullable Addresses getAddresses(Page page, int offset) {
    long[] halves = page.addresses;
    int index = offset / ENTRY_LENGTH * ADDRESSES_LENGTH;
    return halves == null
        ? null
        : new OutlierFlow.Addresses(
            new IpAddress(halves[index], halves[index + 1]),
            new IpAddress(halves[index + 2], halves[index + 3]));
  }

  static int getServicePort(int[] entries, int offset) {
    return entries[offset + ATTRIBUTES] >>> 16;
  }

  static boolean isMasked(int[] entries, int offset) {
    return (getFlags(entries, offset) & OutlierFlow.MASKED) != 0;
  }

  static int getFlags(int[] entries, int offset) {
    return (entries[offset + ATTRIBUTES] & 0xffff) >> LEVEL_BITS;
  }

  static int getLevel(int[] entries, int offset) {
    return entries[offset + ATTRIBUTES] & ((1 << LEVEL_BITS) - 1);
  }
}
