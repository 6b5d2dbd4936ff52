package io.waveline.cluster.state;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.ContentHash;
import io.waveline.window.verdict.WindowLine;

/** A published window, and the blobs of its checkpoint, verdict and segment manifest. */
public record CommittedWindow(
    long attempt,
    WindowLine line,
    ContentHash checkpointHash,
    ContentHash verdictHash,
    ContentHash manifestHash) {

  CommittedWindow withLine(WindowLine newLine) {
    return new CommittedWindow(attempt, newLine, checkpointHash, verdictHash, manifestHash);
  }

  void writeTo(BinaryWriter writer) {
    CommandCodec.writeJson(line, writer.writeVarLong(attempt));
    checkpointHash.writeTo(writer);
    verdictHash.writeTo(writer);
    manifestHash.writeTo(writer);
  }

  /** Reads an entry, but returns only its line, still as JSON. */
  static byte[] readLineJson(BinaryReader reader) {
    reader.readVarLong();
    byte[] json = reader.readBytes();
    reader.skipBytes(3 * 2 * Long.BYTES);
    return json;
  }

  static CommittedWindow readFrom(BinaryReader reader) {
    return new CommittedWindow(
        reader.readVarLong(),
        CommandCodec.readJson(reader, WindowLine.class),
        ContentHash.readFrom(reader),
        ContentHash.readFrom(reader),
        ContentHash.readFrom(reader));
  }
}
