package io.waveline.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

final class Inventories {
  private Inventories() {}

  /** Names each port of a simulated {@code dataset} "swp" followed by its ifindex. */
  static void addInterfaceNames(Path dataset) throws IOException {
    Path file = dataset.resolve("links.csv");
    List<String> lines = Files.readAllLines(file);
    Stream<String> rows =
        lines.stream()
            .skip(1)
            .map(row -> row + ",swp" + row.split(",", -1)[2] + ",swp" + row.split(",", -1)[4]);
    Files.write(
        file,
        Stream.concat(Stream.of(lines.getFirst() + ",a_interface,b_interface"), rows).toList());
  }
}
