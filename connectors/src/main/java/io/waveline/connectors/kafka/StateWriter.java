package io.waveline.connectors.kafka;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the latest {@link ResumePoint} on a thread of its own, so that forwarding never waits for
 * the state topic.
 */
final class StateWriter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateWriter.class);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final StateTopic topic;
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(1),
          Thread.ofPlatform().name("kafka-state").daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());
  private volatile @Nullable String problem;

  StateWriter(StateTopic topic) {
    this.topic = topic;
  }

  void submitPoint(ResumePoint point) {
    executor.execute(
        () -> {
          try {
            topic.writePoint(point);
            problem = null;
          } catch (KafkaException failure) {
            problem =
                "cannot write the state topic %s, so a successor would lack the switches' templates: %s"
                    .formatted(topic.getName(), failure.getMessage());
            LOGGER.warn("{}", problem);
          }
        });
  }

  /** Returns why the last write failed. Any thread may call it. */
  Optional<String> findProblem() {
    return Optional.ofNullable(problem);
  }

  @Override
  public void close() {
    executor.shutdown();
    try {
      var _ = executor.awaitTermination(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
