package io.waveline.cli;

import io.waveline.cluster.state.Backup;
import io.waveline.cluster.state.ClusterState;
import io.waveline.common.InvalidInputException;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Permission;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.UUID;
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
      description = "Replaced only by a complete backup of the same history.")
  private Path file;

  static String describeState(ClusterState state) {
    return "windows up to %s; alarm events: %d; open alarms: %d"
        .formatted(
            Instant.ofEpochMilli(state.getNextWindowStartMs()),
            state.getAlarmOffsets().getEventCount(),
            state.getOpenAlarms().size());
  }

  @Override
  public Integer call() throws IOException {
    // Runs can overlap, so each writes a file of its own.
    Path partialFile = Path.of(file + "." + UUID.randomUUID() + ".partial");
    partialFile.toFile().deleteOnExit();
    try (ClusterClient client = cluster.openClient(Permission.READ)) {
      ClusterState state = writeArchive(client, partialFile);
      if (Files.exists(file) && Backup.hasOtherHistory(Files.newInputStream(file), state)) {
        throw new InvalidInputException(
            file
                + " is a backup of another history than the cluster's, which may have lost its disks; restore it, or move it away and repeat the backup");
      }
      syncPath(partialFile);
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
      syncPath(file.toAbsolutePath().resolveSibling("."));
      spec.commandLine().getOut().println("Saved " + describeState(state));
    } finally {
      Files.deleteIfExists(partialFile);
    }
    return ExitCode.OK;
  }

  private static ClusterState writeArchive(ClusterClient client, Path archive) throws IOException {
    return StateDownload.readState(
        client,
        (snapshot, blobs) -> {
          try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(archive))) {
            return Backup.writeArchive(snapshot, blobs, output);
          }
        });
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
