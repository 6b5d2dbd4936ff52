package io.waveline.runtime.system;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.waveline.runtime.EventLoop;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.zip.Adler32;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An {@link EventLoop} on a Netty event loop, with pools whose threads exit when idle. */
final class SystemEventLoop implements EventLoop {
  private static final Logger LOGGER = LoggerFactory.getLogger(SystemEventLoop.class);
  private static final int IO_THREAD_COUNT = 8;
  private static final int RESOLVER_THREAD_COUNT = 4;

  /** A node's short periodic probe must not wait for a long one, or the node would seem slow. */
  private static final int PROBE_THREAD_COUNT = 2;

  private static final int IDLE_THREAD_TIMEOUT_SECONDS = 30;
  private static final byte[] PROBE_INPUT = new byte[256 << 10];

  private final ScheduledExecutorService executor;
  private final int computeThreadCount;
  private final MeteredThreadFactory computeThreads;
  private final ExecutorService computePool;
  private final ExecutorService ioPool;
  private final ExecutorService resolverPool;
  private final ExecutorService probePool;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final long originNs = System.nanoTime();
  private volatile boolean stopped;

  SystemEventLoop(String name, ScheduledExecutorService executor, int computeThreadCount) {
    this.executor = executor;
    this.computeThreadCount = computeThreadCount;
    computeThreads = new MeteredThreadFactory(new DefaultThreadFactory(name + "-compute", true));
    computePool = createPool(computeThreads, computeThreadCount);
    ioPool = createPool(name + "-io", IO_THREAD_COUNT);
    resolverPool = createPool(name + "-resolver", RESOLVER_THREAD_COUNT);
    probePool = createPool(name + "-probe", PROBE_THREAD_COUNT);
  }

  @Override
  public long getMonotonicMs() {
    return (System.nanoTime() - originNs) / 1_000_000;
  }

  @Override
  public long getWallClockMs() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    submit(executor, task);
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    Future<?> future = executor.schedule(() -> runOrHalt(task), delayMs, TimeUnit.MILLISECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public Timer scheduleRepeating(long periodMs, Runnable task) {
    Future<?> future =
        executor.scheduleWithFixedDelay(
            () -> runOrHalt(task), periodMs, periodMs, TimeUnit.MILLISECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public <T> void offload(Supplier<T> work, Consumer<T> onResult) {
    offloadTo(computePool, work, onResult);
  }

  @Override
  public <T> void offloadIo(IoWork<T> work, Consumer<T> onResult, Consumer<IOException> onFailure) {
    submit(
        ioPool,
        () -> {
          try {
            T result = work.run();
            execute(() -> onResult.accept(result));
          } catch (IOException failure) {
            execute(() -> onFailure.accept(failure));
          }
        });
  }

  @Override
  public void probeCompute(int repeatCount, LongConsumer onDurationMs) {
    long startMs = getMonotonicMs();
    offloadTo(
        probePool,
        () -> {
          Adler32 checksum = new Adler32();
          for (int count = 0; count < repeatCount; count++) {
            checksum.update(PROBE_INPUT);
          }
          return getMonotonicMs() - startMs;
        },
        onDurationMs::accept);
  }

  @Override
  public long getComputeCpuMs() {
    return computeThreads.sampleCpuMs();
  }

  @Override
  public Executor getComputeExecutor() {
    return task -> submit(computePool, task);
  }

  @Override
  public int getComputeThreadCount() {
    return computeThreadCount;
  }

  /** Runs a name lookup on its own pool, so that it and a slow disk cannot delay each other. */
  <T> void offloadLookup(Supplier<T> lookup, Consumer<T> onResult) {
    offloadTo(resolverPool, lookup, onResult);
  }

  /** Runs {@code task} on the calling thread, and halts the process if it throws. */
  void runOrHalt(Runnable task) {
    try {
      if (!stopped) {
        task.run();
      }
    } catch (Throwable failure) {
      if (!stopped) {
        LOGGER.error("halting after an internal error", failure);
        Runtime.getRuntime().halt(1);
      }
    }
  }

  void stop() {
    stopped = true;
  }

  void closePools() {
    computePool.shutdown();
    resolverPool.shutdown();
    probePool.shutdown();
    ioPool.close();
  }

  private <T> void offloadTo(Executor pool, Supplier<T> work, Consumer<T> onResult) {
    submit(
        pool,
        () -> {
          T result = work.get();
          execute(() -> onResult.accept(result));
        });
  }

  private void submit(Executor target, Runnable task) {
    try {
      target.execute(() -> runOrHalt(task));
    } catch (RejectedExecutionException failure) {
      if (!stopped) {
        throw failure;
      }
    }
  }

  private static ExecutorService createPool(String name, int threadCount) {
    return createPool(new DefaultThreadFactory(name, true), threadCount);
  }

  private static ExecutorService createPool(ThreadFactory threads, int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_THREAD_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            threads);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
