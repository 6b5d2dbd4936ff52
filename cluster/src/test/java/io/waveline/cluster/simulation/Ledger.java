package io.waveline.cluster.simulation;

import io.waveline.cluster.simulation.Workload.Message;
import io.waveline.protocol.Frame.Outcome;
import java.util.List;

/** What the senders were told about each message. */
final class Ledger {
  private final SimulatedCluster cluster;
  private final Outcome[] outcomes;

  Ledger(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.outcomes = new Outcome[cluster.workload.messages.size()];
  }

  Outcome getOutcome(Message message) {
    return outcomes[message.index()];
  }

  /** Returns the windows, in run time, that have a message without an outcome. */
  List<Long> listUnresolvedWindows() {
    return cluster.workload.messages.stream()
        .filter(message -> getOutcome(message) == null)
        .map(message -> SimulatedCluster.toRunTimeMs(message.getWindowStartMs()))
        .distinct()
        .toList();
  }

  void recordOutcome(Message message, Outcome outcome) {
    long windowMs = SimulatedCluster.toRunTimeMs(message.getWindowStartMs());
    Invariant.P1_ACKNOWLEDGED_AFTER_COMMIT.require(
        outcome == Outcome.SKIPPED || cluster.publications.isCommitted(message.getWindowStartMs()),
        "a message of the uncommitted window %d was answered %s",
        windowMs,
        outcome);
    Outcome earlier = outcomes[message.index()];
    if (outcome == Outcome.EXPIRED) {
      Invariant.P1_ONE_OUTCOME_PER_MESSAGE.require(
          cluster.storageDamaged, "window %d expired although no disk was damaged", windowMs);
      outcomes[message.index()] = earlier == null ? outcome : earlier;
      return;
    }
    Invariant.P1_ONE_OUTCOME_PER_MESSAGE.require(
        earlier == null || earlier == Outcome.EXPIRED || earlier == outcome,
        "a message of window %d was answered %s and then %s",
        windowMs,
        earlier,
        outcome);
    outcomes[message.index()] = outcome;
  }
}
