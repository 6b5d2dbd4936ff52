# A pair with a new member stayed unready after one lost disk

Found by an independent model testing the [admission of empty disks](outdated-voter-admits-empty-disk.md). d35e9d7 recovered.

## Cause

The remaining voter asked each added member whether it was promoted. One that never had a log answered as one that had lost it.

## Fix

A learner commits a barrier with its id before it is ready, and only a ready one is promoted. That entry needs both voters. The remaining voter therefore asks only
the learners whose log it has witnessed. Accepting every empty learner's answer had erased all windows when a promoted member had lost its disk too.

## Cost

A learner is ready up to 0.5 s later. A learner that d35e9d7 promoted before any entry witnessed it is not asked.

## Test

`MembershipChangeTest.recoversOneOfTwoDisksBeforeAnAddedMemberHasALog` and `recoversOneOfTwoDisksWhileAnAddedMemberHasNeverStarted`.
