# cluster-1: a single analyzer's stalled disk expired healthy route feeds

**Found by** an independent model checking recorded histories.

**How it showed.** The disk was frozen for 75 s. The node stayed ready, and afterwards all routes of that time were unknown, so a fault of 62 s was never named.

**Cause.** A sole voter stays the leader while it cannot write. The feeds' timer runs while the node is ready, and so counted the time in which their batches could not commit.

**Fix.** A node whose write to the control log has been outstanding for two heartbeat timeouts is not ready, whatever the size of the cluster.

**Cost.** A single analyzer with a full or stalled disk answers 503, as a member of a larger cluster does.

**Test.** `StalledDiskTest`.
