package io.waveline.cluster.pipeline;

import io.waveline.cluster.pipeline.ingest.ShardOwner;
import io.waveline.cluster.pipeline.localizer.LocalizerWatchdog;
import io.waveline.cluster.pipeline.localizer.ReducerCalls;
import io.waveline.cluster.pipeline.localizer.SkipPolicy;
import io.waveline.cluster.pipeline.localizer.WindowScheduler;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.node.PipelineCounters;
import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.Attempt;
import io.waveline.cluster.pipeline.protocol.AttemptReport;
import io.waveline.cluster.pipeline.protocol.AttemptReport.Suspicion;
import io.waveline.cluster.pipeline.protocol.PipelineChannel;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import io.waveline.cluster.pipeline.reducer.Reducer;
import io.waveline.cluster.pipeline.reducer.ReducerChannel;
import io.waveline.cluster.pipeline.reducer.ReducerPlacement;
import io.waveline.cluster.pipeline.tree.LocalAnalyses;
import io.waveline.cluster.pipeline.tree.TreeNode;
import io.waveline.cluster.state.ClusterState;
import io.waveline.fabric.Topology;
import io.waveline.protocol.Frame;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The roles of a process that is an owner or the localizer, and may be a reducer. They end with
 * their attempt.
 */
final class Participant {
  private final NodeServices services;
  private final PipelineChannel channel;
  private final long attempt;
  private final TreeNode treeNode;
  private final Reducer reducer;
  private final ReducerChannel reducers;
  private final @Nullable WindowScheduler scheduler;

  /** {@code failedAttemptCount} is the number of attempts since the last commit. */
  Participant(
      NodeServices services,
      PipelineChannel channel,
      ShardOwner owner,
      LocalAnalyses analyses,
      PipelineCounters counters,
      LocalizerWatchdog watchdog,
      SkipPolicy skipPolicy,
      Attempt attempt,
      Topology topology,
      int failedAttemptCount) {
    this.services = services;
    this.channel = channel;
    this.attempt = attempt.getNumber();

    Assignment assignment = attempt.assignment();
    ReducerPlacement placement =
        ReducerPlacement.of(assignment, topology, services.stepFactory().createLayout(topology));
    this.reducer = new Reducer(services, assignment);
    this.reducers = new ReducerChannel(channel, services.localId(), reducer);
    this.treeNode =
        new TreeNode(
            services,
            channel,
            owner,
            analyses,
            reducers,
            placement,
            assignment,
            failedAttemptCount);
    this.scheduler =
        attempt.isLocalizer()
            ? new WindowScheduler(
                services,
                treeNode,
                new ReducerCalls(services, reducers, placement, failedAttemptCount),
                counters,
                watchdog,
                skipPolicy,
                assignment)
            : null;
  }

  void executeRequest(TreeRequest request, Consumer<Optional<byte[]>> responder) {
    if (request.type().isForReducer()) {
      reducers.acceptRequest(request, answer -> responder.accept(Optional.of(answer)));
    } else {
      treeNode.executeRequest(request, responder);
    }
  }

  void acceptHeartbeat(Frame.Heartbeat heartbeat) {
    if (scheduler != null) {
      scheduler.acceptHeartbeat(heartbeat);
    }
  }

  void onStateChanged() {
    treeNode.onStateChanged();
    reducer.onStateChanged();
    if (scheduler != null) {
      scheduler.onStateChanged();
    }
  }

  void onTick() {
    treeNode.detectFailures();
    Set<Suspicion> suspicions = new LinkedHashSet<>(treeNode.listSuspicions());
    suspicions.addAll(reducers.listSuspicions());
    if (scheduler != null) {
      scheduler.onTick();
      suspicions.addAll(scheduler.listSuspicions());
    } else if (suspicions.isEmpty()) {
      return;
    }
    ClusterState state = services.state();
    AttemptReport report =
        new AttemptReport(
            attempt,
            state.getNextWindowStartMs(),
            state.getRoutingWatermarkMs(),
            scheduler == null ? 0 : scheduler.getFrozenWindowCount(),
            scheduler == null ? 0 : scheduler.getCountRoundMs(),
            List.copyOf(suspicions),
            scheduler == null ? List.of() : scheduler.listShardLoads(),
            scheduler == null ? List.of() : scheduler.listSenderDelays());
    services.membership().getLeaderId().ifPresent(leaderId -> channel.sendReport(leaderId, report));
  }

  /**
   * Returns {@code next} with this localizer's sender delays if it directly follows this attempt
   * with the same localizer. Those of the leader are older, and a leader that has restarted resets
   * them.
   */
  Assignment applySenderDelays(Assignment next) {
    return scheduler != null
            && next.attempt() == attempt + 1
            && next.getLocalizer().id() == services.localId()
        ? next.withHistory(scheduler.listSenderDelays(), next.stepFailures())
        : next;
  }

  void close() {
    if (scheduler != null) {
      scheduler.close();
    }
    treeNode.close();
    reducer.close();
  }
}
