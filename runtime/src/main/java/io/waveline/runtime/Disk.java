package io.waveline.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * A process's data directory. Paths are relative, with {@code /} as separator; parent directories
 * are created on demand. Calls block and are thread-safe: make them inside {@link
 * EventLoop#offloadIo}, or directly while starting up.
 *
 * <p>After a power loss, only synced content is certain to exist, and only under names that were
 * created, renamed or deleted before a {@link #syncDirectory}. Other writes may be complete, lost
 * or torn.
 */
public interface Disk {
  /** Appended to the path of a file that {@link #writeAtomically} has not finished. */
  String TEMPORARY_SUFFIX = ".tmp";

  /** Opens a file for reading and writing, creating it if it does not exist. */
  File open(String path) throws IOException;

  /**
   * Opens a file without write access, which a read-only file system refuses. Throws {@code
   * NoSuchFileException} if it does not exist.
   */
  default File openForReading(String path) throws IOException {
    if (!exists(path)) {
      throw new NoSuchFileException(path);
    }
    return open(path);
  }

  /**
   * Opens an existing file to write bulk data that is rarely read, from {@code position} on, which
   * must not exceed its size. What follows the written bytes in the file becomes undefined.
   */
  default Output openOutput(String path, long position) throws IOException {
    File file = open(path);
    return new Output() {
      private long nextPosition = position;

      @Override
      public void write(byte[] data, int offset, int length) throws IOException {
        file.write(nextPosition, data, offset, length);
        nextPosition += length;
      }

      @Override
      public void finish() throws IOException {
        file.sync();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  /** Returns a whole file; throws {@code NoSuchFileException} if it does not exist. */
  byte[] readAll(String path) throws IOException;

  /** Returns false only if there is no such file. Any other failure throws. */
  boolean exists(String path) throws IOException;

  /** Throws {@code NoSuchFileException} if the file does not exist. */
  long getSize(String path) throws IOException;

  /** Returns the sorted names of the files in {@code directory} ("" is the root), if it exists. */
  List<String> list(String directory) throws IOException;

  /** Renames atomically, replacing {@code target}. */
  void rename(String source, String target) throws IOException;

  /** Deletes a file if it exists. */
  void delete(String path) throws IOException;

  void syncDirectory(String directory) throws IOException;

  long getFreeBytes() throws IOException;

  /**
   * Durably replaces {@code path} with the concatenation of {@code parts}: after a crash it has the
   * old or the new content. Calls for one path must not overlap.
   */
  default void writeAtomically(String path, byte[]... parts) throws IOException {
    String temporaryPath = path + TEMPORARY_SUFFIX;
    try (File file = open(temporaryPath)) {
      file.truncate(0);
      long position = 0;
      for (byte[] part : parts) {
        file.write(position, part, 0, part.length);
        position += part.length;
      }
      file.sync();
    } catch (IOException failure) {
      delete(temporaryPath);
      throw failure;
    }
    rename(temporaryPath, path);
    syncDirectory(getDirectory(path));
  }

  static String getDirectory(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  /** Sequential writes to a file. */
  interface Output extends Closeable {
    void write(byte[] data, int offset, int length) throws IOException;

    /** Makes everything written durable. Only {@link #close} may follow. */
    void finish() throws IOException;
  }

  /** Receives consecutive pieces of a file. */
  interface PieceConsumer {
    /** The piece is the first {@code length} bytes of {@code data}, until this returns. */
    void acceptPiece(byte[] data, int length);
  }

  /** An open file. A failed write may have written a prefix. */
  interface File extends Closeable {
    long getSize() throws IOException;

    /** Reads exactly {@code length} bytes, or throws {@code EOFException}. */
    byte[] read(long position, int length) throws IOException;

    /**
     * Passes exactly {@code length} bytes of bulk data to {@code consumer}, or throws {@code
     * EOFException}.
     */
    default void readPieces(long position, int length, PieceConsumer consumer) throws IOException {
      consumer.acceptPiece(read(position, length), length);
    }

    void write(long position, byte[] data, int offset, int length) throws IOException;

    default void append(byte[] data) throws IOException {
      write(getSize(), data, 0, data.length);
    }

    /** Shortens the file to {@code size} bytes if it is longer. */
    void truncate(long size) throws IOException;

    /** Makes content and size durable. */
    void sync() throws IOException;
  }
}
