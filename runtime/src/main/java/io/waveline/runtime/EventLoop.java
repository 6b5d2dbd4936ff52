package io.waveline.runtime;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The single thread that owns a process's protocol state. Every task, timer and callback, including
 * those of the {@link Network}, runs on it, and never inside the call that requested it. Only
 * {@link #execute} and the clocks may be used from other threads.
 *
 * <p>An unchecked exception from a task or from offloaded work is a broken invariant: it halts the
 * process, or fails the simulation.
 */
public interface EventLoop extends Executor {
  /**
   * Returns milliseconds since an arbitrary origin. They keep advancing while a process is paused.
   */
  long getMonotonicMs();

  /** Returns Unix milliseconds, which may jump in either direction. */
  long getWallClockMs();

  RandomGenerator getRandom();

  /** Queues {@code task}. Tasks run in submission order. */
  @Override
  void execute(Runnable task);

  Timer schedule(long delayMs, Runnable task);

  /** Runs {@code task} {@code periodMs} from now, and then {@code periodMs} after each run. */
  Timer scheduleRepeating(long periodMs, Runnable task);

  /**
   * Runs {@code work} on the compute pool, then {@code onResult} on this loop. Work items run
   * concurrently and complete in any order; the caller bounds how many it has outstanding.
   */
  <T> void offload(Supplier<T> work, Consumer<T> onResult);

  /** Like {@link #offload}, on the I/O pool, for work that blocks on the {@link Disk}. */
  <T> void offloadIo(IoWork<T> work, Consumer<T> onResult, Consumer<IOException> onFailure);

  /** Like {@link #offloadIo(IoWork, Consumer, Consumer)}, for work without a result. */
  default void runIo(IoAction action, Runnable onSuccess, Consumer<IOException> onFailure) {
    offloadIo(
        () -> {
          action.run();
          return true;
        },
        _ -> onSuccess.run(),
        onFailure);
  }

  /**
   * Passes the milliseconds that {@code repeatCount} runs of a fixed computation of about 0.1 ms
   * took to {@code onDurationMs}. It does not queue behind offloaded work, so it measures the
   * machine's speed and not this process's load.
   */
  void probeCompute(int repeatCount, LongConsumer onDurationMs);

  /** Returns the CPU time that the compute pool has used. Work that is blocked adds none. */
  long getComputeCpuMs();

  /** Returns the compute pool, for offloaded work that divides itself. Thread-safe. */
  Executor getComputeExecutor();

  /** Returns how many {@link #offload} work items can run at once. */
  int getComputeThreadCount();

  /** A scheduled task. */
  interface Timer {
    /** Prevents any further run; does nothing if the task has already run. */
    void cancel();
  }

  /** Blocking work with a result. */
  interface IoWork<T> {
    T run() throws IOException;
  }

  /** Blocking work without a result. */
  interface IoAction {
    void run() throws IOException;
  }
}
