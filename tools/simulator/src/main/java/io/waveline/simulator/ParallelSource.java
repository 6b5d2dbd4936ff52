package io.waveline.simulator;

import io.waveline.flow.Datagram;
import io.waveline.flow.DatagramSource;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Merges sources by capture time, while each of them is read ahead on its own thread. */
public final class ParallelSource implements DatagramSource {
  private static final int CHUNK_DATAGRAM_COUNT = 4096;

  private final ExecutorService executor;
  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(
          Comparator.<Cursor>comparingLong(cursor -> cursor.getDatagram().captureTimeUs)
              .thenComparingInt(cursor -> cursor.order));
  private final List<Cursor> consumed = new ArrayList<>();

  /** Double buffering: one chunk is consumed while the other is filled. */
  private final class Cursor {
    final int order;
    final DatagramSource source;
    Chunk current = new Chunk();
    Future<Chunk> next;
    int position;

    Cursor(int order, DatagramSource source) {
      this.order = order;
      this.source = source;
      next = executor.submit(() -> new Chunk().fillFrom(source));
    }

    Datagram getDatagram() {
      return current.datagrams.get(position);
    }

    boolean advance() throws InterruptedException, ExecutionException {
      if (++position >= current.count) {
        Chunk spent = current;
        current = next.get();
        next = executor.submit(() -> spent.fillFrom(source));
        position = 0;
      }
      return current.count > 0;
    }
  }

  private static final class Chunk {
    final List<Datagram> datagrams = new ArrayList<>();
    int count;

    Chunk fillFrom(DatagramSource source) throws IOException {
      for (count = 0; count < CHUNK_DATAGRAM_COUNT; count++) {
        Datagram datagram = source.readNext();
        if (datagram == null) {
          break;
        }
        if (count == datagrams.size()) {
          datagrams.add(DatagramQueue.createBuffer());
        }
        DatagramQueue.copyDatagram(datagram, datagrams.get(count));
      }
      return this;
    }
  }

  public ParallelSource(List<DatagramSource> sources) {
    executor = Executors.newFixedThreadPool(sources.size());
    sources.forEach(source -> consumed.add(new Cursor(consumed.size(), source)));
  }

  @Override
  public @Nullable Datagram readNext() throws IOException {
    try {
      for (Cursor cursor : consumed) {
        if (cursor.advance()) {
          cursors.add(cursor);
        }
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a partition");
    } catch (ExecutionException failure) {
      throw new IOException("a partition failed", failure);
    }
    consumed.clear();
    Cursor earliest = cursors.poll();
    if (earliest == null) {
      return null;
    }
    consumed.add(earliest);
    return earliest.getDatagram();
  }

  @Override
  public void close() {
    executor.close();
  }
}
