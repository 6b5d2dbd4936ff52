# Removing a live member lost the records of failed ones

Found by an independent model testing the operator's tools. With erasure coding and two of six machines lost, the removal of a third was accepted, and no window verified.

## Cause

Three fragments remained. Whole copies had a similar gap until repair had run: the others reported a catch-up from before the failures.

## Fix

The leader refuses a removal that leaves fewer than four reachable holders of fragments. Removing a lost member first turns the fragments into whole copies.
If members have failed, it also requests a new catch-up and waits for it. Catching up after every failure was rejected, since each restart would copy a node's data at full speed.

## Cost

One more field in each Raft message. Such a removal may have to be repeated.

## Test

`CopyRecoveryTest.refusesToRemoveOneOfTheLastFourFragmentHolders` and `copiesSegmentsBeforeTheirLastLiveHolderIsRemoved`.
