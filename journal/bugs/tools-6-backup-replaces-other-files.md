# tools-6: `backup` replaced a newer backup, a symbolic link or any other file

**Found by** an independent model testing the operator's tools.

**Cause.** The command renamed its file over the path without resolving links, and took a file that was no backup for one of the same history.

**Fix.** `PartialFile` replaces the target of a link, and keeps its permissions. The check of [operator-8](operator-8-backup-after-a-restore.md) runs after the download, so a stalled run finds the newer file and downloads the state again.

**Remaining exposure.** No lock covers the moment between that check and the rename. A run that is paused exactly there still replaces a newer file, until the next run.

**Tests.** `PartialFileTest` and `ClusterStateTest.recognizesABackupOfAnotherHistory`.
