package io.waveline.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/**
 * Tests of a path that return false only if it is absent or of another type. Their namesakes in
 * {@link Files} also return false for an I/O error, after which a caller may overwrite the file.
 */
public final class FileChecks {
  private FileChecks() {}

  public static boolean exists(Path path) throws IOException {
    return readAttributes(path).isPresent();
  }

  public static boolean isRegularFile(Path path) throws IOException {
    return readAttributes(path).filter(BasicFileAttributes::isRegularFile).isPresent();
  }

  public static boolean isDirectory(Path path, LinkOption... options) throws IOException {
    return readAttributes(path, options).filter(BasicFileAttributes::isDirectory).isPresent();
  }

  public static boolean isSymbolicLink(Path path) throws IOException {
    return readAttributes(path, LinkOption.NOFOLLOW_LINKS)
        .filter(BasicFileAttributes::isSymbolicLink)
        .isPresent();
  }

  private static Optional<BasicFileAttributes> readAttributes(Path path, LinkOption... options)
      throws IOException {
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class, options));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }
}
