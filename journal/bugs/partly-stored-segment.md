# A new disk waited for a segment that no window needed

**Symptom.** With erasure coding, a member died and left three fragments of a segment. If any owner's copies of that window were incomplete at its commit,
a new disk answered 503 until the member returned or was removed, or for up to an hour.

**Cause.** The manifest does not say where such an owner's messages ended up, so every segment of the window counted as needed.

**Fix.** The node finds out. It reads the index of each such owner, and looks for its messages in the readable segments, as `verify` does. If it finds
all, the unreadable segments are unused. Logging the copies that finish after a commit would have cost a control-log entry in every busy window, for a rare case.

**Cost.** One read of those owners' segments, one at a time, only for a window with an undecodable segment.

**Still waits,** rightly: if a message is on no reachable member, the absent member may have its only copy.

**Tests.** `CopyRecoveryTest.newDiskDoesNotWaitForAPartlyStoredSegmentIfCopiesFinishedAfterTheCommit`, `newDiskDoesNotWaitForAListedSegmentWhoseMessagesWereRepeated`
and `newDisksWaitForASegmentThatWasAcknowledgedAfterTheCommit`.
