package io.waveline.benchmarks.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.window.WindowContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The input of one window of a scenario.
 *
 * @param checkpoint the one of the window before
 * @param batchesBySwitch the packed messages of each switch
 */
@SuppressWarnings("ArrayRecordComponent") // Recordings are never compared.
record RecordedWindow(
    String scenario, long seed, int windowIndex, byte[] checkpoint, List<byte[]> batchesBySwitch) {

  WindowContext createContext() throws IOException {
    return new SimulatedWindows(scenario, seed).createContexts().get(windowIndex);
  }

  void writeFile(Path file) throws IOException {
    BinaryWriter writer =
        new BinaryWriter().writeString(scenario).writeLong(seed).writeInt(windowIndex);
    writer
        .writeBytes(checkpoint)
        .writeList(batchesBySwitch, (batch, _) -> writer.writeBytes(batch));
    Files.write(file, writer.toByteArray());
  }

  static RecordedWindow readFile(Path file) throws IOException {
    BinaryReader reader = new BinaryReader(Files.readAllBytes(file));
    return new RecordedWindow(
        reader.readString(),
        reader.readLong(),
        reader.readInt(),
        reader.readBytes(),
        reader.readList(BinaryReader::readBytes));
  }
}
