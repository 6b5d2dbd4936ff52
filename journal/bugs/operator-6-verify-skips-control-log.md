# operator-6: `members verify` skipped the control log

**Found by** an independent model testing the operator's tools.

**How it showed.** One of three nodes had a flipped bit in `control/log`. `members verify` approved the replacement of another disk, and a restart of the first node then ended the cluster.

**Cause.** `CopyTracker.verifyCopies` visited only the blob and segment stores.

**Fix.** The verification ends by rewriting the log file from memory, and waits for the sync. Reading the file first would add nothing: the remedy is the same, and the page cache can hide the damage.

**Cost.** One write of the log file on each node for each `members verify`.

**Test.** `CopyRecoveryTest.verifiedClusterSurvivesADiskReplacementDespiteACorruptControlLog`.
