# W29: four members confirmed a write that two had

Found by an independent model testing the cluster core. A write got 200 just after two of four nodes were killed.

## Cause

MicroRaft commits with half of an even group, since that still intersects every election. It has no option for this.

## Fix

In an even group the leader's log is not counted, and a follower's acknowledgement is passed on only once the leader's log is
synced. Half of the voters plus the leader is a majority. No entry follows an uncommitted change to an even group, so the leader's
earlier count covers nothing new.

## Cost

Commits in even groups wait for one more node, and always for the leader's disk.

## Test

`MembershipChangeTest.commitsNothingWithHalfOfTheVoters`.
