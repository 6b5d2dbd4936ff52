package io.waveline.consensus;

/**
 * The deterministic state that the control log replicates. All calls are on the event loop. After a
 * restart, the log restores a snapshot and applies the later commands again.
 *
 * @param <R> the result of a command, which only its proposer sees
 */
public interface StateMachine<R> {
  /** Applies a committed command. An exception halts the process. */
  R apply(byte[] command);

  /** Returns the whole state, of at most a few megabytes. */
  byte[] takeSnapshot();

  /** Replaces the state with a result of {@link #takeSnapshot}, possibly from another node. */
  void restoreSnapshot(byte[] snapshot);

  /**
   * Returns whether commands and snapshots may from now on be unknown to the previous release. The
   * log's file then gets a version that such a process refuses at its start.
   */
  default boolean excludesPreviousRelease() {
    return false;
  }
}
