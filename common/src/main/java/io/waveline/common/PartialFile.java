package io.waveline.common;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;

/** The new content of a user's file, which replaces that file whole or not at all. */
public final class PartialFile implements Closeable {
  private final Path target;
  private final Path path;

  /** If {@code file} is a symbolic link, its target is replaced. */
  public PartialFile(Path file) throws IOException {
    target = resolveLinks(file);
    // Runs can overlap, so each writes a file of its own.
    path = Path.of(target + "." + UUID.randomUUID() + ".partial");
  }

  /** Returns the path to write to. */
  public Path getPath() {
    return path;
  }

  /** Durably replaces the targets, after the content of all of {@code files} is synced. */
  public static void replaceTargets(PartialFile... files) throws IOException {
    for (PartialFile file : files) {
      if (FileChecks.exists(file.target)) {
        if (!FileChecks.isRegularFile(file.target)) {
          throw new IOException(file.target + ": expected a regular file");
        }
        Files.setPosixFilePermissions(file.path, Files.getPosixFilePermissions(file.target));
      }
      syncPath(file.path);
    }
    for (PartialFile file : files) {
      Files.move(file.path, file.target, StandardCopyOption.ATOMIC_MOVE);
    }
    for (PartialFile file : files) {
      syncPath(file.target.toAbsolutePath().resolveSibling("."));
    }
  }

  /** Deletes the new content, unless it has replaced the target. */
  @Override
  public void close() throws IOException {
    Files.deleteIfExists(path);
  }

  private static Path resolveLinks(Path file) throws IOException {
    if (FileChecks.exists(file)) {
      return file.toRealPath();
    }
    return FileChecks.isSymbolicLink(file)
        ? resolveLinks(file.resolveSibling(Files.readSymbolicLink(file)))
        : file;
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
