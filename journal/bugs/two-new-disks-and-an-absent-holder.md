# New disks were ready without their fragments while one holder was down

Left open by [the fix for two absent holders](ready-with-absent-fragment-holders.md). With erasure coding and one of seven members down, a new disk was ready although it could not
decode the segments, if a second disk was replaced, emptied or corrupted at the same time. An independent model testing the operator's tools showed the same on real processes when
the second holder had been removed, before the new disk's start or before its restart. Replacing one more disk then lost the records of 7 and 12 of 12 windows.

**Cause.** Three fragments and one absent member were taken for a segment that a crash had left partly stored. The oldest window on another new disk was also taken for the limit of retention.

**Failed attempt.** Counting peers that report a lost disk, and continuing a wait after a restart, missed the holder that was removed earlier.

**Fix.** A disk waits for any absent member that could complete a segment. After the fetches it asks for the lists again, and ignores the segments that have whole copies or that a peer's
retention has reached. Each list states that limit, except on a disk that is being refilled.

**Cost.** Eight trailing bytes in a list, and one more round of lists in a pass that has such a segment. If an origin's crash left a segment with three fragments, a new disk answers 503
until the absent member returns or is removed, or the segment expires. It votes and analyzes meanwhile. How often that happens was not measured. [A later fix ends this wait if the manifest allows it](partly-stored-segment-keeps-disk-unready.md).
Peers of an earlier build state no retention limit, so among them a new disk also waits for segments that are partly deleted.

**Tests.** In `CopyRecoveryTest`: `twoNewDisksAreUnreadyUntilTheAbsentHolderReturnsOrIsRemoved`, the three `newDiskWaitsFor` tests and the two `newDiskDoesNotWaitFor` tests.
`SegmentLogTest.reportsARetentionLimitAfterAllDeletedWindows`.
