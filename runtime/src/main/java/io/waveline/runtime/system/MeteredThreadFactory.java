package io.waveline.runtime.system;

import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadFactory;

/** Sums the CPU time of the threads that it creates. Thread-safe. */
final class MeteredThreadFactory implements ThreadFactory {
  private final ThreadFactory delegate;
  private final Map<Thread, Long> sampledNsByThread = new HashMap<>();
  private long totalNs;

  MeteredThreadFactory(ThreadFactory delegate) {
    this.delegate = delegate;
  }

  @Override
  public synchronized Thread newThread(Runnable task) {
    sampledNsByThread.keySet().removeIf(thread -> thread.getState() == Thread.State.TERMINATED);
    Thread thread = delegate.newThread(task);
    sampledNsByThread.put(thread, 0L);
    return thread;
  }

  /** A thread that has ended counts up to the last call before its end. */
  synchronized long sampleCpuMs() {
    for (Map.Entry<Thread, Long> entry : sampledNsByThread.entrySet()) {
      long cpuNs = ManagementFactory.getThreadMXBean().getThreadCpuTime(entry.getKey().threadId());
      if (cpuNs > entry.getValue()) {
        totalNs += cpuNs - entry.setValue(cpuNs);
      }
    }
    return totalNs / 1_000_000;
  }
}
