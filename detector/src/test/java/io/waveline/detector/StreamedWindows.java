package io.waveline.detector;

import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.WindowResult;
import io.waveline.detector.step.WindowWorker;
import io.waveline.fabric.forwarding.RoutingHistory;
import io.waveline.fabric.forwarding.RoutingView;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;

/** Runs steps as a cluster does: batches, models and routes arrive in a random order. */
final class StreamedWindows {
  /** Gets the localizer of each finished step. */
  Consumer<InProcessStep> stepListener = _ -> {};

  private final Random random = new Random(9);

  /** The workers of the second pool retain no record, and so scan their messages twice. */
  private final List<CounterPool> pools = List.of(new CounterPool(), new CounterPool(0));

  private final Parallelism parallelism = new Parallelism(ForkJoinPool.commonPool(), 3);
  private byte[] earlierModel;

  /** The first model that a worker gets is that of the window before, or the announced one. */
  WindowResult analyzeWindow(
      WindowContext context,
      RoutingHistory history,
      byte[] checkpoint,
      List<List<byte[]>> batchesByWorker) {
    InProcessStep localizer =
        new InProcessStep(truncateRoutes(context, history, 6), checkpoint, parallelism);
    List<WindowWorker> workers = new ArrayList<>();
    for (List<byte[]> batches : batchesByWorker) {
      WindowWorker worker =
          new WindowWorker(
              truncateRoutes(context, history, 6), pools.get(random.nextInt(pools.size())));
      if (earlierModel != null && !context.hasNewTopology()) {
        worker.setModel(earlierModel);
      }
      List<Runnable> events = new ArrayList<>();
      events.add(() -> worker.setModel(localizer.getModel()));
      for (int seconds = 1; seconds < 5; seconds++) {
        WindowContext partial = truncateRoutes(context, history, seconds);
        events.add(() -> worker.setContext(partial));
      }
      for (byte[] batch : batches) {
        events.addAll(Collections.nCopies(1 + random.nextInt(2), () -> worker.addBatch(batch)));
      }
      Collections.shuffle(events, random);
      events.forEach(Runnable::run);
      worker.setContext(context);
      workers.add(worker);
    }
    earlierModel = localizer.getNextModel().orElse(localizer.getModel());
    localizer.setContext(context);
    while (!localizer.isDone()) {
      localizer.accept(
          workers.stream().map(worker -> worker.answer(localizer.getQuery())).toList());
    }
    stepListener.accept(localizer);
    return localizer.getResult();
  }

  private static WindowContext truncateRoutes(
      WindowContext context, RoutingHistory history, int missingSeconds) {
    RoutingView routing =
        history.getView(
            context.topology(),
            context.routing().getFromMs(),
            context.routing().getToMs() - 1000L * missingSeconds);
    return new WindowContext(
        context.startMs(),
        context.topology(),
        context.previousTopology(),
        routing,
        context.settings(),
        context.maintenance());
  }
}
