package io.waveline.connectors.kafka;

import io.waveline.common.BinaryReader;
import io.waveline.common.BinaryWriter;
import io.waveline.common.Compression;
import io.waveline.flow.Datagram;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * An external, stable sort of {@link RawFlows} datagrams by a key with few distinct values. It
 * appends a compressed chunk for each key to a temporary file whenever its buffer is full.
 */
final class DatagramSorter implements Closeable {
  interface Output {
    void acceptDatagram(long key, Datagram datagram) throws IOException;
  }

  private record Chunk(long position, int length) {}

  private final FileChannel file;
  private final long maxBufferedBytes;
  private final Map<Long, BinaryWriter> buffersByKey = new TreeMap<>();
  private final NavigableMap<Long, List<Chunk>> chunksByKey = new TreeMap<>();
  private long bufferedBytes;

  DatagramSorter(Path temporaryDirectory, long maxBufferedBytes) throws IOException {
    this.maxBufferedBytes = maxBufferedBytes;
    file =
        FileChannel.open(
            Files.createTempFile(temporaryDirectory, ".datagrams", ".tmp"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  void addDatagram(long key, Datagram datagram) throws IOException {
    buffersByKey
        .computeIfAbsent(key, _ -> new BinaryWriter())
        .writeLong(datagram.captureTimeUs)
        .writeLong(datagram.sourceHigh)
        .writeLong(datagram.sourceLow)
        .writeInt(datagram.length)
        .writeRaw(datagram.data, datagram.offset, datagram.length);
    bufferedBytes += 3 * Long.BYTES + Integer.BYTES + datagram.length;
    if (bufferedBytes >= maxBufferedBytes) {
      writeChunks();
    }
  }

  /**
   * Passes the datagrams with a key from {@code startKey} up to {@code endKey}, exclusively, to
   * {@code output}. Each is valid only during the call.
   */
  void readDatagrams(long startKey, long endKey, Output output) throws IOException {
    writeChunks();
    Datagram datagram = new Datagram();
    for (Map.Entry<Long, List<Chunk>> entry : chunksByKey.subMap(startKey, endKey).entrySet()) {
      for (Chunk chunk : entry.getValue()) {
        byte[] content =
            Compression.decompress(
                Channels.newInputStream(file.position(chunk.position()))
                    .readNBytes(chunk.length()));
        BinaryReader reader = new BinaryReader(content);
        while (reader.getRemaining() > 0) {
          datagram.captureTimeUs = reader.readLong();
          datagram.sourceHigh = reader.readLong();
          datagram.sourceLow = reader.readLong();
          int length = reader.readInt();
          output.acceptDatagram(
              entry.getKey(), datagram.setPayload(content, reader.skipBytes(length), length));
        }
      }
    }
  }

  private void writeChunks() throws IOException {
    file.position(file.size());
    for (Map.Entry<Long, BinaryWriter> entry : buffersByKey.entrySet()) {
      ByteBuffer frame = ByteBuffer.wrap(Compression.compress(entry.getValue().toByteArray()));
      chunksByKey
          .computeIfAbsent(entry.getKey(), _ -> new ArrayList<>())
          .add(new Chunk(file.position(), frame.remaining()));
      while (frame.hasRemaining()) {
        file.write(frame);
      }
    }
    buffersByKey.clear();
    bufferedBytes = 0;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
