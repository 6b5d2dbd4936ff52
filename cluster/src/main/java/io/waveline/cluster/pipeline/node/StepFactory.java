package io.waveline.cluster.pipeline.node;

import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.WindowWorker;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;

/** Creates the two sides of a window's step. Called on the compute pool. */
public interface StepFactory {
  StepFactory DEFAULT = new StepFactory() {};

  default InProcessStep createLocalizer(
      WindowContext context, byte[] checkpoint, Parallelism parallelism) {
    return new InProcessStep(context, checkpoint, parallelism);
  }

  /** Replaces the partial context that {@code localizer} was created with. */
  default void completeLocalizer(InProcessStep localizer, WindowContext context) {
    localizer.setContext(context);
  }

  default WindowWorker createWorker(WindowContext context, CounterPool pool) {
    return new WindowWorker(context, pool);
  }
}
