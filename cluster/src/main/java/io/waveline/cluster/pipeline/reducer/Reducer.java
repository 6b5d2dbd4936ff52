package io.waveline.cluster.pipeline.reducer;

import io.waveline.cluster.pipeline.checkpoint.ReducerCheckpoints;
import io.waveline.cluster.pipeline.node.NodeServices;
import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.pipeline.protocol.TreeRequest;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the partitions that the localizer of one attempt gives to this node. The localizer steps
 * through one window at a time, so loading a window ends the rounds of the one before.
 */
public final class Reducer {
  private final NodeServices services;
  private final Assignment assignment;

  private final SummaryInbox inbox;

  private ReducerCheckpoints checkpoints;
  private @Nullable HostedWindow window;

  public Reducer(NodeServices services, Assignment assignment) {
    this.services = services;
    this.assignment = assignment;
    checkpoints = new ReducerCheckpoints(services, assignment.attempt());
    inbox = new SummaryInbox(assignment.countSummarySenders());
  }

  /** {@code responder} gets empty if the request's window is abandoned. */
  void executeRequest(TreeRequest request, Consumer<Optional<ReducerAnswer>> responder) {
    long startMs = request.windowStartMs();
    switch (request.type()) {
      case SUMMARY_PARTS -> {
        inbox.addBundle(
            startMs,
            request.control().getExchangeIds(0),
            request.control().getSenderId(),
            request.query());
        responder.accept(Optional.of(ReducerAnswer.EMPTY));
        if (window != null) {
          window.startNextRequest();
        }
      }
      case REDUCER_PROBE -> responder.accept(Optional.of(ReducerAnswer.EMPTY));
      case LOAD_PARTITIONS -> {
        closeWindow();
        if (request.control().getDiscardsWindows()) {
          checkpoints.close();
          checkpoints = new ReducerCheckpoints(services, assignment.attempt());
        }
        window = new HostedWindow(services, assignment, checkpoints, inbox, startMs);
        window.loadPartitions(request.control());
        responder.accept(Optional.of(ReducerAnswer.EMPTY));
      }
      case PARTITION_ROUND, EXPORT_STATE -> {
        // Otherwise the request to load was lost with its connection, which the localizer reports.
        if (window != null && window.getStartMs() == startMs) {
          window.addRequest(request, responder);
        } else {
          responder.accept(Optional.empty());
        }
      }
      case STATE_RECEIPT ->
          checkpoints.awaitReceipt(
              startMs,
              receipt -> responder.accept(receipt.map(content -> new ReducerAnswer(0, content))));
      default ->
          throw new IllegalArgumentException("a reducer has no request of type " + request.type());
    }
  }

  /** Returns whether the localizer waits for a round or an export of this node. */
  public boolean hasPendingRequest() {
    return window != null && window.hasPendingRequest();
  }

  /** Returns whether this node has a window's state but cannot get it stored. */
  public boolean isAwaitingStorage() {
    return checkpoints.isAwaitingStorage();
  }

  public void onStateChanged() {
    long nextWindowMs = services.state().getNextWindowStartMs();
    inbox.releaseWindowsBefore(nextWindowMs);
    if (window != null && window.getStartMs() < nextWindowMs) {
      closeWindow();
    }
  }

  public void close() {
    closeWindow();
    checkpoints.close();
  }

  private void closeWindow() {
    if (window != null) {
      window.close();
      window = null;
    }
  }
}
