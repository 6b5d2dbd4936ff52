package io.waveline.cluster.state;

import io.waveline.consensus.LiveMember;
import io.waveline.consensus.Membership;
import io.waveline.runtime.EventLoop;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Activates a newer analysis version while this node leads, and refuses a process that starts with
 * an older one. A process that was ready before the activation continues to vote and to store
 * copies, because the others may be a bare majority. The new rules of the log therefore wait until
 * every member has the version.
 */
public final class AnalysisVersions {
  private static final Logger LOG = LoggerFactory.getLogger(AnalysisVersions.class);
  private static final long RETRY_DELAY_MS = 250;

  private final EventLoop loop;
  private final Membership membership;
  private final StateLog stateLog;
  private final Consumer<String> onRefusal;
  private boolean admitted;
  private boolean warned;
  private boolean proposing;

  private AnalysisVersions(
      EventLoop loop, Membership membership, StateLog stateLog, Consumer<String> onRefusal) {
    this.loop = loop;
    this.membership = membership;
    this.stateLog = stateLog;
    this.onRefusal = onRefusal;
  }

  /** {@code onRefusal} gets the reason if this process must exit. */
  public static void start(
      EventLoop loop, Membership membership, StateLog stateLog, Consumer<String> onRefusal) {
    AnalysisVersions versions = new AnalysisVersions(loop, membership, stateLog, onRefusal);
    membership.addListener(versions::compareVersions);
    stateLog.getState().addListener(versions::compareVersions);
  }

  private void compareVersions() {
    int activeVersion = stateLog.getState().getActiveAnalysisVersion();
    if (activeVersion <= membership.getLocalAnalysisVersion()) {
      admitted |= membership.isReady();
    } else if (!warned) {
      warned = true;
      String reason =
          "the cluster has activated analysis version %d, but this build has version %d; start this node on the newer build"
              .formatted(activeVersion, membership.getLocalAnalysisVersion());
      if (admitted) {
        LOG.warn("this node analyzes no more windows: {}", reason);
      } else {
        onRefusal.accept(reason);
      }
    }
    int majorityVersion = findMajorityVersion();
    if (proposing || !stateLog.getState().hasTopology()) {
      return;
    }
    if (majorityVersion > activeVersion) {
      LOG.info("activating analysis version {}, which a majority runs", majorityVersion);
      proposeActivation(new Command.ActivateAnalysis(majorityVersion));
    } else if (stateLog.getState().getLogVersion() < activeVersion
        && isRunByAllMembers(activeVersion)) {
      LOG.info("the upgrade to analysis version {} is complete", activeVersion);
      proposeActivation(new Command.ActivateLog(activeVersion));
    }
  }

  /** A member that seems down may be an older process behind a partition. False on a follower. */
  private boolean isRunByAllMembers(int version) {
    return membership.getLiveMembers().orElse(List.of()).stream()
            .filter(live -> live.analysisVersion() >= version)
            .count()
        == membership.getMembers().size();
  }

  /** Returns the highest version that a majority of the voters has reached; 0 on a follower. */
  private int findMajorityVersion() {
    return membership.getLiveMembers().orElse(List.of()).stream()
        .filter(live -> membership.isVoter(live.member().id()))
        .map(LiveMember::analysisVersion)
        .sorted(Comparator.reverseOrder())
        .skip(membership.getMajoritySize() - 1L)
        .findFirst()
        .orElse(0);
  }

  private void proposeActivation(Command activation) {
    proposing = true;
    stateLog.propose(
        activation,
        _ ->
            loop.schedule(
                RETRY_DELAY_MS,
                () -> {
                  proposing = false;
                  compareVersions();
                }));
  }
}
