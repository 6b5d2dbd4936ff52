package io.waveline.consensus;

import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;

/**
 * The replicated log of commands. Any node may propose; used only on the event loop.
 *
 * <p>Each proposal is applied at most once, and exactly one of its callbacks runs, never inside the
 * call. {@code onResult} runs after the local state machine has applied the command. After {@code
 * onFailure}, which gets the reason, the outcome is unknown: the command may still be applied, so a
 * command that is retried must be idempotent. Proposals of one node keep their order unless one
 * fails.
 *
 * @param <R> the result of a command
 */
public interface ControlLog<R> extends Membership {
  int MAX_COMMAND_BYTES = 512 << 10;
  long NO_TIMEOUT = Long.MAX_VALUE;

  default void propose(byte[] command, Consumer<R> onResult, Consumer<String> onFailure) {
    propose(command, Lease.UNLIMITED, onResult, onFailure);
  }

  /** Proposes a command that all nodes skip if it is logged after {@code lease} has expired. */
  void propose(byte[] command, Lease lease, Consumer<R> onResult, Consumer<String> onFailure);

  /**
   * Adds a member, which starts to vote once it has caught up, or changes the zone and addresses of
   * an existing one.
   */
  void addMember(Member member, Runnable onSuccess, Consumer<ChangeFailure> onFailure);

  /** Removes a member for good. It succeeds once the member no longer votes. */
  void removeMember(int memberId, Runnable onSuccess, Consumer<ChangeFailure> onFailure);

  /**
   * States that the cluster is new, for {@code timeoutMs} or with {@link #NO_TIMEOUT} until this
   * process ends. It has no effect once a member with a used disk has answered.
   */
  void requestFounding(long timeoutMs);

  /** Returns why no cluster is founded yet, or empty if this node knows that one exists. */
  Optional<String> findFoundingObstacle();

  /** Runs {@link CopyStore#verifyCopies} on each store of this node, and rewrites its log file. */
  void verifyCopies(Runnable onFinished);

  /** See {@link CopyStore#findUnrepairedDamage}. */
  Optional<String> findUnrepairedDamage();

  /** Returns the index of the last applied entry. */
  long getAppliedIndex();

  /** Returns whether this node lost acknowledged state, and may not vote until it has caught up. */
  boolean isRecovering();

  /** Completes, with the reason, if this process must exit. */
  CompletionStage<String> getRefusal();
}
