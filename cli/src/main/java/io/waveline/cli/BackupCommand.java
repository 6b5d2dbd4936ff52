package io.waveline.cli;

import io.waveline.cluster.state.Backup;
import io.waveline.cluster.state.ClusterState;
import io.waveline.common.ContentHash;
import io.waveline.common.FileChecks;
import io.waveline.common.InvalidInputException;
import io.waveline.common.PartialFile;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "backup",
    description =
        "Saves a running cluster's feeds, history, baselines, routes, topology and settings in one file.")
final class BackupCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;

  @Parameters(
      paramLabel = "FILE",
      description = "Replaced only by a complete backup that contains its history.")
  private Path file;

  private final Set<String> losses = new LinkedHashSet<>();

  static String describeState(ClusterState state) {
    return "windows up to %s; alarm events: %d; open alarms: %d"
        .formatted(
            Instant.ofEpochMilli(state.getNextWindowStartMs()),
            state.getAlarmOffsets().getEventCount(),
            state.getOpenAlarms().size());
  }

  @Override
  public Integer call() throws IOException {
    try (PartialFile partialFile = new PartialFile(file);
        ClusterClient client = cluster.openClient(Permission.READ)) {
      partialFile.getPath().toFile().deleteOnExit();
      ClusterState state =
          StateDownload.readState(
              client,
              (snapshot, blobs) ->
                  writeArchive(snapshot, hash -> fetchBlob(blobs, hash), partialFile.getPath()));
      PartialFile.replaceTargets(partialFile);
      for (String loss : losses) {
        spec.commandLine()
            .getErr()
            .println("warning: " + loss + ", so the backup lacks that part of the history");
      }
      spec.commandLine().getOut().println("Saved " + describeState(state));
    }
    return ExitCode.OK;
  }

  /** The file that is to be replaced may have the last intact copy. */
  private byte[] fetchBlob(Backup.BlobSource blobs, ContentHash hash) throws IOException {
    try {
      return blobs.fetchBlob(hash);
    } catch (Backup.LostBlobException loss) {
      Optional<byte[]> saved = Backup.findBlob(file, hash);
      if (saved.isEmpty()) {
        losses.add(loss.getMessage());
        throw loss;
      }
      return saved.get();
    }
  }

  /** If an overlapping run has saved a later state, the refusal makes the download start again. */
  private ClusterState writeArchive(byte[] snapshot, Backup.BlobSource blobs, Path archive)
      throws IOException {
    ClusterState state;
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(archive))) {
      state = Backup.writeArchive(snapshot, blobs, output);
    }
    if (FileChecks.exists(file)
        && Files.size(file) > 0
        && !Backup.canReplace(Files.newInputStream(file), state, blobs)) {
      throw new InvalidInputException(
          file
              + " is no backup, or a backup of another history than the cluster's, which may have lost its disks or been restored from an older backup; restore it, or move it away and repeat the backup");
    }
    return state;
  }
}
