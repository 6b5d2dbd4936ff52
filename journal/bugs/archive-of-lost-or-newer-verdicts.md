# The archive stalled at a lost verdict, and an older leader could reduce newer ones

**Found by** reading the archiver, after an independent model testing the core cluster had asked what an old leader archives during a rolling upgrade.

**How it showed,** in tests only. With one verdict corrupt on every analyzer, no page was archived from that window's page on. By reading, this lasts
until the window expires after four hours, and the link states of up to 240 windows are then missing. A leader with an older analysis version archived
the windows of the newer one, and would drop any field that its build does not know.

**Cause.** A page needed all its verdicts, and the archiver ignored analysis versions.

**Fix.** A page ends before a window whose verdict is lost, and the next one begins after it. A leader archives only windows up to its own version.
A leader of a712c322 still archives newer windows. When this was fixed, the stored verdict had no field that a712c322 lacks.

**Cost.** While an old leader stays in an upgraded cluster, nothing is archived. After four hours of that, windows expire without a page.

**Tests.** `LostBlobBackupTest.archiveOmitsOnlyTheWindowOfALostVerdict` and `RollingUpgradeTest.olderLeaderArchivesNoWindowOfANewerVersion`.
