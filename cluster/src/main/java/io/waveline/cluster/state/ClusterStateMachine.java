package io.waveline.cluster.state;

import io.waveline.consensus.StateMachine;
import io.waveline.runtime.EventLoop;

/**
 * Applies the control log to a {@link ClusterState}. Listeners run in a later task, once for all
 * the entries applied until then, so they never run inside the consensus code.
 */
public final class ClusterStateMachine implements StateMachine<CommandResult> {
  /** The analysis version of release e9d04f72. */
  private static final int PREVIOUS_RELEASE_VERSION = 15;

  private final EventLoop loop;
  private final ClusterState state;
  private boolean notificationQueued;

  public ClusterStateMachine(EventLoop loop, ClusterState state) {
    this.loop = loop;
    this.state = state;
  }

  @Override
  public CommandResult apply(byte[] command) {
    queueNotification();
    return state.apply(CommandCodec.decode(command))
        ? CommandResult.ACCEPTED
        : CommandResult.REFUSED;
  }

  @Override
  public byte[] takeSnapshot() {
    return state.encodeSnapshot();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    queueNotification();
    state.restoreSnapshot(snapshot);
  }

  @Override
  public boolean excludesPreviousRelease() {
    return state.getLogVersion() > PREVIOUS_RELEASE_VERSION;
  }

  private void queueNotification() {
    if (!notificationQueued) {
      notificationQueued = true;
      loop.execute(
          () -> {
            notificationQueued = false;
            state.notifyListeners();
          });
    }
  }
}
