# recheck-6: `backup` replaced a symbolic link whose target was absent

**Found by** an independent model testing the recent fixes.

**Cause.** The fix of [tools-6](tools-6-backup-replaces-other-files.md) resolved only links to existing files.

**Fix.** `PartialFile` follows such a link too. A ZIP file whose first header cannot be read is no longer taken for a damaged backup.

**Test.** `PartialFileTest.createsTheAbsentTargetOfALink`.
