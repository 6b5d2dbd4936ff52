# A cut between two followers blocked a new disk and every removal

Found by an independent model testing the fixes of W19 and W25.

## Symptom

With one link between followers cut, a node on a new disk never became ready, and `members remove` got 409.

## Cause

The catch-up needed a list of segments from every neighbour that answers the leader.

## Fix

A neighbour whose lists fail for 15 s counts as down, if another one answers.

## Cost

As with a member that is down, a segment that only that neighbour holds is copied later, by repair.

## Test

`CopyRecoveryTest.recoversDiskWhileTheLinkToAnotherFollowerIsCut`.
