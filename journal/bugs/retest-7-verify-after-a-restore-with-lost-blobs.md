# retest-7: `members verify` kept failing after a restore with a lost blob

**Found by** an independent model testing the fix of [tools-5](tools-5-corrupt-blob.md).

**How it showed.** After the restore of a backup that lacked a blob of history, `members verify` failed on every analyzer. The procedures for replacing a disk and for removing a member require it to pass.

**Cause.** The restored state refers to the blob, and nothing recorded that no disk ever had it.

**Fix.** The restore command carries the hashes that the backup omitted, and the state keeps them until the next restore. Their absence is no damage. They stay retained, because a later blob can have the same content.

**Test.** `LostBlobBackupTest.verificationReportsOnlyTheDamageAfterARestore`.

**Cost.** The restore command and the snapshot end with one more list, which is written only after such a restore and which earlier releases ignore.
