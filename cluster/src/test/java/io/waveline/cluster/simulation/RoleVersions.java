package io.waveline.cluster.simulation;

import io.waveline.cluster.pipeline.protocol.Assignment;
import io.waveline.cluster.state.ClusterState;
import java.util.HashMap;
import java.util.Map;

/** Checks that the leader assigns roles only to processes of the active analysis version. */
final class RoleVersions {
  private final Map<Long, Integer> versionByIncarnation = new HashMap<>();
  private final Map<Integer, Long> activationAttemptByVersion = new HashMap<>();
  private long lastCheckedAttempt;

  void recordProcess(AnalyzerHost host) {
    versionByIncarnation.put(
        host.getAnalyzer().getControlLog().getLocalIncarnation(), host.analysisVersion);
  }

  void checkAssignment(ClusterState state) {
    int activeVersion = state.getActiveAnalysisVersion();
    long attempt = state.getAttempt();
    long activationAttempt = activationAttemptByVersion.merge(activeVersion, attempt, Math::min);
    // The first attempt that is logged after an activation may have been planned before it.
    if (attempt <= activationAttempt + 1 || attempt <= lastCheckedAttempt) {
      return;
    }
    lastCheckedAttempt = attempt;
    for (Assignment.Node node : Assignment.decode(state.getAssignment()).listParticipants()) {
      int version = versionByIncarnation.get(node.incarnation());
      Invariant.ROLES_HAVE_ACTIVE_VERSION.require(
          version == activeVersion,
          "attempt %d assigns a role to member %d with version %d, but version %d is active",
          attempt,
          node.id(),
          version,
          activeVersion);
    }
  }
}
