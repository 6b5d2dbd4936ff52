package io.waveline.relay;

import io.waveline.runtime.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Resolved spool files that wait to be overwritten. Their pages and blocks are allocated already,
 * which is most of the cost of a write (journal/decisions/ingest-cost.md). The spool's lock guards
 * all methods.
 */
final class SpareFiles {
  private static final String SUFFIX = ".spare";
  private static final long MIN_FILE_BYTES = 1 << 20;
  private static final int MAX_FILE_COUNT = 16;

  private record Spare(String path, long size, long number) {}

  private final Disk disk;
  private final DiskWorker worker;
  private final Deque<Spare> spares = new ArrayDeque<>();
  private long addedCount;
  private long syncedCount;

  /** Takes over the spare files of a process that was killed. */
  SpareFiles(Disk disk, DiskWorker worker) throws IOException {
    this.disk = disk;
    this.worker = worker;
    for (String name : disk.list(Spool.DIRECTORY)) {
      if (name.endsWith(SUFFIX)) {
        String path = Spool.DIRECTORY + "/" + name;
        spares.add(new Spare(path, disk.getSize(path), addedCount++));
      }
    }
  }

  /**
   * Returns false, and leaves the file, if it is small or the spares would exceed {@code maxBytes}.
   */
  boolean addFile(String spoolPath, long size, long maxBytes) throws IOException {
    if (size < MIN_FILE_BYTES
        || spares.size() >= MAX_FILE_COUNT
        || size + spares.stream().mapToLong(Spare::size).sum() > maxBytes) {
      return false;
    }
    boolean exists =
        worker.runWork(
            () -> {
              // An earlier call may have taken effect after its timeout.
              if (disk.exists(spoolPath)) {
                disk.rename(spoolPath, spoolPath + SUFFIX);
              }
              return disk.exists(spoolPath + SUFFIX);
            });
    if (exists) {
      spares.add(new Spare(spoolPath + SUFFIX, size, addedCount++));
    }
    return exists;
  }

  long getAddedCount() {
    return addedCount;
  }

  boolean hasUnsyncedName() {
    return syncedCount < addedCount;
  }

  /** Records a sync of the directory that began when {@link #getAddedCount} was {@code count}. */
  void markNamesSynced(long count) {
    syncedCount = count;
  }

  /**
   * Renames a spare file to {@code spoolPath} and opens it, or returns null if there is none. Its
   * name as a spare must be durable first, or a power loss could put new chunks before older ones.
   * After a failure the file may have either name, and {@link #deleteAll} must be the next call.
   */
  Disk.@Nullable File takeFile(String spoolPath) throws IOException {
    if (spares.isEmpty() || spares.getFirst().number() >= syncedCount) {
      return null;
    }
    Spare spare = spares.getFirst();
    spares.addFirst(new Spare(spoolPath, 0, spare.number()));
    worker.runAction(() -> disk.rename(spare.path(), spoolPath));
    Disk.File handle = worker.runWork(() -> disk.open(spoolPath));
    spares.removeFirst();
    spares.removeFirst();
    return handle;
  }

  void deleteAll() throws IOException {
    while (!spares.isEmpty()) {
      String path = spares.getFirst().path();
      worker.runAction(() -> disk.delete(path));
      spares.removeFirst();
    }
  }
}
