package io.waveline.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InventoryFilesTest {
  @TempDir Path directory;

  @Test
  void staleOrTruncatedCopyIsIgnored() throws IOException {
    Files.writeString(directory.resolve("links.csv"), TestCluster.LINKS);
    Files.writeString(directory.resolve("devices.csv"), TestCluster.DEVICES);
    openFiles().writeCopy(Topology.load(directory));
    assertLoadsTheCsvFiles();

    Files.writeString(
        directory.resolve("devices.csv"), TestCluster.DEVICES.replace("10.9.0.1", "10.9.9.9"));
    assertLoadsTheCsvFiles();

    openFiles().writeCopy(Topology.load(directory));
    byte[] copy = Files.readAllBytes(directory.resolve("topology.cache"));
    for (int length : new int[] {0, 20, copy.length - 1}) {
      Files.write(directory.resolve("topology.cache"), Arrays.copyOf(copy, length));
      assertLoadsTheCsvFiles();
    }
  }

  private void assertLoadsTheCsvFiles() throws IOException {
    assertThat(openFiles().load().topology().encode()).isEqualTo(Topology.load(directory).encode());
  }

  private InventoryFiles openFiles() throws IOException {
    return new InventoryFiles(directory.resolve("devices.csv"), directory.resolve("links.csv"));
  }
}
