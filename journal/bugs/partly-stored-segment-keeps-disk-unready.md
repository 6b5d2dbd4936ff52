# A partly stored segment kept a new disk unready

A known cost of [waiting for any absent holder](two-new-disks-and-an-absent-holder.md), reproduced on seven processes that were killed during a replay.

**Symptom.** With erasure coding, an owner stored three fragments of a segment on others and died. Another owner stored the messages again, and the window verified.
Yet a new disk answered 503 until the owner returned or was removed, or the segment expired (C8). The same wait would [prevent a removal](removal-while-new-disks-wait.md).

**Cause.** The lists of the peers do not show whether a window uses a segment.

**Fix.** Before it waits, a pass reads the window's manifest, and ignores the segments that it does not list.

**Limit.** If a segment was still being copied at the commit, its owner may have finished and acknowledged it afterwards, and nothing records that. The pass then waits for every
segment of that window, as it does if the window is uncommitted or its manifest cannot be read. It checks again every five minutes, and [when the window commits](new-disk-waits-after-the-commit.md).
Each of these waits is required while the segment may be the only copy of acknowledged messages. The first can last until the segment expires, and is open as `partly-stored-segment`:
ending it needs a record of the copies that finish after a commit, which was not built.

**Cost.** One manifest for each window with such a segment, up to the first that needs an absent member.

**Test.** `CopyRecoveryTest.newDiskDoesNotWaitForASegmentThatItsFailedOwnerHadPartlyStored`, and the expected failure `newDiskDoesNotWaitForAPartlyStoredSegmentIfCopiesFinishedAfterTheCommit`.
