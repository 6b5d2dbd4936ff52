# W21: a removal was confirmed while the member voted

Found by three independent models. Stopping one of two members right after its removal left the other without a majority.

## Cause

The answer followed the directory's entry, and the group changed at a later tick.

## Fix

The answer waits until the committed group lacks the voter. A node that removes itself never sees that commit, and asks the
others.

`MembershipFaultTest` then found a second deadlock, in 5 of 400 seeds. A leader of two appended its own removal and failed before
the other had it. It had the better log but was no voter in it, so neither could win an election. A leaving leader now hands over
first, and its successor removes it. With that, seeds 1 to 2,000 pass.

## Cost

The answer comes about half a second later, or a second for the leader.

## Test

`MembershipChangeTest.confirmsRemovalOnlyWhenTheMemberMayStop` and `MembershipFaultTest`.
