package io.waveline.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.waveline.common.InvalidInputException;
import io.waveline.common.LittleEndian;
import io.waveline.runtime.simulation.SimulatedDisk;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogFileTest {
  private static final int SEAL_BYTES = 8;

  private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
  private int baseSize;
  private byte[] file;

  @BeforeEach
  void writeTwoFrames() throws IOException {
    baseSize = (int) LogFile.replace(disk, LogFile.COMPATIBLE_VERSION, new byte[] {1, 2, 3});
    LogFile.append(disk, baseSize, new byte[] {4, 0, 0, 0, 0, 0, 0, 0, 0, 5});
    file = disk.readAll(LogFile.PATH);
  }

  @Test
  void dropsTornFrame() throws IOException {
    for (int size = baseSize; size < file.length - SEAL_BYTES; size++) {
      byte[] prefix = Arrays.copyOf(file, size);
      for (byte[] torn : new byte[][] {prefix, Arrays.copyOf(prefix, file.length - SEAL_BYTES)}) {
        LogFile.Contents contents = readFrom(torn);
        assertThat(contents.corrupt()).isFalse();
        assertThat(contents.payloads()).hasSize(1);
      }
    }
  }

  @Test
  void reportsEveryFlippedBitOfSyncedData() throws IOException {
    for (int bit = 0; bit < 8 * (file.length - SEAL_BYTES); bit++) {
      byte[] damaged = file.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThat(readFrom(damaged).corrupt()).as("bit %d", bit).isTrue();
    }
  }

  @Test
  void keepsSealOfAppendedFrameThroughPowerLoss() throws IOException {
    for (int count = 0; count < 20; count++) {
      long size = LogFile.append(disk, disk.getSize(LogFile.PATH), new byte[] {6});
      byte[] acknowledged = disk.readAll(LogFile.PATH);
      disk.losePower();
      assertThat(disk.readAll(LogFile.PATH)).hasSize((int) size).isEqualTo(acknowledged);
    }
  }

  @Test
  void writesAVersionThatTheLastReleaseRefuses() throws IOException {
    LogFile.replace(disk, LogFile.COMPATIBLE_VERSION, new byte[] {1});

    // Release a09a53a7 reads up to version 4, and cannot apply all commands of this build.
    assertThat(LogFile.read(disk).version()).isGreaterThan(4);
  }

  @Test
  void refusesUnknownVersion() {
    file[8] = 9;
    CRC32C checksum = new CRC32C();
    checksum.update(new byte[] {0, 0, 0, 0, 0, 0, 0, 0, 9});
    LittleEndian.putInt(file, 4, (int) checksum.getValue());
    assertThatThrownBy(() -> readFrom(file))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("version 9");
  }

  private LogFile.Contents readFrom(byte[] content) throws IOException {
    disk.restore(Map.of(LogFile.PATH, content));
    return LogFile.read(disk);
  }
}
