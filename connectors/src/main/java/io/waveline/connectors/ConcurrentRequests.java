package io.waveline.connectors;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Gatherers;

/** Runs blocking requests side by side. */
public final class ConcurrentRequests {
  private ConcurrentRequests() {}

  /** A blocking request for one input. */
  public interface Request<T, R> {
    R send(T input) throws IOException;
  }

  /** Returns the results in the order of {@code inputs}, or throws the first failure. */
  public static <T, R> List<R> sendAll(List<T> inputs, int concurrency, Request<T, R> request)
      throws IOException {
    try {
      return inputs.stream()
          .gather(
              Gatherers.mapConcurrent(
                  concurrency,
                  (T input) -> {
                    try {
                      return request.send(input);
                    } catch (IOException failure) {
                      throw new UncheckedIOException(failure);
                    }
                  }))
          .toList();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }
}
