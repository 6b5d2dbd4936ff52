package io.waveline.cluster.pipeline;

import io.waveline.cluster.pipeline.localizer.LocalizerWatchdog;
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
import io.waveline.cluster.pipeline.tree.TreeNode;
import io.waveline.cluster.state.ClusterState;
import io.waveline.protocol.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The roles of a process that is an owner or the localizer. They end with their attempt. */
final class Participant {
  private final NodeServices services;
  private final PipelineChannel channel;
  private final long attempt;
  private final TreeNode treeNode;
  private final @Nullable WindowScheduler scheduler;

  Participant(
      NodeServices services,
      PipelineChannel channel,
      TreeNode treeNode,
      PipelineCounters counters,
      LocalizerWatchdog watchdog,
      SkipPolicy skipPolicy,
      Attempt attempt) {
    this.services = services;
    this.channel = channel;
    this.attempt = attempt.getNumber();
    this.treeNode = treeNode;
    this.scheduler =
        attempt.isLocalizer()
            ? new WindowScheduler(
                services, treeNode, counters, watchdog, skipPolicy, attempt.assignment())
            : null;
  }

  void executeRequest(TreeRequest request, Consumer<Optional<byte[]>> responder) {
    treeNode.executeRequest(request, responder);
  }

  void acceptHeartbeat(Frame.Heartbeat heartbeat) {
    if (scheduler != null) {
      scheduler.acceptHeartbeat(heartbeat);
    }
  }

  void onStateChanged() {
    treeNode.onStateChanged();
    if (scheduler != null) {
      scheduler.onStateChanged();
    }
  }

  void onTick() {
    treeNode.detectFailures();
    List<Suspicion> suspicions = new ArrayList<>(treeNode.listSuspicions());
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
            suspicions,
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
  }
}
