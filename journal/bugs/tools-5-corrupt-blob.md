# tools-5: one corrupt blob of a single analyzer failed every backup, while `members verify` said "verified"

**Found by** an independent model testing the operator's tools.

**How it showed.** One bit flipped in an old window's verdict. `members verify` exited with 0, and each `backup` failed.

**Cause.** A blob that no peer has counted as repaired. `Backup.writeArchive` needs every retained blob.

**Fix.** The verification answers 409 and names the blob. `backup` takes a blob that the cluster refers to but cannot deliver from the file that it
replaces. If that lacks it too, the archive gets an empty entry `lost/HASH`, the command warns, and `restore` accepts the gap. A lost topology, route
blob or last checkpoint still fails the backup, because a cluster that is restored without it could not publish.

**Cost.** Three more downloads of the state for each lost blob. Earlier releases refuse to restore a backup with such an entry.

**Tests.** `CopyRecoveryTest.verificationFailsForABlobWithoutAGoodCopy`, `LostBlobBackupTest` and `BackupCommandTest`.
