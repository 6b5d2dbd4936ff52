package io.waveline.cluster.state;

import io.waveline.consensus.LiveMember;
import io.waveline.consensus.Membership;
import io.waveline.runtime.Environment;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proposes the state of a {@link Backup} to a cluster that has none. */
public final class Restorer {
  private static final Logger LOG = LoggerFactory.getLogger(Restorer.class);
  private static final long RETRY_DELAY_MS = 100;

  private final Environment environment;
  private final Membership membership;
  private final StateLog stateLog;
  private final Command.Restore command;

  /** The time of the restore, if any, that the backed-up cluster itself came from. */
  private final long previousRestoreMs;

  private final Consumer<String> onRefusal;

  private Restorer(
      Environment environment,
      Membership membership,
      StateLog stateLog,
      Command.Restore command,
      Consumer<String> onRefusal) {
    this.environment = environment;
    this.membership = membership;
    this.stateLog = stateLog;
    this.command = command;
    this.previousRestoreMs = Backup.decodeState(command.snapshot()).getRestoreMs();
    this.onRefusal = onRefusal;
  }

  /**
   * Returns whether the disk holds a backup. {@code onRefusal} gets the reason if the cluster is
   * initialized without one.
   */
  public static boolean start(
      Environment environment, Membership membership, StateLog stateLog, Consumer<String> onRefusal)
      throws IOException {
    Optional<Command> command = Backup.readRestoreCommand(environment.disk());
    command.ifPresent(
        restore ->
            new Restorer(environment, membership, stateLog, (Command.Restore) restore, onRefusal)
                .scheduleProposal());
    return command.isPresent();
  }

  private void scheduleProposal() {
    environment.loop().schedule(RETRY_DELAY_MS, this::proposeIfNeeded);
  }

  private void proposeIfNeeded() {
    if (stateLog.getState().getRestoreMs() > previousRestoreMs) {
      environment
          .loop()
          .runIo(
              () -> environment.disk().delete(Backup.RESTORE_FILE),
              () -> LOG.info("the cluster is restored from a backup"),
              failure -> LOG.warn("cannot delete {}: {}", Backup.RESTORE_FILE, failure.toString()));
    } else if (stateLog.getState().hasTopology()) {
      onRefusal.accept(
          "the data directory holds a backup, but the cluster runs without it; stop all analyzers and run 'waveline restore' for each");
    } else {
      membership
          .getLiveMembers()
          .ifPresentOrElse(
              members -> stateLog.propose(createCommand(members), _ -> scheduleProposal()),
              this::scheduleProposal);
    }
  }

  /**
   * A restore begins a history, so this node's version applies from its first entry unless one of
   * {@code liveMembers} is older. {@link AnalysisVersions} refuses an older member that starts
   * later.
   */
  private Command createCommand(List<LiveMember> liveMembers) {
    int version = membership.getLocalAnalysisVersion();
    ClusterState state = Backup.decodeState(command.snapshot());
    if (state.getLogVersion() >= version
        || liveMembers.stream().anyMatch(member -> member.analysisVersion() < version)) {
      return command;
    }
    state.apply(new Command.ActivateAnalysis(version));
    state.apply(new Command.ActivateLog(version));
    return new Command.Restore(
        state.encodeSnapshot(),
        command.timeMs(),
        command.expectsFullTables(),
        command.omittedBlobs());
  }
}
