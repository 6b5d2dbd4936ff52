package io.waveline.connectors.counters;

import io.waveline.connectors.OutcomeCounter;
import io.waveline.connectors.counters.CounterPoller.DeviceSample;
import io.waveline.flow.ExportProtocol;
import io.waveline.flow.FlowMessageWriter;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.protocol.sender.OutcomeCounts;
import io.waveline.protocol.sender.SeedRefresher;
import io.waveline.protocol.sender.Sender;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.EventLoop;
import io.waveline.runtime.system.SystemRuntime;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends samples in the present window, with their age. It sends no heartbeats, so the cluster
 * neither waits for it nor closes a window because of it.
 */
final class CounterSender implements AutoCloseable {
  private static final long MAX_BUFFERED_BYTES = 256 << 20;

  private final EventLoop loop;
  private final Sender sender;
  private final SeedRefresher seedRefresher;
  private final InstantSource clock;
  private final OutcomeCounts counts;
  private final FlowMessageWriter writer = new FlowMessageWriter();
  private boolean isFlushScheduled;

  CounterSender(
      SystemRuntime runtime,
      ClusterClient client,
      List<Endpoint> seeds,
      InstantSource clock,
      OutcomeCounts counts) {
    this.clock = clock;
    this.counts = counts;
    loop = runtime.getLoop();
    sender =
        CompletableFuture.supplyAsync(
                () ->
                    new Sender(
                        loop,
                        runtime.getNetwork(),
                        seeds,
                        MAX_BUFFERED_BYTES,
                        new OutcomeCounter(counts)),
                loop)
            .join();
    loop.execute(sender::setInputOptional);
    seedRefresher = SeedRefresher.watchCommits(client, loop, sender);
  }

  /**
   * Any thread may call it. From {@code untilMs} on it discards {@code sample}, whose ifindexes the
   * cluster would look up in another topology.
   */
  void addSample(DeviceSample sample, long untilMs) {
    long nowMs = Math.max(clock.millis(), sample.timeMs());
    if (nowMs >= untilMs) {
      return;
    }
    loop.execute(
        () -> {
          if (sender.getBufferedBytes() >= MAX_BUFFERED_BYTES) {
            counts.add("dropped", 1, 0);
            return;
          }
          writer.start(
              ExportProtocol.POLLED_COUNTERS,
              sample.address().high(),
              sample.address().low(),
              0,
              sample.isHost() ? ExportProtocol.POLLED_HOST_DOMAIN : 0,
              nowMs - sample.timeMs(),
              nowMs);
          sample.ports().forEach(writer::addCounters);
          sender.add(writer.finish());
          scheduleFlush();
        });
  }

  /** Messages that are added in one turn of the event loop share their batches. */
  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(
          () -> {
            isFlushScheduled = false;
            sender.flushMessages();
          });
    }
  }

  @Override
  public void close() {
    seedRefresher.close();
    loop.execute(sender::close);
  }
}
