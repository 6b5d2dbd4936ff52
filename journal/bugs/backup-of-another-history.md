# A timer replaced the only backup with an empty history

Found by an independent model testing backups. A cluster lost all its disks and founded a new history. The next `waveline backup` replaced the file, with status 0.

Cause: the file was replaced without being read.

Fix: a backup whose first window differs from the cluster's is kept, and the command fails. The history id cannot serve here, because a restore changes it.

Cost: after a deliberate new founding, the old file must be moved away.

Test: `ClusterStateTest.recognizesABackupOfAnotherHistory`.
