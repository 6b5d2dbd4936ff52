package io.waveline.cluster.simulation;

import io.waveline.analysis.AnalysisSettings;
import io.waveline.analysis.Parallelism;
import io.waveline.analysis.WindowContext;
import io.waveline.analysis.detection.shard.CounterPool;
import io.waveline.analysis.step.Localizer;
import io.waveline.analysis.step.WindowWorker;
import io.waveline.cluster.pipeline.node.StepFactory;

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
  public Localizer createLocalizer(
      WindowContext context, byte[] checkpoint, Parallelism parallelism) {
    return delegate.createLocalizer(markContext(context), checkpoint, parallelism);
  }

  @Override
  public void completeLocalizer(Localizer localizer, WindowContext context) {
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
