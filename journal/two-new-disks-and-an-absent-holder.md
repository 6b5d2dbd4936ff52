# Two new disks were ready without their fragments while one holder was down

Left open by [the fix for two absent holders](ready-with-absent-fragment-holders.md), and reproduced by a model in the simulation. With erasure coding,
one of seven members down and two disks replaced at once, a new disk was ready although it could not decode the segments. So was one whose peer's disk
was emptied or corrupted during its catch-up, and one that restarted after one of two awaited members had been removed.

**Cause.** Three fragments and one absent member were taken for a segment that a crash had left partly stored. Only absent members counted as losses, not peers
that answer from a lost disk. The oldest window on such a peer was also taken for the limit of retention. A wait was not remembered across a restart.

**Fix.** A list of segments says whether its disk may lack copies. After a segment has failed to decode, a pass asks for the lists again, since the first ones may be outdated.
Such a peer counts as a second loss and says nothing about retention. A process that starts on a partly refilled disk also waits for a single absent member.

Always waiting for a single absent member was rejected: segments that are being written, or that a crash left behind, would keep a disk unready after two ordinary failures.

**Cost.** One trailing byte in a list, which earlier builds ignore and do not send. One more round of lists in a pass that has an undecodable segment and an absent member.
In these cases a partly stored segment can keep the node at 503 until the absent member returns or is removed, or the segment expires; how often was not measured.

**Tests.** `CopyRecoveryTest.twoNewDisksAreUnreadyUntilTheAbsentHolderReturnsOrIsRemoved`, `newDiskWaitsForTheAbsentHolderIfAnotherDiskFailsDuringItsCatchUp`
and `newDiskWaitsForTheOtherAbsentHolderAfterOneIsRemoved`.
