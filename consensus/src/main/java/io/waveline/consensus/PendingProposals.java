package io.waveline.consensus;

import io.waveline.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This process's proposals, from the call to the local apply. Each is sent to one leader once,
 * which is what makes it apply at most once.
 */
final class PendingProposals<R> {
  /** Before {@link io.waveline.consensus.peer.PeerMessenger#scaleTimeout}. */
  static final long TIMEOUT_MS = 8_000;

  private static final int MAX_PENDING_COUNT = 1_024;
  private static final int NOT_SENT = -1;

  private static final class Pending<R> {
    final Proposal proposal;
    final long deadlineMs;
    final Consumer<R> onResult;
    final Runnable onApplied;
    final Consumer<ChangeFailure> onFailure;
    int sentInTerm = NOT_SENT;

    Pending(
        Proposal proposal,
        long deadlineMs,
        Consumer<R> onResult,
        Runnable onApplied,
        Consumer<ChangeFailure> onFailure) {
      this.proposal = proposal;
      this.deadlineMs = deadlineMs;
      this.onResult = onResult;
      this.onApplied = onApplied;
      this.onFailure = onFailure;
    }
  }

  private final EventLoop loop;
  private final long incarnation;
  private final long timeoutMs;
  private final Map<Long, Pending<R>> pendingBySequence = new LinkedHashMap<>();
  private long lastSequence;
  private long lastSentSequence;

  PendingProposals(EventLoop loop, long incarnation, long timeoutMs) {
    this.timeoutMs = timeoutMs;
    this.loop = loop;
    this.incarnation = incarnation;
  }

  void addCommand(byte[] command, Lease lease, Consumer<R> onResult, Consumer<String> onFailure) {
    add(
        Proposal.COMMAND,
        command,
        lease,
        onResult,
        () -> {},
        failure -> onFailure.accept(failure.reason()));
  }

  void addInternal(
      int kind, byte[] payload, Runnable onApplied, Consumer<ChangeFailure> onFailure) {
    add(kind, payload, Lease.UNLIMITED, _ -> {}, onApplied, onFailure);
  }

  /** Passes the proposals that were never sent to {@code sender}, in order. */
  void sendUnsent(int term, Consumer<Proposal> sender) {
    while (lastSentSequence < lastSequence) {
      Pending<R> pending = pendingBySequence.get(++lastSentSequence);
      if (pending != null) {
        pending.sentInTerm = term;
        sender.accept(pending.proposal);
      }
    }
  }

  void finishCommand(Proposal proposal, R result) {
    Pending<R> pending = remove(proposal);
    if (pending != null) {
      loop.execute(() -> pending.onResult.accept(result));
    }
  }

  void finishWithoutResult(Proposal proposal, Optional<String> refusal) {
    Pending<R> pending = remove(proposal);
    if (pending != null) {
      loop.execute(
          () ->
              refusal.ifPresentOrElse(
                  reason -> pending.onFailure.accept(new ChangeFailure(reason, true)),
                  pending.onApplied));
    }
  }

  void failExpired() {
    long nowMs = loop.getMonotonicMs();
    failIf(
        pending -> nowMs >= pending.deadlineMs,
        "no majority committed the proposal within " + timeoutMs + " ms");
  }

  void failSentBefore(int term, String reason) {
    failIf(pending -> pending.sentInTerm != NOT_SENT && pending.sentInTerm < term, reason);
  }

  private void add(
      int kind,
      byte[] payload,
      Lease lease,
      Consumer<R> onResult,
      Runnable onApplied,
      Consumer<ChangeFailure> onFailure) {
    if (pendingBySequence.size() >= MAX_PENDING_COUNT) {
      loop.execute(
          () ->
              onFailure.accept(
                  new ChangeFailure(MAX_PENDING_COUNT + " proposals are already pending", false)));
      return;
    }
    Proposal proposal = new Proposal(kind, incarnation, ++lastSequence, lease, payload);
    long deadlineMs = loop.getMonotonicMs() + timeoutMs;
    pendingBySequence.put(
        lastSequence, new Pending<>(proposal, deadlineMs, onResult, onApplied, onFailure));
  }

  private @Nullable Pending<R> remove(Proposal proposal) {
    return proposal.incarnation() == incarnation
        ? pendingBySequence.remove(proposal.sequence())
        : null;
  }

  private void failIf(Predicate<Pending<R>> condition, String reason) {
    for (Pending<R> pending : pendingBySequence.values().stream().filter(condition).toList()) {
      pendingBySequence.remove(pending.proposal.sequence());
      loop.execute(() -> pending.onFailure.accept(new ChangeFailure(reason, false)));
    }
  }
}
