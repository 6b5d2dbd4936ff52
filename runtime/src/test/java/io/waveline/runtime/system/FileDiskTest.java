package io.waveline.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.waveline.runtime.Disk;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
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

  @Test
  void readsPiecesOfAnyAlignmentUpToTheEndOfTheFile(@TempDir Path directory) throws IOException {
    Disk disk = new FileDisk(directory);
    byte[] content = new byte[5_000_003];
    new Random(1).nextBytes(content);
    disk.writeAtomically("file", content);
    try (Disk.File file = disk.openForReading("file")) {
      for (int[] range :
          new int[][] {{0, 0}, {1, 50}, {4095, 4097}, {4096, 8192}, {7, 5_000_003}}) {
        ByteArrayOutputStream pieces = new ByteArrayOutputStream();
        file.readPieces(
            range[0], range[1] - range[0], (data, length) -> pieces.write(data, 0, length));
        assertThat(pieces.toByteArray()).isEqualTo(Arrays.copyOfRange(content, range[0], range[1]));
      }
      assertThatIOException()
          .isThrownBy(() -> file.readPieces(4_999_000, 1_004, (_, _) -> {}))
          .isInstanceOf(EOFException.class);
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
