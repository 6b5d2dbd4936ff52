package io.waveline.cluster.pipeline.node;

import io.waveline.cluster.state.ClusterState;
import io.waveline.cluster.state.RoutingReplica;
import io.waveline.cluster.state.StateLog;
import io.waveline.consensus.Membership;
import io.waveline.consensus.peer.PeerMessenger;
import io.waveline.detector.shard.CounterPool;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.blob.BlobStore;
import io.waveline.storage.segment.SegmentStore;
import io.waveline.window.Parallelism;
import io.waveline.window.WindowContext;
import java.util.function.Consumer;

/** The parts of a node that the data path builds on. */
public record NodeServices(
    EventLoop loop,
    Membership membership,
    PeerMessenger messenger,
    BlobStore blobs,
    StateLog stateLog,
    RoutingReplica routing,
    SegmentStore segments,
    StepExecutor stepExecutor,
    StepFactory stepFactory,
    CounterPool counterPool,
    WorkerLimit workerLimit) {
  /**
   * The period of all failure detection. Timeouts count ticks instead of reading the clock, so a
   * node that was paused does not blame others for the pause.
   */
  public static final long TICK_MS = 500;

  public static final long ALL_ROUTES = Long.MAX_VALUE;

  public ClusterState state() {
    return stateLog.getState();
  }

  /** Returns the threads of the compute pool, for work that runs on it. */
  public Parallelism getParallelism() {
    return new Parallelism(loop.getComputeExecutor(), loop.getComputeThreadCount());
  }

  public int localId() {
    return messenger.getLocalId();
  }

  /**
   * Passes the window's context to {@code callback}, unless {@code attempt} is fenced or replaced
   * by then. All contexts of an attempt, on all nodes, thus have the topologies and settings that
   * were logged at its start, to which the indexes in its checkpoints and queries refer.
   *
   * @param minWatermarkMs the time up to which the context needs routes, or {@link #ALL_ROUTES}
   */
  public void loadAttemptContext(
      long attempt, long windowStartMs, long minWatermarkMs, Consumer<WindowContext> callback) {
    routing.loadPartialContext(attempt, windowStartMs, minWatermarkMs, callback);
  }
}
