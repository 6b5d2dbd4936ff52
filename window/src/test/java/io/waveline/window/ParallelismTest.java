package io.waveline.window;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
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

  @Test
  void aStartedTaskRunsOnceEvenIfNoThreadIsFree() {
    List<Runnable> queue = new ArrayList<>();
    AtomicInteger runCount = new AtomicInteger();
    Supplier<Integer> result = new Parallelism(queue::add, 2).startTask(runCount::incrementAndGet);

    assertThat(result.get()).isEqualTo(1);
    queue.getFirst().run();
    assertThat(result.get()).isEqualTo(1);
    assertThat(runCount).hasValue(1);
  }

  @Test
  void aStartedTaskFailsOnlyWhenItsResultIsRead() {
    Supplier<Integer> result =
        new Parallelism(Runnable::run, 2).startTask(() -> Integer.parseInt("x"));

    assertThatThrownBy(result::get).isInstanceOf(NumberFormatException.class);
  }
}
