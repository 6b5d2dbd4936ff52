package io.waveline.cluster.state;

import io.waveline.common.Compression;
import io.waveline.common.ContentHash;
import io.waveline.common.InvalidInputException;
import io.waveline.fabric.Topology;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.runtime.Disk;
import io.waveline.storage.blob.BlobFiles;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * A ZIP archive of a snapshot of the {@link ClusterState}, followed by every blob that it names. An
 * empty entry stands for each blob of history that the cluster has lost.
 */
public final class Backup {
  /** In a restored data directory: the {@link Command.Restore} that initializes the cluster. */
  static final String RESTORE_FILE = "restore";

  private static final String STATE_ENTRY = "state";
  private static final String BLOB_PREFIX = "blobs/";
  private static final String LOST_BLOB_PREFIX = "lost/";

  private Backup() {}

  /** Supplies the content of blobs. */
  public interface BlobSource {
    byte[] fetchBlob(ContentHash hash) throws IOException;
  }

  /** The cluster still refers to a blob of which no reachable node has an intact copy. */
  public static final class LostBlobException extends IOException {
    private static final long serialVersionUID = 1;

    public LostBlobException(ContentHash hash) {
      super(BLOB_PREFIX + hash + " is missing or corrupt on every reachable analyzer");
    }
  }

  /**
   * Writes the archive of {@code snapshot}, closes {@code output}, and returns the state. A blob
   * for which {@code blobs} throws {@link LostBlobException} is omitted, unless the next window
   * needs it.
   */
  public static ClusterState writeArchive(byte[] snapshot, BlobSource blobs, OutputStream output)
      throws IOException {
    ClusterState state = decodeState(snapshot);
    try (ZipOutputStream archive = new ZipOutputStream(output)) {
      archive.putNextEntry(new ZipEntry(STATE_ENTRY));
      archive.write(snapshot);
      for (ContentHash hash : state.getRetainedBlobs()) {
        try {
          byte[] blob = blobs.fetchBlob(hash);
          archive.putNextEntry(new ZipEntry(BLOB_PREFIX + hash));
          archive.write(blob);
        } catch (LostBlobException loss) {
          if (state.isNeededByNextWindow(hash)) {
            throw loss;
          }
          archive.putNextEntry(new ZipEntry(LOST_BLOB_PREFIX + hash));
        }
      }
    }
    return state;
  }

  /** Returns whether the state in {@code snapshot} refers to the blob. */
  public static boolean refersToBlob(byte[] snapshot, ContentHash hash) {
    ClusterState state = new ClusterState();
    state.restoreSnapshot(snapshot);
    return state.getRetainedBlobs().contains(hash);
  }

  /** Returns the blob if {@code file} is an archive with an intact copy of it. */
  public static Optional<byte[]> findBlob(Path file, ContentHash hash) throws IOException {
    try (ZipFile archive = new ZipFile(file.toFile())) {
      ZipEntry entry = archive.getEntry(BLOB_PREFIX + hash);
      return entry == null
          ? Optional.empty()
          : Optional.of(archive.getInputStream(entry).readAllBytes())
              .filter(blob -> ContentHash.of(blob).equals(hash));
    } catch (ZipException | EOFException | NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Returns the topology of the next window of {@code snapshot}. */
  public static Topology loadTopology(byte[] snapshot, BlobSource blobs) throws IOException {
    ClusterState state = new ClusterState();
    state.restoreSnapshot(snapshot);
    if (!state.hasTopology()) {
      throw new InvalidInputException("the cluster has no topology");
    }
    return fetchTopology(state.getTopologyHash(state.getNextWindowStartMs()), blobs);
  }

  private static Topology fetchTopology(ContentHash hash, BlobSource blobs) throws IOException {
    return Topology.decode(Compression.decompress(blobs.fetchBlob(hash)));
  }

  /** Returns the routing history of {@code snapshot}. */
  public static RoutingHistory loadRoutes(byte[] snapshot, BlobSource blobs) throws IOException {
    ClusterState state = new ClusterState();
    state.restoreSnapshot(snapshot);
    RouteLog routes = state.getRoutes();
    RoutingHistory history =
        routes.getSnapshots().isEmpty()
            ? new RoutingHistory()
            : RoutingHistory.decode(
                Compression.decompress(blobs.fetchBlob(routes.getSnapshots().getLast().hash())));
    long index = routes.getFirstEntryIndex();
    for (RouteLog.Entry entry : routes.getEntries()) {
      List<Topology> topologies =
          entry.payload() instanceof RoutePayload.AssignFeeds assign
              ? List.of(
                  fetchTopology(assign.previousTopologyHash(), blobs),
                  fetchTopology(assign.topologyHash(), blobs))
              : List.of();
      entry.applyTo(
          history,
          entry.payload() instanceof RoutePayload.Stored stored
              ? RouteBatch.decode(blobs.fetchBlob(stored.hash()))
              : null,
          topologies,
          index++ < routes.getVersion1EntryCount());
    }
    history.advanceWatermark(routes.getWatermarkMs());
    history.discardBefore(routes.getRetainedFromMs());
    return history;
  }

  /** Fills an empty data directory from an archive, closes {@code input}, and returns the state. */
  public static ClusterState extractArchive(InputStream input, Disk disk, long nowMs)
      throws IOException {
    try (ZipInputStream archive = new ZipInputStream(input)) {
      if (!openStateEntry(archive)) {
        throw new InvalidInputException("the file was not written by 'waveline backup'");
      }
      byte[] snapshot = archive.readAllBytes();
      ClusterState state = decodeState(snapshot);
      Set<ContentHash> missing = state.getRetainedBlobs();
      BlobFiles files = new BlobFiles(disk);
      Set<String> entryNames = new HashSet<>();
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        entryNames.add(entry.getName());
        byte[] blob = archive.readAllBytes();
        ContentHash hash = ContentHash.of(blob);
        if (missing.remove(hash)) {
          files.write(Map.of(hash, blob));
        }
      }
      List<ContentHash> omitted =
          missing.stream().filter(hash -> entryNames.contains(LOST_BLOB_PREFIX + hash)).toList();
      omitted.forEach(missing::remove);
      if (!missing.isEmpty()) {
        throw new ZipException(missing.size() + " blobs are missing");
      }
      disk.writeAtomically(
          RESTORE_FILE,
          new Command.Restore(snapshot, nowMs, /* expectsFullTables= */ true, omitted).encode());
      return state;
    } catch (ZipException | EOFException failure) {
      throw new InvalidInputException(
          "the backup is truncated or corrupt: " + failure.getMessage());
    }
  }

  /**
   * Returns whether {@code input} is a backup whose history {@code state} contains, or one too
   * damaged to restore. Closes {@code input}.
   */
  public static boolean canReplace(InputStream input, ClusterState state, BlobSource blobs)
      throws IOException {
    boolean isBackup = false;
    byte[] snapshot;
    try (ZipInputStream archive = new ZipInputStream(input)) {
      isBackup = openStateEntry(archive);
      snapshot = isBackup ? archive.readAllBytes() : new byte[0];
    } catch (ZipException | EOFException corruption) {
      return isBackup;
    }
    return isBackup && containsHistory(state, decodeState(snapshot), blobs);
  }

  private static boolean containsHistory(ClusterState state, ClusterState saved, BlobSource blobs)
      throws IOException {
    if (saved.getFirstWindowStartMs() != state.getFirstWindowStartMs()
        || saved.getNextWindowStartMs() > state.getNextWindowStartMs()
        || saved.getRevision() > state.getRevision()
        || !state.getAlarmOffsets().containsEventsOf(saved.getAlarmOffsets())
        || !state.getAdvisoryOffsets().containsEventsOf(saved.getAdvisoryOffsets())) {
      return false;
    }
    // Attempt numbers jump at a restore, so a window that was published again is another entry.
    PagedLog<CommittedWindow> windows = state.getWindows();
    long index = saved.getWindows().getEndIndex() - 1;
    if (index < windows.getFirstIndex() || index >= windows.getEndIndex()) {
      return index < windows.getFirstIndex();
    }
    CommittedWindow window =
        index >= windows.getTailIndex()
            ? windows.getTailEntry(index)
            : PagedLog.decodePage(
                    blobs.fetchBlob(windows.getPageHash(index)), CommittedWindow::readFrom)
                .get((int) (index % windows.getPageSize()));
    return window.equals(saved.getWindows().getTailEntry(index));
  }

  /** Returns false if {@code archive} does not begin like a backup. */
  private static boolean openStateEntry(ZipInputStream archive) throws IOException {
    ZipEntry first = archive.getNextEntry();
    return first != null && first.getName().equals(STATE_ENTRY);
  }

  /** Returns the command that {@link #extractArchive} has left on {@code disk}, if any. */
  static Optional<Command> readRestoreCommand(Disk disk) throws IOException {
    return disk.exists(RESTORE_FILE)
        ? Optional.of(CommandCodec.decode(disk.readAll(RESTORE_FILE)))
        : Optional.empty();
  }

  /** Returns a hash of the state that {@link #extractArchive} has left on {@code disk}, or 0. */
  public static long hashPendingRestore(Disk disk) throws IOException {
    return readRestoreCommand(disk)
        .map(command -> ContentHash.of(((Command.Restore) command).snapshot()).low())
        .orElse(0L);
  }

  static ClusterState decodeState(byte[] snapshot) {
    ClusterState state = new ClusterState();
    state.restoreSnapshot(snapshot);
    if (state.getLastWindow() == null) {
      throw new InvalidInputException(
          "the cluster has published no window, so it has nothing to back up");
    }
    return state;
  }
}
