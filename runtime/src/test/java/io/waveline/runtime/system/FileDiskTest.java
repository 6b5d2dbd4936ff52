package io.waveline.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.waveline.runtime.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  @Test
  void outputsOfAnyAlignmentKeepEarlierContent(@TempDir Path directory) throws IOException {
    Disk disk = new FileDisk(directory);
    byte[] expected = new byte[8 << 20];
    new Random(1).nextBytes(expected);
    disk.writeAtomically("file", Arrays.copyOf(expected, 1));
    int position = 1;
    for (int length : new int[] {10, 0, 4085, 4096, 1, 2 << 20, 4095, 5_000_001, 7}) {
      try (Disk.Output output = disk.openOutput("file", position)) {
        output.write(expected, position, length / 3);
        output.write(expected, position + length / 3, length - length / 3);
        output.finish();
      }
      position += length;
      assertThat(Arrays.mismatch(disk.readAll("file"), 0, position, expected, 0, position))
          .isEqualTo(-1);
    }
  }

  /** A symbolic link to itself makes {@code stat} fail with an error other than absence. */
  @Test
  void failedStatIsNotAbsence(@TempDir Path directory) throws IOException {
    Disk disk = new FileDisk(directory);
    Files.createSymbolicLink(directory.resolve("log"), Path.of("log"));

    assertThat(disk.exists("absent")).isFalse();
    assertThat(disk.list("absent")).isEmpty();
    assertThatIOException().isThrownBy(() -> disk.exists("log"));
    assertThatIOException().isThrownBy(() -> disk.list("log"));
    assertThatIOException().isThrownBy(() -> disk.list(""));
  }

  @Test
  void failedStatfsIsNotAFullDisk(@TempDir Path directory) throws IOException {
    Disk disk = new FileDisk(directory.resolve("data"));
    assertThat(disk.getFreeBytes()).isPositive();

    Files.delete(directory.resolve("data"));

    assertThatIOException().isThrownBy(disk::getFreeBytes);
  }
}
