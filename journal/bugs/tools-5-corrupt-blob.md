# tools-5: one corrupt blob of a single analyzer failed every backup, while `members verify` said "verified"

**Found by** an independent model testing the operator's tools.

**How it showed.** One bit flipped in an old window's verdict. `members verify` exited with 0, and each `backup` failed.

**Cause.** A blob that no peer has counted as repaired. `Backup.writeArchive` needs every retained blob.

**Fix.** The verification answers 409 and names the blob.

**Still open.** `backup` fails until that blob expires. A backup without it needs a restore that accepts missing blobs, and was not tried yet.

**Tests.** `CopyRecoveryTest.verificationFailsForABlobWithoutAGoodCopy`. `OpenStorageBugsTest.backupOmitsALostVerdict` is expected to fail.
