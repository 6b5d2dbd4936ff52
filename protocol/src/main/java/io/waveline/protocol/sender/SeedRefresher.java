package io.waveline.protocol.sender;

import io.waveline.common.InvalidInputException;
import io.waveline.protocol.Frame;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.protocol.client.ClusterSeeds;
import io.waveline.runtime.EventLoop;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the discovery of a stalled sender's cluster. A sender learns new members from the known
 * ones, so it needs this if all have moved, or if another cluster has replaced theirs.
 */
public final class SeedRefresher implements AutoCloseable {
  static final long STALL_TIMEOUT_MS = 10_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(SeedRefresher.class);

  private final EventLoop loop;
  private final Thread thread;
  private EventLoop.@Nullable Timer timer;

  /** {@code isStalled} runs on {@code loop}, every {@code intervalMs}. */
  SeedRefresher(
      ClusterClient cluster,
      EventLoop loop,
      Sender sender,
      long intervalMs,
      BooleanSupplier isStalled) {
    this.loop = loop;
    Semaphore stalls = new Semaphore(0);
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("discovery")
            .start(() -> repeatDiscovery(cluster, loop, sender, stalls));
    loop.execute(
        () ->
            timer =
                loop.scheduleRepeating(
                    intervalMs,
                    () -> {
                      if (isStalled.getAsBoolean()) {
                        stalls.release();
                      }
                    }));
  }

  /** Takes {@code sender} as stalled while it learns of no newly published window. */
  public static SeedRefresher watchCommits(ClusterClient cluster, EventLoop loop, Sender sender) {
    AtomicLong previousMs = new AtomicLong(Frame.NO_TIME);
    return new SeedRefresher(
        cluster,
        loop,
        sender,
        STALL_TIMEOUT_MS,
        () -> previousMs.getAndSet(sender.getCommittedMs()) == sender.getCommittedMs());
  }

  /** Any thread may call it. */
  @Override
  public void close() {
    thread.interrupt();
    loop.execute(() -> Objects.requireNonNull(timer).cancel());
  }

  private static void repeatDiscovery(
      ClusterClient cluster, EventLoop loop, Sender sender, Semaphore stalls) {
    while (true) {
      try {
        stalls.drainPermits();
        stalls.acquire();
        ClusterSeeds seeds = cluster.discoverSeeds();
        loop.execute(() -> sender.setCluster(seeds));
      } catch (IOException | InvalidInputException failure) {
        LOGGER.warn("cannot list the cluster's nodes; retrying: {}", failure.getMessage());
      } catch (InterruptedException _) {
        return;
      }
    }
  }
}
