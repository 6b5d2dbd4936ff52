package io.waveline.fabric.derivation;

import io.waveline.fabric.Topology;
import io.waveline.fabric.routes.LinkEventReader;
import io.waveline.fabric.routes.LinkEventReader.LinkEvent;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/** Reads link events in a thread of its own, so that none waits unread behind a derivation. */
final class LiveEventInput implements AutoCloseable {
  private static final int MAX_QUEUED_COUNT = 1 << 16;

  private final InputStream input;
  private final BlockingQueue<LinkEvent> events = new ArrayBlockingQueue<>(MAX_QUEUED_COUNT);
  private final FutureTask<Boolean> reading;
  private volatile boolean isAwaitingBytes;

  /** {@link InputStream#available} of {@code input} must not wait for a read of another thread. */
  LiveEventInput(
      String sourceName, InputStream input, Topology topology, Consumer<String> warnings) {
    this.input = input;
    LinkEventReader reader = new LinkEventReader(sourceName, new ObservedStream(input), topology);
    reader.tolerateLiveInput(warnings);
    reading =
        new FutureTask<>(
            () -> {
              for (LinkEvent event; (event = reader.readEvent()) != null; ) {
                events.put(event);
              }
              return true;
            });
    Thread.ofPlatform().daemon().name("link-events").start(reading);
  }

  /** Returns whether the input has ended, or throws its error. Events may still be queued. */
  boolean hasEnded() throws IOException {
    Future.State state = reading.state();
    if (state != Future.State.FAILED) {
      return state != Future.State.RUNNING;
    }
    if (reading.exceptionNow() instanceof RuntimeException invalidInput) {
      throw invalidInput;
    }
    throw new IOException("cannot read link events", reading.exceptionNow());
  }

  /** Returns whether every line that has arrived is parsed. */
  boolean isDrained() throws IOException {
    return input.available() == 0 && isAwaitingBytes;
  }

  List<LinkEvent> removeEvents() {
    List<LinkEvent> removed = new ArrayList<>();
    events.drainTo(removed);
    return removed;
  }

  @Override
  public void close() {
    reading.cancel(/* mayInterruptIfRunning= */ true);
  }

  private final class ObservedStream extends FilterInputStream {
    ObservedStream(InputStream input) {
      super(input);
    }

    /** The parser closes its stream at the end, while {@link #isDrained} may still use it. */
    @Override
    public void close() {}

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      isAwaitingBytes = true;
      try {
        return super.read(buffer, offset, length);
      } finally {
        isAwaitingBytes = false;
      }
    }
  }
}
