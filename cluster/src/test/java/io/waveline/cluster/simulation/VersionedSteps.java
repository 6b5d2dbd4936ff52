package io.waveline.cluster.simulation;

import io.waveline.cluster.pipeline.node.StepFactory;
import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.Localizer;
import io.waveline.detector.step.PartitionHost;
import io.waveline.detector.step.WindowWorker;
import io.waveline.window.AnalysisSettings;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.List;
import java.util.Map;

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
  public int getMaxPartitionLinkCount() {
    return delegate.getMaxPartitionLinkCount();
  }

  @Override
  public Localizer createLocalizer(
      WindowContext context, PartitionLayout layout, Checkpoint state, Parallelism parallelism) {
    return delegate.createLocalizer(markContext(context), layout, state, parallelism);
  }

  @Override
  public void completeLocalizer(Localizer localizer, WindowContext context) {
    localizer.setContext(markContext(context));
  }

  @Override
  public PartitionHost createPartitionHost(
      WindowContext context,
      PartitionLayout layout,
      Map<Integer, List<Checkpoint>> states,
      Parallelism parallelism) {
    return delegate.createPartitionHost(markContext(context), layout, states, parallelism);
  }

  @Override
  public void completePartitionHost(PartitionHost host, WindowContext context) {
    host.setContext(markContext(context));
  }

  @Override
  public Map<Integer, byte[]> answerRequests(
      PartitionHost host,
      Stage stage,
      Map<Integer, byte[]> requests,
      Map<Integer, List<byte[]>> summaryParts) {
    return delegate.answerRequests(host, stage, requests, summaryParts);
  }

  @Override
  public InProcessStep createInProcessStep(
      WindowContext context, byte[] checkpoint, Parallelism parallelism) {
    return delegate.createInProcessStep(markContext(context), checkpoint, parallelism);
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
