package io.waveline.storage.segment;

import io.waveline.common.InvalidInputException;
import io.waveline.runtime.Disk;
import io.waveline.runtime.Environment;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.segment.SegmentFile.Content;
import io.waveline.storage.segment.SegmentFile.Entry;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's segments of one kind, appended to a sequence of files. One write runs at a time, and
 * everything that arrives meanwhile shares the next sync. Retention removes whole files, oldest
 * first. A file with a segment of an uncommitted window stays until two further attempts have
 * started: by then it is mostly abandoned copies, which would otherwise fill the disk of a cluster
 * that keeps failing.
 */
final class SegmentLog {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentLog.class);
  private static final long MAX_FILE_BYTES = 64 << 20;
  private static final long MAX_RESERVED_BYTES = 16 << 20;
  private static final long MAX_QUEUED_BYTES =
      Math.min(192 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** Each limit spans at least this many files, which bounds the error of enforcing it. */
  private static final int MIN_FILE_COUNT = 16;

  /** An empty file that distinguishes a log without segments from an emptied directory. */
  private static final String INITIALIZED_NAME = "initialized";

  private record Append(Content content, Consumer<Boolean> onDone) {}

  private record Written(List<Entry> entries, long freeBytes) {}

  private record Scan(long scannedBytes, Set<Entry> unreadable) {}

  private static final class FileState {
    final SegmentFile file;
    final List<Entry> entries = new ArrayList<>();
    long size = SegmentFile.FIRST_ENTRY_OFFSET;
    long lastWindowMs = Long.MIN_VALUE;
    long attemptCountAtWrite;
    long maxSize;
    boolean isDamaged;
    long syncedBytes = SegmentFile.FIRST_ENTRY_OFFSET;

    FileState(SegmentFile file) {
      this.file = file;
    }

    SyncedLength getSyncedLength() {
      return new SyncedLength(file, syncedBytes);
    }
  }

  private final EventLoop loop;
  private final Disk disk;
  private final String directory;
  private final Retention retention;
  private final long maxBytes;
  private final LongSupplier nextWindowMs;
  private final List<FileState> files = new ArrayList<>();
  private final Map<SegmentId, Entry> entries = new LinkedHashMap<>();
  private final Set<SegmentId> unreadableIds = new HashSet<>();

  /** The entries behind a damaged header. Their content is readable until a restart. */
  private final Set<Entry> unscannedEntries = new HashSet<>();

  private final Set<SegmentId> duplicateFragmentIds = new HashSet<>();
  private final Deque<Append> queue = new ArrayDeque<>();

  /** The lengths of lost and shortened files. They stay stored until the loss is repaired. */
  private final List<SyncedLength> obsoleteLengths = new ArrayList<>();

  private final boolean incompleteAtStart;
  private Consumer<Boolean> onUnreadable = _ -> {};
  private @Nullable FileState openFile;
  private long attemptCount;
  private long lastDeletedWindowMs = Long.MIN_VALUE;
  private long nextFileNumber;
  private long queuedBytes;
  private long appendedBytes;
  private long storedBytes;
  private long freeBytes;
  private boolean writing;
  private boolean failing;
  private boolean initialized;
  private boolean hasUnsyncedNames;
  private boolean hasLostFiles;

  /** Scans the files; blocks. {@code nextWindowMs} is the first uncommitted window. */
  SegmentLog(
      Environment environment, SegmentKind kind, Retention retention, LongSupplier nextWindowMs)
      throws IOException {
    this.loop = environment.loop();
    this.disk = environment.disk();
    this.directory = kind.getDirectory();
    this.retention = retention;
    this.maxBytes = kind.computeSizeLimit(retention.maxBytes());
    this.nextWindowMs = nextWindowMs;
    this.freeBytes = disk.getFreeBytes();
    List<SegmentFile> presentFiles = SegmentFile.listFiles(disk, directory);
    for (SegmentFile file : presentFiles) {
      nextFileNumber = file.number() + 1;
      try {
        List<Entry> scanned = file.scanEntries();
        addEntries(addFile(file), scanned);
      } catch (InvalidInputException | IOException failure) {
        LOG.error("{} is ignored and left untouched: {}", file.getPath(), failure.getMessage());
      }
    }
    sortFiles();
    initialized = disk.exists(directory + "/" + INITIALIZED_NAME);
    hasLostFiles = loadSyncedLengths();
    incompleteAtStart = hasLostFiles || (!initialized && presentFiles.isEmpty());
  }

  /** Returns whether the scan lacked synced segments, or found a new or emptied directory. */
  boolean wasIncompleteAtStart() {
    return incompleteAtStart;
  }

  /**
   * Sets what to call when a segment becomes unreadable. It gets true if the segment was synced,
   * and false if it may be a torn write.
   */
  void setUnreadableListener(Consumer<Boolean> listener) {
    onUnreadable = listener;
  }

  boolean hasLostFiles() {
    return hasLostFiles;
  }

  /** Records that the lost segments were fetched again, so that a later start reports no loss. */
  void recordRepairedLoss() {
    if (initialized && obsoleteLengths.isEmpty()) {
      return;
    }
    List<SyncedLength> lengths = List.copyOf(obsoleteLengths);
    obsoleteLengths.clear();
    hasLostFiles = false;
    initialized = true;
    loop.runIo(
        () -> {
          disk.open(directory + "/" + INITIALIZED_NAME).close();
          for (SyncedLength length : lengths) {
            disk.delete(length.getPath());
          }
          disk.syncDirectory(directory);
        },
        () -> {},
        failure -> LOG.warn("cannot update {}: {}", directory, failure.toString()));
  }

  /** Makes the synced lengths of the writes since the last call durable. */
  void syncLengths() {
    if (hasUnsyncedNames) {
      hasUnsyncedNames = false;
      loop.runIo(
          () -> disk.syncDirectory(directory),
          () -> {},
          failure -> LOG.warn("cannot sync {}: {}", directory, failure.toString()));
    }
  }

  /** Passes true to {@code onDone} once the segment is synced, or false if it cannot be stored. */
  void append(Content content, Consumer<Boolean> onDone) {
    if (queuedBytes > MAX_QUEUED_BYTES || displacesNextWindow(content)) {
      loop.execute(() -> onDone.accept(false));
      return;
    }
    queue.add(new Append(content, onDone));
    queuedBytes += content.getLength();
    appendedBytes += content.getLength();
    writeQueue();
  }

  /**
   * Reads a segment. After a failure it counts as missing, so that repair replaces it, until a read
   * succeeds.
   */
  void read(SegmentId id, Consumer<Optional<byte[]>> onResult) {
    Entry entry = entries.get(id);
    if (entry == null) {
      loop.execute(() -> onResult.accept(Optional.empty()));
      return;
    }
    loop.offloadIo(
        () -> Optional.of(entry.file().readContent(entry)),
        content -> {
          unreadableIds.remove(id);
          onResult.accept(content);
        },
        failure -> {
          if (isCurrent(entry) && markUnreadable(entry)) {
            LOG.warn(
                "cannot read a segment of window {}: {}", id.windowStartMs(), failure.toString());
          }
          onResult.accept(Optional.empty());
        });
  }

  /** Returns 0 for a file that has expired. */
  long getFileBytes(SegmentFile file) {
    return files.stream()
        .filter(state -> state.file.equals(file))
        .mapToLong(state -> state.size)
        .sum();
  }

  List<SegmentFile> listFiles() {
    return files.stream().map(state -> state.file).toList();
  }

  /** Reads the headers and the segments of {@code file}, with the effect of {@link #read}. */
  void verifyFile(SegmentFile file, Runnable onFinished) {
    List<Entry> verified =
        files.stream()
            .filter(state -> state.file.equals(file))
            .flatMap(state -> state.entries.stream())
            .filter(this::isCurrent)
            .toList();
    loop.offloadIo(
        () -> new Scan(file.findScannedBytes(), Set.copyOf(file.findUnreadableEntries(verified))),
        scan -> {
          if (verified.stream().anyMatch(entry -> entry.getEndOffset() > scan.scannedBytes())) {
            closeDamagedFile(file);
          }
          int addedCount = 0;
          verified.forEach(unscannedEntries::remove);
          for (Entry entry : verified.stream().filter(this::isCurrent).toList()) {
            if (!scan.unreadable().contains(entry)) {
              if (entry.getEndOffset() > scan.scannedBytes()) {
                unscannedEntries.add(entry);
              }
              unreadableIds.remove(entry.id());
            } else if (markUnreadable(entry)) {
              addedCount++;
            }
          }
          if (addedCount > 0) {
            LOG.warn("{} has {} torn, corrupt or unreadable segments", file.getPath(), addedCount);
          }
          rewriteEntries(
              verified.stream().filter(unscannedEntries::contains).toList().iterator(), onFinished);
        },
        _ -> onFinished.run());
  }

  /** Appends the content of each entry again, so that a start finds it. */
  private void rewriteEntries(Iterator<Entry> remaining, Runnable onFinished) {
    if (!remaining.hasNext()) {
      onFinished.run();
      return;
    }
    SegmentId id = remaining.next().id();
    Runnable rewriteRest = () -> rewriteEntries(remaining, onFinished);
    read(
        id,
        content ->
            content.ifPresentOrElse(
                bytes -> append(new Content(id, List.of(bytes), 0), _ -> rewriteRest.run()),
                rewriteRest));
  }

  /** Returns whether a start would lose a segment that could not be written again. */
  boolean hasUnscannedSegments() {
    return unscannedEntries.stream().anyMatch(this::isCurrent);
  }

  /** A start would not find the entries that are appended behind a damaged header. */
  private void closeDamagedFile(SegmentFile file) {
    if (openFile != null && openFile.file.equals(file)) {
      openFile.isDamaged = true;
    }
  }

  /** Returns whether a retained copy is unreadable, or a lost file may have had one. */
  boolean hasDamage() {
    return hasLostFiles || unreadableIds.stream().anyMatch(id -> !isTooOld(id.windowStartMs()));
  }

  /** Returns false if {@code entry} was unreadable already. */
  private boolean markUnreadable(Entry entry) {
    if (!unreadableIds.add(entry.id())) {
      return false;
    }
    onUnreadable.accept(
        files.stream()
            .anyMatch(
                state ->
                    state.file.equals(entry.file()) && entry.getEndOffset() <= state.syncedBytes));
    return true;
  }

  /** Compares the scanned files with their synced lengths; returns whether a segment is lost. */
  private boolean loadSyncedLengths() throws IOException {
    Map<SegmentFile, FileState> statesByFile = new HashMap<>();
    files.forEach(state -> statesByFile.put(state.file, state));
    Set<SegmentFile> intactFiles = new HashSet<>();
    boolean hasLoss = false;
    for (SyncedLength length : SyncedLength.listLengths(disk, directory)) {
      nextFileNumber = Math.max(nextFileNumber, length.file().number() + 1);
      FileState state = statesByFile.get(length.file());
      long validBytes = state == null ? SegmentFile.FIRST_ENTRY_OFFSET : state.size;
      if (length.byteCount() > validBytes) {
        LOG.error(
            "{} is missing, truncated or corrupt: {} of {} synced bytes are valid; fetching its segments from peers",
            length.file().getPath(),
            state == null ? 0 : validBytes,
            length.byteCount());
        hasLoss = true;
        obsoleteLengths.add(length);
      } else if (state != null && intactFiles.add(state.file)) {
        state.syncedBytes = length.byteCount();
      } else {
        obsoleteLengths.add(length);
      }
    }
    // The other files are shortened, or from a release that stored no lengths.
    for (FileState state : files) {
      if (!intactFiles.contains(state.file)) {
        state.syncedBytes = state.size;
        hasUnsyncedNames = true;
        try {
          state.getSyncedLength().create();
        } catch (IOException failure) {
          LOG.warn("cannot create {}: {}", state.getSyncedLength().getPath(), failure.toString());
        }
      }
    }
    return hasLoss;
  }

  private boolean isCurrent(Entry entry) {
    return entry.equals(entries.get(entry.id()));
  }

  /** Returns the bytes that were appended since the last call. */
  long takeAppendedBytes() {
    long byteCount = appendedBytes;
    appendedBytes = 0;
    return byteCount;
  }

  void recordNewAttempt() {
    attemptCount++;
  }

  /** Returns the time from which no window is known to have lost a segment to retention. */
  long findRetainedFromMs() {
    if (files.size() == nextFileNumber) {
      // No file was ever deleted. The oldest window may be just the first since this node joined.
      return Long.MIN_VALUE;
    }
    // A restart forgets lastDeletedWindowMs.
    long oldestMs =
        entries.keySet().stream().mapToLong(SegmentId::windowStartMs).min().orElse(Long.MIN_VALUE);
    return Math.max(oldestMs, lastDeletedWindowMs + 1);
  }

  List<SegmentId> listSegments() {
    return listCopies().stream().map(ListedCopy::id).toList();
  }

  List<ListedCopy> listCopies() {
    return entries.values().stream()
        .filter(entry -> !unreadableIds.contains(entry.id()))
        .map(entry -> new ListedCopy(entry.id(), entry.fragmentIndex()))
        .toList();
  }

  /** Makes a local fragment that equals {@code peerCopy} count as missing. It stays readable. */
  void markIfDuplicate(ListedCopy peerCopy) {
    Entry entry = entries.get(peerCopy.id());
    if (entry != null
        && entry.fragmentIndex() != ListedCopy.NO_FRAGMENT
        && entry.fragmentIndex() == peerCopy.fragmentIndex()) {
      duplicateFragmentIds.add(entry.id());
    }
  }

  long getStoredBytes() {
    return storedBytes;
  }

  /**
   * Returns whether a copy is missing here, and would neither expire at once nor displace newer.
   */
  boolean needsCopy(SegmentId id) {
    boolean nearLimit =
        storedBytes > maxBytes - maxBytes / 4
            || freeBytes < retention.minFreeBytes() + 2 * getFileSizeLimit();
    FileState oldest = files.isEmpty() ? null : files.getFirst();
    return (!entries.containsKey(id)
            || unreadableIds.contains(id)
            || duplicateFragmentIds.contains(id))
        && !isTooOld(id.windowStartMs())
        && (!nearLimit || (oldest != null && id.windowStartMs() > oldest.lastWindowMs));
  }

  /** Returns whether the age or the size limit has reached the window on this node. */
  boolean isPastRetention(long windowStartMs) {
    return isTooOld(windowStartMs) || windowStartMs <= lastDeletedWindowMs;
  }

  /** Deletes the files that are beyond the retention limits. */
  void deleteExpiredFiles() {
    for (FileState file = takeExpiredFile(0); file != null; file = takeExpiredFile(0)) {
      freeBytes += file.size;
      String path = file.file.getPath();
      SyncedLength length = file.getSyncedLength();
      loop.runIo(
          () -> {
            length.delete();
            disk.delete(path);
          },
          () -> {},
          failure -> LOG.warn("cannot delete {}: {}", path, failure.toString()));
    }
  }

  /** Lists the directory, and passes whether it lacks a file that this log has not deleted. */
  void detectLostFiles(Consumer<Boolean> onResult) {
    List<FileState> lost = new ArrayList<>(files);
    lost.removeIf(file -> file.entries.isEmpty());
    if (lost.isEmpty()) {
      onResult.accept(false);
      return;
    }
    loop.offloadIo(
        () -> Set.copyOf(SegmentFile.listFiles(disk, directory)),
        present -> {
          lost.removeIf(
              file ->
                  present.contains(file.file)
                      || !files.contains(file)
                      || (writing && file.equals(openFile)));
          if (!lost.isEmpty()) {
            LOG.error(
                "{} files in {} have vanished; fetching them from peers", lost.size(), directory);
            hasLostFiles = true;
            lost.forEach(this::removeFile);
            lost.forEach(file -> obsoleteLengths.add(file.getSyncedLength()));
            if (lost.contains(openFile)) {
              openFile = null;
            }
          }
          onResult.accept(!lost.isEmpty());
        },
        failure -> {
          LOG.warn("cannot list {}: {}", directory, failure.toString());
          onResult.accept(false);
        });
  }

  /** Picks up space that other processes took or released while nothing was written. */
  void refreshFreeBytes() {
    loop.offloadIo(
        disk::getFreeBytes,
        measuredBytes -> {
          freeBytes = measuredBytes;
          deleteExpiredFiles();
        },
        failure -> LOG.warn("cannot measure the free disk space: {}", failure.toString()));
  }

  private void writeQueue() {
    if (writing || queue.isEmpty()) {
      return;
    }
    writing = true;
    boolean startsFile = openFile == null || isFull(openFile);
    if (startsFile) {
      sortFiles();
    }
    FileState recycled = startsFile ? takeExpiredFile(getFileSizeLimit()) : null;
    FileState target =
        startsFile || openFile == null
            ? addFile(new SegmentFile(disk, directory, nextFileNumber++))
            : openFile;
    openFile = target;
    if (startsFile) {
      target.maxSize = computeNewFileSizeLimit();
    }
    // A small file would hold the unused blocks of a large one until its windows are committed.
    boolean reusesBlocks = target.maxSize == getFileSizeLimit();
    List<Append> appends = takeAppends(target.maxSize - target.size);
    List<Content> contents = appends.stream().map(Append::content).toList();
    long offset = target.size;
    SyncedLength length = target.getSyncedLength();
    loop.offloadIo(
        () -> {
          if (recycled != null && reusesBlocks) {
            recycled.getSyncedLength().delete();
            length.create();
            target.file.recycle(recycled.file);
          } else if (startsFile) {
            if (recycled != null) {
              recycled.getSyncedLength().delete();
              disk.delete(recycled.file.getPath());
            }
            length.create();
            target.file.create();
          } else if (!disk.exists(target.file.getPath())) {
            throw new NoSuchFileException(target.file.getPath());
          }
          requireFreeSpace(target.file, offset, contents);
          Written written =
              new Written(target.file.writeEntries(offset, contents), disk.getFreeBytes());
          length.advanceTo(written.entries().getLast().getEndOffset());
          return written;
        },
        written -> {
          addEntries(target, written.entries());
          target.syncedBytes = target.size;
          hasUnsyncedNames = true;
          freeBytes = written.freeBytes();
          finishWrite(appends, true);
        },
        failure -> {
          if (!failing) {
            LOG.warn("cannot write {}: {}", target.file.getPath(), failure.toString());
          }
          // The state of a file after a failed sync is unknown, so it gets no further entries.
          openFile = null;
          refreshFreeBytes();
          finishWrite(appends, false);
        });
  }

  /**
   * Blocks. Segments can be deleted only after a commit, which needs space for the control log and
   * blobs, so they must not fill the disk.
   */
  private void requireFreeSpace(SegmentFile file, long offset, List<Content> contents)
      throws IOException {
    long reservedBytes = Math.min(retention.minFreeBytes() / 8, MAX_RESERVED_BYTES);
    if (reservedBytes == 0) {
      return;
    }
    long addedBytes =
        contents.stream()
            .mapToLong(content -> SegmentFile.HEADER_BYTES + content.getLength())
            .sum();
    long growthBytes = offset + addedBytes - disk.getSize(file.getPath());
    if (growthBytes > 0 && disk.getFreeBytes() - growthBytes < reservedBytes) {
      throw new IOException(
          "the disk's last " + reservedBytes + " free bytes are reserved for the control log");
    }
  }

  /**
   * Windows commit in order. On a nearly full disk, later ones therefore leave as much space free
   * as the uncommitted ones take, or none could be completed.
   */
  private boolean displacesNextWindow(Content content) {
    long nextMs = nextWindowMs.getAsLong();
    long pendingBytes = queuedBytes + content.getLength();
    if (nextMs == Long.MIN_VALUE
        || content.id().windowStartMs() <= nextMs
        || retention.minFreeBytes() == 0
        || freeBytes - pendingBytes >= retention.minFreeBytes()) {
      return false;
    }
    long uncommittedBytes =
        files.stream()
            .filter(file -> file.lastWindowMs >= nextMs)
            .flatMap(file -> file.entries.stream())
            .filter(entry -> entry.id().windowStartMs() >= nextMs)
            .mapToLong(Entry::length)
            .sum();
    return uncommittedBytes + pendingBytes > freeBytes - pendingBytes;
  }

  private List<Append> takeAppends(long availableBytes) {
    List<Append> appends = new ArrayList<>();
    do {
      appends.add(queue.remove());
      availableBytes -= appends.getLast().content().getLength();
    } while (!queue.isEmpty() && availableBytes > 0);
    return appends;
  }

  private void finishWrite(List<Append> appends, boolean succeeded) {
    writing = false;
    failing = !succeeded;
    appends.forEach(append -> queuedBytes -= append.content().getLength());
    writeQueue();
    appends.forEach(append -> append.onDone().accept(succeeded));
  }

  /** Repair writes old windows after new ones, so the order of creation is not that of age. */
  private void sortFiles() {
    files.sort(Comparator.comparingLong(file -> file.lastWindowMs));
  }

  private FileState addFile(SegmentFile file) {
    files.add(new FileState(file));
    storedBytes += SegmentFile.FIRST_ENTRY_OFFSET;
    return files.getLast();
  }

  private void addEntries(FileState file, List<Entry> added) {
    file.attemptCountAtWrite = attemptCount;
    for (Entry entry : added) {
      entries.put(entry.id(), entry);
      unreadableIds.remove(entry.id());
      duplicateFragmentIds.remove(entry.id());
      file.entries.add(entry);
      file.lastWindowMs = Math.max(file.lastWindowMs, entry.id().windowStartMs());
      file.size += SegmentFile.HEADER_BYTES + entry.length();
      storedBytes += SegmentFile.HEADER_BYTES + entry.length();
    }
  }

  /** Removes the oldest file that must go, if any, to leave room for {@code reservedBytes}. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable FileState takeExpiredFile(long reservedBytes) {
    boolean overLimit =
        storedBytes + reservedBytes > maxBytes
            || freeBytes - reservedBytes < retention.minFreeBytes();
    for (FileState file : files) {
      if (file != openFile
          && (file.entries.isEmpty()
              || isTooOld(file.lastWindowMs)
              || (overLimit && !isAwaitingCommit(file)))) {
        removeFile(file);
        lastDeletedWindowMs = Math.max(lastDeletedWindowMs, file.lastWindowMs);
        return file;
      }
    }
    return null;
  }

  private void removeFile(FileState file) {
    files.remove(file);
    file.entries.forEach(entry -> entries.remove(entry.id(), entry));
    file.entries.forEach(unscannedEntries::remove);
    unreadableIds.retainAll(entries.keySet());
    duplicateFragmentIds.retainAll(entries.keySet());
    storedBytes -= file.size;
  }

  private boolean isAwaitingCommit(FileState file) {
    return file.lastWindowMs >= nextWindowMs.getAsLong()
        && attemptCount - file.attemptCountAtWrite < 2;
  }

  private boolean isTooOld(long windowStartMs) {
    return windowStartMs + retention.maxAgeMs() < nextWindowMs.getAsLong();
  }

  private boolean isFull(FileState file) {
    return file.isDamaged
        || file.size >= file.maxSize
        || (!file.entries.isEmpty()
            && file.lastWindowMs - file.entries.getFirst().id().windowStartMs()
                >= retention.maxAgeMs() / MIN_FILE_COUNT);
  }

  /** Committed windows that share a file with the next one must not take the space it needs. */
  private long computeNewFileSizeLimit() {
    return retention.minFreeBytes() == 0
        ? getFileSizeLimit()
        : Math.min(getFileSizeLimit(), freeBytes / 8);
  }

  private long getFileSizeLimit() {
    return Math.min(MAX_FILE_BYTES, maxBytes / MIN_FILE_COUNT);
  }
}
