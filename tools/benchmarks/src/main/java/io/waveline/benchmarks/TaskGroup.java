package io.waveline.benchmarks;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Threads that one thread starts and watches, with their failure and their CPU time. */
final class TaskGroup {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final Thread.Builder builder;
  private final List<Thread> threads = new ArrayList<>();
  private final Map<Thread, Long> cpuNsByThread = new ConcurrentHashMap<>();
  private volatile @Nullable Exception failure;

  TaskGroup(String name) {
    builder = Thread.ofPlatform().daemon().name(name + "-", 0);
  }

  static double getProcessCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
  }

  void start(Task task) {
    threads.add(
        builder.start(
            () -> {
              try {
                task.run();
              } catch (IOException | InterruptedException | RuntimeException cause) {
                failure = cause;
              } finally {
                recordCpuTime(Thread.currentThread());
              }
            }));
  }

  double getCpuSeconds() {
    threads.forEach(this::recordCpuTime);
    return cpuNsByThread.values().stream().mapToLong(Long::longValue).sum() / 1e9;
  }

  boolean isDone() {
    return threads.stream().noneMatch(Thread::isAlive);
  }

  void throwIfFailed() throws IOException {
    if (failure != null) {
      throw new IOException("a load thread failed: " + failure, failure);
    }
  }

  void join() throws IOException, InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
    throwIfFailed();
  }

  void interrupt() {
    threads.forEach(Thread::interrupt);
  }

  /** A thread that has ended reports -1, so the value that it recorded itself remains. */
  private void recordCpuTime(Thread thread) {
    cpuNsByThread.merge(thread, THREADS.getThreadCpuTime(thread.threadId()), Math::max);
  }
}
