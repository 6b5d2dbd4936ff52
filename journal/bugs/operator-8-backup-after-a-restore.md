# operator-8: after a restore, `backup` overwrote a newer backup

**Found by** an independent model testing the operator's tools.

**Cause.** Two states counted as one history if their first windows were equal, which holds for every restore of that history. A file that was no backup was replaced too.

**Fix.** `Backup.canReplace` requires that the cluster has the file's last window as the same log entry, its last alarm and advisory at the same offsets, and at least its revision.
Attempt numbers and offsets jump at a restore, so a fork never matches, however far it has advanced. An empty file, and a backup whose state is unreadable, are still replaced.
If an overlapping run has saved a later state, the command downloads the state again.

**Rejected.** Refusing every backup from before a restore would break the timer after each restore of the newest file.

**Not compared.** Maintenance and drains. They matter only if two backups differ in nothing else, which needs a cluster that publishes no windows.

**Tests.** `ClusterStateTest.restoredClusterReplacesOnlyTheBackupsThatItContains` and `recognizesABackupOfAnotherHistory`.
