package io.waveline.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.runtime.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ComputeCpuTest {
  private static final long WORK_MS = 100;

  @Test
  void countsRunningWorkBeforeItEndsAndNoBlockedWork() throws Exception {
    try (SystemRuntime runtime = new SystemRuntime("test", 2, null)) {
      EventLoop loop = runtime.getLoop();
      CompletableFuture<Boolean> computed = new CompletableFuture<>();
      CompletableFuture<Boolean> released = new CompletableFuture<>();
      loop.offload(
          () -> {
            while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime()
                < WORK_MS * 1_000_000) {
              Thread.onSpinWait();
            }
            computed.complete(true);
            return released.join();
          },
          _ -> {});
      computed.join();
      long computedMs = loop.getComputeCpuMs();

      Thread.sleep(3 * WORK_MS);

      assertThat(computedMs).isGreaterThanOrEqualTo(WORK_MS);
      assertThat(loop.getComputeCpuMs() - computedMs).isLessThan(WORK_MS / 2);
      released.complete(true);
    }
  }
}
