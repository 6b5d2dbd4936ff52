package io.waveline.detector.shard;

import io.waveline.fabric.Topology;
import io.waveline.fabric.tracing.FixedBundles;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The large arrays of workers, which those of later windows reuse, so that the garbage collector
 * does not copy them. A worker returns its link counters with its answer in the count round, and
 * its retained records with that in the evidence round. Thread-safe.
 */
public final class CounterPool {
  /** Three words of {@link HopCounters}, and a word of {@link HostProfileTable}. */
  private static final int BYTES_PER_HOP = 4 * Long.BYTES;

  /** Of {@link CableScan}, {@link HopReports} and {@link NamedCables}. */
  private static final int CABLE_BYTES_PER_DIRECTED_LINK = 2 * Long.BYTES + 3 * Integer.BYTES;

  private final IdleObjects<long[]> idleWords = new IdleObjects<>();

  private final IdleObjects<long[]> idleCableWords = new IdleObjects<>();
  private final IdleObjects<HopReports> idleReports = new IdleObjects<>();
  private final Deque<Deque<OutlierStore.Page>> idlePages = new ConcurrentLinkedDeque<>();

  /** The stores of abandoned workers leave this map when they are collected. */
  private final Map<OutlierStore, Long> reservedBytes = new WeakHashMap<>();

  private final long maxRetainedBytes;

  final TracerPool tracers = new TracerPool();

  /** Lets retained records take a quarter of the heap. */
  public CounterPool() {
    this(Runtime.getRuntime().maxMemory() / 4);
  }

  /**
   * A worker whose records would take the pool beyond {@code maxRetainedBytes} discards them, and
   * scans its messages again in the evidence round. Its answers stay the same.
   */
  public CounterPool(long maxRetainedBytes) {
    this.maxRetainedBytes = maxRetainedBytes;
  }

  /** Returns the size of the tables that one worker needs for a window, whatever its records. */
  public static long estimateTableBytes(Topology topology) {
    long cableBytes = topology.hasCableChoices() ? CABLE_BYTES_PER_DIRECTED_LINK : 0;
    return (long) BYTES_PER_HOP * new FixedBundles(topology).getEndHop()
        + cableBytes * topology.getDirectedLinkCount();
  }

  /** Returns a zeroed array of at least {@code wordCount} elements. */
  long[] borrowWords(int wordCount) {
    return borrowWords(idleWords, wordCount);
  }

  /** Like {@link #borrowWords(int)}, for {@link CableScan}. */
  long[] borrowCableWords(int wordCount) {
    return borrowWords(idleCableWords, wordCount);
  }

  private static long[] borrowWords(IdleObjects<long[]> idle, int wordCount) {
    long[] words = idle.pollObject();
    return words == null || words.length < wordCount ? new long[wordCount] : words;
  }

  /** All of {@code words} must be 0. */
  void returnWords(long[] words) {
    idleWords.addObject(words);
  }

  /** All of {@code words} must be 0. */
  void returnCableWords(long[] words) {
    idleCableWords.addObject(words);
  }

  HopReports borrowReports() {
    return Objects.requireNonNullElseGet(idleReports.pollObject(), HopReports::new);
  }

  void returnReports(HopReports reports) {
    reports.clearReports();
    idleReports.addObject(reports);
  }

  /** Returns the pages of one earlier worker. Those that the caller does not use are freed. */
  Deque<OutlierStore.Page> borrowPages() {
    return Objects.requireNonNullElseGet(idlePages.poll(), ArrayDeque::new);
  }

  /** Lets {@code store} keep {@code byteCount} bytes, or returns false and counts none for it. */
  synchronized boolean reserveBytes(OutlierStore store, long byteCount) {
    reservedBytes.remove(store);
    if (reservedBytes.values().stream().mapToLong(Long::longValue).sum() + byteCount
        > maxRetainedBytes) {
      return false;
    }
    reservedBytes.put(store, byteCount);
    return true;
  }

  synchronized void returnPages(OutlierStore store, Deque<OutlierStore.Page> pages) {
    reservedBytes.remove(store);
    idlePages.push(pages);
  }
}
