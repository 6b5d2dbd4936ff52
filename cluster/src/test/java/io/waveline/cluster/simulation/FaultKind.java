package io.waveline.cluster.simulation;

/** The faults that a run draws from. Each seed enables a subset. */
enum FaultKind {
  KILL,
  POWER_LOSS,
  POWER_LOSS_DURING_WRITE,
  PAUSE,
  /** The localizer resumes just after its successor's attempt has started. */
  PAUSE_UNTIL_NEXT_ATTEMPT,
  /** The localizer is cut off as it proposes a commit, until the next attempt has started. */
  DELAYED_COMMIT,
  /**
   * A reducer is killed, paused, cut off or reset during or just after a round of a random stage.
   */
  REDUCER_FAILURE,
  /** Nodes lose their power, network or disk when a random share of a window's blobs is stored. */
  FAILURE_DURING_STORAGE,
  PARTITION,
  ONE_WAY_PARTITION,
  /** Two analyzers cannot reach each other, but reach all others. */
  PARTIAL_PARTITION,
  /** The leader and as many others as leave a majority are cut off. */
  LARGEST_MINORITY_LOSS,
  ZONE_LOSS,
  /** Two sites, with their senders, reach the third but not each other. */
  SITE_LINK_CUT,
  MAJORITY_LOSS,
  CLUSTER_RESTART,
  EMPTY_DISK,
  OLD_DISK,
  CORRUPT_FILES,
  /** A bare majority commits; then one of it loses its disk and sees only the other minority. */
  DISK_LOSS_IN_BARE_MAJORITY,
  FULL_DISK,
  SLOW_DISK,
  SLOW_CPU,
  CLOCK_JUMP,
  CONNECTION_RESET,
  SENDER_DEATH,
  SENDER_STALL,
  /**
   * As the only fault, a zone, a relay and the route feeds of a region outlast the feed timeout.
   */
  REGION_OUTAGE,
  FUTURE_ROUTE_WATERMARK,
  /** A route writer sends a wrong table after it has been fenced. */
  STALE_ROUTE_WRITER,
  /** A relay advances at a fraction of real time. */
  SLOW_SENDER,
  /** The steps of a few windows throw, or end the process, on every node. */
  FAILING_STEP,
  ADD_MEMBER,
  REMOVE_MEMBER,
  REPLACE_MEMBER,
  /** Not a fault: an operator changes the topology or the settings. */
  RECONFIGURATION,
  /** Analyzers restart in turn on the next analysis version, and some return to the older one. */
  ROLLING_UPGRADE,
  /** An upgrade stops at a bare majority, so the other processes keep the older version. */
  PARTIAL_UPGRADE,
  /** Not a fault: an operator starts a maintenance, and may end it early. */
  MAINTENANCE,
  /** Not a fault: several clients ask to drain the links of one switch. */
  DRAIN_REQUESTS,
  /** Not a fault: an operator supersedes the open alarm. */
  OPERATOR_SUPERSEDE,
  /** Not a fault: see {@link InputChanges}. A run has it only on request. */
  INPUT_CHANGES
}
