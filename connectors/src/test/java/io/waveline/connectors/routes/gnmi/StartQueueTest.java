package io.waveline.connectors.routes.gnmi;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.connectors.routes.feed.SourceLoop;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class StartQueueTest {
  @Test
  @Timeout(60)
  void startsThatNeverCompleteDelayTheOthersUntilTheirPermitsExpire() throws InterruptedException {
    BlockingQueue<Long> startTimesNs = new LinkedBlockingQueue<>();
    try (SourceLoop loop = new SourceLoop(3)) {
      StartQueue queue = new StartQueue(loop);
      long queuedNs = System.nanoTime();

      loop.runTask(
          () -> {
            for (int count = 0; count < 64; count++) {
              queue.addStart(_ -> {});
            }
            for (int count = 0; count < 10_000; count++) {
              queue.addStart(
                  permit -> {
                    startTimesNs.add(System.nanoTime());
                    permit.release();
                  });
            }
          });

      for (int count = 0; count < 10_000; count++) {
        assertThat(startTimesNs.take() - queuedNs).isGreaterThan(TimeUnit.SECONDS.toNanos(1));
      }
    }
  }
}
