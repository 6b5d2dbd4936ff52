package io.waveline.protocol.sender;

import io.waveline.common.Windows;
import io.waveline.fabric.routes.RouteBatch;
import io.waveline.flow.FlowMessage;
import io.waveline.protocol.Frame;
import io.waveline.protocol.Placement;
import io.waveline.runtime.Endpoint;
import io.waveline.runtime.EventLoop;
import io.waveline.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Sender} for one producer thread, which batches its messages itself and blocks while the
 * sender has no capacity. The event loop only moves finished batches.
 */
public final class BlockingSender implements AutoCloseable {
  private record Snapshot(
      Placement placement, long historyId, long routeMarginMs, long clusterTimeMs) {}

  private final EventLoop loop;
  private final Sender sender;
  private final BatchBuilder builder;
  private List<MessageBatch> batches = new ArrayList<>();
  private List<RouteBatch> routeBatches = new ArrayList<>();
  private long sentWindowMs = Frame.NO_TIME;
  private long routeMarginMs;

  /** The history of the placement by which {@link #batches} are grouped. */
  private long historyId = Frame.NO_HISTORY;

  private volatile boolean hasReachedCluster;
  private volatile @Nullable RuntimeException failure;
  private volatile CompletableFuture<?> pendingCall = new CompletableFuture<>();

  /** The parameters are those of {@link Sender#Sender}. */
  public BlockingSender(
      EventLoop loop,
      Network network,
      List<Endpoint> seeds,
      long bufferBytes,
      SenderListener listener) {
    this.loop = loop;
    sender =
        CompletableFuture.supplyAsync(
                () -> new Sender(loop, network, seeds, bufferBytes, listener), loop)
            .join();
    setRouteTiming(RouteFeedOptions.Timing.RECORDED);
    builder = new BatchBuilder(null, batch -> batches.add(batch));
  }

  /** Returns a buffer size that leaves room in this process's heap for decoding and regrouping. */
  public static long getDefaultBufferBytes() {
    return Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 4);
  }

  /** Announces this sender and blocks until the cluster has a placement; returns its time. */
  public long connect() {
    return handOver(Frame.NO_TIME).clusterTimeMs();
  }

  /** Copies {@code message} without blocking. */
  public void add(FlowMessage message) {
    builder.add(message);
  }

  public void setRouteTiming(RouteFeedOptions.Timing timing) {
    loop.execute(() -> sender.setRouteOptions(RouteFeedOptions.createForDataset(timing)));
  }

  /** Queues routes for the next {@link #advanceWatermark}. */
  public void addRoutes(RouteBatch batch) {
    routeBatches.add(batch);
  }

  /**
   * Passes finished batches, routes and the watermark to the sender, and blocks until it has
   * capacity. It is cheap when there is nothing to pass, and must be called regularly.
   */
  public void advanceWatermark(long watermarkMs) {
    builder.flushBefore(watermarkMs);
    long windowMs = watermarkMs == Frame.NO_TIME ? watermarkMs : Windows.getStartMs(watermarkMs);
    if (windowMs > sentWindowMs || !batches.isEmpty() || !routeBatches.isEmpty()) {
      handOver(Math.max(windowMs, sentWindowMs));
    }
  }

  /** Passes all messages to the sender; returns whether those of open windows have receipts. */
  public boolean flushMessages() {
    builder.flushAll();
    advanceWatermark(sentWindowMs);
    return awaitCall(result -> result.complete(sender.isDelivered()));
  }

  /** Blocks as described in {@link Sender#finish}. */
  public void finish(long watermarkMs) {
    builder.flushAll();
    advanceWatermark(watermarkMs);
    this.<Boolean>awaitCall(result -> sender.finish(() -> result.complete(true)));
  }

  /** Returns {@link Sender#getRouteMarginMs} as of the last call that reached the sender. */
  public long getRouteMarginMs() {
    return routeMarginMs;
  }

  /** Returns whether the sender has had both input and a placement. Any thread may call it. */
  public boolean hasReachedCluster() {
    return hasReachedCluster;
  }

  /** Returns the sender, for use on the event loop. */
  public Sender getSender() {
    return sender;
  }

  /** Makes the present and all later blocking calls throw {@code cause}. Any thread may call it. */
  public void abort(RuntimeException cause) {
    failure = cause;
    pendingCall.completeExceptionally(cause);
  }

  @Override
  public void close() {
    abort(new CancellationException("the sender is closed"));
    loop.execute(sender::close);
  }

  private Snapshot handOver(long windowMs) {
    long batchHistoryId = historyId;
    List<MessageBatch> finishedBatches = batches;
    List<RouteBatch> finishedRouteBatches = routeBatches;
    batches = new ArrayList<>();
    routeBatches = new ArrayList<>();
    sentWindowMs = windowMs;
    Snapshot snapshot =
        awaitCall(
            result -> {
              finishedRouteBatches.forEach(sender::addRoutes);
              finishedBatches.forEach(
                  batch ->
                      sender.submit(
                          sender.getHistoryId() == batchHistoryId ? batch : batch.withAttempt(0)));
              sender.advanceWatermark(windowMs);
              completeWhenReady(result);
            });
    hasReachedCluster = true;
    routeMarginMs = snapshot.routeMarginMs();
    builder.setPlacement(snapshot.placement());
    if (historyId != snapshot.historyId()) {
      historyId = snapshot.historyId();
      batches.replaceAll(batch -> batch.withAttempt(0));
    }
    return snapshot;
  }

  private void completeWhenReady(CompletableFuture<Snapshot> result) {
    sender.runWhenReady(
        () -> {
          Placement placement = sender.getPlacement();
          if (placement == null) {
            completeWhenReady(result);
          } else {
            result.complete(
                new Snapshot(
                    placement,
                    sender.getHistoryId(),
                    sender.getRouteMarginMs(),
                    sender.getClusterTimeMs()));
          }
        });
  }

  private <T> T awaitCall(Consumer<CompletableFuture<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    pendingCall = result;
    if (failure == null) {
      loop.execute(() -> call.accept(result));
      try {
        return result.join();
      } catch (CompletionException | CancellationException _) {
        // Only abort completes the call exceptionally, and its cause is thrown below.
      }
    }
    throw Objects.requireNonNull(failure);
  }
}
