# An added member ended the wait for an absent holder

Found by reading the code for [a removal that lost fragments](removal-while-new-disks-wait.md), and reproduced on real processes.

**Symptom.** One of six nodes was down, and two that had lost their segment files waited for it. After `members add` and further windows, they were ready without their fragments (C8, C17).

**Cause.** The new member could not decode the old segments either, and stated its oldest window as the limit of its retention. The others took the older segments for expired.

**Fix.** A node states a limit only if it has deleted a file, which a gap in its file numbers shows also after a restart.

**Cost.** If all nodes that have deleted files are gone, a disk waits for partly deleted segments until another node's retention reaches them.

**Test.** `CopyRecoveryTest.doesNotTakeTheOldestWindowOfAnAddedMemberForItsRetentionLimit`.
