package io.waveline.cluster.pipeline.node;

import io.waveline.detector.partition.PartitionLayout;
import io.waveline.detector.partition.Stage;
import io.waveline.detector.policy.AlarmPolicy;
import io.waveline.detector.shard.CounterPool;
import io.waveline.detector.step.InProcessStep;
import io.waveline.detector.step.Localizer;
import io.waveline.detector.step.PartitionHost;
import io.waveline.detector.step.WindowWorker;
import io.waveline.fabric.Topology;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import io.waveline.window.checkpoint.Checkpoint;
import java.util.List;
import java.util.Map;

/**
 * Creates the parts of a window's step. Except for the layout, it is called on the compute pool.
 */
public interface StepFactory {
  StepFactory DEFAULT = new StepFactory() {};

  /** All nodes of a cluster must have the same. */
  default int getMaxPartitionLinkCount() {
    return PartitionLayout.DEFAULT_MAX_LINK_COUNT;
  }

  default PartitionLayout createLayout(Topology topology) {
    return PartitionLayout.of(topology, getMaxPartitionLinkCount());
  }

  default Localizer createLocalizer(
      WindowContext context, PartitionLayout layout, Checkpoint state, Parallelism parallelism) {
    return new Localizer(context, layout, state, parallelism, AlarmPolicy.DEFAULT);
  }

  /** Replaces the partial context that {@code localizer} was created with. */
  default void completeLocalizer(Localizer localizer, WindowContext context) {
    localizer.setContext(context);
  }

  default PartitionHost createPartitionHost(
      WindowContext context,
      PartitionLayout layout,
      Map<Integer, List<Checkpoint>> states,
      Parallelism parallelism) {
    return new PartitionHost(context, layout, states, parallelism);
  }

  /** Replaces the partial context that {@code host} was created with. */
  default void completePartitionHost(PartitionHost host, WindowContext context) {
    host.setContext(context);
  }

  /** See {@link PartitionHost#answerRequests}. */
  default Map<Integer, byte[]> answerRequests(
      PartitionHost host,
      Stage stage,
      Map<Integer, byte[]> requests,
      Map<Integer, List<byte[]>> summaryParts) {
    return host.answerRequests(stage, requests, summaryParts);
  }

  /** Returns a step that recomputes a committed window on this node alone. */
  default InProcessStep createInProcessStep(
      WindowContext context, byte[] checkpoint, Parallelism parallelism) {
    return new InProcessStep(context, checkpoint, parallelism);
  }

  default WindowWorker createWorker(WindowContext context, CounterPool pool) {
    return new WindowWorker(context, pool);
  }
}
