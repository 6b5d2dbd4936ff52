package io.waveline.simulator;

import io.waveline.flow.Datagram;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Datagrams on their way to the collector, in order of capture time. It holds one exporter's burst
 * and the datagrams that are delayed, and reuses their buffers.
 */
final class DatagramQueue {
  private static final int BUFFER_LENGTH = 1500;

  private final PriorityQueue<Entry> inFlight =
      new PriorityQueue<>(
          Comparator.<Entry>comparingLong(entry -> entry.datagram.captureTimeUs)
              .thenComparingLong(entry -> entry.order));
  private final ArrayDeque<Entry> freeEntries = new ArrayDeque<>();
  private long addedCount;

  private static final class Entry {
    final Datagram datagram = createBuffer();
    long order;
  }

  static Datagram createBuffer() {
    return new Datagram().setPayload(new byte[BUFFER_LENGTH], 0, 0);
  }

  /** Copies {@code original} into {@code buffer}, which {@link #createBuffer} returned. */
  static void copyDatagram(Datagram original, Datagram buffer) {
    System.arraycopy(original.data, original.offset, buffer.data, 0, original.length);
    buffer.setMetadata(original).length = original.length;
  }

  void addCopy(Datagram original, long captureTimeUs) {
    Entry entry = freeEntries.isEmpty() ? new Entry() : freeEntries.removeLast();
    copyDatagram(original, entry.datagram);
    entry.datagram.captureTimeUs = captureTimeUs;
    entry.order = addedCount++;
    inFlight.add(entry);
  }

  /** Removes a datagram captured by {@code timeUs}; it is valid until the next {@link #addCopy}. */
  @Nullable Datagram pollThrough(long timeUs) {
    Entry entry = inFlight.peek();
    if (entry == null || entry.datagram.captureTimeUs > timeUs) {
      return null;
    }
    freeEntries.add(inFlight.remove());
    return entry.datagram;
  }
}
