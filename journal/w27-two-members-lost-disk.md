# W27: two members deadlocked on one lost disk

Found by an independent model testing the operator's tools. After a membership change, one lost disk and a restart of the other
node, both answered 503 for good.

## Cause

After a restart MicroRaft takes the last group entry as uncommitted. Admission needed a committed group, and that commit needed
the vote of the node to admit.

## Fix

The index of the committed group is stored. Admission is also granted if the previous group had no third voter. Dropping the
condition would be unsafe: a third voter may have committed entries with the lost disk.

## Cost

One more write for each change. A power loss between the commit of a change from three voters to two and that write, together with
a lost disk, still needs the third node.

## Test

`MembershipChangeTest.recoversOneOfTwoDisksAfterAChangeAndARestart`.
