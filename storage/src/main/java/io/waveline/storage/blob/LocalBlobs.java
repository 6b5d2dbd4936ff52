package io.waveline.storage.blob;

import io.waveline.common.ContentHash;
import io.waveline.consensus.Lease;
import io.waveline.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's blobs and their leases. Writes and deletions run one group at a time, so they cannot
 * race, and the writes of a group share one directory sync.
 */
final class LocalBlobs {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalBlobs.class);
  private static final long MAX_QUEUED_BYTES =
      Math.min(240 << 20, Runtime.getRuntime().maxMemory() / 16);
  private static final long UNKNOWN_EXPIRY = -1;

  private enum Condition {
    /** Found at start-up, and not read since. */
    UNVERIFIED,
    VALID,
    /** The last read failed, and the next may succeed. */
    UNREADABLE,
    /** Not written yet, or found damaged. */
    INVALID
  }

  private static final class Entry {
    long size;
    long expiryLogTimeMs;
    Condition condition = Condition.INVALID;
  }

  private final EventLoop loop;
  private final BlobFiles files;
  private final NavigableMap<ContentHash, Entry> entries = new TreeMap<>();
  private Map<ContentHash, byte[]> queuedWrites = new LinkedHashMap<>();
  private Map<ContentHash, byte[]> activeWrites = Map.of();
  private List<ContentHash> queuedDeletions = new ArrayList<>();
  private List<Consumer<Boolean>> queuedCallbacks = new ArrayList<>();
  private @Nullable ContentHash lastScrubbed;
  private long queuedBytes;
  private boolean active;
  private boolean failing;

  LocalBlobs(EventLoop loop, BlobFiles files) throws IOException {
    this.loop = loop;
    this.files = files;
    files
        .listSizes()
        .forEach(
            (hash, size) -> {
              Entry entry = entries.computeIfAbsent(hash, _ -> new Entry());
              entry.size = size;
              entry.expiryLogTimeMs = UNKNOWN_EXPIRY;
              entry.condition = Condition.UNVERIFIED;
            });
  }

  boolean isValid(ContentHash hash) {
    Entry entry = entries.get(hash);
    return entry != null && entry.condition == Condition.VALID;
  }

  boolean hasFile(ContentHash hash) {
    Entry entry = entries.get(hash);
    return entry != null
        && entry.condition != Condition.INVALID
        && entry.condition != Condition.UNREADABLE;
  }

  boolean hasEntry(ContentHash hash) {
    return entries.containsKey(hash);
  }

  long getStoredBytes() {
    return entries.values().stream().mapToLong(entry -> entry.size).sum();
  }

  /** Stores blobs at least until {@code lease} expires; reports whether all were synced. */
  void write(Map<ContentHash, byte[]> blobs, Lease lease, Consumer<Boolean> onFinished) {
    if (queuedBytes > MAX_QUEUED_BYTES) {
      loop.execute(() -> onFinished.accept(false));
      return;
    }
    blobs.forEach(
        (hash, content) -> {
          Entry entry = entries.computeIfAbsent(hash, _ -> new Entry());
          entry.size = content.length;
          if (entry.expiryLogTimeMs != UNKNOWN_EXPIRY) {
            entry.expiryLogTimeMs = Math.max(entry.expiryLogTimeMs, lease.expiryLogTimeMs());
          }
          queuedWrites.put(hash, content);
          queuedBytes += content.length;
        });
    queuedCallbacks.add(onFinished);
    startNextGroup();
  }

  /** Runs {@code action} in a later task, when the writes requested so far have ended. */
  void runAfterWrites(Runnable action) {
    queuedCallbacks.add(_ -> action.run());
    startNextGroup();
  }

  void read(ContentHash hash, Consumer<Optional<byte[]>> onFinished) {
    byte[] unwritten = queuedWrites.getOrDefault(hash, activeWrites.get(hash));
    Entry entry = entries.get(hash);
    if (unwritten != null || entry == null || entry.condition == Condition.INVALID) {
      loop.execute(() -> onFinished.accept(Optional.ofNullable(unwritten)));
      return;
    }
    Consumer<Optional<byte[]>> onRead =
        content -> {
          entry.condition = content.isPresent() ? Condition.VALID : Condition.INVALID;
          onFinished.accept(content);
        };
    loop.offloadIo(
        () -> files.read(hash),
        onRead,
        _ -> {
          entry.condition = Condition.UNREADABLE;
          onFinished.accept(Optional.empty());
        });
  }

  /** Lists the directory, and passes whether it lacks a file that this store has not deleted. */
  void detectLostFiles(Consumer<Boolean> onResult) {
    Map<ContentHash, Entry> lost = new HashMap<>(entries);
    lost.keySet().removeIf(hash -> !hasFile(hash));
    if (lost.isEmpty()) {
      onResult.accept(false);
      return;
    }
    loop.offloadIo(
        files::listHashes,
        hashes -> {
          hashes.forEach(lost::remove);
          lost.entrySet().retainAll(entries.entrySet());
          if (!lost.isEmpty()) {
            LOGGER.error("{} blob files have vanished; fetching them from peers", lost.size());
            lost.values().forEach(entry -> entry.condition = Condition.UNREADABLE);
          }
          onResult.accept(!lost.isEmpty());
        },
        failure -> {
          LOGGER.warn("cannot list the blob files: {}", failure.toString());
          onResult.accept(false);
        });
  }

  /** Reads the stored ones of {@code hashes}, and passes whether any is damaged and not deleted. */
  void detectDamagedFiles(Collection<ContentHash> hashes, Consumer<Boolean> onResult) {
    verifyNextFile(hashes.stream().filter(this::hasEntry).toList().iterator(), false, onResult);
  }

  private void verifyNextFile(
      Iterator<ContentHash> hashes, boolean hasDamage, Consumer<Boolean> onResult) {
    if (!hashes.hasNext()) {
      onResult.accept(hasDamage);
      return;
    }
    ContentHash hash = hashes.next();
    read(
        hash,
        content ->
            verifyNextFile(hashes, hasDamage || (content.isEmpty() && hasEntry(hash)), onResult));
  }

  /** Verifies the next file in turn, so that damage is found and repaired before it is read. */
  void scrubNextFile() {
    ContentHash next = lastScrubbed == null ? null : entries.higherKey(lastScrubbed);
    lastScrubbed = next != null || entries.isEmpty() ? next : entries.firstKey();
    if (lastScrubbed != null) {
      read(lastScrubbed, _ -> {});
    }
  }

  /**
   * Deletes the blobs that are neither retained nor leased at {@code logTimeMs}. A lease from
   * before the restart is unknown, but ends no later than {@code longestLease}.
   */
  void collectGarbage(Set<ContentHash> retained, long logTimeMs, Lease longestLease) {
    for (ContentHash hash : List.copyOf(entries.keySet())) {
      Entry entry = entries.get(hash);
      if (entry == null || queuedWrites.containsKey(hash) || activeWrites.containsKey(hash)) {
        continue;
      }
      if (entry.expiryLogTimeMs == UNKNOWN_EXPIRY) {
        entry.expiryLogTimeMs = longestLease.expiryLogTimeMs();
      } else if (entry.expiryLogTimeMs < logTimeMs && !retained.contains(hash)) {
        entries.remove(hash);
        queuedDeletions.add(hash);
      }
    }
    startNextGroup();
  }

  private void startNextGroup() {
    if (active || (queuedCallbacks.isEmpty() && queuedDeletions.isEmpty())) {
      return;
    }
    Map<ContentHash, byte[]> writes = queuedWrites;
    List<ContentHash> deletions = queuedDeletions;
    List<Consumer<Boolean>> callbacks = queuedCallbacks;
    queuedWrites = new LinkedHashMap<>();
    queuedDeletions = new ArrayList<>();
    queuedCallbacks = new ArrayList<>();
    queuedBytes = 0;
    activeWrites = writes;
    active = true;
    loop.runIo(
        () -> {
          for (ContentHash hash : deletions) {
            files.delete(hash);
          }
          if (!writes.isEmpty()) {
            files.write(writes);
          }
        },
        () -> finishGroup(callbacks, true),
        failure -> {
          if (!failing) {
            LOGGER.error("cannot write blobs: {}", failure.toString());
          }
          finishGroup(callbacks, false);
        });
  }

  private void finishGroup(List<Consumer<Boolean>> callbacks, boolean synced) {
    for (ContentHash hash : activeWrites.keySet()) {
      Entry entry = entries.get(hash);
      if (synced && entry != null) {
        entry.condition = Condition.VALID;
      }
    }
    failing = !synced;
    activeWrites = Map.of();
    active = false;
    startNextGroup();
    callbacks.forEach(callback -> callback.accept(synced));
  }
}
