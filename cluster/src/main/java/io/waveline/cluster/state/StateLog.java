package io.waveline.cluster.state;

import io.waveline.consensus.ControlLog;
import io.waveline.consensus.Lease;
import io.waveline.runtime.EventLoop;
import io.waveline.storage.blob.BlobStore;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Changes the {@link ClusterState}, from any node. Each callback runs once, after the call. */
public final class StateLog {

  private final EventLoop loop;
  private final ControlLog<CommandResult> controlLog;
  private final BlobStore blobs;
  private final ClusterState state;
  private final PeerClocks clocks;
  private final FenceLimiter fenceLimiter;

  public StateLog(
      EventLoop loop,
      ControlLog<CommandResult> controlLog,
      BlobStore blobs,
      ClusterState state,
      PeerClocks clocks) {
    this.clocks = clocks;
    this.loop = loop;
    this.controlLog = controlLog;
    this.blobs = blobs;
    this.state = state;
    fenceLimiter = new FenceLimiter(loop, state);
    blobs.setRetainedBlobs(state::getRetainedBlobs);
    blobs.setOmittedBlobs(state::isOmittedByBackup);
  }

  public ClusterState getState() {
    return state;
  }

  public FenceLimiter getFenceLimiter() {
    return fenceLimiter;
  }

  /** Proposes a command that names no blob. */
  public void propose(Command command, Consumer<CommandResult> callback) {
    propose(command, Lease.UNLIMITED, callback);
  }

  /** Proposes a command whose blobs were replicated with {@code lease}. */
  public void propose(Command command, Lease lease, Consumer<CommandResult> callback) {
    byte[] encoded = command.encode();
    if (encoded.length <= ControlLog.MAX_COMMAND_BYTES) {
      controlLog.propose(encoded, lease, callback, _ -> callback.accept(CommandResult.UNKNOWN));
    } else {
      loop.offload(
          () -> CommandFragments.splitCommand(encoded),
          fragments -> proposeFragments(fragments.iterator(), lease, callback));
    }
  }

  /** A refusal may be that of a fragment, so it is reported as {@code UNKNOWN}. */
  private void proposeFragments(
      Iterator<Command.Fragment> fragments, Lease lease, Consumer<CommandResult> callback) {
    propose(
        fragments.next(),
        lease,
        result -> {
          if (result != CommandResult.ACCEPTED) {
            callback.accept(CommandResult.UNKNOWN);
          } else if (fragments.hasNext()) {
            proposeFragments(fragments, lease, callback);
          } else {
            callback.accept(result);
          }
        });
  }

  /** Replicates {@code blob} to a majority, then proposes the command that names it. */
  public void proposeWithBlob(Command command, byte[] blob, Consumer<CommandResult> callback) {
    blobs.replicate(
        List.of(blob),
        lease -> propose(command, lease, callback),
        _ -> callback.accept(CommandResult.UNKNOWN));
  }

  public RouteAdmission createRouteAdmission(RoutingReplica routing) {
    return new RouteAdmission(loop, this, routing, clocks);
  }

  public PeerClocks getClocks() {
    return clocks;
  }
}
