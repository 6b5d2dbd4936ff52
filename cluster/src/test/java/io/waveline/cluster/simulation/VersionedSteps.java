package io.waveline.cluster.simulation;

import io.waveline.cluster.pipeline.node.StepFactory;
import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.WindowWorker;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;

/** Gives each analysis version its own digests, by adding the version to one of the settings. */
record VersionedSteps(StepFactory delegate, int version) implements StepFactory {
  static AnalysisSettings markSettings(AnalysisSettings settings, int version) {
    return new AnalysisSettings(
        settings.convergenceBoundMs(),
        settings.clockBoundMs(),
        settings.routingLookbackMs(),
        settings.silentExporterTimeoutMs() + version,
        settings.modelLagWindows());
  }

  @Override
  public InProcessStep createLocalizer(
      WindowContext context, byte[] checkpoint, Parallelism parallelism) {
    return delegate.createLocalizer(markContext(context), checkpoint, parallelism);
  }

  @Override
  public void completeLocalizer(InProcessStep localizer, WindowContext context) {
    localizer.setContext(markContext(context));
  }

  @Override
  public WindowWorker createWorker(WindowContext context, CounterPool pool) {
    return delegate.createWorker(context, pool);
  }

  private WindowContext markContext(WindowContext context) {
    return new WindowContext(
        context.startMs(),
        context.topology(),
        context.previousTopology(),
        context.routing(),
        markSettings(context.settings(), version),
        context.maintenance());
  }
}
