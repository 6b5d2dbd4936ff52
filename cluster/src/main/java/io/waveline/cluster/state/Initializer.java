package io.waveline.cluster.state;

import io.waveline.consensus.Membership;
import io.waveline.runtime.EventLoop;
import io.waveline.window.AnalysisSettings;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes a node's configured topology and settings to a cluster that has none. The leader does so
 * at once; other nodes wait, in case the leader has no topology files.
 */
public final class Initializer {
  private static final long FOLLOWER_DELAY_MS = 5_000;

  /**
   * Each proposal sends the topology to all members, so followers must not race with the leader.
   */
  private static final long FOLLOWER_DELAY_PER_MEMBER_MS = 100;

  private static final long FOLLOWER_JITTER_PER_MEMBER_MS = 500;
  private static final long RETRY_DELAY_MS = 250;
  private static final Logger LOG = LoggerFactory.getLogger(Initializer.class);

  private final EventLoop loop;
  private final Membership membership;
  private final StateLog stateLog;
  private final AnalysisSettings settings;
  private final boolean mayPropose;
  private @Nullable EncodedTopology topology;
  private boolean followerTimerStarted;
  private boolean followerDelayElapsed;
  private boolean proposing;

  private Initializer(
      EventLoop loop,
      Membership membership,
      StateLog stateLog,
      EncodedTopology topology,
      AnalysisSettings settings,
      boolean mayPropose) {
    this.mayPropose = mayPropose;
    this.loop = loop;
    this.membership = membership;
    this.stateLog = stateLog;
    this.topology = topology;
    this.settings = settings;
  }

  /**
   * Without {@code mayPropose}, it only warns if the cluster has another topology or other
   * settings.
   */
  public static void start(
      EventLoop loop,
      Membership membership,
      StateLog stateLog,
      EncodedTopology topology,
      AnalysisSettings settings,
      boolean mayPropose) {
    Initializer initializer =
        new Initializer(loop, membership, stateLog, topology, settings, mayPropose);
    membership.addListener(initializer::initializeIfNeeded);
    stateLog.getState().addListener(initializer::initializeIfNeeded);
    loop.execute(initializer::initializeIfNeeded);
  }

  private void initializeIfNeeded() {
    if (topology == null
        || proposing
        || (!mayPropose && !stateLog.getState().hasTopology())
        || !membership.isReady()) {
      return;
    }
    ClusterState state = stateLog.getState();
    if (state.hasTopology()) {
      if (!state.getUpcomingTopologies().containsValue(topology.blobHash())) {
        LOG.warn(
            "ignoring the topology files, which differ from the cluster's topology; change it with 'waveline topology load'");
      }
      if (!state.getSettings(Long.MAX_VALUE).equals(settings)) {
        LOG.warn(
            "ignoring the configured analysis settings, which differ from the cluster's; change them with 'waveline topology settings'");
      }
      topology = null;
    } else if (membership.isLeader() || followerDelayElapsed) {
      proposing = true;
      stateLog.proposeWithBlob(
          new Command.Initialize(topology.blobHash(), settings),
          topology.blob(),
          _ ->
              loop.schedule(
                  RETRY_DELAY_MS,
                  () -> {
                    proposing = false;
                    initializeIfNeeded();
                  }));
    } else if (!followerTimerStarted) {
      followerTimerStarted = true;
      int memberCount = membership.getMembers().size();
      long jitterMs = FOLLOWER_JITTER_PER_MEMBER_MS * memberCount;
      loop.schedule(
          FOLLOWER_DELAY_MS
              + FOLLOWER_DELAY_PER_MEMBER_MS * memberCount
              + loop.getRandom().nextLong(jitterMs + 1),
          () -> {
            followerDelayElapsed = true;
            initializeIfNeeded();
          });
    }
  }
}
