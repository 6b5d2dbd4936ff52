package io.waveline.relay;

import io.waveline.common.InvalidInputException;
import io.waveline.common.Windows;
import io.waveline.protocol.Frame;
import io.waveline.protocol.SkippedSpan;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.runtime.Disk;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bounded queue of chunks in append-only files, for one writer and one reader. A file is deleted
 * or reused when all its messages have an outcome, and deleted, oldest first, to stay within the
 * bound. After a restart the remaining files are read again. While the disk refuses writes or is
 * stalled, chunks pass through memory, and are written as soon as it accepts them again. A failed
 * read leaves the reader at its position.
 */
final class Spool {
  static final String DIRECTORY = "spool";

  private static final Logger LOGGER = LoggerFactory.getLogger(Spool.class);
  private static final Pattern FILE_NAME = Pattern.compile("[0-9]{18}");
  private static final long MAX_FILE_BYTES = 64 << 20;
  private static final long MAX_MEMORY_BYTES = 32 << 20;
  private static final long MAX_CACHED_BYTES = 16 << 20;
  private static final int MIN_FILE_COUNT = 16;
  private static final long WRITE_TIMEOUT_MS = 2_000;
  private static final long MAX_WRITE_BYTES = 4 << 20;
  private static final long MIN_SEPARATE_WRITE_BYTES = 128 << 10;
  private static final long STALL_CHECK_INTERVAL_MS = 20;
  private static final int CLOSE_WRITE_ATTEMPTS = 3;

  /** A file that the reader has finished is sealed after this many chunks, so that it can go. */
  private static final int CHUNKS_PER_FILE = 100;

  private static final class SpoolFile {
    final String path;
    final SpoolFileSummary summary = new SpoolFileSummary();
    long size;
    long readPosition;
    long lastExportTimeMs = Frame.NO_TIME;
    long previousExportTimeMs = Frame.NO_TIME;
    int chunkCount;
    boolean precedesClockStep;

    /** Whether it was a spare file, so that earlier chunks follow its end until it is truncated. */
    boolean isReused;

    /** Whether {@link #sync} has yet to close it. */
    boolean isOpen;

    /**
     * The chunks from {@link #readPosition} on, as far as the reader was close behind their write.
     */
    final Deque<SpoolChunk> cachedChunks = new ArrayDeque<>();

    SpoolFile(String path, long size) {
      this.path = path;
      this.size = size;
    }
  }

  private record OpenFile(SpoolFile file, Disk.File handle) {}

  private final Disk disk;
  private final DiskWorker worker = new DiskWorker(WRITE_TIMEOUT_MS);
  private final long maxBytes;
  private final SkippedArchive archive;
  private final SpareFiles spares;
  private final Deque<SpoolFile> readFiles = new ArrayDeque<>();
  private final Deque<SpoolFile> unreadFiles = new ArrayDeque<>();
  private final Deque<SpoolChunk> memoryChunks = new ArrayDeque<>();

  /** Precede {@link #memoryChunks}; retained until they are resolved or written. */
  private final Deque<SpoolChunk> readMemoryChunks = new ArrayDeque<>();

  /** By the window of their last message: read chunks that only the sender still has. */
  private final NavigableMap<Long, Long> evictedBytesByWindow = new TreeMap<>();

  private final List<OpenFile> sealedFiles = new ArrayList<>();
  private @Nullable OpenFile output;
  private @Nullable SpoolFile failingFile;
  private long reservedBytes;
  private long nextFileNumber;
  private long diskBytes;
  private long memoryBytes;
  private long deferredBytes;
  private long writeDurationMs;
  private long droppedBytes;
  private long firstUnsyncedFileNumber;
  private boolean isWriteFailing;
  private boolean isWriteTimedOut;
  private boolean isReaderStopped;
  private int readFailureCount;

  Spool(Disk disk, long maxBytes) throws IOException {
    this(disk, maxBytes, 0, true);
  }

  /**
   * Unless {@code mayBeNewer}, a file of an unknown version is skipped as damaged.
   *
   * @param reservedBytes the disk counts as full when a write would leave less than this free, and
   *     less than the spool's own size
   */
  Spool(Disk disk, long maxBytes, long reservedBytes, boolean mayBeNewer) throws IOException {
    this.reservedBytes = reservedBytes;
    this.disk = disk;
    this.maxBytes = maxBytes;
    archive = new SkippedArchive(disk, worker);
    spares = new SpareFiles(disk, worker);
    for (String name : disk.list(DIRECTORY)) {
      if (FILE_NAME.matcher(name).matches()) {
        String path = DIRECTORY + "/" + name;
        if (mayBeNewer) {
          requireKnownVersion(path);
        }
        unreadFiles.add(new SpoolFile(path, disk.getSize(path)));
        diskBytes += unreadFiles.getLast().size;
        nextFileNumber = Long.parseLong(name) + 1;
      }
    }
  }

  /**
   * Blocks if the disk is stalled and the memory is full of chunks that the reader has not had. The
   * write may wait for {@link #writeDeferredChunks}, so that queued chunks share one.
   */
  synchronized void appendDeferred(SpoolChunk chunk) {
    memoryChunks.add(chunk);
    memoryBytes += chunk.length();
    deferredBytes += chunk.length();
    if (deferredBytes > MAX_MEMORY_BYTES / 2) {
      writeDeferredChunks();
    }
    while (memoryBytes > MAX_MEMORY_BYTES) {
      if (!readMemoryChunks.isEmpty()) {
        SpoolChunk oldest = readMemoryChunks.removeFirst();
        recordEviction(oldest.getLastExportTimeMs(), releaseChunk(oldest));
      } else if (canAwaitDisk() && awaitReaderOrDisk()) {
        writeMemoryChunks();
      } else {
        droppedBytes += releaseChunk(memoryChunks.removeFirst());
      }
    }
    notifyAll();
  }

  synchronized void append(SpoolChunk chunk) {
    appendDeferred(chunk);
    writeDeferredChunks();
  }

  /** Writes the chunks that were appended since the last write. */
  synchronized void writeDeferredChunks() {
    if (deferredBytes == 0) {
      return;
    }
    if (writeDurationMs > STALL_CHECK_INTERVAL_MS) {
      // Consecutive slow writes would keep the lock from the reader.
      var _ = awaitReaderOrDisk();
    }
    writeMemoryChunks();
  }

  /** Returns the next chunk, or null after {@link #stopReader} or a failed read. */
  synchronized @Nullable SpoolChunk awaitChunk() throws InterruptedException {
    while (!isReaderStopped) {
      SpoolChunk chunk = poll();
      if (chunk != null || readFailureCount > 0) {
        return chunk;
      }
      wait();
    }
    return null;
  }

  synchronized void stopReader() {
    isReaderStopped = true;
    notifyAll();
  }

  /** Returns null at the end of the spool, and if the read fails. The next call repeats it. */
  synchronized @Nullable SpoolChunk poll() {
    int previousFailureCount = readFailureCount;
    readFailureCount = 0;
    while (!unreadFiles.isEmpty()) {
      SpoolFile file = unreadFiles.getFirst();
      if (file.readPosition < file.size) {
        try {
          SpoolChunk chunk = readChunk(file);
          if (chunk != null) {
            return chunk;
          }
          file.readPosition = file.size;
        } catch (CorruptChunkException | NoSuchFileException failure) {
          skipRemainder(file, failure.toString());
        } catch (IOException failure) {
          if (previousFailureCount == 0) {
            LOGGER.warn("cannot read {}; retrying: {}", file.path, failure.toString());
          }
          readFailureCount = file.equals(failingFile) ? previousFailureCount + 1 : 1;
          failingFile = file;
          return null;
        }
      } else if (isOutput(file) && file.chunkCount < CHUNKS_PER_FILE) {
        break;
      } else {
        sealIfOutput(file);
        readFiles.add(unreadFiles.removeFirst());
      }
    }
    SpoolChunk chunk = memoryChunks.pollFirst();
    if (chunk != null) {
      readMemoryChunks.add(chunk);
    }
    return chunk;
  }

  /** Returns how many consecutive reads of one chunk have failed. */
  synchronized int getReadFailureCount() {
    return readFailureCount;
  }

  /**
   * Passes over the rest of the file whose read has failed. It is kept for the next start until the
   * windows up to {@code nowMs} are resolved.
   */
  synchronized void skipUnreadableFile(long nowMs) {
    SpoolFile file = unreadFiles.peekFirst();
    if (file != null && file.equals(failingFile)) {
      sealIfOutput(file);
      skipRemainder(file, readFailureCount + " consecutive reads have failed");
      file.lastExportTimeMs = Math.max(file.lastExportTimeMs, nowMs);
    }
  }

  /**
   * Passes over the next files if all their messages are skipped, and adds these to {@code counts}.
   */
  synchronized void skipFiles(OutcomeCounts counts) {
    while (!unreadFiles.isEmpty()) {
      SpoolFile file = unreadFiles.getFirst();
      SpoolFileSummary summary = file.summary;
      if (file.readPosition == file.size && !isOutput(file)) {
        readFiles.add(unreadFiles.removeFirst());
        continue;
      }
      if (file.readPosition > 0
          || isOutput(file)
          || summary.byteCount < file.size
          || !archive.isSkipped(summary.firstExportTimeMs, summary.lastExportTimeMs)) {
        return;
      }
      counts.add(
          OutcomeCounts.getStatus(Frame.Outcome.SKIPPED),
          summary.messageCount,
          summary.recordCount);
      file.readPosition = file.size;
      file.cachedChunks.clear();
      file.lastExportTimeMs = summary.lastExportTimeMs;
      readFiles.add(unreadFiles.removeFirst());
    }
  }

  /** Lets the file of the chunk that was read last be deleted without that chunk's outcome. */
  synchronized void discardLastChunk() {
    SpoolFile file = unreadFiles.peekFirst();
    if (!readMemoryChunks.isEmpty()) {
      releaseChunk(readMemoryChunks.removeLast());
    } else if (file != null) {
      file.lastExportTimeMs = file.previousExportTimeMs;
    }
  }

  /** Separates the chunks so far from those that the stepped clock will date. */
  synchronized void markClockStep() {
    writeMemoryChunks();
    sealOutput();
    Stream.concat(readFiles.stream(), unreadFiles.stream())
        .forEach(file -> file.precedesClockStep = true);
  }

  synchronized boolean isLastChunkBeforeClockStep() {
    return !unreadFiles.isEmpty() && unreadFiles.getFirst().precedesClockStep;
  }

  /** Makes the reader start again at the oldest file, as after a restart. */
  synchronized void rewindReader() {
    while (!readMemoryChunks.isEmpty()) {
      memoryChunks.addFirst(readMemoryChunks.removeLast());
    }
    while (!readFiles.isEmpty()) {
      unreadFiles.addFirst(readFiles.removeLast());
    }
    for (SpoolFile file : unreadFiles) {
      file.readPosition = 0;
      file.cachedChunks.clear();
      file.lastExportTimeMs = Frame.NO_TIME;
    }
  }

  /**
   * Deletes the files that were read and hold only messages from before {@code resolvedMs}. Those
   * with skipped messages move to the archive.
   */
  synchronized void deleteResolvedFiles(long resolvedMs) throws IOException {
    evictedBytesByWindow.headMap(resolvedMs).clear();
    while (!readMemoryChunks.isEmpty()
        && readMemoryChunks.getFirst().getLastExportTimeMs() < resolvedMs) {
      releaseChunk(readMemoryChunks.removeFirst());
    }
    while (!readFiles.isEmpty() && readFiles.getFirst().lastExportTimeMs < resolvedMs) {
      SpoolFile file = readFiles.getFirst();
      SkippedSpan span =
          file.summary.messageCount == 0
              ? null
              : archive.findOverlap(file.summary.firstExportTimeMs, file.summary.lastExportTimeMs);
      if (span != null) {
        archive.moveFile(file.path, file.size, span);
        diskBytes -= readFiles.removeFirst().size;
      } else if (!file.isOpen
          && !isWriteFailing
          // A growing spool uses up the spare files long before it reaches its bound.
          && spares.addFile(file.path, file.size, maxBytes / 2 - diskBytes - getArchivedBytes())) {
        diskBytes -= readFiles.removeFirst().size;
      } else {
        deleteOldestFile(readFiles);
      }
    }
  }

  /** Makes appended chunks durable without blocking the writer. Calls must not overlap. */
  void sync() throws IOException {
    List<OpenFile> sealed;
    OpenFile current;
    long fileNumber;
    long spareCount;
    boolean hasUnsyncedName;
    synchronized (this) {
      sealed = List.copyOf(sealedFiles);
      current = output;
      fileNumber = nextFileNumber;
      spareCount = spares.getAddedCount();
      hasUnsyncedName = fileNumber > firstUnsyncedFileNumber || spares.hasUnsyncedName();
    }
    for (OpenFile opened : sealed) {
      // After a failure the remaining files wait for the next call. A failed sync is not repeated,
      // because the kernel has discarded the file's dirty pages.
      synchronized (this) {
        sealedFiles.removeFirst();
      }
      try (Disk.File handle = opened.handle()) {
        handle.sync();
        if (opened.file().isReused) {
          handle.truncate(opened.file().size);
        }
      }
      synchronized (this) {
        opened.file().isOpen = false;
      }
    }
    if (current != null) {
      current.handle().sync();
    }
    if (hasUnsyncedName) {
      disk.syncDirectory(DIRECTORY);
      firstUnsyncedFileNumber = fileNumber;
      synchronized (this) {
        spares.markNamesSynced(spareCount);
      }
    }
  }

  /** Syncs and closes the file that is being written. */
  void close() throws IOException {
    synchronized (this) {
      if (memoryBytes > 0) {
        worker.disableTimeout();
      }
      // The memory is about to be lost, which justifies a part of the reserve.
      reservedBytes /= 2;
      for (int attempt = 0; attempt < CLOSE_WRITE_ATTEMPTS; attempt++) {
        writeMemoryChunks();
      }
      while (canAwaitDisk() && memoryBytes > 0 && awaitReaderOrDisk()) {
        writeMemoryChunks();
      }
      long evictedBytes = evictedBytesByWindow.values().stream().mapToLong(Long::longValue).sum();
      evictedBytesByWindow.clear();
      if (evictedBytes > 0) {
        LOGGER.warn("dropping {} unacknowledged bytes that exceeded the spool", evictedBytes);
        droppedBytes += evictedBytes;
      }
      long unwrittenBytes =
          Stream.concat(readMemoryChunks.stream(), memoryChunks.stream())
              .filter(chunk -> chunk.messageCount() > 0)
              .mapToLong(SpoolChunk::length)
              .sum();
      if (unwrittenBytes > 0) {
        LOGGER.warn("dropping {} bytes that the spool's disk does not accept", unwrittenBytes);
        droppedBytes += unwrittenBytes;
      }
      sealOutput();
    }
    sync();
    synchronized (this) {
      spares.deleteAll();
    }
  }

  synchronized long getSizeBytes() {
    return diskBytes + memoryBytes;
  }

  synchronized long getArchivedBytes() {
    return archive.getSizeBytes();
  }

  SkippedArchive getArchive() {
    return archive;
  }

  synchronized long getDroppedBytes() {
    return droppedBytes;
  }

  /** Returns false if the thread is interrupted. */
  @SuppressWarnings("WaitNotInLoop") // The callers loop.
  private boolean awaitReaderOrDisk() {
    notifyAll();
    try {
      wait(STALL_CHECK_INTERVAL_MS);
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private boolean canAwaitDisk() {
    return !isWriteFailing || isWriteTimedOut;
  }

  /** Leaves the chunks in memory that a slow disk has not taken within the write timeout. */
  private void writeMemoryChunks() {
    long startNs = System.nanoTime();
    deferredBytes = 0;
    writeDurationMs = 0;
    while (memoryBytes > 0 && writeDurationMs < WRITE_TIMEOUT_MS) {
      List<SpoolChunk> chunks = selectNextWrite();
      if (!tryWrite(chunks)) {
        return;
      }
      for (SpoolChunk chunk : chunks) {
        if (readMemoryChunks.isEmpty()) {
          releaseChunk(memoryChunks.removeFirst());
        } else {
          releaseChunk(readMemoryChunks.removeFirst());
          // The reader has had this chunk and all before it.
          if (unreadFiles.getLast().cachedChunks.isEmpty()) {
            unreadFiles.getLast().cachedChunks.add(chunk);
          }
          var _ = poll();
        }
      }
      writeDurationMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
    }
  }

  private List<SpoolChunk> selectNextWrite() {
    List<SpoolChunk> chunks = new ArrayList<>();
    long remainingBytes = Math.min(MAX_WRITE_BYTES, maxBytes / MIN_FILE_COUNT);
    for (Deque<SpoolChunk> queue : List.of(readMemoryChunks, memoryChunks)) {
      for (SpoolChunk chunk : queue) {
        remainingBytes -= chunk.length();
        if (remainingBytes < 0 && !chunks.isEmpty()) {
          return chunks;
        }
        chunks.add(chunk);
      }
    }
    return chunks;
  }

  /** Small chunks share a system call, and large ones are not copied. */
  private static void writeChunks(
      Disk.File file, long position, List<SpoolChunk> chunks, int length) throws IOException {
    if (length / chunks.size() < MIN_SEPARATE_WRITE_BYTES) {
      ByteBuffer buffer = ByteBuffer.allocate(length);
      chunks.forEach(chunk -> buffer.put(chunk.data(), 0, chunk.length()));
      file.write(position, buffer.array(), 0, length);
      return;
    }
    for (SpoolChunk chunk : chunks) {
      file.write(position, chunk.data(), 0, chunk.length());
      position += chunk.length();
    }
  }

  private boolean tryWrite(List<SpoolChunk> chunks) {
    int length = chunks.stream().mapToInt(SpoolChunk::length).sum();
    try {
      if (output != null
          && output.file().size >= Math.min(MAX_FILE_BYTES, maxBytes / MIN_FILE_COUNT)) {
        sealOutput();
      }
      if (isWriteFailing) {
        spares.deleteAll();
      }
      long requiredFreeBytes = length + Math.min(reservedBytes, diskBytes);
      archive.shrinkTo(
          // A full disk may be why the last write failed.
          isWriteFailing
                  && archive.getSizeBytes() > 0
                  && worker.runWork(disk::getFreeBytes) < requiredFreeBytes
              ? archive.getSizeBytes() - length
              : maxBytes - diskBytes - length);
      while (diskBytes + length > maxBytes && diskBytes > 0) {
        Deque<SpoolFile> files = readFiles.isEmpty() ? unreadFiles : readFiles;
        SpoolFile oldest = files.getFirst();
        deleteOldestFile(files);
        recordEviction(oldest.lastExportTimeMs, oldest.readPosition);
      }
      if (requiredFreeBytes > length && worker.runWork(disk::getFreeBytes) < requiredFreeBytes) {
        throw new IOException(
            "the last %d free bytes are reserved for the analyzer"
                .formatted(requiredFreeBytes - length));
      }
      OpenFile target = output != null ? output : openOutput();
      long position = target.file().size;
      worker.runAction(
          () -> {
            writeChunks(target.handle(), position, chunks, length);
            if (target.file().isReused) {
              SpoolChunk.writeEndMarker(target.handle(), position + length);
            }
          });
      if (mayCacheChunks(target.file())) {
        target.file().cachedChunks.addAll(chunks);
      }
      for (SpoolChunk chunk : chunks) {
        target.file().summary.addChunk(target.file().size, chunk);
        target.file().size += chunk.length();
      }
      target.file().chunkCount += chunks.size();
      diskBytes += length;
      isWriteFailing = false;
    } catch (IOException failure) {
      if (!isWriteFailing) {
        LOGGER.warn("cannot write the spool; keeping messages in memory: {}", failure.getMessage());
      }
      isWriteFailing = true;
      isWriteTimedOut = failure instanceof InterruptedIOException;
      // An empty file is used again, or each failed write would leave one.
      if (output != null && output.file().size > 0) {
        sealOutput();
      }
    }
    return !isWriteFailing;
  }

  /** A reader that is only a little behind, as at each new file, need not read the disk. */
  private boolean mayCacheChunks(SpoolFile file) {
    long cachedBytes = file.cachedChunks.stream().mapToLong(SpoolChunk::length).sum();
    return file.readPosition + cachedBytes == file.size
        && unreadFiles.size() <= 2
        && unreadFiles.stream().mapToLong(unread -> unread.size - unread.readPosition).sum()
            <= Math.min(MAX_CACHED_BYTES, maxBytes / MIN_FILE_COUNT);
  }

  private void recordEviction(long lastExportTimeMs, long byteCount) {
    if (lastExportTimeMs != Frame.NO_TIME) {
      evictedBytesByWindow.merge(Windows.getStartMs(lastExportTimeMs), byteCount, Long::sum);
    }
  }

  private OpenFile openOutput() throws IOException {
    SpoolFile file = new SpoolFile("%s/%018d".formatted(DIRECTORY, nextFileNumber++), 0);
    Disk.File reused = spares.takeFile(file.path);
    file.isReused = reused != null;
    file.isOpen = true;
    OpenFile opened =
        new OpenFile(file, reused != null ? reused : worker.runWork(() -> disk.open(file.path)));
    unreadFiles.add(file);

    output = opened;
    return opened;
  }

  private boolean isOutput(SpoolFile file) {
    return output != null && output.file().equals(file);
  }

  private void sealIfOutput(SpoolFile file) {
    if (isOutput(file)) {
      sealOutput();
    }
  }

  private void sealOutput() {
    if (output != null) {
      sealedFiles.add(output);
      output = null;
    }
  }

  private void deleteOldestFile(Deque<SpoolFile> files) throws IOException {
    SpoolFile file = files.getFirst();
    sealIfOutput(file);
    worker.runAction(() -> disk.delete(file.path));
    files.removeFirst();
    diskBytes -= file.size;
    droppedBytes += file.size - file.readPosition;
  }

  private void skipRemainder(SpoolFile file, String reason) {
    LOGGER.warn("skipping the rest of {}: {}", file.path, reason);
    droppedBytes += file.size - file.readPosition;
    file.readPosition = file.size;
  }

  /** Returns null at an end marker. */
  private @Nullable SpoolChunk readChunk(SpoolFile file) throws IOException {
    SpoolChunk chunk = file.cachedChunks.poll();
    if (chunk == null) {
      try (Disk.File handle = disk.openForReading(file.path)) {
        chunk = SpoolChunk.read(handle, file.readPosition);
      }
    }
    if (chunk == null) {
      return null;
    }
    file.summary.addChunk(file.readPosition, chunk);
    file.readPosition += chunk.length();
    file.previousExportTimeMs = file.lastExportTimeMs;
    file.lastExportTimeMs = Math.max(file.lastExportTimeMs, chunk.getLastExportTimeMs());
    return chunk;
  }

  /** Returns the length of a chunk that has left the memory. */
  private int releaseChunk(SpoolChunk chunk) {
    memoryBytes -= chunk.length();
    return chunk.length();
  }

  /** A power loss can leave a file empty or starting with zeros, which is damage and no version. */
  private void requireKnownVersion(String path) throws IOException {
    try (Disk.File handle = disk.openForReading(path)) {
      int version = handle.getSize() == 0 ? 0 : handle.read(0, 1)[0] & 0xff;
      if (version != 0 && version != SpoolChunk.VERSION) {
        throw new InvalidInputException(
            "%s: unsupported spool format version %d; expected %d"
                .formatted(path, version, SpoolChunk.VERSION));
      }
    }
  }
}
