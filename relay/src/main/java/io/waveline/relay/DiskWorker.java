package io.waveline.relay;

import io.waveline.runtime.EventLoop.IoAction;
import io.waveline.runtime.EventLoop.IoWork;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs disk operations one at a time on another thread, so that a stalled disk fails them and does
 * not block the caller. An operation that timed out may still take effect. Not thread-safe.
 */
final class DiskWorker {
  private static final ExecutorService EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("relay-disk").factory());

  private long timeoutMs;
  private Future<?> latestOperation = CompletableFuture.completedFuture(true);

  DiskWorker(long timeoutMs) {
    this.timeoutMs = timeoutMs;
  }

  /**
   * Throws {@link InterruptedIOException} after the timeout, and at once while an operation that
   * timed out is still running.
   */
  <T> T runWork(IoWork<T> work) throws IOException {
    if (!latestOperation.isDone()) {
      throw createTimeoutError();
    }
    Future<T> operation = EXECUTOR.submit(work::run);
    latestOperation = operation;
    try {
      return operation.get(timeoutMs, TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      throw createTimeoutError();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the disk");
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw new IllegalStateException(failure);
    }
  }

  void runAction(IoAction action) throws IOException {
    var _ =
        runWork(
            () -> {
              action.run();
              return true;
            });
  }

  /** Waits for the running operation, and lets later ones take any time. */
  void disableTimeout() {
    awaitIdle();
    timeoutMs = Long.MAX_VALUE;
  }

  void awaitIdle() {
    try {
      var _ = latestOperation.get();
    } catch (ExecutionException _) {
      // Its caller has had an exception already.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private IOException createTimeoutError() {
    return new InterruptedIOException("the disk has not answered within " + timeoutMs + " ms");
  }
}
