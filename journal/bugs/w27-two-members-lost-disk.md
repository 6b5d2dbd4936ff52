# W27: two members deadlocked on one lost disk

Found by an independent model testing the operator's tools. After a membership change, one lost disk and a restart of the other
node, both answered 503 for good.

## Cause

After a restart MicroRaft takes the last group entry as uncommitted. Admission needed a committed group, and that commit needed
the vote of the node to admit.

## Fix

Dropping the condition would be unsafe: a third voter may have committed entries with the lost disk. Each of these now excludes that:

- The stored index of the committed group, or the commit index in a later entry. Logs of earlier releases have the latter too.
- The other voter sent the group entry in the present term. A leader now syncs such an entry first, so it is on both disks.
- The third voter answers that it has no entry of a later term.

The admitted node votes only for the one that admitted it. A removed member with an old log could otherwise win with the empty disk's vote.

## Cost

One more write and one more sync delay for each change. If the remaining node was the leader and failed before it stored the commit, the removed node
must run: without it, the same log fits a cluster in which the other two never got the entry and went on.

## Test

`MembershipChangeTest.recoversOneOfTwoDisksAfterAChangeAndARestart`, `recoversOneOfTwoDisksIfTheOtherHasNotStoredThatTheRemovalCommitted`,
`asksTheThirdVoterIfOnlyTheFormerLeaderHasItsRemoval` and `emptyDiskOfAPairGivesNoVoteToAMemberThatMissedItsRemoval`.
