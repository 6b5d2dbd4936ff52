# known-37: a new disk waited for messages that nobody had acknowledged

**Found by** a review of the limits that [an earlier fix](partly-stored-segment.md) had left.

**How it showed.** With erasure coding, an owner died after it had stored three fragments of a segment, and the segment's sender was paused. A new disk
answered 503 for as long as the window stayed uncommitted.

**Cause.** The pass took every undecodable segment of an uncommitted window for needed.

**Fix.** No message of an uncommitted window is acknowledged. In an attempt without the absent holders, a live owner replaces their fragments, and the
messages of a dead owner are sent again. The pass ignores such a segment. While the attempt still has an absent holder, it checks again every 5 s.

**Still waits,** as it must: if the window committed before its copies were complete, and a message is on no reachable member. Its owner may have
finished the copies and acknowledged it, or died just before. The reachable members have the same files in both cases.

**Cost.** None was measured.

**Tests.** `CopyRecoveryTest.newDiskBecomesReadyWhileAnAbsentMemberHasAPartlyStoredSegment`. `keepsTheMessagesOfAPartlyStoredSegmentThatNewDisksDidNotWaitFor`
replaces `newDiskStopsWaitingForAPartlyStoredSegmentWhenItsWindowCommits`, which required the needless wait.
