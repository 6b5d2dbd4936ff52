# A new disk stayed unready while two live neighbours were unreachable

A regression of the fix of [W25](w25-ready-before-segments.md), from the known issues.

## Cause

The two could hold the only other copies of a segment, so the node waited for them without limit.

## Fix

Lists and reads go through the leader after a failed connection. The leader reaches every live member. A timeout was rejected, because the node would be ready without its copies.

## Cost

One more segment message. The leader carries that traffic during the cut.

## Test

`CopyRecoveryTest.fetchesThroughTheLeaderWhileBothOtherHoldersAreUnreachable`.
