# A removal lost records when the same members failed twice

Found by an independent model reading the code, and confirmed in the simulation. Two members were down during one removal, returned, and failed again just before another. Windows published in between no longer verified.

## Cause

The leader requested a new catch-up only if the set of silent members differed from that of its last request.

## Fix

It counts the changes of that set instead. A removal with no silent member, then or now, still needs no new catch-up.

## Cost

Such a removal waits for the catch-up, and may have to be repeated.

## Test

`CopyRecoveryTest.copiesSegmentsBeforeARemovalWhenTheSameMembersFailAgain`.
