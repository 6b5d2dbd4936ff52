package io.waveline.checker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Recursive operations on directories that no running process changes. */
final class FileTrees {
  private FileTrees() {}

  /** Returns the paths under {@code root}, each directory before its entries. */
  static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.sorted().toList();
    }
  }

  static void deleteTree(Path root) throws IOException {
    for (Path path : listTree(root).reversed()) {
      Files.delete(path);
    }
  }

  static void copyTree(Path source, Path target) throws IOException {
    for (Path path : listTree(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }
}
