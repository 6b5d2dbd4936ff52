package io.waveline.server.delivery;

import io.waveline.cluster.Analyzer;
import io.waveline.server.NodeAccess;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that repeats one delivery step for a receiver, with a growing delay after failures. */
final class DeliveryLoop {
  /** Alertmanager keeps alerts only in memory, and expects its clients to repeat them. */
  static final Duration REFRESH_PERIOD = Duration.ofSeconds(30);

  private static final long MIN_RETRY_DELAY_MS = 250;
  private static final long MAX_DELAY_MS = 5_000;
  private static final Duration DELEGATION_DELAY = Duration.ofSeconds(7);
  private static final Logger LOG = LoggerFactory.getLogger(DeliveryLoop.class);

  interface Step {
    /** Returns whether more may be waiting. */
    boolean deliverNext(HttpClient client) throws IOException, InterruptedException;
  }

  private final NodeAccess node;
  private final Receiver receiver;
  private final Delegation delegation;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Semaphore wakeUps = new Semaphore(0);
  private final AtomicLong failureCount = new AtomicLong();
  private final Thread thread;
  private @Nullable String lastFailure;

  /** The start of the first of the consecutive steps that got no response. */
  private @Nullable Long unreachableSinceNs;

  DeliveryLoop(NodeAccess node, Receiver receiver, Step step) {
    this.node = node;
    delegation = new Delegation(receiver);
    this.receiver = receiver;
    thread =
        Thread.ofVirtual()
            .name("delivery-" + receiver.getName())
            .unstarted(() -> deliverUntilClosed(step));
  }

  void start() {
    thread.start();
  }

  /** Starts the loop, and wakes it after each change of the cluster's state or leader. */
  void startWithStateListener() {
    node.<Boolean>await(
        (analyzer, done) -> {
          analyzer.getState().addListener(this::wakeUp);
          analyzer.getControlLog().addListener(this::wakeUp);
          done.accept(true);
        });
    start();
  }

  void wakeUp() {
    if (wakeUps.availablePermits() == 0) {
      wakeUps.release();
    }
  }

  boolean isLocalNodeSelected(Analyzer analyzer) {
    return delegation.isLocalNodeSelected(analyzer);
  }

  long getFailureCount() {
    return failureCount.get();
  }

  void close() {
    thread.interrupt();
    client.shutdownNow();
  }

  private void deliverUntilClosed(Step step) {
    long retryDelayMs = MIN_RETRY_DELAY_MS;
    try {
      while (!Thread.interrupted()) {
        try {
          receiver.awaitRetryTime();
          if (!runStep(step)) {
            wakeUps.tryAcquire(MAX_DELAY_MS, TimeUnit.MILLISECONDS);
          }
          retryDelayMs = MIN_RETRY_DELAY_MS;
          lastFailure = null;
        } catch (IOException | RuntimeException failure) {
          reportFailure(failure);
          Thread.sleep(retryDelayMs);
          retryDelayMs = Math.min(2 * retryDelayMs, MAX_DELAY_MS);
        }
      }
    } catch (InterruptedException closed) {
      LOG.debug("delivery to receiver {} has stopped", receiver.getName());
    }
  }

  private boolean runStep(Step step) throws IOException, InterruptedException {
    long sinceNs = Objects.requireNonNullElseGet(unreachableSinceNs, System::nanoTime);
    unreachableSinceNs = null;
    try {
      return step.deliverNext(client);
    } catch (Receiver.UnreachableException failure) {
      if (System.nanoTime() - sinceNs < DELEGATION_DELAY.toNanos()) {
        unreachableSinceNs = sinceNs;
      } else {
        delegation.delegateDelivery(node);
      }
      throw failure;
    }
  }

  private void reportFailure(Exception failure) {
    failureCount.incrementAndGet();
    if (!failure.toString().equals(lastFailure)) {
      lastFailure = failure.toString();
      LOG.warn(
          "delivery to receiver {} failed and will be repeated: {}",
          receiver.getName(),
          lastFailure);
    }
  }
}
