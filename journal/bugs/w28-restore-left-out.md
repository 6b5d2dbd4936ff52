# W28: a restore that was left out on one node deleted the restored blobs

Found by an independent model testing the operator's tools. The other nodes deleted their blobs after 120 s, and later reported a
successful restore.

## Cause

The cluster formed without the backup, its leader had none to propose, and an empty state retains no blob.

## Fix

Founders compare a hash of their backups, so no such cluster forms. A node with a backup exits when a founder reports another or
none. Completing the restore from the other nodes was rejected, because it would race with the configured topology of the node
without it.

A node that alone was restored, in a cluster that came from an earlier restore, took that restore for its own and reported success.
It now requires a later one than its backup records (`RestoreTest.refusesASecondRestoreOnOneNode`).

## Cost

None.

## Test

`HistoryIdTest.foundsNoClusterIfOneNodeLacksTheBackup`.
