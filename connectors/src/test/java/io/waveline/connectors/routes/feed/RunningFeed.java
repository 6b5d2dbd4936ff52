package io.waveline.connectors.routes.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.waveline.fabric.Topology;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/** Takes batches from a source on real sockets, with a shorter delay than the connector's. */
public final class RunningFeed implements AutoCloseable {
  private static final long WATERMARK_DELAY_MS = 200;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  public final PublishedRoutes published = new PublishedRoutes();
  private final SourceLoop loop;
  private final RouteSource source;
  private final FabricFeed feed;

  public RunningFeed(SourceLoop loop, RouteSource source) {
    this(loop, source, PublishedRoutes.createTopology(0, "own"));
  }

  public RunningFeed(SourceLoop loop, RouteSource source, Topology topology) {
    this.loop = loop;
    this.source = source;
    feed = new FabricFeed(PublishedRoutes.createSettings(), source, 0);
    loop.runTask(() -> feed.setTopology(topology, 0));
  }

  public void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    do {
      assertThat(deadlineNs - System.nanoTime())
          .as("timeout with %s and %s", published.findRoutes(), loop.computeValue(feed::listLosses))
          .isPositive();
      Thread.sleep(10);
      loop.computeValue(() -> feed.takeBatch(loop.getPolledMs() - WATERMARK_DELAY_MS))
          .ifPresent(published::applyBatch);
    } while (!condition.getAsBoolean());
  }

  public void waitForRoutes(Map<String, String> expected) throws InterruptedException {
    waitUntil(() -> published.findRoutes().equals(Optional.of(expected)));
  }

  /** Waits until the switch is in {@code state}, and has been published as unknown. */
  public void waitForUnknown(SwitchState state) throws InterruptedException {
    waitUntil(
        () ->
            published.findRoutes().isEmpty()
                && loop.computeValue(() -> feed.countSwitches(state)) == 1);
  }

  /** Waits for a loss whose reason contains the regular expression {@code expectedReason}. */
  public void waitForLoss(String expectedReason) throws InterruptedException {
    waitUntil(
        () ->
            Pattern.compile(expectedReason)
                .matcher(loop.computeValue(feed::listLosses).toString())
                .find());
  }

  @Override
  public void close() {
    loop.runTask(source::close);
    loop.close();
  }
}
