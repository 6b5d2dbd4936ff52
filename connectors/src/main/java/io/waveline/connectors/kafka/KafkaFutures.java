package io.waveline.connectors.kafka;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;

final class KafkaFutures {
  private KafkaFutures() {}

  /** Throws a failure as the blocking methods of Kafka's clients do. */
  static <T> T awaitResult(Future<T> result) {
    try {
      return result.get();
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof KafkaException cause
          ? cause
          : new KafkaException(failure.getCause());
    } catch (InterruptedException failure) {
      throw new InterruptException(failure);
    }
  }
}
