package io.waveline.window;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ParallelismTest {
  @Test
  void finishesWithoutAnyThreadOfTheExecutor() {
    Parallelism parallelism = new Parallelism(_ -> {}, 4);
    assertThat(parallelism.mapRanges(10, 4, (start, end) -> start + "-" + end))
        .containsExactly("0-4", "4-8", "8-10");
  }

  @Test
  void throwsTheFailureOfTheFirstInput() {
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      assertThatThrownBy(
              () ->
                  new Parallelism(executor, 3)
                      .runTasks(
                          () -> {},
                          () -> {
                            throw new IllegalStateException();
                          },
                          () -> {
                            throw new ArithmeticException();
                          }))
          .isInstanceOf(IllegalStateException.class);
    }
  }
}
