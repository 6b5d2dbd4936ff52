package io.waveline.benchmarks.step;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The last windows of a scenario, as the localizer and the partitions receive them.
 *
 * @param checkpoint the one before the first of these windows
 * @param answersByWindow the workers' merged answers to each query
 */
@SuppressWarnings("ArrayRecordComponent") // Recordings are never compared.
record Recording(
    String scenario, long seed, byte[] checkpoint, List<List<byte[]>> answersByWindow) {
  void writeFile(Path file) throws IOException {
    BinaryWriter writer =
        new BinaryWriter().writeString(scenario).writeLong(seed).writeBytes(checkpoint);
    writer.writeList(
        answersByWindow,
        (answers, _) -> writer.writeList(answers, (bytes, _) -> writer.writeBytes(bytes)));
    Files.write(file, writer.toByteArray());
  }

  static Recording readFile(Path file) throws IOException {
    BinaryReader reader = new BinaryReader(Files.readAllBytes(file));
    return new Recording(
        reader.readString(),
        reader.readLong(),
        reader.readBytes(),
        reader.readList(_ -> reader.readList(BinaryReader::readBytes)));
  }
}
