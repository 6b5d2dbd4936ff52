package io.waveline.window;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Runs independent tasks on the calling thread and on up to {@code threadCount - 1} threads of
 * {@code executor}. The caller waits only for tasks that have started, so it may itself be a thread
 * of a saturated executor. Results never depend on the number of threads.
 */
public record Parallelism(Executor executor, int threadCount) {
  public static final Parallelism NONE = new Parallelism(Runnable::run, 1);

  /**
   * The first passes of each range function run on one thread. Until a tight loop is optimized it
   * updates profiling counters, and threads that share those are slower together than one alone.
   */
  private static final int SERIAL_PASS_COUNT = 3;

  private static final Map<Class<?>, Integer> PASS_COUNTS = new ConcurrentHashMap<>();

  /** Computes a result from the indexes from {@code start} up to {@code end}. */
  public interface RangeFunction<T> {
    T applyToRange(int start, int end);
  }

  /** Processes the indexes from {@code start} up to {@code end}. */
  public interface RangeConsumer {
    void acceptRange(int start, int end);
  }

  /** Returns the results in the order of {@code inputs}, or throws the first input's failure. */
  public <S, T> List<T> mapElements(List<S> inputs, Function<S, T> function) {
    if (threadCount == 1 || inputs.size() < 2) {
      return inputs.stream().map(function).toList();
    }
    List<ForkJoinTask<T>> tasks =
        inputs.stream().map(input -> ForkJoinTask.<T>adapt(() -> function.apply(input))).toList();
    // The caller cannot help a task that it waits for, so it takes the first, which may be divided.
    AtomicInteger nextIndex = new AtomicInteger(1);
    Runnable runner =
        () -> {
          for (int index = nextIndex.getAndIncrement();
              index < tasks.size();
              index = nextIndex.getAndIncrement()) {
            tasks.get(index).quietlyInvoke();
          }
        };
    for (int thread = 1; thread < Math.min(threadCount, tasks.size()); thread++) {
      executor.execute(runner);
    }
    tasks.getFirst().quietlyInvoke();
    runner.run();
    tasks.forEach(ForkJoinTask::quietlyJoin);
    return tasks.stream().map(ForkJoinTask::join).toList();
  }

  public void runTasks(Runnable... tasks) {
    forEachElement(List.of(tasks), Runnable::run);
  }

  /** Like {@link #mapElements}, without results. */
  public <S> void forEachElement(List<S> inputs, Consumer<S> consumer) {
    mapElements(
        inputs,
        input -> {
          consumer.accept(input);
          return input;
        });
  }

  /** Runs both suppliers and combines their results. */
  public <S, T, R> R combineResults(
      Supplier<S> first, Supplier<T> second, BiFunction<S, T, R> combiner) {
    ForkJoinTask<S> firstTask = ForkJoinTask.adapt(first::get);
    ForkJoinTask<T> secondTask = ForkJoinTask.adapt(second::get);
    runTasks(firstTask::invoke, secondTask::invoke);
    return combiner.apply(firstTask.join(), secondTask.join());
  }

  /**
   * Starts {@code task} on another thread, and returns its result on demand. If no thread has
   * started it by then, the caller runs it. A result need not be used, so {@code task} must change
   * no state.
   */
  public <T> Supplier<T> startTask(Supplier<T> task) {
    ForkJoinTask<T> result = ForkJoinTask.adapt(task::get);
    AtomicBoolean isStarted = new AtomicBoolean();
    Runnable runner =
        () -> {
          if (!isStarted.getAndSet(true)) {
            result.quietlyInvoke();
          }
        };
    if (threadCount > 1) {
      executor.execute(runner);
    }
    return () -> {
      runner.run();
      return result.join();
    };
  }

  /**
   * Runs {@code task}, which only fills caches, if there is another thread. Failures are left to
   * the caches' readers.
   */
  public void prefillCaches(Runnable task) {
    if (threadCount > 1) {
      executor.execute(ForkJoinTask.adapt(task)::quietlyInvoke);
    }
  }

  /** Cuts the indexes below {@code count} at the multiples of {@code rangeLength}. */
  public <T> List<T> mapRanges(int count, int rangeLength, RangeFunction<T> function) {
    return countPass(function).computeRanges(count, rangeLength, function);
  }

  /** Like {@link #mapRanges}, without results. */
  public void forEachRange(int count, int rangeLength, RangeConsumer consumer) {
    countPass(consumer)
        .computeRanges(
            count,
            rangeLength,
            (start, end) -> {
              consumer.acceptRange(start, end);
              return end;
            });
  }

  /** Returns the parallelism for the next pass of {@code function}. */
  private Parallelism countPass(Object function) {
    return PASS_COUNTS.merge(function.getClass(), 1, Integer::sum) <= SERIAL_PASS_COUNT
        ? NONE
        : this;
  }

  private <T> List<T> computeRanges(int count, int rangeLength, RangeFunction<T> function) {
    return mapElements(
        IntStream.range(0, Math.ceilDiv(count, rangeLength)).boxed().toList(),
        range ->
            function.applyToRange(range * rangeLength, Math.min(count, (range + 1) * rangeLength)));
  }
}
