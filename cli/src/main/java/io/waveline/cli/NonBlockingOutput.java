package io.waveline.cli;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Writes on another thread, so that a log on a stalled disk does not stop the threads that log. A
 * write normally returns when it is done, so a line that precedes a halt is not lost. During a
 * stall, the latest {@link #MAX_QUEUED_WRITES} writes are queued.
 */
final class NonBlockingOutput extends OutputStream {
  private static final int MAX_QUEUED_WRITES = 4_096;
  private static final long WRITE_TIMEOUT_MS = 200;

  private final PrintStream target;
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_WRITES),
          Thread.ofPlatform().daemon().name("log-output").factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());
  private CountDownLatch latestWrite = new CountDownLatch(0);

  NonBlockingOutput(PrintStream target) {
    this.target = target;
  }

  /** Applies to the log, which goes to standard error. */
  static void wrapStandardError() {
    System.setErr(new PrintStream(new NonBlockingOutput(System.err), true, System.err.charset()));
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] data, int offset, int length) {
    byte[] copy = Arrays.copyOfRange(data, offset, offset + length);
    boolean isStalled = latestWrite.getCount() > 0;
    CountDownLatch completion = new CountDownLatch(1);
    latestWrite = completion;
    executor.execute(
        () -> {
          target.writeBytes(copy);
          target.flush();
          completion.countDown();
        });
    try {
      var _ = completion.await(isStalled ? 0 : WRITE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
