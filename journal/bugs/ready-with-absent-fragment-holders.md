# A new disk was ready without its fragments while two holders were down

Found by an independent model reading the code, and reproduced in the simulation. With erasure coding and two members down, a node on a new disk
was ready although it could not decode the segments. Replacing two more disks in the same way would lose acknowledged records.

**Cause.** Members that are down are not asked, and a segment with fewer than four fragments on the others counted as expired.

**Fix.** A pass reports the absent members that could complete such a segment, unless a peer's retention may have reached its window. The node stays unready,
and repeats the pass when one of them returns or is removed, and every five minutes. The pass still counts as complete, or dead members could not be removed.

Another independent model found that removing one of two awaited members ended the wait for both. A wait now continues for the remaining one
(`newDiskWaitsForTheOtherAbsentHolderAfterOneIsRemoved`).

**Cost.** That node answers 503 meanwhile. A single absent member at first caused no wait, which was [wrong too](two-new-disks-and-an-absent-holder.md).

**Tests.** `CopyRecoveryTest.newDiskIsUnreadyUntilAbsentFragmentHoldersReturnOrAreRemoved` and `newDiskBecomesReadyWhileOneFragmentHolderIsAbsent`.
