package io.waveline.runtime.system;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.waveline.common.FileChecks;
import io.waveline.runtime.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} in a directory of the file system. */
public final class FileDisk implements Disk {
  /** The JDK copies through a per-thread direct buffer as large as the largest transfer. */
  private static final int TRANSFER_BYTES = 256 << 10;

  private static final int BUFFER_BYTES = 2 << 20;
  private static final int PIECE_BYTES = 16 << 10;
  private static final int MAX_BLOCK_BYTES = 64 << 10;

  private static final OpenOption DIRECT = loadDirectOption();

  private final Path root;
  private final FileStore fileStore;
  private final long blockBytes;

  /** One buffer for each uncached transfer that ever ran at the same time. */
  private final Queue<ByteBuffer> buffers = new ConcurrentLinkedQueue<>();

  public FileDisk(Path root) throws IOException {
    this.root = root.toAbsolutePath();
    createDirectoryDurably(this.root);
    fileStore = Files.getFileStore(this.root);
    blockBytes = fileStore.getBlockSize();
  }

  @Override
  public File open(String path) throws IOException {
    return new OpenFile(this, path, FileChannel.open(prepareTarget(path), CREATE, READ, WRITE));
  }

  @Override
  public File openForReading(String path) throws IOException {
    return new OpenFile(this, path, FileChannel.open(root.resolve(path), READ));
  }

  /**
   * Bypasses the page cache where the file system allows it; see
   * journal/decisions/segment-copies.md.
   */
  @Override
  public Output openOutput(String path, long position) throws IOException {
    FileChannel channel = openUncached(path, READ, WRITE, DIRECT);
    return channel == null
        ? Disk.super.openOutput(path, position)
        : new UncachedOutput(channel, position, (int) blockBytes, takeBuffer(), buffers::add);
  }

  /** Returns null after any failure. A cause other than the option recurs without it. */
  private @Nullable FileChannel openUncached(String path, OpenOption... options) {
    try {
      return MAX_BLOCK_BYTES % blockBytes == 0
          ? FileChannel.open(root.resolve(path), options)
          : null;
    } catch (IOException | UnsupportedOperationException _) {
      return null;
    }
  }

  private ByteBuffer takeBuffer() {
    ByteBuffer buffer = buffers.poll();
    return buffer != null
        ? buffer
        : ByteBuffer.allocateDirect(BUFFER_BYTES + MAX_BLOCK_BYTES).alignedSlice(MAX_BLOCK_BYTES);
  }

  /** {@code channel} transfers only whole blocks. */
  private void readUncached(FileChannel channel, long position, long end, PieceConsumer consumer)
      throws IOException {
    ByteBuffer buffer = takeBuffer();
    try {
      byte[] piece = new byte[PIECE_BYTES];
      while (position < end) {
        int headBytes = (int) (position % blockBytes);
        long spanBytes = Math.ceilDiv(headBytes + end - position, blockBytes) * blockBytes;
        buffer.clear().limit((int) Math.min(BUFFER_BYTES, spanBytes));
        int readBytes = channel.read(buffer, position - headBytes) - headBytes;
        if (readBytes <= 0) {
          throw new EOFException("the file ends before position " + end);
        }
        buffer.position(headBytes).limit(headBytes + (int) Math.min(readBytes, end - position));
        position += buffer.remaining();
        while (buffer.hasRemaining()) {
          int length = Math.min(PIECE_BYTES, buffer.remaining());
          buffer.get(piece, 0, length);
          consumer.acceptPiece(piece, length);
        }
      }
    } finally {
      buffers.add(buffer);
    }
  }

  @Override
  public byte[] readAll(String path) throws IOException {
    try (File file = openForReading(path)) {
      return file.read(0, Math.toIntExact(file.getSize()));
    }
  }

  @Override
  public boolean exists(String path) throws IOException {
    return FileChecks.isRegularFile(root.resolve(path));
  }

  @Override
  public long getSize(String path) throws IOException {
    return Files.size(root.resolve(path));
  }

  @Override
  public List<String> list(String directory) throws IOException {
    if (!FileChecks.isDirectory(root.resolve(directory))) {
      return List.of();
    }
    List<String> names = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(root.resolve(directory))) {
      for (Path entry : entries) {
        if (FileChecks.isRegularFile(entry)) {
          names.add(String.valueOf(entry.getFileName()));
        }
      }
    } catch (DirectoryIteratorException failure) {
      throw new IOException("cannot list " + root.resolve(directory), failure);
    }
    return names.stream().sorted().toList();
  }

  @Override
  public void rename(String source, String target) throws IOException {
    Files.move(root.resolve(source), prepareTarget(target), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String path) throws IOException {
    Files.deleteIfExists(root.resolve(path));
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    createDirectoryDurably(root.resolve(directory));
    forceDirectory(root.resolve(directory));
  }

  @Override
  public long getFreeBytes() throws IOException {
    return fileStore.getUsableSpace();
  }

  /** Naming the class in source causes a compiler warning that cannot be suppressed. */
  private static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("the module jdk.unsupported is missing", failure);
    }
  }

  private Path prepareTarget(String path) throws IOException {
    createDirectoryDurably(root.resolve(Disk.getDirectory(path)));
    return root.resolve(path);
  }

  private synchronized void createDirectoryDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !FileChecks.isDirectory(directory)) {
      createDirectoryDurably(parent);
      Files.createDirectories(directory);
      forceDirectory(parent);
    }
  }

  private static void forceDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  private record OpenFile(FileDisk disk, String path, FileChannel channel) implements File {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public byte[] read(long position, int length) throws IOException {
      byte[] data = new byte[length];
      int readBytes = 0;
      while (readBytes < length) {
        ByteBuffer buffer =
            ByteBuffer.wrap(data, readBytes, Math.min(TRANSFER_BYTES, length - readBytes));
        int byteCount = channel.read(buffer, position + readBytes);
        if (byteCount < 0) {
          throw new EOFException(path + " ends before position " + (position + length));
        }
        readBytes += byteCount;
      }
      return data;
    }

    /** Bypasses the page cache where the file system allows it. */
    @Override
    public void readPieces(long position, int length, PieceConsumer consumer) throws IOException {
      try (FileChannel uncached = disk.openUncached(path, READ, DIRECT)) {
        if (uncached == null) {
          File.super.readPieces(position, length, consumer);
        } else {
          disk.readUncached(uncached, position, position + length, consumer);
        }
      }
    }

    @Override
    public void write(long position, byte[] data, int offset, int length) throws IOException {
      int writtenBytes = 0;
      while (writtenBytes < length) {
        ByteBuffer buffer =
            ByteBuffer.wrap(
                data, offset + writtenBytes, Math.min(TRANSFER_BYTES, length - writtenBytes));
        writtenBytes += channel.write(buffer, position + writtenBytes);
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      channel.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
