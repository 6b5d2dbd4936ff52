package io.waveline.fabric.routes;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Reads an input ahead on a thread of its own, and scans its chunks on the common pool. From the
 * first chunk that {@link ChunkScanner} rejects, a {@link SequentialLineSource} reads the rest. It
 * words the error, or reads objects that span lines. No line waits for the next one.
 */
final class ParallelLineSource implements LineRun.Source {
  /** Fits into a core's L2 cache. */
  private static final int CHUNK_BYTES = 256 << 10;

  /** A longer line is cut, so that the sequential source reads it. */
  private static final int MAX_CHUNK_BYTES = 64 << 20;

  private static final int MAX_QUEUED_CHUNK_COUNT =
      Math.min(64, 4 * Runtime.getRuntime().availableProcessors());

  private static final CompletableFuture<Optional<ChunkScanner.Result>> NOT_SCANNED =
      CompletableFuture.completedFuture(Optional.empty());

  /** A length of 0 ends the input, with {@code failure} if that is not null. */
  private record Chunk(
      byte[] bytes,
      int length,
      CompletableFuture<Optional<ChunkScanner.Result>> result,
      @Nullable Throwable failure) {}

  private final String sourceName;
  private final InputStream input;
  private final BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(MAX_QUEUED_CHUNK_COUNT);
  private final Queue<byte[]> freeBuffers = new ConcurrentLinkedQueue<>();
  private @Nullable Thread readerThread;
  private @Nullable Chunk lastChunk;
  private volatile @Nullable SequentialLineSource sequentialSource;
  private Iterator<LineRun> runs = Collections.emptyIterator();

  /** The lines before the chunk of {@link #runs}, and before the next chunk. */
  private long precedingLineCount;

  private long lineCount;

  ParallelLineSource(String sourceName, InputStream input) {
    this.sourceName = sourceName;
    this.input = input;
  }

  @Override
  public @Nullable LineRun readRun() throws IOException {
    while (!runs.hasNext()) {
      SequentialLineSource sequential = sequentialSource;
      if (sequential != null) {
        return sequential.readRun();
      }
      Chunk chunk = takeChunk();
      if (chunk.length() == 0) {
        return null;
      }
      ChunkScanner.Result result = chunk.result().join().orElse(null);
      if (result == null) {
        sequentialSource =
            new SequentialLineSource(
                new TimedJsonLines(sourceName, new RemainingInput(chunk), lineCount), _ -> {});
      } else {
        runs = result.runs().iterator();
        precedingLineCount = lineCount;
        lineCount += result.lineBreakCount();
        if (chunk.bytes().length == CHUNK_BYTES) {
          freeBuffers.add(chunk.bytes());
        }
      }
    }
    LineRun run = runs.next();
    long lineNumber = precedingLineCount + run.lineNumber();
    return new LineRun(run.line(), lineNumber, run.index(), run.ids(), run.start(), run.end());
  }

  @Override
  public void close() throws IOException {
    if (readerThread != null) {
      readerThread.interrupt();
    }
    input.close();
  }

  private Chunk takeChunk() throws IOException {
    if (readerThread == null) {
      readerThread = Thread.ofPlatform().daemon().name("route-input").start(this::readInput);
    }
    try {
      Chunk chunk = lastChunk == null ? chunks.take() : lastChunk;
      lastChunk = chunk.length() == 0 ? chunk : null;
      return switch (chunk.failure()) {
        case null -> chunk;
        case IOException failure -> throw failure;
        case Throwable failure -> throw new IOException(failure);
      };
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading " + sourceName);
    }
  }

  private void readInput() {
    try {
      Throwable failure = null;
      try {
        queueChunks();
      } catch (IOException | RuntimeException | OutOfMemoryError readFailure) {
        failure = readFailure;
      }
      chunks.put(new Chunk(new byte[0], 0, NOT_SCANNED, failure));
    } catch (InterruptedException _) {
      chunks.clear();
    }
  }

  private void queueChunks() throws IOException, InterruptedException {
    PrefixTexts texts = new PrefixTexts();
    byte[] buffer = new byte[CHUNK_BYTES];
    int length = 0;
    for (int count; (count = input.read(buffer, length, buffer.length - length)) >= 0; ) {
      int end = findChunkEnd(buffer, length, length + count);
      length += count;
      if (end > 0) {
        byte[] next = length - end < CHUNK_BYTES ? freeBuffers.poll() : new byte[buffer.length];
        next = next == null ? new byte[CHUNK_BYTES] : next;
        length -= end;
        System.arraycopy(buffer, end, next, 0, length);
        texts = texts.isFull() ? new PrefixTexts() : texts;
        queueChunk(buffer, end, texts);
        buffer = next;
      } else if (length == buffer.length) {
        buffer = Arrays.copyOf(buffer, 2 * length);
      }
    }
    if (length > 0) {
      queueChunk(buffer, length, texts);
    }
  }

  /** Returns the end of the last whole line, or 0. The bytes before {@code start} have none. */
  private int findChunkEnd(byte[] buffer, int start, int length) {
    if (sequentialSource != null || length == MAX_CHUNK_BYTES) {
      return length;
    }
    int end = length;
    while (end > start && buffer[end - 1] != '\n') {
      end--;
    }
    end = end == start ? 0 : end;
    // A writer may send a line's break only with its next line.
    return length > end && buffer[length - 1] == '}' && hasClosedBraces(buffer, end, length)
        ? length
        : end;
  }

  private static boolean hasClosedBraces(byte[] buffer, int start, int end) {
    int depth = 0;
    for (int offset = start; offset < end; offset++) {
      depth += buffer[offset] == '{' ? 1 : buffer[offset] == '}' ? -1 : 0;
    }
    return depth <= 0;
  }

  private void queueChunk(byte[] bytes, int length, PrefixTexts texts) throws InterruptedException {
    var result =
        sequentialSource == null
            ? CompletableFuture.supplyAsync(() -> ChunkScanner.scanChunk(bytes, length, texts))
            : NOT_SCANNED;
    chunks.put(new Chunk(bytes, length, result, null));
  }

  /** The bytes of one chunk and of all that follow. */
  private final class RemainingInput extends InputStream {
    private ByteArrayInputStream current;

    RemainingInput(Chunk first) {
      current = new ByteArrayInputStream(first.bytes(), 0, first.length());
    }

    @Override
    public int read() throws IOException {
      return findCurrentChunk().read();
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      return findCurrentChunk().read(target, offset, length);
    }

    private InputStream findCurrentChunk() throws IOException {
      if (current.available() == 0) {
        Chunk chunk = takeChunk();
        current = new ByteArrayInputStream(chunk.bytes(), 0, chunk.length());
      }
      return current;
    }
  }
}
