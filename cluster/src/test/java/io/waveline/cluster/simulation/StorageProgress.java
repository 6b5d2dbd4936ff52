package io.waveline.cluster.simulation;

import io.waveline.cluster.state.ClusterState;
import io.waveline.common.BinaryReader;
import io.waveline.common.ContentHash;
import io.waveline.detector.partition.Stage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Observes on the disks how far the blobs of a window are stored. */
final class StorageProgress {
  private static final long TIMEOUT_MS = 300;

  /** The versions of the file and of the fragment precede the hash of the fragment's blob. */
  private static final int BLOB_HASH_OFFSET = 2;

  private final SimulatedCluster cluster;

  StorageProgress(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Runs {@code action} once the next window has created {@code fileCount} blobs and fragments. */
  void runAfterFiles(int fileCount, Runnable action) {
    cluster.failingSteps.setRoundListener(
        (_, stage) -> {
          if (stage == Stage.EVIDENCE) {
            cluster.failingSteps.setRoundListener((_, _) -> {});
            pollFiles(countFiles() + fileCount, cluster.getTimeMs() + TIMEOUT_MS, action);
          }
        });
  }

  /** Fails unless a majority has each blob of the last checkpoint, or a fragment of it. */
  void checkLastCheckpoint(ClusterState state) {
    if (cluster.storageDamaged
        || cluster.membershipChanging
        || cluster.getUnusedId() != cluster.analyzers.size()) {
      return;
    }
    List<Set<ContentHash>> hashesByHost =
        cluster.analyzers.stream().map(StorageProgress::listStoredBlobs).toList();
    for (ContentHash hash : state.listLastCheckpointBlobs()) {
      long holderCount = hashesByHost.stream().filter(hashes -> hashes.contains(hash)).count();
      Invariant.CHECKPOINT_IS_ON_A_MAJORITY.require(
          holderCount > hashesByHost.size() / 2,
          "%d of %d analyzers have blob %s of the committed window %d",
          holderCount,
          hashesByHost.size(),
          hash,
          SimulatedCluster.toRunTimeMs(state.getLastWindow().line().startMs()));
    }
  }

  private void pollFiles(int endCount, long deadlineMs, Runnable action) {
    cluster.simulation.schedule(
        1,
        () -> {
          if (countFiles() >= endCount || cluster.getTimeMs() >= deadlineMs) {
            action.run();
          } else {
            pollFiles(endCount, deadlineMs, action);
          }
        });
  }

  private int countFiles() {
    return cluster.analyzers.stream()
        .map(host -> host.machine.getDisk())
        .mapToInt(disk -> disk.list("blobs").size() + disk.list("fragments").size())
        .sum();
  }

  private static Set<ContentHash> listStoredBlobs(AnalyzerHost host) {
    Set<ContentHash> hashes = new HashSet<>();
    host.machine.getDisk().list("blobs").forEach(name -> hashes.add(ContentHash.parse(name)));
    try {
      for (String name : host.machine.getDisk().list("fragments")) {
        BinaryReader reader = new BinaryReader(host.machine.getDisk().readAll("fragments/" + name));
        // A power loss can tear a file.
        if (reader.getRemaining() >= BLOB_HASH_OFFSET + 2 * Long.BYTES) {
          reader.skipBytes(BLOB_HASH_OFFSET);
          hashes.add(ContentHash.readFrom(reader));
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return hashes;
  }
}
