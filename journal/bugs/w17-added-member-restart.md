# W17: an added member could not start again

Found by independent models testing the cluster core and the operator's tools. A node that was added after the latest snapshot
threw a `NullPointerException` at every start.

## Cause

Its stored initial group came from its configuration and included it, and the snapshot's group did not. MicroRaft's restoring
constructor then demotes the node before it has assigned the fields that a demotion uses.

## Fix

The snapshot's group is passed as the initial one too, with the node's role in it. Later entries promote the node as they are
replayed, so affected directories open unchanged.

A related mistake, found by reading: in a cluster that had never changed its members, an empty disk kept the configured members as
its voters for good. It now takes the founders from the first entry.

## Cost

None.

## Test

`MembershipChangeTest.restartsMembersThatWereAddedAfterTheLatestSnapshot` and
`takesTheVotersFromTheLogWhenAnEmptyDiskIsConfiguredWithFewer`.
