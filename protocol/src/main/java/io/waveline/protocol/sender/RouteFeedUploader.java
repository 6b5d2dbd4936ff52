package io.waveline.protocol.sender;

import io.waveline.common.InvalidInputException;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.fabric.routes.RouteFeedReader;
import io.waveline.protocol.Frame;
import io.waveline.protocol.client.ClusterClient;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.EventLoop;
import io.waveline.runtime.system.SystemRuntime;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Streams a route feed through a {@link Sender}, which fails over between all members. */
public final class RouteFeedUploader implements SenderListener {
  private static final long PROGRESS_INTERVAL_MS = 100;

  private final CompletableFuture<Long> result = new CompletableFuture<>();

  /** The batches of a feed, in order. */
  public interface BatchSource {
    /** Blocks until there is a batch, and returns null at the end of the feed. */
    @Nullable RouteBatch readBatch() throws IOException, InterruptedException;
  }

  private RouteFeedUploader() {}

  /** Commits the feed up to its end or its first invalid line, and returns the update count. */
  public static long uploadFeed(
      ClusterClient cluster, RouteFeedReader reader, RouteFeedOptions options)
      throws IOException, InterruptedException {
    return uploadBatches(cluster, () -> readBatch(reader, options), options, _ -> {});
  }

  /**
   * Like {@link #uploadFeed}. {@code onProgress} runs several times a second, on another thread.
   */
  public static long uploadBatches(
      ClusterClient cluster,
      BatchSource batches,
      RouteFeedOptions options,
      Consumer<RouteProgress> onProgress)
      throws IOException, InterruptedException {
    List<Endpoint> seeds = cluster.discoverSeeds().endpoints();
    RouteFeedUploader uploader = new RouteFeedUploader();
    try (SystemRuntime runtime = new SystemRuntime("routes", 1, cluster.getCredentials())) {
      EventLoop loop = runtime.getLoop();
      Sender sender =
          runtime.call(
              () -> new Sender(loop, runtime.getNetwork(), seeds, Long.MAX_VALUE, uploader));
      loop.execute(
          () -> {
            sender.setRouteOptions(options);
            loop.scheduleRepeating(
                PROGRESS_INTERVAL_MS, () -> onProgress.accept(sender.getRouteProgress()));
          });
      // A refusal ends the call even while the input is silent.
      Thread thread =
          Thread.ofPlatform()
              .daemon()
              .name("route-reader")
              .uncaughtExceptionHandler(
                  (_, failure) -> uploader.result.completeExceptionally(failure))
              .start(() -> uploader.readFeed(batches, loop, sender));
      try (SeedRefresher _ =
          new SeedRefresher(
              cluster,
              loop,
              sender,
              SeedRefresher.STALL_TIMEOUT_MS / 2,
              () -> sender.getRouteProgress().waitMs() >= SeedRefresher.STALL_TIMEOUT_MS)) {
        return uploader.result.get();
      } catch (ExecutionException failure) {
        throw failure.getCause() instanceof IOException cause
            ? cause
            : new IOException(failure.getCause());
      } finally {
        thread.interrupt();
      }
    }
  }

  @Override
  public void onRoutesRefused(String reason) {
    result.completeExceptionally(new InvalidInputException("the routes were refused: " + reason));
  }

  @Override
  public void onOutcome(MessageBatch batch, Frame.Outcome outcome, long latencyMs) {}

  @Override
  public void onBatchRefused(MessageBatch batch, String reason) {}

  private void readFeed(BatchSource batches, EventLoop loop, Sender sender) {
    try {
      long updateCount = queueBatches(batches, loop, sender);
      loop.execute(() -> sender.finish(() -> result.complete(updateCount)));
    } catch (IOException | InvalidInputException failure) {
      loop.execute(() -> sender.finish(() -> result.completeExceptionally(failure)));
    } catch (InterruptedException failure) {
      result.completeExceptionally(failure);
    }
  }

  private static @Nullable RouteBatch readBatch(RouteFeedReader reader, RouteFeedOptions options)
      throws IOException {
    RouteBatch batch = reader.readBatch();
    if (batch != null && !options.isRecorded() && !reader.isLastBatchTerminated()) {
      throw new InvalidInputException(
          "the stream ended with %d updates after its last watermark; they were not sent, because more may follow at the same time_ms"
              .formatted(batch.getUpdateCount()));
    }
    return batch;
  }

  private static long queueBatches(BatchSource batches, EventLoop loop, Sender sender)
      throws IOException, InterruptedException {
    Semaphore capacity = new Semaphore(0);
    long updateCount = 0;
    while (true) {
      RouteBatch batch = batches.readBatch();
      if (batch == null) {
        return updateCount;
      }
      updateCount += batch.countRoutes();
      loop.execute(
          () -> {
            sender.addRoutes(batch);
            sender.runWhenReady(capacity::release);
          });
      capacity.acquire();
    }
  }
}
